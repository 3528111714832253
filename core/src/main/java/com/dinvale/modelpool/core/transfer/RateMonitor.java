package com.dinvale.modelpool.core.transfer;

/**
 * Decides when a fetch tries a further source, and whether it keeps that one. No rate is slow by itself: the worker's own
 * link may be the limit, and only a probe tells. A source is kept only if it alone is several times faster than all earlier
 * ones together, so two sources never replace each other in turn. journal/fetch-rerouting.md has the reasons.
 */
public final class RateMonitor {
    /** How many times faster a source must be. */
    static final int REQUIRED_GAIN = 4;
    /** Covers a connection, a TLS handshake and a manifest. */
    static final long PROBE_NANOS = 1_500_000_000;

    private static final long MIN_PROBE_NANOS = 500_000_000;
    /** Even against sources that send nothing, a manifest or a few packets prove too little. */
    private static final long MIN_PROBE_BYTES = 128 << 10;

    private static final long WINDOW_NANOS = 2_000_000_000;
    /** The sources of a prefetch yield to all other work, and no replica waits for it. */
    private static final long PREFETCH_WINDOW_NANOS = 20_000_000_000L;
    /** About what the transfer loop can receive under TLS. */
    private static final long MAX_BYTES_PER_SECOND = 200_000_000;

    private static final int BACKOFF_FACTOR = 2;
    private static final int MAX_BACKOFF_WINDOWS = 32;

    private final long windowNanos;
    private final double maxBytesPerNano;
    private long elapsedNanos;
    private long waitingNanos;
    private long byteCount;
    /** The rate in the last whole window. */
    private double bytesPerNano;

    private boolean slow;
    private boolean probing;
    private int backoffWindows = 1;
    private int remainingBackoffWindows;

    /** What the fetch must do. */
    public enum Action {
        NONE,
        REQUEST_PROBE,
        KEEP_PROBE_SOURCE,
        CLOSE_PROBE_SOURCE
    }

    /** {@code capBytesPerSecond} is the worker's download cap; 0 means none. */
    public RateMonitor(FetchPriority priority, long capBytesPerSecond) {
        windowNanos = getWindowNanos(priority);
        maxBytesPerNano =
                (capBytesPerSecond == 0 ? MAX_BYTES_PER_SECOND : Math.min(capBytesPerSecond, MAX_BYTES_PER_SECOND))
                        / 1e9;
    }

    static long getWindowNanos(FetchPriority priority) {
        return priority == FetchPriority.PREFETCH ? PREFETCH_WINDOW_NANOS : WINDOW_NANOS;
    }

    /**
     * Records a tick, and returns what the fetch must do.
     *
     * @param receivedBytes since the previous call; during a probe, only those of the probed source
     * @param waiting whether the fetch has waited for its sources, and not for the worker's own limits
     */
    public Action onTick(long tickNanos, long receivedBytes, boolean waiting, long remainingBytes) {
        elapsedNanos += tickNanos;
        waitingNanos += waiting ? tickNanos : 0;
        byteCount += receivedBytes;
        if (probing) {
            return evaluateProbe();
        }
        if (elapsedNanos < windowNanos) {
            return Action.NONE;
        }
        bytesPerNano = (double) byteCount / elapsedNanos;
        slow = remainingBackoffWindows == 0
                && 4 * waitingNanos >= 3 * elapsedNanos
                && REQUIRED_GAIN * bytesPerNano < maxBytesPerNano
                && remainingBytes > 2 * byteCount;
        remainingBackoffWindows = Math.max(0, remainingBackoffWindows - 1);
        resetWindow();
        return slow ? Action.REQUEST_PROBE : Action.NONE;
    }

    private Action evaluateProbe() {
        if (elapsedNanos >= MIN_PROBE_NANOS
                && byteCount >= Math.max(MIN_PROBE_BYTES, REQUIRED_GAIN * bytesPerNano * elapsedNanos)) {
            probing = false;
            resetWindow();
            return Action.KEEP_PROBE_SOURCE;
        }
        if (elapsedNanos < PROBE_NANOS) {
            return Action.NONE;
        }
        abortProbe();
        return Action.CLOSE_PROBE_SOURCE;
    }

    /** Returns how long {@code sizeBytes} take at the rate of the last window. */
    public long estimateNanos(long sizeBytes) {
        return (long) (sizeBytes / bytesPerNano);
    }

    /** Returns false if the fetch no longer needs a probe, or is in one. */
    public boolean startProbe() {
        if (!slow) {
            return false;
        }
        slow = false;
        probing = true;
        resetWindow();
        return true;
    }

    /** Ends a probe without a gain. Each such probe doubles the time until the next. */
    public void abortProbe() {
        probing = false;
        remainingBackoffWindows = backoffWindows - 1;
        backoffWindows = Math.min(BACKOFF_FACTOR * backoffWindows, MAX_BACKOFF_WINDOWS);
        resetWindow();
    }

    private void resetWindow() {
        elapsedNanos = 0;
        waitingNanos = 0;
        byteCount = 0;
    }
}
