package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.transport.NodeLoop;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * What the model processes of one worker share.
 *
 * @param launcher runs what may block: process starts, and the reads and writes of their files in {@code /proc}
 * @param affinityUpdater binds every process to the CPUs that the exclusive slots leave it
 */
record ProcessContext(
        NodeLoop loop,
        Executor launcher,
        ModelCommand command,
        CpuIsolation isolation,
        ProcessLog log,
        ModelLogs modelLogs,
        LoadReservations reservations,
        Duration loadTimeout,
        Runnable affinityUpdater) {}
