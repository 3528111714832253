package com.dinvale.modelpool.gateway.frontend;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.concurrent.Semaphore;

/**
 * The allocator of one step on a codec thread. What a step creates is reserved only afterwards, when its size is known.
 * So a step that allocates much waits for a permit, which bounds the unreserved memory of all threads.
 */
final class StepAllocator extends AbstractByteBufAllocator implements AutoCloseable {
    static final int MAX_BYTES_WITHOUT_PERMIT = 16 << 20;

    private final ByteBufAllocator delegate;
    private final Semaphore permits;
    private long allocatedBytes;
    private boolean holdsPermit;
    private boolean closed;

    StepAllocator(ByteBufAllocator delegate, Semaphore permits) {
        super(/* preferDirect= */ true);
        this.delegate = delegate;
        this.permits = permits;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialBytes, int maxBytes) {
        allocatedBytes += initialBytes;
        if (allocatedBytes > MAX_BYTES_WITHOUT_PERMIT && !holdsPermit && !closed) {
            permits.acquireUninterruptibly();
            holdsPermit = true;
        }
        return delegate.directBuffer(initialBytes, maxBytes);
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialBytes, int maxBytes) {
        return delegate.heapBuffer(initialBytes, maxBytes);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return delegate.isDirectBufferPooled();
    }

    /** Ends the step. Its buffers may go on using this allocator, which then never waits. */
    @Override
    public void close() {
        closed = true;
        if (holdsPermit) {
            holdsPermit = false;
            permits.release();
        }
    }
}
