package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.GrpcCodec;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import com.dinvale.modelpool.gateway.frontend.codec.TooLargeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the body of one request as it arrives, and decompresses it. */
final class RequestBody {
    static final int UNKNOWN_LENGTH = -1;
    private static final Logger LOG = LoggerFactory.getLogger(RequestBody.class);
    private static final int CHUNK_BYTES = 64 << 10;
    /** Bounds what a client can reserve by announcing a body that it does not send. */
    private static final int RESERVE_AHEAD_FACTOR = 64;
    /** While buffers are short, an upload has to deliver this much within each timeout. */
    private static final int PROGRESS_BYTES = 512 << 10;

    private final ByteBufAllocator allocator;
    private Compression compression = Compression.IDENTITY;
    private boolean lengthKnown;
    private int maxBytes;
    private long progressNanos;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

    RequestBody(ByteBufAllocator allocator, long arrivalNanos) {
        this.allocator = allocator;
        progressNanos = arrivalNanos;
    }

    /** {@code bodyBytes} is within the limit, or {@link #UNKNOWN_LENGTH}. */
    void setFormat(int bodyBytes, Compression compression) {
        this.compression = compression;
        lengthKnown = bodyBytes != UNKNOWN_LENGTH;
        maxBytes = lengthKnown ? bodyBytes : Limits.MAX_REQUEST_BYTES;
    }

    int getMaxBytes() {
        return maxBytes;
    }

    int getReceivedBytes() {
        return buffer.writerIndex();
    }

    /** Returns when the body last grew by {@link #PROGRESS_BYTES}. */
    long getProgressNanos() {
        return progressNanos;
    }

    /** Copies {@code data}, which must fit {@link #getMaxBytes}. Returns whether that allocated memory. */
    boolean appendData(ByteBuf data, Scheduler clock) {
        int oldCapacity = buffer.capacity();
        if (oldCapacity == 0) {
            buffer = maxBytes <= Limits.INLINE_BYTES ? allocator.directBuffer(maxBytes) : createLargeBuffer();
        }
        while (buffer.writableBytes() < data.readableBytes()) {
            buffer.capacity(Math.min(maxBytes, buffer.capacity() + CHUNK_BYTES));
        }
        buffer.writeBytes(data, data.readerIndex(), data.readableBytes());
        if (buffer.capacity() / PROGRESS_BYTES > oldCapacity / PROGRESS_BYTES) {
            progressNanos = clock.getNanos();
        }
        return buffer.capacity() > oldCapacity;
    }

    /** Reserving ahead lets some of many concurrent uploads finish, where all would otherwise run out halfway. */
    long getBytesToReserve() {
        return lengthKnown && getReceivedBytes() > CHUNK_BYTES
                ? Math.min(maxBytes, (long) RESERVE_AHEAD_FACTOR * buffer.capacity())
                : buffer.capacity();
    }

    /** Attributes a gRPC body to a model before it is complete. */
    String peekModelName() {
        if (!isCompressed()) {
            return GrpcCodec.peekModelName(buffer);
        }
        ByteBuf prefix = Unpooled.buffer(256);
        try {
            compression.inflate(buffer, prefix, prefix.capacity());
        } catch (InvalidInputException e) {
            LOG.trace("the first part of a compressed body is incomplete or invalid", e);
        }
        return GrpcCodec.peekModelName(prefix);
    }

    /** Returns the received bytes, which the caller must release. */
    ByteBuf takeBuffer() {
        ByteBuf taken = buffer;
        buffer = Unpooled.EMPTY_BUFFER;
        return taken;
    }

    /** Whether {@link #inflate} has yet to succeed. */
    boolean isCompressed() {
        return compression != Compression.IDENTITY;
    }

    /**
     * Returns the decompressed {@code body}, or {@code body} itself if that exceeds {@code maxInflatedBytes} but may be in
     * the limit. Runs on any thread.
     */
    ByteBuf inflate(ByteBuf body, int maxInflatedBytes) {
        ByteBuf inflated = maxInflatedBytes <= Limits.INLINE_BYTES ? allocator.directBuffer() : createLargeBuffer();
        try {
            if (compression.inflate(body, inflated, maxInflatedBytes)) {
                compression = Compression.IDENTITY;
                return inflated.retain();
            }
            if (maxInflatedBytes == Limits.MAX_REQUEST_BYTES) {
                throw new TooLargeException(
                        "the decompressed body exceeds the limit of " + maxInflatedBytes + " bytes");
            }
            return body.retain();
        } finally {
            inflated.release();
        }
    }

    /** Returns a buffer that grows by adding chunks, so that it never copies or zeroes much at once. */
    private ByteBuf createLargeBuffer() {
        return allocator.compositeDirectBuffer(Integer.MAX_VALUE);
    }
}
