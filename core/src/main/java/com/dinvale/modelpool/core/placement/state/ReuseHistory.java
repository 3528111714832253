package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

/**
 * When one model was requested, and what that predicts. It outlives the model's replicas. The requests of one session say
 * little about the next session, so short gaps have little weight (journal/cold-starts.md).
 */
public final class ReuseHistory {
    /** After ten Poisson arrivals, one gap in a thousand exceeds this multiple of the longest so far. */
    private static final int SESSION_GAP_FACTOR = 4;

    private long lastNanos;
    private long meanGapNanos;

    /** Since the model was last without a request for {@code DEMAND.idleNanos()}. */
    private long longestGapNanos;

    private boolean requested;

    /** The first request counts as one after a gap that began at {@code startNanos}. */
    public ReuseHistory(long startNanos) {
        lastNanos = startNanos;
    }

    public void recordRequest(long nowNanos) {
        long gapNanos = nowNanos - lastNanos;
        double weight = requested ? Math.min(1, (double) gapNanos / DEMAND.idleNanos()) / 2 : 1;
        meanGapNanos += (long) (weight * (gapNanos - meanGapNanos));
        longestGapNanos = requested && gapNanos < DEMAND.idleNanos() ? Math.max(longestGapNanos, gapNanos) : 0;
        lastNanos = nowNanos;
        requested = true;
    }

    public boolean wasRequestedWithin(long nanos, long nowNanos) {
        return requested && nowNanos - lastNanos < nanos;
    }

    public long getLastRequestNanos() {
        return lastNanos;
    }

    /** Returns after how long without a request the current session has probably ended. */
    public long getSessionTimeoutNanos() {
        return SESSION_GAP_FACTOR * longestGapNanos;
    }

    /** Returns how many loads per second the model would need if it were evicted after each session; 0 if it has had none. */
    public double estimateReuseRate(long nowNanos) {
        return requested ? (double) SECOND / Math.max(1, nowNanos - lastNanos + meanGapNanos) : 0;
    }
}
