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
    private final boolean critical;
    private long reservedBytes;
    private boolean overdrawn;

    public BodyBuffer(BufferBudget budget, boolean critical) {
        super(ByteBufAllocator.DEFAULT, /* direct= */ true, Integer.MAX_VALUE);
        this.budget = budget;
        this.critical = critical;
    }

    /** Copies {@code data}, also beyond the budget. */
    public void append(ByteBuf data) {
        int missingBytes = data.readableBytes() - writableBytes();
        if (missingBytes > 0) {
            int chunkBytes = Math.max(missingBytes, Math.min(capacity(), MAX_CHUNK_BYTES));
            long addedBytes = (long) chunkBytes + (capacity() == 0 ? BufferBudget.CALL_OVERHEAD_BYTES : 0);
            budget.reserve(addedBytes, critical);
            reservedBytes += addedBytes;
            if (overdrawn) {
                budget.addOverdrawnBytes(addedBytes);
            }
            capacity(capacity() + chunkBytes);
        }
        writeBytes(data, data.readerIndex(), data.readableBytes());
    }

    public boolean isWithinBudget() {
        return budget.isWithinLimit(readableBytes(), critical);
    }

    /** Whether this is, until its release, the one reply that may exceed the budget. */
    boolean tryOverdraw() {
        if (!overdrawn && budget.getOverdraft(critical).compareAndSet(false, true)) {
            overdrawn = true;
            budget.addOverdrawnBytes(reservedBytes);
        }
        return overdrawn;
    }

    boolean canKeepReply() {
        return overdrawn || budget.canKeepReply(readableBytes(), critical);
    }

    @Override
    protected void deallocate() {
        budget.release(reservedBytes, critical);
        if (overdrawn) {
            budget.addOverdrawnBytes(-reservedBytes);
            budget.getOverdraft(critical).set(false);
        }
        super.deallocate();
    }
}
