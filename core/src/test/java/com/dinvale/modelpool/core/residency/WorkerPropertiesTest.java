package com.dinvale.modelpool.core.residency;

import static com.dinvale.modelpool.core.residency.FakeWorker.MILLI;
import static com.dinvale.modelpool.core.residency.FakeWorker.MODEL_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The worker keeps its limits under arbitrary messages from the leader and a gateway, and under crashes. */
class WorkerPropertiesTest {
    private static final List<String> MODELS = List.of("c1", "c2", "s1", "s2", "b1");
    private static final int SLOT_COUNT = 3;

    @Property(tries = 300, seed = "1", shrinking = ShrinkingMode.OFF)
    void keepsItsLimitsAndAnswersEveryDispatchOnce(@ForAll long seed) {
        checkRandomSteps(seed, false, MODELS);
    }

    @Property(tries = 300, seed = "2", shrinking = ShrinkingMode.OFF)
    void keepsItsLimitsWithBatchesOnSeveralSlots(@ForAll long seed) {
        checkRandomSteps(seed, true, MODELS);
    }

    @Property(tries = 200, seed = "3", shrinking = ShrinkingMode.OFF)
    void keepsItsLimitsWithSharedReplicas(@ForAll long seed) {
        checkRandomSteps(seed, false, List.of("c1", "s1", "s2-shared", "s3-shared", "b1-shared"));
    }

    private static void checkRandomSteps(long seed, boolean batching, List<String> models) {
        SplittableRandom random = new SplittableRandom(seed);
        int replicaCapacity = random.nextInt(2, 5);
        int maxModels = random.nextInt(2, 5);
        FakeWorker worker = new FakeWorker(SLOT_COUNT, replicaCapacity, maxModels);
        Map<Long, Long> latestStartNanos = new HashMap<>();
        models.forEach(worker::approveModel);
        worker.onStart = () -> {
            FakeWorker.Start start = worker.starts.getLast();
            assertThat(worker.models).containsKey(start.model());
            assertThat(start.nanos()).isLessThan(latestStartNanos.get(start.attemptId()));
        };

        for (int step = 0; step < 1000; step++) {
            applyRandomStep(worker, models, random, latestStartNanos);
            if (worker.processes.stream().anyMatch(process -> process.shared)) {
                // The changes that a shared process causes are reported together, by a timer.
                worker.clock.advanceBy(0);
            }
            for (int index = 0; batching && index < worker.processes.size(); index++) {
                worker.processes.get(index).slotsPerBatch = 1 + index % SLOT_COUNT;
                worker.processes.get(index).maxBatchSize = 1 + index % 4;
            }

            assertThat(worker.listLiveProcesses()).hasSizeLessThanOrEqualTo(replicaCapacity);
            assertThat(worker.listLiveProcesses().stream()
                            .filter(process -> !process.shared)
                            .count())
                    .isLessThanOrEqualTo(maxModels);
            assertThat(worker.core.getReservedBytes())
                    .isEqualTo(worker.listLiveProcesses().size() * MODEL_BYTES);
            assertThat(worker.core.getSlots().getUnreservedSlots()).isGreaterThan(-1e-6);
            assertThat(sortByModel(worker.report.getReplicasList())).isEqualTo(sortByModel(worker.core.listReplicas()));
            // A batch that needs several slots leaves fewer than that idle.
            if (!batching && worker.core.getSlots().getQueueLength() > 0) {
                int exclusiveCount = worker.core.listReplicas().stream()
                        .mapToInt(ReplicaStatus::getExclusiveSlots)
                        .sum();
                assertThat(worker.core.getSlots().countBusySlots()).isGreaterThanOrEqualTo(SLOT_COUNT - exclusiveCount);
            }
        }

        worker.core.drainReplicas();
        worker.clock.advanceBy(5000 * MILLI);
        assertThat(worker.replies).hasSize((int) worker.lastAttemptId);
        assertThat(worker.unreleasedPayloads).isEmpty();
        assertThat(worker.core.isEmpty()).isTrue();
    }

    private static List<ReplicaStatus> sortByModel(List<ReplicaStatus> replicas) {
        return replicas.stream()
                .sorted(Comparator.comparing(ReplicaStatus::getModel))
                .toList();
    }

    private static void applyRandomStep(
            FakeWorker worker, List<String> models, SplittableRandom random, Map<Long, Long> latestStartNanos) {
        String model = models.get(random.nextInt(models.size()));
        int action = random.nextInt(100);
        if (action < 60) {
            long timeoutNanos = random.nextLong(60 * MILLI);
            latestStartNanos.put(worker.lastAttemptId + 1, worker.clock.getNanos() + timeoutNanos);
            worker.sendDispatch(model, DispatchMode.forNumber(random.nextInt(6) % 5 % 3), timeoutNanos);
        } else if (action < 65) {
            long attemptId = worker.lastAttemptId - random.nextInt(4);
            latestStartNanos.put(attemptId, Long.MIN_VALUE);
            worker.sendCancel(attemptId);
        } else if (action < 72) {
            worker.applyAssignment(
                    List.of(),
                    FakeWorker.createDesired(
                            model,
                            ReplicaClass.forNumber(random.nextInt(3)),
                            model.startsWith("c") ? random.nextInt(-1, 4) : 0,
                            random.nextInt(3) * 0.3));
        } else if (action < 74) {
            evictReplica(worker, model, Eviction.Cause.forNumber(random.nextInt(2)));
        } else if (action < 75 && random.nextBoolean()) {
            worker.revokeModel(model);
        } else if (action < 78) {
            worker.approveModel(model);
        } else if (action < 79 && !worker.processes.isEmpty()) {
            worker.processes
                    .get(random.nextInt(worker.processes.size()))
                    .events
                    .onFailed(ReplicaFailure.Kind.CRASHED, "crashed");
        } else if (action < 83 && model.endsWith("-shared")) {
            disturbSharedReplica(worker, model, random);
        } else {
            worker.exitNanos = random.nextLong(50 * MILLI);
            worker.clock.advanceBy(random.nextLong(12 * MILLI));
        }
    }

    private static void disturbSharedReplica(FakeWorker worker, String model, SplittableRandom random) {
        if (random.nextBoolean()) {
            worker.setPriority(model, Priority.forNumber(random.nextInt(3)));
        } else {
            worker.listLiveProcesses().stream()
                    .filter(process -> process.shared)
                    .forEach(process -> process.events.onInterrupted(random.nextInt(4) == 0));
        }
    }

    private static void evictReplica(FakeWorker worker, String model, Eviction.Cause cause) {
        List<ReplicaStatus> pinned = worker.core.listReplicas().stream()
                .filter(replica ->
                        replica.getReplicaClass() == ReplicaClass.PINNED && replica.getState() != ReplicaState.DRAINING)
                .toList();
        worker.applyAssignment(List.of(FakeWorker.createEviction(model, cause)));
        if (cause == Eviction.Cause.DISPLACED && !pinned.isEmpty()) {
            assertThat(worker.core.listReplicas()).containsAll(pinned);
        }
    }
}
