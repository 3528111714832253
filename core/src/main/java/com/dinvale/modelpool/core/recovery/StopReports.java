package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.StopReport;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * Lets a controller that has stopped cleanly prove that its disk is current. It reports the disk's fingerprint to its
 * witnesses, which with it are exactly a majority. No later process can start without calling one of them, so a report
 * holds until a second process calls. The restart is then like a pause. Thread-safe.
 */
public final class StopReports {
    private final Map<String, StopReport> reportsById = new HashMap<>();
    /** In the order of their first calls. */
    private final Map<String, SequencedSet<Long>> incarnationsById = new HashMap<>();

    private final Map<String, Long> callNanosById = new HashMap<>();

    /** Returns the members to which {@code selfId} reports its stop. */
    public static List<String> selectWitnesses(String selfId, RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        return statuses.values().stream()
                .filter(status -> !status.getId().equals(selfId) && isRunning(status, group))
                .filter(RecoveryRule::hasUsableStorage)
                .map(MemberStatus::getId)
                .limit(RecoveryRule.getMajority(group) - 1L)
                .toList();
    }

    /** Returns the witnesses of {@code self}, if all of them confirm {@code fingerprint} to this process; otherwise none. */
    public static List<String> findWitnesses(
            MemberStatus self, ByteString fingerprint, Map<String, MemberStatus> statuses) {
        return findWitnesses(
                self,
                statuses,
                status -> status.getStopReportsList().stream()
                        .anyMatch(report -> report.getSuccessorIncarnation() == self.getIncarnation()
                                && report.getFingerprint().equals(fingerprint)));
    }

    /** Returns the running members that meet {@code condition}, if they are exactly a majority with {@code self}. */
    static List<String> findWitnesses(
            MemberStatus self, Map<String, MemberStatus> statuses, Predicate<MemberStatus> condition) {
        List<String> ids = statuses.values().stream()
                .filter(status -> isRunning(status, self.getGroup()) && condition.test(status))
                .map(MemberStatus::getId)
                .toList();
        return ids.size() + 1 == RecoveryRule.getMajority(self.getGroup())
                        && statuses.values().stream().noneMatch(MemberStatus::getRestoring)
                ? ids
                : List.of();
    }

    private static boolean isRunning(MemberStatus status, RaftGroupSpec group) {
        return status.getPhase() == MemberStatus.Phase.RUNNING && RecoveryRule.holdsGroup(status, group);
    }

    public synchronized void recordCall(String callerId, long incarnation, long nowNanos) {
        callNanosById.put(callerId, nowNanos);
        if (incarnationsById
                .computeIfAbsent(callerId, _ -> new LinkedHashSet<>())
                .add(incarnation)) {
            reportsById.computeIfPresent(
                    callerId,
                    (_, report) -> report.getSuccessorIncarnation() == 0
                            ? report.toBuilder()
                                    .setSuccessorIncarnation(incarnation)
                                    .build()
                            : null);
        }
    }

    /** Ignores a report that a call of a later process has overtaken. */
    public synchronized void recordStop(String callerId, long incarnation, ByteString fingerprint) {
        SequencedSet<Long> incarnations = incarnationsById.get(callerId);
        if (incarnations != null && incarnations.getLast() == incarnation) {
            reportsById.put(
                    callerId,
                    StopReport.newBuilder().setFingerprint(fingerprint).build());
        }
    }

    public synchronized List<StopReport> listReports() {
        return List.copyOf(reportsById.values());
    }

    /**
     * Returns whether, of the members of {@code group}, only {@code witnessIds} have called since {@code sinceNanos}. Any
     * other may count on this member to wait.
     */
    public synchronized boolean isCalledOnlyBy(List<String> witnessIds, RaftGroupSpec group, long sinceNanos) {
        return group.getMembersList().stream()
                .map(ControllerMember::getId)
                .filter(id -> !witnessIds.contains(id))
                .allMatch(id -> callNanosById.getOrDefault(id, sinceNanos - 1) - sinceNanos < 0);
    }
}
