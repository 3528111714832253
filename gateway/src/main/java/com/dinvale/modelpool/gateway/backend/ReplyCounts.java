package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.core.routing.ModelStatistics;
import java.util.Arrays;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** One model's terminal replies, counted where they are written. Thread-safe. */
@SuppressWarnings("EnumOrdinal")
public final class ReplyCounts {
    /** Stands for a model that has had no request. */
    public static final ReplyCounts NONE = new ReplyCounts();

    private final AtomicLongArray failureCounts = new AtomicLongArray(Reason.values().length);
    private final AtomicLongArray latencyCounts =
            new AtomicLongArray(ModelStatistics.LATENCY_BUCKET_SECONDS.size() + 1);
    private final AtomicLong latencySumNanos = new AtomicLong();

    public void recordFailure(Reason reason) {
        failureCounts.incrementAndGet(reason.ordinal());
    }

    public void recordResult(long latencyNanos) {
        int index = Collections.binarySearch(ModelStatistics.LATENCY_BUCKET_SECONDS, (double) latencyNanos / 1e9);
        latencyCounts.incrementAndGet(index < 0 ? -index - 1 : index);
        latencySumNanos.addAndGet(latencyNanos);
    }

    long getFailureCount(Reason reason) {
        return failureCounts.get(reason.ordinal());
    }

    /** Returns the number of results in each latency bucket, not cumulative. */
    long[] copyLatencyCounts() {
        long[] counts = new long[latencyCounts.length()];
        Arrays.setAll(counts, latencyCounts::get);
        return counts;
    }

    long getLatencySumNanos() {
        return latencySumNanos.get();
    }
}
