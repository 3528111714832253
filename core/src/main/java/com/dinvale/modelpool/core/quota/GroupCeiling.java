package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.QuotaEntry;

/**
 * While a part of a critical quota is unreachable, limits the gateways that still reach each other to its rate together.
 * Each charges the others' admissions to a bucket of its own. They arrive late and in batches, for which that bucket has capacity.
 */
final class GroupCeiling {
    private final PeerGroup peers;
    private final ModelShare share;
    private final TokenBucket bucket = new TokenBucket();
    private int unreportedCount;

    GroupCeiling(PeerGroup peers, ModelShare share) {
        this.peers = peers;
        this.share = share;
    }

    /** Starts with a full bucket for the share's present quota. */
    void resetLimits(long nowNanos) {
        double rate = share.getPolicy().getQuotaRate();
        bucket.setLimits(rate, share.getBurst() + rate * THRESHOLDS.recoveryNanos() / 1e9, nowNanos);
        bucket.addTokens(bucket.getDeficit(nowNanos), nowNanos);
    }

    boolean isExhausted(double reserveFraction, long nowNanos) {
        return !peers.sessions.isEmpty() && !bucket.hasSpareToken(reserveFraction, nowNanos);
    }

    boolean isFull(long nowNanos) {
        return bucket.isFull(nowNanos);
    }

    void recordOwnAdmission(long nowNanos) {
        chargeAdmissions(1, nowNanos);
        if (unreportedCount++ == 0) {
            peers.schedule(THRESHOLDS.tickNanos(), _ -> reportAdmissions());
        }
    }

    /** The debt is limited, so that the refusals end soon after an overload. */
    void chargeAdmissions(int count, long nowNanos) {
        bucket.addTokens(-Math.min(count, bucket.getTokens(nowNanos) + bucket.getCapacity()), nowNanos);
    }

    private void reportAdmissions() {
        peers.sessions.forEach(
                peer -> share.sendEntry(peer, QuotaEntry.newBuilder().setAdmittedCount(unreportedCount)));
        unreportedCount = 0;
    }
}
