package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.recovery.FailureStop;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import com.dinvale.modelpool.core.recovery.StopReports;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Turns the decision of {@link RecoveryRule}, or the proof of a clean stop, into a plan to start the Raft server. */
final class StartPlanner {
    /** What may prove that the disk is as the Raft server last left it. */
    sealed interface LastStop {}

    /** This process has not run the server, and its predecessor may have reported its stop. */
    record PreviousProcess() implements LastStop {}

    record FailedWrite(FailureStop stop) implements LastStop {}

    record Unproven() implements LastStop {}

    /**
     * A permission to start.
     *
     * @param barrierIndex -1 without a barrier
     * @param validity whether the poll behind the plan is still recent enough, and nothing has overtaken it
     */
    record Plan(long barrierIndex, boolean historyVerified, BooleanSupplier validity) {}

    private final String id;
    private final MemberStorage storage;
    private final MemberDirectory directory;
    private final PeerNetwork network;
    private final LongSupplier startToken;
    private final StopReports stopReports = new StopReports();
    private final long processStartNanos = System.nanoTime();

    StartPlanner(MemberStorage storage, MemberDirectory directory, PeerNetwork network, LongSupplier startToken) {
        id = directory.getSelf().getId();
        this.storage = storage;
        this.directory = directory;
        this.network = network;
        this.startToken = startToken;
    }

    StopReports getStopReports() {
        return stopReports;
    }

    /** Returns null if the member must wait. May block for a barrier. */
    @Nullable
    Plan planStart(
            RecoveryRule.Action action,
            RaftGroupSpec group,
            LastStop lastStop,
            Map<String, MemberStatus> statuses,
            long pollNanos) {
        MemberStatus self = Objects.requireNonNull(statuses.get(id));
        MemberStatus leader = RecoveryRule.findLeader(group, statuses);
        if (action == RecoveryRule.Action.START_AFTER_BARRIER && leader != null) {
            return commitBarrier(group, leader);
        }
        if (action == RecoveryRule.Action.START && !storage.hasRecentFailure(pollNanos)) {
            return new Plan(
                    -1,
                    statuses.values().stream()
                            .anyMatch(status -> RecoveryRule.holdsGroup(status, group)
                                    && status.getEpochStarting()
                                    && status.getHistoryVerified()),
                    () -> startToken.getAsLong() == self.getStartToken()
                            && System.nanoTime() - pollNanos
                                    < RAFT.pollTimeout().toNanos());
        }
        return RecoveryRule.isMember(id, group) && self.getGroup().equals(group)
                ? planAfterCleanStop(self, lastStop, statuses, pollNanos)
                : null;
    }

    private @Nullable Plan commitBarrier(RaftGroupSpec group, MemberStatus leader) {
        // With more than three members, a candidate outside the barrier's majority may hold a vote that this member has
        // forgotten. It can add further votes only for voteTimeout, so a later barrier has seen that term.
        boolean voteMayCount = group.getMembersCount() > 3
                && System.nanoTime() - processStartNanos < RAFT.voteTimeout().toNanos();
        if (voteMayCount || !leader.getNotReadyCause().isEmpty()) {
            return null;
        }
        ByteString reply = network.callMember(leader.getId(), PeerRequest.Kind.COMMIT_BARRIER, group);
        return new Plan(Futures.parseBody(Int64Value.parser(), reply).getValue(), leader.getTermVerified(), () -> true);
    }

    /** Starts without the absent members, if the witnesses confirm that the disk is as this controller left it. */
    private @Nullable Plan planAfterCleanStop(
            MemberStatus self, LastStop lastStop, Map<String, MemberStatus> statuses, long pollNanos) {
        List<String> witnessIds = switch (lastStop) {
            case PreviousProcess _ -> StopReports.findWitnesses(self, self.getFingerprint(), statuses);
            case FailedWrite(FailureStop stop) ->
                storage.hasRecentFailure(pollNanos) ? List.of() : stop.findWitnesses(self, statuses);
            case Unproven _ -> List.of();
        };
        long delayNanos = RAFT.restartDelay().toNanos();
        Plan plan = new Plan(
                -1,
                false,
                () -> stopReports.isCalledOnlyBy(witnessIds, self.getGroup(), pollNanos - delayNanos)
                        && System.nanoTime() - pollNanos < delayNanos);
        return !witnessIds.isEmpty() && plan.validity().getAsBoolean() ? plan : null;
    }

    /** Lets the next process of this controller prove that its disk is current. The Raft server must be closed. */
    void reportStop(RaftGroupSpec group) throws IOException {
        GroupStorage files = storage.requireGroup();
        if (!files.getGroup().equals(group)) {
            return;
        }
        ByteString fingerprint = files.computeFingerprint(files.readLogEnd());
        for (String witnessId : StopReports.selectWitnesses(id, group, directory.pollStatuses(group))) {
            network.sendCall(
                            witnessId,
                            PeerRequest.newBuilder()
                                    .setKind(PeerRequest.Kind.REPORT_STOP)
                                    .setBody(fingerprint),
                            RAFT.pollTimeout())
                    .handle((_, _) -> true)
                    .join();
        }
    }
}
