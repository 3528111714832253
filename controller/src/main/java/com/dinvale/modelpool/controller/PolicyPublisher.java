package com.dinvale.modelpool.controller;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.RecentPolicies;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.transport.link.Link;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;

/** Encodes the update from a node's revision to the current policy, once for all nodes at that revision. */
final class PolicyPublisher {

    private final RecentPolicies recentPolicies;
    private final Map<Long, ByteBuf> updatesByBase = new HashMap<>();

    private PolicySnapshot policy;

    PolicyPublisher(PolicySnapshot policy, RecentPolicies recentPolicies) {
        this.policy = policy;
        this.recentPolicies = recentPolicies;
    }

    void setPolicy(PolicySnapshot next) {
        policy = next;
        releaseFrames();
    }

    void releaseFrames() {
        updatesByBase.values().forEach(ByteBuf::release);
        updatesByBase.clear();
    }

    PolicySnapshot getPolicy() {
        return policy;
    }

    /** Returns a difference if {@code baseRevision} is recent, and otherwise the whole policy. */
    ByteBuf getUpdateFrame(long baseRevision) {
        PolicySnapshot base = recentPolicies.findPolicy(baseRevision);
        return updatesByBase.computeIfAbsent(
                base.getRevision(),
                _ -> Link.encodeFrame(ControllerMessage.newBuilder()
                        .setPolicyUpdate(getPolicy().createUpdate(base))
                        .build()));
    }
}
