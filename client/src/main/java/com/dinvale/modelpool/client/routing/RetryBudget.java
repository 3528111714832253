package com.dinvale.modelpool.client.routing;

/**
 * Limits the further attempts of one model's calls, so that they cannot add to an overload. Each call that the pool
 * serves earns a tenth of an attempt, and each one that it refuses or misses for lack of capacity costs a share of the
 * savings. If that happens to 1% of the calls, about 300 attempts stay saved; from 9% on, none (journal/retry-budget.md).
 */
final class RetryBudget {
    private static final double TOKENS_PER_CALL = 0.1;
    private static final double INITIAL_TOKENS = 100;
    private static final double SHARE_PER_OVERLOAD = 1.0 / 32;

    private final double maxTokens;
    private double tokens;

    RetryBudget(double maxTokens) {
        this.maxTokens = maxTokens;
        tokens = Math.min(INITIAL_TOKENS, maxTokens);
    }

    /** Records the end of a call. */
    void recordOutcome(boolean overloaded) {
        tokens = overloaded
                ? Math.max(0, tokens - Math.max(1, SHARE_PER_OVERLOAD * tokens))
                : Math.min(maxTokens, tokens + TOKENS_PER_CALL);
    }

    boolean tryAcquire() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
