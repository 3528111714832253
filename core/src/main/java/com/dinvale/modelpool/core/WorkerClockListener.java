package com.dinvale.modelpool.core;

/** Checks a gateway's lease against the clock in each message of one worker process. */
@FunctionalInterface
public interface WorkerClockListener {
    /** The {@code maxDelayNanos} of a message that answers no timed request. */
    long UNKNOWN_DELAY = Long.MAX_VALUE;

    /** The message was sent at {@code workerNanos}, at most {@code maxDelayNanos} ago. Returns whether it has ended the lease. */
    boolean checkLease(long workerNanos, long maxDelayNanos);
}
