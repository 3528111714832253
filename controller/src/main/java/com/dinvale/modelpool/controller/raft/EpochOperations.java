package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.PeerRequest;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.RecoveryRule;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The operations that begin an epoch: bootstrap, forced restore and a change of members. They block. */
public final class EpochOperations {
    /** Keeps revisions below 2^53, which JSON readers represent exactly. */
    private static final long MAX_EPOCH = 8191;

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
            return beginEpoch(
                    createGroup(0, members),
                    ReplicatedState.createInitial(UUID.randomUUID().toString(), entry));
        }));
    }

    /** Selects the state from which a forced epoch begins, or throws. */
    public interface StateSelector {
        /**
         * Is called once before, and once after the members are stopped.
         *
         * @param surviving the state after the newest log among the controllers that answer; null if they have none
         * @param majorityRunning whether a majority of its group was running
         */
        ReplicatedState selectState(@Nullable ReplicatedState surviving, boolean majorityRunning);
    }

    /** Gives members that have just started time to answer. */
    public void awaitMembers() {
        pollCondition(
                RAFT.callTimeout(),
                () -> selectMissingIds(getMembers(), supervisor.pollStatuses()).isEmpty());
    }

    /** Begins an epoch whose members are the controllers that answer. */
    public GroupOrigin forceEpoch(long minimumEpoch, StateSelector selector, HistoryEntry entry) {
        return awaitEpoch(supervisor.runExclusively(() -> {
            Map<String, MemberStatus> before = supervisor.pollStatuses();
            String selfId = supervisor.getStatus().getId();
            if (getMembers().stream().noneMatch(member -> member.getId().equals(selfId))) {
                throw new ChangeRefusedException(selfId + " is not a member; send the restore to one that is");
            }
            MemberStatus newest = findNewestLog(before);
            boolean majorityRunning = newest != null && RecoveryRule.isMajorityRunning(newest.getGroup(), before);
            // A refusal must leave the members running.
            selector.selectState(readState(newest), majorityRunning);
            Map<String, MemberStatus> statuses = suspendMembers(before);
            ReplicatedState state = selector.selectState(readState(findNewestLog(statuses)), majorityRunning);
            long lastEpoch = Math.max(
                    state.policy().getRevision() >> ReplicatedState.EPOCH_SHIFT,
                    statuses.values().stream()
                            .mapToLong(status -> status.getGroup().getEpoch())
                            .max()
                            .orElse(0));
            // Skips one epoch, which an unreachable member may have begun through a change of members.
            long epoch = Math.max(minimumEpoch, lastEpoch + 2);
            List<ControllerMember> members = getMembers().stream()
                    .filter(member -> statuses.containsKey(member.getId()))
                    .toList();

            return beginEpoch(createGroup(epoch, members), state.moveToEpoch(epoch, entry));
        }));
    }

    /** Stops the Raft servers, so that they acknowledge nothing after their logs are read. Returns the final statuses. */
    private Map<String, MemberStatus> suspendMembers(Map<String, MemberStatus> statuses) {
        supervisor.suspendMember();
        statuses.values().stream()
                .filter(status -> status.hasGroup()
                        && !status.getId().equals(supervisor.getStatus().getId()))
                .forEach(status ->
                        supervisor.sendCall(status.getId(), PeerRequest.Kind.SUSPEND_MEMBER, status.getGroup()));
        Map<String, MemberStatus> suspended = supervisor.pollStatuses();
        if (!suspended.keySet().equals(statuses.keySet())
                || suspended.values().stream().anyMatch(status -> status.getPhase() == MemberStatus.Phase.RUNNING)) {
            throw new OperationFailedException(
                    "a controller has started or stopped during the restore; nothing has changed");
        }
        return suspended;
    }

    private static @Nullable MemberStatus findNewestLog(Map<String, MemberStatus> statuses) {
        return statuses.values().stream()
                .filter(status -> status.hasGroup() && status.getPhase() != MemberStatus.Phase.DAMAGED)
                .max(Comparator.comparing(MemberStatus::getGroup, MemberSupervisor.GROUP_ORDER)
                        .thenComparingLong(MemberStatus::getLastTerm)
                        .thenComparingLong(MemberStatus::getLastIndex))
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
                                supervisor.sendCall(
                                        newest.getId(), PeerRequest.Kind.GET_LOCAL_STATE, newest.getGroup())));
    }

    /** Returns the group that follows {@code current}. It can start only if all of {@code members} answer, so they must now. */
    public RaftGroupSpec prepareSuccessor(RaftGroupSpec current, List<ControllerMember> members) {
        return supervisor.runExclusively(() -> {
            supervisor.getDirectory().addMembers(members);
            if (!pollCondition(
                    RAFT.callTimeout(),
                    () -> selectMissingIds(members, supervisor.pollStatuses()).isEmpty())) {
                throw new ChangeRefusedException("every member must run before the change, and "
                        + selectMissingIds(members, supervisor.pollStatuses()) + " do not answer on their Raft ports");
            }
            String clusterGroupId = current.getGroupId();
            supervisor.pollStatuses().values().stream()
                    .filter(status -> status.hasGroup()
                            && status.getGroup().getEpoch() >= current.getEpoch()
                            && !status.getGroup().getGroupId().equals(clusterGroupId))
                    .findAny()
                    .ifPresent(status -> {
                        throw new ChangeRefusedException(
                                status.getId() + " holds the data of another cluster; empty its --data-dir");
                    });
            return createGroup(current.getEpoch() + 1, members);
        });
    }

    private static List<String> selectMissingIds(List<ControllerMember> members, Map<String, MemberStatus> statuses) {
        return members.stream()
                .map(ControllerMember::getId)
                .filter(id -> !statuses.containsKey(id))
                .toList();
    }

    private static RaftGroupSpec createGroup(long epoch, List<ControllerMember> members) {
        if (epoch > MAX_EPOCH) {
            throw new InvalidInputException("epoch is " + epoch + "; the limit is " + MAX_EPOCH);
        }
        return RaftGroupSpec.newBuilder()
                .setGroupId(UUID.randomUUID().toString())
                .setEpoch(epoch)
                .addAllMembers(members)
                .build();
    }

    private GroupOrigin beginEpoch(RaftGroupSpec group, ControllerState state) {
        GroupOrigin origin =
                GroupOrigin.newBuilder().setGroup(group).setState(state).build();
        try {
            supervisor.beginEpoch(origin);
        } catch (IOException e) {
            throw new OperationFailedException("cannot store epoch " + group.getEpoch() + ": " + e, e);
        }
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
