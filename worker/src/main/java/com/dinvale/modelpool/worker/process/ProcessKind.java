package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;

/** All that the command line of a model process depends on. The models of one kind can take the same spare process. */
record ProcessKind(String runtime, boolean shared) {
    static ProcessKind of(ModelPolicy model) {
        return new ProcessKind(model.getRuntime(), ProcessSharing.mayShare(model));
    }

    boolean hasProgram() {
        return ModelSchema.runsProgram(runtime);
    }
}
