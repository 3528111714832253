package com.dinvale.modelpool.launcher;

import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Confines the threads of some process groups to a set of CPUs, until it is closed. */
public final class AffinityLimit implements AutoCloseable {
    private static final long LISTING_INTERVAL_NANOS = 250_000_000;
    private static final long MIN_SLEEP_NANOS = 1_000_000;
    private static final int IDLE_FACTOR = 20;

    private final Supplier<List<Long>> groups;
    private final BitSet cpus;
    private final BitSet defaultCpus;
    private final Map<Long, BitSet> ownCpusByThread = new HashMap<>();

    /** Confines nothing yet. At the end, a thread that began under the limit gets {@code defaultCpus}. */
    public AffinityLimit(Supplier<List<Long>> groups, BitSet cpus, BitSet defaultCpus) {
        this.groups = groups;
        this.cpus = cpus;
        this.defaultCpus = defaultCpus;
    }

    /** Applies the limit again and again until {@code done}, because a worker binds its request threads itself. */
    public void enforceUntil(BooleanSupplier done) throws InterruptedException {
        while (!done.getAsBoolean()) {
            List<Long> threadIds = listThreads();
            long listedNanos = System.nanoTime();
            for (long nanos = listedNanos;
                    nanos - listedNanos < LISTING_INTERVAL_NANOS && !done.getAsBoolean();
                    nanos = System.nanoTime()) {
                confineThreads(threadIds);
                Thread.sleep(Duration.ofNanos(Math.clamp(
                        IDLE_FACTOR * (System.nanoTime() - nanos), MIN_SLEEP_NANOS, LISTING_INTERVAL_NANOS)));
            }
        }
    }

    /** New threads and children inherit the limit. */
    void enforceLimit() {
        confineThreads(listThreads());
    }

    private void confineThreads(List<Long> threadIds) {
        for (long threadId : threadIds) {
            BitSet current = Posix.getAffinity(threadId);
            if (!current.equals(cpus)) {
                ownCpusByThread.put(threadId, current);
                Posix.setAffinity(threadId, cpus);
            }
        }
    }

    private List<Long> listThreads() {
        ProcessGroups snapshot = new ProcessGroups();
        return groups.get().stream()
                .flatMap(group -> snapshot.listThreads(group).stream())
                .toList();
    }

    @Override
    public void close() {
        // The second pass finds the threads that a confined one started during the first.
        for (int pass = 0; pass < 2; pass++) {
            for (long threadId : listThreads()) {
                if (Posix.getAffinity(threadId).equals(cpus)) {
                    Posix.setAffinity(threadId, ownCpusByThread.getOrDefault(threadId, defaultCpus));
                }
            }
        }
    }
}
