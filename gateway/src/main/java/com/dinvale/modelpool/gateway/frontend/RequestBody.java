package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.gateway.frontend.codec.Compression;
import com.dinvale.modelpool.gateway.frontend.codec.Limits;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import com.dinvale.modelpool.gateway.frontend.codec.TooLargeException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the body of one request as it arrives, and decompresses it. */
final class RequestBody {
    static final int UNKNOWN_LENGTH = -1;

    /** The model of a gRPC body is looked for in this many bytes; otherwise it is known at the last byte. */
    static final int PEEK_BYTES = 512;

    private static final Logger LOG = LoggerFactory.getLogger(RequestBody.class);
    private static final int CHUNK_BYTES = 64 << 10;
    /** Bounds what a client can reserve by announcing a body that it does not send. */
    private static final int RESERVE_AHEAD_FACTOR = 64;
    /** While buffers are short, a client has to send or read this much per timeout. */
    static final int PROGRESS_BYTES = 512 << 10;

    private final ByteBufAllocator allocator;
    private Compression compression = Compression.IDENTITY;
    private long announcedBytes;
    private int receivedBytes;
    private long progressNanos;
    private ByteBuf buffer = Unpooled.EMPTY_BUFFER;

    RequestBody(ByteBufAllocator allocator, long arrivalNanos) {
        this.allocator = allocator;
        progressNanos = arrivalNanos;
    }

    /** {@code bodyBytes} may be {@link #UNKNOWN_LENGTH}. */
    void setFormat(long bodyBytes, Compression compression) {
        this.compression = compression;
        announcedBytes = bodyBytes;
    }

    long getAnnouncedBytes() {
        return announcedBytes;
    }

    boolean isAnnouncedSmall() {
        return announcedBytes != UNKNOWN_LENGTH && announcedBytes <= Limits.INLINE_BYTES;
    }

    private int getMaxBytes() {
        return announcedBytes == UNKNOWN_LENGTH ? Limits.MAX_REQUEST_BYTES : (int) announcedBytes;
    }

    int getReceivedBytes() {
        return receivedBytes;
    }

    /** Returns when the body last grew by {@link #PROGRESS_BYTES}. */
    long getProgressNanos() {
        return progressNanos;
    }

    /** Copies {@code data}, which must fit the announced length and the limit on requests. Returns whether that allocated memory. */
    boolean appendData(ByteBuf data, Scheduler clock) {
        int maxBytes = getMaxBytes();
        receivedBytes += data.readableBytes();
        int oldCapacity = buffer.capacity();
        if (oldCapacity == 0) {
            buffer = maxBytes <= Limits.INLINE_BYTES ? allocator.directBuffer(maxBytes) : createLargeBuffer(allocator);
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
        return announcedBytes != UNKNOWN_LENGTH && receivedBytes > CHUNK_BYTES
                ? Math.min(announcedBytes, (long) RESERVE_AHEAD_FACTOR * buffer.capacity())
                : buffer.capacity();
    }

    /** Lets {@code codec} find the model in the first bytes. */
    void peekHead(RequestCodec codec) {
        if (!isCompressed()) {
            codec.peekHead(buffer);
            return;
        }
        ByteBuf prefix = Unpooled.buffer(PEEK_BYTES);
        try {
            compression.inflate(buffer, prefix, prefix.capacity());
        } catch (InvalidInputException e) {
            LOG.trace("the first part of a compressed body is incomplete or invalid", e);
        }
        codec.peekHead(prefix);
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

    /** Returns the decompressed {@code body} if that is small, and otherwise {@code body} itself. */
    ByteBuf tryInflateSmall(ByteBuf body) {
        ByteBuf inflated = tryInflate(body, Limits.INLINE_BYTES, allocator);
        return inflated != null ? inflated : body.retain();
    }

    /** Returns the decompressed {@code body}. Runs on any thread. */
    ByteBuf inflate(ByteBuf body, int maxInflatedBytes, ByteBufAllocator allocator) {
        ByteBuf inflated = tryInflate(body, maxInflatedBytes, allocator);
        if (inflated == null) {
            throw new TooLargeException("the decompressed body exceeds the limit of " + maxInflatedBytes + " bytes");
        }
        return inflated;
    }

    private @Nullable ByteBuf tryInflate(ByteBuf body, int maxInflatedBytes, ByteBufAllocator allocator) {
        ByteBuf inflated =
                maxInflatedBytes <= Limits.INLINE_BYTES ? allocator.directBuffer() : createLargeBuffer(allocator);
        try {
            if (compression.inflate(body, inflated, maxInflatedBytes)) {
                compression = Compression.IDENTITY;
                return inflated.retain();
            }
            return null;
        } finally {
            inflated.release();
        }
    }

    /** Returns a buffer that grows by adding chunks, so that it never copies or zeroes much at once. */
    private static ByteBuf createLargeBuffer(ByteBufAllocator allocator) {
        return allocator.compositeDirectBuffer(Integer.MAX_VALUE);
    }
}
