package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.ModelPolicy;

/**
 * Measures demand as the capacity of the smallest part of a quota that would have admitted it.
 *
 * <p>The level is a request count that decays with the time constant {@code burst / rate}. A bucket with a fraction f of
 * the rate and the burst never runs empty while the level stays below {@code f × burst}, so one number covers steady
 * rates, bursts and the variance of small counts.
 */
final class DemandMeter {
    private static final long PEAK_WINDOW_NANOS = 5_000_000_000L;
    private static final long MINIMUM_WINDOW_NANOS = 500_000_000;

    /** Covers the clients of a failed gateway, which move to the others. */
    private static final double HEADROOM_FACTOR = 1.5;

    private static final double HEADROOM_TOKENS = 2;

    /** Poisson traffic has a gap of this many mean intervals about once in 20,000 requests. */
    private static final double MAX_GAP_INTERVAL_COUNT = 10;

    private double decayPerNano;
    private double level;
    private long updatedNanos;
    private long lastRequestNanos;
    private double peak;
    private double previousPeak;
    private double minimum;
    private double previousMinimum;

    void setPolicy(ModelPolicy policy) {
        decayPerNano = policy.getQuotaRate() / policy.getQuotaBurst() / 1e9;
    }

    void recordRequests(int requestCount, long nowNanos) {
        level = getLevel(nowNanos) + requestCount;
        peak = Math.max(peak, level);
        lastRequestNanos = nowNanos;
    }

    /** Whether the time since the last request is too long for the rate that the level implies. */
    boolean hasBurstEnded(long nowNanos) {
        return (nowNanos - lastRequestNanos) * decayPerNano * getLevel(nowNanos) > MAX_GAP_INTERVAL_COUNT;
    }

    /** A time before the last update stands for that update. */
    double getLevel(long timeNanos) {
        long nowNanos = Math.max(timeNanos, updatedNanos);
        level *= Math.exp((updatedNanos - nowNanos) * decayPerNano);
        long peakWindowCount = nowNanos / PEAK_WINDOW_NANOS - updatedNanos / PEAK_WINDOW_NANOS;
        if (peakWindowCount > 0) {
            previousPeak = peakWindowCount == 1 ? peak : level;
            peak = level;
        }
        long minimumWindowCount = nowNanos / MINIMUM_WINDOW_NANOS - updatedNanos / MINIMUM_WINDOW_NANOS;
        if (minimumWindowCount > 0) {
            previousMinimum = minimumWindowCount == 1 ? minimum : level;
            minimum = level;
        }
        minimum = Math.min(minimum, level);
        updatedNanos = nowNanos;
        return level;
    }

    /** Returns the highest level of the last 5 to 10 s. */
    double getPeak(long nowNanos) {
        return Math.max(getLevel(nowNanos), Math.max(peak, previousPeak));
    }

    /** Returns the lowest level of the last 0.5 to 1 s. */
    double getMinimum(long nowNanos) {
        return Math.min(getLevel(nowNanos), Math.min(minimum, previousMinimum));
    }

    /** Returns the capacity in tokens that covers the peak with headroom, or 0 without recent demand. */
    double getCapacityWithHeadroom(long nowNanos) {
        double peakLevel = getPeak(nowNanos);
        return peakLevel < 0.5 ? 0 : HEADROOM_FACTOR * peakLevel + HEADROOM_TOKENS;
    }
}
