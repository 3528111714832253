package com.dinvale.modelpool.core.transfer;

/** Spaces out transfers so that at most {@code rate × (T + burst time)} bytes start in any interval T. Not thread-safe. */
public final class BandwidthCap {
    /** Credit is counted in time, so that a burst scales with the rate. It absorbs late timers. */
    public static final long BURST_NANOS = 20_000_000;

    private static final long MAX_CATCH_UP_NANOS = 500_000_000;
    private static final long TURN_NANOS = 4_000_000;
    private static final int MIN_TURN_BYTES = 1024;

    private final double nanosPerByte;
    private long paidUntilNanos;

    /** A {@code bytesPerSecond} of 0 means no limit. */
    public BandwidthCap(long bytesPerSecond, long nowNanos) {
        nanosPerByte = bytesPerSecond == 0 ? 0 : 1e9 / bytesPerSecond;
        paidUntilNanos = nowNanos;
    }

    /**
     * Returns how many bytes, up to {@code maxBytes}, a transfer should reserve at a time. Transfers take turns, and a turn
     * is so short that each of thousands sends something before its receiver times out.
     */
    public int getTurnBytes(int maxBytes) {
        return (int) Math.min(maxBytes, Math.max(MIN_TURN_BYTES, TURN_NANOS / nanosPerByte));
    }

    /** Reserves link time for {@code byteCount}, and returns how long the caller must wait before it transfers them. */
    public long reserveBytes(long byteCount, long nowNanos) {
        return reserveBytes(byteCount, nowNanos, 0);
    }

    /**
     * Reserves for a caller whose wait ended {@code lateNanos} late. It may catch up, so that a busy CPU does not lower the
     * rate; time in which it had nothing to transfer is never made up.
     */
    public long reserveBytes(long byteCount, long nowNanos, long lateNanos) {
        long creditNanos = BURST_NANOS + Math.clamp(lateNanos, 0, MAX_CATCH_UP_NANOS);
        paidUntilNanos = Math.max(paidUntilNanos, nowNanos - creditNanos) + (long) Math.ceil(byteCount * nanosPerByte);
        return Math.max(0, paidUntilNanos - nowNanos);
    }
}
