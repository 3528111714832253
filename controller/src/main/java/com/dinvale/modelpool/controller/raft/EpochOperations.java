package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.OriginRule;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.recovery.EpochPromises;
import com.dinvale.modelpool.core.recovery.RecoveryRule;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations that begin an epoch: bootstrap, forced restore and a change of members. They block. */
public final class EpochOperations {
    private final MemberSupervisor supervisor;

    public EpochOperations(MemberSupervisor supervisor) {
        this.supervisor = supervisor;
    }

    public Map<String, MemberStatus> pollStatuses() {
        return supervisor.pollStatuses();
    }

    /** Returns the members of this controller's group, or without one the configured peers. */
    public List<ControllerMember> getMembers() {
        MemberStatus status = supervisor.getStatus();
        return status.hasGroup()
                ? supervisor
                        .getDirectory()
                        .describeMembers(status.getGroup().getMembersList().stream()
                                .map(ControllerMember::getId)
                                .toList())
                : supervisor.getDirectory().getConfiguredMembers();
    }

    /** Creates an empty policy, if every configured controller answers and has an empty disk. */
    public GroupOrigin bootstrapCluster(HistoryEntry entry) {
        return awaitEpoch(supervisor.runExclusively(() -> {
            Map<String, MemberStatus> statuses = supervisor.pollStatuses();
            statuses.values().stream().filter(MemberStatus::hasGroup).findAny().ifPresent(status -> {
                throw new ChangeRefusedException("the cluster is already bootstrapped: " + status.getId()
                        + " is in epoch " + status.getGroup().getEpoch());
            });
            List<ControllerMember> members = supervisor.getDirectory().getConfiguredMembers();
            List<String> missingIds = selectMissingIds(members, statuses);
            if (!missingIds.isEmpty()) {
                throw new OperationFailedException(
                        "bootstrap needs every controller, and " + missingIds + " do not answer");
            }
            if (!statuses.values().stream().allMatch(RecoveryRule::hasUsableStorage)) {
                throw new OperationFailedException(
                        "bootstrap needs every disk" + RecoveryRule.describeFailures(statuses.values()));
            }
            return beginEpoch(GroupOrigin.newBuilder()
                    .setGroup(createGroup(0, members))
                    .setState(ReplicatedState.createInitial(UUID.randomUUID().toString(), entry))
                    .build());
        }));
    }

    /** Selects the state from which a forced epoch begins, or throws. */
    public interface StateSelector {
        /**
         * Is called once before, and once after the members are stopped.
         *
         * @param surviving the state after the newest log among the controllers that answer; null if they have none
         * @param majorityRunning whether a majority of its group was running, with a verified history
         */
        ReplicatedState selectState(@Nullable ReplicatedState surviving, boolean majorityRunning);
    }

    /** Gives members that have just started time to answer, and returns the ids of the controllers that do. */
    public Set<String> awaitMembers() {
        return pollUntil(
                        RAFT.callTimeout(),
                        statuses -> selectMissingIds(getMembers(), statuses).isEmpty())
                .keySet();
    }

    /**
     * Begins an epoch whose members are the controllers that answer and can use their disks.
     *
     * @param expectedIds controllers that have just answered; one late answer does not exclude them
     * @param acceptsLoss whether the operator has accepted the loss of changes that the new epoch lacks
     */
    public GroupOrigin forceEpoch(
            long minimumEpoch,
            Set<String> expectedIds,
            boolean acceptsLoss,
            StateSelector selector,
            HistoryEntry entry) {
        return awaitEpoch(supervisor.runExclusively(() -> {
            Map<String, MemberStatus> before = pollUntil(
                    RAFT.callTimeout(),
                    statuses -> statuses.keySet().containsAll(expectedIds)
                            && supervisor.getIdentityCheck().isReachedByMembers(statuses));
            checkRestoreTarget(before);
            MemberStatus newest = findNewestLog(before);
            boolean majorityRunning = newest != null && RecoveryRule.isMajorityVerified(newest.getGroup(), before);
            Function<Map<String, MemberStatus>, GroupOrigin> originFactory = statuses -> {
                ReplicatedState surviving = readState(findNewestLog(statuses));
                return createForcedOrigin(
                        statuses,
                        surviving,
                        selector.selectState(surviving, majorityRunning),
                        minimumEpoch,
                        majorityRunning && !acceptsLoss,
                        entry);
            };
            // A refusal must leave the members running.
            GroupOrigin _ = originFactory.apply(before);
            supervisor.setRestoring(true);
            try {
                GroupOrigin origin = originFactory.apply(suspendMembers(before));
                return beginEpoch(origin);
            } catch (IOException | RuntimeException e) {
                supervisor.resumeMember();
                callOthers(before, PeerRequest.Kind.RESUME_MEMBER);
                throw e;
            } finally {
                supervisor.setRestoring(false);
            }
        }));
    }

    private void checkRestoreTarget(Map<String, MemberStatus> statuses) {
        String selfId = supervisor.getStatus().getId();
        if (getMembers().stream().noneMatch(member -> member.getId().equals(selfId))) {
            throw new ChangeRefusedException(selfId + " is not a member; send the restore to one that is");
        }
        supervisor.getIdentityCheck().checkIdIsUnique(statuses);
        checkNoneIsForeign(getMembers(), statuses);
        for (MemberStatus status : statuses.values()) {
            if (!RecoveryRule.hasUsableStorage(status)
                    && (status.getId().equals(selfId) || status.getPhase() == MemberStatus.Phase.RUNNING)) {
                throw new OperationFailedException(
                        "nothing has changed; repair or stop " + status.getId() + ": " + status.getStorageFailure());
            }
        }
    }

    private GroupOrigin createForcedOrigin(
            Map<String, MemberStatus> statuses,
            @Nullable ReplicatedState surviving,
            ReplicatedState state,
            long minimumEpoch,
            boolean provisional,
            HistoryEntry entry) {
        Policy policy = state.policy().getSettings();
        Stream<Long> promisedEpochs = Stream.concat(
                        statuses.values().stream().map(MemberStatus::getPromise),
                        supervisor.getNodes().listHellos().stream().map(NodeHello::getPromise))
                .map(promise -> EpochPromises.getPromisedEpoch(promise, policy.getClusterId()));
        long lastEpoch = Stream.concat(
                        promisedEpochs,
                        statuses.values().stream()
                                .map(status -> status.getGroup().getEpoch()))
                .reduce(policy.getRevision() >> ReplicatedState.EPOCH_SHIFT, Math::max);
        // Skips one epoch, which an unreachable member may have begun through a change of members.
        long epoch = Math.max(minimumEpoch, lastEpoch + 2);
        MemberStatus newest = findNewestLog(statuses);
        ControllerState.Builder next = state.moveToEpoch(epoch, entry).toBuilder();
        next.getPolicyBuilder().getLineageBuilderList().getLast().setProvisional(provisional);
        return GroupOrigin.newBuilder()
                .setGroup(createGroup(epoch, selectUsableMembers(getMembers(), statuses)))
                .addAllReplacedGroupIds(statuses.values().stream()
                        .filter(MemberStatus::hasGroup)
                        .map(status -> status.getGroup().getGroupId())
                        .distinct()
                        .toList())
                .setState(next.setLogId(
                                surviving == null
                                        ? UUID.randomUUID().toString()
                                        : OriginRule.getLogId(surviving.message()))
                        .setRegistrationId(
                                surviving == null || newest == null
                                        ? ""
                                        : OriginRule.getRegistrationId(surviving.message(), newest.getGroup())))
                .build();
    }

    /** Stops the Raft servers, so that they acknowledge nothing after their logs are read. Returns the final statuses. */
    private Map<String, MemberStatus> suspendMembers(Map<String, MemberStatus> statuses) {
        supervisor.suspendMember();
        callOthers(statuses, PeerRequest.Kind.SUSPEND_MEMBER).forEach(Futures::awaitResult);
        Map<String, MemberStatus> suspended =
                pollUntil(RAFT.callTimeout(), answers -> answers.keySet().containsAll(statuses.keySet()));
        if (!suspended.keySet().equals(statuses.keySet())
                || suspended.values().stream().anyMatch(status -> status.getPhase() == MemberStatus.Phase.RUNNING)) {
            throw new OperationFailedException(
                    "a controller has started or stopped during the restore; nothing has changed");
        }
        checkRestoreTarget(suspended);
        return suspended;
    }

    /** Includes those with an empty disk, which could otherwise start as members that have never joined. */
    private List<CompletableFuture<ByteString>> callOthers(Map<String, MemberStatus> statuses, PeerRequest.Kind kind) {
        return statuses.values().stream()
                .filter(status -> (status.hasGroup() || RecoveryRule.hasUsableStorage(status))
                        && !status.getId().equals(supervisor.getStatus().getId()))
                .map(status -> supervisor
                        .getNetwork()
                        .sendCall(status.getId(), PeerRequest.newBuilder().setKind(kind), RAFT.transferTimeout()))
                .toList();
    }

    /** A status has a revision if the log is readable, even if another file is damaged. */
    private static @Nullable MemberStatus findNewestLog(Map<String, MemberStatus> statuses) {
        return statuses.values().stream()
                .filter(status -> status.getRevision() > 0)
                .max(RecoveryRule.EPOCH_ORDER.thenComparing(RecoveryRule.LOG_ORDER))
                .orElse(null);
    }

    private @Nullable ReplicatedState readState(@Nullable MemberStatus newest) {
        if (newest == null) {
            return null;
        }
        return ReplicatedState.parseState(
                newest.getId().equals(supervisor.getStatus().getId())
                        ? supervisor.requireStorage().readLastState()
                        : Futures.parseBody(
                                ControllerState.parser(),
                                supervisor
                                        .getNetwork()
                                        .callMember(
                                                newest.getId(), PeerRequest.Kind.GET_LOCAL_STATE, newest.getGroup())));
    }

    /** Returns the group that follows {@code current}. It can start only if all of {@code members} answer, so they must now. */
    public RaftGroupSpec prepareSuccessor(RaftGroupSpec current, List<ControllerMember> members) {
        return supervisor.runExclusively(() -> {
            MemberDirectory directory = supervisor.getDirectory();
            directory.setMembers(Stream.concat(current.getMembersList().stream(), members.stream())
                    .toList());
            try {
                Map<String, MemberStatus> statuses = pollUntil(
                        RAFT.callTimeout(),
                        answers -> selectMissingIds(members, answers).isEmpty());
                checkSuccessor(current, members, statuses);
                List<Long> tokens = members.stream()
                        .map(member -> Objects.requireNonNull(statuses.get(member.getId()))
                                .getStartToken())
                        .toList();
                return createGroup(current.getEpoch() + 1, members).toBuilder()
                        .addAllStartTokens(tokens)
                        .build();
            } catch (RuntimeException e) {
                directory.setMembers(supervisor.getStatus().getGroup().getMembersList());
                throw e;
            }
        });
    }

    private static void checkSuccessor(
            RaftGroupSpec current, List<ControllerMember> members, Map<String, MemberStatus> statuses) {
        if (!selectMissingIds(members, statuses).isEmpty()) {
            throw new ChangeRefusedException("every member must run before the change, and "
                    + selectMissingIds(members, statuses) + " do not answer on their Raft ports");
        }
        checkNoneIsForeign(members, statuses);
        for (MemberStatus status : statuses.values()) {
            if (status.getGroup().getEpoch() > current.getEpoch()
                    || (status.getGroup().getEpoch() == current.getEpoch()
                            && !RecoveryRule.holdsGroup(status, current)
                            && RecoveryRule.hasHistory(status))) {
                throw new ChangeRefusedException(status.getId() + " holds another group, of epoch "
                        + status.getGroup().getEpoch()
                        + "; unless the members have just changed, empty its --data-dir");
            }
        }
        if (2 * selectUsableMembers(members, statuses).size() <= members.size()) {
            throw new ChangeRefusedException("a majority of the new members must be able to use its disks"
                    + RecoveryRule.describeFailures(statuses.values()));
        }
    }

    /** Waits until a group of {@code epoch} or later has a leader, so that the retired controllers are not needed. */
    public void awaitSuccessor(long epoch) {
        Predicate<Map<String, MemberStatus>> started = statuses -> statuses.values().stream()
                .anyMatch(status -> status.getGroup().getEpoch() >= epoch
                        && status.getNotReadyCause().isEmpty());
        if (!started.test(pollUntil(RAFT.epochTimeout(), started))) {
            throw new OperationFailedException(
                    "epoch " + epoch
                            + " is committed, but has not started; keep the previous members running, and see 'modelpool members'");
        }
        // Exactly a majority starts first, so the group tolerates no crash until the others have joined it.
        pollUntil(
                RAFT.transferTimeout(),
                statuses -> statuses.values().stream()
                        .filter(status -> status.getGroup().getEpoch() >= epoch)
                        .flatMap(status -> selectUsableMembers(status.getGroup().getMembersList(), statuses).stream())
                        .map(member -> statuses.get(member.getId()))
                        .allMatch(status -> status != null && status.getPhase() == MemberStatus.Phase.RUNNING));
    }

    private static void checkNoneIsForeign(List<ControllerMember> members, Map<String, MemberStatus> statuses) {
        for (ControllerMember member : members) {
            MemberStatus status = statuses.get(member.getId());
            if (status != null && status.getForeign()) {
                throw new ChangeRefusedException(member.getId() + " cannot be a member: " + status.getStorageFailure());
            }
        }
    }

    private static List<ControllerMember> selectUsableMembers(
            List<ControllerMember> members, Map<String, MemberStatus> statuses) {
        return members.stream()
                .filter(member -> statuses.containsKey(member.getId())
                        && RecoveryRule.hasUsableStorage(statuses.get(member.getId())))
                .toList();
    }

    /** Returns the first poll that meets {@code condition}, or after {@code timeout} the last one. */
    private Map<String, MemberStatus> pollUntil(Duration timeout, Predicate<Map<String, MemberStatus>> condition) {
        Map<String, MemberStatus> statuses = new HashMap<>();
        pollCondition(timeout, () -> {
            statuses.clear();
            statuses.putAll(supervisor.pollStatuses());
            return condition.test(statuses);
        });
        return statuses;
    }

    private static List<String> selectMissingIds(List<ControllerMember> members, Map<String, MemberStatus> statuses) {
        return members.stream()
                .map(ControllerMember::getId)
                .filter(id -> !statuses.containsKey(id))
                .toList();
    }

    private static RaftGroupSpec createGroup(long epoch, List<ControllerMember> members) {
        if (epoch > RecoveryRule.MAX_EPOCH) {
            throw new InvalidInputException("epoch is " + epoch + "; the limit is " + RecoveryRule.MAX_EPOCH);
        }
        return RaftGroupSpec.newBuilder()
                .setGroupId(UUID.randomUUID().toString())
                .setEpoch(epoch)
                .addAllMembers(members)
                .build();
    }

    private GroupOrigin beginEpoch(GroupOrigin origin) throws IOException {
        supervisor.getEpochTracker().beginEpoch(origin, true);
        return origin;
    }

    private GroupOrigin awaitEpoch(GroupOrigin origin) {
        if (!pollCondition(
                RAFT.epochTimeout(), () -> supervisor.getNotReadyCause().isEmpty())) {
            throw new OperationFailedException("epoch " + origin.getGroup().getEpoch()
                    + " is stored, but has not started: " + supervisor.getNotReadyCause());
        }
        if (!supervisor.getStatus().getGroup().equals(origin.getGroup())) {
            throw new ChangeRefusedException("a concurrent bootstrap or restore has taken precedence");
        }
        return origin;
    }

    private static boolean pollCondition(Duration timeout, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(RAFT.epochPollPeriod().toNanos());
        }
        return true;
    }
}
