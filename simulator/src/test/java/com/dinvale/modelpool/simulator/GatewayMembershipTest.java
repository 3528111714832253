package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways restart, leave and are replaced. The world checks after every event that none holds a lease below a fence. */
class GatewayMembershipTest {
    private static final String MODEL = "model";

    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);

    private void startPool(int gatewayCount) {
        world.startGateways(gatewayCount, MILLISECOND);
        operator.applyPool(List.of(operator.createModel(MODEL, 100, 25).build()));
        world.time.advanceBy(SECOND);
    }

    private boolean revokeWithin(long timeoutNanos) {
        List<Long> revisions = new ArrayList<>();
        operator.revokeDigests(MODEL, revisions::add);
        world.time.advanceBy(timeoutNanos);
        return !revisions.isEmpty();
    }

    private void changeBlocks(List<? extends Node> side, List<? extends Node> others, int change) {
        side.forEach(node -> others.forEach(other -> {
            world.network.changeBlock(node, other, change);
            world.network.changeBlock(other, node, change);
        }));
    }

    private void forceRemovals(List<GatewayNode> gateways) {
        Objects.requireNonNull(world.log.getLeader())
                .forceRemoval(gateways.stream().map(gateway -> gateway.id).toList());
        world.time.advanceBy(100 * MILLISECOND);
    }

    private void restartWithoutControllers(List<GatewayNode> gateways) {
        world.controllers.forEach(Node::killProcess);
        gateways.forEach(Node::killProcess);
        world.time.advanceBy(10 * SECOND);
        gateways.forEach(Node::startProcess);
        world.time.advanceBy(3 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void gatewaysThatRestartDuringTheirForcedRemovalAreWaitedFor(int removedCount) {
        startPool(3);
        List<GatewayNode> removed = world.gateways.subList(0, removedCount);
        List<GatewayNode> others = world.gateways.subList(removedCount, 3);
        changeBlocks(world.gateways, world.controllers, 1);
        removed.forEach(Node::killProcess);
        world.time.advanceBy(6 * SECOND);
        forceRemovals(removed);
        removed.forEach(Node::startProcess);
        world.time.advanceBy(3 * SECOND);
        assertThat(removed).allMatch(GatewayNode::hasLease);

        changeBlocks(removed, others, 1);
        changeBlocks(others, world.controllers, -1);

        assertThat(revokeWithin(3 * SECOND)).isFalse();
        assertThat(revokeWithin(20 * SECOND)).isEqualTo(removedCount == 1);
        removed.forEach(Node::killProcess);
        forceRemovals(removed);
        assertThat(revokeWithin(SECOND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void allButOneGatewayResumeFromTheirDisksWithoutControllers(int gatewayCount) {
        startPool(gatewayCount);

        restartWithoutControllers(world.gateways.subList(1, gatewayCount));

        assertThat(world.gateways).allMatch(GatewayNode::hasLease);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyWitnessOfARevocationResumesUnlessItsDiskIsACopy(boolean copied) {
        startPool(2);
        GatewayNode witness = world.gateways.getFirst();
        Policy backup = witness.getStoredPolicy();
        changeBlocks(List.of(world.gateways.getLast()), world.nodes, 1);
        assertThat(revokeWithin(5 * SECOND)).isTrue();
        witness.killProcess();
        if (copied) {
            witness.replaceDisk(backup);
        }
        changeBlocks(List.of(world.gateways.getLast()), List.of(witness), -1);

        restartWithoutControllers(List.of(witness));

        assertThat(world.gateways).allMatch(gateway -> gateway.hasLease() != copied);
    }

    private void restartWithOtherDisks(List<GatewayNode> gateways) {
        gateways.forEach(Node::killProcess);
        gateways.forEach(GatewayNode::swapDisks);
        gateways.forEach(Node::startProcess);
        world.time.advanceBy(5 * SECOND);
    }

    @ParameterizedTest
    @CsvSource({"2, 1, false", "3, 1, true", "3, 2, false"})
    void gatewayThatReturnsToItsPreviousDiskRevivesNothing(
            int gatewayCount, int movedCount, boolean expectedAcknowledgement) {
        startPool(gatewayCount);
        List<GatewayNode> stale = List.of(world.gateways.getLast());
        List<GatewayNode> moved = world.gateways.subList(0, movedCount);
        changeBlocks(stale, world.nodes, 1);
        restartWithOtherDisks(moved);
        boolean acknowledged = revokeWithin(10 * SECOND);
        world.controllers.forEach(Node::killProcess);
        for (GatewayNode witness : world.gateways.subList(movedCount, gatewayCount - 1)) {
            witness.killProcess();
            witness.replaceDisk(Policy.getDefaultInstance());
            witness.startProcess();
        }
        changeBlocks(stale, world.nodes, -1);

        restartWithOtherDisks(moved);

        assertThat(acknowledged).isEqualTo(expectedAcknowledgement);
        assertThat(world.gateways).allMatch(gateway -> gateway.hasLease() != acknowledged);
    }

    @Test
    void gatewayWithANewDiskConfirmsChangesOnceItsOnlyPeerIsRemovedByForce() {
        startPool(2);
        world.gateways.getLast().killProcess();
        restartWithOtherDisks(List.of(world.gateways.getFirst()));
        world.time.advanceBy(60 * SECOND);
        assertThat(world.gateways.getFirst().hasLease()).isTrue();

        forceRemovals(List.of(world.gateways.getLast()));

        assertThat(revokeWithin(SECOND)).isTrue();
    }

    @Test
    @ExpectedFailure(journal = "gateway-restart-without-controllers.md", message = "gateways that serve")
    void majorityServesAfterOneOfItHasRestartedWithoutControllers() {
        startPool(3);
        world.gateways.getLast().killProcess();

        restartWithoutControllers(List.of(world.gateways.getFirst()));

        assertThat(world.gateways.subList(0, 2)).as("gateways that serve").allMatch(GatewayNode::hasLease);
    }

    @Test
    void gatewaysThatWereAllRemovedByForceDoNotResume() {
        startPool(2);
        List<GatewayNode> removed = List.copyOf(world.gateways);
        removed.forEach(Node::killProcess);
        world.time.advanceBy(6 * SECOND);
        forceRemovals(removed);
        assertThat(revokeWithin(SECOND)).isTrue();

        restartWithoutControllers(removed);

        assertThat(removed).noneMatch(GatewayNode::hasLease);
    }

    @Test
    @ExpectedFailure(journal = "gateway-restart-without-controllers.md", message = "gateways that serve")
    void gatewaysServeAfterAllHaveRestartedWithoutControllers() {
        startPool(2);

        restartWithoutControllers(world.gateways);

        assertThat(world.gateways).as("gateways that serve").allMatch(GatewayNode::hasLease);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void rollingReplacementNeedsNoForcedRemoval(int gatewayCount) {
        startPool(gatewayCount);

        for (GatewayNode replaced : List.copyOf(world.gateways)) {
            // The second of two waits for the fence that removes the first.
            boolean awaitsFence = gatewayCount == 2 && !replaced.equals(world.gateways.getFirst());
            replaced.terminateProcess();
            world.time.advanceBy(awaitsFence ? 3 * SECOND : 500 * MILLISECOND);
            assertThat(replaced.isRunning()).isFalse();
            GatewayNode successor = world.addGateway();
            successor.startProcess();
            world.time.advanceBy(2 * SECOND);
            assertThat(successor.hasLease()).isTrue();
        }

        // One of two is removed only with its successor's registration, whose fence waits for a lease.
        assertThat(revokeWithin(gatewayCount == 2 ? 3 * SECOND : 100 * MILLISECOND))
                .isTrue();
    }

    @Test
    void soleSurvivorOfGatewaysThatExitTogetherGetsEveryShareAndVote() {
        startPool(5);
        world.gateways.subList(1, 5).forEach(GatewayNode::terminateProcess);
        world.time.advanceBy(500 * MILLISECOND);

        assertThat(world.gateways).filteredOn(Node::isRunning).hasSize(1);
        assertThat(world.gateways.getFirst().getQuotas().getOwnShare()).isEqualTo(1);
        // One of the others stays a member for 10 s.
        assertThat(revokeWithin(5 * SECOND)).isTrue();
        world.time.advanceBy(10 * SECOND);
        assertThat(revokeWithin(100 * MILLISECOND)).isTrue();
    }

    @Test
    void gatewaysThatExitTogetherLeaveTheirSharesAndVotes() {
        startPool(5);

        world.gateways.subList(2, 5).forEach(GatewayNode::terminateProcess);
        world.time.advanceBy(500 * MILLISECOND);

        assertThat(world.gateways).filteredOn(Node::isRunning).hasSize(2);
        assertThat(world.gateways.getFirst().getQuotas().getOwnShare()).isEqualTo(0.5);
        assertThat(revokeWithin(100 * MILLISECOND)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"2, 1, true", "2, 1, false", "3, 1, true", "3, 1, false", "4, 2, true"})
    void restartBesideACrashKeepsChangesAndQuotas(int gatewayCount, int crashedCount, boolean crashesFirst) {
        startPool(gatewayCount);
        List<GatewayNode> crashed = world.gateways.subList(0, crashedCount);
        List<GatewayNode> restarted = world.gateways.subList(crashedCount, gatewayCount);
        if (crashesFirst) {
            crashed.forEach(Node::killProcess);
            world.time.advanceBy(3 * SECOND);
        }

        terminateGateways(restarted);
        crashed.forEach(Node::killProcess);
        restarted.forEach(Node::startProcess);
        world.time.advanceBy(15 * SECOND);

        assertThat(revokeWithin(5 * SECOND)).isTrue();
        assertThat(restarted).allMatch(gateway -> gateway.getQuotas().getOwnShare() == 1.0 / restarted.size());
    }

    private void terminateGateways(List<GatewayNode> gateways) {
        gateways.forEach(GatewayNode::terminateProcess);
        long endNanos = world.getNanos() + 11 * SECOND;
        while (gateways.stream().anyMatch(Node::isRunning)) {
            assertThat(world.getNanos()).isLessThan(endNanos);
            world.time.advanceBy(100 * MILLISECOND);
        }
    }

    @Test
    void forcedRemovalOfTheLastWitnessWaitsForGatewaysThatHaveRestarted() {
        startPool(3);
        List<GatewayNode> restarted = world.gateways.subList(1, 3);
        changeBlocks(world.gateways, world.controllers, 1);
        restarted.forEach(Node::killProcess);
        world.time.advanceBy(6 * SECOND);
        forceRemovals(restarted);
        restarted.forEach(Node::startProcess);
        world.time.advanceBy(3 * SECOND);
        world.gateways.getFirst().killProcess();

        Throwable violation = catchThrowable(() -> {
            forceRemovals(world.gateways.subList(0, 1));
            revokeWithin(SECOND);
        });

        if (violation != null) {
            assertThat(violation).hasMessageContaining("holds a lease");
        }
        assertThat(violation).as("violation after the last removal").isNull();
    }

    @ParameterizedTest
    @CsvSource({"2, 2", "3, 2", "3, 3", "5, 3", "5, 4"})
    void gatewaysThatWereNeverStoppedTogetherAreWaitedFor(int gatewayCount, int removedCount) {
        startPool(gatewayCount);
        List<GatewayNode> removed = world.gateways.subList(0, removedCount);
        changeBlocks(
                removed,
                world.nodes.stream().filter(node -> !removed.contains(node)).toList(),
                1);
        world.time.advanceBy(6 * SECOND);
        for (GatewayNode gateway : removed) {
            gateway.killProcess();
            forceRemovals(List.of(gateway));
            gateway.startProcess();
            world.time.advanceBy(3 * SECOND);
        }

        assertThat(revokeWithin(60 * SECOND)).isFalse();
        assertThat(removed).allMatch(GatewayNode::hasLease);

        removed.forEach(Node::killProcess);
        forceRemovals(removed);
        removed.forEach(Node::startProcess);
        assertThat(revokeWithin(SECOND)).isTrue();
        world.time.advanceBy(10 * SECOND);
        assertThat(removed).noneMatch(GatewayNode::hasLease);
    }

    @ParameterizedTest
    @CsvSource({"1, true, true", "1, false, false", "2, false, true", "3, false, true"})
    void successorOnAnotherMachineServes(int gatewayCount, boolean keepsDisk, boolean expectedAcknowledgement) {
        startPool(gatewayCount);
        GatewayNode replaced = world.gateways.getFirst();
        for (int round = 0; round < 3; round++) {
            replaced.killProcess();
            replaced.replaceKernel();
            if (!keepsDisk) {
                replaced.replaceDisk(Policy.getDefaultInstance());
            }
            replaced.startProcess();
            world.time.advanceBy(2 * SECOND);
            assertThat(replaced.hasLease()).isTrue();
            assertThat(replaced.getQuotas().getOwnShare()).isEqualTo(1.0 / gatewayCount);
            assertThat(revokeWithin(5 * SECOND)).isEqualTo(expectedAcknowledgement);
        }

        forceRemovals(List.of(replaced));
        assertThat(revokeWithin(SECOND)).isTrue();
        assertThat(replaced.hasLease()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void stalledDisksOfHalfOfTheGatewaysDelayAChangeByOneLease(int gatewayCount) {
        startPool(gatewayCount);
        world.gateways.subList(0, gatewayCount / 2).forEach(gateway -> gateway.diskStalled = true);
        world.checker.servingGateways = world.gateways;

        assertThat(revokeWithin(5 * SECOND)).isTrue();
    }

    @Test
    @ExpectedFailure(journal = "changes-need-half-of-the-gateways.md", message = "acknowledgement without disks")
    void changeIsAcknowledgedWhileMostDisksOfGatewaysStall() {
        startPool(3);
        world.gateways.subList(0, 2).forEach(gateway -> gateway.diskStalled = true);

        assertThat(revokeWithin(60 * SECOND))
                .as("acknowledgement without disks")
                .isTrue();
    }

    @Test
    void newGatewaysServeAfterMostOthersHaveCrashed() {
        startPool(3);
        List<GatewayNode> crashed = List.copyOf(world.gateways.subList(1, 3));
        crashed.forEach(Node::killProcess);
        List<Boolean> decisions = new ArrayList<>();

        for (int count = 0; count < 3; count++) {
            GatewayNode added = world.addGateway();
            added.startProcess();
            world.time.advanceBy(5 * SECOND);
            added.requestToken(MODEL, decisions::add);
        }

        assertThat(revokeWithin(10 * SECOND)).isFalse();
        assertThat(decisions).containsExactly(true, true, true);
        forceRemovals(crashed);
        assertThat(revokeWithin(SECOND)).isTrue();
    }

    @Test
    @ExpectedFailure(journal = "changes-need-half-of-the-gateways.md", message = "acknowledgement without a majority")
    void changeIsAcknowledgedAfterMostGatewaysHaveCrashed() {
        startPool(3);
        world.gateways.subList(1, 3).forEach(Node::killProcess);

        assertThat(revokeWithin(120 * SECOND))
                .as("acknowledgement without a majority")
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"model", "digest", "limit"})
    void additionIsAcknowledgedOnlyOnceNoGatewayWouldCallItInvalid(String addition) {
        startPool(3);
        GatewayNode stale = world.gateways.getFirst();
        changeBlocks(List.of(stale), world.nodes, 1);
        long acknowledgementCount = world.checker.acknowledgementCount;

        operator.submitChange(addition, policy -> {
            Policy.Builder next = policy.toBuilder();
            switch (addition) {
                case "model" ->
                    next.addModels(operator.createModel("added", 1, 1).clearApproved());
                case "digest" -> next.getModelsBuilder(0).addApprovedBuilder().setDigest("added");
                default -> next.getModelsBuilder(0).setMaxRequestBytes(1 << 20);
            }
            return next.build();
        });

        while (stale.hasLease()) {
            assertThat(world.checker.acknowledgementCount).isEqualTo(acknowledgementCount);
            world.time.advanceBy(10 * MILLISECOND);
        }
        world.time.advanceBy(SECOND);
        assertThat(world.checker.acknowledgementCount).isEqualTo(acknowledgementCount + 1);
    }
}
