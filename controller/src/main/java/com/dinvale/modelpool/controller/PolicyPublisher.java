package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.transport.link.Link;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Encodes the update from a node's revision to the current policy, once for all nodes at that revision. */
final class PolicyPublisher {

    private final NavigableMap<Long, PolicySnapshot> recentPolicies = new TreeMap<>();
    private final Map<Base, ByteBuf> updatesByBase = new HashMap<>();

    private record Base(long revision, boolean lacksRevokedIds) {}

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

    /**
     * Returns a difference if {@code baseRevision} is recent, and otherwise the whole policy. A difference has every revoked
     * id if {@code reported}, the node's last known version, lacks some.
     */
    ByteBuf getUpdateFrame(long baseRevision, PolicyVersion reported) {
        PolicySnapshot base = recentPolicies.getOrDefault(baseRevision, PolicySnapshot.NONE);
        int expectedCount = recentPolicies
                .getOrDefault(reported.getRevision(), PolicySnapshot.NONE)
                .getPolicy()
                .getRevokedDigestIdsCount();
        boolean lacksRevokedIds = reported.hasRevokedIdCount() && reported.getRevokedIdCount() < expectedCount;
        return updatesByBase.computeIfAbsent(new Base(base.getRevision(), lacksRevokedIds), _ -> {
            PolicyUpdate.Builder update = getPolicy().createUpdate(base).toBuilder();
            if (lacksRevokedIds) {
                update.getPolicyBuilder()
                        .clearRevokedDigestIds()
                        .addAllRevokedDigestIds(getPolicy().getPolicy().getRevokedDigestIdsList());
            }
            return Link.encodeFrame(
                    ControllerMessage.newBuilder().setPolicyUpdate(update).build());
        });
    }
}
