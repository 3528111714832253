package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneRiskTest {
    /** Each replica can use 2 slots, and 10 requests/s keep one busy. */
    @ParameterizedTest
    @CsvSource({"1, 1, 0, ''", "3, 1, 0, 0", "3, 3, 0, ''", "3, 6, 60, ''", "3, 6, 100, 4", "3, 7, 100, 4"})
    void reserveIsAtRiskIfTheOtherZonesCannotServeItsTraffic(
            int zoneCount, int replicaCount, double rate, String remainingReplicas) {
        SimulatedPool pool = new SimulatedPool(1);
        for (int index = 0; index < zoneCount; index++) {
            pool.addWorkers(
                    4,
                    SimulatedPool.createSpec(2, 1000, 3).toBuilder()
                            .setZone("zone-" + index)
                            .build());
        }
        pool.addModels(pool.createModel("model", Priority.CRITICAL, 100, 100, replicaCount, replicaCount));
        pool.waitUntilSettled();
        pool.ratesByModel.put("model", rate);
        pool.advanceSeconds(15);

        List<ZoneRisk> risks = pool.planner.createInspector().listZoneRisks();
        assertThat(risks)
                .extracting(risk -> String.valueOf(risk.remainingReplicas()))
                .isEqualTo(remainingReplicas.isEmpty() ? List.of() : List.of(remainingReplicas));
    }
}
