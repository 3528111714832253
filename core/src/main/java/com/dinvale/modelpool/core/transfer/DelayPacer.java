package com.dinvale.modelpool.core.transfer;

/**
 * Chooses the sending rate of one connection from its queueing delay, so that a transfer fills its link without filling
 * the queue that requests share with it. It needs no link speed. journal/transfer-pacing.md has the measurements.
 *
 * <p>Real networks also have delay that no sender causes. It must not slow a transfer, so delay counts only once it has
 * lasted many round trips, a minimum window grows with the base round trip, and the rate has a floor at a share of the
 * measured throughput.
 *
 * <p>A receiver that is not reading also delays its acknowledgements, and then acknowledges everything at once. No queue
 * drains that fast, so such a stall is recognized when it ends: its decreases are undone, and the next delay must last longer.
 */
public final class DelayPacer {
    public static final long MAX_BYTES_PER_SECOND = Integer.MAX_VALUE;
    private static final double MIN_BYTES_PER_SECOND = 4e6;
    private static final double INITIAL_BYTES_PER_SECOND = 32e6;
    private static final long MIN_SAMPLE_NANOS = 2_000_000;
    private static final long MAX_SAMPLE_NANOS = 100_000_000;

    private static final long MIN_TARGET_NANOS = 1_500_000;
    private static final int TARGET_BASE_ROUND_TRIPS = 4;
    private static final int PERSISTENCE_BASE_ROUND_TRIPS = 24;
    private static final long MIN_WINDOW_BYTES = 16 << 10;
    private static final double MIN_WINDOW_BYTES_PER_BASE_NANO = 0.4;

    /** A stall ends with the bytes in flight falling this many times faster than they were sent. */
    private static final double STALL_DRAIN_RATIO = 2;
    /** The bytes in flight also fall to this share within one sample. */
    private static final double STALL_REMAINDER_SHARE = 0.25;

    /** On a longer path, the required persistence of a delay already exceeds most stalls. */
    private static final long MAX_STALL_BASE_NANOS = 700_000;

    private static final long MAX_STALL_NANOS = 40_000_000;
    private static final double STALL_DECAY = 0.7;

    private static final long THROUGHPUT_WINDOW_NANOS = 200_000_000;
    private static final double THROUGHPUT_DECAY = 0.95;
    private static final double FLOOR_SHARE = 0.6;
    private static final double RECOVERY_SHARE = 0.9;
    private static final double RECOVERY_INCREASE = 0.05;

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
    /** For how long every sample has shown delay. */
    private long delayedNanos;

    private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    /** Samples since the last queue; a new connection starts at the fastest growth. */
    private int clearSamples = CAUTIOUS_SAMPLES + (int) (MAX_INCREASE / MIN_INCREASE);
    /** The highest recent throughput, in bytes per second. */
    private double bestThroughput;

    /** The longest recent stall of the receiver. */
    private long stallNanos;
    /** The values of {@code bytesPerSecond} and {@code clearSamples} before the current delay. */
    private double undoBytesPerSecond;

    private int undoClearSamples;

    private long windowNanos;
    private long windowBytes;

    /** Takes a sample, {@code elapsedNanos} after the previous one, and returns the rate in bytes per second. */
    public long updateRate(long elapsedNanos, long smoothedRoundTripNanos, long inFlightBytes) {
        recordRoundTrip(smoothedRoundTripNanos);
        long growthBytes = inFlightBytes - previousInFlightBytes;
        previousInFlightBytes = inFlightBytes;
        updateThroughput(elapsedNanos, growthBytes);
        if (delayedNanos > 0
                && baseNanos < MAX_STALL_BASE_NANOS
                && -growthBytes > STALL_DRAIN_RATIO * undoBytesPerSecond * elapsedNanos / 1e9
                && inFlightBytes <= STALL_REMAINDER_SHARE * (inFlightBytes - growthBytes)) {
            stallNanos = Math.clamp(delayedNanos + elapsedNanos, stallNanos, MAX_STALL_NANOS);
            delayedNanos = 0;
            bytesPerSecond = undoBytesPerSecond;
            clearSamples = undoClearSamples;
        }

        long limitNanos = baseNanos + Math.max(MIN_TARGET_NANOS, TARGET_BASE_ROUND_TRIPS * baseNanos);
        boolean smallWindow = inFlightBytes <= Math.max(MIN_WINDOW_BYTES, MIN_WINDOW_BYTES_PER_BASE_NANO * baseNanos);
        // The smoothed round trip lags, and the bytes in flight do not. But the kernel sends in bursts, so a full
        // window counts only once the round trip has begun to rise as well.
        boolean windowFull = inFlightBytes > bytesPerSecond * limitNanos / 1e9;
        if (smallWindow || (!windowFull && smoothedRoundTripNanos <= limitNanos)) {
            delayedNanos = 0;
            increaseRate();
            return getBytesPerSecond();
        }
        if (delayedNanos == 0) {
            undoBytesPerSecond = bytesPerSecond;
            undoClearSamples = clearSamples;
        }
        delayedNanos += elapsedNanos;
        clearSamples = Math.min(clearSamples, CAUTIOUS_SAMPLES);
        if (delayedNanos > Math.max(stallNanos, PERSISTENCE_BASE_ROUND_TRIPS * baseNanos)
                && smoothedRoundTripNanos > (windowFull ? (baseNanos + limitNanos) / 2 : 2 * limitNanos)) {
            // What was sent and did not add to the bytes in flight has been delivered.
            decreaseRate(
                    bytesPerSecond - growthBytes * 1e9 / Math.max(1, elapsedNanos), smoothedRoundTripNanos - baseNanos);
        } else if (windowFull) {
            bytesPerSecond = Math.min(bytesPerSecond, Math.max(getFloor(), (1 - MIN_INCREASE) * bytesPerSecond));
        }
        return getBytesPerSecond();
    }

    private void updateThroughput(long elapsedNanos, long growthBytes) {
        windowNanos += elapsedNanos;
        windowBytes -= growthBytes;
        if (windowNanos >= THROUGHPUT_WINDOW_NANOS) {
            bestThroughput = Math.max(
                    THROUGHPUT_DECAY * bestThroughput, Math.min(bytesPerSecond, windowBytes * 1e9 / windowNanos));
            stallNanos = (long) (STALL_DECAY * stallNanos);
            windowNanos = 0;
            windowBytes = 0;
        }
    }

    /** The rate stays near the one at which the queue formed, and grows faster once that is evidently too low. */
    private void increaseRate() {
        double increase = Math.clamp(
                MIN_INCREASE * (++clearSamples - CAUTIOUS_SAMPLES),
                bytesPerSecond < RECOVERY_SHARE * bestThroughput ? RECOVERY_INCREASE : MIN_INCREASE,
                MAX_INCREASE);
        bytesPerSecond = Math.min(MAX_BYTES_PER_SECOND, bytesPerSecond * (1 + increase));
    }

    private void decreaseRate(double deliveryRate, long queueNanos) {
        clearSamples = 0;
        double drainShare =
                Math.clamp(queueNanos / (DRAIN_SAMPLES * getSampleNanos()), MIN_DRAIN_SHARE, MAX_DRAIN_SHARE);
        double drainingRate = (1 - drainShare) * Math.max(MIN_DELIVERY_RATIO * bytesPerSecond, deliveryRate);
        bytesPerSecond = Math.min(bytesPerSecond, Math.max(getFloor(), drainingRate));
    }

    private double getFloor() {
        return Math.max(FLOOR_SHARE * bestThroughput, MIN_BYTES_PER_SECOND);
    }

    /** Returns how long to wait for the next sample while data is being sent. */
    public long getSampleNanos() {
        return Math.clamp(baseNanos, MIN_SAMPLE_NANOS, MAX_SAMPLE_NANOS);
    }

    public long getBytesPerSecond() {
        return (long) bytesPerSecond;
    }

    /** Records bytes that the socket has accepted. */
    public void recordSent(long byteCount) {
        windowBytes += byteCount;
    }

    /** Records a round trip without changing the rate; the shortest one counts as that of an empty queue. */
    public void recordRoundTrip(long roundTripNanos) {
        baseNanos = Math.min(baseNanos, roundTripNanos);
    }
}
