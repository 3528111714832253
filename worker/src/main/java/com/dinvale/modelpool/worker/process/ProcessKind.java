package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.ModelPolicy;

/** All that the command line of a model process depends on. The models of one kind can take the same spare process. */
record ProcessKind(String runtime, boolean usesC2) {
    /**
     * C2 hashes a large input six times faster, and adds a thread and a quarter to the CPU time of a start. That counts
     * only for models so small that hundreds share a machine.
     */
    private static final long C2_MIN_MEMORY_BYTES = 32 << 20;

    private static final String PROGRAM_RUNTIME = "process";

    static ProcessKind of(ModelPolicy model) {
        return new ProcessKind(
                model.getRuntime(),
                model.getMemoryBytes() >= C2_MIN_MEMORY_BYTES
                        && !model.getRuntime().equals(PROGRAM_RUNTIME));
    }

    boolean hasProgram() {
        return runtime.equals(PROGRAM_RUNTIME);
    }
}
