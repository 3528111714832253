package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Workers of two slots in three zones, and four gateways with equal traffic: two in zone a, and one each in b and c. */
class PlannerLocalityTest {
    private static final List<String> ZONES = List.of("a", "b", "c");

    private final SimulatedPool pool = new SimulatedPool(1);

    private ModelPolicy.Builder createModel(String name) {
        return pool.createModel(name, Priority.STANDARD, 256, 100, 0, 0);
    }

    private void startPool(int workersPerZone, int maxModels, ModelPolicy.Builder... models) {
        List<String> gatewayZones = List.of("a", "a", "b", "c");
        pool.updatePolicy(policy -> {
            for (int index = 0; index < gatewayZones.size(); index++) {
                policy.addGateways(
                        GatewayMember.newBuilder().setId("gateway-" + index).setZone(gatewayZones.get(index)));
            }
        });
        ZONES.forEach(zone -> pool.addWorkers(
                workersPerZone,
                SimulatedPool.createSpec(2, 3072, maxModels).toBuilder()
                        .setZone(zone)
                        .build()));
        pool.addModels(models);
        pool.waitUntilSettled();
    }

    private List<Long> countByZone(String model) {
        return ZONES.stream()
                .map(zone -> pool.listHolders(model).stream()
                        .filter(worker -> worker.spec.getZone().equals(zone))
                        .count())
                .toList();
    }

    @Test
    void surgeIsLoadedInProportionToEachZonesRequests() {
        startPool(40, 3, createModel("model"));
        pool.ratesByModel.put("model", 600.0);
        pool.advanceSeconds(8);
        assertThat(countByZone("model").get(0)).isBetween(18L, 24L);
        assertThat(countByZone("model").subList(1, 3)).allMatch(count -> count >= 8 && count <= 13);
    }

    @Test
    void lastingDemandGetsOneReplicaInEachZoneAndKeepsItUntilItEnds() {
        startPool(3, 3, createModel("model"));
        pool.ratesByModel.put("model", 6.0);
        pool.advanceSeconds(60);
        assertThat(countByZone("model")).containsExactly(1L, 1L, 1L);
        pool.advanceSeconds(120);
        assertThat(pool.loadCount).isEqualTo(3);

        pool.ratesByModel.clear();
        pool.advanceSeconds(15);
        assertThat(pool.listReady("model")).allMatch(replica -> replica.getReplicaClass() == ReplicaClass.STANDBY);
    }

    @Test
    void shortSessionLoadsItsModelOnce() {
        startPool(3, 3, pool.createModel("model", Priority.STANDARD, 256, 5, 0, 0));
        pool.ratesByModel.put("model", 10.0);
        pool.advanceSeconds(50);
        assertThat(pool.loadCount).isEqualTo(1);
    }

    @Test
    void localReplicasRespectMaxReplicas() {
        startPool(3, 3, createModel("model").setMaxReplicas(2));
        pool.ratesByModel.put("model", 6.0);
        pool.advanceSeconds(60);
        assertThat(pool.loadCount).isEqualTo(2);
    }

    @Test
    void localReplicasArePreemptedByDemandAndDisplaceNone() {
        startPool(1, 1, createModel("first"), createModel("second"));
        pool.ratesByModel.put("first", 5.0);
        pool.advanceSeconds(90);
        assertThat(countByZone("first")).containsExactly(1L, 1L, 1L);

        pool.ratesByModel.put("second", 5.0);
        assertThat(pool.advanceUntil(() -> !pool.listReady("second").isEmpty())).isLessThan(4);
        pool.advanceSeconds(30);
        int loadCount = pool.loadCount;
        pool.advanceSeconds(120);
        assertThat(pool.loadCount).isEqualTo(loadCount);
        assertThat(pool.listReady("first")).isNotEmpty();
        assertThat(pool.listReady("second")).isNotEmpty();
    }
}
