package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A pool with more models than a pass visits. They have the default standby replicas and prefetches. */
class LargeCatalogTest {
    private static final int MODEL_COUNT = 1200;
    private static final int WORKER_COUNT = 10;

    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name) {
        return pool.createModel(name, Priority.STANDARD, 1, 5, 0, 0)
                .clearStandbyReplicas()
                .setPrefetchDisabled(false);
    }

    private static WorkerSpec createSpec(long cacheMebibytes) {
        return SimulatedPool.createSpec(2, 3072, 4).toBuilder()
                .setCacheBytes(cacheMebibytes << 20)
                .build();
    }

    private void startPool(long cacheMebibytes) {
        pool.loadNanos = 10_000_000;
        pool.excerptNames = Set.of();
        pool.addWorkers(WORKER_COUNT, createSpec(cacheMebibytes));
        pool.addModels(IntStream.range(0, MODEL_COUNT)
                .mapToObj(index -> createModel("model-" + index))
                .toArray(ModelPolicy.Builder[]::new));
        pool.advanceSeconds(30);
    }

    private long countCopies() {
        return pool.workersById.keySet().stream()
                .mapToLong(id -> pool.listCachedDigests(id).size())
                .sum();
    }

    @ParameterizedTest
    @CsvSource({"1000, 1200", "50, 500"})
    void idleModelsFillTheFreeCapacityOnce(long cacheMebibytes, int expectedCopyCount) {
        startPool(cacheMebibytes);

        assertThat(pool.loadCount).isEqualTo(4 * WORKER_COUNT);
        assertThat(pool.evictionCount).isZero();
        assertThat(countCopies()).isEqualTo(expectedCopyCount);
        assertThat(pool.planner.createInspector().describePrefetches().pendingBytes())
                .isZero();
        assertThat(pool.planner.countModelStates()).isEqualTo(4 * WORKER_COUNT);
    }

    @Test
    void newWorkerGetsStandbyReplicasAndALostOnesCopiesAreReplaced() {
        startPool(1000);

        pool.restartWorker(Objects.requireNonNull(pool.workersById.get("worker-0")), 1000);
        int lostCount = pool.listCachedDigests("worker-0").size();
        pool.addWorkers(1, createSpec(1000));
        pool.advanceSeconds(20);

        assertThat(pool.loadCount).isEqualTo(4 * WORKER_COUNT + 4);
        assertThat(countCopies()).isBetween((long) MODEL_COUNT + lostCount, MODEL_COUNT + lostCount + 4L);
    }

    @Test
    void addedModelGetsACopy() {
        startPool(1000);

        pool.addModels(createModel("added"));
        pool.advanceSeconds(1);

        assertThat(pool.getCachingWorkers("added.0")).hasSize(1);
    }

    @Test
    void newLeaderKeepsStateOnlyForReservesAndReplicas() {
        startPool(1000);
        pool.updateModel("model-1199", model -> model.setReserveReplicas(1).setStandbyReplicas(0));
        pool.replaceLeader(0.1);
        pool.waitUntilSettled();

        assertThat(pool.isReserveSatisfied("model-1199")).isTrue();
        assertThat(pool.planner.countModelStates()).isBetween(4 * WORKER_COUNT, 4 * WORKER_COUNT + 1);
        assertThat(pool.describeModel("model-1100").rollout().phase()).isEqualTo("unloaded");
    }

    @Test
    void modelWithoutAStateRollsOutAndLoadsOnDemand() {
        startPool(1000);

        pool.startRollout("model-1100", "next");
        pool.advanceSeconds(10);
        pool.ratesByModel.put("model-1100", 5.0);
        pool.advanceSeconds(20);

        assertThat(pool.describeModel("model-1100").rollout().phase()).isEqualTo("complete");
        assertThat(pool.listReady("model-1100"))
                .isNotEmpty()
                .allMatch(replica -> replica.getDigest().equals("next"));
    }
}
