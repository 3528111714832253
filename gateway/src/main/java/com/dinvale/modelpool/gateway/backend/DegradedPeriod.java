package com.dinvale.modelpool.gateway.backend;

/** Tells the front end's threads when the gateway was last degraded, from periodic samples on the routing loop. */
final class DegradedPeriod {
    /** A gap of this length between two samples is a pause, from which the gateway then recovers. */
    private static final long PAUSE_NANOS = 1_000_000_000;

    private final long samplePeriodNanos;
    private volatile long sampleNanos;
    private volatile long endNanos;

    /** A gateway is degraded while it starts. */
    DegradedPeriod(long samplePeriodNanos, long nowNanos) {
        this.samplePeriodNanos = samplePeriodNanos;
        sampleNanos = nowNanos;
        endNanos = nowNanos + samplePeriodNanos;
    }

    void recordSample(boolean degraded, long nowNanos) {
        if (degraded || isPaused(nowNanos)) {
            endNanos = nowNanos + samplePeriodNanos;
        }
        sampleNanos = nowNanos;
    }

    /** After a pause, the other threads may run before the routing loop has taken its next sample. */
    private boolean isPaused(long nowNanos) {
        return nowNanos - sampleNanos > samplePeriodNanos + PAUSE_NANOS;
    }

    /** May be called from any thread. */
    boolean wasDegradedSince(long sinceNanos, long nowNanos) {
        return isPaused(nowNanos) || endNanos - sinceNanos > 0;
    }
}
