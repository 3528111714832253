package com.dinvale.modelpool.runtime;

import static com.dinvale.modelpool.api.Libc.findFunction;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** The Linux calls that the JDK lacks. A thread id of 0 is the calling thread. */
public final class Linux {
    public static final int SIGKILL = 9;
    public static final int SIGCONT = 18;
    public static final int SIGSTOP = 19;
    public static final int SIGIO = 29;

    private static final int PR_SET_PDEATHSIG = 1;
    private static final int WNOHANG = 1;
    private static final int PR_SET_CHILD_SUBREAPER = 36;
    private static final int PR_SET_TIMERSLACK = 29;
    private static final int PR_SET_THP_DISABLE = 41;
    private static final int PRIO_PROCESS = 0;
    private static final int MIN_NICE = -20;

    private static final int CLOCK_PROCESS_CPUTIME_ID = 2;
    static final int O_NONBLOCK = 0x800;
    private static final int O_CLOEXEC = 0x80000;
    private static final int F_SETLEASE = 1024;
    private static final int F_RDLCK = 0;
    private static final int AT_FDCWD = -100;
    private static final int STATX_BYTES = 256;
    private static final int STATX_BLOCKS = 0x400;
    private static final int STATX_BLOCKS_OFFSET = 48;
    private static final int STATX_BLOCK_BYTES = 512;
    private static final int CPU_MASK_WORDS = 64;

    private static final MemorySegment KILL = findFunction("kill");
    private static final MemorySegment SCHED_GETAFFINITY = findFunction("sched_getaffinity");
    private static final MemorySegment SCHED_SETAFFINITY = findFunction("sched_setaffinity");

    private Linux() {}

    /** Removes the 50 µs by which the kernel may delay the timers of this thread and of what it starts. */
    public static void disableTimerSlack() {
        callFunction(findFunction("prctl"), PR_SET_TIMERSLACK, 1, 0);
    }

    /** Returns the CPU time of processes, without their children. One that has been reaped counts as 0. */
    public static long sumProcessCpuNanos(List<Integer> pids) {
        long nanos = 0;
        for (int pid : pids) {
            nanos += ThreadCounters.getCurrent().readProcessCpuNanos(pid);
        }
        return nanos;
    }

    /** From now on, each page fault of this process makes one page of the base size resident. */
    static void disableHugePages() {
        long _ = Libc.callWithArguments(findFunction("prctl"), PR_SET_THP_DISABLE, 1, 0, 0, 0);
    }

    /** Blocks until this process has used {@code nanos} more of CPU time, or a signal arrives. */
    static void waitForProcessCpuTime(long nanos) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment timespec = arena.allocateFrom(JAVA_LONG, nanos / 1_000_000_000, nanos % 1_000_000_000);
            if (callFunction(findFunction("clock_nanosleep"), CLOCK_PROCESS_CPUTIME_ID, 0, timespec.address()) != 0) {
                // A sandbox may lack timers on CPU clocks.
                LockSupport.parkNanos(nanos);
            }
        }
    }

    /** Has no effect if the process has exited. */
    public static void sendSignal(long pid, int signal) {
        callFunction(KILL, pid, signal, 0);
    }

    /** Makes this process the parent of its descendants whose own parents exit. */
    static void adoptOrphans() {
        callFunction(findFunction("prctl"), PR_SET_CHILD_SUBREAPER, 1, 0);
    }

    /** Has no effect unless {@code pid} is a child that has exited. */
    static void reapChild(int pid) {
        callFunction(findFunction("waitpid"), pid, 0, WNOHANG);
    }

    /** This process gets {@code signal}, or none if it is 0, if its parent dies while the calling thread lives. */
    static void setParentDeathSignal(int signal) {
        callFunction(findFunction("prctl"), PR_SET_PDEATHSIG, signal, 0);
    }

    /** Makes this process the leader of a new process group in the same session. */
    public static void createProcessGroup() {
        callFunction(findFunction("setpgid"), 0, 0, 0);
    }

    static void restoreDefaultAction(int signal) {
        callFunction(findFunction("signal"), signal, 0, 0);
    }

    static int getParentPid() {
        return callFunction(findFunction("getppid"), 0, 0, 0);
    }

    /** Returns the descriptors of the read end and the write end, which {@link #closeDescriptor} closes. */
    public static int[] createPipe() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment descriptors = arena.allocate(JAVA_INT, 2);
            if (callFunction(findFunction("pipe2"), descriptors.address(), O_CLOEXEC, 0) != 0) {
                throw new IOException("cannot create a pipe");
            }
            return descriptors.toArray(JAVA_INT);
        }
    }

    /** Returns the CPUs on which the calling thread may run. */
    public static BitSet getAffinity() {
        return getAffinity(0);
    }

    static BitSet getAffinity(int threadId) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, CPU_MASK_WORDS);
            callFunction(SCHED_GETAFFINITY, threadId, mask.byteSize(), mask.address());
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }

    /** Returns false if the thread has exited or the kernel refuses. */
    public static boolean setAffinity(int threadId, BitSet cpus) {
        return setAffinity(List.of(threadId), cpus);
    }

    static boolean setAffinity(Collection<Integer> threadIds, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cpus.toLongArray());
            boolean applied = true;
            for (int threadId : threadIds) {
                applied &= callFunction(SCHED_SETAFFINITY, threadId, mask.byteSize(), mask.address()) == 0;
            }
            return applied;
        }
    }

    /** Returns whether this process may give a thread a negative nice value. */
    public static boolean canRaisePriority() {
        MemorySegment setPriority = findFunction("setpriority");
        int nice = callFunction(findFunction("getpriority"), PRIO_PROCESS, 0, 0);
        boolean permitted = callFunction(setPriority, PRIO_PROCESS, 0, MIN_NICE) == 0;
        callFunction(setPriority, PRIO_PROCESS, 0, nice);
        return permitted;
    }

    /** Returns a descriptor of a file or directory, which {@link #closeDescriptor} closes. */
    public static int openReadOnly(Path path) throws IOException {
        return openReadOnly(path, 0);
    }

    static int openReadOnly(Path path, int flags) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = callFunction(
                    findFunction("open"), arena.allocateFrom(path.toString()).address(), O_CLOEXEC | flags, 0);
            if (descriptor < 0) {
                throw new IOException("cannot open " + path);
            }
            return descriptor;
        }
    }

    /** Returns false if the file is open for writing, or its file system has no leases. */
    static boolean acquireReadLease(int descriptor) {
        return callFunction(findFunction("fcntl"), descriptor, F_SETLEASE, F_RDLCK) == 0;
    }

    /** Returns the size of a file without its holes, or 0 if it does not exist. */
    static long getAllocatedBytes(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment status = arena.allocate(STATX_BYTES, Long.BYTES);
            long _ = Libc.callWithArguments(
                    findFunction("statx"),
                    AT_FDCWD,
                    arena.allocateFrom(path.toString()).address(),
                    0,
                    STATX_BLOCKS,
                    status.address());
            return status.get(JAVA_LONG, STATX_BLOCKS_OFFSET) * STATX_BLOCK_BYTES;
        }
    }

    public static void closeDescriptor(int descriptor) {
        callFunction(findFunction("close"), descriptor, 0, 0);
    }

    private static int callFunction(MemorySegment function, long first, long second, long third) {
        return Libc.callFunction(function, first, second, third, 0);
    }
}
