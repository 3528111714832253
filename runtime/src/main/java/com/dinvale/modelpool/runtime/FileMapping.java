package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.zip.CRC32;

/**
 * The cached pages of a file. The kernel removes a page from this mapping when it evicts it, and a read by another
 * process does not put it back. A page that is still mapped is therefore the verified one.
 */
final class FileMapping {
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED = 1;
    private static final int MLOCK_ONFAULT = 1;
    private static final long ACCESS_PERIOD_NANOS = 1_000_000_000;
    private static final MemorySegment MMAP = Libc.findFunction("mmap");
    private static final MemorySegment MLOCK2 = Libc.findFunction("mlock2");
    private static final MemorySegment MUNLOCK = Libc.findFunction("munlock");

    /** The unit that is verified again after an eviction. */
    static final int CHUNK_BYTES = 4 << 20;

    final long byteCount;
    final long address;

    /** For each chunk, its CRC-32 and then its page sum. The mappings of the largest archive must fit the heap. */
    private final int[] sums;

    private long accessNanos = System.nanoTime();

    FileMapping(int descriptor, long byteCount) throws IOException {
        this.byteCount = byteCount;
        address = Libc.callWithArguments(MMAP, 0, Math.max(1, byteCount), PROT_READ, MAP_SHARED, descriptor);
        if (address == -1) {
            throw new IOException("cannot map a file of " + byteCount + " bytes");
        }
        sums = new int[2 * (int) Math.ceilDiv(byteCount, CHUNK_BYTES)];
    }

    @SuppressWarnings("restricted")
    private ByteBuffer viewChunk(int index) {
        long offset = (long) index * CHUNK_BYTES;
        return MemorySegment.ofAddress(address + offset)
                .reinterpret(Math.min(CHUNK_BYTES, byteCount - offset))
                .asByteBuffer();
    }

    long getMappedBytes() {
        return Math.ceilDiv(byteCount, PageTable.PAGE_BYTES) * PageTable.PAGE_BYTES;
    }

    /** Returns false if {@code RLIMIT_MEMLOCK} forbids it. An evicted page still causes a fault, and is locked then. */
    boolean lockPages() {
        return Libc.callFunction(MLOCK2, address, byteCount, MLOCK_ONFAULT, 0) == 0;
    }

    void unlockPages() {
        Libc.callFunction(MUNLOCK, address, byteCount, 0, 0);
    }

    /** Takes the pages as the verified ones, and returns the CRC-32 of the file, which the caller must check. */
    long recordChecksums() {
        CRC32 checksum = new CRC32();
        for (int index = 0; index < sums.length / 2; index++) {
            ByteBuffer chunk = viewChunk(index);
            sums[2 * index] = computeChecksum(chunk);
            sums[2 * index + 1] = accessPages(chunk);
            checksum.update(chunk);
        }
        return checksum.getValue();
    }

    private static int computeChecksum(ByteBuffer chunk) {
        CRC32 checksum = new CRC32();
        checksum.update(chunk.duplicate());
        return (int) checksum.getValue();
    }

    /** Returns the sum of one byte of each page, because the compiler would remove a read without a use. */
    private static int accessPages(ByteBuffer chunk) {
        int sum = 0;
        for (int offset = 0; offset < chunk.limit(); offset += PageTable.PAGE_BYTES) {
            sum += chunk.get(offset);
        }
        return sum;
    }

    /** Verifies each chunk that has lost a page, and returns whether there is one. Throws if it differs. */
    boolean verifyEvictedPages(PageTable pageTable) throws IOException {
        // All are found first, because a page fault also maps cached pages of the next chunk.
        BitSet evictedChunks = new BitSet();
        for (int index = 0; index < sums.length / 2; index++) {
            long offset = (long) index * CHUNK_BYTES;
            evictedChunks.set(
                    index, !pageTable.isRangeMapped(address + offset, (int) Math.min(CHUNK_BYTES, byteCount - offset)));
        }
        for (int index = evictedChunks.nextSetBit(0); index >= 0; index = evictedChunks.nextSetBit(index + 1)) {
            verifyChunk(index);
        }
        return !evictedChunks.isEmpty();
    }

    /** Makes the kernel evict other pages first. Must follow a {@link #verifyEvictedPages} that has found none. */
    void markPagesAccessed() throws IOException {
        if (System.nanoTime() - accessNanos < ACCESS_PERIOD_NANOS) {
            return;
        }
        accessNanos = System.nanoTime();
        for (int index = 0; index < sums.length / 2; index++) {
            ByteBuffer chunk = viewChunk(index);
            long faultCount = ThreadCounters.getCurrent().countPageFaults();
            if (accessPages(chunk) != sums[2 * index + 1]
                    || ThreadCounters.getCurrent().countPageFaults() != faultCount) {
                verifyChunks(index - 1, index + 2);
            }
        }
    }

    /** Throws if a chunk differs. */
    void verifyAllPages() throws IOException {
        verifyChunks(0, sums.length / 2);
    }

    private void verifyChunks(int startIndex, int endIndex) throws IOException {
        for (int index = Math.max(0, startIndex); index < Math.min(endIndex, sums.length / 2); index++) {
            verifyChunk(index);
        }
    }

    private void verifyChunk(int index) throws IOException {
        if (computeChecksum(viewChunk(index)) != sums[2 * index]) {
            throw new IOException("a file no longer matches its checksum");
        }
    }
}
