package com.dinvale.modelpool.api;

import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A sparse histogram of latencies, with 16 buckets for each power of two of microseconds, so a quantile is within 6.25%.
 * Gateways send its entries to the leader, which adds them up. An entry is {@code count << 9 | bucket}.
 */
public final class LatencyHistogram {
    private static final int SUB_BUCKET_BITS = 4;
    private static final int BUCKET_BITS = 9;
    private static final int BUCKET_MASK = (1 << BUCKET_BITS) - 1;
    private static final long[] NO_ENTRIES = {};

    /** Sorted by bucket. */
    private long[] entries = NO_ENTRIES;

    private int entryCount;
    private long count;

    public void addLatency(long nanos) {
        int micros = Math.clamp(nanos / 1000, 0, Integer.MAX_VALUE);
        int shift = Math.max(0, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(micros) - SUB_BUCKET_BITS);
        addEntry((1 << BUCKET_BITS) | ((shift << SUB_BUCKET_BITS) + (micros >> shift)));
    }

    /** Adds an entry of another histogram. */
    public void addEntry(long entry) {
        long bucket = entry & BUCKET_MASK;
        int low = 0;
        for (int high = entryCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if ((entries[middle] & BUCKET_MASK) < bucket) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        count += entry >>> BUCKET_BITS;
        if (low < entryCount && (entries[low] & BUCKET_MASK) == bucket) {
            entries[low] += entry - bucket;
            return;
        }
        if (entryCount == entries.length) {
            entries = Arrays.copyOf(entries, Math.max(2, 2 * entryCount));
        }
        System.arraycopy(entries, low, entries, low + 1, entryCount++ - low);
        entries[low] = entry;
    }

    public void forEachEntry(LongConsumer action) {
        for (int index = 0; index < entryCount; index++) {
            action.accept(entries[index]);
        }
    }

    public long getCount() {
        return count;
    }

    /** Interpolates within the bucket of the nearest rank. Returns 0 if the histogram is empty. */
    public long computeQuantileMicros(double quantile) {
        long rank = Math.max(1, (long) Math.ceil(quantile * (double) count));
        for (int index = 0; index < entryCount; index++) {
            long bucketCount = entries[index] >>> BUCKET_BITS;
            if (rank <= bucketCount) {
                int bucket = (int) (entries[index] & BUCKET_MASK);
                int shift = Math.max(0, (bucket >> SUB_BUCKET_BITS) - 1);
                double fraction = ((double) rank - 0.5) / (double) bucketCount;
                return (long) Math.scalb(bucket - (shift << SUB_BUCKET_BITS) + fraction, shift);
            }
            rank -= bucketCount;
        }
        return 0;
    }

    public void clear() {
        entryCount = 0;
        count = 0;
    }
}
