package com.dinvale.modelpool.api;

/** Why a request got no result, with the status codes that carry it. */
public enum Reason {
    QUOTA_EXCEEDED(Outcome.OVERLOAD, 8, 429),
    NO_CAPACITY(Outcome.OVERLOAD, 8, 429),
    MODEL_LOADING(Outcome.OVERLOAD, 8, 429),
    POLICY_STALE(Outcome.OVERLOAD, 14, 503),
    DRAINING(Outcome.OVERLOAD, 14, 503),
    DEADLINE(Outcome.FALLBACK, 4, 504),
    WORKER_LOST(Outcome.FALLBACK, 4, 504),
    MODEL_FAILED(Outcome.FALLBACK, 4, 504),
    DIGEST_REVOKED(Outcome.FALLBACK, 4, 504),
    DEPENDENCY_FAILED(Outcome.FALLBACK, 4, 504),
    UNKNOWN_MODEL(Outcome.INVALID, 5, 404),
    BAD_REQUEST(Outcome.INVALID, 3, 400),
    TOO_LARGE(Outcome.INVALID, 11, 413),
    UNAUTHENTICATED(Outcome.INVALID, 16, 401),
    FORBIDDEN(Outcome.INVALID, 7, 403);

    private final Outcome outcome;
    private final int grpcStatus;
    private final int httpStatus;

    Reason(Outcome outcome, int grpcStatus, int httpStatus) {
        this.outcome = outcome;
        this.grpcStatus = grpcStatus;
        this.httpStatus = httpStatus;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    public int getGrpcStatus() {
        return grpcStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }
}
