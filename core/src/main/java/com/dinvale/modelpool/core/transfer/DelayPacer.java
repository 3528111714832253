package com.dinvale.modelpool.core.transfer;

/**
 * Chooses the sending rate of one connection from its queueing delay, so that a transfer fills its link without filling
 * the queue that requests share with it. It needs no link speed. journal/transfer-pacing.md has the measurements.
 */
public final class DelayPacer {
    public static final long MAX_BYTES_PER_SECOND = Integer.MAX_VALUE;
    private static final double INITIAL_BYTES_PER_SECOND = 32e6;
    private static final long MIN_TARGET_NANOS = 1_500_000;
    /** Delay from other traffic cannot push the rate below this many bytes per round trip. */
    private static final long MIN_WINDOW_BYTES = 16 << 10;

    private static final double DECREASE_FACTOR = 0.93;
    private static final double MIN_INCREASE = 0.005;
    private static final double MAX_INCREASE = 0.2;
    private static final int CAUTIOUS_SAMPLES = 40;

    private long baseNanos = Long.MAX_VALUE;
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    /** Samples since the last queue; a new connection starts at the fastest growth. */
    private int clearSamples = CAUTIOUS_SAMPLES + (int) (MAX_INCREASE / MIN_INCREASE);

    /** Takes a sample while data is being sent, about once per round trip, and returns the rate in bytes per second. */
    public long updateRate(long smoothedRoundTripNanos, long inFlightBytes) {
        recordRoundTrip(smoothedRoundTripNanos);
        long limitNanos = baseNanos + Math.max(MIN_TARGET_NANOS, baseNanos);
        // The smoothed round trip lags. The bytes in flight do not, so they show a queue first, and its end too.
        boolean windowFull = inFlightBytes > Math.max(MIN_WINDOW_BYTES, bytesPerSecond * limitNanos / 1e9);
boolean queued = windowFull || (smoothedRoundTripNanos > 2 * limitNanos && inFlightBytes > 4 * MIN_WINDOW_BYTES);
        if (queued) {
            clearSamples = 0;
            double deliveryRate = inFlightBytes * 1e9 / Math.max(1, smoothedRoundTripNanos);
            bytesPerSecond = Math.min(bytesPerSecond, DECREASE_FACTOR * Math.max(bytesPerSecond / 2, deliveryRate));
        } else if (smoothedRoundTripNanos <= limitNanos || inFlightBytes <= MIN_WINDOW_BYTES) {
            // The rate stays near the one at which the queue formed, and grows faster once that is evidently too low.
            double increase = MIN_INCREASE * Math.max(1, ++clearSamples - CAUTIOUS_SAMPLES);
            bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * (1 + Math.min(MAX_INCREASE, increase)));
        }
        return getBytesPerSecond();
    }

    public long getBytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** Records a round trip without changing the rate; the shortest one counts as that of an empty queue. */
    public void recordRoundTrip(long roundTripNanos) {
        baseNanos = Math.min(baseNanos, roundTripNanos);
    }
}
