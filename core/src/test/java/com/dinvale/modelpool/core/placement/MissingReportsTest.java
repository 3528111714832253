package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.WorkerReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader does while it has not heard from some gateways or workers. */
class MissingReportsTest {
    private static final long SECOND = 1_000_000_000;

    private final SimulatedPool pool = new SimulatedPool(1);

    @Test
    void silenceOfTheGatewaysIsNotTakenForALackOfDemand() {
        pool.addWorkers(3, SimulatedPool.createSpec(2, 1000, 1));
        pool.updatePolicy(policy -> policy.addGatewaysBuilder().setId("gateway-0"));
        pool.addModels(
                pool.createModel("busy", Priority.STANDARD, 100, 100, 0, 0),
                pool.createModel("idle", Priority.STANDARD, 500, 100, 0, 0).setStandbyReplicas(2));
        pool.ratesByModel.put("busy", 45.0);
        pool.advanceSeconds(15);
        pool.demandReported = false;
        pool.advanceSeconds(30);
        assertThat(pool.listReady("busy")).hasSize(3);

        pool.ratesByModel.clear();
        pool.demandReported = true;
        pool.advanceSeconds(15);
        assertThat(pool.listReady("idle")).hasSize(2);
    }

    @Test
    void crashedReplicaDoesNotCountAsReadyWhileAnAssignmentIsUnderWay() {
        pool.addWorkers(1, SimulatedPool.createSpec(2, 1000, 2));
        pool.addModels(
                pool.createModel("crashing", Priority.CRITICAL, 100, 10, 1, 1),
                pool.createModel("removed", Priority.BULK, 100, 10, 0, 1));
        pool.waitUntilSettled();
        ReplicaFailure failure = ReplicaFailure.newBuilder()
                .setModel("crashing")
                .setDigest("crashing.0")
                .setKind(ReplicaFailure.Kind.CRASHED)
                .build();
        pool.updatePolicy(policy -> policy.removeModels(1));
        pool.planner
                .getWorkers()
                .applyMessage(
                        "worker-0",
                        NodeMessage.newBuilder()
                                .setWorkerReport(WorkerReport.newBuilder().addFailures(failure))
                                .build());
        assertThat(pool.describeModel("crashing").reserve().readyReplicas()).isZero();
    }

    private void startLargePool() {
        pool.addWorkers(200, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(
                pool.createModel("critical", Priority.CRITICAL, 512, 30, 80, 80),
                pool.createModel("single", Priority.CRITICAL, 512, 30, 1, 1));
        pool.waitUntilSettled();
        pool.loadCount = 0;
    }

    @ParameterizedTest
    @CsvSource({"1, true", "60, false"})
    void recentChangeOfThePreviousLeaderDoesNotWaitForJoiningWorkers(long ageSeconds, boolean planned) {
        startLargePool();
        pool.updateModel("critical", model -> model.setReserveReplicas(90));
        pool.replaceLeader(10);
        pool.planner.setInheritedChangeAge(ageSeconds * SECOND);
        pool.advanceSeconds(4);
        assertThat(pool.loadCount > 0).isEqualTo(planned);
    }

    @Test
    void lostReplicaIsReplacedWhileWorkersAreJoining() {
        pool.addGateways(2);
        startLargePool();
        pool.replaceLeader(10);
        pool.listHolders("single").getFirst().kill();
        pool.advanceSeconds(5);
        assertThat(pool.describeModel("single").replicas().loading())
                .as("the replacement of a lost replica")
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {4, 10, 30})
    void lateWorkersCauseNoLoad(double spreadSeconds) {
        pool.addGateways(2);
        pool.addModels(pool.createModel("busy", Priority.STANDARD, 512, 100, 0, 0));
        pool.ratesByModel.put("busy", 300.0);
        startLargePool();
        pool.ratesByModel.put("busy", 150.0);

        pool.replaceLeader(spreadSeconds);
        pool.advanceSeconds(spreadSeconds + 6);

        assertThat(pool.loadCount).as("loads for live workers that join late").isZero();
    }

    @Test
    void changeWhileWorkersAreJoiningLoadsOnlyWhatItAdds() {
        pool.addGateways(2);
        startLargePool();
        pool.replaceLeader(10);

        pool.updateModel("critical", model -> model.setReserveReplicas(90));
        pool.advanceSeconds(4);
        assertThat(pool.loadCount).isEqualTo(10);

        pool.waitUntilSettled();
        assertThat(pool.loadCount).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"kill, 4", "revoke, 4", "cut off, 16"})
    void replicaOfALateWorkerIsReplacedOnceItCannotCount(String fault, double seconds) {
        pool.addGateways(2);
        startLargePool();
        SimulatedWorker holder = pool.listHolders("single").getFirst();
        pool.replaceLeader(10);
        holder.connect(100 * SECOND);
        pool.advanceSeconds(1);

        if (fault.equals("kill")) {
            holder.kill();
        } else if (fault.equals("revoke")) {
            pool.startRollout("single", "single.1");
            pool.revokePrevious("single");
        }
        pool.advanceSeconds(seconds);

        assertThat(pool.loadCount).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "45, 3"})
    void drainWhileNoGatewayReportsReplacesEachReplicaFirst(double rate, int expectedCount) {
        pool.addWorkers(3, SimulatedPool.createSpec(2, 1000, 1));
        pool.updatePolicy(policy -> policy.addGatewaysBuilder().setId("gateway-0"));
        pool.addModels(
                pool.createModel("busy", Priority.STANDARD, 100, 100, 0, 0).setStandbyReplicas(1));
        pool.ratesByModel.put("busy", rate);
        pool.advanceSeconds(15);
        pool.demandReported = false;
        pool.advanceSeconds(30);
        pool.addWorkers(3, SimulatedPool.createSpec(2, 1000, 1));
        pool.advanceSeconds(0.1);
        List<SimulatedWorker> holders = pool.listHolders("busy");

        pool.updatePolicy(policy -> holders.forEach(worker -> policy.addCordonedWorkers(worker.id)));

        for (int step = 0; step < 100; step++) {
            pool.advanceSeconds(0.1);
            assertThat(pool.listReady("busy").size()).isGreaterThanOrEqualTo(expectedCount);
        }
        assertThat(pool.listHolders("busy")).doesNotContainAnyElementsOf(holders);
    }
}
