package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Memory from {@code malloc}. Unlike an arena's it is not cleared, so only the pages that are used become resident. */
@SuppressWarnings("restricted")
final class NativeBlock implements AutoCloseable {
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final MemorySegment MALLOC = Libc.findFunction("malloc");
    private static final MemorySegment FREE = Libc.findFunction("free");

    final long address;

    /** Neither it nor a view of it may be used after {@link #close}. */
    final ByteBuffer bytes;

    /** Throws {@link OutOfMemoryError} beyond the limit of {@link ProcessMemory}. */
    NativeBlock(int byteCount) {
        ProcessMemory.checkCapacity(byteCount);
        address = Libc.callLongFunction(MALLOC, byteCount, 0, 0, 0);
        if (address == 0) {
            throw new OutOfMemoryError("cannot allocate " + byteCount + " bytes");
        }
        bytes = MEMORY.asSlice(address, byteCount).asByteBuffer();
    }

    @Override
    public void close() {
        Libc.callFunction(FREE, address, 0, 0, 0);
    }
}
