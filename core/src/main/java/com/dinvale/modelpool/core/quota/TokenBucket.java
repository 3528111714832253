package com.dinvale.modelpool.core.quota;

/** A token bucket whose limits can change. It starts empty, and debt can make its balance negative. */
final class TokenBucket {
    static final long MAX_WAIT_NANOS = 3_600_000_000_000L;

    /** Shares such as 1/3 do not add up to exactly 1 in floating point. */
    static final double EPSILON = 1e-9;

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

    /** Returns the balance at {@code timeNanos} or at the last update, whichever is later, without an update. */
    double peekTokens(long timeNanos) {
        return Math.min(capacity, tokens + Math.max(0, timeNanos - updatedNanos) * ratePerNano);
    }

    /** Does not update the bucket. */
    boolean isFull(long nowNanos) {
        return peekTokens(nowNanos) >= capacity - EPSILON;
    }

    double getDeficit(long nowNanos) {
        return capacity - getTokens(nowNanos);
    }

    /** Returns the tokens beyond a reserve, which is {@code reserveFraction} of what a full bucket has after one is taken. */
    double getSpareTokens(double reserveFraction, long nowNanos) {
        return getTokens(nowNanos) + EPSILON - reserveFraction * Math.max(0, capacity - 1);
    }

    boolean hasSpareToken(double reserveFraction, long nowNanos) {
        return getSpareTokens(reserveFraction, nowNanos) >= 1;
    }

    /** Returns the largest reserve with which {@link #hasSpareToken} holds, or 0. */
    double getFillFraction(long nowNanos) {
        return Math.clamp((getTokens(nowNanos) + EPSILON - 1) / Math.max(EPSILON, capacity - 1), 0, 1);
    }

    /** Takes up to {@code count} whole tokens, and returns how many it took. */
    int takeTokens(int count, long nowNanos) {
        return takeSpareTokens(count, 0, nowNanos);
    }

    /** As {@link #takeTokens}, but leaves the reserve of {@link #getSpareTokens}. */
    int takeSpareTokens(int count, double reserveFraction, long nowNanos) {
        int takenCount = Math.clamp((long) getSpareTokens(reserveFraction, nowNanos), 0, Math.max(0, count));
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
