package com.dinvale.modelpool.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes frames back to back into chunks of at most one TLS record. Bodies are copied, so a chunk is one write in the
 * pipeline however many frames it has, and the TLS handler encrypts it without a copy of its own.
 */
final class FrameWriter {
    /** Every peer accepts frames of this size. */
    static final int MAX_FRAME_BYTES = Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;

    private static final int CHUNK_BYTES = 16 << 10;
    private static final int MIN_CHUNK_BYTES = 256;

    private final ByteBufAllocator allocator;
    private final Consumer<ByteBuf> chunkConsumer;
    private final DefaultHttp2HeadersEncoder encoder =
            new DefaultHttp2HeadersEncoder((name, value) -> isVarying(name), /* ignoreMaxHeaderListSize= */ true);
    private final ByteBuf headerBlock = Unpooled.buffer(0);
    private @Nullable ByteBuf chunk;
    private int lastChunkBytes;

    FrameWriter(ByteBufAllocator allocator, Consumer<ByteBuf> chunkConsumer) {
        this.allocator = allocator;
        this.chunkConsumer = chunkConsumer;
    }

    /** These differ in every message, so indexing them would evict the fields that repeat. */
    private static boolean isVarying(CharSequence name) {
        return AsciiString.contentEquals(name, "grpc-timeout")
                || AsciiString.contentEquals(name, "content-length")
                || AsciiString.contentEquals(name, "modelpool-elapsed")
                || AsciiString.contentEquals(name, "grpc-retry-pushback-ms");
    }

    void limitHeaderTable(long maxBytes) throws Http2Exception {
        encoder.maxHeaderTableSize(Math.min(maxBytes, Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
    }

    void writeHeaders(int streamId, Http2Headers headers, boolean endOfStream) {
        try {
            encoder.encodeHeaders(streamId, headers, headerBlock.clear());
        } catch (Http2Exception e) {
            throw new IllegalStateException("cannot encode the headers of stream " + streamId, e);
        }
        byte type = Http2FrameTypes.HEADERS;
        int flags = endOfStream ? Http2Flags.END_STREAM : 0;
        do {
            int payloadBytes = Math.min(headerBlock.readableBytes(), MAX_FRAME_BYTES);
            flags |= payloadBytes == headerBlock.readableBytes() ? Http2Flags.END_HEADERS : 0;
            writeFrame(type, flags, streamId, headerBlock, payloadBytes);
            type = Http2FrameTypes.CONTINUATION;
            flags = 0;
        } while (headerBlock.isReadable());
    }

    /** Writes a frame whose payload is the next {@code payloadBytes} of {@code source}. */
    void writeFrame(byte type, int flags, int streamId, ByteBuf source, int payloadBytes) {
        ByteBuf target = reserveBytes(FRAME_HEADER_LENGTH, FRAME_HEADER_LENGTH + payloadBytes)
                .writeLong((long) payloadBytes << 40 | (long) type << 32 | (long) flags << 24 | streamId >>> 8)
                .writeByte(streamId);
        for (int remainingBytes = payloadBytes; remainingBytes > 0; ) {
            if (target.writerIndex() == CHUNK_BYTES) {
                target = reserveBytes(1, remainingBytes);
            }
            int partBytes = Math.min(remainingBytes, CHUNK_BYTES - target.writerIndex());
            target.writeBytes(source, partBytes);
            remainingBytes -= partBytes;
        }
    }

    /** Writes the header of a frame of at most 256 bytes, and returns the buffer to which the caller appends its payload. */
    ByteBuf startFrame(byte type, int flags, int streamId, int payloadBytes) {
        int frameBytes = FRAME_HEADER_LENGTH + payloadBytes;
        return reserveBytes(frameBytes, frameBytes)
                .writeInt(payloadBytes << Byte.SIZE | type)
                .writeByte(flags)
                .writeInt(streamId);
    }

    /** Returns a chunk that may grow by {@code minBytes}. */
    ByteBuf reserveBytes(int minBytes, int expectedBytes) {
        ByteBuf current = chunk;
        if (current == null || current.writerIndex() + minBytes > CHUNK_BYTES) {
            finishChunk();
            int capacityBytes = Math.clamp(Math.max(expectedBytes, 2 * lastChunkBytes), MIN_CHUNK_BYTES, CHUNK_BYTES);
            current = allocator.ioBuffer(capacityBytes, CHUNK_BYTES);
            chunk = current;
        }
        return current;
    }

    /** Passes the frames so far to the consumer. */
    void finishChunk() {
        ByteBuf finished = chunk;
        if (finished != null) {
            chunk = null;
            lastChunkBytes = finished.writerIndex();
            chunkConsumer.accept(finished);
        }
    }

    void discardChunk() {
        if (chunk != null) {
            chunk.release();
            chunk = null;
        }
    }
}
