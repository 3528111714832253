package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.transport.link.Link;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Encodes the update from a node's revision to the current policy, once for all nodes at that revision. */
final class PolicyPublisher {

    private final NavigableMap<Long, PolicySnapshot> recentPolicies = new TreeMap<>();
    private final Map<Long, ByteBuf> updatesByBase = new HashMap<>();

    PolicyPublisher(PolicySnapshot policy) {
        setPolicy(policy);
    }

    void setPolicy(PolicySnapshot policy) {
        recentPolicies.put(policy.getRevision(), policy);
        if (recentPolicies.size() > SESSIONS.retainedPolicyCount()) {
            recentPolicies.pollFirstEntry();
        }
        releaseFrames();
    }

    void releaseFrames() {
        updatesByBase.values().forEach(ByteBuf::release);
        updatesByBase.clear();
    }

    PolicySnapshot getPolicy() {
        return recentPolicies.lastEntry().getValue();
    }

    /** Returns a difference if {@code baseRevision} is recent, and otherwise the whole policy. */
    ByteBuf getUpdateFrame(long baseRevision) {
        PolicySnapshot base = recentPolicies.getOrDefault(baseRevision, PolicySnapshot.NONE);
        return updatesByBase.computeIfAbsent(
                base.getRevision(),
                _ -> Link.encodeFrame(ControllerMessage.newBuilder()
                        .setPolicyUpdate(getPolicy().createUpdate(base))
                        .build()));
    }
}
