package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;

/**
 * Decides which queued requests of a replica form a batch. Those of a model with {@code batching} are joined along their
 * first dimension. Short requests of any other model run one after another, and share only their way to the process and
 * back, which would cost as much as they do (journal/request-cost.md). Confined to the worker's loop.
 */
final class BatchRule {
    /** Such a sequence is expected to take at most this long, by which it may delay its first result. */
    private static final long MAX_SEQUENCE_NANOS = 2_000_000;

    /** A longer sequence would gain nothing. */
    private static final int MAX_SEQUENCE_LENGTH = 16;

    /** The time of small requests says little about a large one. */
    private static final int MAX_SEQUENCE_BYTES = 64 << 10;

    private static final int COST_DECAY_DIVISOR = 8;

    /** The limit on the joined first dimension; 1 if nothing is joined. */
    private int maxRowCount = 1;

    /** Rises at once to the mean cost of a batch's requests, and falls slowly. */
    private long requestCostNanos = MAX_SEQUENCE_NANOS;

    /** How many batches the process can hold. Only one that runs Python has a limit of its own. */
    private int maxBatchCount = Integer.MAX_VALUE;

    private boolean callsModels;

    void setMaxBatchCount(int count) {
        maxBatchCount = count;
    }

    int getMaxBatchCount() {
        return maxBatchCount;
    }

    /** Returns whether the process needs the tenant and the deadlines of a batch. */
    boolean needsContext() {
        return maxBatchCount < Integer.MAX_VALUE;
    }

    /** A request that waits for another model must be alone, so the model's later requests are too. */
    void recordModelCall() {
        callsModels = true;
    }

    void setMaxRowCount(int count) {
        maxRowCount = count;
    }

    boolean joinsRequests() {
        return maxRowCount > 1;
    }

    /** {@code costNanos} is the CPU time and the blocked time of a batch in its process. */
    void recordBatch(long costNanos, int batchSize) {
        requestCostNanos = Math.max(costNanos / batchSize, requestCostNanos - requestCostNanos / COST_DECAY_DIVISOR);
    }

    int getMaxBatchSize() {
        if (callsModels) {
            return 1;
        }
        return joinsRequests()
                ? maxRowCount
                : Math.clamp(MAX_SEQUENCE_NANOS / requestCostNanos, 1, MAX_SEQUENCE_LENGTH);
    }

    /** {@code batchSize} includes both requests. */
    boolean canJoin(ByteBuf first, ByteBuf other, int batchSize) {
        if (!joinsRequests()) {
            return Math.max(first.readableBytes(), other.readableBytes()) <= MAX_SEQUENCE_BYTES / batchSize;
        }
        long rowCount = TensorBatch.countJoinableRows(
                first.readableBytes(),
                index -> first.getByte(first.readerIndex() + index),
                other.readableBytes(),
                index -> other.getByte(other.readerIndex() + index));
        return rowCount > 0 && rowCount * batchSize <= maxRowCount;
    }
}
