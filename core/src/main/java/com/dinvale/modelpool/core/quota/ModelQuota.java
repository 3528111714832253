package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.*;
import org.jspecify.annotations.Nullable;

/** One model's quota at one gateway: its bucket, which holds the own share unless that is lent, and borrowed ones. */
final class ModelQuota {
    /** A share is aggregated when it is this fraction short, so that few tokens overflow at the other gateways first. */
    private static final double AGGREGATION_DEFICIT = 0.25;

    private final QuotaManager manager;
    private final TokenBucket bucket = new TokenBucket();

    /** For a critical model: the whole quota, which is this gateway's only limit while contact is lost. */
    private final TokenBucket ceiling = new TokenBucket();

    private final TokenBorrower borrower;
    private ModelPolicy policy;
    private @Nullable ShareAggregate aggregate;
    private @Nullable PeerSession lentTo;
    private long lentAggregateId;
    private double share;

    ModelQuota(QuotaManager manager, ModelPolicy policy, boolean startFull, long nowNanos) {
        this.manager = manager;
        this.policy = policy;
        borrower = new TokenBorrower(manager, this);
        updateShare(nowNanos);
        ceiling.addTokens(getBurst(), nowNanos);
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

    void setPolicy(ModelPolicy newPolicy, long nowNanos) {
        policy = newPolicy;
        updateShare(nowNanos);
    }

    void close() {
        borrower.close();
    }

    void acquireToken(TokenCallback callback, long nowNanos) {
        if (isCritical() && ceiling.getEmptyNanos(nowNanos) > 0) {
            callback.onTokenDenied(ceiling.getEmptyNanos(nowNanos));
            return;
        }
        // Under sustained overload, the aggregator's own clients get their tokens like the others, or they would get
        // all.
        boolean direct = aggregate == null || !aggregate.isOverloaded();
        if (direct && !borrower.hasWaiters() && bucket.takeTokens(1, nowNanos) == 1) {
            if (aggregate != null) {
                aggregate.recordLocalRequest(true, nowNanos);
            } else if (bucket.getTokens(nowNanos) + 1 < bucket.getCapacity() * (1 - AGGREGATION_DEFICIT)) {
                borrower.requestAggregation(nowNanos);
            }
            grantToken(callback, nowNanos);
        } else if (isCritical() && manager.isDegraded(nowNanos)) {
            grantToken(callback, nowNanos);
        } else if (aggregate == null
                ? manager.getSessions().isEmpty()
                : direct && aggregate.isComplete() && !borrower.hasWaiters()) {
            if (aggregate != null) {
                aggregate.recordLocalRequest(false, nowNanos);
            }
            denyToken(callback, bucket.getEmptyNanos(nowNanos));
        } else {
            borrower.acquireToken(callback, nowNanos);
        }
    }

    void grantToken(TokenCallback callback, long nowNanos) {
        if (isCritical()) {
            ceiling.takeTokens(1, nowNanos);
        }
        callback.onTokenGranted();
    }

    /** A bucket with a small share overestimates the wait, so the estimate is limited to one token of the whole quota. */
    void denyToken(TokenCallback callback, long emptyNanos) {
        callback.onTokenDenied(
                Math.min(emptyNanos, (long) Math.min(TokenBucket.MAX_WAIT_NANOS, 1e9 / policy.getQuotaRate())));
    }

    /** Returns the gateway to ask for tokens; null stands for this one. */
    @Nullable
    PeerSession findAggregator(long nowNanos) {
        if (aggregate != null) {
            return null;
        }
        return lentTo != null ? lentTo : manager.selectAggregator(getName(), nowNanos);
    }

    void onEntry(PeerSession peer, QuotaEntry entry, long nowNanos) {
        switch (entry.getBodyCase()) {
            case SHARE_REQUEST -> onShareRequest(peer, entry.getShareRequest(), nowNanos);
            case SHARE_LOAN -> {
                if (aggregate != null) {
                    aggregate.addLoan(peer, entry.getShareLoan(), nowNanos);
                }
            }
            case SHARE_RETURN -> {
                if (peer.equals(lentTo) && entry.getShareReturn().getAggregateId() == lentAggregateId) {
                    reclaimShare(peer, nowNanos);
                    bucket.addTokens(entry.getShareReturn().getTokens(), nowNanos);
                }
            }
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

    private void onShareRequest(PeerSession peer, long aggregateId, long nowNanos) {
        if (aggregate != null) {
            if (QuotaManager.computeRank(getName(), peer.gatewayId)
                    > QuotaManager.computeRank(getName(), manager.getGatewayId())) {
                aggregate.startClosing();
            }
        } else if ((lentTo == null || lentTo.equals(peer)) && manager.canLend(nowNanos)) {
            double tokens = Math.max(0, bucket.getTokens(nowNanos));
            lentTo = peer;
            lentAggregateId = aggregateId;
            updateShare(nowNanos);
            sendEntry(
                    peer,
                    QuotaEntry.newBuilder()
                            .setShareLoan(ShareTransfer.newBuilder()
                                    .setAggregateId(aggregateId)
                                    .setTokens(tokens)));
        }
    }

    /** Handles a request from {@code peer}, or from this gateway if that is null. */
    void onTokenRequest(@Nullable PeerSession peer, TokenRequest request, long nowNanos) {
        if (aggregate == null && lentTo == null && manager.canAggregate()) {
            aggregate = new ShareAggregate(manager, this, bucket, nowNanos);
            manager.addAggregatedModel(this);
            aggregate.requestShares(nowNanos);
        }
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
        }
        return aggregate != null;
    }

    void reclaimShare(PeerSession peer, long nowNanos) {
        if (peer.equals(lentTo)) {
            lentTo = null;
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
        share = lentTo != null ? 0 : manager.getOwnShare() + (aggregate == null ? 0 : aggregate.getBorrowedShare());
        ceiling.setLimits(policy.getQuotaRate(), getBurst(), nowNanos);
        updateCapacity(nowNanos);
    }

    void updateCapacity(long nowNanos) {
        bucket.setLimits(
                policy.getQuotaRate() * share,
                getBurst() * share - (aggregate == null ? 0 : aggregate.getEscrowCount()),
                nowNanos);
    }
}
