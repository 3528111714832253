package com.dinvale.modelpool.core.quota;

/** The durations on which the gateways' quota managers agree. */
final class QuotaTiming {
    /** An aggregator uses a borrowed share for this long after a heartbeat that the lender has echoed. */
    static final long LOAN_NANOS = 650_000_000;

    /** A granted token can be spent for this long after it was requested. */
    static final long TOKEN_NANOS = 250_000_000;

    /** Outlasts a granted token, with 3% for the drift of two clocks. */
    static final long ESCROW_NANOS = TOKEN_NANOS * 103 / 100;

    /** Outlasts a loan and the tokens that were granted from it, with 3% for the drift of two clocks. */
    static final long RECLAIM_NANOS = (LOAN_NANOS + TOKEN_NANOS) * 103 / 100;

    /** A peer that is silent for this long is not asked for anything. */
    static final long CONTACT_NANOS = 400_000_000;

    /** Beyond this round trip, a request that waits for a token may time out, so tokens should arrive ahead of it. */
    static final long DISTANT_ROUND_TRIP_NANOS = 20_000_000;

    /** A refusal must be quick, also when the aggregator has died or stalls. */
    static final long WAIT_TIMEOUT_NANOS = 60_000_000;

    private QuotaTiming() {}
}
