package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A read-only mapping of a whole file. Thread-safe, except that {@link #close} must follow every other call. */
final class MappedFile implements AutoCloseable {
    /** Copying a smaller file costs less than mapping it saves. */
    static final long MIN_BYTES = 64 << 20;

    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_READ = 22;
    private static final int MLOCK_ONFAULT = 1;
    private static final MemorySegment MADVISE = Libc.findFunction("madvise");

    private final Arena arena = Arena.ofShared();
    private final MemorySegment content;

    MappedFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        }
        // The kernel then reads whole huge pages, and reads ahead.
        Libc.callFunction(MADVISE, content.address(), content.byteSize(), MADV_HUGEPAGE, 0);
    }

    long getSizeBytes() {
        return content.byteSize();
    }

    /** Keeps each page in memory from its first access on. Returns false if {@code RLIMIT_MEMLOCK} forbids that. */
    boolean lockPages() {
        return Libc.callFunction(Libc.findFunction("mlock2"), content.address(), content.byteSize(), MLOCK_ONFAULT, 0)
                == 0;
    }

    /** An access to the result throws an {@link InternalError} if the disk cannot supply its bytes. */
    MemorySegment mapBytes(long offset, long byteCount) {
        MemorySegment block = content.asSlice(offset, byteCount);
        // A page fault in Java code would delay safepoints for the duration of the read.
        Libc.callFunction(MADVISE, block.address(), block.byteSize(), MADV_POPULATE_READ, 0);
        return block;
    }

    @Override
    public void close() {
        arena.close();
    }
}
