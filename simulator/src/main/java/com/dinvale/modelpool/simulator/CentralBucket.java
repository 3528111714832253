package com.dinvale.modelpool.simulator;

/** The reference for quotas: one token bucket that sees every request at its true time. It starts full. */
final class CentralBucket {
    private double rate;
    private double burst;
    private double tokens;
    private long updatedNanos;

    CentralBucket(double rate, double burst) {
        this.rate = rate;
        this.burst = burst;
        tokens = burst;
    }

    void setLimits(double newRate, double newBurst, long nowNanos) {
        refillTokens(nowNanos);
        rate = newRate;
        burst = newBurst;
    }

    boolean takeToken(long nowNanos) {
        refillTokens(nowNanos);
        boolean available = tokens >= 1 - 1e-6;
        tokens -= available ? 1 : 0;
        return available;
    }

    private void refillTokens(long nowNanos) {
        tokens = Math.min(burst, tokens + rate * (nowNanos - updatedNanos) / 1e9);
        updatedNanos = nowNanos;
    }

    @Override
    public String toString() {
        return "rate " + rate + " and burst " + burst;
    }
}
