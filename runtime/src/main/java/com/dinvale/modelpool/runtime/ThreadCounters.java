package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the kernel's counters of threads. Each thread has its own instance, whose calls allocate nothing. */
final class ThreadCounters {
    private static final MemorySegment CLOCK_GETTIME = Libc.findFunction("clock_gettime");
    private static final MemorySegment GETRUSAGE = Libc.findFunction("getrusage");
    private static final MemorySegment PREAD = Libc.findFunction("pread");

    /** The low bits of the id of a thread's CPU clock, whose other bits are the complement of the thread id. */
    private static final int THREAD_CPU_CLOCK = 6;

    /** The same for a process. */
    private static final int PROCESS_CPU_CLOCK = 2;

    private static final int RUSAGE_THREAD = 1;
    private static final int RUSAGE_BYTES = 144;
    private static final int MINFLT_OFFSET = 64;
    private static final int MAJFLT_OFFSET = 72;
    private static final int NVCSW_OFFSET = 128;

    /** Among the fields of {@code /proc/PID/stat} that follow the thread's name. */
    private static final int STAT_MINFLT_INDEX = 7;

    private static final ThreadLocal<ThreadCounters> INSTANCES = ThreadLocal.withInitial(ThreadCounters::new);

    private final ByteBuffer result = ByteBuffer.allocateDirect(RUSAGE_BYTES).order(ByteOrder.nativeOrder());
    private final long address = MemorySegment.ofBuffer(result).address();

    private ThreadCounters() {}

    static ThreadCounters getCurrent() {
        return INSTANCES.get();
    }

    /** {@code threadId} is a thread of this process, or 0 for the calling one. */
    long readThreadCpuNanos(int threadId) {
        return readClockNanos((~threadId << 3) | THREAD_CPU_CLOCK);
    }

    /** Leaves out the children. A process that has been reaped counts as 0. */
    long readProcessCpuNanos(int pid) {
        return readClockNanos((~pid << 3) | PROCESS_CPU_CLOCK);
    }

    private long readClockNanos(int clockId) {
        return Libc.callFunction(CLOCK_GETTIME, clockId, address, 0, 0) != 0
                ? 0
                : result.getLong(0) * 1_000_000_000 + result.getLong(Long.BYTES);
    }

    long countPageFaults() {
        Libc.callFunction(GETRUSAGE, RUSAGE_THREAD, address, 0, 0);
        return result.getLong(MINFLT_OFFSET) + result.getLong(MAJFLT_OFFSET);
    }

    /** As {@link #countPageFaults}, for any thread of this process, without the major faults; 0 if it has exited. */
    static long readPageFaults(int threadId) {
        String stat = ProcessTree.readFile(threadId, "task/" + threadId + "/stat");
        return stat.isEmpty()
                ? 0
                : Long.parseLong(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[STAT_MINFLT_INDEX]);
    }

    /** Returns how often the calling thread has blocked. */
    long countVoluntarySwitches() {
        Libc.callFunction(GETRUSAGE, RUSAGE_THREAD, address, 0, 0);
        return result.getLong(NVCSW_OFFSET);
    }

    /**
     * Returns the time in a run queue from a thread's open {@code schedstat} file, or 0 if that cannot be read. The file has
     * three numbers: the thread's CPU time, that time, and its time slices.
     */
    long readRunQueueNanos(int schedstatDescriptor) {
        int length = Libc.callFunction(PREAD, schedstatDescriptor, address, RUSAGE_BYTES, 0);
        long nanos = 0;
        for (int index = 0, fieldIndex = 0; index < length && fieldIndex < 2; index++) {
            byte character = result.get(index);
            if (character == ' ') {
                fieldIndex++;
            } else if (fieldIndex == 1) {
                nanos = 10 * nanos + character - '0';
            }
        }
        return nanos;
    }
}
