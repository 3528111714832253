package com.dinvale.modelpool.artifact.transfer;

import static com.dinvale.modelpool.artifact.transfer.PagePrefaulter.HUGE_PAGE_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dinvale.modelpool.artifact.ChunkManifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;

/**
 * Writes chunks to a new file in any order, so that the page cache holds it in huge pages. The kernel sizes a page cache
 * entry by the first write to it, so the first chunk of each aligned 2 MiB block is padded with zeros to the whole block.
 * A model process then maps the block with one page table entry instead of 512; see journal/huge-pages.md.
 */
final class ChunkWriter implements AutoCloseable {
    private final FileChannel file;
    private final ChunkManifest manifest;
    private final PagePrefaulter prefaulter;
    /** The chunks that take up disk space, with their data or with padding. */
    private final BitSet allocatedChunks = new BitSet();

    ChunkWriter(Path path, ChunkManifest manifest, PagePrefaulter prefaulter) throws IOException {
        file = FileChannel.open(path, CREATE, WRITE);
        this.manifest = manifest;
        this.prefaulter = prefaulter;
    }

    /** May be repeated after a failure. */
    void writeChunk(int index, ByteBuffer data) throws IOException {
        long offset = manifest.getChunkOffset(index);
        int siblingIndex = index ^ 1;
        if (2 * data.remaining() == HUGE_PAGE_BYTES
                && manifest.getChunkLength(siblingIndex) == data.remaining()
                && !allocatedChunks.get(siblingIndex)) {
            ByteBuffer padding = Padding.ZEROS.duplicate();
            ByteBuffer[] block =
                    index < siblingIndex ? new ByteBuffer[] {data, padding} : new ByteBuffer[] {padding, data};
            file.position(offset - offset % HUGE_PAGE_BYTES);
            prefaulter.supplyPage();
            while (block[1].hasRemaining()) {
                file.write(block);
            }
            allocatedChunks.set(siblingIndex);
        }
        while (data.hasRemaining()) {
            offset += file.write(data, offset);
        }
        allocatedChunks.set(index);
    }

    /** Returns the disk space that the file takes, rounded up to whole chunks. */
    long getAllocatedBytes() {
        return (long) allocatedChunks.cardinality() * manifest.getChunkBytes();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** Is initialized only in a worker that fetches a large artifact. */
    private static final class Padding {
        static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(HUGE_PAGE_BYTES / 2);
    }
}
