package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

/**
 * Limits one model's retries and hedges to a share of its admitted requests plus a small rate. The balance may reach the
 * number of attempts that a failure of all replicas would lose, so a quarter of them failing at once is covered.
 */
public final class RetryBudget {
    private double balance = THRESHOLDS.minRetryBurst();
    private long refilledNanos;

    public RetryBudget(long nowNanos) {
        refilledNanos = nowNanos;
    }

    public void recordAdmission(int exposedAttemptCount) {
        balance = Math.min(balance + THRESHOLDS.retryRatio(), THRESHOLDS.minRetryBurst() + exposedAttemptCount);
    }

    public boolean tryWithdraw(long nowNanos) {
        double refill = (nowNanos - refilledNanos) * 1e-9 * THRESHOLDS.minRetryRate();
        balance = Math.max(balance, Math.min(balance + refill, THRESHOLDS.minRetryBurst()));
        refilledNanos = nowNanos;
        if (balance < 1) {
            return false;
        }
        balance--;
        return true;
    }
}
