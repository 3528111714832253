package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes, drains, faults and rollouts that overlap take none of the capacity that another has booked. */
class PendingStepsTest {
    private static final List<String> SMALL_MODELS = List.of("small-0", "small-1", "small-2");

    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name, Priority priority, double slots, int replicas) {
        return pool.createModel(name, priority, 100, 20, slots, replicas);
    }

    private void addGroup(int workerCount, WorkerSpec spec, ModelPolicy.Builder... models) {
        pool.addWorkers(workerCount, spec);
        pool.advanceSeconds(0.2);
        pool.addModels(models);
        pool.waitUntilSettled();
    }

    private void addAdmittedModel(ModelPolicy.Builder model) {
        List<ModelPolicy> models = new ArrayList<>(pool.policy.listModels());
        models.add(model.build());
        assertThat(pool.planner.createInspector().findUnplaceableReserve(models))
                .isNull();
        pool.addModels(model);
    }

    private void waitKeepingReserves(List<String> names, BooleanSupplier condition) {
        assertThat(pool.advanceUntil(() -> {
                    assertThat(names).as(pool::formatLayout).allMatch(pool::isReserveSatisfied);
                    return condition.getAsBoolean();
                }))
                .as(pool.formatLayout())
                .isFinite();
    }

    private void assertNoFurtherEvents() {
        long sequence = pool.planner.getEvents().getLastSequence();
        pool.advanceSeconds(25);
        assertThat(pool.listEvents().stream().skip(sequence).limit(6)).isEmpty();
    }

    private List<Integer> sumExclusiveSlotsByZone(String name) {
        return List.copyOf(pool.listHolders(name).stream()
                .collect(Collectors.groupingBy(
                        worker -> worker.spec.getZone(),
                        Collectors.summingInt(
                                worker -> worker.listReady(name).getFirst().getExclusiveSlots())))
                .values());
    }

    /** The reserves need 2.5 slots, so a drain fits with four workers and not with three. */
    @ParameterizedTest
    @CsvSource({"3, 0", "3, 1", "3, 2", "4, 0", "4, 1", "4, 2", "4, 3"})
    void drainDuringAMoveIsRefusedOrKeepsEveryReserve(int workerCount, int drainedIndex) {
        SMALL_MODELS.forEach(name ->
                addGroup(1, SimulatedPool.createSpec(1, 1000, 3), createModel(name, Priority.STANDARD, 0.5, 1)));
        addGroup(workerCount - 3, SimulatedPool.createSpec(1, 100, 3));
        addAdmittedModel(pool.createModel("critical", Priority.CRITICAL, 200, 20, 1, 1));
        pool.advanceSeconds(0.5);
        String drainedId = "worker-" + drainedIndex;

        String refusal = pool.planner.createInspector().findBrokenReserve(Set.of(drainedId));
        if (refusal == null) {
            pool.updatePolicy(policy -> policy.addCordonedWorkers(drainedId));
        }

        waitKeepingReserves(
                SMALL_MODELS,
                () -> pool.isReserveSatisfied("critical")
                        && (refusal != null || pool.planner.createInspector().isVacated(drainedId)));
        assertThat(refusal == null).isEqualTo(workerCount == 4);
    }

    /** The critical reserve needs both slots of the first worker, whose replica fits only on the second. */
    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.125, 0.2})
    void moveThatWaitsForTheLoadBudgetKeepsItsDestination(double changeDelaySeconds) {
        WorkerSpec machine = WorkerSpec.newBuilder()
                .setMachineId("shared")
                .setMachineCpuCount(1)
                .build();
        addGroup(
                1,
                machine.toBuilder()
                        .mergeFrom(SimulatedPool.createSpec(2, 1000, 1))
                        .build(),
                createModel("standard", Priority.STANDARD, 1, 1));

        addGroup(
                2,
                machine.toBuilder()
                        .mergeFrom(SimulatedPool.createSpec(1, 50, 1))
                        .build());
        pool.startRate = 0.5;
        pool.addModels(pool.createModel("starting", Priority.STANDARD, 50, 20, 0, 2));
        pool.advanceSeconds(0.1);
        pool.addWorkers(
                1,
                machine.toBuilder()
                        .mergeFrom(SimulatedPool.createSpec(1, 1000, 1))
                        .build());
        pool.advanceSeconds(changeDelaySeconds);

        addAdmittedModel(createModel("critical", Priority.CRITICAL, 2, 1).setMaxReplicas(1));

        waitKeepingReserves(List.of("standard"), () -> pool.isReserveSatisfied("critical"));
        assertThat(pool.listEvents())
                .filteredOn(event -> event.kind() == PlacementEvent.Kind.LOAD
                        && event.model().equals("critical"))
                .hasSize(1);
    }

    /** The origin of {@link System#nanoTime} is arbitrary. */
    @Test
    void leaderWhoseClockIsNegativeMovesReplicas() {
        pool.leaderOffsetNanos = -1_000_000_000_000_000L;
        pool.replaceLeader(0.1);
        addGroup(1, SimulatedPool.createSpec(2, 1000, 1), createModel("small", Priority.STANDARD, 0, 1));
        addGroup(1, SimulatedPool.createSpec(2, 100, 1));

        addAdmittedModel(pool.createModel("large", Priority.STANDARD, 1000, 20, 0, 1));

        waitKeepingReserves(List.of("small"), () -> pool.isReserveSatisfied("large"));
    }

    @Test
    void criticalReserveGetsItsSlotsAlthoughOneOfItsReplicasFitsNowhere() {
        addGroup(
                3,
                SimulatedPool.createSpec(4, 1000, 3),
                createModel("critical", Priority.CRITICAL, 6, 3),
                createModel("bulk", Priority.BULK, 6, 3));

        pool.listHolders("critical").getFirst().kill();
        pool.advanceSeconds(1);

        assertThat(pool.sumReservedSlots("critical")).isEqualTo(6);
        assertThat(pool.sumReservedSlots("bulk")).isEqualTo(2);
        pool.waitUntilSettled();
        assertNoFurtherEvents();
    }

    /** Only the workers of zone a have the memory for the new version. */
    @Test
    void rolloutThatIsBlockedInOneZoneComesToRest() {
        addGroup(
                3, SimulatedPool.createSpec(2, 1000, 2).toBuilder().setZone("a").build());
        addGroup(
                2,
                SimulatedPool.createSpec(2, 150, 2).toBuilder().setZone("b").build(),
                createModel("model", Priority.STANDARD, 2, 4));
        pool.ratesByModel.put("model", 20.0);

        pool.updateModel("model", model -> model.setMemoryBytes(400 << 20));
        pool.advanceSeconds(60);

        assertThat(pool.describeModel("model").rollout().blocked()).isTrue();
        assertNoFurtherEvents();
    }

    /** The one worker with the memory for the new version has too few slots to replace the outdated replica. */
    @Test
    void successorThatCannotTakeAllSlotsStaysPinned() {
        addGroup(1, SimulatedPool.createSpec(3, 150, 2), createModel("model", Priority.STANDARD, 3, 1));
        addGroup(1, SimulatedPool.createSpec(2, 1000, 2));
        pool.ratesByModel.put("model", 20.0);

        pool.updateModel("model", model -> model.setMemoryBytes(400 << 20));
        pool.advanceSeconds(60);

        assertThat(pool.isReserveSatisfied("model")).isTrue();
        assertNoFurtherEvents();
    }

    @Test
    void criticalReplacementDoesNotWaitForTheBookedLoadsOfAnotherReserve() {
        WorkerSpec spec = SimulatedPool.createSpec(2, 1000, 1).toBuilder()
                .setMachineId("shared")
                .setMachineCpuCount(1)
                .build();
        addGroup(12, spec, createModel("critical", Priority.CRITICAL, 2, 2));
        pool.startRate = 4;
        pool.addModels(createModel("bulk", Priority.BULK, 0, 10));
        pool.advanceSeconds(0.1);

        pool.listHolders("critical").getFirst().kill();
        pool.advanceSeconds(0.2);

        assertThat(pool.describeModel("critical").replicas().loading()).isEqualTo(1);
        assertThat(pool.listEvents()).noneMatch(event -> event.kind() == PlacementEvent.Kind.UNPIN);
    }

    /** The other reserves lose replicas too, so a move into the remaining capacity would gain them nothing. */
    @Test
    void criticalReserveIsRestoredWithinOneLoadWhenAFullPoolLosesAZone() {
        for (String zone : List.of("a", "b", "c")) {
            pool.addWorkers(
                    20,
                    SimulatedPool.createSpec(2, 1000, 3).toBuilder()
                            .setZone(zone)
                            .build());
        }
        pool.advanceSeconds(1);
        pool.addModels(Stream.concat(
                        Stream.of(createModel("critical", Priority.CRITICAL, 24, 24)),
                        IntStream.range(0, 20).mapToObj(index -> createModel("other-" + index, Priority.BULK, 3.5, 7)))
                .toArray(ModelPolicy.Builder[]::new));
        pool.waitUntilSettled();

        List.copyOf(pool.workersById.values()).subList(0, 20).forEach(SimulatedWorker::kill);

        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied("critical"))).isLessThan(3.5);
    }

    /** The worker restarts while its replica's replacement loads, so the reserve is restored twice. */
    @ParameterizedTest
    @ValueSource(doubles = {0.05, 0.3, 1, 2.9, 3.2})
    void restartOfATerminatingWorkerDuringADrainUnpinsNoSurvivingReplica(double restartSeconds) {
        addGroup(
                4,
                SimulatedPool.createSpec(2, 300, 2),
                createModel("small", Priority.STANDARD, 0.5, 2),
                pool.createModel("large", Priority.STANDARD, 300, 20, 1, 1));
        SimulatedWorker terminating = pool.listHolders("small").getFirst();
        String drainedId = pool.listHolders("large").getFirst().id;

        pool.updatePolicy(policy -> policy.addCordonedWorkers(drainedId));
        terminating.core.startTermination();
        pool.advanceSeconds(restartSeconds);
        pool.restartWorker(terminating, 0.1);

        int highestCount = 1;
        for (int step = 0; step < 400; step++) {
            int count = Math.min(2, pool.listPinned("small").size());
            assertThat(count).as(pool.formatLayout()).isGreaterThanOrEqualTo(highestCount);
            highestCount = count;
            pool.advanceSeconds(0.05);
        }
        assertThat(List.of("small", "large")).allMatch(pool::isReserveSatisfied);
        assertThat(pool.planner.createInspector().isVacated(drainedId)).isTrue();
    }

    @Test
    void exclusiveSlotsAreSpreadOverTheZones() {
        for (String zone : List.of("a", "b", "c")) {
            addGroup(
                    4,
                    SimulatedPool.createSpec(8, 1000, 3).toBuilder()
                            .setZone(zone)
                            .build());
        }
        addGroup(0, WorkerSpec.getDefaultInstance(), createModel("critical", Priority.CRITICAL, 24, 4));

        assertThat(sumExclusiveSlotsByZone("critical")).containsExactly(8, 8, 8);
        assertThat(pool.listReady("critical"))
                .extracting(ReplicaStatus::getReplicaClass)
                .containsOnly(ReplicaClass.PINNED)
                .hasSize(4);
        assertNoFurtherEvents();
    }

    @Test
    void reserveIsSpreadAgainWhenALostZoneReturns() {
        for (String zone : List.of("a", "b", "c")) {
            addGroup(
                    6,
                    SimulatedPool.createSpec(4, 1000, 3).toBuilder()
                            .setZone(zone)
                            .build());
        }
        addGroup(0, WorkerSpec.getDefaultInstance(), createModel("critical", Priority.CRITICAL, 15, 9));

        List.copyOf(pool.workersById.values()).subList(0, 6).forEach(worker -> pool.restartWorker(worker, 10));
        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied("critical"))).isLessThan(3.5);
        pool.advanceSeconds(7);
        waitKeepingReserves(List.of("critical"), () -> pool.planner.isSettled());

        assertThat(sumExclusiveSlotsByZone("critical")).containsExactly(5, 5, 5);
        assertNoFurtherEvents();
    }
}
