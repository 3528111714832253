package com.dinvale.modelpool.worker.process;

import com.dinvale.modelpool.api.tensor.TensorBatch;
import io.netty.buffer.ByteBuf;

/**
 * Decides which requests of a replica are joined along their first dimension.
 *
 * @param maxRowCount the limit on the joined first dimension; 1 if nothing is joined
 */
record BatchRule(int maxRowCount) {
    static final BatchRule NONE = new BatchRule(1);

    boolean joinsRequests() {
        return maxRowCount > 1;
    }

    /** {@code batchSize} includes both requests. */
    boolean canJoin(ByteBuf first, ByteBuf other, int batchSize) {
        if (!joinsRequests()) {
            return true;
        }
        long rowCount = TensorBatch.countJoinableRows(
                first.readableBytes(),
                index -> first.getByte(first.readerIndex() + index),
                other.readableBytes(),
                index -> other.getByte(other.readerIndex() + index));
        return rowCount > 0 && rowCount * batchSize <= maxRowCount;
    }
}
