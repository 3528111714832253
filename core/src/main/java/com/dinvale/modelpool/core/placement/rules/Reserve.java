package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ModelState;

/** What one model's pinned replicas must add up to. {@code version} is the one that a new replica gets. */
record Reserve(
        String name,
        ReplicaVersion version,
        ApprovedArtifact artifact,
        int priorityRank,
        boolean critical,
        int replicaCount,
        double slots,
        int maxReplicas) {
    static Reserve of(ModelState model) {
        return of(model.getPolicy(), model.getRollout().getReserveVersion());
    }

    static Reserve of(ModelPolicy policy, ReplicaVersion version) {
        return new Reserve(
                policy.getName(),
                version,
                ModelState.getArtifact(policy, version),
                ModelState.computePriorityRank(policy),
                policy.getPriority() == Priority.CRITICAL,
                ModelState.getReserveReplicas(policy),
                ModelState.getReserveSlots(policy),
                ModelState.getMaxReplicas(policy));
    }
}
