package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;

/** An exponential delay after failures. Failures of attempts that were started together count once. */
final class Backoff {
    private int failureCount;
    private long delayNanos;
    private long lastFailureNanos;
    private long retryNanos;

    /** The first {@code toleratedCount} failures cause no delay. */
    void recordFailure(int toleratedCount, long nowNanos) {
        if (isExpired(nowNanos)) {
            failureCount = 0;
            delayNanos = 0;
        }
        lastFailureNanos = nowNanos;
        if (++failureCount > toleratedCount && !isWaiting(nowNanos)) {
            delayNanos = Math.clamp(2 * delayNanos, LOADS.minBackoffNanos(), LOADS.maxBackoffNanos());
            retryNanos = nowNanos + delayNanos;
        }
    }

    boolean isExpired(long nowNanos) {
        return nowNanos - lastFailureNanos > LOADS.failureExpiryNanos();
    }

    /** Returns whether the recent failures exceed the tolerated count. */
    boolean isActive(long nowNanos) {
        return delayNanos > 0 && !isExpired(nowNanos);
    }

    boolean isWaiting(long nowNanos) {
        return delayNanos > 0 && nowNanos - retryNanos < 0;
    }
}
