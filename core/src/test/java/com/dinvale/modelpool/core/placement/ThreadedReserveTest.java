package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Models whose requests hold several slots. */
class ThreadedReserveTest {
    private final SimulatedPool pool = new SimulatedPool(1);

    private void addWorkers(int count, int slotCount, int maxModels) {
        pool.addWorkers(count, SimulatedPool.createSpec(slotCount, 1000, maxModels));
        pool.waitUntilSettled();
    }

    private void assertReserve(int threadCount, int slotCount) {
        assertThat(pool.listPinned("model"))
                .allMatch(replica -> Math.max(1, replica.getThreads()) == threadCount)
                .extracting(ReplicaStatus::getExclusiveSlots)
                .allMatch(count -> count % threadCount == 0);
        assertThat(pool.sumReservedSlots("model")).isEqualTo(slotCount);
    }

    @ParameterizedTest
    @CsvSource({"4, 10, 5, 12", "3, 12, 2, 12", "2, 7, 3, 8"})
    void exclusiveSlotsAreMultiplesOfTheThreadsAlsoAfterAFailure(
            int threadCount, int slotCount, int replicaCount, int expectedSlots) {
        addWorkers(7, 7, 3);
        pool.addModels(pool.createModel("model", Priority.CRITICAL, 100, 100, slotCount, replicaCount)
                .setThreads(threadCount));
        pool.advanceSeconds(10);
        assertReserve(threadCount, expectedSlots);

        pool.listHolders("model").getFirst().kill();
        pool.advanceSeconds(15);

        assertReserve(threadCount, expectedSlots);
    }

    /** With a limit of one model, no worker has capacity for a second process, so the replicas move. */
    @ParameterizedTest
    @CsvSource({"3", "1"})
    void changeOfThreadsReloadsTheReplicasAndRegroupsTheirSlots(int maxModels) {
        addWorkers(10, 4, maxModels);
        pool.addModels(
                pool.createModel("model", Priority.CRITICAL, 100, 100, 8, 4).setStandbyReplicas(0));
        pool.advanceSeconds(10);

        pool.updateModel("model", model -> model.setThreads(4));
        for (int step = 0; step < 300; step++) {
            pool.advanceSeconds(0.1);
            assertThat(pool.listPinned("model")).hasSizeGreaterThanOrEqualTo(4);
        }

        assertReserve(4, 8);
        assertThat(pool.describeModel("model").execution()).isEqualTo(new ModelView.Execution(4, 1, 1, 0));
    }

    @Test
    void changeOfThreadsThatWaitsInAPoolWithZonesEndsNoRound() {
        for (String zone : List.of("a", "b")) {
            pool.startWorker(
                    "worker-" + zone,
                    SimulatedPool.createSpec(5, 4096, 1).toBuilder()
                            .setZone(zone)
                            .build());
        }
        pool.addModels(
                pool.createModel("model", Priority.CRITICAL, 100, 100, 4, 1).setStandbyReplicas(0),
                pool.createModel("other", Priority.STANDARD, 100, 100, 0, 1));
        pool.advanceSeconds(10);

        pool.updateModel("model", model -> model.setThreads(2));
        pool.advanceSeconds(10);

        assertThat(pool.listPinned("model")).hasSize(1);
    }

    @Test
    void demandCountsEverySlotOfARequest() {
        addWorkers(30, 4, 3);
        pool.addModels(
                pool.createModel("narrow", Priority.STANDARD, 100, 20, 0, 0).setQuotaRate(1000),
                pool.createModel("wide", Priority.STANDARD, 100, 20, 0, 0)
                        .setQuotaRate(1000)
                        .setThreads(4));
        pool.ratesByModel.put("narrow", 200.0);
        pool.ratesByModel.put("wide", 200.0);
        pool.advanceSeconds(15);

        ModelView.Traffic wide = pool.describeModel("wide").traffic();
        assertThat(wide.requiredSlots() / pool.describeModel("narrow").traffic().requiredSlots())
                .isBetween(3.6, 4.4);
        assertThat(wide.suppliedSlots()).isGreaterThanOrEqualTo(wide.requiredSlots());
    }
}
