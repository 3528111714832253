package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.OriginRule;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Begins a new epoch without the absent members, when {@link RecoveryRule} cannot start the group. Immutable; the caller
 * does the I/O that each phase names (journal/witness-recovery.md).
 *
 * <p>This is the first phase of Paxos with two sets of acceptors. A majority of the gateways and a majority of the members
 * each store a promise of the epoch, which ends the earlier ones, and show what they hold. Any of the members' disks may be
 * old, so the proof is what the gateway processes have in memory ({@link WitnessRule}). They answer again once the members
 * have stopped: until then, one that restarts without its promise can still join a leader of the earlier epoch.
 *
 * <pre>
 * Phase            Event                                                  Next phase
 * IDLE             this member is the proposer (see isProposer)           DELAYING
 * DELAYING         DELAY_NANOS have passed, and the witnesses agree       ASKING_GATEWAYS
 * ASKING_GATEWAYS  a majority of the gateways has promised                ASKING_MEMBERS
 * ASKING_GATEWAYS  the witnesses no longer agree                          DELAYING
 * ASKING_GATEWAYS  another member has been promised an epoch as high      IDLE
 * ASKING_MEMBERS   no majority of the members has promised and stopped    IDLE
 * ASKING_MEMBERS   a majority of the gateways has answered since then     IDLE, with the origin of the new epoch
 * any other        this member is no longer the proposer                  IDLE
 * </pre>
 *
 * @param proposal the epoch to be promised. It outlives a failed attempt, so that retries do not use up the epochs
 * @param startNanos when {@code DELAYING} began
 */
public record WitnessRecovery(Phase phase, EpochPromise proposal, long startNanos) {
    public static final WitnessRecovery INITIAL = new WitnessRecovery(Phase.IDLE, EpochPromise.getDefaultInstance(), 0);

    /** Members that start together, or that a restart takes away for a moment, need no new epoch. */
    public static final long DELAY_NANOS = 3_000_000_000L;

    /** A change of members may have begun the next epoch unseen. It cannot begin a further one without the gateways. */
    private static final int EPOCH_STEP = 2;

    /** What the caller does until the next step. */
    public enum Phase {
        IDLE,
        DELAYING,
        /** It sends {@code proposal} to the gateways of {@link Step#gatewayIds}. */
        ASKING_GATEWAYS,
        /**
         * It holds back every start, sends {@code proposal} to the members, and passes their replies as the statuses. It then
         * repeats the request to the gateways, and passes only their answers as the gateways' hellos, until its timeout.
         */
        ASKING_MEMBERS
    }

    /**
     * What one member knows.
     *
     * @param statuses by id, that of {@code selfId} included
     * @param logState reads the state after this member's whole log, which is slow
     * @param hellos the latest of each gateway and worker that has recently called
     * @param groupIds draws a unique id
     */
    public record Observation(
            String selfId,
            Map<String, MemberStatus> statuses,
            Supplier<ControllerState> logState,
            List<NodeHello> hellos,
            Supplier<String> groupIds,
            long nowNanos,
            long timeMillis) {
        MemberStatus getSelf() {
            return Objects.requireNonNull(statuses.get(selfId));
        }
    }

    /**
     * The result of one transition.
     *
     * @param cause why the recovery waits, for the operator; empty if none is under way
     * @param gatewayIds the gateways that have yet to promise
     * @param origin the epoch that this member must now store
     */
    public record Step(
            WitnessRecovery next,
            String cause,
            List<String> gatewayIds,
            @Nullable GroupOrigin origin) {}

    public Step advanceRecovery(Observation observation) {
        if (phase == Phase.ASKING_MEMBERS) {
            return completeRecovery(observation);
        }
        if (!isProposer(observation)) {
            return moveTo(Phase.IDLE, "");
        }
        if (phase == Phase.IDLE) {
            return new WitnessRecovery(Phase.DELAYING, proposal, observation.nowNanos()).moveTo(Phase.DELAYING, "");
        }
        if (observation.nowNanos() - startNanos < DELAY_NANOS) {
            return moveTo(Phase.DELAYING, "");
        }
        return askGateways(observation);
    }

    private Step moveTo(Phase next, String cause) {
        return new Step(
                new WitnessRecovery(next, proposal, next == Phase.IDLE ? 0 : startNanos), cause, List.of(), null);
    }

    /**
     * Without a running majority, the member with the newest log proposes. A leader does if a gateway refuses it, because
     * of a promise to a recovery that was never completed.
     */
    private static boolean isProposer(Observation observation) {
        MemberStatus self = observation.getSelf();
        RaftGroupSpec group = self.getGroup();
        List<MemberStatus> acceptors = listAcceptors(group, group, observation.statuses());
        if (!acceptors.contains(self)
                || acceptors.size() < RecoveryRule.getMajority(group)
                || observation.statuses().values().stream()
                        .anyMatch(status ->
                                status.getRestoring() || status.getGroup().getEpoch() > group.getEpoch())) {
            return false;
        }
        if (self.getLeaderId().equals(self.getId())) {
            return observation.hellos().stream()
                            .anyMatch(hello -> hello.getPromise().getEpoch() > group.getEpoch())
                    && isRefusedByGateway(
                            observation, observation.logState().get().getPolicy());
        }
        return !RecoveryRule.isMajorityRunning(group, observation.statuses())
                // A follower of a leader that this member cannot reach.
                && acceptors.stream().allMatch(status -> status.getLeaderId().isEmpty())
                && acceptors.stream()
                        .filter(status -> RecoveryRule.holdsGroup(status, group))
                        .min(RecoveryRule.NEWEST_FIRST)
                        .equals(Optional.of(self));
    }

    private static boolean isRefusedByGateway(Observation observation, Policy policy) {
        return findPromisedEpoch(streamGatewayPromises(observation, policy), policy)
                > observation.getSelf().getGroup().getEpoch();
    }

    /**
     * Returns the members of {@code group} that can promise, and whose log is of {@code logGroup} or earlier. An empty or
     * damaged disk has certainly forgotten its promises and entries, so it does not count.
     */
    private static List<MemberStatus> listAcceptors(
            RaftGroupSpec group, RaftGroupSpec logGroup, Map<String, MemberStatus> statuses) {
        return group.getMembersList().stream()
                .map(member -> statuses.get(member.getId()))
                .filter(Objects::nonNull)
                .filter(status -> status.hasPromise()
                        && status.hasGroup()
                        && status.getPhase() != MemberStatus.Phase.DAMAGED
                        && RecoveryRule.hasUsableStorage(status)
                        && (RecoveryRule.holdsGroup(status, logGroup)
                                || status.getGroup().getEpoch() < logGroup.getEpoch()))
                .toList();
    }

    private Step askGateways(Observation observation) {
        ControllerState state = observation.logState().get();
        boolean majorityRunning =
                RecoveryRule.isMajorityRunning(observation.getSelf().getGroup(), observation.statuses());
        Optional<String> objection = findMemberObjection(
                        observation.getSelf().getGroup(), state, observation.statuses())
                .or(() -> WitnessRule.findObjection(state, observation.hellos(), majorityRunning, _ -> true));
        if (objection.isPresent()) {
            return moveTo(Phase.DELAYING, objection.get());
        }
        Policy policy = state.getPolicy();
        long lastEpoch = Math.max(
                policy.getRevision() >> ReplicatedState.EPOCH_SHIFT,
                findPromisedEpoch(
                        Stream.concat(
                                        observation.statuses().values().stream().map(MemberStatus::getPromise),
                                        streamGatewayPromises(observation, policy))
                                .filter(promise -> !promise.equals(proposal)),
                        policy));
        EpochPromise current = proposal;
        if (EpochPromises.getPromisedEpoch(proposal, policy.getClusterId()) < lastEpoch + EPOCH_STEP) {
            if (phase == Phase.ASKING_GATEWAYS) {
                // The new delay lets a competing member finish.
                return moveTo(Phase.IDLE, "another controller has proposed epoch " + lastEpoch);
            }
            if (lastEpoch + EPOCH_STEP > RecoveryRule.MAX_EPOCH) {
                return moveTo(Phase.DELAYING, "epoch " + RecoveryRule.MAX_EPOCH + " is the last one");
            }
            current = EpochPromise.newBuilder()
                    .setClusterId(policy.getClusterId())
                    .setEpoch(lastEpoch + EPOCH_STEP)
                    .setGroupId(observation.groupIds().get())
                    .build();
        }
        return new WitnessRecovery(phase, current, startNanos)
                .countPromises(state, observation.hellos(), majorityRunning);
    }

    private Step countPromises(ControllerState state, List<NodeHello> hellos, boolean majorityRunning) {
        if (WitnessRule.findObjection(state, hellos, majorityRunning, this::hasPromised)
                .isEmpty()) {
            return moveTo(Phase.ASKING_MEMBERS, "");
        }
        List<String> gatewayIds = WitnessRule.listWitnesses(state, hellos, majorityRunning).stream()
                .filter(hello -> !hasPromised(hello))
                .map(NodeHello::getNodeId)
                .toList();
        return new Step(
                new WitnessRecovery(Phase.ASKING_GATEWAYS, proposal, startNanos),
                "waiting for " + gatewayIds + " to promise epoch " + proposal.getEpoch(),
                gatewayIds,
                null);
    }

    private boolean hasPromised(NodeHello hello) {
        return hello.getPromise().equals(proposal);
    }

    /** Leaves out gateways with a policy that {@code policy} lacks: their promises may be of a copy of the cluster. */
    private static Stream<EpochPromise> streamGatewayPromises(Observation observation, Policy policy) {
        return observation.hellos().stream()
                .filter(hello -> PolicyLineage.includesVersion(policy, hello.getPolicyVersion()))
                .map(NodeHello::getPromise);
    }

    private static long findPromisedEpoch(Stream<EpochPromise> promises, Policy policy) {
        return promises.mapToLong(promise -> EpochPromises.getPromisedEpoch(promise, policy.getClusterId()))
                .max()
                .orElse(0);
    }

    /** A change of members at the end of the log may or may not be committed, so both groups must be stopped. */
    private static Optional<String> findMemberObjection(
            RaftGroupSpec logGroup, ControllerState state, Map<String, MemberStatus> statuses) {
        return Stream.of(logGroup, getNextGroup(logGroup, state))
                .filter(group -> listAcceptors(group, logGroup, statuses).size() < RecoveryRule.getMajority(group))
                .map(group -> "fewer than a majority of the members of epoch " + group.getEpoch() + " can use a log")
                .findFirst();
    }

    private static RaftGroupSpec getNextGroup(RaftGroupSpec logGroup, ControllerState state) {
        return state.hasSuccessor() ? state.getSuccessor() : logGroup;
    }

    /** The statuses are the replies of the members that have promised, which are stopped, so their logs are final. */
    private Step completeRecovery(Observation observation) {
        MemberStatus self = observation.getSelf();
        RaftGroupSpec group = self.getGroup();
        if (observation.statuses().values().stream()
                .anyMatch(status -> status.getGroup().getEpoch() > group.getEpoch()
                        || (RecoveryRule.holdsGroup(status, group)
                                && RecoveryRule.LOG_ORDER.compare(status, self) > 0))) {
            return moveTo(Phase.IDLE, "another member has a newer log");
        }
        ControllerState state = observation.logState().get();
        Optional<String> objection = findMemberObjection(group, state, observation.statuses());
        if (objection.isPresent()
                || (state.getPolicy().getRevision() >> ReplicatedState.EPOCH_SHIFT) + EPOCH_STEP
                        > proposal.getEpoch()) {
            return moveTo(Phase.IDLE, objection.orElse("the members have just changed"));
        }
        long stoppedCount = listAcceptors(group, group, observation.statuses()).stream()
                .filter(status -> status.getStoppedByPromise() && RecoveryRule.holdsGroup(status, group))
                .count();
        return WitnessRule.findObjection(
                        state, observation.hellos(), stoppedCount >= RecoveryRule.getMajority(group), this::hasPromised)
                .map(cause -> moveTo(Phase.ASKING_MEMBERS, cause))
                .orElseGet(() -> new Step(INITIAL, "", List.of(), createOrigin(group, state, observation)));
    }

    /**
     * Keeps every member, so that the absent ones rejoin by themselves. Those that have promised count as never joined, and start at
     * once. The epoch supersedes all earlier revisions: one that the log lacks can no longer be acknowledged.
     */
    private GroupOrigin createOrigin(RaftGroupSpec logGroup, ControllerState state, Observation observation) {
        RaftGroupSpec group = getNextGroup(logGroup, state);
        List<String> absentIds = group.getMembersList().stream()
                .map(ControllerMember::getId)
                .filter(id -> !observation.statuses().containsKey(id))
                .toList();
        ControllerState.Builder base =
                state.toBuilder().setRegistrationId(OriginRule.getRegistrationId(state, logGroup));
        PolicyLineage.skipRevisionsAfter(
                base.getPolicyBuilder(), state.getPolicy().getRevision());
        ControllerState.Builder next = ReplicatedState.parseState(base.build())
                .moveToEpoch(
                        proposal.getEpoch(),
                        HistoryEntry.newBuilder()
                                .setTimeMillis(observation.timeMillis())
                                .setAuthor(Author.SYSTEM.name())
                                .setSummary("begin epoch " + proposal.getEpoch() + ", which the gateways have promised"
                                        + (absentIds.isEmpty() ? "" : ", in the absence of " + absentIds))
                                .build())
                .toBuilder();
        if (hasEveryCommit(logGroup, observation.statuses())) {
            next.addAllUnacknowledgedChanges(state.getUnacknowledgedChangesList());
        }
        next.getPolicyBuilder()
                .getLineageBuilder(next.getPolicy().getLineageCount() - 1)
                .setWitnessed(true);
        return GroupOrigin.newBuilder()
                .setGroup(RaftGroupSpec.newBuilder()
                        .setGroupId(proposal.getGroupId())
                        .setEpoch(proposal.getEpoch())
                        .addAllMembers(group.getMembersList())
                        .addAllStartTokens(listAcceptors(group, logGroup, observation.statuses()).stream()
                                .map(MemberStatus::getStartToken)
                                .toList()))
                .setState(next)
                .build();
    }

    /** The gateways witness no success reply. The entry that precedes one is in the newest log of any majority of the members. */
    private static boolean hasEveryCommit(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        long logCount = statuses.values().stream()
                .filter(status -> RecoveryRule.holdsGroup(status, group)
                        && status.getPhase() != MemberStatus.Phase.DAMAGED
                        && status.getLastTerm() > 0)
                .count();
        return 2 * logCount > group.getMembersCount();
    }
}
