package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test fails without one term of the costs by which workers and victims are chosen. */
class PackingTest {
    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name, double slots, int replicas) {
        return pool.createModel(name, Priority.STANDARD, 256, 100, slots, replicas);
    }

    private ModelPolicy.Builder createCritical(String name, int replicas) {
        return pool.createModel(name, Priority.CRITICAL, 512, 30, replicas, replicas);
    }

    /** Adds workers and then models, and lets their replicas load. */
    private void addGroup(int workerCount, int maxModels, ModelPolicy.Builder... models) {
        pool.addWorkers(workerCount, SimulatedPool.createSpec(2, 3072, maxModels));
        pool.advanceSeconds(0.2);
        pool.addModels(models);
        pool.waitUntilSettled();
    }

    private Set<String> getHolderIds(String model) {
        return pool.listHolders(model).stream().map(worker -> worker.id).collect(Collectors.toSet());
    }

    @Test
    void smallModelsUseTheSlotsThatTheLargestCannotReach() {
        addGroup(
                20,
                3,
                createCritical("critical", 10),
                pool.createModel("large", Priority.BULK, 2816, 250, 0, 0),
                createModel("small", 4, 8));

        assertThat(getHolderIds("small")).isSubsetOf(getHolderIds("critical"));
    }

    @Test
    void reserveAvoidsWorkersWithBusyReplicas() {
        addGroup(20, 2, createModel("busy", 0, 10).setMaxReplicas(10), createModel("idle", 0, 10));
        pool.ratesByModel.put("busy", 180.0);
        pool.advanceSeconds(5);
        addGroup(0, 2, createModel("new", 0, 10));

        assertThat(getHolderIds("new")).doesNotContainAnyElementsOf(getHolderIds("busy"));
    }

    @Test
    void criticalReserveLeavesEachWorkerASharedSlot() {
        addGroup(
                1,
                8,
                IntStream.range(0, 4)
                        .mapToObj(index -> createModel("small-" + index, 0, 1))
                        .toArray(ModelPolicy.Builder[]::new));
        addGroup(1, 8, createCritical("first", 1));
        addGroup(0, 8, createCritical("second", 1));

        assertThat(pool.workersById.values()).allMatch(worker -> worker.getSharedSlots() == 1);
    }

    @Test
    void criticalReserveTakesALastSharedSlotBeforeAnotherModelsShare() {
        addGroup(1, 8, createModel("shared", 1.5, 1));
        addGroup(1, 8, createCritical("first", 1));
        addGroup(0, 8, createCritical("second", 1));

        assertThat(getHolderIds("second")).isEqualTo(getHolderIds("first"));
    }

    @Test
    void reserveThatFitsNowhereTakesTheWorkerWithTheMostUnreservedSlots() {
        addGroup(1, 8, createModel("wide", 1.8, 1));
        addGroup(1, 8, createModel("first", 0.25, 1), createModel("second", 0.25, 1));
        pool.addModels(createModel("new", 1.7, 1).setMaxReplicas(1));
        pool.advanceSeconds(5);

        assertThat(pool.sumReservedSlots("new")).isGreaterThanOrEqualTo(1.5);
    }

    @Test
    void criticalStandbyIsWhereASlotIsUnreserved() {
        addGroup(20, 3, createCritical("critical", 4), createModel("wide", 12, 8), createModel("narrow", 0, 8));
        pool.updateModel("critical", model -> model.setStandbyReplicas(8));
        pool.waitUntilSettled();

        assertThat(getHolderIds("critical")).hasSize(12).doesNotContainAnyElementsOf(getHolderIds("wide"));
    }

    @Test
    void leastRequestedIdleModelsAreEvicted() {
        List<String> names =
                IntStream.range(0, 30).mapToObj(index -> "model-" + index).toList();
        addGroup(20, 1, names.stream().map(name -> createModel(name, 0, 0)).toArray(ModelPolicy.Builder[]::new));
        IntStream.range(0, 20).forEach(index -> pool.ratesByModel.put(names.get(index), index % 2 == 0 ? 2 : 0.3));
        pool.advanceSeconds(30);
        pool.ratesByModel.clear();
        pool.advanceSeconds(10);
        names.subList(20, 30).forEach(pool.planner::requestReplica);
        pool.advanceSeconds(5);

        assertThat(IntStream.range(0, 10)
                        .filter(index -> !pool.listReady(names.get(2 * index)).isEmpty()))
                .hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"first, second", "second, first"})
    void reserveEvictsFromTheModelThatCanSpareAReplica(String declining, String busy) {
        addGroup(20, 1, createModel("first", 0, 0), createModel("second", 0, 0));
        // Each needs all of its ten replicas: the quota, and not the noise in the rate, sets the estimate.
        for (String name : List.of("first", "second")) {
            pool.updateModel(name, model -> model.setQuotaRate(140));
            pool.ratesByModel.put(name, 300.0);
        }
        pool.advanceSeconds(10);
        pool.updateModel(declining, model -> model.setQuotaRate(10));
        pool.advanceSeconds(1);
        int busyCount = pool.listReady(busy).size();
        pool.addModels(createCritical("pinned", 3));
        pool.advanceSeconds(0.1);

        assertThat(pool.listReady(busy)).hasSize(busyCount);
    }

    @Test
    void oneSearchDoesNotEvictEveryReplicaOfAPopularModel() {
        addGroup(4, 1, createModel("popular", 0, 0).setStandbyReplicas(4));
        addGroup(4, 1, createModel("rare", 0, 0).setStandbyReplicas(4));
        pool.ratesByModel.put("popular", 2.0);
        pool.ratesByModel.put("rare", 1.0);
        pool.advanceSeconds(10);
        pool.ratesByModel.clear();
        pool.advanceSeconds(10);
        pool.addModels(createCritical("pinned", 6));
        pool.advanceSeconds(0.1);

        assertThat(List.of("popular", "rare"))
                .allMatch(name -> pool.listReady(name).size() == 1);
    }

    @Test
    void searchesOfALargePoolSampleDifferentWorkers() {
        List<String> names =
                IntStream.range(0, 14).mapToObj(index -> "model-" + index).toList();
        addGroup(1500, 3, names.stream().map(name -> createModel(name, 0, 100)).toArray(ModelPolicy.Builder[]::new));

        assertThat(names.stream().flatMap(name -> getHolderIds(name).stream()).distinct())
                .hasSizeGreaterThan(1200);
    }

    @Test
    void modelsOfOneSizeShareTheCapacityForStandbyReplicas() {
        addGroup(
                10,
                1,
                createModel("first", 0, 0).setStandbyReplicas(10),
                createModel("second", 0, 0).setStandbyReplicas(10));

        assertThat(pool.listReady("second")).hasSize(5);
    }

    @Test
    void standbyReplicasForAQuarterOfACriticalReservePrecedeThoseOfLargerModels() {
        addGroup(
                12,
                1,
                createCritical("critical", 8).setStandbyReplicas(4),
                pool.createModel("large", Priority.BULK, 2048, 100, 0, 0).setStandbyReplicas(4));

        assertThat(pool.describeModel("critical").replicas().standby()).isEqualTo(2);
    }

    @Test
    void standbyLoadKeepsTheOnlyReplicaOfARecentlyUsedModel() {
        addGroup(2, 1, createModel("used", 0, 0));
        pool.planner.requestReplica("used");
        pool.advanceSeconds(20);
        addGroup(
                0,
                1,
                pool.createModel("large", Priority.STANDARD, 2048, 100, 0, 0).setStandbyReplicas(2));

        assertThat(pool.listReady("used")).hasSize(1);
    }

    @Test
    void promotionsOfStandbyReplicasReachTheWorkersGradually() {
        addGroup(100, 3, createModel("model", 0, 0).setStandbyReplicas(100));
        pool.ratesByModel.put("model", 2000.0);
        pool.advanceSeconds(0.3);

        assertThat(pool.describeModel("model").replicas().elastic()).isEqualTo(100);
        assertThat(pool.listReady("model").stream()
                        .filter(replica -> replica.getReplicaClass() == ReplicaClass.ELASTIC)
                        .count())
                .isBetween(1L, 30L);
    }
}
