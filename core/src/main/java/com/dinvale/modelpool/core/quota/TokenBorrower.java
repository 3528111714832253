package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.QuotaEntry;
import com.dinvale.modelpool.api.proto.TokenReply;
import com.dinvale.modelpool.api.proto.TokenRequest;

/** A lender's token requests to one aggregator, of which one is in flight at a time, and the tokens that it holds. */
final class TokenBorrower {
    /** A reserve varies a little from one request to the next, and so does a bucket that is held at it. */
    private static final double RESERVE_TOLERANCE = 0.9;

    private final PeerGroup peers;
    private final ModelShare share;
    private final PeerSession aggregator;

    /** 0 if no request is in flight. */
    private long requestId;

    private long requestNanos;
    private int tokenCount;
    private long tokenExpiryNanos;

    /** Whether the aggregator has tokens in escrow for this gateway. */
    private boolean unsettled;

    /** Requests since {@link #requestNanos} that would have used a prefetched token. */
    private int prefetchDemandCount;

    /** The same for the requests that must leave a reserve, and the smallest of their reserves. */
    private int spareDemandCount;

    private double demandedReserve;

    /** The reserve that the last request for spare tokens has left at the aggregator. */
    private double grantedReserve;

    /** Of the aggregator's bucket, at its last reply. */
    private double fillFraction = 1;

    private long fillExpiryNanos;
    private long emptyUntilNanos;
    private long overloadedUntilNanos;

    /** When the aggregator will have repaid its debt, under the quota of {@link #debtPolicy}. */
    private long debtUntilNanos;

    private ModelPolicy debtPolicy;

    TokenBorrower(PeerGroup peers, ModelShare share, PeerSession aggregator) {
        this.peers = peers;
        this.share = share;
        this.aggregator = aggregator;
        debtPolicy = share.getPolicy();
    }

    /** Spends one of the granted tokens, unless none is left or they have expired. */
    boolean takeToken(long nowNanos) {
        boolean available = tokenCount > 0 && nowNanos < tokenExpiryNanos;
        tokenCount -= available ? 1 : 0;
        return available;
    }

    void countPrefetchDemand() {
        prefetchDemandCount++;
    }

    /** Whether the aggregator has just had little more than the reserve. */
    boolean isReserveReached(double reserveFraction, long nowNanos) {
        if (hasCurrentFill(nowNanos)) {
            return reserveFraction > fillFraction * RESERVE_TOLERANCE;
        }
        // A critical request cannot wait for the aggregator, whose bucket has filled at most at the quota's rate.
        return share.isCritical()
                && reserveFraction
                        > fillFraction + (double) (nowNanos - fillExpiryNanos) / (double) share.getRefillNanos();
    }

    /** An aggregator that does not answer has no more tokens than at its last reply. */
    private boolean hasCurrentFill(long nowNanos) {
        return nowNanos < fillExpiryNanos || requestId != 0;
    }

    /** Counts the demand, and spends a granted token unless that was meant for a request with a smaller reserve. */
    boolean takeSpareToken(double reserveFraction, long nowNanos) {
        demandedReserve = spareDemandCount++ == 0 ? reserveFraction : Math.min(demandedReserve, reserveFraction);
        return reserveFraction * RESERVE_TOLERANCE <= grantedReserve && takeToken(nowNanos);
    }

    /** Spare tokens accrue in the aggregator's bucket meanwhile, and leave it capacity. */
    private long getSpareIntervalNanos() {
        return Math.max(getIntervalNanos(), Math.min(THRESHOLDS.tickNanos(), (long)
                (THRESHOLDS.backoffFraction() * share.getRefillNanos())));
    }

    /** Whether the aggregator has said that it has no token. */
    boolean isQuotaExhausted(long nowNanos) {
        return nowNanos < emptyUntilNanos || isOverloaded(nowNanos) || getRepaymentNanos(nowNanos) > 0;
    }

    /** Returns how long the aggregator of a critical model remains in debt. */
    long getRepaymentNanos(long nowNanos) {
        return share.isCritical() && share.hasSameQuota(debtPolicy) ? Math.max(0, debtUntilNanos - nowNanos) : 0;
    }

    /** Whether the aggregator has just refused tokens. Until the next request can be answered, nothing waits and tokens are prefetched. */
    boolean isOverloaded(long nowNanos) {
        return nowNanos < overloadedUntilNanos;
    }

    /** Whether a request has had no reply for {@code timeoutNanos} beyond the round trip. */
    boolean isReplyOverdue(long timeoutNanos, long nowNanos) {
        return requestId != 0 && nowNanos - requestNanos >= timeoutNanos + aggregator.roundTripNanos;
    }

    private long getIntervalNanos() {
        return THRESHOLDS.requestIntervalPerPeerNanos() * (peers.sessions.size() + peers.idleIds.size());
    }

    /** Returns the time from one request to the next, if the aggregator answers. */
    long getCycleNanos() {
        return getIntervalNanos() + aggregator.roundTripNanos;
    }

    /** Returns when {@link #sendRequest} is next due, or {@link Long#MAX_VALUE} if there is nothing to send. */
    long getRequestDueNanos(boolean needsTokens) {
        if (!needsTokens && !unsettled && prefetchDemandCount + spareDemandCount == 0) {
            return Long.MAX_VALUE;
        }
        if (requestId != 0) {
            return requestNanos + THRESHOLDS.tokenNanos() + 2 * aggregator.roundTripNanos;
        }
        if (!needsTokens && prefetchDemandCount == 0 && spareDemandCount > 0) {
            return requestNanos + getSpareIntervalNanos();
        }
        return Math.max(requestNanos + getIntervalNanos(), needsTokens || unsettled ? 0 : emptyUntilNanos);
    }

    /** Without demand, only reports the granted tokens as spent or returns them, which needs no reply. */
    void sendRequest(int waitingCount, double waitingReserveFraction, int debtCount, long nowNanos) {
        TokenRequest.Builder request = TokenRequest.newBuilder();
        fillFraction = hasCurrentFill(nowNanos) ? fillFraction : 1;
        if (prefetchDemandCount + spareDemandCount == 0 || nowNanos >= tokenExpiryNanos) {
            request.setRefundCount(tokenCount);
            tokenCount = 0;
        }
        unsettled = tokenCount > 0;
        requestId = waitingCount + debtCount + prefetchDemandCount + spareDemandCount > 0 ? peers.createId() : 0;
        requestNanos = requestId == 0 ? requestNanos : nowNanos;
        // Prefetched tokens must last from this request until the reply to the next.
        request.setRequestId(requestId)
                .setWaitingCount(waitingCount)
                .setWaitingReserveFraction(waitingReserveFraction)
                .setDebtCount(debtCount)
                .setHeldCount(tokenCount)
                .setPrefetchCount(Math.max(0, 2 * prefetchDemandCount - tokenCount));
        if (spareDemandCount > 0) {
            request.setSpareCount(Math.max(0, 2 * spareDemandCount - tokenCount))
                    .setReserveFraction(demandedReserve);
            grantedReserve = demandedReserve;
        }
        prefetchDemandCount = 0;
        spareDemandCount = 0;
        share.sendEntry(aggregator, QuotaEntry.newBuilder().setTokenRequest(request));
    }

    /** Returns whether {@code reply} answers the request in flight. */
    boolean acceptReply(TokenReply reply, long nowNanos) {
        if (requestId == 0 || reply.getRequestId() != requestId) {
            return false;
        }
        requestId = 0;
        tokenCount = Math.max(0, tokenCount - reply.getExpiredCount()) + reply.getGrantedCount();
        tokenExpiryNanos = requestNanos + THRESHOLDS.tokenNanos();
        unsettled |= reply.getGrantedCount() > 0;
        emptyUntilNanos = requestNanos + Math.min(reply.getEmptyNanos(), THRESHOLDS.tickNanos());
        debtUntilNanos = requestNanos + reply.getEmptyNanos();
        debtPolicy = share.getPolicy();
        fillFraction = 1 - reply.getDeficitFraction();
        fillExpiryNanos = nowNanos + 2 * (getSpareIntervalNanos() + aggregator.roundTripNanos);
        overloadedUntilNanos = reply.getOverloaded() ? Math.max(nowNanos, emptyUntilNanos) + 2 * getCycleNanos() : 0;
        return true;
    }
}
