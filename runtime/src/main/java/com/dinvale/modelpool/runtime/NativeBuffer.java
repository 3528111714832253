package com.dinvale.modelpool.runtime;

import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A growing sequence of bytes in the memory of an arena. */
final class NativeBuffer extends OutputStream {
    private static final int MIN_CAPACITY_BYTES = 256;

    private final Arena arena;
    private ByteBuffer buffer = ByteBuffer.allocate(0);

    NativeBuffer(Arena arena) {
        this.arena = arena;
    }

    /** Returns a stream that consumes {@code source}. */
    static InputStream openStream(ByteBuffer source) {
        return new InputStream() {
            @Override
            public int read() {
                return source.hasRemaining() ? Byte.toUnsignedInt(source.get()) : -1;
            }

            @Override
            public int read(byte[] target, int offset, int length) {
                int byteCount = Math.min(length, source.remaining());
                source.get(target, offset, byteCount);
                return byteCount == 0 && length > 0 ? -1 : byteCount;
            }
        };
    }

    int getByteCount() {
        return buffer.position();
    }

    /** Returns a little-endian view of the {@code byteCount} new bytes, which is valid until the next call. */
    ByteBuffer appendBytes(int byteCount) {
        int offset = buffer.position();
        if (buffer.remaining() < byteCount) {
            long capacity = Math.max(Math.addExact(offset, byteCount), Math.max(MIN_CAPACITY_BYTES, 2L * offset));
            buffer = arena.allocate(capacity).asByteBuffer().put(buffer.flip());
        }
        return buffer.position(offset + byteCount).slice(offset, byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    @Override
    public void write(int value) {
        appendBytes(1).put((byte) value);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        appendBytes(length).put(source, offset, length);
    }

    ByteBuffer getContents() {
        return buffer.slice(0, buffer.position());
    }
}
