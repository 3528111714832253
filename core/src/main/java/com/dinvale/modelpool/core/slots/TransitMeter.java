package com.dinvale.modelpool.core.slots;

/** Measures how much longer than the fastest one each dispatch on a link has taken to be read. */
final class TransitMeter {
    /** The fastest transit may rise by the elapsed time over this, which covers the drift of the clocks. */
    private static final int DRIFT_DIVISOR = 1000;

    /** The time that a payload may take on the network. */
    private static final int NANOS_PER_BYTE = 20;

    /** Includes the offset between the two clocks. */
    private long minTransitNanos;

    private long updateNanos;
    private boolean hasSample;

    /** {@code sentNanos} is on the gateway's clock, and {@code nowNanos} on the worker's. */
    long measureDelayNanos(long sentNanos, int payloadBytes, long nowNanos) {
        long transitNanos = nowNanos - sentNanos;
        long driftedNanos = minTransitNanos + (nowNanos - updateNanos) / DRIFT_DIVISOR;
        minTransitNanos = hasSample && transitNanos - driftedNanos > 0 ? driftedNanos : transitNanos;
        updateNanos = nowNanos;
        hasSample = true;
        return Math.max(0, transitNanos - minTransitNanos - (long) NANOS_PER_BYTE * payloadBytes);
    }
}
