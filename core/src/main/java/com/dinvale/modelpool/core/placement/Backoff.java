package com.dinvale.modelpool.core.placement;

/** An exponential delay after failures. Failures of attempts that were started together count once. */
final class Backoff {
    private static final long FIRST_DELAY_NANOS = 500_000_000;
    private static final long MAX_DELAY_NANOS = 16_000_000_000L;
    private static final long EXPIRY_NANOS = 60_000_000_000L;

    private final int toleratedCount;
    private int failureCount;
    private long delayNanos;
    private long lastFailureNanos;
    private long retryNanos;

    /** The first {@code toleratedCount} failures cause no delay. */
    Backoff(int toleratedCount) {
        this.toleratedCount = toleratedCount;
    }

    void recordFailure(long nowNanos) {
        if (isExpired(nowNanos)) {
            reset();
        }
        lastFailureNanos = nowNanos;
        if (++failureCount > toleratedCount && !isWaiting(nowNanos)) {
            delayNanos = Math.clamp(2 * delayNanos, FIRST_DELAY_NANOS, MAX_DELAY_NANOS);
            retryNanos = nowNanos + delayNanos;
        }
    }

    void reset() {
        failureCount = 0;
        delayNanos = 0;
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - lastFailureNanos > EXPIRY_NANOS;
    }

    /** Returns whether the failures exceed the tolerated count. */
    boolean isActive() {
        return delayNanos > 0;
    }

    boolean isWaiting(long nowNanos) {
        return isActive() && nowNanos - retryNanos < 0;
    }
}
