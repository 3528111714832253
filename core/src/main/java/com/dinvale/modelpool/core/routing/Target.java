package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.DispatchMode;
import org.jspecify.annotations.Nullable;

/**
 * Where and how to send an attempt.
 *
 * @param queuePosition 0 if a slot is expected to be idle; otherwise the expected position in the worker's queue
 * @param waitNanos the expected time in that queue
 * @param maxWaitNanos with a start mode, the longest expected wait that the worker may accept
 * @param slotIndex which of the replica's slots the strategy counts the attempt against
 */
record Target<P>(
        Replica<P> replica, DispatchMode mode, int queuePosition, long waitNanos, long maxWaitNanos, int slotIndex) {
    /** Creates the target for an attempt that queues behind {@code backlog} running or waiting attempts. */
    static <P> Target<P> createQueued(Replica<P> replica, int backlog) {
        int position = Math.max(0, backlog + 1 - replica.getSlotCount());
        long waitNanos = position * replica.route.serviceTime.getMeanNanos() / replica.getSlotCount();
        return new Target<>(replica, DispatchMode.QUEUE, position, waitNanos, 0, 0);
    }

    boolean isIdle() {
        return queuePosition == 0 && waitNanos == 0 && !replica.suspect;
    }

    Target<P> addWait(long nanos) {
        return new Target<>(replica, mode, queuePosition, waitNanos + nanos, maxWaitNanos, slotIndex);
    }

    /** Prefers a replica that is not suspect, then the shorter wait, then {@code other}. */
    Target<P> selectBetter(@Nullable Target<P> other) {
        if (other == null) {
            return this;
        }
        if (replica.suspect != other.replica.suspect) {
            return replica.suspect ? other : this;
        }
        return waitNanos < other.waitNanos || (waitNanos == other.waitNanos && queuePosition < other.queuePosition)
                ? this
                : other;
    }
}
