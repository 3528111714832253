package com.dinvale.modelpool.core.quota;

import java.util.HashSet;
import java.util.Set;

/** Tells an aggregator when refusals are so frequent and sustained that a request should not wait for a token. */
final class OverloadDetector {
    private static final long WINDOW_NANOS = 100_000_000;
    private static final int SUSTAINED_WINDOW_COUNT = 10;

    /** A window with this many refusals per grant counts as this many windows. One burst spans at most two. */
    private static final int FLOOD_FACTOR = 4;

    private static final int MIN_REFUSALS_PER_WINDOW = 20;

    private final TokenBucket bucket;
    private final Set<String> windowRequesterIds = new HashSet<>();
    private long windowIndex;
    private long windowGrantCount;
    private long windowRefusalCount;
    private int requesterCount = 1;
    private int overloadedWindowCount;

    OverloadDetector(TokenBucket bucket) {
        this.bucket = bucket;
    }

    boolean isOverloaded() {
        return overloadedWindowCount >= SUSTAINED_WINDOW_COUNT;
    }

    /** Returns the number of gateways with demand in the previous window, at least 1. */
    int getRequesterCount() {
        return requesterCount;
    }

    void recordDecisions(String gatewayId, int grantedCount, int refusedCount, long nowNanos) {
        long index = nowNanos / WINDOW_NANOS;
        if (index != windowIndex) {
            boolean overloaded = index == windowIndex + 1
                    && bucket.getTokens(nowNanos) < 1 + bucket.getCapacity() / 2
                    && windowRefusalCount >= Math.max(MIN_REFUSALS_PER_WINDOW, windowGrantCount / 2);
            int weight = windowRefusalCount >= FLOOD_FACTOR * Math.max(MIN_REFUSALS_PER_WINDOW, windowGrantCount)
                    ? FLOOD_FACTOR
                    : 1;
            overloadedWindowCount = overloaded ? Math.min(SUSTAINED_WINDOW_COUNT, overloadedWindowCount + weight) : 0;
            requesterCount = Math.max(1, windowRequesterIds.size());
            windowIndex = index;
            windowGrantCount = 0;
            windowRefusalCount = 0;
            windowRequesterIds.clear();
        }
        windowRequesterIds.add(gatewayId);
        windowGrantCount += grantedCount;
        windowRefusalCount += refusedCount;
    }
}
