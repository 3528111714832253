package com.dinvale.modelpool.core.routing.admission;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;

/** Limits a model's attempts after several in a row have run until their deadline with too little CPU time. */
final class ConcurrencyLimit {
    private int consecutiveTimeoutCount;
    private double limit;
    private long expiryNanos;

    void recordTimeout(int inFlightCount, long nowNanos) {
        if (++consecutiveTimeoutCount == THRESHOLDS.maxConsecutiveFailures()) {
            limit = Math.max(2, inFlightCount / 2.0);
            expiryNanos = nowNanos + THRESHOLDS.recheckNanos();
        }
    }

    void recordResult() {
        consecutiveTimeoutCount = 0;
        limit += 0.1 / Math.max(1, limit);
    }

    boolean admitRequest(int inFlightCount, long nowNanos) {
        boolean admitted = nowNanos - expiryNanos >= 0 || inFlightCount < limit;
        expiryNanos = admitted ? expiryNanos : nowNanos + THRESHOLDS.recheckNanos();
        return admitted;
    }
}
