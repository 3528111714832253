package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the planner concludes about workers from the gateways' reports, in virtual time. */
class ReachabilityTest {
    private static final String MODEL = "critical";

    private final SimulatedPool pool = new SimulatedPool(1);

    @BeforeEach
    void startPool() {
        pool.addGateways(4);
        pool.addWorkers(20, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel(MODEL, Priority.CRITICAL, 512, 30, 8, 8).setDeadlineNanos(180_000_000));
        pool.waitUntilSettled();
        new SimulatedClient(pool, Map.of(MODEL, 100.0));
        pool.advanceSeconds(10);
    }

    private void partitionWorkers(int gatewayCount, List<SimulatedWorker> workers) {
        for (SimulatedGateway gateway : pool.gateways.subList(0, gatewayCount)) {
            workers.forEach(worker -> gateway.partitionedWorkers.add(worker.id));
        }
    }

    @Test
    void replicasThatNoGatewayReachesAreReplacedAndReleasedAfterTheirReturn() {
        List<SimulatedWorker> workers = pool.listHolders(MODEL).subList(0, 2);

        partitionWorkers(4, workers);
        pool.advanceSeconds(12);

        assertThat(pool.listPinned(MODEL)).hasSize(10);
        assertThat(pool.describeModel(MODEL).reserve().readyReplicas()).isEqualTo(8);
        assertThat(pool.planner.getLiveWorkers()).hasSize(18);
        int loadCount = pool.loadCount;

        pool.gateways.forEach(gateway -> gateway.partitionedWorkers.clear());
        pool.advanceSeconds(3);

        assertThat(pool.planner.getLiveWorkers()).hasSize(20);
        assertThat(pool.listPinned(MODEL)).hasSize(8);
        assertThat(pool.loadCount).isEqualTo(loadCount);
    }

    @Test
    void newLeaderReplacesAtOnceWhatMostGatewaysCannotReach() {
        List<SimulatedWorker> lost = pool.listHolders(MODEL).subList(0, 1);
        lost.forEach(SimulatedWorker::kill);
        int loadCount = pool.loadCount;

        pool.replaceLeader(0.1);

        assertThat(pool.advanceUntil(() -> pool.loadCount > loadCount)).isLessThan(1);
        pool.waitUntilSettled();
        assertThat(pool.loadCount).isEqualTo(loadCount + lost.size());
    }

    @Test
    void workerThatHalfOfTheGatewaysReachStays() {
        partitionWorkers(2, pool.listHolders(MODEL).subList(0, 2));
        pool.advanceSeconds(20);

        assertThat(pool.planner.getLiveWorkers()).hasSize(20);
        assertThat(pool.listPinned(MODEL)).hasSize(8);
    }

    @Test
    void outageOfTheGatewaysNetworkLosesNoWorkerForLong() {
        partitionWorkers(4, List.copyOf(pool.workersById.values()));
        pool.advanceSeconds(20);

        assertThat(pool.planner.getLiveWorkers()).hasSize(20);
        assertThat(pool.listPinned(MODEL)).hasSize(8);
        assertThat(pool.planner.isSettled()).isFalse();
    }

    @Test
    void modelsAreServedByTheFewWorkersThatTheGatewaysReach() {
        for (int index = 0; index < 30; index++) {
            String id = "unreachable-" + index;
            pool.gateways.forEach(gateway -> gateway.partitionedWorkers.add(id));
            pool.startWorker(id, SimulatedPool.createSpec(2, 3072, 3));
        }
        partitionWorkers(4, pool.listHolders(MODEL));
        pool.addModels(
                pool.createModel("cold", Priority.STANDARD, 256, 20, 0, 0).setDeadlineNanos(1_000_000_000));
        pool.advanceSeconds(5);
        SimulatedClient client = new SimulatedClient(pool, Map.of("cold", 10.0, MODEL, 10.0));
        pool.advanceSeconds(15);
        client.replies.clear();
        pool.advanceSeconds(10);

        assertThat(client.computeSuccessRatio()).isGreaterThan(0.95);
    }

    @Test
    void replicaWithoutLinksReplacesNoOther() {
        pool.loadNanos = 600_000_000;
        List<SimulatedWorker> holders = pool.listHolders(MODEL);
        pool.updatePolicy(policy -> policy.addAllCordonedWorkers(pool.workersById.keySet()));
        pool.gateways.forEach(gateway -> gateway.partitionedWorkers.add("worker-20"));
        pool.addWorkers(1, SimulatedPool.createSpec(2, 3072, 3));
        pool.advanceSeconds(10);

        assertThat(pool.listHolders(MODEL)).containsAll(holders);
    }

    @Test
    void ejectionsStartNoLoadWithinAPauseOfOneSecond() {
        for (int index = 0; index < 20; index++) {
            pool.listHolders(MODEL).getFirst().pause(1_000_000_000);
            pool.advanceSeconds(2.01);
        }

        assertThat(pool.listEvents()).anyMatch(event -> event.kind() == PlacementEvent.Kind.EJECTION);
        assertThat(pool.listEvents())
                .filteredOn(event -> event.kind() == PlacementEvent.Kind.LOAD
                        && event.cause().equals("reserve"))
                .hasSize(8);
    }

    @Test
    void ejectionsShortenTheWaitForAPausedWorker() {
        for (int index = 0; index < 5; index++) {
            pool.listHolders(MODEL).stream()
                    .filter(worker -> worker.getSharedSlots() == 1)
                    .limit(2)
                    .forEach(worker -> worker.pause(600_000_000_000L));

            assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied(MODEL))).isLessThanOrEqualTo(4.8);
            pool.advanceSeconds(3.03);
        }
    }

    @Test
    void gatewayThatReachesNoReplicaOfAModelGetsOne() {
        pool.addModels(
                pool.createModel("single", Priority.STANDARD, 256, 10, 0, 1).setDeadlineNanos(180_000_000));
        pool.waitUntilSettled();
        partitionWorkers(1, pool.listHolders("single"));
        pool.advanceSeconds(5);
        SimulatedClient client = new SimulatedClient(pool, Map.of("single", 10.0));
        pool.advanceSeconds(10);
        client.replies.clear();
        pool.advanceSeconds(30);
        assertThat(client.computeSuccessRatio()).isEqualTo(1);
        assertThat(pool.listReady("single")).hasSize(2);
    }
}
