package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.artifact.TransferSettings;
import com.dinvale.modelpool.worker.process.CpuIsolation;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The settings of the worker role.
 *
 * @param drainTimeout how long a terminating worker waits for the leader to replace its replicas
 * @param modelJavaOptions added to the JVM options of every model process
 */
public record WorkerSettings(
        int linkPort,
        List<Address> controllers,
        TransferSettings transfer,
        String zone,
        Map<String, String> labels,
        int slotCount,
        long memoryBytes,
        int maxModels,
        CpuIsolation.Mode isolation,
        Duration drainTimeout,
        Duration loadTimeout,
        List<String> modelJavaOptions,
        boolean allowsProcessRuntime) {}
