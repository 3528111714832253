package com.dinvale.modelpool.proxy;

import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the heap that open requests take, which does not depend on {@code --buffer-limit}. A model may hold twice what is
 * free, and critical models get a quarter more than the others. Thread-safe.
 */
final class RequestHeapBudget {
    /** The objects of a request and its attempts, without its headers. */
    static final int REQUEST_BYTES = 3 << 10;

    private static final int HEAP_PER_HEADER_BYTE = 4;

    private final long limitBytes;
    private final Map<String, Long> bytesByModel = new HashMap<>();
    private long totalBytes;

    /** When the headers of an inference stream last did not fit; 0 if they always have. */
    volatile long streamRefusedNanos;

    RequestHeapBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    static long estimateHeapBytes(CallHeaders headers) {
        return REQUEST_BYTES + (long) HEAP_PER_HEADER_BYTE * headers.headerBytes;
    }

    synchronized boolean tryReserve(String modelName, boolean critical, long byteCount) {
        long freeBytes = limitBytes / 4 * (critical ? 5 : 4) - totalBytes - byteCount;
        if (bytesByModel.getOrDefault(modelName, 0L) + byteCount > 2 * freeBytes) {
            return false;
        }
        addBytes(modelName, byteCount);
        return true;
    }

    synchronized void release(String modelName, long byteCount) {
        addBytes(modelName, -byteCount);
    }

    private void addBytes(String modelName, long byteCount) {
        totalBytes += byteCount;
        if (bytesByModel.merge(modelName, byteCount, Long::sum) == 0) {
            bytesByModel.remove(modelName);
        }
    }
}
