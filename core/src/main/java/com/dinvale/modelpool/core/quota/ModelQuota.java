package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.*;
import org.jspecify.annotations.Nullable;

/** One model's quota at one gateway: its bucket, which holds the own share, less what is lent, plus what is borrowed. */
final class ModelQuota {
    /** Duplicates may use this fraction of a bucket's capacity, and of a critical model's quota beyond that. */
    private static final double SPARE_FRACTION = 0.25;

    private final QuotaManager manager;
    private final TokenBucket bucket = new TokenBucket();

    /** For a critical model: the whole quota, which is this gateway's only limit while contact is lost. */
    private final TokenBucket ceiling = new TokenBucket();

    /** For a critical model: limits the duplicates that are admitted without a token, since any caller can mark one. */
    private final TokenBucket duplicates = new TokenBucket();

    private final TokenBorrower borrower;
    private final AggregatorElection election;
    private final DemandMeter localDemand = new DemandMeter();
    private ModelPolicy policy;

    /** At most one of this and {@link #loan} exists. */
    private @Nullable ShareAggregate aggregate;

    private @Nullable ShareLoan loan;
    private boolean closed;

    /** Answered when {@link #aggregate} has closed; otherwise the next request would start a new rival at once. */
    private @Nullable RivalRequest rivalRequest;

    private record RivalRequest(PeerSession peer, ShareRequest request) {}

    private double share;
    private double peakBeforePause;

    ModelQuota(QuotaManager manager, ModelPolicy policy, boolean startFull, long nowNanos) {
        this.manager = manager;
        this.policy = policy;
        borrower = new TokenBorrower(manager, this);
        election = new AggregatorElection(manager, this);
        localDemand.setPolicy(policy);
        updateShare(nowNanos);
        ceiling.addTokens(getBurst(), nowNanos);
        duplicates.addTokens(getBurst(), nowNanos);
        bucket.addTokens(startFull ? getBurst() : 0, nowNanos);
    }

    String getName() {
        return policy.getName();
    }

    ModelPolicy getPolicy() {
        return policy;
    }

    double getBurst() {
        return policy.getQuotaBurst();
    }

    boolean isCritical() {
        return policy.getPriority() == Priority.CRITICAL;
    }

    DemandMeter getLocalDemand() {
        return localDemand;
    }

    void setPolicy(ModelPolicy newPolicy, long nowNanos) {
        policy = newPolicy;
        localDemand.setPolicy(policy);
        updateShare(nowNanos);
    }

    void close() {
        closed = true;
        borrower.close();
    }

    void onResumed(long pauseStartNanos) {
        peakBeforePause = localDemand.getPeak(pauseStartNanos);
    }

    /**
     * The backlog of a pause arrives faster than it was sent, and would use up the other gateways' tokens. It cannot be
     * told from new requests, so together they are limited to the demand before the pause, or to half of the own share.
     */
    private boolean exceedsBacklogLimit(long nowNanos) {
        return manager.isReadingBacklog(nowNanos)
                && !isCritical()
                && manager.getOwnShare() < 1
                && localDemand.getLevel(nowNanos) > Math.max(peakBeforePause, getBurst() * manager.getOwnShare() / 2);
    }

    void acquireToken(TokenCallback callback, long nowNanos) {
        if (isCritical() && ceiling.getEmptyNanos(nowNanos) > 0) {
            callback.onTokenDenied(ceiling.getEmptyNanos(nowNanos));
            return;
        }
        if (exceedsBacklogLimit(nowNanos)) {
            denyToken(callback, Long.MAX_VALUE);
            return;
        }
        localDemand.recordRequests(1, nowNanos);
        boolean direct = aggregate == null || aggregate.servesLocalRequestsFirst();
        boolean prefetching = prefetchesEarly() && bucket.getTokens(nowNanos) < 1 + bucket.getCapacity() / 2;
        if (prefetching && borrower.takePrefetchedToken(nowNanos)) {
            grantToken(callback, nowNanos);
        } else if (direct && (aggregate == null || !borrower.hasWaiters()) && bucket.takeTokens(1, nowNanos) == 1) {
            if (aggregate != null) {
                aggregate.recordLocalRequest(true, nowNanos);
            } else if (loan == null && bucket.isShort(nowNanos)) {
                requestAggregation(nowNanos);
            }
            grantToken(callback, nowNanos);
        } else if (isCritical() && manager.isDegraded(nowNanos)) {
            grantOverdraft(callback, nowNanos);
        } else if (aggregate == null
                ? manager.getSessions().isEmpty()
                : direct && aggregate.hasAllShares() && !borrower.hasWaiters()) {
            if (aggregate != null) {
                aggregate.recordLocalRequest(false, nowNanos);
            }
            denyToken(callback, bucket.getEmptyNanos(nowNanos));
        } else {
            if (!prefetching) {
                borrower.recordAttempt(nowNanos);
            }
            borrower.acquireToken(callback, nowNanos);
        }
    }

    void acquireSpareToken(TokenCallback callback, long nowNanos) {
        if (bucket.getTokens(nowNanos) >= Math.max(1, bucket.getCapacity() * (1 - SPARE_FRACTION))) {
            bucket.takeTokens(1, nowNanos);
            callback.onTokenGranted();
        } else if (isCritical() && duplicates.takeTokens(1, nowNanos) == 1) {
            callback.onQuotaOverdrawn();
        } else {
            denyToken(callback, Long.MAX_VALUE);
        }
    }

    void grantToken(TokenCallback callback, long nowNanos) {
        if (isCritical()) {
            ceiling.takeTokens(1, nowNanos);
        }
        callback.onTokenGranted();
    }

    void grantOverdraft(TokenCallback callback, long nowNanos) {
        ceiling.takeTokens(1, nowNanos);
        callback.onQuotaOverdrawn();
    }

    /** A bucket with a small share overestimates the wait, so the estimate is limited to one token of the whole quota. */
    void denyToken(TokenCallback callback, long emptyNanos) {
        callback.onTokenDenied(
                Math.min(emptyNanos, (long) Math.min(TokenBucket.MAX_WAIT_NANOS, 1e9 / policy.getQuotaRate())));
    }

    boolean hasAggregator() {
        return aggregate != null || loan != null;
    }

    /** Returns the gateway to ask for tokens; null stands for this one. */
    @Nullable
    PeerSession getAggregator() {
        return loan == null ? null : loan.aggregator;
    }

    boolean prefetchesEarly() {
        return loan != null && loan.prefetchesEarly();
    }

    void requestAggregation(long nowNanos) {
        if (!manager.getSessions().isEmpty()) {
            election.startCandidacy(nowNanos);
        }
    }

    /** Makes this gateway the aggregator, unless it knows one. */
    void startAggregate(long nowNanos) {
        if (!hasAggregator() && !closed && manager.canAggregate()) {
            aggregate = new ShareAggregate(manager, this, bucket, nowNanos);
            manager.addAggregatedModel(this);
            aggregate.collectShares(borrower.hasWaiters(), nowNanos);
            borrower.scheduleRequest(nowNanos);
        }
    }

    /** Whether the aggregator holds nothing of this gateway's share, so that another can replace it at once. */
    boolean canLeaveAggregator() {
        return loan != null && loan.getLentFraction() == 0;
    }

    void onEntry(PeerSession peer, QuotaEntry entry, long nowNanos) {
        switch (entry.getBodyCase()) {
            case CANDIDACY -> {
                if (!hasAggregator()) {
                    election.onCandidacy(peer, nowNanos);
                }
            }
            case NOMINATION -> startAggregate(nowNanos);
            case SHARE_REQUEST -> onShareRequest(peer, entry.getShareRequest(), nowNanos);
            case SHARE_OFFER -> onShareOffer(peer, entry.getShareOffer(), nowNanos);
            case SHARE_RECEIPT -> onShareReceipt(peer, entry.getShareReceipt(), nowNanos);
            case TOKEN_REQUEST -> onTokenRequest(peer, entry.getTokenRequest(), nowNanos);
            case TOKEN_REPLY -> {
                if (entry.getTokenReply().getNotAggregating()) {
                    reclaimShare(peer, nowNanos);
                }
                borrower.onReply(entry.getTokenReply(), nowNanos);
            }
            case BODY_NOT_SET -> {}
        }
    }

    private void onShareRequest(PeerSession peer, ShareRequest request, long nowNanos) {
        if (aggregate != null) {
            boolean hasHigherRank = QuotaManager.computeRank(getName(), peer.gatewayId)
                    > QuotaManager.computeRank(getName(), manager.getGatewayId());
            rivalRequest = hasHigherRank ? new RivalRequest(peer, request) : rivalRequest;
            aggregate.onRivalAggregator(hasHigherRank, nowNanos);
            return;
        }
        if (loan != null && !loan.aggregator.equals(peer) && !canLeaveAggregator()) {
            // If the loan's aggregate has closed and its receipt was lost, this gets another receipt.
            loan.repeatOffer();
        } else if (manager.canLend(nowNanos)) {
            if (loan == null || !loan.aggregator.equals(peer) || loan.getAggregateId() != request.getAggregateId()) {
                loan = new ShareLoan(manager, this, bucket, peer, request);
                manager.addLentModel(this);
                updateShare(nowNanos);
            }
            loan.onRequest(request, nowNanos);
            borrower.scheduleRequest(nowNanos);
        }
    }

    private void onShareOffer(PeerSession peer, ShareTransfer offer, long nowNanos) {
        if (aggregate != null && aggregate.getAggregateId() == offer.getAggregateId()) {
            aggregate.onOffer(peer, offer, nowNanos);
        } else {
            sendEntry(
                    peer,
                    QuotaEntry.newBuilder()
                            .setShareReceipt(ShareReceipt.newBuilder()
                                    .setAggregateId(offer.getAggregateId())
                                    .setClosed(true)));
        }
    }

    private void onShareReceipt(PeerSession peer, ShareReceipt receipt, long nowNanos) {
        if (loan != null && loan.aggregator.equals(peer) && loan.getAggregateId() == receipt.getAggregateId()) {
            loan.onReceipt(receipt, nowNanos);
            if (receipt.getClosed()) {
                loan = null;
            }
            borrower.grantWaitersLocally(nowNanos);
        }
    }

    /** Takes a token for a waiting request from the own share, which has refilled or been returned meanwhile. */
    boolean takeOwnToken(long nowNanos) {
        return aggregate == null && bucket.takeTokens(1, nowNanos) == 1;
    }

    /** Handles a request from {@code peer}, or from this gateway if that is null. */
    void onTokenRequest(@Nullable PeerSession peer, TokenRequest request, long nowNanos) {
        if (aggregate != null) {
            aggregate.onTokenRequest(peer, request, nowNanos);
        } else if (request.getRequestId() != 0) {
            sendReply(
                    peer,
                    TokenReply.newBuilder()
                            .setRequestId(request.getRequestId())
                            .setExpiredCount(request.getHeldCount())
                            .setNotAggregating(true)
                            .build(),
                    nowNanos);
        }
    }

    void sendReply(@Nullable PeerSession peer, TokenReply reply, long nowNanos) {
        if (peer == null) {
            borrower.onReply(reply, nowNanos);
        } else {
            sendEntry(peer, QuotaEntry.newBuilder().setTokenReply(reply));
        }
    }

    void sendEntry(PeerSession peer, QuotaEntry.Builder entry) {
        manager.sendEntry(peer, entry.setModel(getName()));
    }

    /** Returns whether the aggregate still exists. */
    boolean maintainAggregate(long nowNanos) {
        if (aggregate != null && !aggregate.maintainLoans(nowNanos)) {
            aggregate = null;
            updateShare(nowNanos);
            RivalRequest rival = rivalRequest;
            rivalRequest = null;
            if (rival != null && rival.peer().isInContact(nowNanos)) {
                onShareRequest(rival.peer(), rival.request(), nowNanos);
            }
        }
        return aggregate != null;
    }

    /** Returns whether the loan still exists. */
    boolean maintainLoan(long nowNanos) {
        if (loan != null) {
            loan.adjustLoan(nowNanos);
        }
        return loan != null;
    }

    void reclaimShare(PeerSession peer, long nowNanos) {
        if (loan != null && loan.aggregator.equals(peer)) {
            loan = null;
            updateShare(nowNanos);
        }
    }

    void dropLoan(PeerSession lender, long nowNanos) {
        if (aggregate != null && aggregate.removeLender(lender)) {
            updateShare(nowNanos);
        }
    }

    double getShare() {
        return share;
    }

    void updateShare(long nowNanos) {
        share = manager.getOwnShare() * (loan == null ? 1 : 1 - loan.getLentFraction())
                + (aggregate == null ? 0 : aggregate.getBorrowedShare());
        ceiling.setLimits(policy.getQuotaRate(), getBurst(), nowNanos);
        duplicates.setLimits(policy.getQuotaRate() * SPARE_FRACTION, getBurst(), nowNanos);
        updateCapacity(nowNanos);
    }

    void updateCapacity(long nowNanos) {
        bucket.setLimits(
                policy.getQuotaRate() * share,
                getBurst() * share - (aggregate == null ? 0 : aggregate.getEscrowCount()),
                nowNanos);
    }
}
