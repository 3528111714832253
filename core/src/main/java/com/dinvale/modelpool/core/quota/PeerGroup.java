package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.QuotaEntry;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the quotas of all models share: the other gateways, what this gateway may do among them, and timers. */
final class PeerGroup {
    /** A live view. */
    final Collection<PeerSession> sessions;

    /** The fraction of every quota that belongs to this gateway. */
    double ownShare;

    /** The last time at which expired shares and loans were dropped; the remaining ones were valid then. */
    long validatedNanos;

    long policyRevision;

    /** Every gateway has applied this revision, or has lost its lease. */
    long minServingRevision;

    boolean canLend;
    boolean canAggregate;
    long maxRoundTripNanos;
    final Hubs hubs;

    /** This gateway is a candidate or an aggregator for some model, or was at its last tick. */
    boolean aggregating;

    /** The holders of shares that a candidate has asked to resume their heartbeats. */
    final Set<String> awaitedIds = new HashSet<>();

    /** The holders of shares that send this gateway no heartbeats, because it relies on the hubs. */
    List<String> idleIds = List.of();

    long sentEntryCount;
    long waitedRequestCount;

    private final String gatewayId;
    private final Scheduler clock;
    private final LongSupplier shareExpirer;
    private final Consumer<String> sender;
    private final Set<PeerSession> unflushedSessions = new LinkedHashSet<>();
    private long degradedUntilNanos;
    private long lastId;

    /** {@code shareExpirer} drops expired shares and returns the time. */
    PeerGroup(
            String gatewayId,
            Scheduler clock,
            LongSupplier shareExpirer,
            Consumer<String> sender,
            Collection<PeerSession> sessions) {
        this.gatewayId = gatewayId;
        this.clock = clock;
        this.shareExpirer = shareExpirer;
        this.sender = sender;
        this.sessions = sessions;
        hubs = new Hubs(gatewayId);
    }

    long createId() {
        return ++lastId;
    }

    /** Gives {@code task} the time, after dropping the shares that have expired by then. */
    void schedule(long delayNanos, LongConsumer task) {
        clock.schedule(delayNanos, () -> task.accept(shareExpirer.getAsLong()));
    }

    CoalescingTimer createTimer(LongConsumer task) {
        return new CoalescingTimer(clock, () -> task.accept(shareExpirer.getAsLong()));
    }

    /** Whether a part of the quotas is unreachable from this gateway, or was within twice {@code recoveryNanos}. */
    boolean isDegraded(long nowNanos) {
        return nowNanos < degradedUntilNanos;
    }

    void markDegraded(long nowNanos) {
        degradedUntilNanos = nowNanos + 2 * THRESHOLDS.recoveryNanos();
    }

    /** Opens the sessions that an aggregator needs. They arrive at about the time of the arbiter's answer. */
    void wakeIdlePeers() {
        List<String> ids = idleIds;
        idleIds = List.of();
        aggregating = true;
        if (!ids.isEmpty()) {
            awaitedIds.addAll(ids);
            clock.schedule(0, () -> ids.forEach(sender));
            clock.schedule(THRESHOLDS.waitTimeoutNanos(), awaitedIds::clear);
        }
    }

    /** Returns the gateway, or if there are hubs the hub, with the highest rendezvous hash for the model; null stands for this one. */
    @Nullable
    PeerSession selectArbiter(String modelName, long nowNanos) {
        PeerSession best = null;
        boolean onlyHubs = hubs.isHub()
                || sessions.stream()
                        .anyMatch(session -> session.hub && session.canAggregate && session.isInContact(nowNanos));
        long bestRank = canAggregate && onlyHubs == hubs.isHub() ? computeRank(modelName, gatewayId) : Long.MIN_VALUE;
        for (PeerSession session : sessions) {
            long rank = computeRank(modelName, session.gatewayId);
            if (rank > bestRank
                    && (session.hub || !onlyHubs)
                    && session.canAggregate
                    && session.isInContact(nowNanos)) {
                best = session;
                bestRank = rank;
            }
        }
        return best;
    }

    boolean isOutrankedBy(PeerSession peer, String modelName) {
        return computeRank(modelName, peer.gatewayId) > computeRank(modelName, gatewayId);
    }

    /** Part of the protocol: every gateway must compute the same ranks. */
    static long computeRank(String modelName, String gatewayId) {
        long value = (((long) modelName.hashCode() << 32) + gatewayId.hashCode()) * 0x9E3779B97F4A7C15L;
        return (value ^ (value >>> 31)) * 0xBF58476D1CE4E5B9L;
    }

    /** Queues {@code entry}; the entries of one event leave in one message per peer. */
    void sendEntry(PeerSession session, QuotaEntry entry) {
        if (session.detached) {
            return;
        }
        sentEntryCount++;
        session.outbox.add(entry);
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
