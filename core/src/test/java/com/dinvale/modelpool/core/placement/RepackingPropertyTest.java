package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Small, tight pools under changes of reserves, drains and faults, compared with a {@link LayoutOracle} after each one. The
 * system property {@code placement.seeds} raises the number of runs.
 */
class RepackingPropertyTest {
    static LongStream listSeeds() {
        return LongStream.concat(
                LongStream.of(339, 389, 435, 698, 831, 997, 1193, 1413, 1788, 2169, 2236),
                LongStream.range(0, Long.getLong("placement.seeds", 100)));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyReserveThatFitsIsSatisfiedAndCriticalOnesComeFirst(long seed) {
        Run run = new Run(seed);
        for (int step = 0; step < 12; step++) {
            run.applyRandomChange();
            run.checkLayout();
        }
    }

    private static final class Run {
        private final SimulatedPool pool;
        private final Random random;
        private final StringBuilder log;

        Run(long seed) {
            pool = new SimulatedPool(seed * 7919 + 1);
            random = pool.random;
            pool.loadNanos = 300_000_000;
            log = new StringBuilder("seed " + seed + "; slots/MiB/models/zone:");
            for (int count = random.nextInt(2, 6); count > 0; count--) {
                WorkerSpec spec =
                        SimulatedPool.createSpec(
                                        random.nextInt(1, 4), 100L * random.nextInt(2, 7), random.nextInt(1, 4))
                                .toBuilder()
                                .setZone(random.nextBoolean() ? "a" : "b")
                                .build();
                pool.addWorkers(1, spec);
                log.append(" %d/%d/%d/%s"
                        .formatted(
                                spec.getSlotCount(), spec.getMemoryBytes() >> 20, spec.getMaxModels(), spec.getZone()));
            }
            pool.addModels(Stream.of(Priority.CRITICAL, Priority.STANDARD, Priority.BULK)
                    .map(priority -> createModel(priority.name().toLowerCase(Locale.ROOT), priority))
                    .toArray(ModelPolicy.Builder[]::new));
            pool.addModels(
                    random.nextBoolean()
                            ? createModel("critical-2", Priority.CRITICAL)
                            : createModel("bulk-2", Priority.BULK));
            pool.waitUntilSettled();
        }

        private ModelPolicy.Builder createModel(String name, Priority priority) {
            return pool.createModel(name, priority, 100L * random.nextInt(1, 4), 20, 0, 0);
        }

        private List<ModelPolicy> listModels() {
            return pool.policy.listModels();
        }

        private List<SimulatedWorker> listWorkers() {
            return pool.workersById.values().stream()
                    .filter(SimulatedWorker::isRunning)
                    .toList();
        }

        private List<String> listSatisfiedReserves() {
            return listModels().stream()
                    .map(ModelPolicy::getName)
                    .filter(pool::isReserveSatisfied)
                    .toList();
        }

        void applyRandomChange() {
            SimulatedWorker worker =
                    List.copyOf(pool.workersById.values()).get(random.nextInt(pool.workersById.size()));
            int choice = random.nextInt(10);
            if (!worker.isRunning()) {
                log.append("\nstart " + worker.id);
                pool.startWorker(worker.id, worker.spec);
            } else if (choice < 5) {
                changeReserve(listModels().get(random.nextInt(listModels().size())));
            } else if (choice < 8) {
                drainWorker(worker);
            } else if (choice == 8) {
                log.append("\nkill " + worker.id);
                worker.kill();
                if (new LayoutOracle(listModels(), listWorkers()).canReachReserves()) {
                    List<String> satisfied = listSatisfiedReserves();
                    pool.advanceSeconds(0.15);
                    waitKeepingReserves(satisfied, pool.planner::isSettled);
                }
            } else {
                long nanos = random.nextLong(5_000_000_000L);
                log.append("\npause the zone of " + worker.id + " for " + nanos + " ns");
                listWorkers().stream()
                        .filter(other -> other.spec.getZone().equals(worker.spec.getZone()))
                        .forEach(other -> other.pause(nanos));
                pool.scheduler.advanceBy(nanos);
            }
            pool.advanceSeconds(0.2);
            assertThatCode(pool::waitUntilSettled).as("%s", log).doesNotThrowAnyException();
            log.append(" -> " + pool.formatLayout());
        }

        private void changeReserve(ModelPolicy before) {
            ModelPolicy.Builder model = before.toBuilder()
                    .setReserveReplicas(random.nextInt(1, 4))
                    .clearMaxReplicas()
                    .setReserveSlots(
                            before.getPriority() == Priority.CRITICAL ? random.nextInt(1, 4) : random.nextInt(5) / 2.0);
            if (random.nextInt(3) == 0) {
                model.setMaxReplicas(model.getReserveReplicas());
            }
            log.append("\n%s: %d replicas, %.1f slots, max_replicas %d"
                    .formatted(
                            model.getName(),
                            model.getReserveReplicas(),
                            model.getReserveSlots(),
                            model.getMaxReplicas()));
            List<ModelPolicy> models = listModels().stream()
                    .map(other -> other.equals(before) ? model.build() : other)
                    .toList();
            List<String> satisfied = new ArrayList<>(listSatisfiedReserves());
            boolean accepted = pool.planner.createInspector().findUnplaceableReserve(models) == null;
            // A refused change, applied anyway, stands for the faults that overcommit a pool.
            if (accepted || random.nextInt(4) == 0) {
                log.append(accepted ? ", accepted" : ", forced");
                pool.updateModel(model.getName(), _ -> model);
            }
            if (accepted && satisfied.size() == models.size()) {
                satisfied.remove(model.getName());
                waitKeepingReserves(satisfied, () -> pool.isReserveSatisfied(model.getName()));
            }
        }

        private void drainWorker(SimulatedWorker worker) {
            log.append("\ndrain " + worker.id);
            if (listSatisfiedReserves().size() == listModels().size()
                    && pool.planner.createInspector().findBrokenReserve(Set.of(worker.id)) == null) {
                log.append(", accepted");
                pool.updatePolicy(policy -> policy.addCordonedWorkers(worker.id));
                waitKeepingReserves(listSatisfiedReserves(), worker.core::isEmpty);
                pool.updatePolicy(policy -> policy.clearCordonedWorkers());
            }
        }

        private void waitKeepingReserves(List<String> names, BooleanSupplier condition) {
            assertThat(pool.advanceUntil(() -> {
                        assertThat(names)
                                .as(() -> log + " broke a reserve: " + pool.formatLayout())
                                .allMatch(pool::isReserveSatisfied);
                        return condition.getAsBoolean();
                    }))
                    .as("%s never ended: %s", log, pool.formatLayout())
                    .isFinite();
        }

        void checkLayout() {
            List<ModelPolicy> critical = listModels().stream()
                    .filter(model -> model.getPriority() == Priority.CRITICAL)
                    .toList();
            for (List<ModelPolicy> models : List.of(critical, listModels())) {
                assertThat(models.stream().allMatch(model -> pool.isReserveSatisfied(model.getName()))
                                || !new LayoutOracle(models, listWorkers()).canReachReserves())
                        .as("%s lacks one of %d reserves that fit", log, models.size())
                        .isTrue();
            }
            for (ModelPolicy model : listModels()) {
                assertThat(pool.listPinned(model.getName()).size() > model.getReserveReplicas()
                                && canMergeReplica(model.getName()))
                        .as("%s has a surplus replica of %s", log, model.getName())
                        .isFalse();
            }
            long sequence = pool.planner.getEvents().getLastSequence();
            pool.advanceSeconds(6);
            assertThat(pool.listEvents().stream().skip(sequence).limit(6))
                    .as("%s changed after it had settled", log)
                    .isEmpty();
        }

        /** Returns whether all but one of the model's workers have enough slots for it. */
        private boolean canMergeReplica(String name) {
            return listWorkers().stream()
                            .filter(worker -> worker.listReady(name).stream()
                                    .anyMatch(replica -> replica.getReplicaClass() == ReplicaClass.PINNED))
                            .mapToDouble(worker -> countUsableSlots(worker, name))
                            .sorted()
                            .skip(1)
                            .sum()
                    >= pool.sumReservedSlots(name) - 1e-7;
        }

        private double countUsableSlots(SimulatedWorker worker, String name) {
            List<ReplicaStatus> others = worker.core.listReplicas().stream()
                    .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED
                            && !replica.getModel().equals(name))
                    .toList();
            double shares =
                    others.stream().mapToDouble(ReplicaStatus::getReservedShare).sum();
            if (name.startsWith("critical") && others.stream().anyMatch(replica -> replica.getExclusiveSlots() == 0)) {
                shares = Math.max(1, Math.ceil(shares));
            }
            return worker.spec.getSlotCount()
                    - others.stream().mapToInt(ReplicaStatus::getExclusiveSlots).sum()
                    - shares;
        }
    }
}
