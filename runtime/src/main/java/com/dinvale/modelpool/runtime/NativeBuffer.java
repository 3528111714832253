package com.dinvale.modelpool.runtime;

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

    int getByteCount() {
        return buffer.position();
    }

    /** Returns a little-endian buffer into which the caller puts {@code byteCount} bytes before the next call. */
    ByteBuffer reserveBytes(int byteCount) {
        int offset = buffer.position();
        int end = Math.addExact(offset, byteCount);
        if (end > buffer.capacity()) {
            long capacity = Math.max(end, Math.max(MIN_CAPACITY_BYTES, 2L * offset));
            buffer = ProcessMemory.allocateBuffer(arena, capacity)
                    .asByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .put(buffer.flip());
        }
        return buffer.limit(end);
    }

    @Override
    public void write(int value) {
        reserveBytes(1).put((byte) value);
    }

    @Override
    public void write(byte[] source, int offset, int length) {
        reserveBytes(length).put(source, offset, length);
    }

    ByteBuffer getContents() {
        return buffer.slice(0, buffer.position());
    }
}
