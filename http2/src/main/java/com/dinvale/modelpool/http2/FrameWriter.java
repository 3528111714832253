package com.dinvale.modelpool.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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

    private static final int MAX_STARTED_FRAME_BYTES = 1024;
    private static final AsciiString PUSHBACK = AsciiString.cached("grpc-retry-pushback-ms");

    private final HeaderBlockCache cache = new HeaderBlockCache();
    private final ByteBufAllocator allocator;
    private final Consumer<ByteBuf> chunkConsumer;
    private final DefaultHttp2HeadersEncoder encoder =
            new DefaultHttp2HeadersEncoder((name, value) -> isVarying(name), /* ignoreMaxHeaderListSize= */ true);
    private @Nullable ByteBuf chunk;
    private int lastChunkBytes;

    FrameWriter(ByteBufAllocator allocator, Consumer<ByteBuf> chunkConsumer) {
        this.allocator = allocator;
        this.chunkConsumer = chunkConsumer;
    }

    /** These differ in every message, so indexing them would evict the fields that repeat. */
    private static boolean isVarying(CharSequence name) {
        return HttpHeaderNames.CONTENT_LENGTH.contentEquals(name) || PUSHBACK.contentEquals(name);
    }

    void limitHeaderTable(long maxBytes) throws Http2Exception {
        cache.clear();
        encoder.maxHeaderTableSize(Math.min(maxBytes, Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
    }

    /** In {@code varyingFields}, names and values alternate, each with at most 126 ASCII characters. */
    void writeHeaders(int streamId, Http2Headers headers, List<String> varyingFields, boolean endOfStream) {
        byte[] block = cache.findBlock(headers, endOfStream);
        if (block == null) {
            block = encodeHeaders(streamId, headers);
            cache.recordBlock(block, headers, endOfStream);
        }
        if (!varyingFields.isEmpty()) {
            block = appendLiterals(block, varyingFields);
        }
        int flags = endOfStream ? Http2Flags.END_STREAM : 0;
        if (block.length <= MAX_STARTED_FRAME_BYTES) {
            startFrame(Http2FrameTypes.HEADERS, flags | Http2Flags.END_HEADERS, streamId, block.length)
                    .writeBytes(block);
            return;
        }
        byte type = Http2FrameTypes.HEADERS;
        for (ByteBuf rest = Unpooled.wrappedBuffer(block); rest.isReadable(); ) {
            int payloadBytes = Math.min(rest.readableBytes(), MAX_FRAME_BYTES);
            flags |= payloadBytes == rest.readableBytes() ? Http2Flags.END_HEADERS : 0;
            writeFrame(type, flags, streamId, rest, payloadBytes);
            type = Http2FrameTypes.CONTINUATION;
            flags = 0;
        }
    }

    private byte[] encodeHeaders(int streamId, Http2Headers headers) {
        ByteBuf block = Unpooled.buffer(MIN_CHUNK_BYTES);
        try {
            encoder.encodeHeaders(streamId, headers, block);
        } catch (Http2Exception e) {
            throw new IllegalStateException("cannot encode the headers of stream " + streamId, e);
        }
        return ByteBufUtil.getBytes(block);
    }

    /** Appends each field as a literal without indexing (RFC 7541, section 6.2.2). */
    private static byte[] appendLiterals(byte[] block, List<String> fields) {
        int blockBytes = block.length + fields.size() / 2;
        for (int index = 0; index < fields.size(); index++) {
            blockBytes += 1 + fields.get(index).length();
        }
        byte[] extended = Arrays.copyOf(block, blockBytes);
        int offset = block.length;
        for (int index = 0; index < fields.size(); index++) {
            String text = fields.get(index);
            // A zero byte precedes the name.
            offset += 1 - index % 2;
            extended[offset++] = (byte) Objects.checkIndex(text.length(), 127);
            for (int charIndex = 0; charIndex < text.length(); charIndex++) {
                extended[offset++] = (byte) text.charAt(charIndex);
            }
        }
        return extended;
    }

    /** Writes a frame whose payload is the next {@code payloadBytes} of {@code source}. */
    void writeFrame(byte type, int flags, int streamId, ByteBuf source, int payloadBytes) {
        ByteBuf target = reserveBytes(FRAME_HEADER_LENGTH, FRAME_HEADER_LENGTH + payloadBytes);
        writeFrameHeader(target, type, flags, streamId, payloadBytes);
        for (int remainingBytes = payloadBytes; remainingBytes > 0; ) {
            if (target.writerIndex() == CHUNK_BYTES) {
                target = reserveBytes(1, remainingBytes);
            }
            int partBytes = Math.min(remainingBytes, CHUNK_BYTES - target.writerIndex());
            target.writeBytes(source, partBytes);
            remainingBytes -= partBytes;
        }
    }

    /** Writes the header of a small frame, and returns the buffer to which the caller appends its payload. */
    ByteBuf startFrame(byte type, int flags, int streamId, int payloadBytes) {
        int frameBytes = FRAME_HEADER_LENGTH + payloadBytes;
        return writeFrameHeader(reserveBytes(frameBytes, frameBytes), type, flags, streamId, payloadBytes);
    }

    private static ByteBuf writeFrameHeader(ByteBuf target, byte type, int flags, int streamId, int payloadBytes) {
        return target.writeLong((long) payloadBytes << 40 | (long) type << 32 | (long) flags << 24 | streamId >>> 8)
                .writeByte(streamId);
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
