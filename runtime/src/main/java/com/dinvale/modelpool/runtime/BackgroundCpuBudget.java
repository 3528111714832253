package com.dinvale.modelpool.runtime;

import java.util.List;
import java.util.function.LongSupplier;

/** A token bucket for the CPU time that a program uses beyond that of the slots which its requests hold. Not thread-safe. */
final class BackgroundCpuBudget {
    /** Leaves garbage collections, compilers and periodic tasks unaffected. */
    private static final long BURST_NANOS = 2_000_000_000;

    /** The budget grows by this part of one CPU. */
    private static final int RATE_DIVISOR = 10;

    /** Bounds a stop to about 1 s, so that the heartbeats between a server's processes do not time out. */
    private static final long MAX_DEFICIT_NANOS = 1_000_000_000 / RATE_DIVISOR;

    private static final long CLOCK_TICK_NANOS = 10_000_000;

    /** Among the fields of {@code /proc/PID/stat} that follow the name: utime, stime, cutime and cstime. */
    private static final List<Integer> CPU_FIELD_INDEXES = List.of(11, 12, 13, 14);

    private final LongSupplier clock;
    private long balanceNanos = BURST_NANOS;
    private long updateNanos;
    private long heldSlotCount;
    private long cpuNanos;

    BackgroundCpuBudget(LongSupplier clock, long cpuNanos) {
        this.clock = clock;
        updateNanos = clock.getAsLong();
        this.cpuNanos = cpuNanos;
    }

    /** Returns the CPU time of the processes and of the children that they have reaped. */
    static long readCpuNanos(List<Integer> pids) {
        long tickCount = 0;
        for (int pid : pids) {
            String stat = ProcessTree.readFile(pid, "stat");
            if (!stat.isEmpty()) {
                String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
                for (int index : CPU_FIELD_INDEXES) {
                    tickCount += Long.parseLong(fields[index]);
                }
            }
        }
        return tickCount * CLOCK_TICK_NANOS;
    }

    void setHeldSlotCount(long slotCount) {
        long nowNanos = clock.getAsLong();
        balanceNanos += (nowNanos - updateNanos) * heldSlotCount + (nowNanos - updateNanos) / RATE_DIVISOR;
        updateNanos = nowNanos;
        heldSlotCount = slotCount;
    }

    /** Charges the growth of {@link #readCpuNanos}, and returns whether the budget is exhausted. */
    boolean chargeCpuTime(long nextCpuNanos) {
        setHeldSlotCount(heldSlotCount);
        balanceNanos = Math.clamp(balanceNanos - Math.max(0, nextCpuNanos - cpuNanos), -MAX_DEFICIT_NANOS, BURST_NANOS);
        cpuNanos = nextCpuNanos;
        return balanceNanos < 0;
    }
}
