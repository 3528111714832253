package com.dinvale.modelpool.core.transfer;

/**
 * Paces a prefetch, which has one request in flight: after each, it pauses for twice the time that the request took. It
 * therefore uses at most a third of whatever limits it, be that a link, a CPU or a disk, without knowing their speeds.
 */
public final class PrefetchPacer {
    private static final int PAUSE_RATIO = 2;

    /** A request that took longer has waited for its source, and that is no load. */
    private static final long MAX_PAUSE_NANOS = 1_000_000_000;

    private boolean requesting;
    private long requestNanos;
    private long pauseStartNanos;
    private long pauseNanos;

    public void recordRequest(long nowNanos) {
        requesting = true;
        requestNanos = nowNanos;
    }

    /** Returns the rest of the pause, which begins with the first call after a request that is not {@code inFlight}. */
    public long getPauseNanos(boolean inFlight, long nowNanos) {
        if (requesting && !inFlight) {
            requesting = false;
            pauseStartNanos = nowNanos;
            pauseNanos = Math.min(PAUSE_RATIO * (nowNanos - requestNanos), MAX_PAUSE_NANOS);
        }
        return pauseNanos == 0 ? 0 : Math.max(0, pauseNanos - (nowNanos - pauseStartNanos));
    }
}
