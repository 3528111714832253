package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;

/** A replica that a worker has or has been assigned. It leaves the planner's state when it is evicted. */
final class Replica {
    final WorkerState worker;
    final ModelState model;
    final String digest;
    long memoryBytes;
    ReplicaState state = ReplicaState.FETCHING;
    ReplicaClass replicaClass = ReplicaClass.STANDBY;

    /** The class that the worker was last sent or last reported. */
    ReplicaClass sentClass = ReplicaClass.STANDBY;

    /** Exclusive slots of a critical model, or the guaranteed share of another. */
    double reservedSlots;

    boolean exclusive;
    long readyNanos;

    /** The replica serves only until a successor is ready. */
    boolean retiring;

    long retiringSinceNanos;

    Replica(WorkerState worker, ModelState model, String digest, long memoryBytes) {
        this.worker = worker;
        this.model = model;
        this.digest = digest;
        this.memoryBytes = memoryBytes;
    }

    boolean isPinned() {
        return replicaClass == ReplicaClass.PINNED;
    }

    boolean isStandby() {
        return replicaClass == ReplicaClass.STANDBY;
    }

    boolean isReady() {
        return state == ReplicaState.READY;
    }

    boolean isServing() {
        return isReady() && worker.isResponsive();
    }

    int getExclusiveSlots() {
        return exclusive ? (int) reservedSlots : 0;
    }

    double getReservedShare() {
        return exclusive ? 0 : reservedSlots;
    }

    /** Returns whether the replica must move: its worker is being emptied, or has no slot that it could use. */
    boolean isLeaving() {
        return retiring || worker.isLeaving() || (getExclusiveSlots() == 0 && worker.getSharedSlots() <= 0);
    }

    void startRetiring(long nowNanos) {
        if (!retiring) {
            retiring = true;
            retiringSinceNanos = nowNanos;
            model.reserveChanged = true;
        }
    }

    DesiredReplica toDesired() {
        return DesiredReplica.newBuilder()
                .setModel(model.name)
                .setDigest(digest)
                .setReplicaClass(replicaClass)
                .setExclusiveSlots(getExclusiveSlots())
                .setReservedShare(getReservedShare())
                .build();
    }
}
