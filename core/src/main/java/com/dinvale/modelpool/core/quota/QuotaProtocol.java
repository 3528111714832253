package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.proto.QuotaEntry;
import com.dinvale.modelpool.api.proto.ShareAck;
import com.dinvale.modelpool.api.proto.ShareRequest;
import com.dinvale.modelpool.api.proto.ShareTransfer;
import com.dinvale.modelpool.api.proto.TokenReply;
import com.dinvale.modelpool.api.proto.TokenRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One model's state machine at one gateway; {@link QuotaRole} has its transitions.
 *
 * <p>The first gateway whose bucket is short becomes the aggregator. That is usually the one with the most traffic, which
 * then needs no round trips. An arbiter, chosen by the model's name, orders simultaneous candidates. The election only
 * saves messages: two aggregators are safe, and the one with the lower rank closes.
 */
final class QuotaProtocol {
    private record CompetingRequest(PeerSession peer, ShareRequest request) {}

    private final PeerGroup peers;
    private final ModelShare share;
    private final PendingAdmissions pending;
    private final Consumer<QuotaProtocol> roleListener;
    private final CoalescingTimer timer;
    private QuotaRole role = QuotaRole.LOCAL;

    /** Present in the roles AGGREGATOR and CLOSING. */
    private @Nullable ShareAggregate aggregate;

    /** Present in the role LENDER. */
    private @Nullable ShareLoan loan;

    /** Answered on leaving CLOSING; otherwise the next local request would start another aggregate at once. */
    private @Nullable CompetingRequest competingRequest;

    /** As the arbiter: until this time, the last nominee's request for shares may be on its way. */
    private long nominatedUntilNanos;

    private boolean closed;

    /** {@code roleListener} is called after each transition. */
    QuotaProtocol(PeerGroup peers, ModelShare share, Consumer<QuotaProtocol> roleListener) {
        this.peers = peers;
        this.share = share;
        this.roleListener = roleListener;
        timer = peers.createTimer(this::onTimer);
        pending = new PendingAdmissions(share);
    }

    QuotaRole getRole() {
        return role;
    }

    boolean isIdle() {
        return role == QuotaRole.LOCAL && !pending.needsTokens();
    }

    private void setRole(QuotaRole next) {
        role = role.transitionTo(next);
        roleListener.accept(this);
    }

    /** The model has left the policy. */
    void denyWaiters() {
        pending.denyWaiters(Long.MAX_VALUE);
    }

    /** The state is dropped, and its loans have ended. */
    void close() {
        closed = true;
    }

    /** Counts a request, and takes a token for it if one is available locally. */
    boolean takeToken(long nowNanos) {
        share.localDemand.recordRequests(1, nowNanos);
        share.useSurplus(nowNanos);
        if (loan != null && loan.shouldPrefetch(nowNanos)) {
            loan.borrower.countPrefetchDemand();
            scheduleTimer(nowNanos);
            if (loan.borrower.takeToken(nowNanos)) {
                return true;
            }
        }
        boolean taken = share.bucket.takeTokens(1, nowNanos) == 1;
        if (aggregate != null && role == QuotaRole.AGGREGATOR) {
            aggregate.recordDemand(1, nowNanos);
        } else if (taken && role == QuotaRole.LOCAL && share.isShort(nowNanos)) {
            startCandidacy(nowNanos);
        }
        return taken;
    }

    private boolean hasOnlyReserve(double reserveFraction, long nowNanos) {
        if (reserveFraction == 0) {
            return false;
        }
        share.useSurplus(nowNanos);
        // Other gateways are spending the aggregator's reserve, so this gateway's spare tokens are theirs too.
        return !share.bucket.hasSpareToken(reserveFraction, nowNanos)
                || (loan != null
                        && loan.borrower.isReserveReached(
                                reserveFraction * (1 - THRESHOLDS.shortFraction()), nowNanos));
    }

    /**
     * If a lender's own bucket has only the reserve, takes a token that the aggregator has spared, and asks for more. An empty
     * bucket asks anyway, so it prefetches only once the aggregator is down to the reserve too.
     */
    boolean takeSpareToken(double reserveFraction, long nowNanos) {
        if (loan == null
                || !hasOnlyReserve(reserveFraction, nowNanos)
                || (!share.bucket.hasSpareToken(0, nowNanos)
                        && !loan.borrower.isReserveReached(reserveFraction, nowNanos))) {
            return false;
        }
        boolean taken = loan.borrower.takeSpareToken(reserveFraction, nowNanos);
        if (taken) {
            share.localDemand.recordRequests(1, nowNanos);
        }
        scheduleTimer(nowNanos);
        return taken;
    }

    /** Whether only the reserve is left, in the own bucket and, as far as is known, in those of the other gateways. */
    boolean isReserveReached(double reserveFraction, long nowNanos) {
        if (!hasOnlyReserve(reserveFraction, nowNanos)) {
            return false;
        }
        if (loan != null) {
            return isAggregatorLost(nowNanos) || loan.borrower.isReserveReached(reserveFraction, nowNanos);
        }
        if (aggregate != null && role == QuotaRole.AGGREGATOR && aggregate.hasAllShares(nowNanos)) {
            // The refusal is demand too, without which the loans would relax.
            aggregate.collectShares(true, nowNanos);
        }
        return isQuotaExhausted(nowNanos);
    }

    /** For a request without a token: whether no other gateway has one either. */
    boolean isQuotaExhausted(long nowNanos) {
        if (loan != null) {
            return loan.borrower.isQuotaExhausted(nowNanos);
        }
        return aggregate != null
                ? role == QuotaRole.AGGREGATOR && aggregate.hasAllShares(nowNanos)
                : peers.sessions.isEmpty();
    }

    /** Returns how long the quota is known to remain in debt. */
    long getRepaymentNanos(long nowNanos) {
        return loan != null ? loan.borrower.getRepaymentNanos(nowNanos) : share.getRepaymentNanos(nowNanos);
    }

    /** Returns the known debt of the quota in tokens, and this gateway's admissions that it may not include yet. */
    double estimateDebt(long nowNanos) {
        return share.getPolicy().getQuotaRate() * (double) getRepaymentNanos(nowNanos) / 1e9
                + pending.getUnconfirmedDebtCount();
    }

    /** After a refusal, asks the aggregator again, because a new quota may have ended its debt early. */
    void refreshDebt(long nowNanos) {
        if (loan != null
                && !loan.borrower.isOverloaded(nowNanos)
                && getRepaymentNanos(nowNanos) > THRESHOLDS.tickNanos()) {
            loan.borrower.countPrefetchDemand();
            scheduleTimer(nowNanos);
        }
    }

    /** Makes {@code callback} wait for a token; returns false if none can arrive in time. */
    boolean awaitToken(TokenCallback callback, long nowNanos) {
        if (isAggregatorLost(nowNanos) || !pending.addWaiter(callback, nowNanos)) {
            return false;
        }
        peers.waitedRequestCount++;
        servePending(nowNanos);
        return true;
    }

    /** Charges a request afterwards. Returns whether the debt is small enough to count as covered by the quota. */
    boolean incurDebt(long nowNanos) {
        if (isAggregatorLost(nowNanos)) {
            // The aggregator's bucket overflows meanwhile, so charging the debt later would refuse other requests.
            int _ = pending.takeDebt();
            peers.markDegraded(nowNanos);
            return false;
        }
        long confirmationNanos = loan != null ? loan.borrower.getCycleNanos() : getElectionNanos();
        boolean covered = pending.addDebt() <= 1 + share.getPolicy().getQuotaRate() * confirmationNanos / 1e9;
        servePending(nowNanos);
        return covered;
    }

    private boolean isAggregatorLost(long nowNanos) {
        return loan != null
                && !loan.isEmpty()
                && (loan.borrower.isReplyOverdue(THRESHOLDS.waitTimeoutNanos(), nowNanos)
                        || !loan.aggregator.isInContact(nowNanos));
    }

    /** Grants the waiters that the own bucket covers, and seeks tokens for the rest in the way of the present role. */
    private void servePending(long nowNanos) {
        pending.grantWaiters(() -> share.bucket.takeTokens(1, nowNanos) == 1);
        if (pending.needsTokens() && role == QuotaRole.LOCAL) {
            startCandidacy(nowNanos);
        } else if (pending.needsTokens() && aggregate != null && role == QuotaRole.AGGREGATOR) {
            aggregate.collectShares(true, nowNanos);
            if (aggregate.hasAllShares(nowNanos)) {
                share.chargeDebt(pending.takeDebt(), nowNanos);
                pending.confirmDebt();
                pending.denyWaiters(Long.MAX_VALUE);
            }
        }
        scheduleTimer(nowNanos);
    }

    private void scheduleTimer(long nowNanos) {
        long dueNanos = pending.getNextExpiryNanos();
        if (loan != null) {
            dueNanos = Math.min(dueNanos, loan.borrower.getRequestDueNanos(pending.needsTokens()));
            if (loan.isEmpty() && pending.needsTokens()) {
                dueNanos = Math.min(dueNanos, nowNanos + THRESHOLDS.electionNanos());
            }
        }
        if (dueNanos != Long.MAX_VALUE) {
            timer.scheduleBy(Math.max(dueNanos, nowNanos));
        }
    }

    private void onTimer(long nowNanos) {
        if (closed) {
            return;
        }
        // An aggregator that holds nothing of this share can be replaced while the waiters still have time.
        if (loan != null && loan.isEmpty() && loan.borrower.isReplyOverdue(2 * THRESHOLDS.electionNanos(), nowNanos)) {
            endLoan(nowNanos);
        }
        pending.grantWaiters(() -> share.bucket.takeTokens(1, nowNanos) == 1);
        pending.denyWaiters(nowNanos);
        if (loan != null && nowNanos >= loan.borrower.getRequestDueNanos(pending.needsTokens())) {
            loan.borrower.sendRequest(
                    pending.markRequested(), pending.getMinReserveFraction(), pending.takeDebt(), nowNanos);
        }
        servePending(nowNanos);
    }

    private long getElectionNanos() {
        return THRESHOLDS.electionNanos() + 2 * peers.maxRoundTripNanos;
    }

    private void startCandidacy(long nowNanos) {
        if (peers.sessions.isEmpty()) {
            return;
        }
        setRole(QuotaRole.CANDIDATE);
        peers.wakeIdlePeers();
        peers.schedule(getElectionNanos(), timeNanos -> {
            if (role == QuotaRole.CANDIDATE && !startAggregate(timeNanos)) {
                setRole(QuotaRole.LOCAL);
            }
        });
        PeerSession arbiter = peers.selectArbiter(share.getPolicy().getName(), nowNanos);
        if (arbiter != null) {
            share.sendEntry(arbiter, QuotaEntry.newBuilder().setCandidacy(true));
        } else if (nowNanos >= nominatedUntilNanos) {
            startAggregate(nowNanos);
        }
    }

    private void onCandidacy(PeerSession peer, long nowNanos) {
        if (!peer.canAggregate) {
            startAggregate(nowNanos);
        } else if (aggregate == null && loan == null && nowNanos >= nominatedUntilNanos) {
            nominatedUntilNanos = nowNanos + getElectionNanos();
            share.sendEntry(peer, QuotaEntry.newBuilder().setNomination(true));
        }
    }

    private boolean startAggregate(long nowNanos) {
        if (aggregate != null || loan != null || closed || !peers.canAggregate) {
            return false;
        }
        peers.wakeIdlePeers();
        aggregate = new ShareAggregate(peers, share, this::servePending, nowNanos);
        setRole(QuotaRole.AGGREGATOR);
        aggregate.collectShares(pending.hasWaiters(), nowNanos);
        return true;
    }

    /** Stops granting, and returns the shares as soon as the granted tokens are accounted for. */
    private void closeAggregate(long nowNanos) {
        if (aggregate == null) {
            return;
        }
        if (role == QuotaRole.AGGREGATOR) {
            setRole(QuotaRole.CLOSING);
            aggregate.startClosing(nowNanos);
        }
        if (share.getEscrowCount() == 0) {
            aggregate.loans.returnShares(nowNanos);
            aggregate = null;
            setRole(QuotaRole.LOCAL);
            CompetingRequest competitor = competingRequest;
            competingRequest = null;
            if (competitor != null && competitor.peer().isInContact(nowNanos)) {
                onShareRequest(competitor.peer(), competitor.request(), nowNanos);
            }
            servePending(nowNanos);
        }
    }

    /** Called on every tick, and when the gateway starts to drain. */
    void maintainLoans(long nowNanos) {
        if (loan != null) {
            loan.adjustLoan(nowNanos);
        } else if (aggregate != null) {
            aggregate.expireEscrow(nowNanos);
            if (role == QuotaRole.CLOSING || !peers.canAggregate || aggregate.isIdle(nowNanos)) {
                closeAggregate(nowNanos);
            } else {
                aggregate.adjustLoans(nowNanos);
            }
        }
    }

    /** {@code entry} was sent after {@code echoNanos}. */
    void onEntry(PeerSession peer, QuotaEntry entry, long echoNanos, long nowNanos) {
        switch (entry.getBodyCase()) {
            case CANDIDACY -> onCandidacy(peer, nowNanos);
            case NOMINATION -> startAggregate(nowNanos);
            case SHARE_REQUEST -> onShareRequest(peer, entry.getShareRequest(), nowNanos);
            case SHARE_OFFER -> onShareOffer(peer, entry.getShareOffer(), nowNanos);
            case SHARE_ACK -> onShareAck(peer, entry.getShareAck(), nowNanos);
            case TOKEN_REQUEST -> onTokenRequest(peer, entry.getTokenRequest(), nowNanos);
            case TOKEN_REPLY -> onTokenReply(peer, entry.getTokenReply(), nowNanos);
            case TOKEN_HANDOVER -> share.acceptTokens(entry.getTokenHandover(), echoNanos, nowNanos);
            case ADMITTED_COUNT, BODY_NOT_SET -> {}
        }
    }

    private void onShareRequest(PeerSession peer, ShareRequest request, long nowNanos) {
        if (aggregate != null && peers.isOutrankedBy(peer, share.getPolicy().getName())) {
            competingRequest = new CompetingRequest(peer, request);
            closeAggregate(nowNanos);
        } else if (aggregate != null) {
            aggregate.loans.discardAnswers();
        } else if (loan != null && !loan.aggregator.equals(peer) && !loan.isEmpty()) {
            // If the loan's aggregate has closed and its acknowledgement was lost, this gets another acknowledgement.
            loan.repeatOffer();
        } else if (peers.canLend) {
            if (loan == null || !loan.belongsTo(peer, request.getAggregateId())) {
                loan = new ShareLoan(peers, share, peer, request, nowNanos);
                setRole(QuotaRole.LENDER);
            }
            share.handOverSurplus(peer, nowNanos);
            loan.onRequest(request, nowNanos);
            scheduleTimer(nowNanos);
        }
    }

    private void onShareOffer(PeerSession peer, ShareTransfer offer, long nowNanos) {
        if (aggregate != null && aggregate.loans.getRequest().getAggregateId() == offer.getAggregateId()) {
            aggregate.onOffer(peer, offer, nowNanos);
        } else {
            ShareAck.Builder ack = ShareAck.newBuilder().setAggregateId(offer.getAggregateId());
            share.sendEntry(peer, QuotaEntry.newBuilder().setShareAck(ack.setClosed(true)));
        }
    }

    private void onShareAck(PeerSession peer, ShareAck ack, long nowNanos) {
        if (loan != null && loan.belongsTo(peer, ack.getAggregateId())) {
            loan.onAck(ack, nowNanos);
            if (ack.getClosed()) {
                endLoan(nowNanos);
            }
            servePending(nowNanos);
        }
    }

    private void onTokenRequest(PeerSession peer, TokenRequest request, long nowNanos) {
        if (aggregate != null && role == QuotaRole.AGGREGATOR) {
            share.useSurplus(nowNanos);
            aggregate.grantTokens(peer, request, nowNanos);
        } else if (aggregate != null) {
            aggregate.recallTokens(peer, request, nowNanos);
            closeAggregate(nowNanos);
        } else if (request.getRequestId() != 0) {
            TokenReply.Builder reply = TokenReply.newBuilder()
                    .setRequestId(request.getRequestId())
                    .setExpiredCount(request.getHeldCount())
                    .setNotAggregating(true);
            share.sendEntry(peer, QuotaEntry.newBuilder().setTokenReply(reply));
        }
    }

    private void onTokenReply(PeerSession peer, TokenReply reply, long nowNanos) {
        if (reply.getNotAggregating()) {
            reclaimShare(peer, nowNanos);
        } else if (loan != null && loan.borrower.acceptReply(reply, nowNanos)) {
            TokenBorrower borrower = loan.borrower;
            pending.confirmDebt();
            pending.grantWaiters(() -> borrower.takeToken(nowNanos) || share.bucket.takeTokens(1, nowNanos) == 1);
            if (borrower.isQuotaExhausted(nowNanos)) {
                pending.denyWaiters(Long.MAX_VALUE);
            } else if (!reply.getClosing()) {
                pending.denyRequestedWaiters();
            }
        }
        servePending(nowNanos);
    }

    /** {@code peer} no longer uses any share of this gateway. */
    void reclaimShare(PeerSession peer, long nowNanos) {
        if (loan != null && loan.aggregator.equals(peer)) {
            endLoan(nowNanos);
        }
    }

    private void endLoan(long nowNanos) {
        loan = null;
        share.setLentFraction(0, nowNanos);
        setRole(QuotaRole.LOCAL);
    }

    /** {@code peer} has resumed its heartbeats, and has missed the request for shares. */
    void onPeerWoken(PeerSession peer, long nowNanos) {
        if (aggregate != null && role == QuotaRole.AGGREGATOR) {
            aggregate.loans.sendRequest(peer, nowNanos);
        }
    }

    void dropLoan(PeerSession lender, long nowNanos) {
        if (aggregate != null) {
            aggregate.loans.removeLender(lender, nowNanos);
        }
    }

    /** The own share, or the value of a peer's loans, has changed. */
    void updateShare(long nowNanos) {
        if (aggregate != null) {
            aggregate.loans.updateShare(nowNanos);
        } else {
            share.updateLimits(nowNanos);
        }
    }
}
