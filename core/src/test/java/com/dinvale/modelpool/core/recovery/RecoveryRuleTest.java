package com.dinvale.modelpool.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.MemberStatus.Phase;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.core.recovery.RecoveryRule.Action;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryRuleTest {
    private static final Comparator<MemberStatus> LOG_ORDER =
            Comparator.comparingLong(MemberStatus::getLastTerm).thenComparingLong(MemberStatus::getLastIndex);

    private static RaftGroupSpec createGroup(int memberCount) {
        return RaftGroupSpec.newBuilder()
                .setGroupId("group")
                .addAllMembers(IntStream.range(0, memberCount)
                        .mapToObj(index ->
                                ControllerMember.newBuilder().setId("c" + index).build())
                        .toList())
                .build();
    }

    /** Members decide in random order, each on a poll that may be older than the others' starts. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void exactlyAMajorityWithTheNewestLogStartsWithoutABarrier(int memberCount) {
        RaftGroupSpec group = createGroup(memberCount);
        int majority = RecoveryRule.getMajority(group);
        Random random = new Random(memberCount);
        for (int round = 0; round < 2000; round++) {
            Map<String, MemberStatus> statuses = new TreeMap<>();
            for (ControllerMember member : group.getMembersList()) {
                statuses.put(
                        member.getId(),
                        MemberStatus.newBuilder()
                                .setId(member.getId())
                                .setGroup(group)
                                .setLastTerm(1 + random.nextInt(3))
                                .setLastIndex(random.nextInt(3))
                                .build());
            }
            for (int count = random.nextInt(majority); count > 0; count--) {
                String id = "c" + random.nextInt(memberCount);
                statuses.put(
                        id,
                        random.nextBoolean()
                                ? MemberStatus.newBuilder().setId(id).build()
                                : statuses.get(id).toBuilder()
                                        .setGroup(group)
                                        .setPhase(Phase.RUNNING)
                                        .build());
            }
            List<Map<String, MemberStatus>> polls = new ArrayList<>(List.of(Map.copyOf(statuses)));
            for (int step = 0; step < 200; step++) {
                String id = "c" + random.nextInt(memberCount);
                if (statuses.get(id).getPhase() == Phase.WAITING
                        && RecoveryRule.decideStart(id, group, Set.of(), polls.get(random.nextInt(polls.size())))
                                        .action()
                                == Action.START) {
                    statuses.put(
                            id,
                            statuses.get(id).toBuilder()
                                    .setGroup(group)
                                    .setPhase(Phase.RUNNING)
                                    .build());
                    polls.add(Map.copyOf(statuses));
                }
            }
            List<MemberStatus> running = statuses.values().stream()
                    .filter(status -> status.getPhase() == Phase.RUNNING)
                    .toList();
            MemberStatus newest = statuses.values().stream().max(LOG_ORDER).orElseThrow();
            assertThat(running).hasSize(majority).anyMatch(status -> LOG_ORDER.compare(status, newest) == 0);
            assertThat(RecoveryRule.decideStart("c0", group, Set.of(), statuses).action())
                    .isEqualTo(Action.START_AFTER_BARRIER);
        }
    }

    @Test
    void waitsWhereSafetyCannotBeProved() {
        RaftGroupSpec group = createGroup(3);
        MemberStatus intact = MemberStatus.newBuilder()
                .setId("c0")
                .setGroup(group)
                .setLastTerm(2)
                .build();
        MemberStatus running =
                intact.toBuilder().setId("c1").setPhase(Phase.RUNNING).build();
        MemberStatus damaged =
                intact.toBuilder().setId("c1").setPhase(Phase.DAMAGED).build();
        MemberStatus empty = MemberStatus.newBuilder().setId("c2").build();
        MemberStatus unused = intact.toBuilder().clearLastTerm().build();

        assertWaits("c0", group, Map.of("c0", intact, "c1", running), "[c2] may hold the only copy");
        assertWaits(
                "c0",
                group,
                Map.of("c0", intact, "c1", damaged, "c2", empty),
                "a majority, [c1, c2], has lost its log");
        assertWaits(
                "c0",
                group,
                Map.of("c0", unused, "c1", unused.toBuilder().setId("c1").build(), "c2", empty),
                "waiting for [c2] to join");
        assertWaits("c9", group, Map.of("c0", intact), "not one of the members");
    }

    @Test
    void memberThatCannotWriteIsPassedOverUnlessOnlyItHasTheNewestLog() {
        RaftGroupSpec group = createGroup(3);
        MemberStatus.Builder status = MemberStatus.newBuilder().setGroup(group).setLastTerm(2);
        MemberStatus lagging = status.setId("c2").build();
        MemberStatus current = status.setId("c1").setLastIndex(5).build();
        MemberStatus full = status.setId("c0").setStorageFailure("no space").build();

        assertThat(RecoveryRule.decideStart("c2", group, Set.of(), Map.of("c0", full, "c1", current, "c2", lagging))
                        .action())
                .isEqualTo(Action.START);
        assertWaits(
                "c1",
                group,
                Map.of("c0", full.toBuilder().setLastIndex(6).build(), "c1", current, "c2", lagging),
                "c0 may hold the only copy");
        assertWaits(
                "c2",
                group,
                Map.of("c0", full, "c1", full.toBuilder().setId("c1").build(), "c2", lagging),
                "c0: no space; c1: no space");
    }

    @Test
    void newEpochStartsWithoutAMemberThatCannotStoreIt() {
        RaftGroupSpec group = createGroup(3);
        MemberStatus.Builder joined = MemberStatus.newBuilder().setGroup(group);
        MemberStatus full = MemberStatus.newBuilder()
                .setId("c0")
                .setStorageFailure("no space")
                .build();

        assertThat(RecoveryRule.decideStart(
                                "c2",
                                group,
                                Set.of(),
                                Map.of(
                                        "c0",
                                        full,
                                        "c1",
                                        joined.setId("c1").build(),
                                        "c2",
                                        joined.setId("c2").build()))
                        .action())
                .isEqualTo(Action.START);
    }

    @Test
    void noMemberStartsWhileARestoreThatHasReadTheLogsIsDelayed() {
        RaftGroupSpec group = createGroup(3);
        MemberStatus.Builder status = MemberStatus.newBuilder().setGroup(group).setLastTerm(2);

        assertWaits(
                "c0",
                group,
                Map.of(
                        "c0",
                        status.setId("c0").build(),
                        "c1",
                        status.setId("c1").build(),
                        "c2",
                        status.setId("c2").setRestoring(true).build()),
                "a forced restore is under way");
    }

    @Test
    void newEpochStartsWithoutAMemberThatHasCrashed() {
        RaftGroupSpec group = createGroup(3).toBuilder()
                .addAllStartTokens(List.of(10L, 11L, 12L))
                .build();
        MemberStatus.Builder status = MemberStatus.newBuilder().setGroup(group).setEpochStarting(true);
        Map<String, MemberStatus> statuses = Map.of(
                "c0",
                status.setId("c0").setStartToken(10).build(),
                "c1",
                status.setId("c1").setStartToken(11).build());

        assertThat(RecoveryRule.decideStart("c0", group, Set.of(), statuses).action())
                .as("decision in a new epoch")
                .isEqualTo(Action.START);
    }

    /** Otherwise c1, whose disk may be old, could elect a leader with c2 while c0 is cut off. */
    @Test
    void restartedMemberWaitsForAFreshOneAndForAnAbsentOne() {
        RaftGroupSpec group = createGroup(3).toBuilder()
                .addAllStartTokens(List.of(10L, 11L, 12L))
                .build();
        MemberStatus restarted = MemberStatus.newBuilder()
                .setGroup(group)
                .setId("c1")
                .setStartToken(21)
                .build();
        MemberStatus neverJoined =
                restarted.toBuilder().setId("c2").setStartToken(12).build();
        MemberStatus running = restarted.toBuilder()
                .setId("c0")
                .setStartToken(20)
                .setPhase(Phase.RUNNING)
                .setLastTerm(1)
                .build();

        assertWaits(
                "c1", group, Map.of("c0", running, "c1", restarted, "c2", neverJoined), "waiting for [c2] to start");
        assertWaits("c1", group, Map.of("c1", restarted, "c2", neverJoined), "[c0] may hold the only copy");
    }

    @Test
    void memberThatNeverJoinedWaitsUntilTheOthersThatAnswerHaveStoredTheGroup() {
        RaftGroupSpec group = createGroup(3).toBuilder()
                .addAllStartTokens(List.of(10L, 11L, 12L))
                .build();
        MemberStatus neverJoined = MemberStatus.newBuilder()
                .setGroup(group)
                .setId("c0")
                .setStartToken(10)
                .build();
        MemberStatus empty =
                MemberStatus.newBuilder().setId("c1").setStartToken(11).build();

        assertWaits("c0", group, Map.of("c0", neverJoined), "no majority is running");
        assertWaits("c0", group, Map.of("c0", neverJoined, "c1", empty), "no majority is running");
    }

    @Test
    void storedGroupNeedsEveryConfiguredPeerUnlessItWasJustCreated() {
        RaftGroupSpec group = createGroup(1);
        Set<String> peerIds = Set.of("c0", "c1", "c2");
        MemberStatus stored =
                MemberStatus.newBuilder().setId("c0").setGroup(group).build();
        MemberStatus created = stored.toBuilder().setEpochStarting(true).build();

        assertThat(RecoveryRule.decideStart("c0", group, peerIds, Map.of("c0", stored)))
                .extracting(
                        RecoveryRule.Decision::action,
                        decision -> decision.cause().contains("[c1, c2]"))
                .containsExactly(Action.WAIT, true);
        assertThat(RecoveryRule.decideStart("c0", group, Set.of("c0"), Map.of("c0", stored))
                        .action())
                .isEqualTo(Action.START);
        assertThat(RecoveryRule.decideStart("c0", group, peerIds, Map.of("c0", created))
                        .action())
                .isEqualTo(Action.START);
    }

    @Test
    void oneMemberReplacesALeaderThatAMajorityCannotReach() {
        RaftGroupSpec group = createGroup(3);
        MemberStatus first = MemberStatus.newBuilder()
                .setId("c1")
                .setGroup(group)
                .setLeaderLinkClosed(true)
                .build();
        MemberStatus second = first.toBuilder().setId("c2").build();
        assertThat(RecoveryRule.shouldReplaceLeader("c1", group, Map.of("c1", first, "c2", second)))
                .isTrue();
        assertThat(RecoveryRule.shouldReplaceLeader("c2", group, Map.of("c1", first, "c2", second)))
                .isFalse();
        assertThat(RecoveryRule.shouldReplaceLeader(
                        "c1",
                        group,
                        Map.of(
                                "c1",
                                first,
                                "c2",
                                second.toBuilder().setLeaderLinkClosed(false).build())))
                .isFalse();
    }

    private static void assertWaits(
            String id, RaftGroupSpec group, Map<String, MemberStatus> statuses, String expectedCause) {
        RecoveryRule.Decision decision = RecoveryRule.decideStart(id, group, Set.of(), statuses);
        assertThat(decision.action()).isEqualTo(Action.WAIT);
        assertThat(decision.cause()).contains(expectedCause);
    }
}
