package com.dinvale.modelpool.core.lease;

import static com.dinvale.modelpool.core.lease.LeaseThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseGrant;
import com.dinvale.modelpool.api.proto.LeaseReplyMessage;
import com.dinvale.modelpool.api.proto.LeaseRequestMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** The leader's side of coordination, for one term: it renews leases, registers gateways and acknowledges changes. */
public final class LeaseAuthority {

    /** A registered gateway, as the leader sees it. {@code appliedRevision} is 0 if it has not reported in this term. */
    public record GatewayState(GatewayMember member, long appliedRevision, long silenceNanos) {
        /** Whether an operator may declare the gateway stopped: it has been silent for longer than a lease. */
        public boolean isRemovable() {
            return silenceNanos > LeaseTiming.FENCE_WAIT_NANOS;
        }
    }

    private record Acknowledgement(long revision, long fencedRevision, Runnable callback) {}

    private final PolicyLog log;
    private final Scheduler clock;
    private final BiConsumer<String, LeaseReplyMessage> sender;
    private final Map<String, GatewayRecord> records = new TreeMap<>();
    private final RevocationFence fence;
    private final GatewayRegistry registry;
    private final List<Acknowledgement> acknowledgements = new ArrayList<>();
    private final Scheduler.Timer ticker;
    private Map<String, LeaseRequestMessage> renewals = new LinkedHashMap<>();
    private boolean confirming;
    private boolean closed;

    /** {@code sender} sends a message to the gateway with the given id, or drops it. */
    public LeaseAuthority(PolicyLog log, Scheduler scheduler, BiConsumer<String, LeaseReplyMessage> sender) {
        this.log = log;
        this.sender = sender;
        clock = new ProcessClock(scheduler);
        fence = new RevocationFence(log, clock, records, this::broadcastReply, this::onFenced);
        registry = new GatewayRegistry(log, clock, records);
        ticker = clock.scheduleRepeating(THRESHOLDS.probeIntervalNanos(), () -> {
            registry.updateGateways();
            onPolicy();
        });
    }

    public void close() {
        closed = true;
        ticker.cancel();
    }

    /** Runs {@code callback} once the committed {@code revision} may be acknowledged. Returns a handle that cancels it. */
    public Scheduler.Timer awaitAcknowledgement(long revision, Runnable callback) {
        Acknowledgement acknowledgement =
                new Acknowledgement(revision, Math.min(revision, getLastFencingRevision()), callback);
        acknowledgements.add(acknowledgement);
        fence.addTarget(acknowledgement.fencedRevision());
        onPolicy();
        return () -> acknowledgements.remove(acknowledgement);
    }

    /** Until a change of voters is fenced, a blocking set of the new voters does not intersect a majority of the old ones. */
    private long getLastFencingRevision() {
        Policy policy = log.getPolicy();
        boolean sameVoters =
                listVoterIds(policy.getGatewaysList()).equals(listVoterIds(policy.getPreviousGatewaysList()));
        return RevocationFence.isGatewayChangePending(policy, log.getFencedRevision()) && !sameVoters
                ? Math.max(log.getLastRevokingRevision(), policy.getPreviousGatewaysRevision() + 1)
                : log.getLastRevokingRevision();
    }

    private static List<String> listVoterIds(List<GatewayMember> members) {
        return GatewayMembers.listVoters(members).stream()
                .map(GatewayMember::getId)
                .toList();
    }

    /** Returns what waits for the silent gateways and how to end that, if too few gateways are left to remove them. */
    public Optional<String> findWaitCause() {
        Policy policy = log.getPolicy();
        boolean pending = RevocationFence.isGatewayChangePending(policy, log.getFencedRevision());
        List<GatewayMember> silent = listGateways().stream()
                .filter(GatewayState::isRemovable)
                .map(GatewayState::member)
                .toList();
        if (silent.isEmpty()
                || (registry.canFence(policy.getGatewaysList())
                        && (!pending || registry.canFence(policy.getPreviousGatewaysList())))) {
            return Optional.empty();
        }
        List<String> ids = silent.stream().map(GatewayMember::getId).distinct().toList();
        return Optional.of("the gateways " + ids + " are silent, and too few are left to prove that they do not serve"
                + " behind a partition. Meanwhile changes get 503, and their shares of the non-critical quotas are unused."
                + " Restart them with their data directories, or make sure that all of them are stopped and run:"
                + " modelpool gateways remove " + String.join(" ", ids) + " --force");
    }

    /** Must be called after each committed policy change. */
    public void onPolicy() {
        Policy policy = log.getPolicy();
        fence.addTarget(log.getLastRevokingRevision());
        if (RevocationFence.isGatewayChangePending(policy, log.getFencedRevision())) {
            fence.addTarget(policy.getPreviousGatewaysRevision() + 1);
        }
        fence.advanceFence(clock.getNanos());
        completeAcknowledgements();
    }

    public void onReport(String gatewayId, LeaseRequestMessage report) {
        GatewayRecord record = records.get(gatewayId);
        if (record == null || record.latest.getIncarnation() != report.getIncarnation()) {
            record = new GatewayRecord(report);
            records.put(gatewayId, record);
            GatewayRecord former = records.get(report.getFormerId());
            if (former != null && record.isRenamedFrom(report.getFormerId(), former.latest.getStorageId())) {
                records.remove(report.getFormerId());
            }
        }
        record.recordReport(report, clock.getNanos(), log.getFencedRevision());
        if (report.getProbe().getTerm() == log.getTerm()) {
            record.probedNanos = Math.max(record.probedNanos, report.getProbe().getClockNanos());
        }
        if (report.getRenewalNanos() != 0) {
            renewals.put(gatewayId, report);
            renewLeases();
        }
        fence.advanceFence(record.probedNanos);
        completeAcknowledgements();
    }

    /** A gateway without a session confirms nothing, but it runs, so it cannot be declared stopped. */
    public void onDeferredHello(NodeHello hello) {
        registry.recordHello(hello);
    }

    /**
     * Returns the registered gateways, and those whose removal is not fenced yet. A new vote and its share show only once they
     * are fenced, because the pool may not survive the loss of another gateway earlier.
     */
    public List<GatewayState> listGateways() {
        Policy policy = log.getPolicy();
        boolean pending = RevocationFence.isGatewayChangePending(policy, log.getFencedRevision());
        List<GatewayMember> previousVoters = GatewayMembers.listVoters(policy.getPreviousGatewaysList());
        List<GatewayMember> members = new ArrayList<>();
        for (GatewayMember member : RevocationFence.listUnfencedMembers(policy, log.getFencedRevision())) {
            if (!GatewayMembers.containsGateway(members, member)) {
                GatewayMember.Builder shown = member.toBuilder();
                shown.setDeclaredStopped(member.getDeclaredStopped() && !registry.isDisputed(member));
                if (pending && !GatewayMembers.containsGateway(previousVoters, member)) {
                    shown.setNonvoting(true).setQuotaSuspended(true);
                }
                members.add(shown.build());
            }
        }
        return members.stream()
                .sorted(Comparator.comparing(GatewayMember::getId))
                .map(this::createState)
                .toList();
    }

    /** Returns the entry of {@link #listGateways} with {@code gatewayId}; of two, the one that has been silent longer. */
    public Optional<GatewayState> findGateway(String gatewayId) {
        return listGateways().stream()
                .filter(state -> state.member().getId().equals(gatewayId))
                .max(Comparator.comparingLong(GatewayState::silenceNanos));
    }

    /**
     * Returns the change that declares the removable gateways with {@code gatewayIds} stopped, so that no fence waits for
     * them once all others have confirmed. Safe only if all of them are stopped when it is committed.
     */
    public UnaryOperator<Policy> createForcedRemoval(List<String> gatewayIds) {
        List<GatewayMember> stopped = listGateways().stream()
                .filter(state -> gatewayIds.contains(state.member().getId()) && state.isRemovable())
                .map(GatewayState::member)
                .toList();
        return policy -> GatewayRegistry.declareStopped(policy, log.getFencedRevision(), stopped);
    }

    /** Returns the gateways of earlier forced removals without which one of {@code gatewayIds} would have no effect. */
    public List<String> listOmittedIds(List<String> gatewayIds) {
        Policy policy = log.getPolicy();
        List<GatewayMember> members = RevocationFence.isGatewayChangePending(policy, log.getFencedRevision())
                ? policy.getPreviousGatewaysList()
                : policy.getGatewaysList();
        return registry.hasLiveBlockingSet(members)
                ? List.of()
                : members.stream()
                        .filter(member -> member.getDeclaredStopped()
                                && createState(member).isRemovable())
                        .map(GatewayMember::getId)
                        .filter(id -> !gatewayIds.contains(id))
                        .toList();
    }

    private GatewayState createState(GatewayMember member) {
        return new GatewayState(member, getAppliedRevision(member), registry.getSilenceNanos(member));
    }

    /** Answers the renewals that have arrived with one linearizable read, which starts after all of them. */
    private void renewLeases() {
        if (confirming || closed || renewals.isEmpty()) {
            return;
        }
        confirming = true;
        Map<String, LeaseRequestMessage> batch = renewals;
        renewals = new LinkedHashMap<>();
        log.confirmLeadership(confirmed -> {
            confirming = false;
            if (confirmed && !closed) {
                batch.forEach(this::grantLease);
                completeAcknowledgements();
                renewLeases();
            }
        });
    }

    private void grantLease(String gatewayId, LeaseRequestMessage report) {
        GatewayRecord record = records.get(gatewayId);
        if (record != null && record.latest.getIncarnation() == report.getIncarnation()) {
            record.granted = true;
        }
        sendReply(
                gatewayId,
                LeaseReplyMessage.newBuilder()
                        .setGrant(LeaseGrant.newBuilder()
                                .setIncarnation(report.getIncarnation())
                                .setRenewalNanos(report.getRenewalNanos())
                                .setRevision(log.getPolicy().getRevision())));
    }

    private void onFenced() {
        if (!closed) {
            broadcastReply(LeaseReplyMessage.newBuilder());
            onPolicy();
        }
    }

    private void completeAcknowledgements() {
        if (!acknowledgements.isEmpty()) {
            long appliedRevision = computeBlockingRevision();
            Predicate<Acknowledgement> complete = acknowledgement -> acknowledgement.revision() <= appliedRevision
                    && acknowledgement.fencedRevision() <= log.getFencedRevision();
            List<Acknowledgement> completed =
                    acknowledgements.stream().filter(complete).toList();
            acknowledgements.removeIf(complete);
            completed.forEach(acknowledgement -> acknowledgement.callback().run());
        }
    }

    /**
     * Returns the highest revision that a blocking set of the voters has applied. A process counts only after its first grant,
     * because an old disk may lack its promise to refuse this leader.
     */
    private long computeBlockingRevision() {
        long[] revisions = GatewayMembers.listVoters(log.getPolicy().getGatewaysList()).stream()
                .map(voter -> Optional.ofNullable(GatewayRecord.findRecord(records, voter)))
                .mapToLong(record -> record.filter(found -> found.granted)
                        .map(GatewayRecord::getAppliedRevision)
                        .orElse(0L))
                .sorted()
                .toArray();
        return revisions.length == 0
                ? Long.MAX_VALUE
                : revisions[revisions.length - Quorums.getBlockingSize(revisions.length)];
    }

    private long getAppliedRevision(GatewayMember member) {
        GatewayRecord record = GatewayRecord.findRecord(records, member);
        return record == null ? 0 : record.getAppliedRevision();
    }

    private void broadcastReply(LeaseReplyMessage.Builder reply) {
        records.keySet().forEach(gatewayId -> sendReply(gatewayId, reply));
    }

    private void sendReply(String gatewayId, LeaseReplyMessage.Builder reply) {
        sender.accept(
                gatewayId, reply.setFencedRevision(log.getFencedRevision()).build());
    }
}
