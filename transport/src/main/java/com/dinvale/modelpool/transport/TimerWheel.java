package com.dinvale.modelpool.transport;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The timers of one thread. Adding and removing one takes constant time, because a request starts several and nearly
 * always cancels them. Each keeps its exact due time; the buckets only narrow the search for the next one.
 *
 * <p>Times are not negative, and count from any origin.
 */
final class TimerWheel {
    static final long NEVER = Long.MAX_VALUE;

    private static final int TICK_SHIFT = 20;
    private static final int BUCKET_COUNT = 1024;
    private static final long UNKNOWN = -1;
    private static final Comparator<Entry> DUE_ORDER = new DueOrder();

    /** A timer, and its links in the list of its bucket. */
    abstract static class Entry {
        private final long dueNanos;
        private long sequence;
        private int bucketIndex = -1;
        private @Nullable Entry previous;
        private @Nullable Entry next;

        Entry(long dueNanos) {
            this.dueNanos = dueNanos;
        }

        /** Must not throw. Is also called for an entry that an earlier one of the same {@link #expireEntries} has removed. */
        abstract void expire();
    }

    private final @Nullable Entry[] buckets = new Entry[BUCKET_COUNT];

    /** The earliest due time in each bucket, or {@link #UNKNOWN} after the removal of that entry. */
    private final long[] bucketDueNanos = new long[BUCKET_COUNT];

    private final List<Entry> dueEntries = new ArrayList<>();

    /** No entry is in the bucket of an earlier tick. */
    private long currentTick;

    private long nextSequence;

    /** A lower bound of all due times, which one of them equals if {@link #boundExact}. */
    private long boundNanos = NEVER;

    private boolean boundExact = true;

    TimerWheel() {
        Arrays.fill(bucketDueNanos, NEVER);
    }

    void addEntry(Entry entry) {
        int index = getBucketIndex(Math.max(currentTick, entry.dueNanos >> TICK_SHIFT));
        Entry head = buckets[index];
        entry.sequence = nextSequence++;
        entry.bucketIndex = index;
        entry.next = head;
        if (head != null) {
            head.previous = entry;
        }
        buckets[index] = entry;
        bucketDueNanos[index] = Math.min(bucketDueNanos[index], entry.dueNanos);
        boundNanos = Math.min(boundNanos, entry.dueNanos);
    }

    private static int getBucketIndex(long tick) {
        return (int) tick & (BUCKET_COUNT - 1);
    }

    /** Has no effect unless {@code entry} is in the wheel. */
    void removeEntry(Entry entry) {
        int index = entry.bucketIndex;
        if (index < 0) {
            return;
        }
        if (entry.previous == null) {
            buckets[index] = entry.next;
        } else {
            entry.previous.next = entry.next;
        }
        if (entry.next != null) {
            entry.next.previous = entry.previous;
        }
        entry.bucketIndex = -1;
        entry.previous = null;
        entry.next = null;
        if (bucketDueNanos[index] == entry.dueNanos) {
            bucketDueNanos[index] = UNKNOWN;
        }
        boundExact &= entry.dueNanos != boundNanos;
    }

    boolean hasDueEntry(long nowNanos) {
        return boundNanos <= nowNanos && findNextDueNanos() <= nowNanos;
    }

    /** Returns the earliest due time, or {@link #NEVER}. */
    long findNextDueNanos() {
        if (!boundExact) {
            boundExact = true;
            boundNanos = NEVER;
            // A bucket also holds entries of later revolutions, so the first one that is not empty need not be the last
            // to search.
            for (long tick = currentTick; tick < currentTick + BUCKET_COUNT; tick++) {
                boundNanos = Math.min(boundNanos, findBucketDueNanos(getBucketIndex(tick)));
                if (boundNanos >> TICK_SHIFT <= tick) {
                    break;
                }
            }
        }
        return boundNanos;
    }

    private long findBucketDueNanos(int index) {
        if (bucketDueNanos[index] == UNKNOWN) {
            long dueNanos = NEVER;
            for (Entry entry = buckets[index]; entry != null; entry = entry.next) {
                dueNanos = Math.min(dueNanos, entry.dueNanos);
            }
            bucketDueNanos[index] = dueNanos;
        }
        return bucketDueNanos[index];
    }

    /** Removes the entries that are due at {@code nowNanos}, and expires them in order. Those that they add have to wait for the next call. */
    void expireEntries(long nowNanos) {
        long nowTick = Math.max(currentTick, nowNanos >> TICK_SHIFT);
        for (long tick = Math.max(currentTick, nowTick - BUCKET_COUNT + 1); tick <= nowTick; tick++) {
            int index = getBucketIndex(tick);
            Entry entry = bucketDueNanos[index] <= nowNanos ? buckets[index] : null;
            while (entry != null) {
                Entry next = entry.next;
                if (entry.dueNanos <= nowNanos) {
                    removeEntry(entry);
                    dueEntries.add(entry);
                }
                entry = next;
            }
        }
        currentTick = nowTick;
        dueEntries.sort(DUE_ORDER);
        for (int index = 0; index < dueEntries.size(); index++) {
            dueEntries.get(index).expire();
        }
        dueEntries.clear();
    }

    private static final class DueOrder implements Comparator<Entry> {
        @Override
        public int compare(Entry first, Entry second) {
            return first.dueNanos != second.dueNanos
                    ? Long.compare(first.dueNanos, second.dueNanos)
                    : Long.compare(first.sequence, second.sequence);
        }
    }
}
