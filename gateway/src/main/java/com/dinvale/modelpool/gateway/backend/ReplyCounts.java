package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.core.routing.ModelStatistics;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** One model's terminal replies, counted where they are written. Thread-safe. */
@SuppressWarnings("EnumOrdinal")
public final class ReplyCounts {

    private final AtomicLongArray failureCounts = new AtomicLongArray(Reason.values().length);
    private final AtomicLongArray latencyCounts =
            new AtomicLongArray(ModelStatistics.LATENCY_BUCKET_SECONDS.size() + 1);
    private final AtomicLong latencySumNanos = new AtomicLong();

    /** Takes these counts after each reply; null until {@link #redirectTo}. */
    private volatile @Nullable ReplyCounts successor;

    /** The replies without their reasons and latency buckets. */
    public record Totals(long resultCount, long latencyNanos, long failureCount) {
        public static final Totals NONE = new Totals(0, 0, 0);
    }

    /** Returns {@code earlier} plus these counts. */
    public Totals addTo(Totals earlier) {
        long resultCount = Arrays.stream(copyLatencyCounts()).sum();
        long failureCount =
                Arrays.stream(Reason.values()).mapToLong(this::getFailureCount).sum();
        return new Totals(
                earlier.resultCount + resultCount,
                earlier.latencyNanos + getLatencySumNanos(),
                earlier.failureCount + failureCount);
    }

    public void recordFailure(Reason reason) {
        failureCounts.incrementAndGet(reason.ordinal());
        moveToSuccessor();
    }

    public void recordResult(long latencyNanos) {
        int index = Collections.binarySearch(ModelStatistics.LATENCY_BUCKET_SECONDS, (double) latencyNanos / 1e9);
        latencyCounts.incrementAndGet(index < 0 ? -index - 1 : index);
        latencySumNanos.addAndGet(latencyNanos);
        moveToSuccessor();
    }

    /** Moves these counts, and those of all later replies, to {@code target}. */
    public void redirectTo(ReplyCounts target) {
        successor = target;
        moveToSuccessor();
    }

    private void moveToSuccessor() {
        ReplyCounts target = successor;
        if (target != null) {
            moveTo(target);
        }
    }

    public long countReplies() {
        long count = 0;
        for (AtomicLongArray counts : List.of(failureCounts, latencyCounts)) {
            for (int index = 0; index < counts.length(); index++) {
                count += counts.get(index);
            }
        }
        return count;
    }

    /** Adds these counts to {@code target}, resets them, and returns {@code target}. No concurrent reply is lost. */
    public ReplyCounts moveTo(ReplyCounts target) {
        moveCounts(failureCounts, target.failureCounts);
        moveCounts(latencyCounts, target.latencyCounts);
        target.latencySumNanos.addAndGet(latencySumNanos.getAndSet(0));
        return target;
    }

    private static void moveCounts(AtomicLongArray source, AtomicLongArray target) {
        for (int index = 0; index < source.length(); index++) {
            target.addAndGet(index, source.getAndSet(index, 0));
        }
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
