package com.dinvale.modelpool.core.quota;

/**
 * Unspent tokens that a bucket has lost with a part of its share, and may use when it has capacity again.
 *
 * <p>Other gateways may fill the lost capacity meanwhile, but together no faster than the quota's rate. The surplus
 * decreases at that rate, so all tokens of the pool, the surplus included, never exceed the burst.
 */
final class SurplusTokens {
    private double tokenCount;
    private long updatedNanos;

    /** {@code sinceNanos} is the last time at which the capacity of the added tokens was certainly this gateway's. */
    void addTokens(double addedCount, double quotaRate, long sinceNanos) {
        tokenCount = getTokens(quotaRate, sinceNanos) + addedCount;
        updatedNanos = sinceNanos;
    }

    /** Takes up to {@code maxCount} tokens, and returns how many it took. */
    double takeTokens(double maxCount, double quotaRate, long nowNanos) {
        double takenCount = Math.min(maxCount, getTokens(quotaRate, nowNanos));
        tokenCount -= takenCount;
        return takenCount;
    }

    void discardTokens() {
        tokenCount = 0;
    }

    double getTokens(double quotaRate, long timeNanos) {
        return computeRemainder(tokenCount, quotaRate, timeNanos - updatedNanos);
    }

    static double computeRemainder(double tokenCount, double quotaRate, long elapsedNanos) {
        return Math.max(0, tokenCount - QuotaThresholds.DRIFT_FACTOR * quotaRate * elapsedNanos / 1e9);
    }
}
