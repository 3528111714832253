package com.dinvale.modelpool.core.placement;

/** Infers an outage of the artifact store from the fetches of digests that no worker has on disk. */
final class StoreHealth {
    /** One failing digest may only be missing. */
    private static final int MIN_FAILED_DIGESTS = 2;

    /** Longer than a fetch's timeout plus the longest {@link Backoff}. */
    private static final long EXPIRY_NANOS = 30_000_000_000L;

    private int failedDigestCount;
    private long lastFailureNanos;

    void recordSuccess() {
        failedDigestCount = 0;
    }

    /** {@code repeated} says that the digest has failed before. */
    void recordFailure(boolean repeated, long nowNanos) {
        failedDigestCount = (nowNanos - lastFailureNanos < EXPIRY_NANOS ? failedDigestCount : 0) + (repeated ? 0 : 1);
        lastFailureNanos = nowNanos;
    }

    boolean isDown(long nowNanos) {
        return failedDigestCount >= MIN_FAILED_DIGESTS && nowNanos - lastFailureNanos < EXPIRY_NANOS;
    }
}
