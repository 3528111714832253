package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.*;
import java.util.*;
import org.jspecify.annotations.Nullable;

/** The aggregator's side of one model: the shares that it has borrowed, and the tokens that it has granted from them. */
final class ShareAggregate {
    private static final long COLLECTION_TIMEOUT_NANOS = 40_000_000;
    private static final long OVERLOAD_WINDOW_NANOS = 100_000_000;
    private static final int SUSTAINED_WINDOW_COUNT = 10;
    private static final int MIN_OVERLOAD_REFUSALS = 20;
    private static final long REVIEW_NANOS = 10_000_000_000L;

    /** The tokens of one requester. */
    private static final class Account {
        /** Granted and not known to be spent. They count against the bucket's capacity. */
        int escrowCount;

        long escrowExpiryNanos;
        long grantedInReview;
        long lastWindowIndex = -1;

        @Nullable
        TokenRequest deferredRequest;
    }

    private final QuotaManager manager;
    private final ModelQuota model;
    private final TokenBucket bucket;
    private final long aggregateId;
    private final Set<PeerSession> lenders = new LinkedHashSet<>();
    private final Map<PeerSession, Account> accounts = new LinkedHashMap<>();
    private final Account localAccount = new Account();
    private int escrowCount;
    private boolean collecting = true;
    private boolean closing;
    private long reviewNanos;
    private boolean ranLow;
    private long lastRequestNanos;

    private long windowIndex;
    private long windowGrantCount;
    private long windowRefusalCount;
    private int windowRequesterCount;
    private int requesterCount = 1;
    private int overloadedWindowCount;

    ShareAggregate(QuotaManager manager, ModelQuota model, TokenBucket bucket, long nowNanos) {
        this.manager = manager;
        this.model = model;
        this.bucket = bucket;
        aggregateId = manager.createId();
        reviewNanos = nowNanos + REVIEW_NANOS;
        manager.getClock().schedule(COLLECTION_TIMEOUT_NANOS, () -> finishCollection(manager.expireShares()));
    }

    int getEscrowCount() {
        return escrowCount;
    }

    double getBorrowedShare() {
        double share = 0;
        for (PeerSession lender : lenders) {
            share += lender.share;
        }
        return share;
    }

    /** Whether the first loans have arrived and the shares are not about to go back. */
    boolean isComplete() {
        return !collecting && !closing;
    }

    boolean isOverloaded() {
        return overloadedWindowCount >= SUSTAINED_WINDOW_COUNT;
    }

    /** Stops granting. The shares go back as soon as the granted tokens are accounted for. */
    void startClosing() {
        closing = true;
        if (escrowCount == 0) {
            manager.getClock().schedule(0, () -> manager.maintainAggregate(model));
        }
    }

    boolean removeLender(PeerSession lender) {
        return lenders.remove(lender);
    }

    void requestShares(long nowNanos) {
        for (PeerSession peer : manager.getSessions()) {
            if (peer.isInContact(nowNanos) && !lenders.contains(peer)) {
                model.sendEntry(peer, QuotaEntry.newBuilder().setShareRequest(aggregateId));
            }
        }
    }

    void addLoan(PeerSession lender, ShareTransfer loan, long nowNanos) {
        if (loan.getAggregateId() == aggregateId && lenders.add(lender)) {
            model.updateShare(nowNanos);
            bucket.addTokens(Math.min(loan.getTokens(), model.getBurst() * lender.share), nowNanos);
            if (collecting
                    && manager.getSessions().stream()
                            .allMatch(peer -> lenders.contains(peer) || !peer.isInContact(nowNanos))) {
                finishCollection(nowNanos);
            } else if (collecting) {
                answerDeferredRequests(nowNanos);
            }
        }
    }

    private void finishCollection(long nowNanos) {
        collecting = false;
        answerDeferredRequests(nowNanos);
    }

    private void answerDeferredRequests(long nowNanos) {
        answerDeferredRequest(null, localAccount, nowNanos);
        accounts.forEach((peer, account) -> answerDeferredRequest(peer, account, nowNanos));
    }

    private void answerDeferredRequest(@Nullable PeerSession peer, Account account, long nowNanos) {
        TokenRequest request = account.deferredRequest;
        if (request != null) {
            onTokenRequest(peer, request, nowNanos);
        }
    }

    void onTokenRequest(@Nullable PeerSession peer, TokenRequest request, long nowNanos) {
        Account account = peer == null ? localAccount : accounts.computeIfAbsent(peer, key -> new Account());
        account.deferredRequest = null;
        if (collecting
                && request.getRequestId() != 0
                && request.getWaitingCount() + request.getDebtCount() > bucket.getTokens(nowNanos)) {
            account.deferredRequest = request;
            return;
        }
        int heldCount = Math.min(request.getHeldCount(), account.escrowCount);
        int refundCount = Math.min(request.getRefundCount(), account.escrowCount - heldCount);
        setEscrow(account, heldCount, nowNanos);
        double maxDebt = bucket.getTokens(nowNanos)
                + Math.max(model.getBurst(), model.getPolicy().getQuotaRate());
        bucket.addTokens(refundCount - Math.min(request.getDebtCount(), maxDebt), nowNanos);
        if (closing) {
            startClosing();
        }
        if (request.getRequestId() == 0) {
            return;
        }
        if (closing) {
            model.sendReply(
                    peer,
                    TokenReply.newBuilder()
                            .setRequestId(request.getRequestId())
                            .setExpiredCount(request.getHeldCount())
                            .setClosing(true)
                            .build(),
                    nowNanos);
            return;
        }

        int grantedCount = bucket.takeTokens(request.getWaitingCount(), nowNanos);
        grantedCount += bucket.takeTokens(Math.min(request.getPrefetchCount(), getPrefetchLimit(nowNanos)), nowNanos);
        setEscrow(account, heldCount + grantedCount, nowNanos);
        account.escrowExpiryNanos = nowNanos + QuotaTiming.ESCROW_NANOS;

        boolean inDebt = bucket.getTokens(nowNanos) < 0;
        recordDemand(
                account,
                grantedCount + (inDebt ? 0 : request.getDebtCount()),
                Math.max(0, request.getWaitingCount() - grantedCount)
                        + request.getRefusedCount()
                        + (inDebt ? request.getDebtCount() : 0),
                nowNanos);
        model.sendReply(
                peer,
                TokenReply.newBuilder()
                        .setRequestId(request.getRequestId())
                        .setGrantedCount(grantedCount)
                        .setExpiredCount(request.getHeldCount() - heldCount)
                        .setEmptyNanos(bucket.getEmptyNanos(nowNanos))
                        .setOverloaded(isOverloaded())
                        .build(),
                nowNanos);
    }

    /** Under overload, requesters get equal parts. Otherwise half of the bucket is kept for requests that wait. */
    private int getPrefetchLimit(long nowNanos) {
        double tokens = bucket.getTokens(nowNanos);
        double surplus = tokens - model.getBurst() * model.getShare() / 2;
        return (int)
                (isOverloaded()
                        ? Math.max(surplus, Math.ceil(tokens / requesterCount))
                        : surplus / (2 * requesterCount));
    }

    private void setEscrow(Account account, int count, long nowNanos) {
        if (count != account.escrowCount) {
            escrowCount += count - account.escrowCount;
            account.escrowCount = count;
            model.updateCapacity(nowNanos);
        }
    }

    void recordLocalRequest(boolean granted, long nowNanos) {
        recordDemand(localAccount, granted ? 1 : 0, granted ? 0 : 1, nowNanos);
    }

    private void recordDemand(Account account, int grantedCount, int refusedCount, long nowNanos) {
        long index = nowNanos / OVERLOAD_WINDOW_NANOS;
        if (index != windowIndex) {
            boolean overloaded = index == windowIndex + 1
                    && bucket.getTokens(nowNanos) < 1 + bucket.getCapacity() / 2
                    && windowRefusalCount >= Math.max(MIN_OVERLOAD_REFUSALS, windowGrantCount / 2);
            overloadedWindowCount = overloaded ? Math.min(SUSTAINED_WINDOW_COUNT, overloadedWindowCount + 1) : 0;
            requesterCount = Math.max(1, windowRequesterCount);
            windowIndex = index;
            windowGrantCount = 0;
            windowRefusalCount = 0;
            windowRequesterCount = 0;
        }
        if (account.lastWindowIndex != index) {
            account.lastWindowIndex = index;
            windowRequesterCount++;
        }
        windowGrantCount += grantedCount;
        windowRefusalCount += refusedCount;
        account.grantedInReview += grantedCount;
        lastRequestNanos = nowNanos;
        ranLow |= bucket.getTokens(nowNanos) + 1 < model.getBurst() * model.getShare() / 2;
    }

    /** Expires escrow, asks for missing shares and gives the shares back when due. Returns false after that. */
    boolean maintainLoans(long nowNanos) {
        expireEscrow(localAccount, nowNanos);
        accounts.values().forEach(account -> expireEscrow(account, nowNanos));
        accounts.entrySet().removeIf(entry -> entry.getKey().detached && entry.getValue().escrowCount == 0);
        closing |= !manager.canAggregate();
        if (!closing && nowNanos >= reviewNanos && escrowCount == 0 && canServeLocally(nowNanos)) {
            closing = true;
        } else if (nowNanos >= reviewNanos + (escrowCount == 0 ? 0 : REVIEW_NANOS / 2)) {
            reviewNanos = nowNanos + REVIEW_NANOS;
            ranLow = false;
            localAccount.grantedInReview = 0;
            accounts.values().forEach(account -> account.grantedInReview = 0);
        }
        if (!closing) {
            requestShares(nowNanos);
        }
        if (closing && escrowCount == 0 && !collecting) {
            returnShares(nowNanos);
            return false;
        }
        return true;
    }

    private void expireEscrow(Account account, long nowNanos) {
        if (nowNanos >= account.escrowExpiryNanos) {
            setEscrow(account, 0, nowNanos);
        }
    }

    /** Whether the model is idle, or no gateway needs more than half of its own share. */
    private boolean canServeLocally(long nowNanos) {
        double equalShare = 1.0 / (lenders.size() + 1);
        long maxGrantedCount = localAccount.grantedInReview;
        for (Account account : accounts.values()) {
            maxGrantedCount = Math.max(maxGrantedCount, account.grantedInReview);
        }
        return nowNanos - lastRequestNanos > REVIEW_NANOS
                ? bucket.getTokens(nowNanos) + 0.5 >= bucket.getCapacity()
                : !ranLow
                        && model.getBurst() * equalShare >= 2
                        && maxGrantedCount < model.getPolicy().getQuotaRate() * equalShare * (REVIEW_NANOS / 1e9) / 2;
    }

    private void returnShares(long nowNanos) {
        double tokensPerShare = model.getShare() == 0 ? 0 : Math.max(0, bucket.getTokens(nowNanos)) / model.getShare();
        for (PeerSession lender : lenders) {
            double tokens = tokensPerShare * lender.share;
            bucket.addTokens(-tokens, nowNanos);
            model.sendEntry(
                    lender,
                    QuotaEntry.newBuilder()
                            .setShareReturn(ShareTransfer.newBuilder()
                                    .setAggregateId(aggregateId)
                                    .setTokens(tokens)));
        }
    }
}
