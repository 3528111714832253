package com.dinvale.modelpool.core.quota;

/**
 * The thresholds of the quota protocol. The bound on admissions depends only on the first two, on which all gateways must
 * agree; journal/quota-simplification.md has the gain of each other one.
 *
 * @param loanNanos an aggregator uses a borrowed share for this long after a heartbeat that the lender has echoed
 * @param tokenNanos a granted token can be spent for this long after it was requested
 * @param tickNanos the period of heartbeats; twice this without one is a stall
 * @param contactNanos a peer that is silent for this long is not asked for anything
 * @param waitTimeoutNanos the longest wait for a token, so that a refusal is quick even if the aggregator has died
 * @param electionNanos a candidate that has no answer after this time and two round trips elects itself
 * @param requestIntervalPerPeerNanos spaces one gateway's token requests, which bounds an aggregator's total load
 * @param recoveryNanos a pause of this length leaves a backlog; the backlog is read, and peers return, within it too
 * @param demandWindowNanos a peak of demand is remembered for one to two of these, and an unused aggregate for two
 * @param shortFraction a bucket that lacks this fraction of its capacity needs more shares, or has no token to spare
 * @param noiseTokens Poisson traffic far below the rate often takes this many tokens in a row
 * @param minKeptTokens a smaller bucket overflows by chance even in an overload, so it is lent in full
 * @param maxGapIntervals a gap of this many mean intervals ends a burst; Poisson traffic has one in 20,000 requests
 * @param headroomFactor covers the clients of a failed gateway, which move to the others
 * @param backoffFraction of {@code burst / rate}: how long a refused gateway refuses without asking again
 * @param hubCount the gateways of a large pool that watch the others; they are as loaded as in a complete mesh
 */
record QuotaThresholds(
        long loanNanos,
        long tokenNanos,
        long tickNanos,
        long contactNanos,
        long waitTimeoutNanos,
        long electionNanos,
        long requestIntervalPerPeerNanos,
        long recoveryNanos,
        long demandWindowNanos,
        double shortFraction,
        double noiseTokens,
        double minKeptTokens,
        double maxGapIntervals,
        double headroomFactor,
        double backoffFraction,
        int hubCount) {
    private static final long MILLISECOND = 1_000_000;

    /** The drift of two clocks that the bound tolerates. */
    static final double DRIFT_FACTOR = 1.03;

    static final QuotaThresholds THRESHOLDS = new QuotaThresholds(
            /* loanNanos= */ 650 * MILLISECOND,
            /* tokenNanos= */ 250 * MILLISECOND,
            /* tickNanos= */ 100 * MILLISECOND,
            /* contactNanos= */ 400 * MILLISECOND,
            /* waitTimeoutNanos= */ 60 * MILLISECOND,
            /* electionNanos= */ 10 * MILLISECOND,
            /* requestIntervalPerPeerNanos= */ MILLISECOND / 4,
            /* recoveryNanos= */ 1000 * MILLISECOND,
            /* demandWindowNanos= */ 5000 * MILLISECOND,
            /* shortFraction= */ 0.25,
            /* noiseTokens= */ 5,
            /* minKeptTokens= */ 8,
            /* maxGapIntervals= */ 10,
            /* headroomFactor= */ 1.5,
            /* backoffFraction= */ 0.125,
            /* hubCount= */ 4);

    /** Outlasts a granted token. */
    long getEscrowNanos() {
        return (long) (tokenNanos * DRIFT_FACTOR);
    }

    /** Outlasts a loan and the tokens that were granted from it. */
    long getReclaimNanos() {
        return (long) ((loanNanos + tokenNanos) * DRIFT_FACTOR);
    }
}
