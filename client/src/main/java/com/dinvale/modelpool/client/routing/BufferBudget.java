package com.dinvale.modelpool.client.routing;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of the requests and replies in progress, and keeps a part for critical models. A request that does
 * not fit is refused. A reply has been computed, so it waits instead, and one at a time may exceed the limit, since the
 * requests that fill the budget are released only after their replies. Thread-safe.
 */
public final class BufferBudget {
    /** Larger bodies use a connection and a share of the budget apart from the others. */
    public static final int MAX_SMALL_BYTES = 64 << 10;

    /** Approximates the objects of a call. */
    public static final int CALL_OVERHEAD_BYTES = 1024;

    /** Replies send their first window unasked, so they may exceed the limit by this much. Further ones are dropped. */
    private static final long MAX_EXCESS_BYTES = 64 << 20;

    private final long limitBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private final AtomicLong criticalBytes = new AtomicLong();
    /** The part of {@link #reservedBytes} that belongs to the replies with an overdraft. */
    private final AtomicLong overdrawnBytes = new AtomicLong();

    private final AtomicBoolean criticalOverdraft = new AtomicBoolean();
    private final AtomicBoolean sharedOverdraft = new AtomicBoolean();

    public BufferBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Reserves {@code addedBytes} for a body that then has {@code bodyBytes}. */
    public boolean tryReserve(long addedBytes, long bodyBytes, boolean critical) {
        reserve(addedBytes, critical);
        if (isWithinLimit(bodyBytes, critical)) {
            return true;
        }
        release(addedBytes, critical);
        return false;
    }

    void reserve(long byteCount, boolean critical) {
        reservedBytes.addAndGet(byteCount);
        if (critical) {
            criticalBytes.addAndGet(byteCount);
        }
    }

    public void release(long byteCount, boolean critical) {
        reserve(-byteCount, critical);
    }

    boolean isWithinLimit(long bodyBytes, boolean critical) {
        boolean small = bodyBytes <= MAX_SMALL_BYTES;
        int eighths = critical ? 8 : small ? 7 : 6;
        // One large reply must not keep the small calls of all models out.
        long countedBytes = reservedBytes.get() - (small ? overdrawnBytes.get() : 0);
        return countedBytes <= limitBytes / 8 * eighths || (critical && criticalBytes.get() <= limitBytes / 8);
    }

    /** Whether a reply without an overdraft may stay. Small ones and those of critical models are dropped last. */
    boolean canKeepReply(long bodyBytes, boolean critical) {
        int eighths = critical ? 8 : bodyBytes <= MAX_SMALL_BYTES ? 7 : 6;
        return reservedBytes.get() - overdrawnBytes.get() <= limitBytes + MAX_EXCESS_BYTES / 8 * eighths;
    }

    void addOverdrawnBytes(long byteCount) {
        overdrawnBytes.addAndGet(byteCount);
    }

    /** Returns the flag that is set while a reply of this priority may exceed the limit. */
    AtomicBoolean getOverdraft(boolean critical) {
        return critical ? criticalOverdraft : sharedOverdraft;
    }

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    public String describeExhaustion() {
        return "the caller's buffer limit of " + limitBytes + " bytes for calls in progress is reached";
    }
}
