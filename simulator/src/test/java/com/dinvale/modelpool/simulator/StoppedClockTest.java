package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.Environment.MILLISECOND;
import static com.dinvale.modelpool.simulator.Environment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway's virtual machine is paused with all its clocks stopped. */
class StoppedClockTest {
    private final World world = new World(1, PlantedBug.NONE, null);
    private GatewayNode gateway;

    @BeforeEach
    void startPool() {
        world.addNodes(3, 5);
        world.nodes.forEach(Node::startProcess);
        world.log.startElections();
        world.time.advanceBy(2 * SECOND);
        Operator operator = new Operator(world);
        operator.applyPool(operator.createPool());
        world.time.advanceBy(15 * SECOND);
        gateway = world.gateways.getFirst();
        assertThat(countResults(50)).isEqualTo(50);
    }

    /** Sends one request every 20 ms. */
    private long countResults(int requestCount) {
        long earlierCount = world.checker.resultCount;
        for (int index = 0; index < requestCount; index++) {
            gateway.sendRequest(Operator.CRITICAL_MODEL);
            world.time.advanceBy(20 * MILLISECOND);
        }
        world.time.advanceBy(Operator.CRITICAL_DEADLINE_NANOS);
        return world.checker.resultCount - earlierCount;
    }

    private void stopClocks(List<? extends Node> nodes, long durationNanos) {
        nodes.forEach(node -> node.setPaused(true));
        world.time.advanceBy(durationNanos);
        nodes.forEach(node -> Objects.requireNonNull(node.getProcess()).rewindClock(durationNanos));
        nodes.forEach(node -> node.setPaused(false));
    }

    private void stopRenewals() {
        world.controllers.forEach(Node::killProcess);
        world.gateways.subList(1, 3).forEach(Node::killProcess);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 600})
    void noResultFollowsTheTrueEndOfTheLease(int pauseSeconds) {
        stopRenewals();
        stopClocks(List.of(gateway), pauseSeconds * SECOND);
        if (pauseSeconds == 2) {
            assertThat(countResults(100)).isPositive();
        }

        assertThat(countResults(100)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workerThatReturnsFromALongPauseEndsNoLease(boolean clockStops) {
        WorkerNode worker = world.workers.getFirst();
        world.checker.servingGateways = world.gateways;
        if (clockStops) {
            stopClocks(List.of(worker), 250 * SECOND);
        } else {
            worker.setPaused(true);
            world.time.advanceBy(250 * SECOND);
            worker.setPaused(false);
        }

        assertThat(countResults(200)).isEqualTo(200);
    }

    private void changeBlocks(Node node, List<? extends Node> others, int change) {
        for (Node other : others) {
            world.network.changeBlock(node, other, change);
            world.network.changeBlock(other, node, change);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workerProcessThatIsFirstMetAfterThePauseServesOnlyAfterARenewal(boolean renewed) {
        changeBlocks(gateway, world.workers, 1);
        world.workers.forEach(Node::killProcess);
        world.workers.forEach(Node::startProcess);
        world.time.advanceBy(20 * SECOND);
        if (renewed) {
            world.controllers.forEach(Node::killProcess);
        } else {
            stopRenewals();
        }
        stopClocks(List.of(gateway), 10 * SECOND);
        changeBlocks(gateway, world.workers, -1);
        world.time.advanceBy(SECOND);

        assertThat(countResults(100)).isEqualTo(renewed ? 100 : 0);
    }

    @Test
    void earlierStopOfTheClocksOfTheWorkersDoesNotHideThePause() {
        stopClocks(world.workers, 10 * SECOND);
        world.time.advanceBy(20 * SECOND);
        assertThat(countResults(50)).isEqualTo(50);
        stopRenewals();
        stopClocks(List.of(gateway), 10 * SECOND);

        assertThat(countResults(100)).isZero();
    }

    @Test
    void gatewayServesAgainAfterOneRenewal() {
        world.controllers.forEach(Node::killProcess);
        stopClocks(List.of(gateway), 10 * SECOND);
        countResults(25);

        assertThat(countResults(500)).isEqualTo(500);
    }

    @Test
    @ExpectedFailure(journal = "duplicate-gateway-id.md", message = "results after the end of the lease")
    void leaseEndsAlsoIfTheClocksOfTheWorkersStopToo() {
        stopRenewals();
        stopClocks(world.nodes.stream().filter(Node::isRunning).toList(), 10 * SECOND);

        assertThat(countResults(100)).as("results after the end of the lease").isZero();
    }
}
