package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.ModelPolicy;

/**
 * Measures demand as the capacity of the smallest part of a quota that would have admitted it.
 *
 * <p>The level is a request count that decays with the time constant {@code burst / rate}. A bucket with a fraction f of
 * the rate and the burst never runs empty while the level stays below {@code f × burst}, so one number covers steady
 * rates, bursts and the variance of small counts.
 */
final class DemandMeter {
    private double decayPerNano;
    private double level;

    /** The requests within about {@code recoveryNanos} before the last one, which a stall hardly changes. */
    private double slowCount;

    private long updatedNanos;
    private long lastRequestNanos;
    private double peak;
    private double previousPeak;

    void setPolicy(ModelPolicy policy) {
        decayPerNano = policy.getQuotaRate() / policy.getQuotaBurst() / 1e9;
    }

    void recordRequests(int requestCount, long nowNanos) {
        level = getLevel(nowNanos) + requestCount;
        peak = Math.max(peak, level);
        slowCount = getSlowCount(nowNanos) + requestCount;
        lastRequestNanos = nowNanos;
    }

    private double getSlowCount(long nowNanos) {
        return slowCount * Math.exp((double) (lastRequestNanos - nowNanos) / (double) THRESHOLDS.recoveryNanos());
    }

    /** Returns the level of steady traffic at the recent mean rate. */
    double getMeanLevel(long nowNanos) {
        return getSlowCount(nowNanos) / (decayPerNano * (double) THRESHOLDS.recoveryNanos());
    }

    /** Whether the last request is older than any peak that is remembered. */
    boolean isIdle(long nowNanos, long quietNanos) {
        return nowNanos - lastRequestNanos > quietNanos;
    }

    /** Whether the time since the last request is too long for the rate that the level implies. */
    boolean hasBurstEnded(long nowNanos) {
        return (nowNanos - lastRequestNanos) * decayPerNano * getLevel(nowNanos) > THRESHOLDS.maxGapIntervals();
    }

    /** A time before the last update stands for that update. */
    double getLevel(long timeNanos) {
        long nowNanos = Math.max(timeNanos, updatedNanos);
        level *= Math.exp((updatedNanos - nowNanos) * decayPerNano);
        long peakWindowCount =
                nowNanos / THRESHOLDS.demandWindowNanos() - updatedNanos / THRESHOLDS.demandWindowNanos();
        if (peakWindowCount > 0) {
            previousPeak = peakWindowCount == 1 ? peak : level;
            peak = level;
        }
        updatedNanos = nowNanos;
        return level;
    }

    /** Returns the highest level of the last one to two demand windows. */
    double getPeak(long nowNanos) {
        return Math.max(getLevel(nowNanos), Math.max(peak, previousPeak));
    }

    /** Returns the capacity in tokens that covers the peak with headroom, or 0 without recent demand. */
    double getCapacityWithHeadroom(long nowNanos) {
        double peakLevel = getPeak(nowNanos);
        return peakLevel < 0.5 ? 0 : THRESHOLDS.headroomFactor() * (peakLevel + 1);
    }
}
