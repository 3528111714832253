package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;

/** A decision of the planner. {@link StateWriter} applies it to the state, and turns it into part of an assignment. */
public sealed interface Action {
    /** Loads a new replica. */
    record Load(
            WorkerState worker,
            ModelState model,
            ReplicaVersion version,
            ReplicaClass replicaClass,
            double reservedSlots,
            Purpose purpose)
            implements Action {}

    /** Changes the class and the reserve of a replica. */
    record Assign(Replica replica, ReplicaClass replicaClass, double reservedSlots) implements Action {}

    /** Makes a pinned replica elastic, and evictable at once. {@code preempted} says that it has no replacement. */
    record Unpin(Replica replica, boolean preempted) implements Action {}

    /** Unloads a replica. */
    record Evict(Replica replica, Eviction.Cause cause, String message) implements Action {}

    /** Sets whether a replica serves only until a successor is ready. */
    record Retire(Replica replica, boolean retiring) implements Action {}

    /** Puts an artifact on a worker's disk. */
    record Prefetch(WorkerState worker, ApprovedArtifact artifact) implements Action {}

    /** Records the outcome of a search, which later rounds, gateways and operators read. */
    record SetPendingCause(ModelState model, Purpose purpose, PendingCause cause) implements Action {}
}
