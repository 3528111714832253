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
    private static final long REQUEST_INTERVAL_NANOS = 500_000;
    private static final long PREFETCH_INTERVAL_NANOS = 2_000_000;
    private static final long DEMAND_WINDOW_NANOS = 10_000_000;
    private static final int MIN_PREFETCH_COUNT = 4;
    private static final long IDLE_NANOS = 20_000_000;
    private static final long REPLY_TIMEOUT_NANOS = 250_000_000;

    /** A refusal must be quick, also when the aggregator has died or stalls. */
    private static final long WAIT_TIMEOUT_NANOS = 60_000_000;

    private static final long MAX_EMPTY_NANOS = 100_000_000;
    private static final int MAX_WAITERS = 8192;

    private final QuotaManager manager;
    private final ModelQuota model;
    private final Queue<TokenCallback> waiters = new ArrayDeque<>(1);
    private @Nullable PeerSession aggregator;
    private Scheduler.@Nullable Timer timer;
    private long timerNanos;
    private boolean closed;

    /** 0 if no request is in flight. */
    private long requestId;

    private long requestNanos;
    private int requestedWaiterCount;
    private long firstWaitNanos;
    private int tokenCount;
    private long tokenExpiryNanos;

    /** Whether the aggregator has tokens in escrow for this gateway. */
    private boolean unsettled;

    private int debtCount;
    private int refusedCount;
    private long emptyUntilNanos;
    private long overloadedUntilNanos;
    private long nextHintNanos;
    private long lastAttemptNanos;
    private int attemptsSinceRequest;
    private long windowIndex;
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

    /** Tells the aggregator that the local share runs low. */
    void requestAggregation(long nowNanos) {
        if (nowNanos >= nextHintNanos
                && requestId == 0
                && !unsettled
                && !manager.getSessions().isEmpty()) {
            nextHintNanos = nowNanos + REPLY_TIMEOUT_NANOS;
            deliverRequest(model.findAggregator(nowNanos), TokenRequest.getDefaultInstance(), nowNanos);
        }
    }

    void acquireToken(TokenCallback callback, long nowNanos) {
        recordAttempt(nowNanos);
        boolean granted = tokenCount > 0 && nowNanos < tokenExpiryNanos;
        boolean refused = !granted && (nowNanos < emptyUntilNanos || nowNanos < overloadedUntilNanos);
        if (granted) {
            tokenCount--;
        } else if (!refused && model.isCritical()) {
            granted = true;
            debtCount++;
            if (isReplyOverdue(nowNanos)) {
                // The stalled aggregator's bucket overflows meanwhile, so charging this debt would refuse later
                // requests.
                debtCount = 0;
                manager.markDegraded(nowNanos);
            }
        } else if (!refused) {
            PeerSession target = requestId != 0 ? aggregator : model.findAggregator(nowNanos);
            refused = waiters.size()
                            >= Math.min(
                                    MAX_WAITERS,
                                    model.getBurst() + model.getPolicy().getQuotaRate() * 0.01)
                    || isReplyOverdue(nowNanos)
                    || (target != null && !target.isInContact(nowNanos));
            if (!refused) {
                firstWaitNanos = waiters.isEmpty() ? nowNanos : firstWaitNanos;
                waiters.add(callback);
                manager.countWaitedRequest();
            }
        }
        refusedCount += refused && refusedCount < MAX_WAITERS ? 1 : 0;
        scheduleRequest(nowNanos);
        if (granted) {
            model.grantToken(callback, nowNanos);
        } else if (refused) {
            model.denyToken(callback, Long.MAX_VALUE);
        }
    }

    private boolean isReplyOverdue(long nowNanos) {
        return requestId != 0 && nowNanos - requestNanos >= WAIT_TIMEOUT_NANOS;
    }

    private void recordAttempt(long nowNanos) {
        long index = nowNanos / DEMAND_WINDOW_NANOS;
        if (index != windowIndex) {
            previousWindowAttemptCount = index == windowIndex + 1 ? windowAttemptCount : 0;
            windowIndex = index;
            windowAttemptCount = 0;
        }
        windowAttemptCount++;
        attemptsSinceRequest++;
        lastAttemptNanos = nowNanos;
    }

    /** Returns how many tokens to ask for ahead of the requests that will spend them. */
    private int getPrefetchCount(long nowNanos) {
        if (attemptsSinceRequest == 0 || nowNanos - lastAttemptNanos >= IDLE_NANOS) {
            return 0;
        }
        if (nowNanos < overloadedUntilNanos) {
            return Math.max(0, Math.max(attemptsSinceRequest, previousWindowAttemptCount) - tokenCount);
        }
        // One burst says nothing about the next 10 ms, so the demand must show in two consecutive windows.
        boolean steady = previousWindowAttemptCount >= MIN_PREFETCH_COUNT && !model.isCritical();
        return steady && 2 * tokenCount <= previousWindowAttemptCount ? previousWindowAttemptCount - tokenCount : 0;
    }

    private void scheduleRequest(long nowNanos) {
        long dueNanos;
        if (requestId != 0) {
            dueNanos = Math.min(
                    requestNanos + REPLY_TIMEOUT_NANOS,
                    waiters.isEmpty() ? Long.MAX_VALUE : firstWaitNanos + WAIT_TIMEOUT_NANOS);
        } else if (!waiters.isEmpty()) {
            dueNanos = requestNanos + REQUEST_INTERVAL_NANOS;
        } else if (debtCount > 0 || getPrefetchCount(nowNanos) > 0) {
            dueNanos = Math.max(requestNanos + PREFETCH_INTERVAL_NANOS, debtCount > 0 ? 0 : emptyUntilNanos);
        } else if (unsettled) {
            dueNanos = tokenCount == 0 ? nowNanos : Math.min(lastAttemptNanos + IDLE_NANOS, tokenExpiryNanos);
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
        if (requestId != 0 && nowNanos >= requestNanos + REPLY_TIMEOUT_NANOS) {
            requestId = 0;
        }
        if (nowNanos >= firstWaitNanos + WAIT_TIMEOUT_NANOS) {
            requestedWaiterCount = 0;
            denyWaiters(waiters.size());
        }
        if (requestId == 0) {
            sendRequest(nowNanos);
        }
        scheduleRequest(nowNanos);
    }

    private void sendRequest(long nowNanos) {
        int prefetchCount = getPrefetchCount(nowNanos);
        boolean needsReply = !waiters.isEmpty() || debtCount > 0 || prefetchCount > 0;
        boolean refund = nowNanos >= tokenExpiryNanos || nowNanos - lastAttemptNanos >= IDLE_NANOS;
        if (!needsReply && !(unsettled && (tokenCount == 0 || refund))) {
            return;
        }
        PeerSession target = needsReply ? model.findAggregator(nowNanos) : aggregator;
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
        tokenCount = Math.max(0, tokenCount - reply.getExpiredCount()) + reply.getGrantedCount();
        tokenExpiryNanos = requestNanos + QuotaTiming.TOKEN_NANOS;
        unsettled |= reply.getGrantedCount() > 0;
        emptyUntilNanos = requestNanos + Math.min(reply.getEmptyNanos(), MAX_EMPTY_NANOS);
        overloadedUntilNanos = reply.getOverloaded() ? Math.max(nowNanos, emptyUntilNanos) + IDLE_NANOS : 0;
        int unansweredCount = requestedWaiterCount;
        for (; nowNanos < tokenExpiryNanos && tokenCount > 0 && !waiters.isEmpty(); unansweredCount--) {
            tokenCount--;
            model.grantToken(waiters.remove(), nowNanos);
        }
        // If the aggregator has changed, the waiters are asked for again, up to their timeout.
        if (!reply.getNotAggregating() && !reply.getClosing()) {
            denyWaiters(nowNanos < emptyUntilNanos || reply.getOverloaded() ? waiters.size() : unansweredCount);
            firstWaitNanos = Math.max(firstWaitNanos, requestNanos);
        }
        scheduleRequest(nowNanos);
    }

    private void denyWaiters(int count) {
        for (int index = 0; index < count && !waiters.isEmpty(); index++) {
            model.denyToken(waiters.remove(), Long.MAX_VALUE);
        }
    }
}
