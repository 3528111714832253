package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Priority;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A new version takes no capacity from the reserves and the demand that come before it. */
class RolloutCapacityTest {
    private final SimulatedPool pool = new SimulatedPool(1);

    private void fillPoolWithHeldCanary() {
        pool.addWorkers(6, SimulatedPool.createSpec(2, 1024, 1));
        pool.addModels(pool.createModel("bulk", Priority.BULK, 100, 100, 0, 3));
        pool.waitUntilSettled();
        pool.updateModel(
                "bulk",
                model -> model.addApproved(ApprovedArtifact.newBuilder().setDigest("bulk.1"))
                        .setMaxReplicas(3)
                        .setCanaryDigest("bulk.1")
                        .setCanaryPercent(50));
        pool.ratesByModel.put("bulk", 100.0);
        pool.advanceSeconds(30);
        assertThat(pool.countReady("bulk", "bulk.1")).isEqualTo(3);
    }

    @Test
    void heldCanaryGivesWayToDemandOfAHigherPriority() {
        fillPoolWithHeldCanary();

        pool.addModels(pool.createModel("standard", Priority.STANDARD, 100, 30, 0, 0));
        pool.ratesByModel.put("standard", 20.0);
        pool.advanceSeconds(15);

        assertThat(pool.listReady("standard")).isNotEmpty();
    }

    @Test
    void standbyReplicasOfAHeldCanaryGiveWayToTheActiveDigest() {
        fillPoolWithHeldCanary();

        pool.updateModel("bulk", model -> model.setCanaryPercent(1).clearMaxReplicas());
        pool.advanceSeconds(30);

        assertThat(pool.countReady("bulk", "bulk.0")).isEqualTo(5);
    }

    @ParameterizedTest
    @EnumSource(
            value = Priority.class,
            names = {"CRITICAL", "STANDARD"})
    void restartOfAWorkerDuringABlockedRolloutBreaksNoReserve(Priority priority) {
        pool.addWorkers(3, SimulatedPool.createSpec(4, 1024, 3));
        pool.addModels(
                pool.createModel("large", Priority.STANDARD, 700, 30, 2, 2),
                pool.createModel("small", priority, 100, 30, 3, 3));
        pool.waitUntilSettled();
        pool.updateModel("small", model -> model.setMemoryBytes(400 << 20));
        pool.advanceSeconds(40);
        assertThat(pool.describeModel("small").rollout().phase()).isEqualTo("rolling");

        pool.restartWorker(pool.listHolders("large").getFirst(), 1.1);
        pool.advanceSeconds(40);

        assertThat(pool.isReserveSatisfied("small") && pool.isReserveSatisfied("large"))
                .as(pool.formatLayout())
                .isTrue();
    }
}
