package com.dinvale.modelpool.core.routing.state;

/**
 * Tracks the mean of a duration and the 99th percentile of its excess over that mean, in constant space. One sample
 * moves either by a bounded factor, so the late replies of a paused worker do not distort them.
 */
public final class DurationEstimator {
    static final int MEAN_WINDOW = 32;
    private static final double MIN_EXCESS_NANOS = 200_000;
    private static final double INCREASE_FACTOR = 1.25;
    /** 99 decreases cancel one increase, so the estimate settles where 1% of the samples exceed it. */
    private static final double DECREASE_FACTOR = Math.pow(INCREASE_FACTOR, -1.0 / 99);

    private long meanNanos;
    private double excessNanos = 5_000_000;
    private int sampleCount;

    /** Sets the mean that holds until the first sample. */
    public void setPriorMean(long nanos) {
        if (sampleCount == 0 && nanos > 0 && (meanNanos == 0 || nanos < meanNanos)) {
            meanNanos = nanos;
        }
    }

    /** Makes the next sample replace the mean. */
    public void restartMean() {
        sampleCount = 0;
    }

    public void addSample(long nanos) {
        excessNanos = nanos - meanNanos > excessNanos && sampleCount > 0
                ? excessNanos * INCREASE_FACTOR
                : Math.max(MIN_EXCESS_NANOS, excessNanos * DECREASE_FACTOR);
        long bounded = Math.min(nanos, getSampleLimitNanos());
        sampleCount = Math.min(sampleCount + 1, MEAN_WINDOW);
        meanNanos += (bounded - meanNanos) / sampleCount;
    }

    /** Returns the most that a sample would count as. */
    public long getSampleLimitNanos() {
        return sampleCount == 0 ? Long.MAX_VALUE : 2 * meanNanos + 4 * (long) excessNanos;
    }

    /** Returns the mean, or 0 if it is unknown. */
    public long getMeanNanos() {
        return meanNanos;
    }

    /** Returns the 99th percentile of the excess over the mean. */
    public long getExcessNanos() {
        return (long) excessNanos;
    }

    /** Returns a duration that well under 1% of the samples exceed. */
    public long getUpperBoundNanos() {
        return meanNanos + (long) (1.5 * excessNanos);
    }
}
