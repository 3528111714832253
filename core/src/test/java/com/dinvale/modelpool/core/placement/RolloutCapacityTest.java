package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void heldCanaryIsPreemptedByDemandOfAHigherPriority() {
        fillPoolWithHeldCanary();

        pool.addModels(pool.createModel("standard", Priority.STANDARD, 100, 30, 0, 0));
        pool.ratesByModel.put("standard", 20.0);
        pool.advanceSeconds(15);

        assertThat(pool.listReady("standard")).isNotEmpty();
    }

    @Test
    void standbyReplicasOfAHeldCanaryArePreemptedByTheActiveDigest() {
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

    @Test
    void crashDuringABlockedRolloutIsRepairedWithTheStableVersion() {
        pool.addWorkers(3, SimulatedPool.createSpec(4, 1024, 3));
        pool.addModels(
                pool.createModel("large", Priority.CRITICAL, 700, 30, 2, 2),
                pool.createModel("small", Priority.CRITICAL, 100, 30, 3, 3));
        pool.waitUntilSettled();
        pool.updateModel("small", model -> model.setMemoryBytes(400 << 20));
        pool.advanceSeconds(40);
        assertThat(pool.describeModel("small").rollout().phase()).isEqualTo("rolling");

        pool.listHolders("large").getFirst().crashReplicas();
        pool.advanceSeconds(40);

        assertThat(pool.isReserveSatisfied("small") && pool.isReserveSatisfied("large"))
                .as(pool.formatLayout())
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource(
            value = Priority.class,
            names = {"CRITICAL", "STANDARD"})
    void drainDuringABlockedRolloutToMoreMemoryLoadsOneReplica(Priority priority) {
        pool.addWorkers(1, SimulatedPool.createSpec(4, 2048, 3));
        pool.addWorkers(2, SimulatedPool.createSpec(4, 512, 3));
        pool.addModels(pool.createModel("model", priority, 400, 30, 2, 2).setStandbyReplicas(0));
        pool.waitUntilSettled();
        pool.updateModel("model", model -> model.setMemoryBytes(600 << 20));
        pool.advanceSeconds(40);
        assertThat(pool.describeModel("model").rollout().phase()).isEqualTo("rolling");
        SimulatedWorker drained = pool.listHolders("model").stream()
                .filter(worker -> worker.listReady("model").getFirst().getMemoryBytes() == 400 << 20)
                .findFirst()
                .orElseThrow();
        int loadCount = pool.loadCount;

        pool.updatePolicy(policy -> policy.addCordonedWorkers(drained.id));
        pool.advanceSeconds(20);

        assertThat(pool.loadCount - loadCount).as("loads").isOne();
        assertThat(drained.listReady("model")).isEmpty();
        assertThat(pool.isReserveSatisfied("model")).isTrue();
    }

    @ParameterizedTest
    @EnumSource(
            value = Priority.class,
            names = {"CRITICAL", "STANDARD"})
    void canaryIsPreemptedByTheReserveOfAnotherModel(Priority priority) {
        pool.addWorkers(3, SimulatedPool.createSpec(2, 1024, 1));
        pool.addModels(
                pool.createModel("rolling", priority, 100, 30, 1, 1),
                pool.createModel("other", priority, 100, 30, 1, 1));
        pool.waitUntilSettled();
        pool.hangingDigests.add("rolling.1");
        pool.startRollout("rolling", "rolling.1");
        pool.advanceSeconds(2);

        pool.listHolders("other").getFirst().kill();
        pool.advanceSeconds(5);

        assertThat(List.of("rolling", "other")).allMatch(pool::isReserveSatisfied);
    }

    /** Returns the replies of a model whose requests cannot be repeated in time. */
    private List<Reply> startModel(Priority priority) {
        pool.addGateways(1);
        pool.addWorkers(2, SimulatedPool.createSpec(3, 1024, 3));
        pool.addModels(
                pool.createModel("model", priority, 100, 300, 4, 2).setDeadlineNanos(500_000_000),
                pool.createModel("surging", Priority.STANDARD, 100, 400, 1, 2).setDeadlineNanos(3_000_000_000L));
        pool.waitUntilSettled();
        List<Reply> replies = new ArrayList<>();
        pool.scheduler.scheduleRepeating(
                200_000_000, () -> pool.gateways.getFirst().sendRequest("model", replies::add));
        return replies;
    }

    private Scheduler.Timer startSurge() {
        return pool.scheduler.scheduleRepeating(
                33_000_000, () -> pool.gateways.getFirst().sendRequest("surging", _ -> {}));
    }

    @ParameterizedTest
    @EnumSource(
            value = Priority.class,
            names = {"CRITICAL", "STANDARD", "BULK"})
    void heldCanaryWithoutASlotLeavesItsShareToTheReserve(Priority priority) {
        List<Reply> replies = startModel(priority);

        pool.updateModel(
                "model",
                model -> model.addApproved(ApprovedArtifact.newBuilder().setDigest("model.1"))
                        .setCanaryDigest("model.1")
                        .setCanaryPercent(30));
        pool.advanceSeconds(10);
        assertThat(replies).extracting(Reply::digest).contains("model.1");
        startSurge();
        pool.advanceSeconds(1);
        replies.clear();
        pool.advanceSeconds(40);

        assertThat(replies.stream().filter(reply -> !reply.isSuccess()).count())
                .as("failures of %d", replies.size())
                .isZero();
    }

    @Test
    void canaryWithoutASlotWaitsForTheEndOfTheSurge() {
        startModel(Priority.BULK);
        Scheduler.Timer surge = startSurge();

        pool.startRollout("model", "model.1");
        pool.advanceSeconds(40);
        surge.cancel();
        pool.advanceSeconds(40);

        assertThat(pool.describeModel("model").rollout().phase()).isEqualTo("complete");
    }

    @Test
    void rolloutCompletesWhileEverySharedSlotIsBusy() {
        List<Reply> replies = startModel(Priority.BULK);
        startSurge();

        pool.startRollout("model", "model.1");
        pool.advanceSeconds(60);

        assertThat(pool.describeModel("model").rollout().phase())
                .as("the phase during the surge")
                .isEqualTo("complete");
        assertThat(replies).filteredOn(reply -> !reply.isSuccess()).isEmpty();
    }

    @Test
    void oneTimeoutDoesNotHaltACanaryThatGetsNoSlot() {
        pool.addWorkers(1, SimulatedPool.createSpec(2, 1024, 3));
        pool.addModels(
                pool.createModel("model", Priority.BULK, 100, 30, 1, 1),
                pool.createModel("surging", Priority.STANDARD, 100, 400, 1, 1));
        pool.waitUntilSettled();
        pool.ratesByModel.put("surging", 30.0);
        pool.startRollout("model", "model.1");
        pool.advanceUntil(() -> pool.countReady("model", "model.1") > 0);

        for (int second = 0; second < 40; second++) {
            DemandReport.Builder report = DemandReport.newBuilder();
            report.addModelsBuilder()
                    .setModel("model")
                    .setOfferedCount(1)
                    .addDigestsBuilder()
                    .setDigest("model.1")
                    .setAttemptCount(1)
                    .setTimeoutCount(second == 0 ? 1 : 0)
                    .setStarvedCount(second == 0 ? 0 : 1);
            pool.planner.onDemandReport("gateway-0", report.build());
            pool.advanceSeconds(1);
        }

        assertThat(pool.describeModel("model").rollout().phase()).isEqualTo("canary");
    }

    @ParameterizedTest
    @ValueSource(doubles = {10, 10.25, 10.5, 10.75, 11, 11.25, 11.5, 11.75})
    void requestThatRunsOnACanaryWhenASurgeBeginsMeetsItsDeadline(double surgeStartSeconds) {
        List<Reply> replies = startModel(Priority.BULK);
        pool.updateModel(
                "model",
                model -> model.addApproved(ApprovedArtifact.newBuilder().setDigest("model.1"))
                        .setCanaryDigest("model.1")
                        .setCanaryPercent(50));
        pool.advanceSeconds(surgeStartSeconds);

        startSurge();
        pool.advanceSeconds(5);

        assertThat(replies).filteredOn(reply -> !reply.isSuccess()).isEmpty();
    }

    @Test
    void canaryThatSharesItsSlotWithItsOwnModelDoesNotHalt() {
        pool.addGateways(1);
        pool.addWorkers(3, SimulatedPool.createSpec(3, 1024, 3));
        pool.addModels(
                pool.createModel("model", Priority.CRITICAL, 100, 300, 8, 3).setDeadlineNanos(440_000_000));
        pool.waitUntilSettled();
        pool.scheduler.scheduleRepeating(
                1_000_000_000 / 24, () -> pool.gateways.getFirst().sendRequest("model", _ -> {}));
        pool.advanceSeconds(8);

        pool.startRollout("model", "model.1");
        pool.advanceSeconds(60);

        assertThat(pool.describeModel("model").rollout()).returns("complete", ModelView.RolloutState::phase);
    }
}
