package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.runtime.ModelProtocol;
import com.dinvale.modelpool.runtime.ModelProtocol.Suspension;

/** What a {@link RequestRunner} knows of one loaded model. Confined to the worker's loop. */
final class ServedModel {
    /** Names the model in its process. */
    final int id;

    final Suspension suspension;
    final long memoryLimitBytes;
    final BatchRule batchRule = new BatchRule();
    private final boolean acceptsAnyRowCount;
    long deadlineNanos;
    long longestResultNanos;

    ServedModel(int id, Suspension suspension, long memoryLimitBytes, boolean acceptsAnyRowCount) {
        this.id = id;
        this.suspension = suspension;
        this.memoryLimitBytes = memoryLimitBytes;
        this.acceptsAnyRowCount = acceptsAnyRowCount;
    }

    boolean isShared() {
        return id != ModelProtocol.SOLE_MODEL_ID;
    }

    void applyPolicy(ModelPolicy model) {
        // A model with a fixed first dimension takes no joined request, whatever the policy declares.
        batchRule.setMaxRowCount(
                acceptsAnyRowCount ? ExecutionShape.fromPolicy(model).maxBatchSize() : 1);
        deadlineNanos = model.getDeadlineNanos();
    }

    /** Only beside a detached request can an input be rejected, after which the indexes of a split would be wrong. */
    int getMaxBatchSize(boolean hasDetachedRequest) {
        return hasDetachedRequest && !batchRule.joinsRequests() ? 1 : batchRule.getMaxBatchSize();
    }

    String describeExcess() {
        return ReplicaMemory.describeExcess("the request", memoryLimitBytes);
    }
}
