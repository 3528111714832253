package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.Isolation;
import com.dinvale.modelpool.api.proto.ModelPolicyOrBuilder;
import com.dinvale.modelpool.api.proto.Priority;

/** Which replicas may run in a process that other models share. See journal/shared-processes.md. */
public final class ProcessSharing {
    /** What a derived {@code memory} adds for the requests of a model that is not synthetic. */
    public static final long WORKING_BYTES = 256L << 20;

    /** A session takes up to 1.6 times the file of a neural network, and 5.5 times that of a tree ensemble. */
    private static final int SESSION_SIZE_FACTOR = 6;

    /** Covers an empty session, and the replica's state in the worker and in the process. */
    private static final long SESSION_OVERHEAD_BYTES = 512 << 10;

    private ProcessSharing() {}

    public static long estimateSessionBytes(long artifactBytes) {
        return SESSION_SIZE_FACTOR * artifactBytes + SESSION_OVERHEAD_BYTES;
    }

    /** Returns the memory of a replica whose artifact has {@code sizeBytes}, if the pool file gives none. */
    public static long deriveMemoryBytes(ModelPolicyOrBuilder model, long sizeBytes) {
        long sessionBytes = estimateSessionBytes(sizeBytes);
        if (countsOnlySession(model, sessionBytes) && mayShare(model, sessionBytes)) {
            return sessionBytes;
        }
        return model.getRuntime().equals("synthetic") ? sizeBytes : 2 * sizeBytes + WORKING_BYTES;
    }

    /**
     * Returns the limit on the memory of a replica whose version has the runtime and memory of {@code model}. The derived
     * memory of a shared ONNX model counts only its session, because few of the models run at any time.
     */
    public static long getMemoryLimitBytes(ModelPolicyOrBuilder model) {
        return model.getMemoryBytes() + (countsOnlySession(model, model.getMemoryBytes()) ? WORKING_BYTES : 0);
    }

    private static boolean countsOnlySession(ModelPolicyOrBuilder model, long memoryBytes) {
        return model.getMemoryDerived() && model.getRuntime().equals("onnx") && memoryBytes < WORKING_BYTES;
    }

    /** Returns whether a replica with the policy's own runtime and memory may share a process. */
    public static boolean mayShare(ModelPolicyOrBuilder model) {
        return mayShare(model, model.getMemoryBytes());
    }

    private static boolean mayShare(ModelPolicyOrBuilder model, long memoryBytes) {
        String runtime = model.getRuntime();
        return (model.getIsolation() == Isolation.ISOLATION_SHARED
                        || (model.getIsolation() == Isolation.ISOLATION_DEFAULT
                                && countsOnlySession(model, memoryBytes)))
                && (runtime.equals("onnx") || runtime.equals("synthetic"))
                && model.getPriority() != Priority.CRITICAL
                && model.getReserveSlots() == 0
                && model.getReserveReplicas() == 0
                && model.getThreads() <= 1;
    }
}
