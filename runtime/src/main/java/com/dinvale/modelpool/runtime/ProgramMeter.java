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

    private final LongSupplier clock;
    private final IntFunction<String> schedstatReader;

    /** Confined to the thread that samples. */
    private Map<Integer, Counters> countersByThreadId = Map.of();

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

    /** Ends an interval. What a thread has done that has exited since the last one counts as blocked time. */
    void sampleThreads(List<Integer> threadIds) {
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
        double heldNanos = (double) takeSlotNanos();
        if (heldNanos > 0) {
            shares = new Shares((double) cpuNanos / heldNanos, (double) waitNanos / heldNanos);
        }
    }
}
