package com.dinvale.modelpool.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.EpochPromise;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewaySpec;
import com.dinvale.modelpool.api.proto.MemberStatus;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import com.dinvale.modelpool.api.proto.UnacknowledgedChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The conditions of a recovery that {@link RecoveryModel} does not vary. */
class WitnessRuleTest {
    private final ControllerState.Builder state = ControllerState.newBuilder()
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .setPolicy(Policy.newBuilder()
                    .setClusterId("cluster")
                    .setRevision(5)
                    .addAllGateways(createGateways("a", "b", "c")));

    private static List<GatewayMember> createGateways(String... ids) {
        return Stream.of(ids)
                .map(id -> GatewayMember.newBuilder().setId(id).setStorageId(1).build())
                .toList();
    }

    private static NodeHello.Builder createHello(String id) {
        return NodeHello.newBuilder()
                .setNodeId(id)
                .setResumed(true)
                .setConfirmedByLeader(true)
                .setPromise(EpochPromise.getDefaultInstance())
                .setGateway(GatewaySpec.newBuilder().setStorageId(1))
                .setPolicyVersion(
                        PolicyVersion.newBuilder().setClusterId("cluster").setRevision(5));
    }

    private Optional<String> findObjection(NodeHello.Builder... hellos) {
        return WitnessRule.findObjection(
                state.build(), Stream.of(hellos).map(NodeHello.Builder::build).toList(), false, _ -> true);
    }

    @Test
    void onlyAVoterWithItsOwnDiskIsAWitness() {
        assertThat(findObjection(createHello("a"), createHello("b"))).isEmpty();
        for (UnaryOperator<NodeHello.Builder> change : List.<UnaryOperator<NodeHello.Builder>>of(
                hello -> hello.setResumed(false),
                hello -> hello.setNodeId("unregistered"),
                hello -> hello.setGateway(GatewaySpec.newBuilder().setStorageId(2)),
                hello -> hello.setPolicyVersion(PolicyVersion.newBuilder().setClusterId("other")),
                NodeHello.Builder::clearPromise)) {
            assertThat(findObjection(createHello("a"), change.apply(createHello("b")))
                            .orElseThrow())
                    .contains("[b, c] have not");
        }
        state.getPolicyBuilder().getGatewaysBuilder(1).setDeclaredStopped(true);
        assertThat(findObjection(createHello("a"), createHello("b"))).isPresent();
    }

    /** Gateway a has confirmed revision 6 together with the absent c, and has returned with a block-level snapshot. */
    @Test
    void oneSnapshotOfAGatewayHidesNoAcknowledgedChange() {
        assertThat(findObjection(createHello("a").setConfirmedByLeader(false), createHello("b"))
                        .isPresent())
                .as("objection to a bare majority")
                .isTrue();
    }

    @Test
    @ExpectedFailure(journal = "restart-waits-for-absent-member.md", message = "objection after a clean stop")
    void gatewaysThatHaveStoppedCleanlyRemainWitnesses() {
        state.setFencedRevision(5)
                .getPolicyBuilder()
                .clearGateways()
                .addAllPreviousGateways(createGateways("a"))
                .setPreviousGatewaysRevision(4);

        assertThat(findObjection(createHello("a").setConfirmedByLeader(false)))
                .as("objection after a clean stop")
                .isEmpty();
    }

    @Test
    void emptySetOfGatewaysProvesNothing() {
        state.getPolicyBuilder().clearGateways();

        assertThat(findObjection(createHello("a")).orElseThrow()).contains("no gateway is registered");
    }

    @Test
    void oneWorkerWithANewerRevisionOverrulesAMajority() {
        NodeHello.Builder worker = createHello("worker").clearGateway();
        worker.getPolicyVersionBuilder().setRevision(6);

        assertThat(findObjection(createHello("a"), createHello("b"), worker).orElseThrow())
                .contains("worker has revision 6");
    }

    @Test
    void unfencedChangeOfGatewaysNeedsAMajorityOfThePreviousOnesToo() {
        state.getPolicyBuilder()
                .addAllPreviousGateways(createGateways("a", "d", "e"))
                .setPreviousGatewaysRevision(4);
        assertThat(findObjection(createHello("a"), createHello("b"))).isPresent();
        assertThat(findObjection(createHello("a"), createHello("b"), createHello("d")))
                .isEmpty();

        state.setFencedRevision(5);

        assertThat(findObjection(createHello("a"), createHello("b"))).isEmpty();
    }

    @Test
    void changeOfMembersAtTheEndOfTheLogNeedsAMajorityOfTheSuccessorsToo() {
        state.setSuccessor(createGroup("c0", "c3", "c4").setEpoch(1));
        assertThat(advanceRecovery(WitnessRecovery.INITIAL.proposal()).cause()).contains("members of epoch 1");

        state.setSuccessor(createGroup("c0", "c1", "c4").setEpoch(1));

        assertThat(advanceRecovery(WitnessRecovery.INITIAL.proposal()).gatewayIds())
                .containsExactly("a", "b");
    }

    @Test
    void repeatedAttemptKeepsItsEpoch() {
        EpochPromise proposal =
                advanceRecovery(WitnessRecovery.INITIAL.proposal()).next().proposal();

        assertThat(proposal.getEpoch()).isEqualTo(2);
        assertThat(advanceRecovery(proposal).next().proposal()).isSameAs(proposal);
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "0, 0"})
    void epochKeepsTheUnacknowledgedChangesOnlyWithTheLogsOfAMajority(long secondLastTerm, int expectedCount) {
        state.setFormatVersion(ReplicatedState.FORMAT_VERSION)
                .addUnacknowledgedChanges(UnacknowledgedChange.newBuilder().setRevision(5));
        EpochPromise proposal =
                advanceRecovery(WitnessRecovery.INITIAL.proposal()).next().proposal();
        MemberStatus.Builder status = MemberStatus.newBuilder()
                .setGroup(createGroup("c0", "c1", "c2"))
                .setPromise(proposal);
        Map<String, MemberStatus> statuses = Map.of(
                "c0", status.setId("c0").setLastTerm(1).build(),
                "c1", status.setId("c1").setLastTerm(secondLastTerm).build());
        List<NodeHello> hellos = Stream.of("a", "b")
                .map(id -> createHello(id).setPromise(proposal).build())
                .toList();

        WitnessRecovery.Step step = new WitnessRecovery(WitnessRecovery.Phase.ASKING_MEMBERS, proposal, 0)
                .advanceRecovery(
                        new WitnessRecovery.Observation("c0", statuses, state::build, hellos, () -> "group", 0, 0));

        assertThat(step.origin().getState().getUnacknowledgedChangesList()).hasSize(expectedCount);
    }

    private static RaftGroupSpec.Builder createGroup(String... ids) {
        return RaftGroupSpec.newBuilder()
                .addAllMembers(Stream.of(ids)
                        .map(id -> ControllerMember.newBuilder().setId(id).build())
                        .toList());
    }

    /** The members c0 and c1 of three have waited for the delay, and have promised {@code proposal}. */
    private WitnessRecovery.Step advanceRecovery(EpochPromise proposal) {
        Map<String, MemberStatus> statuses = Stream.of("c0", "c1")
                .collect(Collectors.toMap(
                        id -> id,
                        id -> MemberStatus.newBuilder()
                                .setId(id)
                                .setGroup(createGroup("c0", "c1", "c2"))
                                .setPromise(proposal)
                                .build()));
        return new WitnessRecovery(WitnessRecovery.Phase.DELAYING, proposal, 0)
                .advanceRecovery(new WitnessRecovery.Observation(
                        "c0",
                        statuses,
                        state::build,
                        List.of(createHello("a").build(), createHello("b").build()),
                        () -> "group",
                        WitnessRecovery.DELAY_NANOS,
                        0));
    }
}
