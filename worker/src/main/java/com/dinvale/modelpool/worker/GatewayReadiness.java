package com.dinvale.modelpool.worker;

/**
 * Decides when the gateways can route to a worker that has just started. A rolling update waits for this before it stops
 * the next worker. The answer stays true once it has been. Confined to the worker's loop.
 */
final class GatewayReadiness {
    /** A gateway that is up dials at least twice in this time, in a pool of any size; the others are not waited for. */
    static final long MAJORITY_TIMEOUT_NANOS = 10_000_000_000L;

    private final long startNanos;
    private int linkCount;
    private boolean reachable;

    GatewayReadiness(long startNanos) {
        this.startNanos = startNanos;
    }

    void onLinkOpened() {
        linkCount++;
    }

    void onLinkClosed() {
        linkCount--;
    }

    /** {@code gatewayCount} is the number of registered gateways. */
    boolean isReachable(int gatewayCount, long nowNanos) {
        reachable = reachable
                || linkCount >= gatewayCount
                || (2 * linkCount > gatewayCount && nowNanos - startNanos >= MAJORITY_TIMEOUT_NANOS);
        return reachable;
    }
}
