package com.dinvale.modelpool.gateway.frontend;

/**
 * Decides which requests of one connection are refused because they have waited in its socket. A gateway that cannot read
 * as fast as requests arrive would otherwise answer each of them just too late (journal/starved-gateway.md).
 *
 * <p>The limit of a wait is a quarter of the model's deadline, or of that of the connection's critical requests. A backlog
 * begins at half of the limit, and ends at a quarter. It has no effect until it has lasted for the limit, so a burst or a
 * short pause refuses nothing.
 */
final class BacklogShedder {
    private static final int DEADLINE_DIVISOR = 4;

    /** That of the last critical request, unless it is older than {@link ClientConnection#CRITICAL_MEMORY_NANOS}. */
    private long criticalDeadlineNanos = Long.MAX_VALUE;

    private long lastCriticalNanos;
    private boolean backlogged;
    private long backlogStartNanos;

    /** Returns whether to refuse a request that was read at {@code nowNanos}, after {@code waitNanos} on this machine. */
    boolean shouldRefuse(boolean critical, long deadlineNanos, long waitNanos, long nowNanos) {
        if (critical) {
            criticalDeadlineNanos = deadlineNanos;
            lastCriticalNanos = nowNanos;
        } else if (nowNanos - lastCriticalNanos > ClientConnection.CRITICAL_MEMORY_NANOS) {
            criticalDeadlineNanos = Long.MAX_VALUE;
        }
        long limitNanos = Math.min(criticalDeadlineNanos, deadlineNanos) / DEADLINE_DIVISOR;
        backlogStartNanos = backlogged ? backlogStartNanos : nowNanos;
        backlogged = waitNanos > limitNanos / (backlogged ? 4 : 2);
        if (!backlogged || nowNanos - backlogStartNanos <= limitNanos) {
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
