package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.ThreadScheduling;
import com.dinvale.modelpool.runtime.Linux;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps one CPU busy until it is closed. */
final class CpuStarvation implements AutoCloseable {
    static final int CPU = Linux.getAffinity().length() - 1;

    /**
     * A shell command that never ends, and gets that CPU only while it is otherwise idle. It sets its affinity in a loop,
     * because the model process sets it too.
     */
    static final String SPIN_COMMAND =
            "chrt --idle 0 python3 -c 'import os; any(os.sched_setaffinity(0, [" + CPU + "]) for _ in iter(int, 1))'";

    private volatile boolean closed;

    CpuStarvation() {
        CompletableFuture<Void> bound = new CompletableFuture<>();
        Thread.ofPlatform().daemon().start(() -> {
            BitSet cpus = new BitSet();
            cpus.set(CPU);
            Linux.setAffinity(0, cpus);
            bound.complete(null);
            while (!closed) {
                Thread.onSpinWait();
            }
        });
        bound.join();
    }

    /** Ends the idle policy of {@link #SPIN_COMMAND} in {@code processes}, because other processes may use that CPU too. */
    static void raisePriority(List<ProcessHandle> processes) {
        processes.forEach(process -> ThreadScheduling.setScheduling((int) process.pid(), /* idle= */ false, 0, 0));
    }

    @Override
    public void close() {
        closed = true;
    }
}
