package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.api.proto.Priority;

/**
 * A thread's nice value and time slice. From Linux 6.12, a thread that wakes preempts one with a longer slice, which
 * needs no privilege. The kernel's default slice is at most 3 ms.
 */
enum CpuRank {
    /** The worker's event loop and the ready critical models. */
    CRITICAL(ThreadScheduling.CRITICAL_NICE, ThreadScheduling.CRITICAL_NICE, ThreadScheduling.CRITICAL_SLICE_NANOS),
    /** The loads of critical models, and the JVM's own threads. */
    NORMAL(0, 0, 0),
    /** The worker's compilers, which hold locks that its event loop needs (journal/start-permits.md). */
    COMPILER(10, -10, 4_000_000),
    /** The worker's transfers. */
    LOADER(10, 0, 4_000_000),
    /** The other ready models. */
    SHARED(10, 5, 1_000_000),
    /** The other models until they are ready. */
    LOADING(10, 10, 4_000_000),
    /** A request that runs on after its cancellation. */
    DETACHED(19, 19, 4_000_000);

    /** A set of nice values for the ranks. */
    enum Scale {
        /** Non-critical work ranks equally. */
        NICE,
        /** Non-critical work runs with {@code SCHED_IDLE}. */
        IDLE,
        /** Serving ranks above loads, which may be those of many other workers. Needs the privilege to raise. */
        GRADED
    }

    private final int equalNice;
    private final int gradedNice;
    private final long sliceNanos;

    CpuRank(int equalNice, int gradedNice, long sliceNanos) {
        this.equalNice = equalNice;
        this.gradedNice = gradedNice;
        this.sliceNanos = sliceNanos;
    }

    static CpuRank selectServingRank(Priority priority) {
        return priority == Priority.CRITICAL ? CRITICAL : SHARED;
    }

    /** Without the privilege for a negative nice value, uses 0. Returns false if the thread keeps a lower priority. */
    boolean applyTo(int threadId, Scale scale) {
        int nice = scale == Scale.GRADED ? gradedNice : equalNice;
        return ThreadScheduling.setScheduling(threadId, scale == Scale.IDLE && nice > 0, nice, sliceNanos)
                || (nice < 0 && ThreadScheduling.setScheduling(threadId, false, 0, sliceNanos));
    }
}
