package com.dinvale.modelpool.runtime;

import com.dinvale.modelpool.api.Libc;
import java.lang.foreign.MemorySegment;

/**
 * Selects the tensors that come from glibc's heap. It reuses their pages, but its fragments count towards {@code
 * RLIMIT_DATA}. Larger tensors get a mapping of their own. Not thread-safe.
 */
final class TensorHeap {
    private static final int M_TRIM_THRESHOLD = -1;
    private static final int M_MMAP_THRESHOLD = -3;
    private static final MemorySegment MALLOPT = Libc.findFunction("mallopt");
    private static final MemorySegment SBRK = Libc.findFunction("sbrk");

    /** The fragments of tensors up to this part of the memory are harmless: journal/bug-onnx-heap-fragmentation.md. */
    private static final int MEMORY_DIVISOR = 64;

    /** The largest threshold that glibc accepts. */
    private static final long MAX_THRESHOLD_BYTES = 32 << 20;

    /** The threshold while all fragments still fit the runtime's headroom: journal/bug-onnx-tensors-remapped.md. */
    private static final long HEADROOM_THRESHOLD_BYTES = ModelProtocol.RUNTIME_HEADROOM_BYTES / 8;

    private final long minThresholdBytes;
    private long loadedHeapEnd;
    private long thresholdBytes;

    /** Precedes the load. */
    TensorHeap(long memoryBytes) {
        minThresholdBytes =
                Math.min((memoryBytes + ModelProtocol.RUNTIME_HEADROOM_BYTES) / MEMORY_DIVISOR, MAX_THRESHOLD_BYTES);
        setThreshold(minThresholdBytes);
    }

    void finishLoad() {
        loadedHeapEnd = getHeapEnd();
    }

    /** Leaves room for one more tensor of each of {@code requestCount} requests before the next call. */
    void updateThreshold(int requestCount) {
        long growthBytes = getHeapEnd() - loadedHeapEnd + requestCount * HEADROOM_THRESHOLD_BYTES;
        setThreshold(Math.max(
                minThresholdBytes, growthBytes <= ModelProtocol.RUNTIME_HEADROOM_BYTES ? HEADROOM_THRESHOLD_BYTES : 0));
    }

    private void setThreshold(long byteCount) {
        if (byteCount != thresholdBytes) {
            thresholdBytes = byteCount;
            Libc.callFunction(MALLOPT, M_MMAP_THRESHOLD, byteCount, 0, 0);
            long trimBytes = byteCount == minThresholdBytes ? 2 * byteCount : ModelProtocol.RUNTIME_HEADROOM_BYTES / 2;
            Libc.callFunction(MALLOPT, M_TRIM_THRESHOLD, trimBytes, 0, 0);
        }
    }

    private static long getHeapEnd() {
        return Libc.callLongFunction(SBRK, 0, 0, 0, 0);
    }
}
