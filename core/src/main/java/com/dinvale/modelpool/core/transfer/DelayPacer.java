package com.dinvale.modelpool.core.transfer;

/**
 * Chooses the sending rate of one connection from its round-trip time, so that a transfer fills its link without filling
 * the queue that requests share with it. It needs no link speed: when a queue forms, the bytes in flight divided by the
 * round-trip time are what the link delivers.
 */
public final class DelayPacer {
    public static final long UNLIMITED = Integer.MAX_VALUE;
    private static final long MIN_TARGET_NANOS = 1_000_000;
    /** Delay from other traffic cannot push the rate below this many bytes per round trip. */
    private static final long MIN_WINDOW_BYTES = 16 << 10;

    private static final double DECREASE_FACTOR = 0.85;
    private static final double MIN_INCREASE = 0.01;
    private static final double MAX_INCREASE = 0.25;
    private static final int CAUTIOUS_SAMPLES = 16;

    private long baseNanos = Long.MAX_VALUE;
    private double bytesPerSecond = UNLIMITED;
    private int clearSamples;

    /** Takes a sample while data waits to be sent, about once per round trip, and returns the rate in bytes per second. */
    public long updateRate(long roundTripNanos, long inFlightBytes) {
        recordRoundTrip(roundTripNanos);
        double roundTripsPerSecond = 1e9 / Math.max(1, roundTripNanos);
        if (roundTripNanos - baseNanos > Math.max(MIN_TARGET_NANOS, baseNanos)) {
            clearSamples = 0;
            double window = Math.max(MIN_WINDOW_BYTES, DECREASE_FACTOR * inFlightBytes);
            // One sample of the bytes in flight is noisy, so a limited rate at most halves.
            double floor = bytesPerSecond < UNLIMITED ? bytesPerSecond / 2 : 0;
            bytesPerSecond = Math.min(bytesPerSecond, Math.max(floor, window * roundTripsPerSecond));
        } else {
            // The rate stays near the one at which the queue formed, and grows faster once that is evidently too low.
            double increase = MIN_INCREASE * Math.max(1, ++clearSamples - CAUTIOUS_SAMPLES);
            bytesPerSecond = Math.min(UNLIMITED, bytesPerSecond * (1 + Math.min(MAX_INCREASE, increase)));
        }
        return (long) bytesPerSecond;
    }

    public long getBaseNanos() {
        return baseNanos;
    }

    /** Records a round trip without changing the rate; the shortest one counts as that of an empty queue. */
    public void recordRoundTrip(long roundTripNanos) {
        baseNanos = Math.min(baseNanos, roundTripNanos);
    }
}
