package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.MemorySegment;

/**
 * An untouched mapping that counts towards {@code RLIMIT_DATA}. An operator that is stopped late may allocate up to
 * that limit. Releasing the mapping then gives the JVM the memory to report the failure. Thread-safe.
 */
final class MemoryBallast {
    private static final long MAX_BYTES = 12 << 20;
    private static final long STEP_BYTES = 64 << 10;
    private static final int PROT_READ_WRITE = 3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final MemorySegment MMAP = Libc.findFunction("mmap");
    private static final MemorySegment MUNMAP = Libc.findFunction("munmap");

    private static long address;
    private static volatile long heldBytes;

    private MemoryBallast() {}

    static long getReleasedBytes() {
        return MAX_BYTES - heldBytes;
    }

    /** Has no effect unless as much again remains within the limit. */
    static void acquireBallast() {
        if (heldBytes == 0) {
            tryMap(MAX_BYTES, MAX_BYTES);
        }
    }

    /** Takes whatever is left, because the heap may not have shrunk since an earlier request reached the limit. */
    static void acquireLargestBallast() {
        for (long byteCount = MAX_BYTES; heldBytes == 0 && byteCount > 0; byteCount -= STEP_BYTES) {
            tryMap(byteCount, 0);
        }
    }

    private static synchronized void tryMap(long byteCount, long spareBytes) {
        if (heldBytes == 0) {
            address =
                    Libc.callWithArguments(MMAP, 0, byteCount + spareBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1);
            if (address != -1) {
                Libc.callFunction(MUNMAP, address + byteCount, spareBytes, 0, 0);
                heldBytes = byteCount;
            }
        }
    }

    static synchronized void releaseBallast() {
        if (heldBytes > 0) {
            Libc.callFunction(MUNMAP, address, heldBytes, 0, 0);
            heldBytes = 0;
        }
    }
}
