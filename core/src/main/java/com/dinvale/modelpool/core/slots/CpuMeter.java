package com.dinvale.modelpool.core.slots;

/** Measures the CPUs that a worker may use. It is called only while requests wait for them. */
public interface CpuMeter {
    /** For a worker whose requests take no CPU time. */
    CpuMeter NONE = new CpuMeter() {};

    /** Returns the CPUs within the worker's affinity and its quota. */
    default int countCpus() {
        return 1;
    }

    /** Returns the part of the time since the previous call in which the worker had CPU time to spare. */
    default double measureIdleShare() {
        return 0;
    }

    /** Returns the total time for which the event loop has run or has waited for a CPU. */
    default long readLoopBusyNanos() {
        return 0;
    }
}
