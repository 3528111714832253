package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The anonymous memory that this process keeps resident, and its limit. Address space does not count, so no allocation of
 * the JVM ever fails; {@link #allocateBuffer} and {@link MemoryMonitor} refuse those of requests. Thread-safe.
 */
final class ProcessMemory {
    /** The runtime's headroom covers smaller buffers, so that small requests cause no system call. */
    static final long MIN_CHECKED_BYTES = 1 << 20;

    /** A thread touches at most about this many bytes of new pages in a nanosecond of CPU time. */
    static final int MAX_GROWTH_BYTES_PER_NANO = 4;

    /** At least glibc's {@code FASTBIN_CONSOLIDATION_THRESHOLD}, and below its threshold for a mapping. */
    private static final long ARENA_SHRINK_BLOCK_BYTES = 64 << 10;

    private static final MemorySegment MALLOC = Libc.findFunction("malloc");
    private static final MemorySegment FREE = Libc.findFunction("free");
    private static final byte[] STATM_TEXT = new byte[128];
    private static final AtomicLong INPUT_BYTES = new AtomicLong();

    private static @Nullable RandomAccessFile statm;
    private static volatile long baseBytes;
    private static volatile long budgetBytes = Long.MAX_VALUE / 2;
    private static volatile @Nullable Runnable cacheRelease;

    private ProcessMemory() {}

    /** What is resident now is the runtime's own, and does not count against the budget. */
    static void recordBase() {
        baseBytes = readResidentBytes();
    }

    /** Sets how much the model may keep resident, without the allowance for its inputs. */
    static void setBudgetBytes(long byteCount) {
        budgetBytes = byteCount;
    }

    static long getBudgetBytes() {
        return budgetBytes;
    }

    static long getLimitBytes() {
        return baseBytes + budgetBytes + ModelProtocol.REQUEST_COPY_COUNT * INPUT_BYTES.get();
    }

    /** Raises the limit for the copies of a request's inputs. */
    static void addInputs(long byteCount) {
        INPUT_BYTES.addAndGet(byteCount);
    }

    static void removeInputs(long byteCount) {
        INPUT_BYTES.addAndGet(-byteCount);
        if (byteCount >= MIN_CHECKED_BYTES && readResidentBytes() > getLimitBytes()) {
            releaseFreedMemory();
        }
    }

    /** Returns whether {@code byteCount} more bytes are within the limit, if need be after {@link #releaseFreedMemory}. */
    static boolean ensureCapacity(long byteCount) {
        if (readResidentBytes() + byteCount > getLimitBytes()) {
            releaseFreedMemory();
            return readResidentBytes() + byteCount <= getLimitBytes();
        }
        return true;
    }

    /** Throws {@link OutOfMemoryError} beyond the limit. */
    static void checkCapacity(long byteCount) {
        if (byteCount >= MIN_CHECKED_BYTES && !ensureCapacity(byteCount)) {
            throw new OutOfMemoryError("a buffer of " + byteCount + " bytes exceeds the limit");
        }
    }

    /** Throws {@link OutOfMemoryError} beyond the limit. */
    static MemorySegment allocateBuffer(Arena arena, long byteCount) {
        checkCapacity(byteCount);
        return arena.allocate(byteCount);
    }

    /** {@link #releaseFreedMemory} also runs {@code action}. */
    static void setCacheRelease(Runnable action) {
        cacheRelease = action;
    }

    /** Returns the pages that allocators have kept for reuse to the kernel. */
    static void releaseFreedMemory() {
        Runnable action = cacheRelease;
        if (action != null) {
            action.run();
        }
        Libc.callFunction(Libc.findFunction("malloc_trim"), 0, 0, 0, 0);
    }

    /**
     * Shrinks the calling thread's malloc arena. {@code malloc_trim} leaves the free end of a secondary arena resident, and
     * small blocks are only merged into it. Only freeing a large block releases it.
     */
    static void shrinkOwnArena() {
        Libc.callFunction(FREE, Libc.callLongFunction(MALLOC, ARENA_SHRINK_BLOCK_BYTES, 0, 0, 0), 0, 0, 0);
    }

    /** {@code statm} begins with the pages that are mapped, those that are resident, and the shared ones among those. */
    static synchronized long readResidentBytes() {
        try {
            if (statm == null) {
                statm = new RandomAccessFile("/proc/self/statm", "r");
            }
            statm.seek(0);
            int length = statm.read(STATM_TEXT);
            long[] pageCounts = new long[3];
            for (int index = 0, fieldIndex = 0; index < length && fieldIndex < pageCounts.length; index++) {
                if (STATM_TEXT[index] == ' ') {
                    fieldIndex++;
                } else {
                    pageCounts[fieldIndex] = 10 * pageCounts[fieldIndex] + STATM_TEXT[index] - '0';
                }
            }
            return (pageCounts[1] - pageCounts[2]) * PageTable.PAGE_BYTES;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
