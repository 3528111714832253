package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.runtime.Linux;
import java.util.BitSet;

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
        Thread.ofPlatform().daemon().start(() -> {
            BitSet cpus = new BitSet();
            cpus.set(CPU);
            Linux.setAffinity(0, cpus);
            while (!closed) {
                Thread.onSpinWait();
            }
        });
    }

    @Override
    public void close() {
        closed = true;
    }
}
