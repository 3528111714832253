package com.dinvale.modelpool.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The bytes that an HTTP/1.1 connection has read ahead of its current request. Stopping the reads does not bound them,
 * because Netty reads a whole socket once its peer has closed. Confined to the channel's thread.
 */
final class UndecodedInput {
    /** Up to this size, the input is outside {@link #MAX_SHARED_BYTES}. */
    static final int GUARANTEED_BYTES = 8 << 10;

    /** For all connections of the process, which share its direct memory. */
    static final int MAX_SHARED_BYTES = 48 << 20;

    /** The rest of a chunk is copied again after each request in it. */
    private static final int MAX_CHUNK_BYTES = 16 << 10;

    private static final AtomicLong SHARED_BYTES = new AtomicLong();

    private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>(0);
    private long heldBytes;
    private long sharedBytes;

    boolean isEmpty() {
        return chunks.isEmpty();
    }

    /** Copies what has arrived after the held bytes, and consumes {@code input}. Returns false if it does not fit. */
    boolean tryAppend(ByteBuf input) {
        if (!tryReserve(heldBytes + input.readableBytes())) {
            return false;
        }
        while (input.isReadable()) {
            int chunkBytes = Math.min(input.readableBytes(), MAX_CHUNK_BYTES);
            chunks.addLast(ByteBufAllocator.DEFAULT.ioBuffer(chunkBytes).writeBytes(input, chunkBytes));
            heldBytes += chunkBytes;
        }
        return true;
    }

    /** Like {@link #tryAppend}, for what the decoder has left of the bytes before the held ones. */
    boolean tryPrepend(ByteBuf input) {
        int earlierCount = chunks.size();
        boolean fits = tryAppend(input);
        for (int count = earlierCount == 0 ? 0 : chunks.size() - earlierCount; count > 0; count--) {
            chunks.addFirst(chunks.removeLast());
        }
        return fits;
    }

    /** Returns the oldest bytes, which the caller must release. They stay reserved until {@link #shrinkReservation}. */
    ByteBuf takeChunk() {
        ByteBuf chunk = chunks.removeFirst();
        heldBytes -= chunk.readableBytes();
        return chunk;
    }

    private boolean tryReserve(long totalBytes) {
        long missingBytes = totalBytes - GUARANTEED_BYTES - sharedBytes;
        if (missingBytes <= 0) {
            return true;
        }
        if (SHARED_BYTES.addAndGet(missingBytes) > MAX_SHARED_BYTES) {
            SHARED_BYTES.addAndGet(-missingBytes);
            return false;
        }
        sharedBytes += missingBytes;
        return true;
    }

    void shrinkReservation() {
        long unusedBytes = sharedBytes - Math.max(0, heldBytes - GUARANTEED_BYTES);
        if (unusedBytes > 0) {
            SHARED_BYTES.addAndGet(-unusedBytes);
            sharedBytes -= unusedBytes;
        }
    }

    void clear() {
        while (!isEmpty()) {
            takeChunk().release();
        }
        shrinkReservation();
    }
}
