package com.dinvale.modelpool.api;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The latest revisions of one history, so that a node that has one of them gets a difference instead of the whole policy.
 * They share what has not changed, so each costs about 2 kB. Thread-safe.
 */
public final class RecentPolicies {
    private static final int MAX_COUNT = 2048;

    /** Bounds the memory of replaced models where revisions change thousands of them. */
    private static final long MAX_REPLACED_BYTES = 16 << 20;

    private record Entry(PolicySnapshot policy, long writtenBytes) {}

    private final NavigableMap<Long, Entry> entries = new TreeMap<>();
    private long writtenBytes;

    /** {@code updateBytes} is the size of the update that has led to {@code policy}. */
    public synchronized void addPolicy(PolicySnapshot policy, long updateBytes) {
        writtenBytes += updateBytes;
        entries.put(policy.getRevision(), new Entry(policy, writtenBytes));
        // The previous revision is always kept, because the nodes have it.
        while (entries.size() > MAX_COUNT
                || (entries.size() > 2
                        && writtenBytes - entries.firstEntry().getValue().writtenBytes() > MAX_REPLACED_BYTES)) {
            entries.pollFirstEntry();
        }
    }

    /** Returns {@link PolicySnapshot#NONE} if {@code revision} is not among the latest. */
    public synchronized PolicySnapshot findPolicy(long revision) {
        Entry entry = entries.get(revision);
        return entry == null ? PolicySnapshot.NONE : entry.policy();
    }
}
