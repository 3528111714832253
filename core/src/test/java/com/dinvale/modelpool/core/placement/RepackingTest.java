package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reserves in pools where pinned replicas or their slots must move. */
class RepackingTest {
    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name, long mebibytes, double slots, int replicas) {
        Priority priority =
                name.equals("critical") ? Priority.CRITICAL : name.equals("bulk") ? Priority.BULK : Priority.STANDARD;
        return pool.createModel(name, priority, mebibytes, 20, slots, replicas);
    }

    private void addGroup(int workerCount, WorkerSpec spec, ModelPolicy.Builder... models) {
        pool.addWorkers(workerCount, spec);
        pool.advanceSeconds(0.2);
        pool.addModels(models);
        pool.waitUntilSettled();
    }

    private List<SimulatedWorker> listPinnedHolders(String name) {
        return pool.listHolders(name).stream()
                .filter(worker -> worker.listReady(name).getFirst().getReplicaClass() == ReplicaClass.PINNED)
                .toList();
    }

    private @Nullable String checkDrain(String model) {
        return pool.planner
                .createInspector()
                .findBrokenReserve(Set.of(listPinnedHolders(model).getFirst().id));
    }

    private void waitKeepingReserves(BooleanSupplier condition, String... names) {
        assertThat(pool.advanceUntil(() -> {
                    assertThat(names)
                            .allMatch(pool::isReserveSatisfied)
                            .allMatch(name -> name.equals("critical") || pool.countReachableSlots(name) > 0);
                    return condition.getAsBoolean();
                }))
                .as(pool.formatLayout())
                .isLessThan(15);
    }

    @Test
    void criticalReservePreemptsTheLowestPriorityAndNoMore() {
        addGroup(
                6,
                SimulatedPool.createSpec(2, 1000, 1),
                createModel("critical", 100, 2, 2),
                createModel("standard", 100, 1, 2),
                createModel("bulk", 100, 1, 2));
        SimulatedWorker killed = listPinnedHolders("critical").getFirst();
        killed.kill();
        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied("critical"))).isLessThan(3.6);
        assertThat(pool.listPinned("standard")).hasSize(2);
        assertThat(pool.listPinned("bulk")).hasSize(1);
        pool.startWorker(killed.id, killed.spec);
        waitKeepingReserves(() -> pool.isReserveSatisfied("bulk"), "critical", "standard");
    }

    @Test
    void neitherAPauseNorACordonPreempts() {
        addGroup(
                2,
                SimulatedPool.createSpec(2, 1000, 1),
                createModel("critical", 100, 1, 1),
                createModel("bulk", 100, 1, 1));
        SimulatedWorker worker = listPinnedHolders("critical").getFirst();
        worker.pause(2_000_000_000L);
        pool.advanceSeconds(5);
        pool.updatePolicy(policy -> policy.addCordonedWorkers(worker.id));
        pool.advanceSeconds(10);
        assertThat(pool.listEvents()).noneMatch(event -> event.kind() == PlacementEvent.Kind.UNPIN);
    }

    @Test
    void criticalReserveDoesNotWaitForAMoveThatCannotLoad() {
        addGroup(
                2,
                SimulatedPool.createSpec(2, 1000, 1),
                createModel("critical", 1000, 1, 1),
                createModel("bulk", 100, 1, 1));
        addGroup(1, SimulatedPool.createSpec(2, 100, 1));
        pool.unloadableDigests.add("bulk.0");
        listPinnedHolders("critical").getFirst().kill();
        waitKeepingReserves(() -> pool.isReserveSatisfied("critical"));
    }

    @ParameterizedTest
    @CsvSource({"standard, 4, 1, 1", "critical, 4, 4, 2", "standard, 400, 40, 40"})
    void loweredReplicaCountIsReleased(String name, int replicas, double slots, int loweredReplicas) {
        addGroup(replicas, SimulatedPool.createSpec(2, 1000, 1), createModel(name, 100, slots, replicas));
        pool.updateModel(name, model -> model.setReserveReplicas(loweredReplicas));
        waitKeepingReserves(() -> pool.planner.isSettled(), name);
        assertThat(pool.listPinned(name)).hasSize(loweredReplicas);
    }

    private void startHalfSlotPool(long workerMebibytes) {
        addGroup(
                3,
                SimulatedPool.createSpec(1, workerMebibytes, 3),
                createModel("critical", 32, 1, 1),
                createModel("left", 100, 0.5, 1),
                createModel("right", 100, 0.5, 1));
    }

    @Test
    void drainIsRefusedIfOnlyFractionsOfSlotsAreLeft() {
        startHalfSlotPool(150);
        assertThat(checkDrain("critical")).contains("models[critical].reserve.slots");
    }

    @Test
    void drainMovesAnotherShareBeforeItTakesTheSlot() {
        startHalfSlotPool(1000);
        assertThat(checkDrain("critical")).isNull();
        SimulatedWorker worker = listPinnedHolders("critical").getFirst();
        pool.updatePolicy(policy -> policy.addCordonedWorkers(worker.id));
        waitKeepingReserves(worker.core::isEmpty, "critical", "left", "right");
    }

    @Test
    void drainIsRefusedIfTheFreeSlotsAreWhereNoMemoryIs() {
        addGroup(
                3,
                SimulatedPool.createSpec(2, 200, 3),
                createModel("wide", 150, 2, 1),
                createModel("large", 180, 0, 1),
                createModel("small", 40, 1, 1));
        assertThat(checkDrain("wide")).contains("models[wide].reserve.slots");
    }

    @Test
    void drainCheckCountsAReplicaAndItsSuccessorOnOneWorkerOnce() {
        addGroup(3, SimulatedPool.createSpec(2, 1000, 3), createModel("standard", 100, 0, 3));
        pool.startRollout("standard", "standard.1");
        waitKeepingReserves(() -> {
            assertThat(pool.workersById.keySet())
                    .allMatch(id -> pool.planner.createInspector().findBrokenReserve(Set.of(id)) != null);
            return pool.countReady("standard", "standard.1") == 3;
        });
    }

    @Test
    void drainOfAFullPoolEvictsABusyModelWithoutAReserve() {
        addGroup(
                2,
                SimulatedPool.createSpec(2, 1000, 1),
                createModel("critical", 100, 1, 1),
                createModel("busy", 100, 0, 0));
        pool.ratesByModel.put("busy", 10.0);
        pool.advanceSeconds(5);
        SimulatedWorker worker = pool.listHolders("busy").getFirst();
        pool.updatePolicy(policy -> policy.addCordonedWorkers(worker.id));
        waitKeepingReserves(worker.core::isEmpty, "critical");
    }

    @Test
    void shortPauseTakesNoSlotOfAnotherReserve() {
        addGroup(
                2,
                SimulatedPool.createSpec(2, 1000, 3),
                createModel("critical", 100, 1, 1).setStandbyReplicas(1),
                createModel("wide", 100, 2, 1).setMaxReplicas(1));
        addGroup(1, SimulatedPool.createSpec(2, 1000, 3));
        listPinnedHolders("critical").getFirst().pause(1_000_000_000);
        pool.advanceSeconds(0.9);
        waitKeepingReserves(() -> pool.planner.isSettled(), "wide");
        assertThat(pool.listPinned("critical"))
                .extracting(ReplicaStatus::getExclusiveSlots)
                .containsExactly(1);
    }

    @ParameterizedTest
    @CsvSource({"critical, 100, 1", "critical, 101, 2", "standard, 100, 1"})
    void replicasOfAnySizeMoveForAReserveThatFits(String name, long mebibytes, double slots) {
        addGroup(
                2,
                SimulatedPool.createSpec(2, 1000, 2),
                createModel("left", 100, 0.5, 2),
                createModel("right", 100, 0.5, 2));
        addGroup(1, SimulatedPool.createSpec(2, 1000, 2));
        pool.addModels(createModel(name, mebibytes, slots, 2));
        waitKeepingReserves(() -> pool.planner.isSettled(), "left", "right");
        assertThat(pool.isReserveSatisfied(name)).isTrue();
    }

    @Test
    void criticalReserveTakesALastSharedSlotOnlyAfterThePinnedReplicaHasMoved() {
        addGroup(1, SimulatedPool.createSpec(2, 1000, 2), createModel("standard", 100, 0, 1));
        addGroup(1, SimulatedPool.createSpec(2, 100, 2));
        pool.addModels(createModel("critical", 500, 2, 1));
        waitKeepingReserves(() -> pool.isReserveSatisfied("critical"), "standard");
    }

    @Test
    void readyReplicaKeepsSlotsWhenItsModelBecomesCritical() {
        addGroup(2, SimulatedPool.createSpec(2, 1000, 2), createModel("standard", 100, 1, 1));
        pool.updateModel(
                "standard",
                model -> model.setPriority(Priority.CRITICAL).setReserveSlots(2).setReserveReplicas(2));
        pool.advanceSeconds(0.5);
        assertThat(pool.listPinned("standard"))
                .extracting(ReplicaStatus::getExclusiveSlots)
                .containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {2, 20})
    void reserveReturnsToAZoneThatWasPaused(long seconds) {
        WorkerSpec spec = SimulatedPool.createSpec(2, 1000, 3);
        addGroup(2, spec.toBuilder().setZone("a").build());
        addGroup(
                2,
                spec.toBuilder().setZone("b").build(),
                createModel("critical", 100, 2, 2).setStandbyReplicas(2));
        pool.workersById.values().stream().skip(2).forEach(worker -> worker.pause(seconds * 1_000_000_000));
        pool.advanceSeconds(seconds + 0.1);
        waitKeepingReserves(() -> pool.planner.isSettled(), "critical");
        assertThat(listPinnedHolders("critical"))
                .extracting(worker -> worker.spec.getZone())
                .containsExactlyInAnyOrder("a", "b");
    }

    @Test
    void changeIsRefusedIfOnlyItsTotalsFit() {
        addGroup(2, SimulatedPool.createSpec(2, 1000, 3), createModel("bulk", 600, 0, 2));
        ModelPolicy bulk = pool.policy.toPolicy().getModels(0);
        ModelPolicy critical = createModel("critical", 600, 1, 1).build();
        ClusterInspector inspector = pool.planner.createInspector();
        assertThat(inspector.findUnplaceableReserve(List.of(bulk, critical)))
                .contains("models[critical].reserve.replicas is 1");
        assertThat(inspector.findUnplaceableReserve(
                        List.of(bulk.toBuilder().setReserveReplicas(1).build(), critical)))
                .isNull();
        assertThat(inspector.findUnplaceableReserve(
                        List.of(bulk.toBuilder().setMemoryBytes(400 << 20).build(), critical)))
                .as("memory that a rollout has yet to free")
                .contains("models[critical].reserve.replicas is 1");
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void recentCrashChangesNoVerdictOnARaisedReserve(int replicaCount, boolean accepted) {
        addGroup(
                3,
                SimulatedPool.createSpec(2, 1000, 3),
                createModel("critical", 600, 1, 1),
                createModel("bulk", 600, 1, 1));
        for (int count = 0; count < 2; count++) {
            pool.waitUntilSettled();
            listPinnedHolders("critical").getFirst().crashReplicas();
            pool.advanceSeconds(0.1);
        }
        List<ModelPolicy> models = pool.policy.listModels();

        String refusal = pool.planner
                .createInspector()
                .findUnplaceableReserve(List.of(
                        models.getFirst().toBuilder()
                                .setReserveReplicas(replicaCount)
                                .build(),
                        models.getLast()));

        assertThat(refusal == null).isEqualTo(accepted);
    }

    @ParameterizedTest
    @ValueSource(longs = {4, 60})
    void pausedWorkerIsVacatedOnlyOnceItsReplacementIsReady(long seconds) {
        addGroup(2, SimulatedPool.createSpec(2, 1000, 3), createModel("critical", 100, 1, 1));
        pool.loadNanos = 10_000_000_000L;
        SimulatedWorker worker = listPinnedHolders("critical").getFirst();
        pool.updatePolicy(policy -> policy.addCordonedWorkers(worker.id));
        worker.pause(seconds * 1_000_000_000);
        assertThat(pool.advanceUntil(() -> pool.planner.createInspector().isVacated(worker.id)))
                .isBetween(10.0, 12.0);
    }

    @Test
    void modelWhoseLoadsFailBlocksNoChangeOfAnother() {
        addGroup(3, SimulatedPool.createSpec(2, 1000, 3));
        pool.unloadableDigests.add("bulk.0");
        ModelPolicy.Builder failing = createModel("bulk", 100, 1, 1);
        pool.addModels(failing);

        for (int step = 0; step < 30; step++) {
            pool.advanceSeconds(1);
            assertThat(pool.planner
                            .createInspector()
                            .findUnplaceableReserve(List.of(
                                    failing.build(),
                                    createModel("critical", 100, 1, 1).build())))
                    .isNull();
        }
    }

    /** Each model is on a worker one size too large, and the new one needs the largest. */
    private boolean placeReserveAfterChain(int moveCount) {
        for (int size = 1; size <= moveCount; size++) {
            addGroup(
                    1,
                    SimulatedPool.createSpec(2, 100L * (size + 1), 1),
                    createModel("model-" + size, 100L * size, 0, 1));
        }
        addGroup(1, SimulatedPool.createSpec(2, 100, 1), createModel("largest", 100L * (moveCount + 1), 0, 1));
        return Double.isFinite(pool.advanceUntil(() -> pool.isReserveSatisfied("largest")));
    }

    @Test
    void reserveIsPlacedAfterAChainOfSixMoves() {
        assertThat(placeReserveAfterChain(6)).isTrue();
    }

    @Test
    void reserveIsPlacedAfterAChainOfTwelveMoves() {
        assertThat(placeReserveAfterChain(12)).as("the reserve is satisfied").isTrue();
    }

    /** The other model is a standby replica, which is evicted, or a pinned one, which is preempted by a critical reserve. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void criticalReserveGetsCapacityInASmallCache(int otherReserveReplicas) {
        WorkerSpec spec = SimulatedPool.createSpec(2, 1000, 3).toBuilder()
                .setMaxArtifactBytes(200 << 20)
                .build();
        addGroup(1, spec, createModel("critical", 80, 1, 1));
        addGroup(1, spec, createModel("bulk", 140, 0, otherReserveReplicas).setStandbyReplicas(1));

        listPinnedHolders("critical").getFirst().kill();
        pool.advanceSeconds(5);

        assertThat(pool.listReady("bulk")).isEmpty();
        assertThat(pool.isReserveSatisfied("critical")).isTrue();
    }
}
