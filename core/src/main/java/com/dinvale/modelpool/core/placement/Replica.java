package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;
import org.jspecify.annotations.Nullable;

/** A replica that a worker has or has been assigned. It leaves the planner's state when it is evicted. */
final class Replica {
    /** Gateways have learned of a ready replica by then. */
    static final long HANDOVER_NANOS = 200_000_000;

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

    /** The replica is fetching a digest that no worker had on disk. */
    boolean readingStore;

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
        return retiring
                || worker.isLeaving()
                || (getExclusiveSlots() == 0 && worker.getSharedSlots() <= 0 && findPinnedSibling() == null);
    }

    /** Returns the pinned replica of the same model, with another digest, on the same worker. */
    @Nullable
    Replica findPinnedSibling() {
        for (Replica other : worker.replicas) {
            if (other != this && other.model == model && other.isPinned()) {
                return other;
            }
        }
        return null;
    }

    /** Returns the pinned, outdated replica on the same worker whose reserve this one inherits. */
    @Nullable
    Replica findPredecessor() {
        return model.isOutdated(this) ? null : findPinnedSibling();
    }

    /** Returns the pinned replica on the same worker that inherits this one's reserve. */
    @Nullable
    Replica findSuccessor() {
        for (Replica other : worker.replicas) {
            if (other != this && other.model == model && other.isPinned() && !model.isOutdated(other)) {
                return other;
            }
        }
        return null;
    }

    boolean isCanary() {
        return model.rollout.isCanaryPending() && !model.isOutdated(this);
    }

    /** Returns whether this replica can stand in for another: the gateways know it, and its digest is proven. */
    boolean isEstablished(long nowNanos) {
        return isServing() && !isCanary() && nowNanos - readyNanos >= HANDOVER_NANOS;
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
