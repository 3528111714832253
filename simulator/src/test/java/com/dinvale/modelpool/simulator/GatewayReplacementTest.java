package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways lose power, and are replaced under new ids. The world checks the fence and the quotas' bound throughout. */
class GatewayReplacementTest {
    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);
    private final ReplacementRun run = new ReplacementRun(world, operator);

    private boolean revokeWithin(long timeoutNanos) {
        List<Long> revisions = new ArrayList<>();
        operator.revokeDigests("model", revisions::add);
        world.time.advanceBy(timeoutNanos);
        return !revisions.isEmpty();
    }

    private double sumShares() {
        return world.gateways.stream()
                .filter(Node::isRunning)
                .mapToDouble(gateway -> gateway.getQuotas().getOwnShare())
                .sum();
    }

    private Leader getLeader() {
        return Objects.requireNonNull(world.log.getLeader());
    }

    @ParameterizedTest
    @CsvSource({"2, 0", "2, 2000", "3, 0", "3, 1200", "3, 3000", "3, 10000", "4, 0", "5, 0", "5, 40000"})
    void gatewaysThatAreLostInTurnNeedNoOperator(int gatewayCount, long startDelayMillis) {
        run.startPool(gatewayCount);
        for (int index = 0; index < 2 * gatewayCount; index++) {
            run.replaceGateway(world.gateways.getFirst(), startDelayMillis * MILLISECOND);
        }
        assertThat(revokeWithin(200 * MILLISECOND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void nextGatewayMayBeLostAsSoonAsTheSuccessorShowsAsVoting(int gatewayCount) {
        run.startPool(gatewayCount);
        for (int index = 0; index < 5; index++) {
            world.gateways.removeFirst().killProcess();
            GatewayNode successor = world.addGateway();
            successor.startProcess();
            long endNanos = world.getNanos() + 5 * SECOND;
            while (getLeader().listGateways().stream()
                    .noneMatch(state -> state.member().getId().equals(successor.id)
                            && !state.member().getNonvoting())) {
                assertThat(world.getNanos()).isLessThan(endNanos);
                world.time.advanceBy(MILLISECOND);
            }
        }
        assertThat(revokeWithin(200 * MILLISECOND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void gatewaysThatAreLostSlowlyNeedNoReplacement(int gatewayCount) {
        run.startPool(gatewayCount);
        for (GatewayNode lost : world.gateways.subList(1, gatewayCount)) {
            lost.killProcess();
            world.time.advanceBy(11 * SECOND);
        }
        assertThat(revokeWithin(200 * MILLISECOND)).isTrue();
        assertThat(sumShares()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void successorLowersNoShareWhileTheFenceWaits(int gatewayCount, boolean drained) {
        run.startPool(gatewayCount);
        GatewayNode replaced = world.gateways.getFirst();
        if (drained) {
            replaced.terminateProcess();
        } else {
            replaced.killProcess();
        }
        world.time.advanceBy(700 * MILLISECOND);
        double remainingShare = sumShares();
        world.addGateway().startProcess();
        long reducedNanos = 0;
        for (int step = 0; step < 500; step++) {
            world.time.advanceBy(20 * MILLISECOND);
            reducedNanos += sumShares() < remainingShare - 1e-9 ? 20 * MILLISECOND : 0;
        }
        // Tokens that were granted under the old shares must expire before a share is raised.
        assertThat(reducedNanos).isLessThan(500 * MILLISECOND);
        assertThat(sumShares()).isEqualTo(1);
    }

    @Test
    void gatewayThatOnlyItsPeersHearDelaysEveryRevocationByOneLease() {
        run.startPool(3);
        for (Node controller : world.controllers) {
            world.network.changeBlock(world.gateways.getFirst(), controller, 1);
            world.network.changeBlock(controller, world.gateways.getFirst(), 1);
        }
        world.time.advanceBy(8 * SECOND);
        assertThat(revokeWithin(4 * SECOND)).isFalse();
        assertThat(revokeWithin(5 * SECOND)).isTrue();
    }

    @Test
    void lossOfMostGatewaysNamesTheCommandAndKeepsTheSurvivorsShare() {
        run.startPool(3);
        world.gateways.getFirst().killProcess();
        world.time.advanceBy(500 * MILLISECOND);
        assertThat(getLeader().findWaitCause()).isEmpty();
        world.gateways.get(1).killProcess();
        for (int index = 0; index < 3; index++) {
            world.addGateway().startProcess();
            world.time.advanceBy(3 * SECOND);
        }
        assertThat(getLeader().findWaitCause().orElseThrow())
                .endsWith("modelpool gateways remove gateway-0 gateway-1 --force");
        assertThat(sumShares()).isEqualTo(1.0 / 3);

        getLeader().forceRemoval(List.of("gateway-0", "gateway-1"));
        assertThat(revokeWithin(SECOND)).isTrue();
        assertThat(getLeader().findWaitCause()).isEmpty();
        assertThat(sumShares()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"5, 1, true", "5, 2, false", "7, 2, true"})
    void restartedGatewaysResumeWithoutControllersIfMoreThanAMajorityAnswers(
            int gatewayCount, int absentCount, boolean expectedLease) {
        run.startPool(gatewayCount);
        world.controllers.forEach(Node::killProcess);
        world.gateways.subList(1, gatewayCount).forEach(Node::killProcess);
        world.time.advanceBy(10 * SECOND);
        List<GatewayNode> present = world.gateways.subList(0, gatewayCount - absentCount);
        present.forEach(Node::startProcess);
        world.time.advanceBy(3 * SECOND);
        assertThat(present).allMatch(gateway -> gateway.hasLease() == expectedLease);
    }
}
