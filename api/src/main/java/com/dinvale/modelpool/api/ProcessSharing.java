package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicyOrBuilder;
import com.dinvale.modelpool.api.proto.Priority;

/** Which replicas may run in a process that other models share. See journal/shared-processes.md. */
public final class ProcessSharing {
    private ProcessSharing() {}

    /** Returns whether a replica with the policy's own runtime and memory may share a process. */
    public static boolean mayShare(ModelPolicyOrBuilder model) {
        return mayShare(model, model.getRuntime(), model.getMemoryBytes());
    }

    /** {@code runtime} and {@code memoryBytes} are those of the replica's version. */
    public static boolean mayShare(ModelPolicyOrBuilder model, String runtime, long memoryBytes) {
        return model.getIsolation() == Isolation.ISOLATION_SHARED
                && (runtime.equals("onnx") || runtime.equals("synthetic"))
                && model.getPriority() != Priority.CRITICAL
                && model.getReserveSlots() == 0
                && model.getReserveReplicas() == 0
                && model.getThreads() <= 1;
    }
}
