package com.dinvale.modelpool.core.transfer;

/**
 * Chooses the sending rate of one connection from its queueing delay, so that a transfer fills its link without filling
 * the queue that requests share with it. It needs no link speed. journal/transfer-pacing.md has the measurements.
 */
public final class DelayPacer {
    public static final long MAX_BYTES_PER_SECOND = Integer.MAX_VALUE;
    private static final double INITIAL_BYTES_PER_SECOND = 32e6;
    private static final long MIN_SAMPLE_NANOS = 2_000_000;
    private static final long MAX_SAMPLE_NANOS = 100_000_000;
    private static final long MIN_TARGET_NANOS = 1_500_000;
    /** Delay from other traffic cannot push the rate below this many bytes per round trip. */
    private static final long MIN_WINDOW_BYTES = 16 << 10;

    /** The rate goes below the delivery rate by enough to empty the queue in about this many samples. */
    private static final double DRAIN_SAMPLES = 25;

    private static final double MIN_DRAIN_SHARE = 0.05;
    private static final double MAX_DRAIN_SHARE = 0.3;
    /** One estimate of the delivery rate is noisy, so it counts as at least this share of the rate. */
    private static final double MIN_DELIVERY_RATIO = 0.85;

    private static final double MIN_INCREASE = 0.01;
    private static final double MAX_INCREASE = 0.15;
    private static final int CAUTIOUS_SAMPLES = 25;

    private long baseNanos = Long.MAX_VALUE;
    private long previousInFlightBytes;
    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    /** Samples since the last queue; a new connection starts at the fastest growth. */
    private int clearSamples = CAUTIOUS_SAMPLES + (int) (MAX_INCREASE / MIN_INCREASE);

    /** Takes a sample, {@code elapsedNanos} after the previous one, and returns the rate in bytes per second. */
    public long updateRate(long elapsedNanos, long smoothedRoundTripNanos, long inFlightBytes) {
        recordRoundTrip(smoothedRoundTripNanos);
        long limitNanos = baseNanos + Math.max(MIN_TARGET_NANOS, baseNanos);
        // The smoothed round trip lags. The bytes in flight do not, so they show a queue first, and its end too.
        boolean windowFull = inFlightBytes > Math.max(MIN_WINDOW_BYTES, bytesPerSecond * limitNanos / 1e9);
        // The kernel sends in bursts, so a full window counts only once the round trip has begun to rise as well.
        boolean queued = (windowFull && smoothedRoundTripNanos > (baseNanos + limitNanos) / 2)
                || (smoothedRoundTripNanos > 2 * limitNanos && inFlightBytes > 4 * MIN_WINDOW_BYTES);
        if (queued) {
            clearSamples = 0;
            double drainShare = Math.clamp(
                    (smoothedRoundTripNanos - baseNanos) / (DRAIN_SAMPLES * getSampleNanos()),
                    MIN_DRAIN_SHARE,
                    MAX_DRAIN_SHARE);
            // What was sent and did not add to the bytes in flight has been delivered.
            double deliveryRate =
                    bytesPerSecond - (inFlightBytes - previousInFlightBytes) * 1e9 / Math.max(1, elapsedNanos);
            bytesPerSecond = Math.min(
                    bytesPerSecond, (1 - drainShare) * Math.max(MIN_DELIVERY_RATIO * bytesPerSecond, deliveryRate));
        } else if (smoothedRoundTripNanos <= limitNanos || inFlightBytes <= MIN_WINDOW_BYTES) {
            // The rate stays near the one at which the queue formed, and grows faster once that is evidently too low.
            double increase = MIN_INCREASE * Math.max(1, ++clearSamples - CAUTIOUS_SAMPLES);
            bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * (1 + Math.min(MAX_INCREASE, increase)));
        }
        previousInFlightBytes = inFlightBytes;
        return getBytesPerSecond();
    }

    /** Returns how long to wait for the next sample while data is being sent. */
    public long getSampleNanos() {
        return Math.clamp(baseNanos, MIN_SAMPLE_NANOS, MAX_SAMPLE_NANOS);
    }

    public long getBytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** Records a round trip without changing the rate; the shortest one counts as that of an empty queue. */
    public void recordRoundTrip(long roundTripNanos) {
        baseNanos = Math.min(baseNanos, roundTripNanos);
    }
}
