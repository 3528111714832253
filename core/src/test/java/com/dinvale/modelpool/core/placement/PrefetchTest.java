package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Artifacts reach the disks before a surge, a fault or a rollout needs them. */
class PrefetchTest {
    private static final WorkerSpec SPEC = SimulatedPool.createSpec(2, 3072, 3);

    private final SimulatedPool pool = new SimulatedPool(1);

    private static void waitUntilPrefetched(SimulatedPool pool) {
        pool.waitUntilSettled();
        assertThat(pool.advanceUntil(() ->
                        pool.planner.createInspector().describePrefetches().pendingBytes() == 0))
                .isFinite();
    }

    /** Its quota needs about {@code workerCount} workers. */
    private ModelPolicy.Builder createModel(String name, long mebibytes, int workerCount) {
        return pool.createModel(name, Priority.STANDARD, mebibytes, 100, 0, 1)
                .setQuotaRate(14.0 * workerCount)
                .setPrefetchDisabled(false);
    }

    @Test
    void surgeAndLossOfAQuarterOfTheReserveFetchNothing() {
        LedgerPool ledger = new LedgerPool(1, 0.25, 15);
        ledger.smallModels.forEach(model -> model.setStandbyReplicas(15));
        SimulatedPool busy = ledger.start(500, 1.1);
        waitUntilPrefetched(busy);
        assertThat(busy.describeModel(INVOICE).surge()).isEqualTo(new ModelView.Surge(true, 100, 100, 0, 0L));
        int fetchCount = busy.fetchingLoadCount;

        busy.ratesByModel.put(INVOICE, 1500.0);
        busy.advanceSeconds(3.5);
        assertThat(busy.countReachableSlots(INVOICE)).isGreaterThanOrEqualTo(158);
        assertThat(busy.fetchingLoadCount).isEqualTo(fetchCount);

        Set<String> holders = Set.copyOf(busy.getCachingWorkers("receipt.0"));
        busy.listHolders(RECEIPT).subList(0, 10).forEach(SimulatedWorker::kill);
        assertThat(busy.advanceUntil(() -> busy.isReserveSatisfied(RECEIPT))).isLessThan(3.4);
        assertThat(busy.listHolders(RECEIPT)).allMatch(worker -> holders.contains(worker.id));
    }

    @Test
    void machineThatIsAlwaysShortOfCpuPrefetchesOnOneWorkerInSixteen() {
        pool.addWorkers(
                48,
                SPEC.toBuilder().setMachineId("shared").setMachineCpuCount(4).build());
        pool.workersById.values().forEach(worker -> worker.setShortOfCpu(true));
        pool.advanceSeconds(2);
        pool.addModels(createModel("model", 2048, 40));

        pool.advanceUntil(() -> pool.prefetchCount > 0);
        pool.advanceSeconds(1);
        assertThat(pool.prefetchCount)
                .as("beside the load of the pinned replica")
                .isEqualTo(2);

        waitUntilPrefetched(pool);
        assertThat(pool.getCachingWorkers("model.0")).hasSizeGreaterThan(30);
    }

    @Test
    void scaleOutChoosesTheWorkersThatItsQuotaPrepared() {
        pool.addWorkers(60, SPEC);
        pool.addModels(createModel("model", 1024, 10));
        waitUntilPrefetched(pool);
        assertThat(pool.getCachingWorkers("model.0")).hasSizeBetween(10, 14);

        pool.ratesByModel.put("model", 1000.0);
        pool.advanceSeconds(5);
        assertThat(pool.listReady("model")).hasSizeGreaterThanOrEqualTo(10);
        assertThat(pool.fetchingLoadCount).isEqualTo(1);
    }

    @Test
    @ExpectedFailure(journal = "environment-not-prefetched.md", message = "workers with the environment")
    void environmentIsPrefetchedWithItsModel() {
        pool.addWorkers(60, SPEC);
        ModelPolicy.Builder model = createModel("model", 1024, 10);
        model.getApprovedBuilder(0)
                .getEnvironmentBuilder()
                .setDigest("environment")
                .setSizeBytes(256 << 20);
        pool.addModels(model);

        waitUntilPrefetched(pool);

        assertThat(pool.getCachingWorkers("model.0")).hasSizeGreaterThanOrEqualTo(10);
        assertThat(pool.getCachingWorkers("environment"))
                .as("workers with the environment")
                .hasSizeGreaterThanOrEqualTo(9);
    }

    @Test
    void copiesOfManyModelsAreSpreadOverTheCaches() {
        pool.addWorkers(20, SPEC);
        pool.addModels(IntStream.range(0, 40)
                .mapToObj(index -> createModel("model-" + index, 256, 1).setReserveReplicas(0))
                .toArray(ModelPolicy.Builder[]::new));
        waitUntilPrefetched(pool);

        assertThat(pool.workersById.keySet())
                .allMatch(id -> pool.listCachedDigests(id).size() == 2);
    }

    @Test
    void newDigestIsPrefetchedWhereItsPredecessorsRun() {
        pool.addWorkers(60, SPEC);
        pool.addModels(createModel("model", 1024, 1).setReserveReplicas(20).setReserveSlots(30));
        waitUntilPrefetched(pool);
        Set<String> holderIds =
                pool.listHolders("model").stream().map(worker -> worker.id).collect(Collectors.toSet());
        int fetchCount = pool.fetchingLoadCount;

        pool.startRollout("model", "model.1");
        waitUntilPrefetched(pool);

        assertThat(pool.getCachingWorkers("model.1")).containsAll(holderIds);
        assertThat(pool.fetchingLoadCount - fetchCount).isEqualTo(1);
    }

    @Test
    void everyApprovedArtifactKeepsACopyOnAWorker() {
        pool.addWorkers(4, SPEC);
        pool.addModels(
                createModel("model", 256, 1)
                        .addApproved(ApprovedArtifact.newBuilder()
                                .setDigest("inactive")
                                .setSizeBytes(1 << 20)),
                createModel("oversized", 256, 1).setReserveReplicas(0).setMemoryBytes(1L << 40));
        waitUntilPrefetched(pool);
        assertThat(pool.getCachingWorkers("oversized.0")).hasSize(1);
        assertThat(pool.getCachingWorkers("inactive")).hasSize(1);
        String holderId = pool.getCachingWorkers("inactive").iterator().next();

        pool.workersById.get(holderId).kill();
        pool.advanceSeconds(10);

        assertThat(pool.getCachingWorkers("inactive")).anyMatch(id -> !id.equals(holderId));
    }

    @Test
    void disabledModelIsNotPrefetchedButShowsItsGap() {
        pool.addWorkers(20, SPEC);
        pool.addModels(createModel("model", 1024, 100).setPrefetchDisabled(true));
        waitUntilPrefetched(pool);

        assertThat(pool.prefetchCount).isZero();
        assertThat(pool.describeModel("model").surge()).isEqualTo(new ModelView.Surge(false, 20, 1, 0, 0L));
    }

    @Test
    void smallCachesGoToTheLargestArtifactFirst() {
        pool.addWorkers(10, SPEC.toBuilder().setCacheBytes(2600L << 20).build());
        pool.addModels(
                createModel("medium", 1024, 100), createModel("large", 2048, 100), createModel("small", 256, 100));
        waitUntilPrefetched(pool);

        assertThat(Stream.of("large", "medium", "small")
                        .map(name -> pool.describeModel(name).surge().cachedCopies()))
                .containsExactly(7, 3, 10);
    }

    @Test
    void joiningWorkerAndNewDigestAreFilledAndTheRestIsEstimated() {
        pool.addWorkers(10, SPEC);
        pool.addModels(createModel("model", 1024, 100));
        waitUntilPrefetched(pool);

        pool.addWorkers(1, SPEC);
        pool.advanceSeconds(0.4);
        assertThat(pool.describeModel("model").surge()).isEqualTo(new ModelView.Surge(true, 11, 10, 1L << 30, 1L));
        waitUntilPrefetched(pool);
        assertThat(pool.getCachingWorkers("model.0")).hasSize(11);

        pool.startRollout("model", "model.1");
        waitUntilPrefetched(pool);
        assertThat(pool.getCachingWorkers("model.1")).hasSize(11);
    }

    @Test
    void machineRunsEightPrefetchesPerCpuAndLoadsDoNotWaitForThem() {
        pool.addWorkers(
                40,
                SPEC.toBuilder().setMachineId("shared").setMachineCpuCount(1).build());
        pool.addModels(
                createModel("model", 2048, 100),
                createModel("cold", 8, 1).setReserveReplicas(0).setPrefetchDisabled(true));
        pool.advanceUntil(() -> pool.prefetchCount > 10);
        assertThat(pool.prefetchCount + 1 - pool.getCachingWorkers("model.0").size())
                .isBetween(2, 8);

        int loadCount = pool.loadCount;
        pool.planner.requestReplica("cold");
        pool.advanceSeconds(0.05);
        assertThat(pool.loadCount).isEqualTo(loadCount + 1);
    }

    @Test
    void machineWithFewWorkersStartsNoPrefetchWhileAReplicaLoads() {
        pool.addWorkers(
                15,
                SPEC.toBuilder().setMachineId("shared").setMachineCpuCount(8).build());
        pool.addModels(createModel("model", 64, 100));

        assertThat(pool.advanceUntil(() -> pool.prefetchCount > 0)).isFinite();

        assertThat(pool.listReady("model")).hasSize(1);
    }
}
