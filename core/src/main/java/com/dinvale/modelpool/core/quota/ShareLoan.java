package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.*;

/**
 * The lender's side of one model: the part of its share that an aggregator may use, which follows the local demand. The
 * lender stops using added units before it offers them, and uses returned units only after the aggregator's receipt.
 */
final class ShareLoan {
    static final int WHOLE_UNITS = 1024;

    /** Smaller changes are not worth their messages. */
    private static final int MIN_CHANGE_UNITS = WHOLE_UNITS / 16;

    /** A smaller bucket overflows by chance, even if the demand exceeds its rate. */
    private static final double MIN_KEPT_CAPACITY = 8;

    final PeerSession aggregator;
    private final QuotaManager manager;
    private final ModelQuota model;
    private final TokenBucket bucket;
    private ShareRequest request;

    /** The most that the aggregator may be using. */
    private int lentUnits;

    private int offeredUnits;
    private long offerId;
    private boolean confirmed;

    ShareLoan(
            QuotaManager manager, ModelQuota model, TokenBucket bucket, PeerSession aggregator, ShareRequest request) {
        this.manager = manager;
        this.model = model;
        this.bucket = bucket;
        this.aggregator = aggregator;
        this.request = request;
    }

    long getAggregateId() {
        return request.getAggregateId();
    }

    double getLentFraction() {
        return (double) lentUnits / WHOLE_UNITS;
    }

    void onRequest(ShareRequest newRequest, long nowNanos) {
        boolean firstAnswer = offerId == 0 || newRequest.getRound() != request.getRound();
        request = newRequest;
        offerUnits(computeUnits(nowNanos), firstAnswer, nowNanos);
    }

    void onReceipt(ShareReceipt receipt, long nowNanos) {
        if (receipt.getClosed() || receipt.getOfferId() == offerId) {
            int returnedUnits = lentUnits - (receipt.getClosed() ? 0 : offeredUnits);
            lentUnits -= returnedUnits;
            confirmed = true;
            model.updateShare(nowNanos);
            bucket.addTokens(Math.min(receipt.getTokens(), getShareCapacity() * returnedUnits / WHOLE_UNITS), nowNanos);
        }
    }

    /** Follows the demand, and repeats an offer that has no receipt. */
    void adjustLoan(long nowNanos) {
        if (!aggregator.isInContact(nowNanos)) {
            return;
        }
        int units = computeUnits(nowNanos);
        if (Math.abs(units - offeredUnits) >= MIN_CHANGE_UNITS || (units != offeredUnits && units % WHOLE_UNITS == 0)) {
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
            offerId = manager.createId();
        }
        offeredUnits = units;
        confirmed = firstAnswer && units >= lentUnits;
        double tokens = 0;
        if (units > lentUnits) {
            tokens = Math.max(0, bucket.getTokens(nowNanos)) * (units - lentUnits) / (WHOLE_UNITS - lentUnits);
            bucket.addTokens(-tokens, nowNanos);
            lentUnits = units;
            model.updateShare(nowNanos);
        }
        sendOffer(tokens);
    }

    private void sendOffer(double tokens) {
        model.sendEntry(
                aggregator,
                QuotaEntry.newBuilder()
                        .setShareOffer(ShareTransfer.newBuilder()
                                .setAggregateId(request.getAggregateId())
                                .setRound(request.getRound())
                                .setOfferId(offerId)
                                .setUnits(offeredUnits)
                                .setNeedsReceipt(!confirmed)
                                .setTokens(tokens)));
    }

    private int computeUnits(long nowNanos) {
        double keptCapacity = computeKeptCapacity(nowNanos);
        double keptFraction = keptCapacity < 1 || getShareCapacity() < 1 ? 0 : keptCapacity / getShareCapacity();
        return Math.clamp((long) ((1 - keptFraction) * WHOLE_UNITS), 0, Math.min(request.getMaxUnits(), WHOLE_UNITS));
    }

    private double computeKeptCapacity(long nowNanos) {
        DemandMeter demand = model.getLocalDemand();
        double minimum = demand.getMinimum(nowNanos);
        double level = demand.getLevel(nowNanos);
        return switch (request.getPressure()) {
            // The level lags behind a demand that has just begun.
            case QUOTA_PRESSURE_MEDIUM -> Math.max(demand.getPeak(nowNanos), level > 2 * minimum ? 2 * level : 0);
            case QUOTA_PRESSURE_HIGH -> {
                // The next burst may come to another gateway. A large pool does not change loans for a short gap.
                if (canWait() && !manager.isLargePool() && demand.hasBurstEnded(nowNanos)) {
                    yield 0;
                }
                if (hasCostlyTokens() && Math.min(level / 2, getShareCapacity()) >= MIN_KEPT_CAPACITY) {
                    yield level;
                }
                yield canWait() ? 0 : demand.getPeak(nowNanos);
            }
            case QUOTA_PRESSURE_DEPLETED -> {
                boolean mayOverflow = !hasCostlyTokens()
                        && (bucket.getTokens(nowNanos) > bucket.getCapacity() / 2
                                || minimum < demand.getPeak(nowNanos) / 2);
                yield canWait() && (Math.min(minimum, getShareCapacity()) < MIN_KEPT_CAPACITY || mayOverflow)
                        ? 0
                        : minimum;
            }
            default -> demand.getCapacityWithHeadroom(nowNanos);
        };
    }

    /** Whether a request without a token can wait for the aggregator's reply. A critical one does not need to. */
    private boolean canWait() {
        return model.isCritical() || 2 * aggregator.roundTripNanos <= QuotaTiming.WAIT_TIMEOUT_NANOS;
    }

    /** Whether tokens take so long, or so many gateways ask for them, that a share is worth a small loss of accuracy. */
    private boolean hasCostlyTokens() {
        return manager.isLargePool() || aggregator.isDistant();
    }

    /** Whether tokens are fetched before the local bucket is empty, which then covers the time that they take. */
    boolean prefetchesEarly() {
        return !canWait()
                || (!model.isCritical() && aggregator.isDistant() && bucket.getCapacity() >= MIN_KEPT_CAPACITY);
    }

    private double getShareCapacity() {
        return model.getBurst() * manager.getOwnShare();
    }
}
