package com.dinvale.modelpool.artifact.transfer;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.artifact.FileSlices;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Reads a cached file once, for its image, and frees its page cache behind it. The image then gets those pages instead
 * of new ones, whose first touch costs a virtual machine 2 to 4 s per GiB (journal/artifact-image.md).
 */
final class BlockReader implements Closeable {
    /** A huge page, which also fits the CPU's cache. */
    static final int BLOCK_BYTES = 2 << 20;

    /** Several readers take turns, which defeats the kernel's own read-ahead. */
    private static final long READ_AHEAD_BYTES = 16 << 20;

    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final MemorySegment FADVISE = Libc.findFunction("posix_fadvise");

    private final long sizeBytes;
    private final FileChannel channel;

    /** For the advice only, which has no effect if this is -1. */
    private final int descriptor;

    BlockReader(Path file, long sizeBytes) throws IOException {
        this.sizeBytes = sizeBytes;
        channel = FileChannel.open(file);
        descriptor = Descriptors.openFile(file, 0);
    }

    /** Returns the block at {@code offset}, or the rest of the file. */
    ByteBuf readBlock(long offset) throws IOException {
        int length = (int) Math.min(BLOCK_BYTES, sizeBytes - offset);
        Libc.callFunction(FADVISE, descriptor, offset + READ_AHEAD_BYTES, length, POSIX_FADV_WILLNEED);
        ByteBuf data = FileSlices.readSlice(ByteBufAllocator.DEFAULT, channel, offset, length);
        // A smaller file stays in the page cache, where peers read it.
        if (sizeBytes >= MappedFile.MIN_BYTES) {
            Libc.callFunction(FADVISE, descriptor, offset, length, POSIX_FADV_DONTNEED);
        }
        return data;
    }

    @Override
    public void close() throws IOException {
        Descriptors.closeDescriptor(descriptor);
        channel.close();
    }
}
