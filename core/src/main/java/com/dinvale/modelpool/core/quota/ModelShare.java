package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.QuotaEntry;
import com.dinvale.modelpool.api.proto.TokenHandover;

/** The part of one model's quota that a gateway holds: its own share, less what is lent, plus what is borrowed. */
final class ModelShare {
    final TokenBucket bucket = new TokenBucket();
    final DemandMeter localDemand = new DemandMeter();
    private final SurplusTokens surplus = new SurplusTokens();
    private final PeerGroup peers;
    private ModelPolicy policy;
    private double lentFraction;
    private double borrowedShare;

    /** Tokens that were granted to peers and are not known to be spent. They count against the bucket's capacity. */
    private int escrowCount;

    /** The quota is known to be the same in every revision from this one to the applied one. */
    private long quotaRevision;

    ModelShare(PeerGroup peers, ModelPolicy policy, long nowNanos) {
        this.peers = peers;
        this.policy = policy;
        quotaRevision = peers.policyRevision;
        setPolicy(policy, nowNanos);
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

    /** Returns the time in which the quota's rate fills its burst. */
    long getRefillNanos() {
        return (long) Math.min(TokenBucket.MAX_WAIT_NANOS, 1e9 * getBurst() / policy.getQuotaRate());
    }

    /** Returns the capacity of the gateway's own share, whatever is lent or borrowed. */
    double getOwnCapacity() {
        return getBurst() * peers.ownShare;
    }

    /** Returns the fraction of the quota that fills the bucket. */
    double getFraction() {
        return peers.ownShare * (1 - lentFraction) + borrowedShare;
    }

    int getEscrowCount() {
        return escrowCount;
    }

    /** Whether the demand seems to exceed the rate. This is noticed early, because other buckets overflow meanwhile. */
    boolean isShort(long nowNanos) {
        // At a rate that does not refill the deficit soon, it is not noise.
        double noiseTokens = Math.min(THRESHOLDS.noiseTokens(), policy.getQuotaRate() * getFraction() / 2);
        return bucket.getDeficit(nowNanos)
                > Math.max(noiseTokens, bucket.getCapacity() * THRESHOLDS.shortFraction() + 1);
    }

    boolean hasSameQuota(ModelPolicy other) {
        return haveSameQuota(policy, other);
    }

    static boolean haveSameQuota(ModelPolicy first, ModelPolicy second) {
        return first.getQuotaRate() == second.getQuotaRate() && first.getQuotaBurst() == second.getQuotaBurst();
    }

    /** A new quota inherits no surplus, and as debt at most one second of its rate, or its burst if that is more. */
    void setPolicy(ModelPolicy newPolicy, long nowNanos) {
        boolean quotaChanged = !hasSameQuota(newPolicy);
        policy = newPolicy;
        localDemand.setPolicy(policy);
        if (quotaChanged) {
            resetSurplus();
            resizeBucket(nowNanos);
            double maxDebt = Math.max(getBurst(), policy.getQuotaRate());
            bucket.addTokens(Math.max(0, -maxDebt - bucket.getTokens(nowNanos)), nowNanos);
        } else {
            updateLimits(nowNanos);
        }
    }

    void setLentFraction(double fraction, long nowNanos) {
        lentFraction = fraction;
        updateLimits(nowNanos);
    }

    void setBorrowedShare(double share, long nowNanos) {
        borrowedShare = share;
        updateLimits(nowNanos);
    }

    void addEscrow(int tokenCount, long nowNanos) {
        escrowCount += tokenCount;
        updateLimits(nowNanos);
    }

    void updateLimits(long nowNanos) {
        double previousTokens = bucket.peekTokens(peers.validatedNanos);
        resizeBucket(nowNanos);
        addSurplus(Math.max(0, previousTokens - bucket.getTokens(nowNanos)), peers.validatedNanos);
        useSurplus(nowNanos);
    }

    /** Discards the surplus, and keeps none until no gateway serves below the applied revision. */
    void resetSurplus() {
        surplus.discardTokens();
        quotaRevision = peers.policyRevision;
    }

    /** Drops the tokens while a peer may fill their capacity under an earlier quota, faster than the surplus decreases. */
    private void addSurplus(double tokens, long sinceNanos) {
        if (peers.minServingRevision >= quotaRevision) {
            surplus.addTokens(tokens, policy.getQuotaRate(), sinceNanos);
        }
    }

    void useSurplus(long nowNanos) {
        bucket.addTokens(surplus.takeTokens(bucket.getDeficit(nowNanos), policy.getQuotaRate(), nowNanos), nowNanos);
    }

    /** Gives {@code peer} all unspent tokens, unless they would be gone before a gateway can restart. */
    void handOverTokens(PeerSession peer, long nowNanos) {
        double tokens = Math.max(0, bucket.getTokens(nowNanos));
        if (isWorthHandover(tokens)) {
            bucket.addTokens(-tokens, nowNanos);
            addSurplus(tokens, nowNanos);
        }
        handOverSurplus(peer, nowNanos);
    }

    void handOverSurplus(PeerSession peer, long nowNanos) {
        double tokens = surplus.getTokens(policy.getQuotaRate(), nowNanos);
        if (isWorthHandover(tokens)) {
            surplus.discardTokens();
            sendEntry(
                    peer,
                    QuotaEntry.newBuilder()
                            .setTokenHandover(
                                    TokenHandover.newBuilder().setTokens(tokens).setRevision(peers.policyRevision)));
        }
    }

    private boolean isWorthHandover(double tokens) {
        return tokens > policy.getQuotaRate() * THRESHOLDS.recoveryNanos() / 1e9;
    }

    /** The sender gave the tokens up after {@code sinceNanos}, and its bucket has been filling since. */
    void acceptTokens(TokenHandover handover, long sinceNanos, long nowNanos) {
        if (handover.getRevision() == peers.policyRevision) {
            double rate = policy.getQuotaRate();
            addSurplus(SurplusTokens.computeRemainder(handover.getTokens(), rate, nowNanos - sinceNanos), nowNanos);
            useSurplus(nowNanos);
        }
    }

    /** Adds the tokens that come with a loan. The surplus may have filled their capacity, and then takes them. */
    void addLoanTokens(double tokens, long nowNanos) {
        addSurplus(Math.max(0, tokens - bucket.getDeficit(nowNanos)), nowNanos);
        bucket.addTokens(tokens, nowNanos);
    }

    private void resizeBucket(long nowNanos) {
        double fraction = getFraction();
        bucket.setLimits(policy.getQuotaRate() * fraction, getBurst() * fraction - escrowCount, nowNanos);
    }

    void chargeDebt(int debtCount, long nowNanos) {
        bucket.addTokens(-debtCount, nowNanos);
    }

    /** Returns the time in which the quota's whole rate repays the bucket's debt. */
    long getRepaymentNanos(long nowNanos) {
        return (long) Math.clamp(
                -1e9 * bucket.getTokens(nowNanos) / policy.getQuotaRate(), 0.0, (double) TokenBucket.MAX_WAIT_NANOS);
    }

    /** A bucket with a small share overestimates the wait, so the estimate is limited to one token of the whole quota. */
    void denyToken(TokenCallback callback, long emptyNanos) {
        callback.onTokenDenied(
                Math.min(emptyNanos, (long) Math.min(TokenBucket.MAX_WAIT_NANOS, 1e9 / policy.getQuotaRate())));
    }

    void sendEntry(PeerSession peer, QuotaEntry.Builder entry) {
        peers.sendEntry(peer, entry.setModel(policy.getName()).build());
    }
}
