package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.RESIDENCY;

import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;

/** How many replicas a model could need, by its policy alone. */
final class ReplicaTargets {
    /** The rank of the standby replicas that are ready to replace a part of a critical reserve. */
    static final long FAILOVER_RANK = Long.MAX_VALUE;

    private ReplicaTargets() {}

    /** Returns the replicas that traffic at the quota would need; 1 while the service time is unknown. */
    static int countQuotaReplicas(ClusterState state, ModelState model) {
        if (ProcessSharing.mayShare(model.getPolicy())) {
            // Such a model loads faster than its surge is detected.
            return Math.min(1, model.getMaxReplicas());
        }
        double busySlots = model.computeBusySlots(model.getPolicy().getQuotaRate());
        double sharedSlots =
                model.getSlots().addHeadroom(busySlots) - (model.isCritical() ? model.getReserveSlots() : 0);
        double limit = Math.min(model.getMaxReplicas(), state.getOccupancies().size());
        return (int) Math.min(
                limit, Math.max(1, Math.ceil(sharedSlots / state.getRound().meanSharedSlots())));
    }

    /** Returns how many pinned replicas the pool is prepared to replace at once. */
    static int countFailoverReplicas(ModelState model) {
        return (int) Math.ceil(RESIDENCY.failoverShare() * model.getReserveReplicas());
    }

    /** Returns the rank of the model's standby replica number {@code ordinal}, from 1. A higher rank displaces a lower. */
    static long getStandbyRank(ModelState model, int ordinal) {
        return model.isCritical() && ordinal <= countFailoverReplicas(model) ? FAILOVER_RANK : model.getMemoryBytes();
    }
}
