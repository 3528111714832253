package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

/**
 * Limits trials: requests that are admitted although the model's mean execution time exceeds their timeout, because they may be
 * smaller than its others. One is due after each {@code recheckNanos} of refusals, and all are admitted while most succeed.
 */
final class TrialBudget {
    private int balance;
    private boolean refusing;
    private long refusingSinceNanos;

    boolean tryWithdraw(long nowNanos) {
        if (balance > 0) {
            balance--;
            return true;
        }
        if (!refusing) {
            refusingSinceNanos = nowNanos;
        }
        refusing = nowNanos - refusingSinceNanos < THRESHOLDS.recheckNanos();
        return !refusing;
    }

    /** A trial has given a result in time. */
    void recordResult() {
        balance = Math.min(balance + 2, THRESHOLDS.minPoolCount());
    }
}
