package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import com.dinvale.modelpool.core.placement.state.PlacementThresholds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannerDemandTest {
    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name, Priority priority) {
        return pool.createModel(name, priority, 256, 100, 0, 0);
    }

    private void startPool(int workerCount, int maxModels, ModelPolicy.Builder... models) {
        pool.addWorkers(workerCount, SimulatedPool.createSpec(2, 3072, maxModels));
        pool.addModels(models);
        pool.waitUntilSettled();
    }

    private void reportDemand(ModelDemand.Builder demand) {
        pool.planner.onDemandReport(
                "other",
                DemandReport.newBuilder()
                        .setIntervalNanos(50_000_000)
                        .addModels(demand)
                        .build());
    }

    @Test
    void firstSamplesReplaceTheServiceTimeOfTheWarmUp() {
        startPool(2, 3, pool.createModel("slow", Priority.STANDARD, 256, 100, 1, 1));

        reportDemand(ModelDemand.newBuilder()
                .setModel("slow")
                .setOfferedCount(3)
                .setServiceNanos(4_400_000_000L)
                .addAllServiceMicros(List.of(4_300_000, 4_400_000, 4_500_000)));

        assertThat(pool.planner.createInspector().findModel("slow").traffic().serviceMillis())
                .isEqualTo(4400);
    }

    /** The leader reads its clock for each model that it visits. */
    @Test
    void modelsWithoutTrafficAddNoWorkToARoundAndStillLoadOnDemand() {
        pool.addWorkers(4, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(IntStream.range(0, 5000)
                .mapToObj(index -> pool.createModel("tail-" + index, Priority.STANDARD, 16, 1, 0, 0))
                .toArray(ModelPolicy.Builder[]::new));
        pool.advanceSeconds(5);
        AtomicLong readCount = new AtomicLong();
        pool.minLeaderNanos = () -> Long.MIN_VALUE + readCount.incrementAndGet();

        pool.advanceSeconds(1);
        assertThat(readCount).hasValueLessThan(5000);

        pool.planner.requestReplica("tail-4321");
        assertThat(pool.advanceUntil(() -> pool.loadCount == 1)).isLessThan(0.1);
    }

    /** Each reading of the leader's clock takes 20 microseconds, so that a round needs over 25 ms to visit the models. Some of them are promoted or demoted in each round. */
    @Test
    void surgeGetsLoadsAlthoughVisitingTheModelsTakesLongerThanARound() {
        pool.addWorkers(40, SimulatedPool.createSpec(2, 3072, 60));
        pool.addModels(IntStream.range(0, 1500)
                .mapToObj(index -> pool.createModel("tail-" + index, Priority.STANDARD, 16, 1, 0, 0))
                .toArray(ModelPolicy.Builder[]::new));
        pool.addModels(pool.createModel("surging", Priority.BULK, 512, 100, 0, 1));
        IntStream.range(0, 1500).forEach(index -> pool.ratesByModel.put("tail-" + index, 0.2));
        pool.advanceSeconds(12);
        AtomicLong leaderNanos = new AtomicLong();
        pool.roundRunner = round -> {
            if (pool.scheduler.getNanos() >= leaderNanos.get()) {
                leaderNanos.set(pool.scheduler.getNanos());
                pool.minLeaderNanos = () -> leaderNanos.addAndGet(20_000);
                round.run();
                pool.minLeaderNanos = leaderNanos::get;
            }
        };

        pool.ratesByModel.put("surging", 400.0);
        pool.advanceSeconds(6);

        assertThat(pool.listReady("surging")).hasSizeGreaterThanOrEqualTo(20);
    }

    @Test
    void roundsVisitNeitherIdleModelsNorServedOnesWithoutNewDemand() {
        pool.addWorkers(10, SimulatedPool.createSpec(2, 3072, 60));
        pool.addModels(IntStream.range(0, 3000)
                .mapToObj(index -> pool.createModel("tail-" + index, Priority.STANDARD, 16, 1, 0, 0))
                .toArray(ModelPolicy.Builder[]::new));
        IntStream.range(0, 100).forEach(index -> pool.ratesByModel.put("tail-" + index, 2.0));
        pool.advanceSeconds(15);
        pool.ratesByModel.clear();

        pool.advanceSeconds(1);

        assertThat(pool.listReady("tail-0")).hasSize(1);
        assertThat(pool.planner.countDirtyModels()).isZero();
    }

    @Test
    void surgeOnTwoThousandWorkersIsOrderedWithinTenRounds() {
        pool.addWorkers(2000, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel("surging", Priority.BULK, 2048, 100, 0, 1));
        pool.advanceSeconds(12);

        pool.ratesByModel.put("surging", 30_000.0);
        pool.advanceSeconds(0.25);

        assertThat(pool.planner.createInspector().listWorkers())
                .filteredOn(worker -> !worker.replicas().isEmpty())
                .hasSizeGreaterThan(1500);
    }

    @Test
    void oneRequestLoadsOneReplicaThatBecomesStandby() {
        startPool(4, 3, createModel("cold", Priority.STANDARD));

        reportDemand(ModelDemand.newBuilder().setModel("cold").setOfferedCount(1));
        pool.advanceSeconds(0.05);
        assertThat(pool.loadCount).isEqualTo(1);
        pool.advanceSeconds(15);

        assertThat(pool.describeModel("cold").replicas()).isEqualTo(new ModelView.Replicas(0, 1, 0, 0, 0, 1));
    }

    @Test
    void workersThatAreShortOfCpuLoadOnlyReservesAndFirstReplicas() {
        startPool(10, 3, createModel("surging", Priority.BULK).setReserveReplicas(1));
        pool.workersById.values().forEach(worker -> worker.setShortOfCpu(true));
        pool.cpuLimited = true;
        pool.advanceSeconds(1);

        pool.ratesByModel.put("surging", 100.0);
        pool.addModels(
                createModel("reserved", Priority.STANDARD).setReserveReplicas(2).setStandbyReplicas(3),
                createModel("cold", Priority.STANDARD));
        reportDemand(ModelDemand.newBuilder().setModel("cold").setOfferedCount(1));
        pool.advanceSeconds(10);
        assertThat(pool.listHolders("surging")).hasSize(1);
        assertThat(pool.listHolders("reserved")).hasSize(2);
        assertThat(pool.listHolders("cold")).hasSize(1);

        // A model that the gateways do not limit lacks slots, and not CPU time.
        pool.cpuLimited = false;
        pool.advanceSeconds(10);
        assertThat(pool.listHolders("surging")).hasSizeGreaterThan(4);
        assertThat(pool.listHolders("reserved")).hasSize(2);

        pool.workersById.values().forEach(worker -> worker.setShortOfCpu(false));
        pool.advanceSeconds(10);
        assertThat(pool.listHolders("reserved")).hasSize(5);
    }

    @Test
    void operatorsSeeServiceTimesAndTheSlotsThatThePoolNeeds() {
        startPool(
                10,
                3,
                createModel("busy", Priority.STANDARD).setQuotaRate(50),
                createModel("idle", Priority.STANDARD).setReserveSlots(1.5));
        pool.ratesByModel.put("busy", 200.0);
        pool.advanceSeconds(10);
        reportDemand(ModelDemand.newBuilder()
                .setModel("busy")
                .addAllServiceMicros(IntStream.rangeClosed(1, 1000)
                        .map(index -> 100 * index)
                        .boxed()
                        .toList()));

        ModelView view = pool.describeModel("busy");
        assertThat(view.serviceTime()).isEqualTo(new ModelView.ServiceTime(50, 90, 99, 100));
        assertThat(view.serviceSamplesMs()).hasSize(200).startsWith(0.3).endsWith(99.8);
        ClusterInspector.Summary summary = pool.planner.createInspector().createSummary();
        assertThat(summary.neededSlots()).isEqualTo(6.5);
        assertThat(summary.liveSlots()).isEqualTo(20);
    }

    @Test
    void processRuntimeIsPlacedOnlyWhereItIsAllowed() {
        startPool(
                4,
                3,
                createModel("model", Priority.STANDARD).setRuntime("process").setReserveReplicas(1));
        assertThat(pool.describeModel("model").rollout().reason()).contains("--allow-process-runtime");

        pool.addWorkers(
                1,
                SimulatedPool.createSpec(2, 3072, 3).toBuilder()
                        .setAllowsProcessRuntime(true)
                        .build());
        pool.advanceSeconds(5);
        assertThat(pool.listHolders("model")).extracting(worker -> worker.id).containsExactly("worker-4");
        assertThat(pool.rejections).isEmpty();
    }

    @Test
    void quotaAndMaxReplicasCapTheScaleOut() {
        startPool(
                40,
                3,
                createModel("quota", Priority.STANDARD).setQuotaRate(40),
                createModel("capped", Priority.STANDARD).setMaxReplicas(2));

        pool.ratesByModel.put("quota", 2000.0);
        pool.ratesByModel.put("capped", 2000.0);
        pool.advanceSeconds(20);
        assertThat(pool.listReady("quota")).hasSizeBetween(3, 5);
        assertThat(pool.listReady("capped")).hasSize(2);

        pool.updateModel("quota", model -> model.setMaxReplicas(1));
        pool.waitUntilSettled();
        assertThat(pool.listReady("quota")).hasSize(1);
    }

    @Test
    void backlogOfAPausedGatewayIsNoSurge() {
        startPool(40, 3, createModel("model", Priority.STANDARD));
        pool.ratesByModel.put("model", 100.0);
        pool.advanceSeconds(20);
        int loadCount = pool.loadCount;

        reportDemand(ModelDemand.newBuilder().setModel("model").setOfferedCount(50));
        pool.advanceSeconds(5);

        assertThat(pool.loadCount - loadCount).isLessThanOrEqualTo(2);
    }

    @Test
    void workersOfOneMachineStartTheirLoadsGradually() {
        pool.addWorkers(
                100,
                SimulatedPool.createSpec(2, 3072, 3).toBuilder()
                        .setMachineId("shared")
                        .setMachineCpuCount(4)
                        .build());
        startPool(0, 3, createModel("model", Priority.STANDARD).setReserveReplicas(1));

        pool.startRate = 80;
        pool.ratesByModel.put("model", 2000.0);
        pool.advanceSeconds(0.4);
        assertThat(pool.startingCount).isLessThanOrEqualTo(8);
        assertThat(pool.loadCount).isBetween(10, 50);
        pool.advanceSeconds(1.25);
        assertThat(pool.loadCount).isEqualTo(100);
    }

    @Test
    void loadsThatTakeSpareProcessesReturnTheBudgetWithinARound() {
        pool.hasSpareProcesses = true;
        pool.addWorkers(
                100,
                SimulatedPool.createSpec(2, 3072, 3).toBuilder()
                        .setMachineId("shared")
                        .setMachineCpuCount(4)
                        .build());
        startPool(0, 3, createModel("model", Priority.STANDARD).setReserveReplicas(1));

        pool.startRate = 80;
        pool.ratesByModel.put("model", 2000.0);
        pool.advanceSeconds(0.2);
        assertThat(pool.loadCount).isLessThan(50);
        pool.advanceSeconds(0.3);

        assertThat(pool.loadCount).isEqualTo(100);
        assertThat(pool.startingCount).isZero();
    }

    @Test
    void surgeIsSeenThroughEarlyReports() {
        startPool(100, 3, createModel("model", Priority.STANDARD).setReserveReplicas(1));
        DemandReport report = DemandReport.newBuilder()
                .setIntervalNanos(2_000_000)
                .addModels(ModelDemand.newBuilder().setModel("model").setOfferedCount(2))
                .build();

        pool.scheduler.scheduleRepeating(2_000_000, () -> pool.planner.onDemandReport("other", report));
        pool.advanceSeconds(0.2);

        assertThat(pool.describeModel("model").replicas().loading()).isBetween(55, 75);
    }

    @Test
    void stallThatStretchesServiceTimesStartsFewLoads() {
        startPool(40, 3, createModel("model", Priority.STANDARD));
        pool.ratesByModel.put("model", 100.0);
        pool.advanceSeconds(20);
        int loadCount = pool.loadCount;

        for (int step = 0; step < 20; step++) {
            reportDemand(ModelDemand.newBuilder().setModel("model").setServiceNanos(500_000_000));
            pool.advanceSeconds(0.05);
        }

        assertThat(pool.loadCount - loadCount).isLessThanOrEqualTo(2);
    }

    @Test
    void refusalsDespiteTheEstimateAddReplicas() {
        startPool(40, 3, createModel("model", Priority.STANDARD));
        pool.ratesByModel.put("model", 100.0);
        pool.advanceSeconds(20);
        int readyCount = pool.listReady("model").size();

        pool.scheduler.scheduleRepeating(
                200_000_000,
                () -> reportDemand(ModelDemand.newBuilder().setModel("model").setCapacityRefusalCount(2)));
        pool.advanceSeconds(7);

        assertThat(pool.listReady("model")).hasSizeGreaterThan(readyCount);
    }

    @Test
    void refusalsWithinOneSecondAddNoReplica() {
        startPool(40, 3, createModel("model", Priority.STANDARD).setQuotaRate(100));
        pool.ratesByModel.put("model", 200.0);
        pool.advanceSeconds(20);
        int loadCount = pool.loadCount;

        reportDemand(ModelDemand.newBuilder().setModel("model").setCapacityRefusalCount(50));
        pool.advanceSeconds(5);

        assertThat(pool.loadCount).isEqualTo(loadCount);
    }

    @Test
    void replicaServesForTwiceItsLoadTimeBeforeDemandDisplacesIt() {
        pool.loadNanos = 10_000_000_000L;
        startPool(2, 1, createModel("bulk", Priority.BULK), createModel("standard", Priority.STANDARD));
        pool.ratesByModel.put("bulk", 30.0);
        pool.advanceSeconds(11);
        pool.ratesByModel.put("standard", 30.0);

        assertThat(pool.advanceUntil(() -> pool.evictionCount > 0)).isBetween(19.0, 21.0);
    }

    @Test
    void refusalsDuringLoadsAddNoFurtherLoad() {
        pool.loadNanos = 10_000_000_000L;
        startPool(40, 3, createModel("model", Priority.STANDARD).setQuotaRate(100));
        pool.ratesByModel.put("model", 200.0);
        pool.scheduler.scheduleRepeating(
                200_000_000,
                () -> reportDemand(ModelDemand.newBuilder().setModel("model").setCapacityRefusalCount(20)));
        pool.advanceSeconds(2);
        int loadCount = pool.loadCount;
        pool.advanceSeconds(7);

        assertThat(pool.loadCount).isEqualTo(loadCount);
    }

    @Test
    void dipsOfFourSecondsDemoteNoReplica() {
        startPool(40, 3, createModel("model", Priority.STANDARD).setQuotaRate(200));
        pool.ratesByModel.put("model", 400.0);
        pool.advanceSeconds(20);
        int elasticCount = pool.describeModel("model").replicas().elastic();

        for (int dip = 0; dip < 5; dip++) {
            pool.ratesByModel.put("model", 20.0);
            pool.advanceSeconds(4);
            assertThat(pool.describeModel("model").replicas().elastic()).isEqualTo(elasticCount);
            pool.ratesByModel.put("model", 400.0);
            pool.advanceSeconds(2);
        }
    }

    @Test
    void higherPriorityDisplacesLowerButNotTheReverse() {
        startPool(10, 1, createModel("bulk", Priority.BULK), createModel("standard", Priority.STANDARD));
        pool.ratesByModel.put("bulk", 200.0);
        pool.advanceSeconds(20);
        assertThat(pool.listReady("bulk")).hasSize(10);

        pool.ratesByModel.put("standard", 60.0);
        long startNanos = pool.scheduler.getNanos();
        pool.advanceSeconds(80);

        assertThat(pool.countReachableSlots("standard")).isGreaterThan(6);
        assertThat(pool.listReady("bulk")).isNotEmpty();
        assertThat(pool.listEvents())
                .filteredOn(event -> event.nanos() > startNanos && event.kind() == PlacementEvent.Kind.EVICTION)
                .allMatch(event -> event.model().equals("bulk"));
    }

    /** Twice as many equally busy models as the workers can hold must not evict one another in turn. */
    @Test
    void oversubscriptionKeepsTheMinimumResidency() {
        List<String> names =
                IntStream.range(0, 16).mapToObj(index -> "model-" + index).toList();
        startPool(
                4,
                2,
                names.stream().map(name -> createModel(name, Priority.STANDARD)).toArray(ModelPolicy.Builder[]::new));

        names.forEach(name -> pool.ratesByModel.put(name, 3.0));
        pool.advanceSeconds(60);

        Map<String, Long> readyNanos = new HashMap<>();
        for (PlacementEvent event : pool.listEvents()) {
            String key = event.worker() + event.model();
            if (event.kind() == PlacementEvent.Kind.READY) {
                readyNanos.put(key, event.nanos());
            } else if (event.kind() == PlacementEvent.Kind.EVICTION) {
                assertThat(readyNanos.remove(key))
                        .isLessThanOrEqualTo(event.nanos() - PlacementThresholds.RESIDENCY.minResidencyNanos());
            }
        }
        assertThat(readyNanos).hasSizeGreaterThanOrEqualTo(7);
        assertThat(pool.evictionCount).isLessThan(16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bulkSurgeLeavesAStandardModelWithFewRequestsOneReplica(boolean surgeFirst) {
        SimulatedPool small = new SimulatedPool(1);
        small.addWorkers(4, SimulatedPool.createSpec(2, 1000, 1));
        small.addModels(
                small.createModel("standard", Priority.STANDARD, 100, 5, 0, 0),
                small.createModel("bulk", Priority.BULK, 100, 200, 0, 0));

        for (String name : surgeFirst ? List.of("bulk", "standard") : List.of("standard", "bulk")) {
            small.ratesByModel.put(name, name.equals("bulk") ? 200.0 : 2.0);
            small.advanceSeconds(20);
        }

        assertThat(small.listReady("standard")).hasSize(1);
    }

    @Test
    void machineWithIdleCpusStartsAllLoadsWithinASecond() {
        pool.addWorkers(
                100,
                SimulatedPool.createSpec(2, 3072, 3).toBuilder()
                        .setMachineId("shared")
                        .setMachineCpuCount(4)
                        .build());
        startPool(0, 3, createModel("model", Priority.STANDARD).setReserveReplicas(1));

        pool.ratesByModel.put("model", 2000.0);
        pool.advanceSeconds(0.4 + 1);

        assertThat(pool.loadCount).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void reportsThatArriveTogetherAfterAStallAreNoSurge(int stallSeconds) {
        startPool(100, 3, createModel("model", Priority.STANDARD).setReserveReplicas(1));
        DemandReport report = DemandReport.newBuilder()
                .setIntervalNanos(50_000_000)
                .addModels(ModelDemand.newBuilder().setModel("model").setOfferedCount(20))
                .build();
        Runnable sendReport = () -> pool.planner.onDemandReport("other", report);
        var timer = pool.scheduler.scheduleRepeating(50_000_000, sendReport);
        pool.advanceSeconds(20);
        int loadCount = pool.loadCount;
        timer.cancel();
        pool.advanceSeconds(stallSeconds);

        for (int index = 0; index < 20 * stallSeconds; index++) {
            sendReport.run();
        }
        pool.scheduler.scheduleRepeating(50_000_000, sendReport);
        pool.advanceSeconds(10);

        assertThat(pool.loadCount)
                .as("loads, after %d before the stall", loadCount)
                .isLessThanOrEqualTo(loadCount * 11 / 10);
    }
}
