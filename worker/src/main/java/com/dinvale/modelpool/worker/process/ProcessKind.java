package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.proto.ModelPolicy;

/** All that the command line of a model process depends on. The models of one kind can take the same spare process. */
record ProcessKind(String runtime) {
    private static final String PROGRAM_RUNTIME = "process";

    static ProcessKind of(ModelPolicy model) {
        return new ProcessKind(model.getRuntime());
    }

    boolean hasProgram() {
        return runtime.equals(PROGRAM_RUNTIME);
    }
}
