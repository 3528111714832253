package com.dinvale.modelpool.core.routing;

/**
 * Limits one model's retries and hedges to half of its admitted requests plus 10 per second. The balance may reach the
 * number of attempts that a failure of all replicas would lose, so a quarter of them failing at once is covered.
 */
final class RetryBudget {
    static final double RATIO = 0.5;
    static final int MIN_CAPACITY = 32;
    static final int MIN_PER_SECOND = 10;

    private double balance = MIN_CAPACITY;
    private long refilledNanos;

    RetryBudget(long nowNanos) {
        refilledNanos = nowNanos;
    }

    void recordAdmission(int exposedAttemptCount) {
        balance = Math.min(balance + RATIO, MIN_CAPACITY + exposedAttemptCount);
    }

    boolean tryWithdraw(long nowNanos) {
        double refill = (nowNanos - refilledNanos) * 1e-9 * MIN_PER_SECOND;
        balance = Math.max(balance, Math.min(balance + refill, MIN_CAPACITY));
        refilledNanos = nowNanos;
        if (balance < 1) {
            return false;
        }
        balance--;
        return true;
    }
}
