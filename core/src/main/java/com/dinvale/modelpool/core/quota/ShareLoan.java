package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.*;

/**
 * The lender's side of one model: the part of its share that an aggregator may use, which follows the local demand. The
 * lender stops using added units before it offers them, and uses returned units only after the aggregator's acknowledgement.
 */
final class ShareLoan {
    static final int WHOLE_UNITS = 1024;

    /** Smaller changes are not worth their messages. */
    static final int STEP_UNITS = WHOLE_UNITS / 16;

    final PeerSession aggregator;
    final TokenBorrower borrower;
    private final PeerGroup peers;
    private final ModelShare share;
    private final TokenBucket bucket;
    private ShareRequest request;

    /** The most that the aggregator may be using. */
    private int lentUnits;

    private int offeredUnits;
    private long offerId;
    private boolean confirmed;

    ShareLoan(PeerGroup peers, ModelShare share, PeerSession aggregator, ShareRequest request, long nowNanos) {
        this.peers = peers;
        this.share = share;
        this.aggregator = aggregator;
        this.request = request;
        bucket = share.bucket;
        borrower = new TokenBorrower(peers, share, aggregator);
        setLentUnits(0, nowNanos);
    }

    boolean belongsTo(PeerSession peer, long aggregateId) {
        return aggregator.equals(peer) && request.getAggregateId() == aggregateId;
    }

    /** Whether the aggregator holds nothing of this gateway's share, so that another can replace it at once. */
    boolean isEmpty() {
        return lentUnits == 0;
    }

    private void setLentUnits(int units, long nowNanos) {
        lentUnits = units;
        share.setLentFraction((double) units / WHOLE_UNITS, nowNanos);
    }

    void onRequest(ShareRequest newRequest, long nowNanos) {
        boolean firstAnswer = offerId == 0 || newRequest.getRound() != request.getRound();
        request = newRequest;
        offerUnits(computeUnits(nowNanos), firstAnswer, nowNanos);
    }

    void onAck(ShareAck ack, long nowNanos) {
        if (ack.getClosed() || ack.getOfferId() == offerId) {
            int returnedUnits = lentUnits - (ack.getClosed() ? 0 : offeredUnits);
            setLentUnits(lentUnits - returnedUnits, nowNanos);
            confirmed = true;
            share.addLoanTokens(
                    Math.min(ack.getTokens(), share.getOwnCapacity() * returnedUnits / WHOLE_UNITS), nowNanos);
        }
    }

    /** Follows the demand, and repeats an offer that has no acknowledgement. */
    void adjustLoan(long nowNanos) {
        if (!aggregator.isInContact(nowNanos)) {
            return;
        }
        int units = computeUnits(nowNanos);
        if (Math.abs(units - offeredUnits) >= STEP_UNITS || (units != offeredUnits && units % WHOLE_UNITS == 0)) {
            offerUnits(units, false, nowNanos);
        } else if (!confirmed) {
            repeatOffer();
        }
    }

    void repeatOffer() {
        sendOffer(0);
    }

    private void offerUnits(int units, boolean firstAnswer, long nowNanos) {
        if (units != offeredUnits || offerId == 0) {
            offerId = peers.createId();
        }
        offeredUnits = units;
        confirmed = firstAnswer && units >= lentUnits;
        double tokens = 0;
        if (units > lentUnits) {
            tokens = Math.max(0, bucket.getTokens(nowNanos)) * (units - lentUnits) / (WHOLE_UNITS - lentUnits);
            bucket.addTokens(-tokens, nowNanos);
            setLentUnits(units, nowNanos);
        }
        sendOffer(tokens);
    }

    private void sendOffer(double tokens) {
        share.sendEntry(
                aggregator,
                QuotaEntry.newBuilder()
                        .setShareOffer(ShareTransfer.newBuilder()
                                .setAggregateId(request.getAggregateId())
                                .setRound(request.getRound())
                                .setOfferId(offerId)
                                .setUnits(offeredUnits)
                                .setNeedsAck(!confirmed)
                                .setTokens(tokens)));
    }

    private int computeUnits(long nowNanos) {
        double keptCapacity = computeKeptCapacity(nowNanos);
        double keptFraction =
                keptCapacity < 1 || share.getOwnCapacity() < 1 ? 0 : keptCapacity / share.getOwnCapacity();
        return Math.clamp((long) ((1 - keptFraction) * WHOLE_UNITS), 0, Math.min(request.getMaxUnits(), WHOLE_UNITS));
    }

    /** Under high pressure, only a large and steady demand is sure to spend what is kept for it. */
    private double computeKeptCapacity(long nowNanos) {
        DemandMeter demand = share.localDemand;
        if (request.getPressureValue() < QuotaPressure.QUOTA_PRESSURE_HIGH_VALUE) {
            return demand.getCapacityWithHeadroom(nowNanos);
        }
        double level = demand.getLevel(nowNanos);
        if (!share.isCritical() && aggregator.isUnreliable(nowNanos)) {
            // Tokens may not come back in time, and requests arrive in clumps.
            double steadyLevel = THRESHOLDS.headroomFactor() * demand.getMeanLevel(nowNanos) + (canWait() ? 0 : 1);
            return Math.max(level, Math.min(demand.getPeak(nowNanos), steadyLevel));
        }
        if (Math.min(level / 2, share.getOwnCapacity()) >= THRESHOLDS.minKeptTokens()
                && !(canWait() && demand.hasBurstEnded(nowNanos))) {
            return level;
        }
        return canWait() ? 0 : demand.getPeak(nowNanos);
    }

    /** Whether a request without a token can wait for the aggregator's reply. A critical one does not need to. */
    private boolean canWait() {
        return share.isCritical() || 2 * aggregator.roundTripNanos <= THRESHOLDS.waitTimeoutNanos();
    }

    /** If requests cannot wait, tokens are fetched while the local bucket still covers the time that they take. */
    boolean shouldPrefetch(long nowNanos) {
        double tokens = bucket.getTokens(nowNanos);
        return canWait() ? tokens < 1 && borrower.isOverloaded(nowNanos) : tokens < 1 + bucket.getCapacity() / 2;
    }
}
