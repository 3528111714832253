package com.dinvale.modelpool.client.routing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;

/**
 * A body that counts against a {@link BufferBudget} until its last reference is released. It grows in chunks that the
 * allocator pools, so a large body is neither copied again nor put in fresh pages.
 */
public final class BodyBuffer extends CompositeByteBuf {
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private final BufferBudget budget;
    private long reservedBytes;

    public BodyBuffer(BufferBudget budget) {
        super(ByteBufAllocator.DEFAULT, /* direct= */ true, Integer.MAX_VALUE);
        this.budget = budget;
    }

    /** Copies {@code data}, or returns false if the budget has no room for it. */
    public boolean tryAppend(ByteBuf data, boolean critical) {
        int missingBytes = data.readableBytes() - writableBytes();
        if (missingBytes > 0) {
            int chunkBytes = Math.max(missingBytes, Math.min(capacity(), MAX_CHUNK_BYTES));
            long addedBytes = (long) chunkBytes + (capacity() == 0 ? BufferBudget.CALL_OVERHEAD_BYTES : 0);
            if (!budget.tryReserve(addedBytes, (long) capacity() + missingBytes, critical)) {
                return false;
            }
            reservedBytes += addedBytes;
            capacity(capacity() + chunkBytes);
        }
        writeBytes(data, data.readerIndex(), data.readableBytes());
        return true;
    }

    @Override
    protected void deallocate() {
        budget.release(reservedBytes);
        super.deallocate();
    }
}
