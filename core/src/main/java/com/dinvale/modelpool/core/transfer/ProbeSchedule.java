package com.dinvale.modelpool.core.transfer;

import org.jspecify.annotations.Nullable;

/**
 * Spaces out the probes of sources outside a zone, among the fetches of one swarm. One success speeds up the others too, and
 * a failure suggests that the swarm is as fast as it can be.
 */
final class ProbeSchedule {
    private static final int MAX_PAUSE_WINDOWS = 8;

    private @Nullable TrackedFetch holder;
    private long pauseStartNanos;
    private long pauseNanos;
    private int pauseWindows = 1;

    boolean allowsProbe(long nowNanos) {
        return pauseNanos == 0 || nowNanos - pauseStartNanos >= pauseNanos;
    }

    /** The pause also ends a probe whose worker never reports the result. */
    void startProbe(TrackedFetch fetch, long nowNanos) {
        holder = fetch;
        pauseStartNanos = nowNanos;
        pauseNanos = RateMonitor.PROBE_NANOS + pauseWindows * RateMonitor.getWindowNanos(fetch.priority);
    }

    void endProbe(TrackedFetch fetch, boolean succeeded, long nowNanos) {
        if (fetch.equals(holder)) {
            holder = null;
            pauseStartNanos = nowNanos;
            pauseNanos = (succeeded ? 1 : pauseWindows) * RateMonitor.getWindowNanos(fetch.priority);
            pauseWindows = succeeded ? 1 : Math.min(2 * pauseWindows, MAX_PAUSE_WINDOWS);
        }
    }
}
