package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;

/** The page table of this process, for the life of the process. Not thread-safe. */
final class PageTable {
    static final int PAGE_BYTES = Libc.callFunction(Libc.findFunction("getpagesize"), 0, 0, 0, 0);

    private static final MemorySegment PREAD = Libc.findFunction("pread");

    /** The bits "present" and "swapped". A page of a file has the second while compaction moves it. */
    private static final long MAPPED_MASK = 3L << 62;

    private final int descriptor = Linux.openReadOnly(Path.of("/proc/self/pagemap"));
    private final ByteBuffer entries;
    private final long entriesAddress;

    PageTable(int maxRangeBytes) throws IOException {
        entries = ByteBuffer.allocateDirect(maxRangeBytes / PAGE_BYTES * Long.BYTES)
                .order(ByteOrder.nativeOrder());
        entriesAddress = MemorySegment.ofBuffer(entries).address();
    }

    /** Returns whether every page of a range that starts at a page boundary is mapped. It causes no fault there. */
    boolean isRangeMapped(long address, int byteCount) throws IOException {
        int entryBytes = Math.ceilDiv(byteCount, PAGE_BYTES) * Long.BYTES;
        if (Libc.callFunction(PREAD, descriptor, entriesAddress, entryBytes, address / PAGE_BYTES * Long.BYTES)
                != entryBytes) {
            throw new IOException("cannot read /proc/self/pagemap");
        }
        for (int offset = 0; offset < entryBytes; offset += Long.BYTES) {
            if ((entries.getLong(offset) & MAPPED_MASK) == 0) {
                return false;
            }
        }
        return true;
    }
}
