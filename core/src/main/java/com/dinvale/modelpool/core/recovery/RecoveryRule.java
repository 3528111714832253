package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a restarted controller may start its Raft server. It cannot know whether its disk is current, and Raft
 * loses committed entries if a member with an old disk votes. So it starts in one of two ways:
 *
 * <ul>
 *   <li>A majority runs: they commit a barrier without it, which proves that they hold every committed entry.
 *   <li>Fewer run, and every member has answered: exactly a majority starts, newest logs first. A leader then needs the
 *       vote of the newest log.
 * </ul>
 *
 * <p>The list of members is itself on that disk, and may be of an earlier epoch. So the second way also needs an answer
 * from every configured peer, unless a running process has just seen the epoch being created.
 *
 * <p>A process that is older than its group, and has not run in it, has forgotten nothing. Such a member has <em>never joined</em>, and
 * starts without the absent ones, like one that resumes from a pause. So the second way waits until every member has joined.
 *
 * <p>A member that cannot use its disk is passed over, unless its log is known to be newer than all others.
 *
 * <p>Where this rule waits, {@link WitnessRecovery} may begin a new epoch with the help of the gateways.
 */
public final class RecoveryRule {
    public static final String RESTORE_CAUSE = "a recovery or a forced restore is under way";

    /** Keeps revisions below 2^53, which JSON readers represent exactly. */
    public static final long MAX_EPOCH = 8191;

    /** Of two concurrent bootstraps, every member picks the same one. */
    public static final Comparator<RaftGroupSpec> GROUP_ORDER =
            Comparator.comparingLong(RaftGroupSpec::getEpoch).thenComparing(RaftGroupSpec::getGroupId);

    /** Of two groups of one epoch, one that has run takes precedence over that of an interrupted restore. */
    public static final Comparator<MemberStatus> EPOCH_ORDER = Comparator.comparingLong(
                    (MemberStatus status) -> status.getGroup().getEpoch())
            .thenComparing(RecoveryRule::hasHistory)
            .thenComparing(MemberStatus::getGroup, GROUP_ORDER);

    public static final Comparator<MemberStatus> LOG_ORDER =
            Comparator.comparingLong(MemberStatus::getLastTerm).thenComparingLong(MemberStatus::getLastIndex);
    static final Comparator<MemberStatus> NEWEST_FIRST = LOG_ORDER.reversed().thenComparing(MemberStatus::getId);

    private RecoveryRule() {}

    /** What a waiting member does next. */
    public enum Action {
        START,
        START_AFTER_BARRIER,
        WAIT
    }

    /** An action, with its cause for the operator. */
    public record Decision(Action action, String cause) {}

    public static int getMajority(RaftGroupSpec group) {
        return group.getMembersCount() / 2 + 1;
    }

    public static boolean holdsGroup(MemberStatus status, RaftGroupSpec group) {
        return status.getGroup().getGroupId().equals(group.getGroupId());
    }

    /** Returns whether the controller may have taken part in its group, or knows that others have. */
    public static boolean hasHistory(MemberStatus status) {
        return status.getPhase() != MemberStatus.Phase.WAITING || status.getLastTerm() > 0 || status.getEpochStarted();
    }

    /** Returns whether {@code group} may have run. */
    public static boolean hasGroupRun(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        return statuses.values().stream().anyMatch(status -> holdsGroup(status, group) && hasHistory(status));
    }

    /** Returns whether no process with the id of {@code status} can have run in {@code group}. Once false, it stays so. */
    public static boolean hasNeverJoinedGroup(MemberStatus status, RaftGroupSpec group) {
        return group.getStartTokensList().contains(status.getStartToken());
    }

    public static boolean hasUsableStorage(MemberStatus status) {
        return status.getStorageFailure().isEmpty();
    }

    /**
     * Returns whether {@code selfId} should stand for election without waiting for its timeout: a majority has lost its
     * connection to the leader, which a crash causes and load does not, and this member is the first of them.
     */
    public static boolean shouldReplaceLeader(String selfId, RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        MemberStatus self = statuses.get(selfId);
        List<MemberStatus> disconnected = statuses.values().stream()
                .filter(status -> self != null
                        && holdsGroup(status, group)
                        && status.getLeaderLinkClosed()
                        && status.getCurrentTerm() == self.getCurrentTerm())
                .sorted(NEWEST_FIRST)
                .toList();
        return disconnected.size() >= getMajority(group)
                && disconnected.getFirst().getId().equals(selfId);
    }

    /** Returns whether a majority of the group runs. Those members then hold every committed entry. */
    public static boolean isMajorityRunning(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        return countRunningMembers(group, statuses) >= getMajority(group);
    }

    /** Returns the member that leads the latest term of {@code group}, by its own account. */
    public static @Nullable MemberStatus findLeader(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        return statuses.values().stream()
                .filter(status -> holdsGroup(status, group) && status.getId().equals(status.getLeaderId()))
                .max(Comparator.comparingLong(MemberStatus::getCurrentTerm))
                .orElse(null);
    }

    public static boolean isMember(String id, RaftGroupSpec group) {
        return group.getMembersList().stream().anyMatch(member -> member.getId().equals(id));
    }

    /** Returns whether a majority of the group runs, and cannot have returned with old disks. */
    public static boolean isMajorityVerified(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        Map<String, MemberStatus> verified = new HashMap<>(statuses);
        verified.values().removeIf(status -> !status.getHistoryVerified());
        return isMajorityRunning(group, verified);
    }

    private static long countRunningMembers(RaftGroupSpec group, Map<String, MemberStatus> statuses) {
        return statuses.values().stream()
                .filter(status -> holdsGroup(status, group) && status.getPhase() == MemberStatus.Phase.RUNNING)
                .count();
    }

    /**
     * Decides what the waiting member {@code selfId} does next.
     *
     * @param peerIds the controllers of {@code --peers}
     * @param statuses the answers to one poll by id, that of {@code selfId} included
     */
    public static Decision decideStart(
            String selfId, RaftGroupSpec group, Set<String> peerIds, Map<String, MemberStatus> statuses) {
        List<String> ids =
                group.getMembersList().stream().map(ControllerMember::getId).toList();
        if (!ids.contains(selfId)) {
            return new Decision(
                    Action.WAIT,
                    selfId + " is not one of the members " + ids + "; add it with 'modelpool members add'");
        }
        if (statuses.values().stream().anyMatch(MemberStatus::getRestoring)) {
            return new Decision(Action.WAIT, RESTORE_CAUSE);
        }
        List<MemberStatus> answers =
                ids.stream().map(statuses::get).filter(Objects::nonNull).toList();
        if (isMajorityRunning(group, statuses)) {
            return new Decision(
                    Action.START_AFTER_BARRIER, "waiting for the running members to commit a barrier entry");
        }
        List<String> neverJoinedIds = answers.stream()
                .filter(status -> hasNeverJoinedGroup(status, group))
                .map(MemberStatus::getId)
                .toList();
        if (neverJoinedIds.contains(selfId) && (hasGroupRun(group, statuses) || isStoredByAnswers(group, answers))) {
            return new Decision(Action.START, "it has been up since before epoch " + group.getEpoch());
        }
        if (answers.stream().anyMatch(MemberStatus::getForeign)) {
            return new Decision(Action.WAIT, "no majority is running" + describeFailures(answers));
        }
        if (answers.size() < ids.size()) {
            return new Decision(
                    Action.WAIT,
                    "no majority is running, and "
                            + ids.stream()
                                    .filter(id -> !statuses.containsKey(id))
                                    .toList()
                            + " may hold the only copy of an acknowledged change; start them, or see 'modelpool snapshot restore --force'");
        }
        List<String> silentPeerIds = peerIds.stream()
                .filter(id -> !ids.contains(id) && !hasKnownGroup(statuses.get(id)))
                .sorted()
                .toList();
        if (!silentPeerIds.isEmpty()
                && statuses.values().stream()
                        .noneMatch(status -> holdsGroup(status, group) && status.getEpochStarting())) {
            return new Decision(
                    Action.WAIT,
                    "--peers has " + silentPeerIds + ", which may be members of a later epoch than " + group.getEpoch()
                            + "; start them, or remove them from --peers if they are gone for good"
                            + describeFailures(statuses.values()));
        }
        Decision decision = decideFirstStart(selfId, group, answers, statuses);
        return decision.action() == Action.START && !neverJoinedIds.isEmpty()
                ? new Decision(Action.WAIT, "waiting for " + neverJoinedIds + " to start epoch " + group.getEpoch())
                : decision;
    }

    /** Once the group has run, a member that has not stored it counts as one that has lost its log. */
    private static boolean isStoredByAnswers(RaftGroupSpec group, List<MemberStatus> answers) {
        List<MemberStatus> usable =
                answers.stream().filter(RecoveryRule::hasUsableStorage).toList();
        return usable.size() >= getMajority(group) && usable.stream().allMatch(status -> holdsGroup(status, group));
    }

    private static boolean hasKnownGroup(@Nullable MemberStatus status) {
        return status != null && (status.hasGroup() || hasUsableStorage(status));
    }

    /** Selects the members that complete a majority. {@code answers} has every member's status. */
    private static Decision decideFirstStart(
            String selfId, RaftGroupSpec group, List<MemberStatus> answers, Map<String, MemberStatus> statuses) {
        long missingCount = getMajority(group) - countRunningMembers(group, statuses);
        List<MemberStatus> holders = answers.stream()
                .filter(status -> holdsGroup(status, group) && status.getPhase() != MemberStatus.Phase.DAMAGED)
                .toList();
        List<String> lostIds = answers.stream()
                .filter(status -> !holders.contains(status) && hasUsableStorage(status))
                .map(MemberStatus::getId)
                .toList();
        if (!lostIds.isEmpty() && !hasGroupRun(group, statuses)) {
            return new Decision(Action.WAIT, "waiting for " + lostIds + " to join epoch " + group.getEpoch());
        }
        if (lostIds.size() >= getMajority(group)) {
            return new Decision(
                    Action.WAIT,
                    "a majority, " + lostIds + ", has lost its log, so an acknowledged change may be missing;"
                            + " see 'modelpool snapshot restore --force'");
        }
        List<String> startingIds = Stream.concat(
                        holders.stream()
                                .filter(status ->
                                        status.getPhase() == MemberStatus.Phase.WAITING && hasUsableStorage(status))
                                .sorted(NEWEST_FIRST)
                                .map(MemberStatus::getId),
                        lostIds.stream())
                .limit(missingCount)
                .toList();
        if (startingIds.size() < missingCount || answers.size() - holders.size() >= getMajority(group)) {
            return new Decision(Action.WAIT, "too few members can use their logs" + describeFailures(answers));
        }
        MemberStatus newest = Collections.max(holders, LOG_ORDER.thenComparing(RecoveryRule::hasUsableStorage));
        if (!hasUsableStorage(newest)) {
            return new Decision(
                    Action.WAIT,
                    newest.getId() + " may hold the only copy of an acknowledged change; repair its disk, or see"
                            + " 'modelpool snapshot restore --force'" + describeFailures(answers));
        }
        return startingIds.contains(selfId)
                ? new Decision(Action.START, "its log is among the newest")
                : new Decision(
                        Action.WAIT, "waiting for " + startingIds + ", whose logs are at least as new, to start");
    }

    /** Returns "; ID: CAUSE" for each controller that cannot use its disk. */
    public static String describeFailures(Collection<MemberStatus> statuses) {
        return statuses.stream()
                .filter(status -> !hasUsableStorage(status))
                .map(status -> "; " + status.getId() + ": " + status.getStorageFailure())
                .sorted()
                .collect(Collectors.joining());
    }
}
