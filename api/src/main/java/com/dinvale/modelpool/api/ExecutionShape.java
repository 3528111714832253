package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ModelPolicy;

/**
 * How a model's requests occupy slots: a batch of up to {@code maxBatchSize} requests holds {@code threadCount} slots.
 * Both are at least 1.
 */
public record ExecutionShape(int maxBatchSize, int threadCount) {
    public static final ExecutionShape SINGLE = new ExecutionShape(1, 1);

    public static ExecutionShape fromPolicy(ModelPolicy model) {
        return model.getMaxBatchSize() <= 1 && model.getThreads() <= 1
                ? SINGLE
                : new ExecutionShape(Math.max(1, model.getMaxBatchSize()), Math.max(1, model.getThreads()));
    }

    /** Returns how many batches run at once on {@code slotCount} slots. With fewer slots than threads, one runs. */
    public int countConcurrentBatches(int slotCount) {
        return Math.max(Math.min(slotCount, 1), slotCount / threadCount);
    }

    /** Returns the fewest slots that hold whole batches and are at least {@code slotCount}. */
    public double roundUpSlots(double slotCount) {
        return Math.ceil(slotCount / threadCount) * threadCount;
    }

    /** Returns the most slots that hold whole batches and are at most {@code slotCount}. */
    public double roundDownSlots(double slotCount) {
        return Math.floor(slotCount / threadCount) * threadCount;
    }
}
