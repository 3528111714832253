package com.dinvale.modelpool.core.routing.selection;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.DispatchMode;
import org.jspecify.annotations.Nullable;

/**
 * Where and how to send an attempt.
 *
 * @param queuePosition 0 if a slot is expected to be idle; otherwise the expected position, in batches, in the worker's queue
 * @param waitNanos the expected time in that queue, plus the replica's penalty
 * @param maxWaitNanos with a start mode, the longest expected wait that the worker may accept
 * @param slotIndex which of the replica's slots the strategy counts the attempt against
 */
public record Target(
        Replica replica, DispatchMode mode, int queuePosition, long waitNanos, long maxWaitNanos, int slotIndex) {
    boolean isIdle() {
        return queuePosition == 0 && waitNanos == 0 && !replica.health.isSuspect();
    }

    /** Whether the attempt queues no deeper than keeps the slots of {@code replicaCount} replicas busy between dispatches. */
    boolean isShallow(int replicaCount) {
        return queuePosition <= getShallowLimit(replicaCount);
    }

    int getShallowLimit(int replicaCount) {
        return Math.max(
                getShallowPosition(replica.getSlotCount()), THRESHOLDS.minPoolCount() / Math.max(1, replicaCount));
    }

    /** Returns the queue position that is shallow however many replicas there are. */
    static int getShallowPosition(int slotCount) {
        return (slotCount + 1) / 2 + 1;
    }

    /** Prefers a replica that is not suspect, then the shorter wait, then {@code second}. */
    static @Nullable Target selectBetter(@Nullable Target first, @Nullable Target second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        if (first.replica.health.isSuspect() != second.replica.health.isSuspect()) {
            return first.replica.health.isSuspect() ? second : first;
        }
        return first.waitNanos < second.waitNanos ? first : second;
    }
}
