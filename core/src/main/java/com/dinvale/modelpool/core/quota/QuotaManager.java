package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.QuotaBatch;
import com.dinvale.modelpool.api.proto.QuotaEntry;
import java.util.*;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One gateway's part of the pool-wide quotas.
 *
 * <p>Each gateway owns an equal share of every quota, and admits from it without messages. A gateway whose share runs low
 * becomes the model's <em>aggregator</em>: the others lend it parts of their shares, and it grants them tokens. Each part
 * is in one bucket at a time, and granted tokens count against the capacity until they are spent, so the admissions in any
 * interval stay within those of one central bucket. A loan expires when heartbeats stop.
 * In a large pool, only aggregators and {@link Hubs} have sessions with all other gateways.
 */
public final class QuotaManager {
    private final String gatewayId;
    private final Scheduler clock;
    private final LongSupplier leaseExpiryNanos;
    private final PauseAwareClock pauseAwareClock;
    private final ShareTable shares = new ShareTable();
    private final QuotaTable quotas;
    private final Map<String, PeerSession> sessions = new LinkedHashMap<>();
    private final List<PeerSession> restartedSessions = new ArrayList<>();
    private final PeerGroup peers;

    /** The models that may have a loan, so that idle ones cost nothing. */
    private final Set<QuotaProtocol> activeProtocols = new LinkedHashSet<>();

    /** Until this time, loans and tokens from an earlier incarnation may be in use. */
    private final long shareStartNanos;

    private long fencedRevision;
    private boolean active;
    private boolean draining;
    private boolean reachesAll;
    private long nextExpiryNanos = Long.MAX_VALUE;
    private long pausedNanos;

    /**
     * After a pause or a partition, contact with the peers returns one by one. Until all are back or this time has come,
     * this gateway does not aggregate, because it would take some peers' whole shares and lack the others'.
     */
    private long rejoinUntilNanos;

    /**
     * @param clock must be far above 0, which stands for "never"
     * @param leaseExpiryNanos the end of the approval lease; without a lease, a gateway has no shares
     * @param sender sends a message with {@link #takeBatch} to the gateway with the given id
     */
    public QuotaManager(String gatewayId, Scheduler clock, LongSupplier leaseExpiryNanos, Consumer<String> sender) {
        this.gatewayId = gatewayId;
        this.clock = clock;
        this.leaseExpiryNanos = leaseExpiryNanos;
        pauseAwareClock = new PauseAwareClock(clock::getNanos, THRESHOLDS.tickNanos());
        peers = new PeerGroup(gatewayId, clock, this::expireShares, sender, sessions.values());
        quotas = new QuotaTable(peers, activeProtocols::add);
        shareStartNanos = clock.getNanos() + THRESHOLDS.getReclaimNanos();
    }

    /**
     * Takes one token of the model's quota. Calls back once: during this call, or after asking the aggregator.
     *
     * @param duplicate whether another gateway may have admitted the request too. It then never waits, and takes no token
     *     that a first attempt needs.
     */
    public void acquireToken(String modelName, boolean duplicate, TokenCallback callback) {
        long nowNanos = expireShares();
        ModelQuota model = quotas.openQuota(modelName, nowNanos);
        if (model == null || quotas.isRemoved(modelName)) {
            callback.onTokenDenied(THRESHOLDS.contactNanos());
        } else {
            model.acquireToken(duplicate, callback, nowNanos);
        }
    }

    /** Two ticks let aggregators ask a new gateway for its shares before it admits anything. */
    public boolean hasStarted(long nowNanos) {
        return nowNanos >= shareStartNanos + 2 * THRESHOLDS.tickNanos();
    }

    /** Whether this gateway has just resumed from a pause, so that a request may have waited in a socket since then. */
    public boolean isReadingBacklog(long nowNanos) {
        detectPause(nowNanos);
        return quotas.isReadingBacklog(nowNanos);
    }

    /** Whether heartbeats with the hubs do not suffice, because this gateway aggregates, or a share is unreachable. */
    public boolean needsAllPeers(long nowNanos) {
        return !peers.hubs.isPoolReachable() || peers.isDegraded(nowNanos) || peers.aggregating;
    }

    /** Returns the fraction of every quota that belongs to this gateway. */
    public double getOwnShare() {
        return peers.ownShare;
    }

    public int getAggregatedModelCount() {
        return (int) activeProtocols.stream()
                .filter(protocol ->
                        protocol.getRole() == QuotaRole.AGGREGATOR || protocol.getRole() == QuotaRole.CLOSING)
                .count();
    }

    /** Returns the number of quotas that have state, because they are in use. */
    public int getActiveQuotaCount() {
        return quotas.getSize();
    }

    public long getSentEntryCount() {
        return peers.sentEntryCount;
    }

    /** Returns how many inference requests have waited for an aggregator. */
    public long getWaitedRequestCount() {
        return peers.waitedRequestCount;
    }

    /** Returns null for an unknown model. */
    @Nullable
    QuotaRole findRole(String modelName) {
        ModelQuota model = quotas.openQuota(modelName, expireShares());
        return model == null ? null : model.protocol.getRole();
    }

    public void startDrain() {
        draining = true;
        long nowNanos = expireShares();
        maintainLoans(nowNanos);
        quotas.forEachQuota((name, model) -> model.handOverTokens(peers.selectArbiter(name, nowNanos), nowNanos));
    }

    /** {@code fillNewModels} says that no earlier incarnation knew the new models, so their buckets may start full. */
    public void onPolicy(PolicySnapshot snapshot, boolean fillNewModels) {
        long nowNanos = expireShares();
        peers.policyRevision = snapshot.getRevision();
        peers.hubs.applyPolicy(snapshot.getSettings());
        if (shares.updateTargets(snapshot.getSettings(), fencedRevision, nowNanos)) {
            applyShares(nowNanos);
        }
        quotas.applyPolicy(snapshot, fillNewModels, nowNanos);
    }

    /** Every gateway has applied {@code revision}, or has lost its lease. */
    public void setMinServingRevision(long revision) {
        peers.minServingRevision = revision;
    }

    public void onFencedRevision(long revision) {
        fencedRevision = revision;
        if (shares.updateTargets(quotas.getPolicy().getSettings(), fencedRevision, clock.getNanos())) {
            applyShares(clock.getNanos());
        }
    }

    /**
     * Drops the shares whose lease or loan has run out, and returns the time. Must be called before the lease is
     * renewed, so that a gap in the lease is noticed.
     */
    public long expireShares() {
        long nowNanos = clock.getNanos();
        detectPause(nowNanos);
        if (nowNanos >= nextExpiryNanos) {
            expireSessions(nowNanos);
        }
        if (sessions.isEmpty()) {
            rejoinUntilNanos = nowNanos + THRESHOLDS.recoveryNanos();
        }
        if (active != (nowNanos >= shareStartNanos && nowNanos < leaseExpiryNanos.getAsLong())) {
            active = !active;
            applyShares(nowNanos);
        }
        updatePermissions(nowNanos);
        peers.validatedNanos = nowNanos;
        return nowNanos;
    }

    /** Must be called before each round of heartbeats. */
    public void onTick() {
        long nowNanos = expireShares();
        if (shares.raiseShares(nowNanos)) {
            applyShares(nowNanos);
        }
        double reachableShare = getOwnShare();
        peers.maxRoundTripNanos = 0;
        for (PeerSession session : sessions.values()) {
            peers.maxRoundTripNanos = Math.max(peers.maxRoundTripNanos, session.roundTripNanos);
            reachableShare += session.isCurrent(nowNanos) ? session.share : 0;
        }
        reachesAll = reachableShare >= 1 - TokenBucket.EPSILON;
        peers.hubs.checkSessions(sessions.values(), nowNanos);
        if (!reachesAll && !(active && peers.hubs.isPoolReachable())) {
            peers.markDegraded(nowNanos);
        } else {
            rejoinUntilNanos = 0;
        }
        peers.idleIds = !peers.hubs.isPoolReachable()
                ? List.of()
                : shares.getHolderIds().stream()
                        .filter(id -> !id.equals(gatewayId)
                                && !(sessions.containsKey(id)
                                        && sessions.get(id).isCurrent(nowNanos)))
                        .sorted()
                        .toList();
        updatePermissions(nowNanos);
        maintainLoans(nowNanos);
        quotas.dropIdleQuotas(nowNanos);
    }

    private void maintainLoans(long nowNanos) {
        List.copyOf(activeProtocols).forEach(protocol -> protocol.maintainLoans(nowNanos));
        activeProtocols.removeIf(protocol -> protocol.getRole() == QuotaRole.LOCAL);
        peers.aggregating = activeProtocols.stream().anyMatch(protocol -> protocol.getRole() != QuotaRole.LENDER);
        quotas.dropRemovedQuotas();
    }

    public void onPeerRestarted(String peerId) {
        PeerSession session = sessions.remove(peerId);
        if (session != null) {
            session.detached = true;
            restartedSessions.add(session);
            dropLoans(session, clock.getNanos());
        }
    }

    /** Receives the messages of one incarnation in order; {@code echoNanos} is this gateway's clock in the message. */
    public void onPeerMessage(String peerId, long peerClockNanos, long echoNanos, QuotaBatch batch) {
        long nowNanos = expireShares();
        if (nowNanos - echoNanos >= THRESHOLDS.loanNanos()) {
            return;
        }
        PeerSession session = sessions.computeIfAbsent(peerId, id -> new PeerSession(id, peers.createId()));
        session.lastMessageNanos = nowNanos;
        session.peerClockNanos = peerClockNanos;
        session.canAggregate = batch.getCanAggregate();
        session.hub = batch.getHub();
        session.reachesAll = batch.getReachesAll();
        if (batch.getLoanStartNanos() != 0) {
            session.recordRoundTrip(nowNanos - batch.getLoanStartNanos() - batch.getEchoDelayNanos(), nowNanos);
        }
        if (session.peerSessionId != batch.getSessionId()) {
            session.peerSessionId = batch.getSessionId();
            dropLoans(session, nowNanos);
        }
        session.loanExpiryNanos = batch.getLoanStartNanos() + THRESHOLDS.loanNanos();
        updatePeerShare(session, nowNanos);
        if (peers.awaitedIds.remove(peerId)) {
            activeProtocols.forEach(protocol -> protocol.onPeerWoken(session, nowNanos));
        }
        for (QuotaEntry entry : batch.getEntriesList()) {
            ModelQuota model = quotas.openQuota(entry.getModel(), nowNanos);
            if (model != null && entry.hasAdmittedCount()) {
                model.groupCeiling.chargeAdmissions(entry.getAdmittedCount(), nowNanos);
            } else if (model != null) {
                model.protocol.onEntry(session, entry, echoNanos, nowNanos);
            }
        }
    }

    /** Returns the quota part of the next message to {@code peerId}. */
    public QuotaBatch takeBatch(String peerId) {
        QuotaBatch.Builder batch = QuotaBatch.newBuilder()
                .setCanAggregate(peers.canAggregate)
                .setHub(peers.hubs.isHub())
                .setReachesAll(reachesAll);
        PeerSession session = sessions.get(peerId);
        if (session != null) {
            batch.setSessionId(session.sessionId)
                    .setLoanStartNanos(session.peerClockNanos)
                    .setEchoDelayNanos(clock.getNanos() - session.lastMessageNanos)
                    .addAllEntries(session.outbox);
            session.outbox.clear();
        }
        return batch.build();
    }

    /** During a pause, tokens overflow unused. Only a long one leaves a backlog: an overloaded gateway has short ones. */
    private void detectPause(long nowNanos) {
        long pauseNanos = pauseAwareClock.getPausedNanos() - pausedNanos;
        if (pauseNanos == 0) {
            return;
        }
        pausedNanos += pauseNanos;
        peers.markDegraded(nowNanos);
        long gapNanos = pauseNanos + 2 * THRESHOLDS.tickNanos();
        if (gapNanos > THRESHOLDS.recoveryNanos()) {
            quotas.limitBacklog(nowNanos - gapNanos, nowNanos, nowNanos + THRESHOLDS.recoveryNanos());
        }
    }

    private void expireSessions(long nowNanos) {
        nextExpiryNanos = Long.MAX_VALUE;
        // Expired loans are dropped together; otherwise dropping the first would refill a bucket from the others.
        boolean expired = false;
        for (PeerSession session : sessions.values()) {
            if (session.share > 0 && nowNanos >= session.loanExpiryNanos) {
                session.share = 0;
                expired = true;
            }
        }
        if (expired) {
            activeProtocols.forEach(protocol -> protocol.updateShare(nowNanos));
        }
        restartedSessions.removeIf(session -> expireSession(session, nowNanos));
        sessions.values().removeIf(session -> expireSession(session, nowNanos));
    }

    private boolean expireSession(PeerSession session, long nowNanos) {
        if (nowNanos < session.lastMessageNanos + THRESHOLDS.getReclaimNanos()) {
            updatePeerShare(session, nowNanos);
            return false;
        }
        session.detached = true;
        dropLoans(session, nowNanos);
        activeProtocols.forEach(protocol -> protocol.reclaimShare(session, nowNanos));
        return true;
    }

    private void dropLoans(PeerSession lender, long nowNanos) {
        activeProtocols.forEach(protocol -> protocol.dropLoan(lender, nowNanos));
    }

    private void updatePeerShare(PeerSession session, long nowNanos) {
        boolean loanValid = nowNanos < session.loanExpiryNanos;
        nextExpiryNanos = Math.min(
                nextExpiryNanos,
                loanValid ? session.loanExpiryNanos : session.lastMessageNanos + THRESHOLDS.getReclaimNanos());
        double share = active && loanValid ? shares.getShare(session.gatewayId) : 0;
        if (share != session.share) {
            session.share = share;
            activeProtocols.forEach(protocol -> protocol.updateShare(nowNanos));
        }
    }

    private void applyShares(long nowNanos) {
        updatePermissions(nowNanos);
        for (PeerSession session : sessions.values()) {
            session.share = active && nowNanos < session.loanExpiryNanos ? shares.getShare(session.gatewayId) : 0;
        }
        quotas.updateShares(nowNanos);
    }

    private void updatePermissions(long nowNanos) {
        peers.ownShare = active ? shares.getShare(gatewayId) : 0;
        peers.canLend = nowNanos >= shareStartNanos;
        peers.canAggregate = active && !draining && nowNanos >= rejoinUntilNanos;
    }
}
