package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.QuotaEntry;
import com.dinvale.modelpool.api.proto.QuotaPressure;
import com.dinvale.modelpool.api.proto.ShareTransfer;
import com.dinvale.modelpool.api.proto.TokenReply;
import com.dinvale.modelpool.api.proto.TokenRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The aggregator's side of one model: how much it borrows, and the tokens that it grants.
 *
 * <p>Each shortage asks the lenders for another half of their shares, as far as they can spare it, and then for all that
 * they cannot be sure to spend. That makes the quota exact, but makes the lenders depend on this gateway, so it lasts only
 * while the demand is near the quota, and for {@code burst / rate} after the whole bucket was short.
 */
final class ShareAggregate {
    /** The tokens of one lender. */
    private static final class Account {
        int escrowCount;
        long escrowExpiryNanos;

        /** Waits for the shares that are being collected. */
        @Nullable
        TokenRequest deferredRequest;
    }

    final BorrowedShares loans;
    private final PeerGroup peers;
    private final ModelShare share;
    private final TokenBucket bucket;
    private final LongConsumer localWaiters;
    private final Map<PeerSession, Account> accounts = new LinkedHashMap<>();

    /** The requests that this bucket has decided, local and remote. */
    private final DemandMeter demand = new DemandMeter();

    private boolean collecting;
    private boolean closing;
    private long roundStartNanos;
    private long holdUntilNanos;
    private long lastNeededNanos;
    private long overloadedUntilNanos;

    /** {@code localWaiters} is called with the time whenever shares have arrived, or the wait for them has ended. */
    ShareAggregate(PeerGroup peers, ModelShare share, LongConsumer localWaiters, long nowNanos) {
        this.peers = peers;
        this.share = share;
        this.localWaiters = localWaiters;
        bucket = share.bucket;
        loans = new BorrowedShares(peers, share);
        lastNeededNanos = nowNanos;
        demand.setPolicy(share.getPolicy());
    }

    /**
     * Whether the bucket has all that the peers can lend, so that an empty bucket means an exhausted quota. A critical model
     * goes into debt for as long as a peer owes its answer, because that peer may have stalled with a full bucket.
     */
    boolean hasAllShares(long nowNanos) {
        return loans.isPressureHigh() && !collecting && !(share.isCritical() && isAwaitingLenders(nowNanos));
    }

    /** Counts requests that the bucket has decided, and borrows more if they leave it short. */
    void recordDemand(int requestCount, long nowNanos) {
        demand.recordRequests(requestCount, nowNanos);
        if (share.isShort(nowNanos) && !isAwaitingLenders(nowNanos)) {
            collectShares(false, nowNanos);
        }
    }

    /** The bucket then understates what is spare. The wait is limited, because a peer that lends to a competing aggregator never answers. */
    private boolean isAwaitingLenders(long nowNanos) {
        return nowNanos - roundStartNanos < THRESHOLDS.contactNanos() && !loans.isAnswered(nowNanos);
    }

    /** Requests more shares; if {@code exhausted}, all of them. Token requests are deferred until they arrive. */
    void collectShares(boolean exhausted, long nowNanos) {
        lastNeededNanos = nowNanos;
        if (loans.isPressureHigh()) {
            if (!collecting) {
                holdUntilNanos = nowNanos + share.getRefillNanos();
            }
            return;
        }
        int units = loans.getRequest().getMaxUnits();
        if (exhausted || units == ShareLoan.WHOLE_UNITS) {
            holdUntilNanos = nowNanos;
            loans.startRound(QuotaPressure.QUOTA_PRESSURE_HIGH, ShareLoan.WHOLE_UNITS, nowNanos);
        } else {
            holdUntilNanos = nowNanos + share.getRefillNanos();
            loans.startRound(QuotaPressure.QUOTA_PRESSURE_LOW, units + ShareLoan.WHOLE_UNITS / 2, nowNanos);
        }
        collecting = true;
        roundStartNanos = nowNanos;
        long round = loans.getRequest().getRound();
        peers.schedule(THRESHOLDS.waitTimeoutNanos() / 2 + peers.maxRoundTripNanos, timeNanos -> {
            if (!closing && round == loans.getRequest().getRound()) {
                collecting = false;
                answerDeferredRequests(timeNanos);
                adjustLoans(timeNanos);
            }
        });
    }

    void onOffer(PeerSession lender, ShareTransfer offer, long nowNanos) {
        loans.onOffer(lender, offer, nowNanos);
        if (collecting) {
            collecting = !loans.isAnswered(nowNanos);
            answerDeferredRequests(nowNanos);
        }
    }

    private void answerDeferredRequests(long nowNanos) {
        localWaiters.accept(nowNanos);
        accounts.forEach((peer, account) -> {
            if (account.deferredRequest != null) {
                grantTokens(peer, account.deferredRequest, nowNanos);
            }
        });
    }

    void grantTokens(PeerSession peer, TokenRequest request, long nowNanos) {
        Account account = accounts.computeIfAbsent(peer, _ -> new Account());
        account.deferredRequest = null;
        double waitingReserve = request.getWaitingReserveFraction();
        if (request.getWaitingCount() + request.getDebtCount()
                > Math.max(0, bucket.getSpareTokens(waitingReserve, nowNanos))) {
            collectShares(true, nowNanos);
            if (collecting) {
                account.deferredRequest = request;
                return;
            }
        }
        int heldCount = settleAccount(account, request, nowNanos);
        if (request.getRequestId() == 0) {
            return;
        }
        int requestedCount = request.getWaitingCount() + request.getPrefetchCount();
        int grantedCount = bucket.takeSpareTokens(requestedCount, waitingReserve, nowNanos);
        boolean refused = grantedCount < requestedCount;
        int spareCount = bucket.takeSpareTokens(request.getSpareCount(), request.getReserveFraction(), nowNanos);
        grantedCount += spareCount;
        double fillFraction = bucket.getFillFraction(nowNanos);
        if (spareCount < request.getSpareCount()) {
            collectShares(true, nowNanos);
            fillFraction = Math.min(fillFraction, request.getReserveFraction());
        }
        setEscrow(account, heldCount + grantedCount, nowNanos);
        account.escrowExpiryNanos = nowNanos + THRESHOLDS.getEscrowNanos();
        lastNeededNanos = nowNanos;
        recordDemand(Math.max(0, grantedCount - request.getRefundCount()) + request.getDebtCount(), nowNanos);

        long emptyNanos = hasAllShares(nowNanos) ? bucket.getEmptyNanos(nowNanos) : 0;
        if (emptyNanos > 0 && (refused || bucket.getTokens(nowNanos) < 0)) {
            // The tokens that accrue meanwhile stay in the bucket, so this saves messages and loses none.
            long backoffNanos = (long) (THRESHOLDS.backoffFraction() * share.getRefillNanos());
            emptyNanos = Math.max(emptyNanos, backoffNanos);
            overloadedUntilNanos = nowNanos + Math.min(backoffNanos, THRESHOLDS.tickNanos());
        }
        // More shares may arrive, so only debt is certain to keep the bucket empty for longer than a tick.
        long repaymentNanos = hasAllShares(nowNanos) ? share.getRepaymentNanos(nowNanos) : 0;
        sendReply(
                peer,
                request,
                TokenReply.newBuilder()
                        .setGrantedCount(grantedCount)
                        .setDeficitFraction(hasAllShares(nowNanos) ? 1 - fillFraction : 0)
                        .setExpiredCount(request.getHeldCount() - heldCount)
                        .setEmptyNanos(Math.max(Math.min(emptyNanos, THRESHOLDS.tickNanos()), repaymentNanos))
                        .setOverloaded(nowNanos < overloadedUntilNanos));
    }

    /** The answer of a closing aggregate: the peer drops the tokens that it holds, and asks again. */
    void recallTokens(PeerSession peer, TokenRequest request, long nowNanos) {
        Account account = accounts.computeIfAbsent(peer, _ -> new Account());
        account.deferredRequest = null;
        int _ = settleAccount(account, request, nowNanos);
        if (request.getRequestId() != 0) {
            sendReply(
                    peer,
                    request,
                    TokenReply.newBuilder()
                            .setExpiredCount(request.getHeldCount())
                            .setClosing(true));
        }
    }

    /** Ends the collection, and recalls the requests that wait for it. */
    void startClosing(long nowNanos) {
        closing = true;
        collecting = false;
        accounts.forEach((peer, account) -> {
            if (account.deferredRequest != null) {
                recallTokens(peer, account.deferredRequest, nowNanos);
            }
        });
    }

    /** Applies the refund and the debt of {@code request}, and returns how many tokens the peer may go on holding. */
    private int settleAccount(Account account, TokenRequest request, long nowNanos) {
        int heldCount = Math.min(request.getHeldCount(), account.escrowCount);
        int refundCount = Math.min(request.getRefundCount(), account.escrowCount - heldCount);
        setEscrow(account, heldCount, nowNanos);
        bucket.addTokens(refundCount, nowNanos);
        share.chargeDebt(request.getDebtCount(), nowNanos);
        return heldCount;
    }

    private void setEscrow(Account account, int count, long nowNanos) {
        share.addEscrow(count - account.escrowCount, nowNanos);
        account.escrowCount = count;
    }

    private void sendReply(PeerSession peer, TokenRequest request, TokenReply.Builder reply) {
        share.sendEntry(peer, QuotaEntry.newBuilder().setTokenReply(reply.setRequestId(request.getRequestId())));
    }

    void expireEscrow(long nowNanos) {
        for (Account account : accounts.values()) {
            if (nowNanos >= account.escrowExpiryNanos) {
                setEscrow(account, 0, nowNanos);
            }
        }
        accounts.entrySet().removeIf(entry -> entry.getKey().detached && entry.getValue().escrowCount == 0);
    }

    /** After the hold time, borrows only what covers the demand with headroom. Repeats unanswered requests. */
    void adjustLoans(long nowNanos) {
        demand.setPolicy(share.getPolicy());
        boolean held = nowNanos < holdUntilNanos
                || collecting
                || isAwaitingLenders(nowNanos)
                || (loans.isPressureHigh() && needsAllShares(nowNanos));
        int units = computeNeededUnits(nowNanos);
        if (!held && (loans.isPressureHigh() || units != loans.getRequest().getMaxUnits())) {
            loans.startRound(QuotaPressure.QUOTA_PRESSURE_LOW, units, nowNanos);
        } else {
            loans.sendRequests(nowNanos);
        }
        if (!held && units > 0) {
            lastNeededNanos = nowNanos;
        }
    }

    /** Whether the shares could not cover every gateway's demand with headroom. What the lenders keep stands for theirs. */
    private boolean needsAllShares(long nowNanos) {
        double utilization = (demand.getLevel(nowNanos) - 1) / share.getBurst() + 1 - share.getFraction();
        return utilization * THRESHOLDS.headroomFactor() > 1 || share.isShort(nowNanos) || share.getOwnCapacity() < 1;
    }

    /** Returns the part of each peer's share that covers the demand with headroom, rounded up to a step. */
    private int computeNeededUnits(long nowNanos) {
        double missingCapacity = demand.getCapacityWithHeadroom(nowNanos) - share.getOwnCapacity();
        double fraction = missingCapacity / Math.max(Double.MIN_NORMAL, share.getBurst() - share.getOwnCapacity());
        return (int) Math.clamp(
                Math.ceil(fraction * ShareLoan.WHOLE_UNITS / ShareLoan.STEP_UNITS) * ShareLoan.STEP_UNITS,
                0,
                ShareLoan.WHOLE_UNITS);
    }

    /** Whether the gateways' own shares have sufficed for a while. */
    boolean isIdle(long nowNanos) {
        return nowNanos - lastNeededNanos > 2 * THRESHOLDS.demandWindowNanos()
                && nowNanos >= holdUntilNanos
                && !share.isShort(nowNanos);
    }
}
