package com.dinvale.modelpool.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.core.recovery.HandoverRule.Contacts;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A set of nodes is a bit mask. Bits 0 and 1 are gateways, and the others workers. */
class HandoverRuleTest {
    private static final long SECOND = 1_000_000_000;

    /** Three controllers, of which the first leads. */
    private static final class Group {
        private final List<HandoverRule> rules = List.of(new HandoverRule(), new HandoverRule(), new HandoverRule());
        private int leaderIndex;
        private int handoverCount;
        private long nowNanos;

        /** {@code reachMasks} has, for each controller, the nodes that reach it. */
        void runSeconds(int secondCount, int... reachMasks) {
            for (int second = 0; second < secondCount; second++) {
                nowNanos += SECOND;
                List<MemberStatus> followers = new ArrayList<>();
                for (int index = 0; index < rules.size(); index++) {
                    if (index != leaderIndex) {
                        Contacts searching = createContacts(reachMasks[index] & ~reachMasks[leaderIndex]);
                        followers.add(MemberStatus.newBuilder()
                                .setId(String.valueOf(index))
                                .setReach(rules.get(index).describeFollower(searching, nowNanos))
                                .build());
                    }
                }
                rules.get(leaderIndex)
                        .selectSuccessor(createContacts(reachMasks[leaderIndex]), followers, nowNanos)
                        .ifPresent(id -> {
                            leaderIndex = Integer.parseInt(id);
                            handoverCount++;
                        });
            }
        }
    }

    private static Contacts createContacts(int mask) {
        return new Contacts(listIds(mask & 3), listIds(mask & ~3));
    }

    private static Set<String> listIds(int mask) {
        return IntStream.range(0, Integer.SIZE)
                .filter(bit -> (mask >> bit & 1) == 1)
                .mapToObj(bit -> "node-" + bit)
                .collect(Collectors.toSet());
    }

    @Test
    void leadershipRestsUnderEveryPatternOfReachability() {
        for (int pattern = 0; pattern < 1 << 12; pattern++) {
            int[] masks = {pattern & 15, pattern >> 4 & 15, pattern >> 8};
            Group group = new Group();

            group.runSeconds(20, masks);
            int handoverCount = group.handoverCount;
            group.runSeconds(140, masks);

            // Each follower may be tried once, and each attempt undone.
            assertThat(group.handoverCount)
                    .as("handovers in pattern %x", pattern)
                    .isEqualTo(handoverCount)
                    .isLessThanOrEqualTo(4);
            int reachedMask = masks[group.leaderIndex];
            assertThat(IntStream.of(masks).filter(mask -> (mask & reachedMask) == reachedMask && mask != reachedMask))
                    .as("followers that reach a superset of the leader's nodes in pattern %x", pattern)
                    .isEmpty();
        }
    }

    @Test
    void laterFaultIsJudgedAfresh() {
        Group group = new Group();
        group.runSeconds(10, 0, 15, 0);
        group.runSeconds(70, 15, 15, 15);

        group.runSeconds(10, 15, 7, 0);

        assertThat(group.leaderIndex).isZero();
    }

    @Test
    void oneWorkerOfManyAndABriefFaultCauseNoHandover() {
        Group group = new Group();

        group.runSeconds(60, -1 >>> 1, -1, -1);
        group.runSeconds(2, 0, -1, -1);
        group.runSeconds(10, -1, -1, -1);

        assertThat(group.handoverCount).isZero();
    }

    @Test
    void leaderThatIsStillAdmittingNodesKeepsLeading() {
        Group group = new Group();

        IntStream.range(1, Integer.SIZE).forEach(count -> group.runSeconds(1, (1 << count) - 1, -1, -1));

        assertThat(group.handoverCount).isZero();
    }
}
