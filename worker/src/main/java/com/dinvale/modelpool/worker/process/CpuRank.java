package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.runtime.Linux;

/**
 * A thread's nice value and time slice. From Linux 6.12, a thread that wakes preempts one with a longer slice, which
 * needs no privilege. The kernel's default slice is at most 3 ms.
 */
enum CpuRank {
    /** The worker's event loop and the ready critical models. */
    CRITICAL(-10, 500_000),
    /** The loads of critical models, and the JVM's own threads. */
    NORMAL(0, 0),
    /** The other ready models. */
    SHARED(10, 1_000_000),
    /** Transfers, the other loads and the worker's compilers. */
    LOADER(10, 4_000_000);

    private final int nice;
    private final long sliceNanos;

    CpuRank(int nice, long sliceNanos) {
        this.nice = nice;
        this.sliceNanos = sliceNanos;
    }

    /**
     * Without the privilege for a negative nice value, uses 0. Returns false if the thread keeps a lower priority.
     *
     * @param idle whether a rank below {@link #NORMAL} means {@code SCHED_IDLE}
     */
    boolean applyTo(int threadId, boolean idle) {
        return Linux.setScheduling(threadId, idle && nice > 0, nice, sliceNanos)
                || (nice < 0 && Linux.setScheduling(threadId, false, 0, sliceNanos));
    }
}
