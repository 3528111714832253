package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.transport.ArrivalTimes;

/**
 * Decides which requests of one connection are refused because they have waited in its socket. A gateway that cannot read
 * as fast as requests arrive would otherwise answer each of them just too late (journal/starved-gateway.md).
 *
 * <p>The limit of a wait is a quarter of the model's deadline, or of that of the connection's critical requests. A backlog
 * begins at half of the limit, and ends at a quarter. It has no effect until a whole interval has passed without
 * a decrease of the wait, so a burst or a pause that the gateway is working off refuses nothing.
 */
final class BacklogShedder {
    private static final int DEADLINE_DIVISOR = 4;

    /** The interval is the limit, but at least several times the resolution of the arrival times. */
    private static final long MIN_INTERVAL_NANOS = 5 * ArrivalTimes.RESOLUTION_NANOS;

    private enum Backlog {
        NONE,
        OBSERVED,
        STANDING
    }

    /** That of the last critical request, unless it is older than {@link ClientConnection#CRITICAL_MEMORY_NANOS}. */
    private long criticalDeadlineNanos = Long.MAX_VALUE;

    private long lastCriticalNanos;
    private Backlog backlog = Backlog.NONE;
    private long intervalStartNanos;
    private long intervalStartWaitNanos;

    /** Returns whether to refuse a request that was read at {@code nowNanos}, after {@code waitNanos} on this machine. */
    boolean shouldRefuse(boolean critical, long deadlineNanos, long waitNanos, long nowNanos) {
        if (critical) {
            criticalDeadlineNanos = deadlineNanos;
            lastCriticalNanos = nowNanos;
        } else if (nowNanos - lastCriticalNanos > ClientConnection.CRITICAL_MEMORY_NANOS) {
            criticalDeadlineNanos = Long.MAX_VALUE;
        }
        long limitNanos = Math.min(criticalDeadlineNanos, deadlineNanos) / DEADLINE_DIVISOR;
        if (waitNanos <= limitNanos / (backlog == Backlog.NONE ? 2 : 4)) {
            backlog = Backlog.NONE;
        } else if (backlog == Backlog.NONE
                || (backlog == Backlog.OBSERVED
                        && nowNanos - intervalStartNanos > Math.max(limitNanos, MIN_INTERVAL_NANOS))) {
            backlog = backlog == Backlog.OBSERVED && waitNanos >= intervalStartWaitNanos
                    ? Backlog.STANDING
                    : Backlog.OBSERVED;
            intervalStartNanos = nowNanos;
            intervalStartWaitNanos = waitNanos;
        }
        if (backlog != Backlog.STANDING) {
            return false;
        }
        if (critical) {
            return waitNanos > 2 * limitNanos;
        }
        // The sender's socket holds an unknown part of the backlog, so critical requests are timely only once it has
        // ended.
        return criticalDeadlineNanos != Long.MAX_VALUE || waitNanos > limitNanos;
    }
}
