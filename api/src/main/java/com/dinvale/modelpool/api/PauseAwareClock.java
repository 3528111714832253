package com.dinvale.modelpool.api;

import java.util.function.LongSupplier;

/**
 * The clock of failure detectors, which stands still while its thread does not run. A peer's silence therefore counts
 * only for time in which its messages could have been read. Leases and deadlines must use the real clock.
 *
 * <p>It advances by at most two periods between readings, so its owner must read it every {@code periodNanos} while it
 * measures something. A timeout should span several periods. An owner without periodic checks uses {@link PauseAwareScheduler}.
 */
public final class PauseAwareClock {
    private final LongSupplier realClock;
    private final long maxStepNanos;
    private long lastRealNanos;
    private long pausedNanos;

    public PauseAwareClock(LongSupplier realClock, long periodNanos) {
        this.realClock = realClock;
        maxStepNanos = 2 * periodNanos;
        lastRealNanos = realClock.getAsLong();
    }

    public long getNanos() {
        long realNanos = realClock.getAsLong();
        pausedNanos += Math.max(0, realNanos - lastRealNanos - maxStepNanos);
        lastRealNanos = realNanos;
        return realNanos - pausedNanos;
    }

    /** Returns how far the clock has advanced since its previous reading, for an owner that counts timeouts down. */
    public long takeElapsedNanos() {
        long previousNanos = lastRealNanos - pausedNanos;
        return getNanos() - previousNanos;
    }

    /** Returns the total time for which the clock has stood still, including a pause that has only just ended. */
    public long getPausedNanos() {
        long _ = getNanos();
        return pausedNanos;
    }
}
