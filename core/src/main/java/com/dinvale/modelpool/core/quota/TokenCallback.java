package com.dinvale.modelpool.core.quota;

/** The result of {@link QuotaManager#acquireToken}. */
public interface TokenCallback {
    /** Returns the part of the quota's burst that the request must leave to requests that go before it. */
    default double getReserveFraction() {
        return 0;
    }

    /** Whether the request gets only what is spare. Otherwise its reserve matters only when the quota shrinks. */
    default boolean isYielding() {
        return false;
    }

    void onTokenGranted();

    /**
     * Admits a critical request although no token is known to cover it, because this gateway cannot reach the others'
     * shares. The request may use only the model's own exclusive slots.
     */
    void onQuotaOverdrawn();

    /** {@code retryAfterNanos} estimates when a token will be available, without jitter. */
    void onTokenDenied(long retryAfterNanos);
}
