package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.DispatchMode;

/**
 * Where and how to send an attempt.
 *
 * @param queuePosition 0 if a slot is expected to be idle; otherwise the expected position in the worker's queue
 * @param waitNanos the expected time in that queue
 */
record Target<P>(Replica<P> replica, DispatchMode mode, int queuePosition, long waitNanos) {
    /** Creates the target for an attempt that queues behind {@code backlog} running or waiting attempts. */
    static <P> Target<P> createQueued(Replica<P> replica, int backlog) {
        int position = Math.max(0, backlog + 1 - replica.getSlotCount());
        return new Target<>(
                replica,
                DispatchMode.QUEUE,
                position,
                position * replica.route.serviceTime.getMeanNanos() / replica.getSlotCount());
    }
}
