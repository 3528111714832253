package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunClock;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.PackedHistogram;

/** Latencies to three digits, in which a request without a result counts as infinitely late. */
final class Latencies {
    private final AbstractHistogram histogram = new PackedHistogram(3);
    private long infiniteCount;

    /** {@link RunClock#NEVER} stands for no result. */
    void addMicros(long micros) {
        if (micros == RunClock.NEVER) {
            infiniteCount++;
        } else {
            histogram.recordValue(Math.max(0, micros) / 10);
        }
    }

    void addAll(Latencies other) {
        histogram.add(other.histogram);
        infiniteCount += other.infiniteCount;
    }

    /** Adds the request that ended with {@code lastAttempt}, from its scheduled send time. */
    void addRequest(Attempt lastAttempt) {
        addMicros(computeLatencyMicros(lastAttempt));
    }

    static long computeLatencyMicros(Attempt lastAttempt) {
        return lastAttempt.code == ReplyCode.RESULT
                ? lastAttempt.endMicros - lastAttempt.scheduledMicros
                : RunClock.NEVER;
    }

    /** Returns 0 if there are no values. */
    double computePercentileMs(double percentile) {
        return computePercentileMs(percentile, infiniteCount);
    }

    /** Leaves out the requests without a result. */
    double computeFinitePercentileMs(double percentile) {
        return computePercentileMs(percentile, 0);
    }

    private double computePercentileMs(double percentile, long includedInfiniteCount) {
        long finiteCount = histogram.getTotalCount();
        long rank = (long) Math.ceil((double) (finiteCount + includedInfiniteCount) * percentile / 100 - 1e-9);
        if (rank > finiteCount) {
            return Double.POSITIVE_INFINITY;
        }
        return rank == 0
                ? 0
                : (double) histogram.getValueAtPercentile(100 * ((double) rank - 0.5) / (double) finiteCount) / 100;
    }

    double computeFiniteMaximumMs() {
        return (double) histogram.getMaxValue() / 100;
    }
}
