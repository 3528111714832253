package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.client.routing.BufferBudget.Use;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;

/**
 * A body that counts against a {@link BufferBudget} until its last reference is released. It grows in chunks that the
 * allocator pools, so a large body is neither copied again nor put in new pages.
 */
public sealed class BodyBuffer extends CompositeByteBuf permits ResponseBuffer {
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    final BufferBudget budget;
    long reservedBytes;
    private final boolean critical;

    public BodyBuffer(BufferBudget budget, boolean critical) {
        super(ByteBufAllocator.DEFAULT, /* direct= */ true, Integer.MAX_VALUE);
        this.budget = budget;
        this.critical = critical;
    }

    /** Copies {@code data}, which is part of a request. Returns false if it does not fit. */
    public final boolean tryAppendRequest(ByteBuf data) {
        return tryAppend(data, Use.ofRequest((long) readableBytes() + data.readableBytes()), Integer.MAX_VALUE);
    }

    /** Makes {@code request} the contents without a copy, and takes ownership of it. Returns false if it does not fit. */
    public final boolean tryWrapRequest(ByteBuf request) {
        boolean fits = tryReserveCapacity(request.readableBytes(), Use.ofRequest(request.readableBytes()));
        if (fits) {
            addFlattenedComponents(true, request);
        }
        return fits;
    }

    /** Allocates beyond {@code expectedBytes} only what {@code data} needs. */
    final boolean tryAppend(ByteBuf data, Use use, long expectedBytes) {
        int missingBytes = data.readableBytes() - writableBytes();
        if (missingBytes > 0) {
            long chunkBytes = Math.min(Math.min(capacity(), MAX_CHUNK_BYTES), expectedBytes - capacity());
            int capacityBytes = capacity() + (int) Math.max(missingBytes, chunkBytes);
            if (!tryReserveCapacity(capacityBytes, use)) {
                return false;
            }
            capacity(capacityBytes);
        }
        writeBytes(data, data.readerIndex(), data.readableBytes());
        return true;
    }

    private boolean tryReserveCapacity(long capacityBytes, Use use) {
        long missingBytes = capacityBytes + BufferBudget.CALL_OVERHEAD_BYTES - reservedBytes;
        if (missingBytes > 0 && !budget.tryReserve(missingBytes, use, critical)) {
            return false;
        }
        reservedBytes += Math.max(0, missingBytes);
        return true;
    }

    final void releaseUnusedBytes() {
        long unusedBytes = reservedBytes - capacity() - BufferBudget.CALL_OVERHEAD_BYTES;
        if (unusedBytes > 0) {
            budget.release(unusedBytes);
            reservedBytes -= unusedBytes;
        }
    }

    @Override
    protected void deallocate() {
        super.deallocate();
        budget.release(reservedBytes);
    }
}
