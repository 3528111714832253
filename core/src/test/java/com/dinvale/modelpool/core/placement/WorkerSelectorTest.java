package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A pool with four workers that have the label spot=false, and six that have spot=true. */
class WorkerSelectorTest {
    private static final List<String> STABLE_IDS = List.of("worker-0", "worker-1", "worker-2", "worker-3");

    private final SimulatedPool pool = new SimulatedPool(1);

    @BeforeEach
    void addWorkers() {
        WorkerSpec spec = SimulatedPool.createSpec(2, 1000, 3);
        pool.addWorkers(
                4,
                spec.toBuilder()
                        .putLabels("spot", "false")
                        .putLabels("tier", "1")
                        .build());
        pool.addWorkers(6, spec.toBuilder().putLabels("spot", "true").build());
        pool.waitUntilSettled();
    }

    private ModelPolicy.Builder createModel(Priority priority, int replicas, String spot) {
        return pool.createModel("model", priority, 100, 100, replicas, replicas).putWorkerSelector("spot", spot);
    }

    private List<String> listHolderIds() {
        return pool.listHolders("model").stream().map(worker -> worker.id).toList();
    }

    private @Nullable String checkChange(ModelPolicy.Builder model) {
        return pool.planner.createInspector().findUnplaceableReserve(List.of(model.build()));
    }

    @Test
    void replicasOfEveryClassAndPrefetchesUseOnlySelectedWorkers() {
        pool.addModels(createModel(Priority.CRITICAL, 2, "false")
                .setStandbyReplicas(8)
                .setPrefetchDisabled(false)
                .addApproved(
                        ApprovedArtifact.newBuilder().setDigest("model.unused").setSizeBytes(1 << 20)));
        pool.advanceSeconds(10);
        pool.ratesByModel.put("model", 500.0);
        pool.startRollout("model", "model.1");
        pool.advanceSeconds(40);
        pool.listHolders("model").getFirst().kill();
        pool.advanceSeconds(10);

        assertThat(pool.isReserveSatisfied("model")).isTrue();
        assertThat(pool.countReady("model", "model.1")).isEqualTo(3);
        assertThat(pool.listEvents())
                .filteredOn(event -> event.kind() == PlacementEvent.Kind.LOAD)
                .extracting(PlacementEvent::worker)
                .isSubsetOf(STABLE_IDS);
        assertThat(List.of("model.0", "model.1", "model.unused"))
                .allSatisfy(digest ->
                        assertThat(pool.getCachingWorkers(digest)).isNotEmpty().isSubsetOf(STABLE_IDS));
    }

    @Test
    void changedSelectorMovesEveryReplicaAndKeepsTheReserve() {
        pool.addModels(createModel(Priority.CRITICAL, 3, "true").setStandbyReplicas(1));
        pool.ratesByModel.put("model", 50.0);
        pool.advanceSeconds(10);
        assertThat(listHolderIds()).hasSizeGreaterThan(3).doesNotContainAnyElementsOf(STABLE_IDS);

        pool.updateModel("model", model -> model.putWorkerSelector("spot", "false"));

        assertThat(pool.advanceUntil(() -> {
                    assertThat(pool.isReserveSatisfied("model")).isTrue();
                    return STABLE_IDS.containsAll(listHolderIds());
                }))
                .isLessThan(15);
    }

    @Test
    void changesAndDrainsCountOnlySelectedWorkers() {
        pool.addModels(createModel(Priority.STANDARD, 5, "true"));
        pool.waitUntilSettled();

        assertThat(checkChange(createModel(Priority.STANDARD, 4, "false"))).isNull();
        assertThat(checkChange(createModel(Priority.STANDARD, 5, "false")))
                .isEqualTo(
                        "models[model].reserve.replicas is 5, but beside the other reserves, the live workers that match worker_selector spot=false can hold only 4");
        assertThat(pool.planner.createInspector().findBrokenReserve(Set.of("worker-4")))
                .isNull();
        assertThat(pool.planner.createInspector().findBrokenReserve(Set.of("worker-4", "worker-5")))
                .contains("can hold only 4");
    }

    @Test
    void otherReservesMoveOffTheSelectedWorkers() {
        pool.addModels(pool.createModel("large", Priority.BULK, 1000, 100, 0, 4).putWorkerSelector("tier", "1"));
        pool.waitUntilSettled();
        pool.updateModel("large", ModelPolicy.Builder::clearWorkerSelector);

        pool.addModels(createModel(Priority.CRITICAL, 4, "false"));

        assertThat(pool.advanceUntil(() -> {
                    assertThat(pool.isReserveSatisfied("large")).isTrue();
                    return pool.isReserveSatisfied("model");
                }))
                .isLessThan(8);
    }

    @Test
    void busyReplicaWithoutASelectedWorkerKeepsServingAndIsDescribed() {
        pool.addModels(createModel(Priority.STANDARD, 0, "true"));
        pool.ratesByModel.put("model", 1.0);
        pool.advanceSeconds(5);

        pool.updateModel("model", model -> model.putWorkerSelector("spot", "never"));
        pool.advanceSeconds(10);

        assertThat(pool.listReady("model")).hasSize(1);
        assertThat(pool.describeModel("model").explanation()).contains("workers that worker_selector excludes");
    }

    @Test
    void describeNamesASelectorThatMatchesNoWorker() {
        pool.addModels(createModel(Priority.STANDARD, 0, "never"));
        pool.ratesByModel.put("model", 10.0);
        pool.advanceSeconds(5);

        assertThat(pool.loadCount).isZero();
        assertThat(pool.describeModel("model").explanation())
                .isEqualTo("there is no worker with the labels spot=never, which worker_selector requires");
    }
}
