package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * The cached pages of a file. The kernel removes a page from this mapping when it evicts it, and a read by another
 * process does not put it back. An access without a page fault therefore proves that the page is the verified one.
 */
final class FileMapping {
    private static final int PROT_READ = 1;
    private static final int MAP_SHARED = 1;
    private static final int MIN_PAGE_BYTES = 4096;

    /** The unit that is verified again after an eviction. */
    private static final int CHUNK_BYTES = 4 << 20;

    final long byteCount;
    private final long address;

    /** For each chunk, its CRC-32 and then its page sum. The mappings of the largest archive must fit the heap. */
    private final int[] sums;

    FileMapping(int descriptor, long byteCount) throws IOException {
        this.byteCount = byteCount;
        address = Libc.callWithArguments(
                Libc.findFunction("mmap"), 0, Math.max(1, byteCount), PROT_READ, MAP_SHARED, descriptor);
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

    /** Returns false if {@code RLIMIT_MEMLOCK} forbids it. */
    boolean lockPages() {
        return Libc.callFunction(Libc.findFunction("mlock"), address, byteCount, 0, 0) == 0;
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
        for (int offset = 0; offset < chunk.limit(); offset += MIN_PAGE_BYTES) {
            sum += chunk.get(offset);
        }
        return sum;
    }

    /** Verifies each chunk whose access causes a page fault, and returns whether there is one. Throws if it differs. */
    boolean verifyEvictedPages() throws IOException {
        boolean evicted = false;
        for (int index = 0; index < sums.length / 2; index++) {
            ByteBuffer chunk = viewChunk(index);
            long faultCount = PageFaults.countForCurrentThread();
            int pageSum = accessPages(chunk);
            boolean faulted = PageFaults.countForCurrentThread() != faultCount;
            if (pageSum != sums[2 * index + 1] || (faulted && computeChecksum(chunk) != sums[2 * index])) {
                throw new IOException("the disk has returned other bytes for an evicted page");
            }
            evicted |= faulted;
        }
        return evicted;
    }

    void unmapFile() {
        Libc.callFunction(Libc.findFunction("munmap"), address, Math.max(1, byteCount), 0, 0);
    }
}
