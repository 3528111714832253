package com.dinvale.modelpool.core.quota;

/** A token bucket whose limits can change. It starts empty, and debt can make its balance negative. */
final class TokenBucket {
    static final long MAX_WAIT_NANOS = 3_600_000_000_000L;

    /** Shares such as 1/3 do not add up to exactly 1 in floating point. */
    private static final double EPSILON = 1e-9;

    /** Poisson traffic far below the rate often takes this many tokens in a row. */
    private static final double MAX_NOISE_TOKENS = 5;

    /** A deficit that takes longer than this to refill is not ignored as noise. */
    private static final long MAX_NOISE_NANOS = 500_000_000;

    private double ratePerNano;
    private double capacity;
    private double tokens;
    private long updatedNanos;

    /** Lower limits apply from the previous update, because they may have been due since then; higher ones from now. */
    void setLimits(double ratePerSecond, double newCapacity, long nowNanos) {
        ratePerNano = Math.min(ratePerNano, ratePerSecond / 1e9);
        capacity = Math.min(capacity, Math.max(0, newCapacity));
        refillTokens(nowNanos);
        ratePerNano = ratePerSecond / 1e9;
        capacity = Math.max(0, newCapacity);
    }

    double getCapacity() {
        return capacity;
    }

    double getTokens(long nowNanos) {
        refillTokens(nowNanos);
        return tokens;
    }

    double getDeficit(long nowNanos) {
        return capacity - getTokens(nowNanos);
    }

    /** Whether the demand seems to exceed the rate. This is noticed early, because other buckets overflow meanwhile. */
    boolean isShort(long nowNanos) {
        return isShortBy(0.25, nowNanos);
    }

    /** Whether more than {@code fraction} of the capacity is missing, and more than chance explains. */
    boolean isShortBy(double fraction, long nowNanos) {
        double noiseTokens = Math.min(MAX_NOISE_TOKENS, ratePerNano * MAX_NOISE_NANOS);
        return getDeficit(nowNanos) > Math.max(noiseTokens, capacity * fraction + 1);
    }

    /** Takes up to {@code count} whole tokens, and returns how many it took. */
    int takeTokens(int count, long nowNanos) {
        int takenCount = Math.clamp((long) (getTokens(nowNanos) + EPSILON), 0, Math.max(0, count));
        tokens -= takenCount;
        return takenCount;
    }

    /** Adds {@code amount}, which may be negative, up to the capacity. */
    void addTokens(double amount, long nowNanos) {
        tokens = Math.min(capacity, getTokens(nowNanos) + amount);
    }

    /** Returns the time until the bucket has a whole token at its present rate. */
    long getEmptyNanos(long nowNanos) {
        double missing = 1 - EPSILON - getTokens(nowNanos);
        return missing <= 0 ? 0 : (long) Math.min(MAX_WAIT_NANOS, Math.ceil(missing / ratePerNano));
    }

    private void refillTokens(long nowNanos) {
        tokens = Math.min(capacity, tokens + (nowNanos - updatedNanos) * ratePerNano);
        updatedNanos = nowNanos;
    }
}
