package com.dinvale.modelpool.simulator;

import org.jspecify.annotations.Nullable;

/** A machine, on which one process at a time runs. */
abstract class Node {
    final Environment environment;
    final String id;
    final int index;
    private @Nullable NodeProcess process;

    /** The CPUs of the node's process; null if its work takes no time. */
    @Nullable
    CpuHost cpus;

    Node(Environment environment, String id) {
        this.environment = environment;
        this.id = id;
        index = environment.nodes.size();
        environment.nodes.add(this);
    }

    /** Creates the state of a new process. */
    abstract void onStarted(NodeProcess started);

    /** Drops the state of the process. */
    abstract void onKilled();

    final @Nullable NodeProcess getProcess() {
        return process;
    }

    final boolean isRunning() {
        return process != null && !process.isPaused();
    }

    final void startProcess() {
        if (process == null) {
            environment.traceEvent(() -> id + " starts");
            NodeProcess started = new NodeProcess(this);
            process = started;
            onStarted(started);
        }
    }

    final void killProcess() {
        if (process != null) {
            environment.traceEvent(() -> id + " is killed");
            process.kill();
            process = null;
            onKilled();
        }
    }

    final void setPaused(boolean paused) {
        if (process != null && process.isPaused() != paused) {
            environment.traceEvent(() -> id + (paused ? " pauses" : " resumes"));
            process.setPaused(paused);
        }
    }
}
