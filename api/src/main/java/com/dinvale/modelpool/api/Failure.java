package com.dinvale.modelpool.api;

/**
 * A terminal reply other than a result.
 *
 * @param message starts with the reason, and names the model and the limit
 * @param fallback the model's fallback; empty if it names none or the outcome is invalid
 * @param retryAfterMillis the pushback of an overload, jitter included; otherwise 0
 * @param degraded whether the gateway is cut off or recovering, so that another one may serve the request
 */
public record Failure(Reason reason, String message, String fallback, int retryAfterMillis, boolean degraded) {
    /** Creates the reply of a gateway that is not degraded. */
    public Failure(Reason reason, String message, String fallback, int retryAfterMillis) {
        this(reason, message, fallback, retryAfterMillis, false);
    }

    /** Returns this reply with {@code detail} at the end of its message. */
    public Failure withDetail(String detail) {
        return new Failure(reason, message + detail, fallback, retryAfterMillis, degraded);
    }

    /** Creates the reply to a request that is itself wrong. */
    public static Failure createInvalid(Reason reason, String detail) {
        return new Failure(reason, reason + ": " + detail, "", 0);
    }
}
