package com.dinvale.modelpool.launcher;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The calls for process groups and priorities that the JDK lacks. */
public final class Posix {
    public static final int SIGKILL = 9;
    public static final int SIGTERM = 15;
    public static final int SIGCONT = 18;
    public static final int SIGSTOP = 19;

    private Posix() {}

    /** Makes this process the leader of its own process group, unless it already is. */
    public static void leadProcessGroup() {
        long pid = ProcessHandle.current().pid();
        if (!ProcessStat.read(pid).map(stat -> stat.processGroup() == pid).orElse(false)) {
            callFunction(findFunction("setpgid"), 0, 0);
        }
    }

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

    @SuppressWarnings("restricted")
    private static MethodHandle findFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));
    }

    private static int callFunction(MethodHandle function, int first, int second) {
        try {
            return (int) function.invokeExact(first, second);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }

    private static final class KillHolder {
        static final MethodHandle KILL = findFunction("kill");
    }
}
