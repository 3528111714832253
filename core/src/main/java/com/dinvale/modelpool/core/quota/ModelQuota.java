package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides one model's requests at one gateway. {@link QuotaProtocol} gets the tokens that the own bucket lacks. */
final class ModelQuota {
    final QuotaProtocol protocol;
    final GroupCeiling groupCeiling;
    private final PeerGroup peers;
    private final ModelShare share;

    /** For a critical model: the whole quota, which is this gateway's only limit while it reaches no other. */
    private final TokenBucket ceiling = new TokenBucket();

    /** For a critical model: limits the duplicates that are admitted without a token, since any caller can mark one. */
    private final TokenBucket duplicates = new TokenBucket();

    private double peakBeforePause;
    private long backlogUntilNanos;
    private int overdraftCount;
    private int deferredDebtCount;
    private long overdraftStartNanos;
    private long overdraftRenewalNanos = Long.MIN_VALUE;

    ModelQuota(PeerGroup peers, ModelShare share, Consumer<QuotaProtocol> roleListener, long nowNanos) {
        this.peers = peers;
        this.share = share;
        protocol = new QuotaProtocol(peers, share, roleListener);
        groupCeiling = new GroupCeiling(peers, share);
        groupCeiling.resetLimits(nowNanos);
        setPolicy(share.getPolicy(), nowNanos);
        ceiling.addTokens(share.getBurst(), nowNanos);
        duplicates.addTokens(share.getBurst(), nowNanos);
    }

    void setPolicy(ModelPolicy policy, long nowNanos) {
        boolean quotaChanged = !share.hasSameQuota(policy);
        share.setPolicy(policy, nowNanos);
        if (quotaChanged) {
            overdraftRenewalNanos = Long.MIN_VALUE;
            groupCeiling.resetLimits(nowNanos);
        }
        ceiling.setLimits(policy.getQuotaRate(), policy.getQuotaBurst(), nowNanos);
        duplicates.setLimits(policy.getQuotaRate() * THRESHOLDS.shortFraction(), policy.getQuotaBurst(), nowNanos);
    }

    /**
     * The backlog of a pause arrives faster than it was sent, and would use up the other gateways' tokens. It cannot be
     * told from new requests, so together they are limited to the demand before the pause, or to half of the own share.
     */
    void limitBacklog(long pauseStartNanos, long nowNanos, long untilNanos) {
        if (nowNanos >= backlogUntilNanos) {
            peakBeforePause = share.localDemand.getPeak(pauseStartNanos);
        }
        backlogUntilNanos = untilNanos;
    }

    void handOverTokens(@Nullable PeerSession peer, long nowNanos) {
        if (peer != null) {
            share.handOverTokens(peer, nowNanos);
        }
    }

    ModelPolicy getPolicy() {
        return share.getPolicy();
    }

    /** Whether a new object with a full bucket would decide the same, apart from the demand before the last {@code quietNanos}. */
    boolean isIdle(long nowNanos, long quietNanos) {
        return protocol.isIdle()
                && deferredDebtCount == 0
                && nowNanos >= overdraftRenewalNanos
                && share.localDemand.isIdle(nowNanos, quietNanos)
                && share.bucket.isFull(nowNanos)
                && ceiling.isFull(nowNanos)
                && duplicates.isFull(nowNanos)
                && groupCeiling.isFull(nowNanos);
    }

    void discardSurplus() {
        share.resetSurplus();
    }

    private boolean exceedsBacklogLimit(long nowNanos) {
        return nowNanos < backlogUntilNanos
                && peers.ownShare < 1
                && share.localDemand.getLevel(nowNanos) > Math.max(peakBeforePause, share.getOwnCapacity() / 2);
    }

    void acquireToken(boolean duplicate, TokenCallback callback, long nowNanos) {
        if (duplicate) {
            admitDuplicate(callback, nowNanos);
        } else if (share.isCritical()) {
            admitCritical(callback, nowNanos);
        } else if (exceedsBacklogLimit(nowNanos)) {
            share.denyToken(callback, Long.MAX_VALUE);
        } else if (callback.isYielding() && protocol.takeSpareToken(callback.getReserveFraction(), nowNanos)) {
            callback.onTokenGranted();
        } else if (protocol.isReserveReached(callback.getReserveFraction(), nowNanos)) {
            share.denyToken(callback, Long.MAX_VALUE);
        } else if (protocol.takeToken(nowNanos)) {
            callback.onTokenGranted();
        } else if (protocol.isQuotaExhausted(nowNanos) || !protocol.awaitToken(callback, nowNanos)) {
            share.denyToken(callback, share.bucket.getEmptyNanos(nowNanos));
        }
    }

    /** A critical request never waits: without a token it is admitted, and charged afterwards. */
    private void admitCritical(TokenCallback callback, long nowNanos) {
        double reserveFraction = callback.getReserveFraction();
        if (!ceiling.hasSpareToken(reserveFraction, nowNanos)) {
            callback.onTokenDenied(ceiling.getEmptyNanos(nowNanos));
            return;
        }
        if (reserveFraction > 0 && peers.isDegraded(nowNanos) && groupCeiling.isExhausted(reserveFraction, nowNanos)) {
            share.denyToken(callback, Long.MAX_VALUE);
            return;
        }
        if (!peers.isDegraded(nowNanos) && protocol.takeSpareToken(reserveFraction, nowNanos)) {
            ceiling.takeTokens(1, nowNanos);
            callback.onTokenGranted();
            return;
        }
        if (!peers.isDegraded(nowNanos) && protocol.isReserveReached(reserveFraction, nowNanos)) {
            admitBeyondReserve(callback, nowNanos);
            return;
        }
        repayDeferredDebt(reserveFraction, nowNanos);
        boolean covered = protocol.takeToken(nowNanos);
        if (!covered && !peers.isDegraded(nowNanos)) {
            if (protocol.isQuotaExhausted(nowNanos) && !takeOverdraft(nowNanos)) {
                protocol.refreshDebt(nowNanos);
                share.denyToken(callback, share.bucket.getEmptyNanos(nowNanos));
                return;
            }
            covered = protocol.incurDebt(nowNanos);
        } else if (!covered && groupCeiling.isExhausted(0, nowNanos)) {
            share.denyToken(callback, Long.MAX_VALUE);
            return;
        }
        ceiling.takeTokens(1, nowNanos);
        // The requests in the backlog of a pause were sent earlier, and must not cause refusals at the other gateways.
        if (peers.isDegraded(nowNanos) && nowNanos >= backlogUntilNanos) {
            groupCeiling.recordOwnAdmission(nowNanos);
        }
        if (covered) {
            callback.onTokenGranted();
        } else {
            callback.onQuotaOverdrawn();
        }
    }

    /** As {@link #takeOverdraft}, but charging the debt at once would spend the reserve, so it waits for spare tokens. */
    private void admitBeyondReserve(TokenCallback callback, long nowNanos) {
        if (peers.ownShare >= 1 || deferredDebtCount + 1 > share.getOwnCapacity()) {
            share.denyToken(callback, Long.MAX_VALUE);
            return;
        }
        deferredDebtCount++;
        ceiling.takeTokens(1, nowNanos);
        callback.onTokenGranted();
    }

    private void repayDeferredDebt(double reserveFraction, long nowNanos) {
        if (deferredDebtCount > 0
                && !share.isShort(nowNanos)
                && share.bucket.getSpareTokens(reserveFraction, nowNanos) >= 2
                && protocol.takeToken(nowNanos)) {
            deferredDebtCount--;
        }
    }

    /**
     * When callers leave a stalled gateway, the tokens that it has kept are unspent, and the quota only seems exhausted. So
     * each exhaustion begins with an overdraft of one share. It is charged as debt, and is renewed
     * only after the debt is repaid and the overload has ended.
     */
    private boolean takeOverdraft(long nowNanos) {
        if (nowNanos >= overdraftRenewalNanos) {
            overdraftStartNanos = nowNanos;
            overdraftCount = peers.ownShare < 1 ? (int) share.getOwnCapacity() : 0;
        }
        overdraftRenewalNanos = nowNanos + Math.max(THRESHOLDS.recoveryNanos(), protocol.getRepaymentNanos(nowNanos));
        if (overdraftCount > 0) {
            overdraftCount--;
            return true;
        }
        // Every request is counted while the bucket is in debt, although its rate repays most of them.
        return peers.ownShare < 1
                && nowNanos - overdraftStartNanos < THRESHOLDS.contactNanos()
                && protocol.estimateDebt(nowNanos) + 1 <= share.getOwnCapacity();
    }

    private void admitDuplicate(TokenCallback callback, long nowNanos) {
        TokenBucket bucket = share.bucket;
        if (bucket.getDeficit(nowNanos) <= bucket.getCapacity() * THRESHOLDS.shortFraction()
                && bucket.takeTokens(1, nowNanos) == 1) {
            callback.onTokenGranted();
        } else if (share.isCritical() && duplicates.takeTokens(1, nowNanos) == 1) {
            callback.onQuotaOverdrawn();
        } else {
            share.denyToken(callback, Long.MAX_VALUE);
        }
    }
}
