package com.dinvale.modelpool.client;

/** Limits retries to a share of the calls, so that they cannot multiply an overload. */
final class RetryBudget {
    private static final double INITIAL_TOKENS = 100;

    private final double tokensPerCall;
    private final double maxTokens;
    private double tokens;

    RetryBudget(double tokensPerCall, double maxTokens) {
        this.tokensPerCall = tokensPerCall;
        this.maxTokens = maxTokens;
        tokens = Math.min(INITIAL_TOKENS, maxTokens);
    }

    void recordCall() {
        tokens = Math.min(maxTokens, tokens + tokensPerCall);
    }

    boolean tryAcquire() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
