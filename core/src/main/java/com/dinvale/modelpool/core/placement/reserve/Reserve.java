package com.dinvale.modelpool.core.placement.reserve;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.pool.WorkerLabels;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import java.util.Comparator;
import java.util.Map;

/**
 * What one model's pinned replicas must add up to. A pending step is dropped when any component changes.
 *
 * @param version the version of a replica that restores the reserve
 * @param targetVersion the version of a successor in a rollout
 * @param shape exclusive slots come in multiples of its threads
 */
record Reserve(
        String name,
        ReplicaVersion version,
        ApprovedArtifact artifact,
        ReplicaVersion targetVersion,
        int priorityRank,
        boolean critical,
        int replicaCount,
        double slots,
        ExecutionShape shape,
        int maxReplicas,
        Map<String, String> workerSelector) {

    /** Critical reserves get capacity first, and then those with the largest replicas, which have the fewest choices. */
    static final Comparator<Reserve> PLACEMENT_ORDER = Comparator.comparing((Reserve reserve) -> !reserve.critical())
            .thenComparingLong(reserve -> -reserve.version().getMemoryBytes())
            .thenComparing(Reserve::name);

    boolean allowsWorker(WorkerState worker) {
        return WorkerLabels.matchesSelector(worker.getSpec(), workerSelector);
    }

    static Reserve of(ModelState model) {
        return of(
                model.getPolicy(),
                model.getRollout().getReserveVersion(),
                model.getRollout().getTargetVersion());
    }

    static Reserve of(ModelPolicy policy, ReplicaVersion version, ReplicaVersion targetVersion) {
        return new Reserve(
                policy.getName(),
                version,
                ModelState.getArtifact(policy, version),
                targetVersion,
                ModelState.computePriorityRank(policy),
                policy.getPriority() == Priority.CRITICAL,
                ModelState.getReserveReplicas(policy),
                ModelState.getReserveSlots(policy),
                new ExecutionShape(1, VersionDefinitions.getServingShape(policy).threadCount()),
                ModelState.getMaxReplicas(policy),
                policy.getWorkerSelectorMap());
    }
}
