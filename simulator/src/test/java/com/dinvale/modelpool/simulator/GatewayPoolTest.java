package com.dinvale.modelpool.simulator;

import static com.dinvale.modelpool.simulator.World.MILLISECOND;
import static com.dinvale.modelpool.simulator.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.*;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted faults on the production lease and quota classes. The world checks P3 and P5 after every event. */
class GatewayPoolTest {
    private static final String MODEL = "model";

    private final World world = new World(1, PlantedBug.NONE, null);
    private final Operator operator = new Operator(world);

    private void startPool(int gatewayCount, ModelPolicy.Builder model) {
        world.addNodes(gatewayCount, 0);
        world.controllers.forEach(Node::startProcess);
        world.gateways.forEach(
                gateway -> world.time.schedule(world.random.nextLong(500 * MILLISECOND), gateway::startProcess));
        world.log.startElections();
        world.time.scheduleRepeating(100 * MILLISECOND, world.checker::checkPeriodically);
        world.time.advanceBy(2 * SECOND);
        operator.applyPool(List.of(model.build()));
        world.time.advanceBy(100 * MILLISECOND);
    }

    private void startPool(int gatewayCount) {
        startPool(gatewayCount, operator.createModel(MODEL, 100, 25));
    }

    /** Revokes the model's digest, and returns whether that is acknowledged within {@code timeoutNanos}. */
    private boolean revokeWithin(long timeoutNanos) {
        List<Long> revisions = new ArrayList<>();
        operator.revokeDigests(MODEL, revisions::add);
        world.time.advanceBy(timeoutNanos);
        return !revisions.isEmpty();
    }

    /** Offers {@code rate} requests per second to {@code gateway}, and returns how many are admitted. */
    private long offerRequests(GatewayNode gateway, int rate, int seconds) {
        long before = world.checker.admissionCount;
        for (int index = 0; index < rate * seconds; index++) {
            gateway.sendRequest(MODEL);
            world.time.advanceBy(SECOND / rate);
        }
        return world.checker.admissionCount - before;
    }

    private List<String> listRegisteredIds() {
        return world.log.getState().policy().getSettings().getGatewaysList().stream()
                .map(GatewayMember::getId)
                .toList();
    }

    private long countQuotaMessages() {
        return world.gateways.stream()
                .mapToLong(gateway -> gateway.getQuotas().getSentEntryCount())
                .sum();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 40, 64})
    void gatewaysThatStartTogetherServeAndConfirmRevocations(int gatewayCount) {
        startPool(gatewayCount);

        assertThat(world.gateways).allMatch(GatewayNode::hasLease);
        assertThat(revokeWithin(50 * MILLISECOND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 64})
    void revocationWaitsForTheLeaseOfAnUnreachableGateway(int gatewayCount) {
        startPool(gatewayCount);
        world.gateways.getFirst().setPaused(true);

        assertThat(revokeWithin(4 * SECOND)).isFalse();
        world.time.advanceBy(300 * MILLISECOND);
        assertThat(world.checker.acknowledgementCount).isEqualTo(2);
    }

    @Test
    void deadGatewayIsRemovedAndRegistersAgain() {
        startPool(4);
        world.gateways.getFirst().killProcess();
        world.time.advanceBy(36 * SECOND);

        assertThat(listRegisteredIds()).containsExactly("gateway-1", "gateway-2", "gateway-3");
        assertThat(revokeWithin(50 * MILLISECOND)).isTrue();
        world.gateways.getFirst().startProcess();
        world.time.advanceBy(2 * SECOND);
        assertThat(world.gateways).allMatch(GatewayNode::hasLease);
    }

    @Test
    void gatewayThatOnlyItsPeersReachStaysRegistered() {
        startPool(3);
        world.controllers.forEach(controller -> world.network.changeBlock(world.gateways.getFirst(), controller, 1));
        world.checker.servingGateways = world.gateways;
        world.time.advanceBy(60 * SECOND);

        assertThat(listRegisteredIds()).hasSize(3);
        assertThat(world.gateways.getFirst().getQuotas().getOwnShare()).isEqualTo(1.0 / 3);
    }

    @Test
    void gatewayIsImpairedWhileIsolatedAndJustAfterAPause() {
        startPool(3);
        GatewayNode gateway = world.gateways.getFirst();
        GatewayCoordinator coordinator = Objects.requireNonNull(gateway.getCoordinator());
        world.controllers.forEach(Node::killProcess);
        gateway.setPaused(true);
        world.time.advanceBy(2 * SECOND);
        gateway.setPaused(false);
        world.time.advanceBy(500 * MILLISECOND);
        assertThat(coordinator.isImpaired()).isTrue();
        world.time.advanceBy(SECOND);
        assertThat(coordinator.isImpaired()).isFalse();

        world.gateways.forEach(peer -> world.network.changeBlock(peer, gateway, 1));
        world.time.advanceBy(600 * MILLISECOND);
        assertThat(coordinator.isImpaired()).isTrue();
    }

    @Test
    void onlyTheGatewayThatIsCutOffFromItsPeersIsDegraded() {
        startPool(3);
        GatewayNode gateway = world.gateways.getFirst();
        world.gateways.forEach(peer -> world.network.changeBlock(peer, gateway, 1));
        world.time.advanceBy(600 * MILLISECOND);
        assertThat(world.gateways).filteredOn(GatewayNode::isDegraded).containsExactly(gateway);
        world.gateways.forEach(peer -> world.network.changeBlock(peer, gateway, -1));
        world.time.advanceBy(3 * SECOND);
        assertThat(world.gateways).noneMatch(GatewayNode::isDegraded);
    }

    private void startPoolWithWorkers() {
        world.addNodes(2, 6);
        world.controllers.forEach(Node::startProcess);
        world.gateways.forEach(Node::startProcess);
        world.workers.forEach(Node::startProcess);
        world.log.startElections();
        world.time.advanceBy(2 * SECOND);
        operator.applyPool(operator.createPool());
        world.time.advanceBy(15 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {Operator.CRITICAL_MODEL, "invoice"})
    void isolatedGatewayRefusesSoThatEveryClientFailsOver(String model) {
        startPoolWithWorkers();
        GatewayNode gateway = world.gateways.getFirst();
        world.time.scheduleRepeating(50 * MILLISECOND, () -> gateway.sendRequest(Operator.CRITICAL_MODEL));
        world.time.advanceBy(SECOND);
        world.nodes.forEach(node -> world.network.changeBlock(node, gateway, 1));
        world.time.advanceBy(400 * MILLISECOND);
        world.checker.failureReasons.clear();

        world.time.scheduleRepeating(50 * MILLISECOND, () -> gateway.sendRequest(model));
        world.time.advanceBy(5 * SECOND);

        assertThat(world.checker.failureReasons).containsExactly(Reason.POLICY_STALE);
    }

    @Test
    @ExpectedFailure(journal = "isolated-worker-keeps-revoked-digest.md", message = "replicas of the isolated worker")
    void isolatedWorkerDropsARevokedDigest() {
        startPoolWithWorkers();
        WorkerNode isolated = world.workers.stream()
                .filter(worker -> listModels(worker).contains(Operator.CRITICAL_MODEL))
                .findFirst()
                .orElseThrow();
        world.nodes.forEach(node -> world.network.changeBlock(node, isolated, 1));

        operator.revokeDigests(Operator.CRITICAL_MODEL, _ -> {});
        world.time.advanceBy(30 * SECOND);

        assertThat(listModels(isolated)).as("replicas of the isolated worker").doesNotContain(Operator.CRITICAL_MODEL);
    }

    private static List<String> listModels(WorkerNode worker) {
        return Objects.requireNonNull(worker.getCore()).listReplicas().stream()
                .map(ReplicaStatus::getModel)
                .toList();
    }

    @Test
    void workersThatNoGatewayReachesDegradeNoGateway() {
        startPoolWithWorkers();

        world.workers.subList(0, 4).forEach(Node::killProcess);
        world.time.advanceBy(3 * SECOND);

        assertThat(world.gateways).noneMatch(GatewayNode::isDegraded);
    }

    @Test
    void gatewayThatIsCutOffFromItsWorkersIsDegradedWithinOneCriticalRequest() {
        startPoolWithWorkers();
        GatewayNode gateway = world.gateways.getFirst();
        for (int count = 0; count < 50; count++) {
            gateway.sendRequest(Operator.CRITICAL_MODEL);
            world.time.advanceBy(200 * MILLISECOND);
            assertThat(gateway.isDegraded()).isFalse();
        }

        world.workers.forEach(worker -> world.network.changeBlock(worker, gateway, 1));
        gateway.sendRequest(Operator.CRITICAL_MODEL);
        world.time.advanceBy(90 * MILLISECOND);
        assertThat(world.gateways).filteredOn(GatewayNode::isDegraded).containsExactly(gateway);
        world.workers.forEach(worker -> world.network.changeBlock(worker, gateway, -1));
        world.time.advanceBy(3 * SECOND);
        assertThat(gateway.isDegraded()).isFalse();
    }

    @Test
    void gatewayStaysImpairedJustAfterAnIsolation() {
        startPool(3);
        GatewayNode gateway = world.gateways.getFirst();
        GatewayCoordinator coordinator = Objects.requireNonNull(gateway.getCoordinator());
        world.controllers.forEach(Node::killProcess);
        world.gateways.forEach(peer -> world.network.changeBlock(peer, gateway, 1));
        world.time.advanceBy(1500 * MILLISECOND);
        world.gateways.forEach(peer -> world.network.changeBlock(peer, gateway, -1));
        world.time.advanceBy(700 * MILLISECOND);
        assertThat(coordinator.isImpaired()).isTrue();
        world.time.advanceBy(2 * SECOND);
        assertThat(coordinator.isImpaired()).isFalse();
    }

    @Test
    void changesWaitForForcedRemovalWhenTooFewGatewaysAreLeft() {
        startPool(4);
        world.gateways.subList(0, 3).forEach(Node::killProcess);

        assertThat(revokeWithin(40 * SECOND)).isFalse();
        assertThat(offerRequests(world.gateways.getLast(), 200, 4)).isBetween(100L, 110L);
        Objects.requireNonNull(world.log.getLeader()).forceRemoval(List.of("gateway-0", "gateway-1", "gateway-2"));
        assertThat(revokeWithin(SECOND)).isTrue();
        assertThat(listRegisteredIds()).containsExactly("gateway-3");
    }

    @Test
    void forcedRemovalDoesNotShrinkTheBlockingSet() {
        startPool(3);
        GatewayNode stale = world.gateways.get(0);
        GatewayNode removed = world.gateways.get(1);
        for (Node other : List.of(
                world.gateways.get(2), world.controllers.get(0), world.controllers.get(1), world.controllers.get(2))) {
            for (Node node : List.of(stale, removed)) {
                world.network.changeBlock(node, other, 1);
                world.network.changeBlock(other, node, 1);
            }
        }
        assertThat(revokeWithin(8 * SECOND)).isFalse();
        removed.killProcess();
        Objects.requireNonNull(world.log.getLeader()).forceRemoval(List.of(removed.id));

        world.time.advanceBy(3 * SECOND);
        assertThat(stale.hasLease()).isTrue();
        world.time.advanceBy(10 * SECOND);
        assertThat(world.checker.acknowledgementCount).isEqualTo(1);
        stale.killProcess();
        Objects.requireNonNull(world.log.getLeader()).forceRemoval(List.of(removed.id, stale.id));
        world.time.advanceBy(SECOND);
        assertThat(world.checker.acknowledgementCount).isEqualTo(2);
    }

    @Test
    void oneOfTwoGatewaysRestartsQuicklyWithoutControllers() {
        startPool(2);
        world.controllers.forEach(Node::killProcess);
        world.time.advanceBy(10 * SECOND);
        world.checker.servingGateways = List.of(world.gateways.getLast());
        world.gateways.getFirst().killProcess();
        world.time.advanceBy(2 * SECOND);
        world.gateways.getFirst().startProcess();
        world.time.advanceBy(10 * SECOND);

        assertThat(world.gateways).allMatch(GatewayNode::hasLease);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void survivorsGetTheShareOfADeadGateway(int deadIndex) {
        startPool(4);
        GatewayNode survivor = world.gateways.get((deadIndex + 1) % 4);
        assertThat(offerRequests(survivor, 200, 2)).isBetween(220L, 225L);

        world.gateways.get(deadIndex).killProcess();
        offerRequests(survivor, 200, 2);
        assertThat(offerRequests(survivor, 200, 2)).isBetween(145L, 155L);
        offerRequests(survivor, 200, 3);
        assertThat(offerRequests(survivor, 200, 2)).isBetween(195L, 205L);
    }

    @Test
    void drainingGatewayHandsOverItsShare() {
        startPool(4);
        world.gateways.getFirst().startDrain();
        world.time.advanceBy(500 * MILLISECOND);

        assertThat(world.gateways)
                .map(gateway -> gateway.getQuotas().getOwnShare())
                .containsExactly(0.0, 1.0 / 3, 1.0 / 3, 1.0 / 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void drainOfAnAggregatorRefusesNoRequest(int drainedIndex) {
        startPool(4, operator.createModel(MODEL, 1000, 250));
        GatewayNode loaded = world.gateways.get((drainedIndex + 1) % 4);
        assertThat(offerRequests(loaded, 500, 2)).isEqualTo(1000);

        world.gateways.get(drainedIndex).startDrain();
        world.time.schedule(50 * MILLISECOND, world.gateways.get(drainedIndex)::killProcess);
        assertThat(offerRequests(loaded, 500, 8)).isEqualTo(4000);
    }

    @Test
    void criticalModelGetsItsWholeQuotaAtAGatewayWithoutPeers() {
        startPool(4, operator.createModel(MODEL, 100, 25).setPriority(Priority.CRITICAL));
        GatewayNode isolated = world.gateways.getFirst();
        offerRequests(isolated, 90, 5);
        world.gateways.forEach(peer -> world.network.changeBlock(peer, isolated, 1));

        assertThat(offerRequests(isolated, 90, 5)).isEqualTo(450);
        assertThat(offerRequests(isolated, 1000, 2)).isBetween(200L, 226L);
    }

    @ParameterizedTest
    @CsvSource({
        "0, 200", "1, 200", "2, 200", "3, 200", "0, 380", "1, 380", "2, 380", "3, 380", "0, 850", "1, 850", "2, 850",
        "3, 850"
    })
    void stalledGatewayCostsACriticalModelWithinItsQuotaNothing(int stalledIndex, long stallMillis) {
        startPool(4, operator.createModel(MODEL, 360, 45).setPriority(Priority.CRITICAL));
        GatewayNode loaded = world.gateways.get((stalledIndex + 1) % 4);
        offerRequests(loaded, 300, 5);

        GatewayNode stalled = world.gateways.get(stalledIndex);
        stalled.setPaused(true);
        world.time.schedule(stallMillis * MILLISECOND, () -> stalled.setPaused(false));
        assertThat(offerRequests(loaded, 300, 6)).isEqualTo(1800);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void pausedAggregatorGainsNoTokensFromExpiredLoans(int pausedIndex) {
        startPool(4, operator.createModel(MODEL, 20, 200));
        GatewayNode loaded = world.gateways.get((pausedIndex + 1) % 4);
        long admittedCount = offerRequests(loaded, 200, 2);
        // A leader would suspend the paused gateway, which empties its bucket.
        world.controllers.forEach(Node::killProcess);
        world.gateways.get(pausedIndex).setPaused(true);
        admittedCount += offerRequests(loaded, 200, 3);
        world.gateways.get(pausedIndex).setPaused(false);
        for (int index = 0; index < 100; index++) {
            world.gateways.get(pausedIndex).sendRequest(MODEL);
        }
        world.time.advanceBy(100 * MILLISECOND);

        assertThat(admittedCount).isGreaterThan(250);
        assertThat(world.checker.admissionCount - admittedCount)
                .as("a quarter of 3.1 s of the quota")
                .isLessThanOrEqualTo(18);
    }

    @Test
    void idleModelsCostNoMessagesAndAdmitTheirFirstRequest() {
        startPool(40);
        operator.applyPool(IntStream.range(0, 2000)
                .mapToObj(index -> operator.createModel("idle-" + index, 0.01, 1)
                        .setPriority(Priority.STANDARD)
                        .build())
                .toList());
        world.time.advanceBy(SECOND);
        assertThat(countQuotaMessages()).isZero();

        List<Boolean> decisions = new ArrayList<>();
        IntStream.range(0, 10)
                .forEach(index -> world.gateways.get(index).requestToken("idle-" + index, decisions::add));
        world.time.advanceBy(10 * MILLISECOND);
        assertThat(decisions).hasSize(10).containsOnly(true);
        assertThat(countQuotaMessages()).isLessThanOrEqualTo(10 * (2 * 39 + 3));
    }

    @Test
    void sharesReturnWithTheirTokensWhenTrafficEnds() {
        startPool(4);
        offerRequests(world.gateways.getFirst(), 200, 1);
        world.time.advanceBy(25 * SECOND);
        long messageCount = countQuotaMessages();

        world.gateways.forEach(
                gateway -> assertThat(offerRequests(gateway, 1, 1)).isEqualTo(1));
        assertThat(countQuotaMessages()).isEqualTo(messageCount);
    }
}
