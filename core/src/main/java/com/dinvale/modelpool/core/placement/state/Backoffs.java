package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;

import java.util.HashMap;
import java.util.Map;

/** An exponential delay for each key with recent failures. Failures of attempts that were started together count once. */
public final class Backoffs<K> {
    private record Backoff(int failureCount, long lastFailureNanos, long delayNanos, long retryNanos) {}

    private final Map<K, Backoff> backoffs = new HashMap<>();

    /** Returns whether the recent failures exceed the tolerated count. */
    public boolean isFailing(K key, long nowNanos) {
        Backoff backoff = backoffs.get(key);
        return backoff != null && backoff.delayNanos() > 0 && !isExpired(backoff, nowNanos);
    }

    public boolean isDelayed(K key, long nowNanos) {
        Backoff backoff = backoffs.get(key);
        return backoff != null && nowNanos - backoff.retryNanos() < 0;
    }

    /** The first {@code toleratedCount} failures cause no delay. */
    void recordFailure(K key, int toleratedCount, long nowNanos) {
        backoffs.values().removeIf(backoff -> isExpired(backoff, nowNanos));
        Backoff last = backoffs.getOrDefault(key, new Backoff(0, nowNanos, 0, nowNanos));
        boolean extended = last.failureCount() >= toleratedCount && !isDelayed(key, nowNanos);
        long delayNanos = extended
                ? Math.clamp(2 * last.delayNanos(), LOADS.minBackoffNanos(), LOADS.maxBackoffNanos())
                : last.delayNanos();
        long retryNanos = extended ? nowNanos + delayNanos : last.retryNanos();
        backoffs.put(key, new Backoff(last.failureCount() + 1, nowNanos, delayNanos, retryNanos));
    }

    void clearFailures(K key) {
        backoffs.remove(key);
    }

    private static boolean isExpired(Backoff backoff, long nowNanos) {
        return nowNanos - backoff.lastFailureNanos() > LOADS.failureExpiryNanos();
    }
}
