package com.dinvale.modelpool.core.lease;

import static com.dinvale.modelpool.core.lease.LeaseThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.FenceProbe;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseReplyMessage;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Decides when no gateway can serve below a revision any more, and commits that as the fenced revision.
 *
 * <p>A revision is fenced at time p if, in each set of gateways that an unfenced older revision names, either every
 * gateway had applied it by p, or a blocking set had applied it by p, and had for one lease before p renewed no lease below
 * it. A gateway renews no such lease once it has applied the revision, nor while it does not hear those that lack it. Only
 * incarnations that answer a probe sent at p or later count, because a gateway that restarts may have lost its disk.
 */
final class RevocationFence {

    private final PolicyLog log;
    private final Scheduler clock;
    private final Map<String, GatewayRecord> records;
    private final Consumer<LeaseReplyMessage.Builder> broadcast;
    private final Runnable onFenced;
    private final NavigableSet<Long> targetRevisions = new TreeSet<>();
    /** Every lease that an earlier leader has granted was requested before this time. */
    private final long termStartNanos;

    private long provenRevision;
    private long lastProbeNanos;
    private boolean committing;

    RevocationFence(
            PolicyLog log,
            Scheduler clock,
            Map<String, GatewayRecord> records,
            Consumer<LeaseReplyMessage.Builder> broadcast,
            Runnable onFenced) {
        this.log = log;
        this.clock = clock;
        this.records = records;
        this.broadcast = broadcast;
        this.onFenced = onFenced;
        termStartNanos = clock.getNanos();
    }

    /** Whether gateways may still serve under {@code policy.previous_gateways}. */
    static boolean isGatewayChangePending(Policy policy, long fencedRevision) {
        return policy.getPreviousGatewaysRevision() != 0 && fencedRevision <= policy.getPreviousGatewaysRevision();
    }

    /** Returns the gateways that may serve: the registered ones, and those whose removal is not fenced. */
    static List<GatewayMember> listUnfencedMembers(Policy policy, long fencedRevision) {
        return isGatewayChangePending(policy, fencedRevision)
                ? GatewayMembers.listCurrentAndPrevious(policy)
                : policy.getGatewaysList();
    }

    void addTarget(long revision) {
        if (revision > Math.max(provenRevision, log.getFencedRevision())) {
            targetRevisions.add(revision);
        }
    }

    /** Checks the targets against the probe sent at {@code probeNanos}, and probes again if that could complete one. */
    void advanceFence(long probeNanos) {

        provenRevision = Math.max(provenRevision, findLastFenced(probeNanos, probeNanos));
        targetRevisions.headSet(provenRevision, true).clear();
        long nowNanos = clock.getNanos();
        long provable = findLastFenced(nowNanos, 0);
        if (provable > 0
                && (nowNanos - lastProbeNanos > THRESHOLDS.probeIntervalNanos()
                        || !isFenced(provable, lastProbeNanos, 0))) {
            lastProbeNanos = nowNanos;
            broadcast.accept(LeaseReplyMessage.newBuilder()
                    .setProbe(FenceProbe.newBuilder().setTerm(log.getTerm()).setClockNanos(nowNanos)));
        }
        if (!committing && provenRevision > log.getFencedRevision()) {
            committing = true;
            log.commitFencedRevision(provenRevision, committed -> {
                committing = false;
                if (committed) {
                    onFenced.run();
                }
            });
        }
    }

    /** Returns 0 if no target is fenced. Hundreds can wait for a silent gateway, and none is fenced before a lower one. */
    private long findLastFenced(long atNanos, long minProbedNanos) {
        long lastRevision = 0;
        for (long revision : targetRevisions) {
            if (!isFenced(revision, atNanos, minProbedNanos)) {
                break;
            }
            lastRevision = revision;
        }
        return lastRevision;
    }

    private boolean isFenced(long revision, long atNanos, long minProbedNanos) {
        Policy policy = log.getPolicy();
        boolean pending = isGatewayChangePending(policy, log.getFencedRevision());
        boolean precededByCurrentSet = !pending || revision > policy.getPreviousGatewaysRevision() + 1;
        return (!pending || isSetFenced(policy.getPreviousGatewaysList(), revision, atNanos, minProbedNanos))
                && (!precededByCurrentSet || isSetFenced(policy.getGatewaysList(), revision, atNanos, minProbedNanos));
    }

    private boolean isSetFenced(List<GatewayMember> members, long revision, long atNanos, long minProbedNanos) {
        List<GatewayMember> unconfirmed = members.stream()
                .filter(member -> !hasConfirmed(member, revision, atNanos, minProbedNanos))
                .toList();
        // A stopped gateway cannot serve, but it does not shrink the blocking set: stale gateways count it as a voter.
        return unconfirmed.stream()
                        .allMatch(member ->
                                isPresumedStopped(member, atNanos) && isDeclarationConfirmed(member, members, atNanos))
                || Quorums.hasBlockingSet(
                        members,
                        records,
                        record -> record.probedNanos >= minProbedNanos
                                && record.getAppliedNanos(revision) <= atNanos
                                && Math.min(record.getAppliedNanos(revision), getLastContactNanos(record, unconfirmed))
                                        <= atNanos - LeaseTiming.FENCE_WAIT_NANOS);
    }

    private boolean hasConfirmed(GatewayMember member, long revision, long atNanos, long minProbedNanos) {
        GatewayRecord record = GatewayRecord.findRecord(records, member);
        if (record == null || record.probedNanos < minProbedNanos) {
            return false;
        }
        // The process at the registered address may be paused rather than gone, so its lease must run out.
        boolean sameAddress = record.latest.getLinkAddress().equals(member.getLinkAddress());
        return record.getAppliedNanos(revision) <= atNanos - (sameAddress ? 0 : LeaseTiming.FENCE_WAIT_NANOS);
    }

    /** Returns a time after which neither a leader nor {@code witness} has heard a process with the id of one of {@code members}. */
    private long getLastContactNanos(GatewayRecord witness, List<GatewayMember> members) {
        long contactNanos = termStartNanos;
        for (GatewayMember member : members) {
            GatewayRecord record = records.containsKey(member.getId())
                    ? records.get(member.getId())
                    : GatewayRecord.findRecord(records, member);
            contactNanos = Math.max(contactNanos, record == null ? 0 : record.lastHeardNanos);
            contactNanos = Math.max(contactNanos, witness.getLastContactNanos(member.getId()));
        }
        return contactNanos;
    }

    private boolean isPresumedStopped(GatewayMember member, long atNanos) {
        GatewayRecord record = GatewayRecord.findRecord(records, member);
        return member.getDeclaredStopped()
                && (record == null || atNanos - record.lastHeardNanos > LeaseTiming.LEASE_NANOS);
    }

    /**
     * Whether each of {@code members} was stopped together with {@code declared}, or has applied the declaration and not
     * heard {@code declared} since. Gateways that were stopped one after another may have caught up from each other.
     */
    private boolean isDeclarationConfirmed(GatewayMember declared, List<GatewayMember> members, long atNanos) {
        return members.stream()
                .filter(member ->
                        !(isPresumedStopped(member, atNanos) && GatewayMembers.areDeclaredTogether(member, declared)))
                .allMatch(member -> {
                    GatewayRecord record = GatewayRecord.findRecord(records, member);
                    return record != null
                            && record.getAppliedRevision() >= declared.getDeclaredRevision()
                            && !record.latest.getDisputedGatewayIdsList().contains(declared.getId());
                });
    }
}
