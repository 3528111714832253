package com.dinvale.modelpool.core.quota;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import java.util.*;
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
 */
public final class QuotaManager {
    /** Lets aggregators ask a new gateway for its shares before it admits anything. */
    private static final long ANNOUNCEMENT_NANOS = 200_000_000;

    private static final long RECOVERY_NANOS = 2_000_000_000;

    /** Heartbeats and ticks come every 100 ms, so a longer gap is a stall, during which tokens overflow unused. */
    private static final long STALL_NANOS = 200_000_000;

    /** A longer gap between ticks is a pause. Shorter ones do not count, because an overloaded gateway has them too. */
    private static final long PAUSE_NANOS = 1_000_000_000;

    /** The time in which the requests that queued up during a pause are read. */
    private static final long BACKLOG_NANOS = 1_000_000_000;

    private static final long REJOIN_TIMEOUT_NANOS = 1_000_000_000;

    /** With more peers, an aggregator cannot afford a message for each of their requests. */
    private static final int MAX_PEERS_OF_SMALL_POOL = 7;

    private final String gatewayId;
    private final Scheduler clock;
    private final LongSupplier leaseExpiryNanos;
    private final Consumer<String> sender;
    private final ShareTable shares = new ShareTable();
    private final Map<String, ModelQuota> models = new LinkedHashMap<>();
    private final Set<ModelQuota> aggregatedModels = new LinkedHashSet<>();
    private final Set<ModelQuota> lentModels = new LinkedHashSet<>();
    private final Map<String, PeerSession> sessions = new LinkedHashMap<>();
    private final List<PeerSession> restartedSessions = new ArrayList<>();
    private final Set<PeerSession> unflushedSessions = new LinkedHashSet<>();

    /** Until this time, loans and tokens from an earlier incarnation may be in use. */
    private final long shareStartNanos;

    private Policy policy = Policy.getDefaultInstance();
    private long fencedRevision;
    private boolean active;
    private boolean draining;
    private double ownShare;
    private long nextExpiryNanos = Long.MAX_VALUE;
    private long degradedUntilNanos;
    private long backlogUntilNanos;

    /**
     * After a pause or a partition, contact with the peers returns one by one. Until all are back or this time has come,
     * this gateway does not aggregate, because it would take some peers' whole shares and lack the others'.
     */
    private long rejoinUntilNanos;

    private long lastTickNanos;
    private long maxRoundTripNanos;
    private long lastId;
    private long sentEntryCount;
    private long waitedRequestCount;

    /**
     * @param clock must be far above 0, which stands for "never"
     * @param leaseExpiryNanos the end of the approval lease; without a lease, a gateway has no shares
     * @param sender sends a message with {@link #takeBatch} to the gateway with the given id
     */
    public QuotaManager(String gatewayId, Scheduler clock, LongSupplier leaseExpiryNanos, Consumer<String> sender) {
        this.gatewayId = gatewayId;
        this.clock = clock;
        this.leaseExpiryNanos = leaseExpiryNanos;
        this.sender = sender;
        lastTickNanos = clock.getNanos();
        shareStartNanos = lastTickNanos + QuotaTiming.RECLAIM_NANOS;
    }

    /** Takes one token of the model's quota. Calls back once: during this call, or after asking the aggregator. */
    public void acquireToken(String modelName, TokenCallback callback) {
        long nowNanos = expireShares();
        ModelQuota model = models.get(modelName);
        if (model == null) {
            callback.onTokenDenied(QuotaTiming.CONTACT_NANOS);
        } else {
            model.acquireToken(callback, nowNanos);
        }
    }

    /**
     * Admits a hedge or failover of a request that another gateway may have admitted, without taking a token that a first
     * attempt needs. Calls back during this call.
     */
    public void acquireSpareToken(String modelName, TokenCallback callback) {
        long nowNanos = expireShares();
        ModelQuota model = models.get(modelName);
        if (model == null) {
            callback.onTokenDenied(QuotaTiming.CONTACT_NANOS);
        } else {
            model.acquireSpareToken(callback, nowNanos);
        }
    }

    public boolean hasStarted(long nowNanos) {
        return nowNanos >= shareStartNanos + ANNOUNCEMENT_NANOS;
    }

    /** Whether this gateway has just resumed from a pause, so that a request may have waited in a socket since then. */
    public boolean isReadingBacklog(long nowNanos) {
        return nowNanos < backlogUntilNanos || nowNanos - lastTickNanos > PAUSE_NANOS;
    }

    /** Returns the fraction of every quota that belongs to this gateway. */
    public double getOwnShare() {
        return ownShare;
    }

    public int getAggregatedModelCount() {
        return aggregatedModels.size();
    }

    public long getSentEntryCount() {
        return sentEntryCount;
    }

    /** Returns how many inference requests have waited for an aggregator. */
    public long getWaitedRequestCount() {
        return waitedRequestCount;
    }

    public void startDrain() {
        draining = true;
        List.copyOf(aggregatedModels).forEach(this::maintainAggregate);
    }

    /** {@code fillNewModels} says that no earlier incarnation knew the new models, so their buckets may start full. */
    public void onPolicy(PolicySnapshot snapshot, boolean fillNewModels) {
        long nowNanos = clock.getNanos();
        policy = snapshot.getPolicy();
        if (shares.updateTargets(policy, fencedRevision, nowNanos)) {
            applyShares(nowNanos);
        }
        List<ModelQuota> removed = models.values().stream()
                .filter(model -> snapshot.findModel(model.getName()) == null)
                .toList();
        for (ModelQuota model : removed) {
            models.remove(model.getName());
            aggregatedModels.remove(model);
            lentModels.remove(model);
            model.close();
        }
        for (ModelPolicy modelPolicy : policy.getModelsList()) {
            ModelQuota model = models.get(modelPolicy.getName());
            if (model == null) {
                models.put(modelPolicy.getName(), new ModelQuota(this, modelPolicy, fillNewModels, nowNanos));
            } else {
                model.setPolicy(modelPolicy, nowNanos);
            }
        }
    }

    public void onFencedRevision(long revision) {
        fencedRevision = revision;
        if (shares.updateTargets(policy, fencedRevision, clock.getNanos())) {
            applyShares(clock.getNanos());
        }
    }

    /**
     * Drops the shares whose lease or loan has run out, and returns the time. Must be called before the lease is
     * renewed, so that a gap in the lease is noticed.
     */
    public long expireShares() {
        long nowNanos = clock.getNanos();
        // Requests and messages may be handled before the first tick after a pause.
        if (nowNanos - lastTickNanos > PAUSE_NANOS) {
            startBacklog(nowNanos);
        }
        if (nowNanos >= nextExpiryNanos) {
            expireSessions(nowNanos);
        }
        if (sessions.isEmpty()) {
            rejoinUntilNanos = nowNanos + REJOIN_TIMEOUT_NANOS;
        }
        if (active != (nowNanos >= shareStartNanos && nowNanos < leaseExpiryNanos.getAsLong())) {
            active = !active;
            applyShares(nowNanos);
        }
        return nowNanos;
    }

    /** Must be called before each round of heartbeats. */
    public void onTick() {
        long nowNanos = expireShares();
        if (shares.raiseShares(nowNanos)) {
            applyShares(nowNanos);
        }
        double reachableShare = ownShare;
        maxRoundTripNanos = 0;
        for (PeerSession session : sessions.values()) {
            maxRoundTripNanos = Math.max(maxRoundTripNanos, session.roundTripNanos);
            reachableShare += nowNanos - session.lastHeardNanos < STALL_NANOS ? session.share : 0;
        }
        if (reachableShare < 0.999 || nowNanos - lastTickNanos > STALL_NANOS) {
            markDegraded(nowNanos);
        } else {
            rejoinUntilNanos = 0;
        }
        lastTickNanos = nowNanos;
        aggregatedModels.removeIf(model -> !model.maintainAggregate(nowNanos));
        lentModels.removeIf(model -> !model.maintainLoan(nowNanos));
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
        if (nowNanos - echoNanos >= QuotaTiming.LOAN_NANOS) {
            return;
        }
        PeerSession session = sessions.computeIfAbsent(peerId, id -> new PeerSession(id, createId()));
        session.lastHeardNanos = nowNanos;
        session.peerClockNanos = peerClockNanos;
        session.canAggregate = batch.getCanAggregate();
        if (batch.getLoanStartNanos() != 0) {
            session.recordRoundTrip(nowNanos - batch.getLoanStartNanos() - batch.getEchoDelayNanos());
        }
        if (session.peerSessionId != batch.getSessionId()) {
            session.peerSessionId = batch.getSessionId();
            dropLoans(session, nowNanos);
        }
        session.loanExpiryNanos = batch.getLoanStartNanos() + QuotaTiming.LOAN_NANOS;
        updatePeerShare(session, nowNanos);
        for (QuotaEntry entry : batch.getEntriesList()) {
            ModelQuota model = models.get(entry.getModel());
            if (model != null) {
                model.onEntry(session, entry, nowNanos);
            }
        }
    }

    /** Returns the quota part of the next message to {@code peerId}. */
    public QuotaBatch takeBatch(String peerId) {
        QuotaBatch.Builder batch = QuotaBatch.newBuilder().setCanAggregate(canAggregate());
        PeerSession session = sessions.get(peerId);
        if (session != null) {
            batch.setSessionId(session.sessionId)
                    .setLoanStartNanos(session.peerClockNanos)
                    .setEchoDelayNanos(clock.getNanos() - session.lastHeardNanos)
                    .addAllEntries(session.outbox);
            session.outbox.clear();
        }
        return batch.build();
    }

    private void startBacklog(long nowNanos) {
        if (nowNanos >= backlogUntilNanos) {
            models.values().forEach(model -> model.onResumed(lastTickNanos));
        }
        backlogUntilNanos = nowNanos + BACKLOG_NANOS;
    }

    private void expireSessions(long nowNanos) {
        nextExpiryNanos = Long.MAX_VALUE;
        // All expired loans go in one step. One by one, the first step would refill a bucket from the other expired
        // loans.
        boolean expired = false;
        for (PeerSession session : sessions.values()) {
            if (session.share > 0 && nowNanos >= session.loanExpiryNanos) {
                session.share = 0;
                expired = true;
            }
        }
        if (expired) {
            aggregatedModels.forEach(model -> model.updateShare(nowNanos));
        }
        restartedSessions.removeIf(session -> expireSession(session, nowNanos));
        sessions.values().removeIf(session -> expireSession(session, nowNanos));
    }

    private boolean expireSession(PeerSession session, long nowNanos) {
        if (nowNanos < session.lastHeardNanos + QuotaTiming.RECLAIM_NANOS) {
            updatePeerShare(session, nowNanos);
            return false;
        }
        session.detached = true;
        dropLoans(session, nowNanos);
        lentModels.forEach(model -> model.reclaimShare(session, nowNanos));
        return true;
    }

    private void dropLoans(PeerSession lender, long nowNanos) {
        aggregatedModels.forEach(model -> model.dropLoan(lender, nowNanos));
    }

    private void updatePeerShare(PeerSession session, long nowNanos) {
        boolean loanValid = nowNanos < session.loanExpiryNanos;
        nextExpiryNanos = Math.min(
                nextExpiryNanos,
                loanValid ? session.loanExpiryNanos : session.lastHeardNanos + QuotaTiming.RECLAIM_NANOS);
        double share = active && loanValid ? shares.getShare(session.gatewayId) : 0;
        if (share != session.share) {
            session.share = share;
            aggregatedModels.forEach(model -> model.updateShare(nowNanos));
        }
    }

    private void applyShares(long nowNanos) {
        ownShare = active ? shares.getShare(gatewayId) : 0;
        for (PeerSession session : sessions.values()) {
            session.share = active && nowNanos < session.loanExpiryNanos ? shares.getShare(session.gatewayId) : 0;
        }
        models.values().forEach(model -> model.updateShare(nowNanos));
    }

    Scheduler getClock() {
        return clock;
    }

    String getGatewayId() {
        return gatewayId;
    }

    Collection<PeerSession> getSessions() {
        return sessions.values();
    }

    boolean isLargePool() {
        return sessions.size() > MAX_PEERS_OF_SMALL_POOL;
    }

    long getMaxRoundTripNanos() {
        return maxRoundTripNanos;
    }

    long createId() {
        return ++lastId;
    }

    boolean canLend(long nowNanos) {
        return nowNanos >= shareStartNanos;
    }

    boolean canAggregate() {
        return active && !draining && clock.getNanos() >= rejoinUntilNanos;
    }

    /** Whether a part of the quotas is, or lately was, out of this gateway's reach. */
    boolean isDegraded(long nowNanos) {
        return nowNanos < degradedUntilNanos || nowNanos - lastTickNanos > STALL_NANOS;
    }

    void markDegraded(long nowNanos) {
        degradedUntilNanos = nowNanos + RECOVERY_NANOS;
    }

    void addAggregatedModel(ModelQuota model) {
        aggregatedModels.add(model);
    }

    void addLentModel(ModelQuota model) {
        lentModels.add(model);
    }

    void maintainAggregate(ModelQuota model) {
        if (aggregatedModels.contains(model) && !model.maintainAggregate(expireShares())) {
            aggregatedModels.remove(model);
        }
    }

    void countWaitedRequest() {
        waitedRequestCount++;
    }

    /** Returns the gateway with the highest rendezvous hash for the model; null stands for this one. */
    @Nullable
    PeerSession selectArbiter(String modelName, long nowNanos) {
        PeerSession best = null;
        long bestRank = canAggregate() ? computeRank(modelName, gatewayId) : Long.MIN_VALUE;
        for (PeerSession session : sessions.values()) {
            long rank = computeRank(modelName, session.gatewayId);
            if (rank > bestRank && session.canAggregate && session.isInContact(nowNanos)) {
                best = session;
                bestRank = rank;
            }
        }
        return best;
    }

    static long computeRank(String modelName, String gatewayId) {
        long value = (((long) modelName.hashCode() << 32) + gatewayId.hashCode()) * 0x9E3779B97F4A7C15L;
        return (value ^ (value >>> 31)) * 0xBF58476D1CE4E5B9L;
    }

    /** Queues {@code entry}; the entries of one event leave in one message per peer. */
    void sendEntry(PeerSession session, QuotaEntry.Builder entry) {
        if (session.detached) {
            return;
        }
        sentEntryCount++;
        session.outbox.add(entry.build());
        if (unflushedSessions.isEmpty()) {
            clock.schedule(0, this::flushEntries);
        }
        unflushedSessions.add(session);
    }

    private void flushEntries() {
        for (PeerSession session : unflushedSessions) {
            if (!session.detached && !session.outbox.isEmpty()) {
                sender.accept(session.gatewayId);
            }
        }
        unflushedSessions.clear();
    }
}
