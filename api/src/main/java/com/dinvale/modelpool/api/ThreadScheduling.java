package com.dinvale.modelpool.api;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;

/** The priority and time slice of a thread in Linux's scheduler. */
public final class ThreadScheduling {
    /** Of every thread on the path of a critical request, in any role. */
    public static final int CRITICAL_NICE = -10;

    public static final long CRITICAL_SLICE_NANOS = 500_000;

    private static final int SYS_SCHED_SETATTR = System.getProperty("os.arch").equals("amd64") ? 314 : 274;
    private static final int SCHED_ATTR_BYTES = 48;
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;
    private static final MemorySegment SYSCALL = Libc.findFunction("syscall");

    private ThreadScheduling() {}

    /** Ranks the calling thread as critical. Without the privilege for that nice value, it gets only the short slice. */
    public static void raiseCurrentThread() {
        boolean _ = setScheduling(0, false, CRITICAL_NICE, CRITICAL_SLICE_NANOS)
                || setScheduling(0, false, 0, CRITICAL_SLICE_NANOS);
    }

    /**
     * Sets a thread's policy ({@code SCHED_IDLE} or the normal one), nice value and time slice. Returns false if it has
     * exited, or lacks the privilege to raise its priority. What the thread starts does not inherit a negative {@code nice}.
     *
     * @param sliceNanos 0 is the default. From Linux 6.12, a thread that wakes preempts one with a longer slice.
     */
    public static boolean setScheduling(int threadId, boolean idle, int nice, long sliceNanos) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(SCHED_ATTR_BYTES, Long.BYTES);
            // The fields size, sched_policy, sched_flags, sched_nice and sched_runtime of struct sched_attr.
            attributes
                    .asByteBuffer()
                    .order(ByteOrder.nativeOrder())
                    .putInt(0, SCHED_ATTR_BYTES)
                    .putInt(4, idle ? SCHED_IDLE : SCHED_OTHER)
                    .putLong(8, nice < 0 ? SCHED_FLAG_RESET_ON_FORK : 0)
                    .putInt(16, nice)
                    .putLong(24, sliceNanos);
            return Libc.callFunction(SYSCALL, SYS_SCHED_SETATTR, threadId, attributes.address(), 0) == 0;
        }
    }
}
