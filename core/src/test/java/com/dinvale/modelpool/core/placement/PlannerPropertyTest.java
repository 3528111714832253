package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random pools under random faults and changes. {@link SimulatedWorker} fails the run if a pinned replica is displaced.
 * The system property {@code placement.seeds} raises the number of runs.
 */
class PlannerPropertyTest {
    private static final List<Priority> PRIORITIES = List.of(Priority.CRITICAL, Priority.STANDARD, Priority.BULK);

    static LongStream listSeeds() {
        return LongStream.concat(LongStream.of(437, 534), LongStream.range(0, Long.getLong("placement.seeds", 100)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void convergesToSatisfiedReservesAndThenChangesNothing(long seed) {
        SimulatedPool pool = new SimulatedPool(seed * 7919 + 1);
        Random random = pool.random;
        int workerCount = random.nextInt(4, 25);
        int slotCount = random.nextInt(2, 5);
        pool.addWorkers(workerCount, SimulatedPool.createSpec(slotCount, 3072, random.nextInt(3, 5)));
        List<String> names = addModels(pool, workerCount, slotCount);

        for (int step = 0; step < 25; step++) {
            pool.advanceSeconds(random.nextDouble(4));
            applyRandomChange(pool, names.get(random.nextInt(names.size())), step);
        }
        pool.updatePolicy(policy -> policy.clearCordonedWorkers());
        pool.ratesByModel.clear();
        pool.advanceSeconds(60);
        pool.waitUntilSettled();

        for (ModelPolicy model : pool.policy.listModels()) {
            String name = model.getName();
            ModelView view = pool.describeModel(name);
            assertThat(pool.isReserveSatisfied(name))
                    .as("seed %d: %s in %s", seed, name, pool.formatLayout())
                    .isTrue();
            assertThat(pool.sumReservedSlots(name))
                    .as("seed %d: %s", seed, view)
                    .isLessThan(Math.ceil(model.getReserveSlots()) + 1e-5);
            assertThat(view.replicas().ready())
                    .as("seed %d: %s", seed, view)
                    .isEqualTo(pool.listReady(name).size());
            if (view.rollout().blocked()) {
                assertThat(pool.workersById.values())
                        .as("seed %d: workers with room for the blocked %s in %s", seed, model, pool.formatLayout())
                        .filteredOn(worker -> canLoadSuccessor(pool, worker, model))
                        .extracting(worker -> worker.id)
                        .isEmpty();
            } else {
                assertThat(pool.listReady(name))
                        .as("seed %d: %s", seed, view)
                        .allMatch(replica -> replica.getDigest().equals(model.getActiveDigest()));
            }
        }
        long eventCount = pool.planner.getEvents().getLastSequence();
        pool.advanceSeconds(20);
        assertThat(pool.listEvents().stream().skip(eventCount).limit(6))
                .as("seed %d", seed)
                .isEmpty();
        assertThat(pool.rejections)
                .as("seed %d", seed)
                .allMatch(message -> message.contains("terminating") || message.contains("approve"));
    }

    /** Returns whether the active digest fits beside the worker's pinned replicas, with the slots of a replica that it replaces. */
    private static boolean canLoadSuccessor(SimulatedPool pool, SimulatedWorker worker, ModelPolicy model) {
        List<ReplicaStatus> pinned = worker.core.listReplicas().stream()
                .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                .toList();
        ToDoubleFunction<ReplicaStatus> slots = replica -> replica.getExclusiveSlots() + replica.getReservedShare();
        double requiredSlots = pool.listPinned(model.getName()).stream()
                .filter(replica -> !replica.getDigest().equals(model.getActiveDigest()))
                .mapToDouble(slots)
                .min()
                .orElse(0);
        double freeSlots =
                worker.spec.getSlotCount() - pinned.stream().mapToDouble(slots).sum();
        if (model.getPriority() == Priority.CRITICAL
                && pinned.stream().anyMatch(replica -> replica.getExclusiveSlots() == 0)) {
            freeSlots = Math.min(freeSlots, worker.getSharedSlots() - 1);
        }
        return pinned.size() < worker.spec.getMaxModels()
                && pinned.stream().mapToLong(ReplicaStatus::getMemoryBytes).sum() + model.getMemoryBytes()
                        <= worker.spec.getMemoryBytes()
                && pinned.stream().noneMatch(replica -> replica.getDigest().equals(model.getActiveDigest()))
                && (pinned.stream().anyMatch(replica -> replica.getModel().equals(model.getName()))
                        || (worker.getSharedSlots() > 0 && freeSlots >= requiredSlots));
    }

    /** The reserves take at most about half of the slots, replica limits and memory. */
    private static List<String> addModels(SimulatedPool pool, int workerCount, int slotCount) {
        Random random = pool.random;
        List<ModelPolicy.Builder> models = new ArrayList<>();
        int modelCount = random.nextInt(2, 9);
        int remainingReplicas = workerCount * 5 / 4;
        double remainingSlots = workerCount * slotCount / 2.0;
        for (int index = 0; index < modelCount; index++) {
            int replicas = random.nextInt(Math.min(remainingReplicas, workerCount / 2) + 1);
            double slots = Math.min(Math.floor(remainingSlots), replicas * random.nextDouble(1.5));
            remainingReplicas -= replicas;
            remainingSlots -= Math.ceil(slots);
            long mebibytes = index == 0 ? random.nextInt(1024, 2900) : 128L << random.nextInt(3);
            ModelPolicy.Builder model = pool.createModel(
                            "model-" + index,
                            PRIORITIES.get(random.nextInt(3)),
                            mebibytes,
                            random.nextInt(10, 200),
                            slots,
                            replicas)
                    .setQuotaRate(random.nextInt(10, 1000));
            models.add(
                    random.nextBoolean() ? model.clearStandbyReplicas() : model.setStandbyReplicas(random.nextInt(4)));
        }
        pool.addModels(models.toArray(ModelPolicy.Builder[]::new));
        return models.stream().map(ModelPolicy.Builder::getName).toList();
    }

    private static void applyRandomChange(SimulatedPool pool, String model, int step) {
        Random random = pool.random;
        SimulatedWorker worker = List.copyOf(pool.workersById.values()).get(random.nextInt(pool.workersById.size()));
        switch (random.nextInt(worker.isRunning() ? 12 : 7)) {
            case 0, 1, 2 -> pool.ratesByModel.put(model, random.nextBoolean() ? 0 : random.nextDouble(500));
            case 3 -> pool.startRollout(model, model + "." + (step + 1));
            case 4 -> pool.revokePrevious(model);
            case 5 -> pool.replaceLeader(random.nextDouble(0.1, 5));
            case 6 -> pool.updatePolicy(policy -> policy.clearCordonedWorkers().addCordonedWorkers(worker.id));
            case 7, 8 -> worker.pause(random.nextLong(10_000_000_000L));
            case 9 -> worker.connect(random.nextLong(300_000_000));
            default -> pool.restartWorker(worker, random.nextDouble(8));
        }
    }
}
