package com.dinvale.modelpool.core.quota;

/** The result of {@link QuotaManager#acquireToken}. */
public interface TokenCallback {
    void onTokenGranted();

    /** {@code retryAfterNanos} estimates when a token will be available, without jitter. */
    void onTokenDenied(long retryAfterNanos);
}
