package com.dinvale.modelpool.runtime;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Measures how a program spends the slot time of its requests. Any of its threads may work for any request, so all requests
 * are given the shares of the latest interval. Thread-safe.
 */
final class ProgramMeter {
    /** The parts of the slot time in which the program's threads have run, and have waited for a CPU. */
    record Shares(double cpuShare, double waitShare) {
        static final Shares NONE = new Shares(0, 0);
    }

    private record Counters(long cpuNanos, long waitNanos) {
        static final Counters NEW_THREAD = new Counters(0, 0);
    }

    /** The processes' CPU time is in clock ticks and is read first, so it may lag behind that of their threads by this. */
    private static final long MAX_LAG_NANOS = 100_000_000;

    /** Added to the CPU time of the sampled threads, so that the wake-ups of a nearly idle one imply no shortage. */
    private static final long MIN_SAMPLED_CPU_NANOS = 5_000_000;

    private final LongSupplier clock;
    private final IntFunction<String> schedstatReader;

    /** Confined to the thread that samples. */
    private Map<Integer, Counters> countersByThreadId = Map.of();

    private long treeCpuNanos;

    /** How far {@link #treeCpuNanos} lags behind the sampled threads. */
    private long lagNanos;

    private volatile Shares shares = Shares.NONE;
    private long heldSlotCount;
    private long changeNanos;
    private long slotNanos;

    /** {@code schedstatReader} returns that file of a thread, or an empty text. */
    ProgramMeter(LongSupplier clock, IntFunction<String> schedstatReader) {
        this.clock = clock;
        this.schedstatReader = schedstatReader;
    }

    Shares getShares() {
        return shares;
    }

    synchronized void setHeldSlotCount(long slotCount) {
        long nowNanos = clock.getAsLong();
        slotNanos += (nowNanos - changeNanos) * heldSlotCount;
        changeNanos = nowNanos;
        heldSlotCount = slotCount;
    }

    private synchronized long takeSlotNanos() {
        setHeldSlotCount(heldSlotCount);
        long nanos = slotNanos;
        slotNanos = 0;
        return nanos;
    }

    /**
     * Ends an interval. {@code nextTreeCpuNanos} is the total CPU time of the program's processes, which includes threads
     * and children that have exited. The kernel keeps no total of their waits, so they are assumed to have waited as long
     * for each second of CPU time as the threads that were sampled.
     */
    void sampleThreads(List<Integer> threadIds, long nextTreeCpuNanos) {
        Map<Integer, Counters> sample = new HashMap<>();
        long cpuNanos = 0;
        long waitNanos = 0;
        for (int threadId : threadIds) {
            String[] fields = schedstatReader.apply(threadId).split(" ", -1);
            if (fields.length > 2) {
                Counters after = new Counters(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
                Counters before = countersByThreadId.getOrDefault(threadId, Counters.NEW_THREAD);
                cpuNanos += Math.max(0, after.cpuNanos - before.cpuNanos);
                waitNanos += Math.max(0, after.waitNanos - before.waitNanos);
                sample.put(threadId, after);
            }
        }
        countersByThreadId = sample;
        long unsampledNanos = nextTreeCpuNanos - treeCpuNanos - cpuNanos - lagNanos;
        treeCpuNanos = nextTreeCpuNanos;
        lagNanos = Math.clamp(-unsampledNanos, 0, MAX_LAG_NANOS);
        if (unsampledNanos > 0) {
            waitNanos +=
                    (long) ((double) unsampledNanos * (double) waitNanos / (double) (cpuNanos + MIN_SAMPLED_CPU_NANOS));
            cpuNanos += unsampledNanos;
        }
        double heldNanos = (double) takeSlotNanos();
        if (heldNanos > 0) {
            shares = new Shares((double) cpuNanos / heldNanos, (double) waitNanos / heldNanos);
        }
    }
}
