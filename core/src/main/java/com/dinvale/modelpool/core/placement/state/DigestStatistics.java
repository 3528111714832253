package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The outcomes of the requests that ran on one digest. */
public final class DigestStatistics {
    private static final int SAMPLE_CAPACITY = 4096;

    private long resultCount;
    private long failureCount;
    private long invalidCount;
    /** A ring buffer of the latest samples, which grows up to its capacity. */
    private int[] latencyMicros = {};

    private long sampleCount;

    void addOutcomes(DigestOutcomes outcomes) {
        resultCount += outcomes.getResultCount();
        failureCount += (long) outcomes.getModelFailureCount() + outcomes.getTimeoutCount();
        invalidCount += outcomes.getInvalidCount();
        for (int index = 0; index < outcomes.getLatencyMicrosCount(); index++) {
            int position = (int) (sampleCount++ % SAMPLE_CAPACITY);
            if (position == latencyMicros.length) {
                latencyMicros = Arrays.copyOf(latencyMicros, Math.max(1, 2 * position));
            }
            latencyMicros[position] = outcomes.getLatencyMicros(index);
        }
    }

    public long getResultCount() {
        return resultCount;
    }

    /** Returns the requests that the model failed, or that were running at their deadline. */
    public long getFailureCount() {
        return failureCount;
    }

    /** Returns the requests whose inputs the model rejected. */
    public long getInvalidCount() {
        return invalidCount;
    }

    /** Returns that quantile of the latest results' latency; null without any. */
    public @Nullable Double computeLatencyMillis(double quantile) {
        int[] sorted = Arrays.copyOf(latencyMicros, (int) Math.min(sampleCount, SAMPLE_CAPACITY));
        Arrays.sort(sorted);
        return sorted.length == 0 ? null : sorted[(int) Math.ceil(quantile * sorted.length) - 1] / 1000.0;
    }
}
