package com.dinvale.modelpool.launcher;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** The calls for process groups, priorities and affinity that the JDK lacks. */
public final class Posix {
    public static final int SIGKILL = 9;
    public static final int SIGTERM = 15;
    public static final int SIGCONT = 18;
    public static final int SIGSTOP = 19;

    private Posix() {}

    /** Sends {@code signal} to a process, or with a negative {@code pid} to a group. Returns whether it exists. */
    public static boolean sendSignal(long pid, int signal) {
        return callFunction(KillHolder.KILL, Math.toIntExact(pid), signal) == 0;
    }

    /** Whether a child of this process may give itself a negative nice value. */
    static boolean canRaisePriority() {
        try {
            Process probe = new ProcessBuilder("nice", "-n", "-39", "nice")
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            try (BufferedReader output = probe.inputReader()) {
                return "-20".equals(output.readLine());
            }
        } catch (IOException e) {
            return false;
        }
    }

    private static MethodHandle findFunction(String name) {
        return findFunction(name, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name, FunctionDescriptor signature) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    }

    private static int callFunction(MethodHandle function, int first, int second) {
        try {
            return (int) function.invokeExact(first, second);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }

    /** Returns the CPUs that a thread may run on; none if it has exited. */
    public static BitSet getAffinity(long threadId) {
        return callAffinityFunction(AffinityHolder.GET, threadId, new BitSet());
    }

    /** Does nothing if the thread has exited. */
    public static void setAffinity(long threadId, BitSet cpus) {
        callAffinityFunction(AffinityHolder.SET, threadId, cpus);
    }

    private static BitSet callAffinityFunction(MethodHandle function, long threadId, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask =
                    arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), AffinityHolder.MASK_WORDS));
            return (int) function.invokeExact((int) threadId, mask.byteSize(), mask) == 0
                    ? BitSet.valueOf(mask.toArray(JAVA_LONG))
                    : new BitSet();
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }

    private static final class AffinityHolder {
        static final int MASK_WORDS = 64;
        static final FunctionDescriptor SIGNATURE = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
        static final MethodHandle GET = findFunction("sched_getaffinity", SIGNATURE);
        static final MethodHandle SET = findFunction("sched_setaffinity", SIGNATURE);
    }

    private static final class KillHolder {
        static final MethodHandle KILL = findFunction("kill");
    }
}
