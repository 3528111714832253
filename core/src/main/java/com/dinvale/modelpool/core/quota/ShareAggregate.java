package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.proto.*;
import java.util.*;
import org.jspecify.annotations.Nullable;

/** The aggregator's side of one model: the shares that it has borrowed, and the tokens that it has granted from them. */
final class ShareAggregate {
    private static final long COLLECTION_TIMEOUT_NANOS = 40_000_000;

    /** While the aggregator's own clients take every token, a gateway with its own share asks only this often. */
    private static final long DEPLETED_BACKOFF_NANOS = 50_000_000;

    /** The tokens of one requester. */
    private static final class Account {
        /** Granted and not known to be spent. They count against the bucket's capacity. */
        int escrowCount;

        long escrowExpiryNanos;

        /** A request that arrives before this time was sent before the requester got a part of its loan back. */
        long returnInFlightUntilNanos;

        @Nullable
        TokenRequest deferredRequest;
    }

    private final QuotaManager manager;
    private final ModelQuota model;
    private final TokenBucket bucket;
    private final BorrowedShares loans;
    private final PressureController pressure;
    private final OverloadDetector overload;
    private final Map<PeerSession, Account> accounts = new LinkedHashMap<>();
    private final Account localAccount = new Account();
    private int escrowCount;
    private boolean collecting;
    private boolean closing;
    private boolean hasPartialLoans;
    private long lastLocalRefusalNanos;

    ShareAggregate(QuotaManager manager, ModelQuota model, TokenBucket bucket, long nowNanos) {
        this.manager = manager;
        this.model = model;
        this.bucket = bucket;
        overload = new OverloadDetector(bucket);
        loans = new BorrowedShares(manager, model, bucket);
        pressure = new PressureController(manager, model, bucket, loans, nowNanos);
    }

    long getAggregateId() {
        return loans.getRequest().getAggregateId();
    }

    int getEscrowCount() {
        return escrowCount;
    }

    double getBorrowedShare() {
        return loans.getShare();
    }

    /** Whether the bucket has all that the peers can lend, so that an empty bucket means an exhausted quota. */
    boolean hasAllShares() {
        return pressure.isRaised() && !collecting && !closing;
    }

    /** Under sustained overload the aggregator's own clients would get every token, unless the others keep a share. */
    boolean servesLocalRequestsFirst() {
        return !overload.isOverloaded() || hasPartialLoans;
    }

    /** Stops granting. The shares go back as soon as the granted tokens are accounted for. */
    private void startClosing() {
        closing = true;
        if (escrowCount == 0) {
            manager.getClock().schedule(0, () -> manager.maintainAggregate(model));
        }
    }

    void onRivalAggregator(boolean hasHigherRank, long nowNanos) {
        if (hasHigherRank) {
            startClosing();
            finishCollection(nowNanos);
        } else {
            loans.discardAnswers();
        }
    }

    boolean removeLender(PeerSession lender) {
        return loans.removeLender(lender);
    }

    /** Requests more shares. Until they arrive, token requests that the bucket cannot cover are deferred. */
    void collectShares(boolean exhausted, long nowNanos) {
        if (pressure.isRaised() || closing || (collecting && !exhausted)) {
            return;
        }
        collecting = true;
        manager.getClock()
                .schedule(pressure.raisePressure(exhausted, nowNanos), () -> manager.maintainAggregate(model));
        long round = loans.getRequest().getRound();
        manager.getClock().schedule(COLLECTION_TIMEOUT_NANOS + manager.getMaxRoundTripNanos(), () -> {
            if (collecting && round == loans.getRequest().getRound()) {
                finishCollection(manager.expireShares());
            }
        });
    }

    void onOffer(PeerSession lender, ShareTransfer offer, long nowNanos) {
        int previousUnits = loans.getUnits(lender);
        loans.onOffer(lender, offer, escrowCount, nowNanos);
        if (loans.getUnits(lender) < previousUnits && !pressure.isRaised()) {
            getAccount(lender).returnInFlightUntilNanos = nowNanos + lender.roundTripNanos * 5 / 4;
        }
        hasPartialLoans = loans.hasPartialLoans();
        if (collecting && loans.isAnswered(nowNanos)) {
            finishCollection(nowNanos);
        } else if (collecting) {
            answerDeferredRequests(nowNanos);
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

    private Account getAccount(@Nullable PeerSession peer) {
        return peer == null ? localAccount : accounts.computeIfAbsent(peer, _ -> new Account());
    }

    void onTokenRequest(@Nullable PeerSession peer, TokenRequest request, long nowNanos) {
        Account account = getAccount(peer);
        account.deferredRequest = null;
        boolean askAgain = closing || nowNanos < account.returnInFlightUntilNanos;
        if (!askAgain && request.getWaitingCount() + request.getDebtCount() > Math.max(0, bucket.getTokens(nowNanos))) {
            collectShares(true, nowNanos);
            if (collecting) {
                account.deferredRequest = request;
                return;
            }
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
        if (askAgain) {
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
        grantedCount +=
                bucket.takeTokens(Math.min(request.getPrefetchCount(), getPrefetchLimit(peer, nowNanos)), nowNanos);
        setEscrow(account, heldCount + grantedCount, nowNanos);
        account.escrowExpiryNanos = nowNanos + QuotaTiming.ESCROW_NANOS;

        boolean inDebt = bucket.getTokens(nowNanos) < 0;
        // Prefetched tokens count as demand when they are granted, so those that come back unspent are subtracted.
        pressure.recordDemand(
                Math.max(0, grantedCount - refundCount) + request.getDebtCount(),
                peer != null,
                hasAllShares(),
                nowNanos);
        recordDecisions(
                peer,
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
                        .setEmptyNanos(getEmptyNanos(nowNanos))
                        .setOverloaded(overload.isOverloaded())
                        .build(),
                nowNanos);
    }

    /** Returns the time for which a requester refuses without asking: 0 while more shares can be borrowed. */
    private long getEmptyNanos(long nowNanos) {
        if (!hasAllShares()) {
            return 0;
        }
        boolean takenLocally = hasPartialLoans && nowNanos - lastLocalRefusalNanos < DEPLETED_BACKOFF_NANOS;
        return Math.max(bucket.getEmptyNanos(nowNanos), takenLocally ? DEPLETED_BACKOFF_NANOS : 0);
    }

    /**
     * Under overload, requesters get equal parts. Otherwise half of the bucket is kept for requests that wait, unless the
     * requester is too distant for that.
     */
    private int getPrefetchLimit(@Nullable PeerSession peer, long nowNanos) {
        double tokens = bucket.getTokens(nowNanos);
        if (peer != null && peer.isDistant()) {
            return (int) tokens;
        }
        double surplus = tokens - model.getBurst() * model.getShare() / 2;
        return (int)
                (overload.isOverloaded()
                        ? Math.max(surplus, Math.ceil(tokens / overload.getRequesterCount()))
                        : surplus / (2 * overload.getRequesterCount()));
    }

    private void setEscrow(Account account, int count, long nowNanos) {
        if (count != account.escrowCount) {
            escrowCount += count - account.escrowCount;
            account.escrowCount = count;
            model.updateCapacity(nowNanos);
        }
    }

    void recordLocalRequest(boolean granted, long nowNanos) {
        pressure.recordDemand(1, false, hasAllShares(), nowNanos);
        lastLocalRefusalNanos = granted ? lastLocalRefusalNanos : nowNanos;
        recordDecisions(null, granted ? 1 : 0, granted ? 0 : 1, nowNanos);
    }

    private void recordDecisions(@Nullable PeerSession peer, int grantedCount, int refusedCount, long nowNanos) {
        overload.recordDecisions(
                peer == null ? manager.getGatewayId() : peer.gatewayId, grantedCount, refusedCount, nowNanos);
        if (pressure.isShort(nowNanos) && !pressure.isAwaitingLenders(nowNanos)) {
            collectShares(false, nowNanos);
        }
    }

    /** Expires escrow, adjusts the loans and ends them when due. Returns false after that. */
    boolean maintainLoans(long nowNanos) {
        expireEscrow(localAccount, nowNanos);
        accounts.values().forEach(account -> expireEscrow(account, nowNanos));
        accounts.entrySet().removeIf(entry -> entry.getKey().detached && entry.getValue().escrowCount == 0);
        closing |= !manager.canAggregate() || (escrowCount == 0 && pressure.isIdle(nowNanos));
        if (!closing && !collecting) {
            pressure.updatePressure(nowNanos);
        }
        if (closing && escrowCount == 0 && !collecting) {
            loans.returnShares(nowNanos);
            return false;
        }
        return true;
    }

    private void expireEscrow(Account account, long nowNanos) {
        if (nowNanos >= account.escrowExpiryNanos) {
            setEscrow(account, 0, nowNanos);
        }
    }
}
