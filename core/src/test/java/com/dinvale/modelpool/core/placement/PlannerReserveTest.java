package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerReserveTest {
    private static final WorkerSpec SPEC = SimulatedPool.createSpec(2, 3072, 3);

    private final SimulatedPool pool = new SimulatedPool(1);

    private void startPool(int workerCount, ModelPolicy.Builder... models) {
        pool.addWorkers(workerCount, SPEC);
        pool.addModels(models);
        pool.waitUntilSettled();
    }

    private ModelPolicy.Builder createCritical(double slots, int replicas) {
        return pool.createModel("critical", Priority.CRITICAL, 512, 30, slots, replicas);
    }

    @Test
    void roundsExclusiveSlotsUpAndSplitsSharesEvenly() {
        startPool(6, createCritical(2.2, 2), pool.createModel("shared", Priority.STANDARD, 256, 20, 0.5, 2));

        assertThat(pool.listPinned("critical"))
                .extracting(ReplicaStatus::getExclusiveSlots)
                .containsExactlyInAnyOrder(1, 2);
        assertThat(pool.listPinned("shared"))
                .extracting(ReplicaStatus::getReservedShare)
                .containsExactly(0.25, 0.25);
        assertThat(pool.listHolders("shared")).allMatch(worker -> worker.getSharedSlots() > 0);
    }

    @Test
    void reducedExclusiveSlotsStayEvenlySpread() {
        startPool(3, createCritical(6, 3));

        pool.updateModel("critical", model -> model.setReserveSlots(4));
        pool.waitUntilSettled();

        assertThat(pool.listPinned("critical"))
                .extracting(ReplicaStatus::getExclusiveSlots)
                .containsExactlyInAnyOrder(2, 1, 1);
    }

    @Test
    void givesALostShareToOneOtherReplica() {
        startPool(20, pool.createModel("shared", Priority.STANDARD, 256, 20, 5, 20));

        pool.listHolders("shared").getFirst().kill();
        pool.advanceSeconds(5);

        assertThat(pool.sumReservedSlots("shared")).isEqualTo(5);
        assertThat(pool.listPinned("shared"))
                .filteredOn(replica -> replica.getReservedShare() != 0.25)
                .hasSize(1);
    }

    @Test
    void pinsFurtherReplicasWhereTheReservedSlotsNeedThem() {
        startPool(6, pool.createModel("wide", Priority.STANDARD, 256, 20, 5, 1));

        assertThat(pool.listPinned("wide")).hasSize(3);
        assertThat(pool.sumReservedSlots("wide")).isEqualTo(5);
    }

    @Test
    void spreadsPinnedReplicasOverZones() {
        pool.addWorkers(10, SPEC.toBuilder().setZone("a").build());
        pool.addWorkers(3, SPEC.toBuilder().setZone("b").build());
        pool.addWorkers(3, SPEC.toBuilder().setZone("c").build());
        startPool(0, createCritical(6, 6));

        assertThat(pool.listHolders("critical").stream()
                        .collect(Collectors.groupingBy(worker -> worker.spec.getZone(), Collectors.counting()))
                        .values())
                .containsExactly(2L, 2L, 2L);
    }

    @Test
    void prefersAWorkerWithTheArtifactOnDisk() {
        pool.getCachingWorkers("critical.0").add("worker-7");
        startPool(10, createCritical(1, 1));

        assertThat(pool.listHolders("critical")).extracting(worker -> worker.id).containsExactly("worker-7");
    }

    @Test
    void replacesACriticalReplicaFromAPrefetchedArtifact() {
        startPool(40, createCritical(8, 8).setQuotaRate(100).setPrefetchDisabled(false));
        pool.advanceSeconds(10);
        Set<String> caching = Set.copyOf(pool.getCachingWorkers("critical.0"));
        assertThat(pool.prefetchCount).isEqualTo(4);
        assertThat(caching).hasSize(12);

        pool.listHolders("critical").subList(0, 2).forEach(SimulatedWorker::kill);
        pool.advanceSeconds(10);

        assertThat(pool.listHolders("critical")).hasSize(8).allMatch(worker -> caching.contains(worker.id));
        assertThat(pool.prefetchCount).isEqualTo(6);
    }

    @Test
    void doesNotRepeatAFailedPrefetchAtOnce() {
        startPool(4, createCritical(4, 4).setPrefetchDisabled(false));
        pool.unfetchingWorkers.add("worker-4");
        pool.addWorkers(1, SPEC);
        pool.advanceSeconds(60);

        assertThat(pool.prefetchCount).isEqualTo(1);
    }

    @Test
    void crashedReplicaIsReloadedAtOnce() {
        startPool(1, createCritical(1, 1));

        pool.listHolders("critical").getFirst().crashReplicas();

        assertThat(pool.advanceUntil(() -> pool.loadCount == 2)).isLessThan(0.2);
    }

    @ParameterizedTest
    @CsvSource({"1, 20", "1, 75", "2, 47", "8, 120", "8, 133"})
    void crashedReplicaReturnsToTheOnlyWorkerThatCanLoadIt(int faultyCount, int secondsBeforeCrash) {
        startPool(1, createCritical(1, 1), pool.createModel("other", Priority.STANDARD, 256, 20, 0, 1));
        for (int index = 0; index < faultyCount; index++) {
            pool.faultyWorkers.add("faulty-" + index);
            pool.startWorker("faulty-" + index, SPEC);
        }
        pool.updateModel("critical", model -> model.setStandbyReplicas(1));
        pool.advanceSeconds(secondsBeforeCrash);
        assertThat(pool.loadCount).isGreaterThan(2 + faultyCount);

        pool.listHolders("critical").getFirst().crashReplicas();
        pool.advanceUntil(() -> !pool.isReserveSatisfied("critical"));

        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied("critical")))
                .isLessThan(0.5 + 2 * pool.loadNanos / 1e9);
    }

    @Test
    void onlyReplicaOfAModelIsReplacedAsEarlyAsACriticalOne() {
        startPool(2, pool.createModel("single", Priority.STANDARD, 256, 20, 0, 1));

        pool.listHolders("single").getFirst().pause(10_000_000_000L);

        assertThat(pool.advanceUntil(() -> pool.loadCount == 2)).isLessThan(1.5);
    }

    @Test
    void shortPauseStartsNoLoad() {
        startPool(20, createCritical(8, 8), pool.createModel("shared", Priority.STANDARD, 256, 20, 4, 8));
        int loadCount = pool.loadCount;

        pool.listHolders("critical").subList(0, 2).forEach(worker -> worker.pause(1_000_000_000));
        pool.listHolders("shared").stream()
                .filter(worker -> worker.getSharedSlots() == 2)
                .limit(2)
                .forEach(worker -> worker.pause(2_000_000_000));
        pool.advanceSeconds(10);

        assertThat(pool.loadCount).isEqualTo(loadCount);
    }

    @Test
    void cancelsReplacementsWhenTheWorkerReturnsFirst() {
        startPool(6, createCritical(3, 3));
        SimulatedWorker paused = pool.listHolders("critical").getFirst();

        paused.pause(3_000_000_000L);
        pool.advanceSeconds(10);

        assertThat(pool.listReady("critical")).hasSize(3);
        assertThat(pool.listHolders("critical")).contains(paused);
    }

    @Test
    void demotesTheSurplusOfAWorkerThatReturnsLater() {
        startPool(6, createCritical(3, 3));
        SimulatedWorker paused = pool.listHolders("critical").getFirst();

        paused.pause(10_000_000_000L);
        pool.advanceSeconds(12);

        assertThat(pool.listReady("critical")).hasSize(4);
        assertThat(pool.listPinned("critical")).hasSize(3);
        assertThat(paused.getSharedSlots()).isEqualTo(2);
        assertThat(pool.evictionCount).isZero();
    }

    @Test
    void workerIsListedOnlyOnceItHasReported() {
        startPool(2, createCritical(1, 1));

        pool.planner.getWorkers().connectWorker("silent", SPEC);

        assertThat(pool.planner.createInspector().listWorkers())
                .extracting(ClusterInspector.WorkerView::id)
                .containsExactlyInAnyOrder("worker-0", "worker-1");
    }

    @Test
    void workersThatKeepJoiningDoNotDelayAnAcknowledgedReserve() {
        startPool(2, createCritical(0, 0));
        pool.replaceLeader(0.1);
        pool.scheduler.scheduleRepeating(350_000_000, () -> pool.addWorkers(1, SPEC));
        pool.updateModel("critical", model -> model.setReserveReplicas(2).setReserveSlots(2));

        assertThat(pool.advanceUntil(() -> pool.loadCount == 2)).isLessThan(3.7);
    }

    @Test
    void newLeaderMovesNothing() {
        LedgerPool ledger = new LedgerPool(1, 0.1, 6);
        ledger.smallModels.forEach(model -> model.setStandbyReplicas(15));
        SimulatedPool busy = ledger.start(3000, 1.1);
        busy.waitUntilSettled();
        int changeCount = busy.loadCount + busy.evictionCount;

        busy.replaceLeader(3);
        busy.advanceSeconds(5);
        assertThat(busy.planner.isDiscovering()).isFalse();
        busy.advanceSeconds(20);

        assertThat(busy.loadCount + busy.evictionCount).isEqualTo(changeCount);
    }

    @Test
    void newLeaderReplacesNothingWhileManyKnownWorkersAreJoining() {
        startPool(200, createCritical(80, 80));
        int loadCount = pool.loadCount;

        pool.replaceLeader(10);
        pool.advanceSeconds(7);

        assertThat(pool.loadCount).isEqualTo(loadCount);
    }

    @Test
    void acknowledgedChangeDoesNotWaitForManyJoiningWorkers() {
        startPool(200, createCritical(80, 80));
        int loadCount = pool.loadCount;

        pool.replaceLeader(10);
        pool.advanceSeconds(1);
        pool.addModels(createCritical(90, 90));
        pool.advanceSeconds(3);

        assertThat(pool.loadCount).isGreaterThan(loadCount);
    }

    @Test
    void newLeaderDoesNotWaitForDeadWorkers() {
        startPool(200, createCritical(80, 80));
        int loadCount = pool.loadCount;

        pool.replaceLeader(1);
        pool.listHolders("critical").subList(0, 60).forEach(SimulatedWorker::kill);
        pool.advanceSeconds(3.7);

        assertThat(pool.loadCount).isEqualTo(loadCount + 60);
    }

    @Test
    void criticalReserveComesFirstWhenSlotsAreShort() {
        startPool(3, createCritical(2, 2), pool.createModel("shared", Priority.STANDARD, 256, 20, 4, 3));

        pool.listHolders("critical").getFirst().kill();
        pool.waitUntilSettled();

        assertThat(pool.isReserveSatisfied("critical")).isTrue();
        assertThat(pool.sumReservedSlots("shared")).isEqualTo(2);
    }

    @Test
    void movesScatteredPinnedReplicasToFreeCapacityForALargeOne() {
        startPool(
                6,
                IntStream.range(0, 6)
                        .mapToObj(index -> pool.createModel("small-" + index, Priority.STANDARD, 512, 20, 0.2, 1))
                        .toArray(ModelPolicy.Builder[]::new));

        pool.addModels(pool.createModel("large", Priority.BULK, 3000, 100, 2, 2));

        assertThat(pool.advanceUntil(() -> {
                    assertThat(IntStream.range(0, 6)).allMatch(index -> pool.isReserveSatisfied("small-" + index));
                    return pool.isReserveSatisfied("large");
                }))
                .isLessThan(15);
    }

    @Test
    void reducedReserveIsDemotedAndAChangeOfPriorityConvertsIt() {
        startPool(6, createCritical(4, 4));

        pool.updateModel("critical", model -> model.setReserveReplicas(2).setReserveSlots(1));
        pool.waitUntilSettled();
        assertThat(pool.listPinned("critical"))
                .extracting(ReplicaStatus::getExclusiveSlots)
                .containsExactlyInAnyOrder(0, 1);

        pool.updateModel("critical", model -> model.setPriority(Priority.STANDARD));
        pool.waitUntilSettled();
        assertThat(pool.listPinned("critical"))
                .extracting(ReplicaStatus::getReservedShare)
                .containsExactly(0.5, 0.5);
        assertThat(pool.evictionCount).isZero();
    }

    @Test
    void cordonedAndTerminatingWorkersAreEmptiedAfterTheirReplacementsAreReady() {
        startPool(6, createCritical(2, 2), pool.createModel("on-demand", Priority.STANDARD, 256, 20, 0, 0));
        pool.ratesByModel.put("on-demand", 10.0);
        pool.advanceSeconds(5);
        SimulatedWorker cordoned = pool.listHolders("critical").getFirst();
        SimulatedWorker terminating = pool.listHolders("on-demand").getFirst();

        pool.updatePolicy(policy -> policy.addCordonedWorkers(cordoned.id));
        terminating.core.startTermination();

        assertThat(pool.advanceUntil(() -> {
                    assertThat(pool.isReserveSatisfied("critical")).isTrue();
                    assertThat(pool.listReady("on-demand")).isNotEmpty();
                    return cordoned.core.isEmpty() && terminating.core.isEmpty();
                }))
                .isLessThan(5);
        terminating.kill();
        pool.advanceSeconds(5);
        assertThat(pool.listEvents())
                .map(PlacementEvent::cause)
                .contains("left")
                .doesNotContain("lost");
    }

    @Test
    void drainCheckNamesTheReserveThatWouldBreak() {
        startPool(4, createCritical(3, 3));
        List<String> holders =
                pool.listHolders("critical").stream().map(worker -> worker.id).toList();
        ClusterInspector inspector = pool.planner.createInspector();

        assertThat(inspector.findBrokenReserve(Set.of(holders.get(0)))).isNull();
        assertThat(inspector.findBrokenReserve(Set.of(holders.get(0), holders.get(1))))
                .isEqualTo("models[critical].reserve.replicas is 3, but the other live workers can hold only 2");
    }

    @Test
    void workersThatCannotFetchDoNotSlowTheLoadsOfOthers() {
        startPool(4, createCritical(4, 4));
        IntStream.range(4, 8).forEach(index -> pool.unfetchingWorkers.add("worker-" + index));
        pool.addWorkers(4, SPEC);
        pool.updateModel("critical", model -> model.setReserveReplicas(8).setReserveSlots(8));
        pool.advanceUntil(() -> pool.describeModel("critical").lastFailure() != null);
        pool.advanceSeconds(0.3);

        pool.addWorkers(4, SPEC);

        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied("critical"))).isLessThan(5);
    }

    @Test
    void failingLoadsBackOffAndRecover() {
        pool.unloadableDigests.add("critical.0");
        pool.loadNanos = 10_000_000;
        pool.addWorkers(20, SPEC);
        pool.addModels(createCritical(10, 10));

        pool.advanceSeconds(60);
        assertThat(pool.loadCount).isBetween(12, 22);
        assertThat(pool.describeModel("critical").limit()).isEqualTo("load_failures");
        assertThat(pool.planner.isSettled()).isFalse();

        pool.unloadableDigests.clear();
        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied("critical"))).isLessThan(20);
    }
}
