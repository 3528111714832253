package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.runtime.Linux;
import java.io.IOException;
import java.util.List;

/** Keeps one CPU busy until it is closed. */
final class CpuStarvation implements AutoCloseable {
    static final int CPU = Linux.getAffinity().length() - 1;

    /**
     * A shell command that never ends, and gets that CPU only while it is otherwise idle. It sets its affinity in a loop,
     * because the model process sets it too.
     */
    static final String SPIN_COMMAND =
            "chrt --idle 0 python3 -c 'import os; any(os.sched_setaffinity(0, [" + CPU + "]) for _ in iter(int, 1))'";

    /** A thread of this JVM would stop for each garbage collection. */
    private final Process spinner;

    CpuStarvation() throws IOException {
        spinner = new ProcessBuilder(
                        "setpriv",
                        "--pdeathsig",
                        "KILL",
                        "taskset",
                        "--cpu-list",
                        Integer.toString(CPU),
                        "sh",
                        "-c",
                        "echo; while :; do :; done")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(spinner.getInputStream().read())
                .as("the first output of the spinning process")
                .isEqualTo('\n');
    }

    /** Ends the idle policy of {@link #SPIN_COMMAND} in {@code processes}, because other processes may use that CPU too. */
    static void raisePriority(List<ProcessHandle> processes) {
        processes.forEach(process -> ThreadScheduling.setScheduling((int) process.pid(), /* idle= */ false, 0, 0));
    }

    @Override
    public void close() {
        spinner.destroyForcibly().onExit().join();
    }
}
