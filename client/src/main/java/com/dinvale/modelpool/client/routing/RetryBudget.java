package com.dinvale.modelpool.client.routing;

/** Limits retries to a tenth of the calls, so that they cannot multiply an overload. */
final class RetryBudget {
    private static final double TOKENS_PER_CALL = 0.1;
    private static final double INITIAL_TOKENS = 100;

    private final double maxTokens;
    private double tokens;

    RetryBudget(double maxTokens) {
        this.maxTokens = maxTokens;
        tokens = Math.min(INITIAL_TOKENS, maxTokens);
    }

    void recordCall() {
        tokens = Math.min(maxTokens, tokens + TOKENS_PER_CALL);
    }

    boolean tryAcquire() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
