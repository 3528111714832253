package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import java.util.*;
import org.jspecify.annotations.Nullable;

/**
 * Gets one model's tokens from its aggregator, with one request in flight.
 *
 * <p>An inference request that finds no token waits for the reply, with three exceptions. It is refused at once while
 * the aggregator is known to be empty, and under sustained overload, when tokens are prefetched instead. A critical
 * request is otherwise admitted at once, and charged afterwards.
 */
final class TokenBorrower {
    /** For requests that wait, the interval is a quarter of this. */
    private static final long PREFETCH_INTERVAL_NANOS = 2_000_000;

    private static final long DEMAND_WINDOW_NANOS = 10_000_000;
    private static final int MIN_PREFETCH_COUNT = 4;
    private static final long IDLE_NANOS = 20_000_000;
    private static final long REPLY_TIMEOUT_NANOS = 250_000_000;

    /** In a large pool, the interval grows by this much with each peer, which bounds an aggregator's total load. */
    private static final long INTERVAL_PER_PEER_NANOS = 1_000_000;

    private static final long MAX_INTERVAL_NANOS = 40_000_000;

    /** Leaves the waiters time for an election, if the aggregator can be replaced. */
    private static final long FAILOVER_TIMEOUT_NANOS = 25_000_000;

    private static final long MAX_EMPTY_NANOS = 100_000_000;
    private static final int MAX_WAITERS = 8192;

    private record Waiter(TokenCallback callback, long expiryNanos) {}

    private final QuotaManager manager;
    private final ModelQuota model;
    private final Queue<Waiter> waiters = new ArrayDeque<>(1);
    private @Nullable PeerSession aggregator;
    private Scheduler.@Nullable Timer timer;
    private long timerNanos;
    private boolean closed;

    /** 0 if no request is in flight. */
    private long requestId;

    private long requestNanos;
    private int requestedWaiterCount;
    private int tokenCount;
    private long tokenExpiryNanos;

    /** Whether the aggregator has tokens in escrow for this gateway. */
    private boolean unsettled;

    private int debtCount;

    /** {@link #debtCount} and the debt of requests that have no reply. */
    private int unconfirmedDebtCount;

    private int refusedCount;
    private long emptyUntilNanos;
    private long overloadedUntilNanos;
    private long lastAttemptNanos;
    private int attemptsSinceRequest;
    private long windowStartNanos;
    private int windowAttemptCount;
    private int previousWindowAttemptCount;

    TokenBorrower(QuotaManager manager, ModelQuota model) {
        this.manager = manager;
        this.model = model;
    }

    boolean hasWaiters() {
        return !waiters.isEmpty();
    }

    void close() {
        closed = true;
        denyWaiters(waiters.size());
    }

    /** Spends one of the granted tokens, unless none is left or they have expired. */
    private boolean takeToken(long nowNanos) {
        boolean available = tokenCount > 0 && nowNanos < tokenExpiryNanos;
        tokenCount -= available ? 1 : 0;
        return available;
    }

    /** Counts an attempt, and takes a token if one is at hand. */
    boolean takePrefetchedToken(long nowNanos) {
        recordAttempt(nowNanos);
        boolean granted = takeToken(nowNanos);
        scheduleRequest(nowNanos);
        return granted;
    }

    /** Decides a request whose attempt has been recorded. */
    void acquireToken(TokenCallback callback, long nowNanos) {
        boolean granted = takeToken(nowNanos);
        boolean refused = !granted && (nowNanos < emptyUntilNanos || nowNanos < overloadedUntilNanos);
        boolean overdrawn = false;
        if (!granted && !refused && model.isCritical()) {
            granted = true;
            debtCount++;
            // A reachable aggregator confirms the debt before it exceeds what the quota yields in that time.
            unconfirmedDebtCount++;
            overdrawn = unconfirmedDebtCount > 1 + model.getPolicy().getQuotaRate() * getRefillNanos() / 1e9;
            if (isReplyOverdue(nowNanos)) {
                // The stalled aggregator's bucket overflows meanwhile, so charging this debt would refuse later
                // requests.
                debtCount = 0;
                overdrawn = true;
                manager.markDegraded(nowNanos);
            }
        } else if (!granted && !refused) {
            PeerSession target = requestId != 0 ? aggregator : model.getAggregator();
            refused = waiters.size()
                            >= Math.min(
                                    MAX_WAITERS,
                                    model.getBurst() + model.getPolicy().getQuotaRate() * 0.01)
                    || isReplyOverdue(nowNanos)
                    || (target != null && !target.isInContact(nowNanos) && !model.canLeaveAggregator());
            if (!refused) {
                waiters.add(new Waiter(callback, nowNanos + QuotaTiming.WAIT_TIMEOUT_NANOS));
                manager.countWaitedRequest();
            }
        }
        refusedCount += refused && refusedCount < MAX_WAITERS ? 1 : 0;
        scheduleRequest(nowNanos);
        if (overdrawn) {
            model.grantOverdraft(callback, nowNanos);
        } else if (granted) {
            model.grantToken(callback, nowNanos);
        } else if (refused) {
            model.denyToken(callback, Long.MAX_VALUE);
        }
    }

    private boolean isReplyOverdue(long nowNanos) {
        return requestId != 0 && nowNanos - requestNanos >= QuotaTiming.WAIT_TIMEOUT_NANOS + getRoundTripNanos();
    }

    /** This gateway's own aggregate may have to collect shares before it replies. */
    private long getRoundTripNanos() {
        return aggregator == null ? manager.getMaxRoundTripNanos() : aggregator.roundTripNanos;
    }

    private long getPrefetchIntervalNanos() {
        return manager.isLargePool() && aggregator != null
                ? Math.min(
                        MAX_INTERVAL_NANOS,
                        INTERVAL_PER_PEER_NANOS * manager.getSessions().size())
                : PREFETCH_INTERVAL_NANOS;
    }

    /** Tokens must last from one request until the reply to the next. */
    private long getRefillNanos() {
        return getRoundTripNanos() + Math.max(getRoundTripNanos(), getPrefetchIntervalNanos());
    }

    private long getIdleNanos() {
        return IDLE_NANOS - PREFETCH_INTERVAL_NANOS + getRefillNanos();
    }

    private long getReplyDueNanos() {
        return requestNanos
                + 2 * getRoundTripNanos()
                + (model.canLeaveAggregator() && !waiters.isEmpty() ? FAILOVER_TIMEOUT_NANOS : REPLY_TIMEOUT_NANOS);
    }

    void recordAttempt(long nowNanos) {
        long windowNanos = Math.max(DEMAND_WINDOW_NANOS, getRefillNanos());
        if (nowNanos - windowStartNanos >= windowNanos) {
            boolean consecutive = nowNanos - windowStartNanos < 2 * windowNanos;
            previousWindowAttemptCount = consecutive ? windowAttemptCount : 0;
            windowStartNanos = consecutive ? windowStartNanos + windowNanos : nowNanos;
            windowAttemptCount = 0;
        }
        windowAttemptCount++;
        attemptsSinceRequest++;
        lastAttemptNanos = nowNanos;
    }

    /** Returns how many tokens to ask for ahead of the requests that will spend them. */
    private int getPrefetchCount(long nowNanos) {
        if (attemptsSinceRequest == 0 || !model.hasAggregator() || nowNanos - lastAttemptNanos >= getIdleNanos()) {
            return 0;
        }
        if (model.prefetchesEarly()) {
            return Math.max(0, Math.max(windowAttemptCount, previousWindowAttemptCount) + 1 - tokenCount);
        }
        if (nowNanos < overloadedUntilNanos) {
            return Math.max(0, Math.max(attemptsSinceRequest, previousWindowAttemptCount) - tokenCount);
        }
        // One burst says nothing about the next 10 ms, so the demand must show in two consecutive windows.
        boolean steady = previousWindowAttemptCount >= MIN_PREFETCH_COUNT && !model.isCritical();
        return steady && 2 * tokenCount <= previousWindowAttemptCount ? previousWindowAttemptCount - tokenCount : 0;
    }

    void scheduleRequest(long nowNanos) {
        long waitDueNanos =
                waiters.isEmpty() ? Long.MAX_VALUE : waiters.element().expiryNanos();
        long dueNanos;
        if (requestId != 0) {
            dueNanos = Math.min(getReplyDueNanos(), waitDueNanos);
        } else if (!model.hasAggregator() && (debtCount > 0 || !waiters.isEmpty())) {
            model.requestAggregation(nowNanos);
            if (waiters.isEmpty()) {
                return;
            }
            dueNanos = waitDueNanos;
        } else if (!waiters.isEmpty()) {
            dueNanos = Math.min(requestNanos + getPrefetchIntervalNanos() / 4, waitDueNanos);
        } else if (debtCount > 0 || getPrefetchCount(nowNanos) > 0) {
            dueNanos = Math.max(requestNanos + getPrefetchIntervalNanos(), debtCount > 0 ? 0 : emptyUntilNanos);
        } else if (unsettled) {
            dueNanos = tokenCount == 0 ? nowNanos : Math.min(lastAttemptNanos + getIdleNanos(), tokenExpiryNanos);
        } else {
            return;
        }
        if (timer == null || Math.max(dueNanos, nowNanos) < timerNanos) {
            if (timer != null) {
                timer.cancel();
            }
            timerNanos = Math.max(dueNanos, nowNanos);
            timer = manager.getClock().schedule(timerNanos - nowNanos, this::onTimer);
        }
    }

    private void onTimer() {
        timer = null;
        long nowNanos = manager.expireShares();
        if (closed) {
            return;
        }
        if (requestId != 0 && nowNanos >= getReplyDueNanos()) {
            requestId = 0;
            if (aggregator != null && model.canLeaveAggregator()) {
                model.reclaimShare(aggregator, nowNanos);
            }
        }
        grantWaitersLocally(nowNanos);
        while (!waiters.isEmpty() && nowNanos >= waiters.element().expiryNanos()) {
            denyWaiters(1);
        }
        if (requestId == 0) {
            sendRequest(nowNanos);
        }
        scheduleRequest(nowNanos);
    }

    private void sendRequest(long nowNanos) {
        int prefetchCount = getPrefetchCount(nowNanos);
        boolean needsReply = model.hasAggregator() && (!waiters.isEmpty() || debtCount > 0 || prefetchCount > 0);
        boolean refund = nowNanos >= tokenExpiryNanos || nowNanos - lastAttemptNanos >= getIdleNanos();
        if (!needsReply && !(unsettled && (tokenCount == 0 || refund))) {
            return;
        }
        PeerSession target = needsReply ? model.getAggregator() : aggregator;
        if (!Objects.equals(target, aggregator)) {
            aggregator = target;
            tokenCount = 0;
        }
        TokenRequest.Builder request = TokenRequest.newBuilder();
        if (refund) {
            request.setRefundCount(tokenCount);
            tokenCount = 0;
        }
        unsettled = tokenCount > 0;
        if (needsReply) {
            requestId = manager.createId();
            requestNanos = nowNanos;
            requestedWaiterCount = waiters.size();
            request.setRequestId(requestId)
                    .setWaitingCount(requestedWaiterCount)
                    .setPrefetchCount(prefetchCount)
                    .setHeldCount(tokenCount)
                    .setDebtCount(debtCount)
                    .setRefusedCount(refusedCount);
            refusedCount = 0;
            debtCount = 0;
            attemptsSinceRequest = 0;
        }
        deliverRequest(target, request.build(), nowNanos);
    }

    private void deliverRequest(@Nullable PeerSession target, TokenRequest request, long nowNanos) {
        if (target == null) {
            model.onTokenRequest(null, request, nowNanos);
        } else {
            model.sendEntry(target, QuotaEntry.newBuilder().setTokenRequest(request));
        }
    }

    void onReply(TokenReply reply, long nowNanos) {
        if (requestId == 0 || reply.getRequestId() != requestId) {
            return;
        }
        requestId = 0;
        unconfirmedDebtCount = debtCount;
        tokenCount = Math.max(0, tokenCount - reply.getExpiredCount()) + reply.getGrantedCount();
        tokenExpiryNanos = requestNanos + QuotaTiming.TOKEN_NANOS;
        unsettled |= reply.getGrantedCount() > 0;
        emptyUntilNanos = requestNanos + Math.min(reply.getEmptyNanos(), MAX_EMPTY_NANOS);
        overloadedUntilNanos = reply.getOverloaded() ? Math.max(nowNanos, emptyUntilNanos) + getIdleNanos() : 0;
        while (!waiters.isEmpty() && takeToken(nowNanos)) {
            model.grantToken(removeWaiter(), nowNanos);
        }
        grantWaitersLocally(nowNanos);
        // If the aggregator has changed, the waiters are asked for again, up to their timeout.
        if (!reply.getNotAggregating() && !reply.getClosing()) {
            denyWaiters(nowNanos < emptyUntilNanos || reply.getOverloaded() ? waiters.size() : requestedWaiterCount);
        }
        scheduleRequest(nowNanos);
    }

    void grantWaitersLocally(long nowNanos) {
        while (!waiters.isEmpty() && model.takeOwnToken(nowNanos)) {
            model.grantToken(removeWaiter(), nowNanos);
        }
    }

    private TokenCallback removeWaiter() {
        requestedWaiterCount = Math.max(0, requestedWaiterCount - 1);
        return waiters.remove().callback();
    }

    private void denyWaiters(int count) {
        for (int index = 0; index < count && !waiters.isEmpty(); index++) {
            model.denyToken(removeWaiter(), Long.MAX_VALUE);
        }
    }
}
