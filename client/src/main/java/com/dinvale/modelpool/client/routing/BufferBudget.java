package com.dinvale.modelpool.client.routing;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the bytes of the requests and replies in progress, and keeps a part for critical models. Thread-safe. */
public final class BufferBudget {
    /** Larger bodies use a connection and a share of the budget apart from the others. */
    public static final int MAX_SMALL_BYTES = 64 << 10;

    /** Approximates the objects of a call. */
    public static final int CALL_OVERHEAD_BYTES = 1024;

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();

    public BufferBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Reserves {@code addedBytes} for a body that then has {@code bodyBytes}. */
    public boolean tryReserve(long addedBytes, long bodyBytes, boolean critical) {
        int eighths = critical ? 8 : bodyBytes <= MAX_SMALL_BYTES ? 7 : 6;
        if (reservedBytes.addAndGet(addedBytes) <= limitBytes / 8 * eighths) {
            return true;
        }
        release(addedBytes);
        return false;
    }

    public void release(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    public String describeExhaustion() {
        return "the caller's buffer limit of " + limitBytes + " bytes for calls in progress is reached";
    }
}
