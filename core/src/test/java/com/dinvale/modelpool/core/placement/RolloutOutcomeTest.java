package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A version is judged by the outcome of every attempt, through production routers. */
class RolloutOutcomeTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    @ParameterizedTest
    @EnumSource(value = Behavior.class, mode = EnumSource.Mode.EXCLUDE, names = "GOOD")
    void badDigestHaltsAndEveryRequestGetsATimelyResult(Behavior behavior) {
        fixture.startModel(8, 3, 6, 50);
        fixture.behaviorsByDigest.put("b", behavior);

        fixture.startRollout("b");
        pool.advanceSeconds(20);

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
        assertThat(fixture.replies).extracting(Reply::digest).containsOnly(FIRST);
    }

    @ParameterizedTest
    @CsvSource({
        "SLOW, false, 3, 50",
        "BLOCKING, false, 3, 50",
        "SLOW, true, 0, 50",
        "BLOCKING, false, 0, 50",
        "BLOCKING, true, 3, 0.5",
        "REJECTING, true, 0, 0.5"
    })
    void badDigestHaltsWithoutHedgesAReserveOrManyRequests(
            Behavior behavior, boolean hedging, int reserve, double rate) {
        pool.hedging = hedging;
        fixture.startModel(5, 3, reserve, rate);
        fixture.behaviorsByDigest.put("b", behavior);

        fixture.startRollout("b");
        pool.advanceSeconds(60);

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @Test
    void resultsOfTheSameDigestProveNoOtherMemory() {
        fixture.startModel(24, 3, 20, 200);
        pool.behaviors = version -> version.getMemoryBytes() == 512 << 20 ? Behavior.GOOD : Behavior.FAILING;

        fixture.editModel("apply", model -> model.setMemoryBytes(600 << 20));

        assertThat(fixture.collectReplies(20)).allMatch(Reply::isSuccess);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    private void sendOneRequestToCanary(Behavior behavior) {
        fixture.startModel(4, 3, 2, 0);
        fixture.behaviorsByDigest.put("b", behavior);
        fixture.startRollout("b");
        pool.advanceUntil(() -> pool.gateways.getFirst().router.isModelReady(MODEL, "b"));
        pool.gateways.getFirst().sendRequest(MODEL, "b", fixture.replies::add);
    }

    @Test
    void oneMalformedRequestOfAQuietModelEndsTheCanaryPhaseToo() {
        sendOneRequestToCanary(Behavior.REJECTING);

        pool.advanceSeconds(20);

        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
    }

    @ParameterizedTest
    @CsvSource({
        "BLOCKING, BLOCKING, halted",
        "FAILING, FAILING, halted",
        "SLOW, GOOD, complete",
        "FAILING, GOOD, complete"
    })
    void oneFailedRequestLeavesTheVerdictToTheNextOnes(Behavior first, Behavior later, String expectedPhase) {
        sendOneRequestToCanary(first);
        pool.advanceSeconds(20);
        assertThat(fixture.getRollout().phase()).isEqualTo("canary");
        assertThat(fixture.getRollout().reason()).contains("has yet to give a result");

        fixture.behaviorsByDigest.put("b", later);
        for (int count = 0; count < 2; count++) {
            pool.gateways.getFirst().sendRequest(MODEL, "b", fixture.replies::add);
            pool.advanceSeconds(25);
        }

        assertThat(fixture.getRollout().phase()).isEqualTo(expectedPhase);
    }

    @ParameterizedTest
    @CsvSource({"1, complete", "3, halted"})
    void killedCanaryCountsOnceHoweverManyRequestsItWasRunning(int killCount, String expectedPhase) {
        pool.addGateways(1);
        pool.addWorkers(4, SimulatedPool.createSpec(8, 3072, 3));
        pool.addModels(
                pool.createModel(MODEL, Priority.STANDARD, 512, 2000, 0, 2).setDeadlineNanos(20_000_000_000L));
        fixture.waitForPhase("complete");
        fixture.startRollout("b");

        for (int count = 0; count < killCount; count++) {
            pool.advanceUntil(() -> pool.gateways.getFirst().router.isModelReady(MODEL, "b"));
            for (int index = 0; index < 3; index++) {
                pool.gateways.getFirst().sendCancelledRequest(MODEL, "b", 500_000_000, _ -> {});
            }
            pool.advanceSeconds(0.3);
            pool.workersById.values().stream()
                    .filter(worker -> worker.listReady(MODEL).stream()
                            .anyMatch(replica -> replica.getDigest().equals("b")))
                    .forEach(SimulatedWorker::crashReplicas);
            pool.advanceSeconds(0.1);
        }
        pool.advanceSeconds(30);
        fixture.rate = 2;
        pool.advanceSeconds(60);

        assertThat(fixture.getRollout().phase()).as("%s", fixture.getRollout()).isEqualTo(expectedPhase);
    }

    @Test
    void inputsThatTheProvenVersionFailsTooHaltNothing() {
        sendOneRequestToCanary(Behavior.FAILING);
        fixture.behaviorsByDigest.put(FIRST, Behavior.FAILING);
        for (int count = 0; count < 8; count++) {
            pool.gateways.getFirst().sendRequest(MODEL, count % 2 == 0 ? FIRST : "b", fixture.replies::add);
            pool.advanceSeconds(3);
        }

        assertThat(fixture.getRollout().phase()).isEqualTo("canary");
    }

    @ParameterizedTest
    @CsvSource({"12, 3, 8", "9, 1, 8", "12, 3, 0"})
    void versionThatHaltsWhileRollingGetsNoFurtherRequest(int workerCount, int maxModels, int reserve) {
        fixture.startModel(workerCount, maxModels, reserve, 100);
        fixture.startRollout("b");
        pool.advanceUntil(() -> pool.countReady(MODEL, "b") > 0);
        pool.loadNanos = 5_000_000_000L;
        fixture.waitForPhase("rolling");
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);
        fixture.waitForPhase("halted");
        pool.advanceSeconds(0.2);

        fixture.behaviorsByDigest.clear();

        List<Reply> replies = fixture.collectReplies(20);
        // Without a reserve, the model lacks the halted replica's slots for one load.
        assertThat(replies.stream().filter(reply -> !reply.isSuccess()).count())
                .isLessThanOrEqualTo(reserve > 0 ? 0 : replies.size() / 20);
        assertThat(replies.stream().filter(Reply::isSuccess).map(Reply::digest).distinct())
                .containsOnly(FIRST);
        assertThat(pool.countReady(MODEL, "b")).isZero();
        assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
    }

    @Test
    void newLeaderDoesNotProveAVersionThatHasOnlyFailed() {
        sendOneRequestToCanary(Behavior.FAILING);
        pool.advanceSeconds(1);

        pool.replaceLeader(0.1);
        pool.advanceSeconds(30);

        assertThat(fixture.getRollout().phase()).isEqualTo("canary");
        assertThat(fixture.getRollout().reason()).contains("has yet to give a result");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void modelThatOnlyLooksIdleToTheLeaderProvesNothing(int silentGatewayCount) {
        fixture.startModel(4, 3, 2, 0);
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);
        fixture.startRollout("b");

        pool.gateways.subList(0, silentGatewayCount).forEach(gateway -> {
            gateway.leaderUnreachable = true;
            pool.scheduler.scheduleRepeating(50_000_000, () -> gateway.sendRequest(MODEL, _ -> {}));
        });
        pool.advanceSeconds(30);

        assertThat(fixture.getRollout().phase()).isEqualTo("canary");
        assertThat(fixture.getRollout().reason()).contains("a gateway does not report");
    }

    @Test
    void serviceTimesOfAReplacedVersionAreForgotten() {
        fixture.startModel(4, 3, 2, 20);
        assertThat(pool.describeModel(MODEL).serviceTime()).isNotNull();
        fixture.rate = 0;

        fixture.startRollout("b");
        fixture.waitForPhase("complete");

        assertThat(pool.describeModel(MODEL).serviceTime()).isNull();
    }

    @Test
    void canaryIsJudgedWhereEverySlotIsExclusive() {
        fixture.startModel(2, 3, 2, 20);
        pool.updateModel(MODEL, model -> model.setReserveSlots(4));
        pool.advanceSeconds(1);
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);

        fixture.startRollout("b");

        assertThat(fixture.collectReplies(10)).allMatch(Reply::isSuccess);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @ParameterizedTest
    @CsvSource({"20, halted", "0, canary"})
    void promotedCanaryThatHasOnlyFailedIsNotProven(double rate, String expectedPhase) {
        fixture.startModel(3, 3, 1, rate);
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);
        fixture.holdCanary("b", 0);
        pool.advanceSeconds(5);
        pool.gateways.getFirst().sendRequest(MODEL, "b", _ -> {});
        pool.advanceSeconds(20);

        fixture.startRollout("b");

        assertThat(fixture.collectReplies(30)).allMatch(Reply::isSuccess);
        assertThat(fixture.getRollout().phase()).isEqualTo(expectedPhase);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void changeOfMemoryFailsNoRunningRequest(int maxModels) {
        pool.addGateways(1);
        pool.addWorkers(4, SimulatedPool.createSpec(2, 3072, maxModels));
        pool.addModels(
                pool.createModel(MODEL, Priority.STANDARD, 512, 2000, 0, 0).setDeadlineNanos(20_000_000_000L));
        fixture.rate = 2.5;
        pool.advanceSeconds(30);

        fixture.editModel("apply", model -> model.setMemoryBytes(600 << 20));
        fixture.waitForPhase("complete");

        assertThat(pool.describeModel(MODEL).digests().getFirst().failures()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"BLOCKING, halted", "GOOD, complete"})
    void clientsThatCancelBeforeTheDeadlineHideNoBlockedRequest(Behavior behavior, String expectedPhase) {
        fixture.startModel(4, 3, 0, 5);
        fixture.rate = 0;
        AtomicInteger count = new AtomicInteger();
        pool.behaviors = version ->
                version.getDigest().equals("b") && count.incrementAndGet() % 8 >= 4 ? behavior : Behavior.GOOD;
        pool.scheduler.scheduleRepeating(
                50_000_000, () -> pool.gateways.getFirst().sendCancelledRequest(MODEL, "", 500_000_000, _ -> {}));

        fixture.startRollout("b");
        pool.advanceSeconds(60);

        assertThat(fixture.getRollout().phase()).isEqualTo(expectedPhase);
    }

    @ParameterizedTest
    @ValueSource(strings = {"promote", "abort", "undo"})
    void versionThatHaltedOnErrorsNeedsAResultInItsNextRollout(String command) {
        fixture.startModel(4, 3, 2, 0);
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);
        if (command.equals("undo")) {
            fixture.startRollout("b");
        } else {
            fixture.holdCanary("b", 0);
        }
        pool.advanceUntil(() -> pool.gateways.getFirst().router.isModelReady(MODEL, "b"));
        DemandReport.Builder report = DemandReport.newBuilder();
        report.addModelsBuilder()
                .setModel(MODEL)
                .addDigestsBuilder()
                .setDigest("b")
                .setModelFailureCount(3);
        pool.planner.onDemandReport("router-0", report.build());
        pool.advanceSeconds(20);
        if (command.equals("undo")) {
            fixture.undoRollout();
        } else if (command.equals("abort")) {
            fixture.abortCanary();
        }

        fixture.startRollout("b");
        pool.advanceSeconds(30);
        assertThat(fixture.getRollout().phase()).isEqualTo("canary");

        fixture.behaviorsByDigest.clear();
        fixture.rate = 20;
        fixture.waitForPhase("complete");
    }

    @Test
    void errorsOfAnUndoneVersionExemptNoOther() {
        fixture.startModel(4, 3, 2, 50);
        fixture.startRollout("b");
        fixture.waitForPhase("complete");
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);
        pool.advanceSeconds(60);
        fixture.undoRollout();
        fixture.waitForPhase("complete");
        pool.behaviors = version ->
                version.getDigest().equals("c") && pool.random.nextDouble() < 0.4 ? Behavior.FAILING : Behavior.GOOD;

        fixture.startRollout("c");
        pool.advanceSeconds(30);

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @Test
    void canaryThatTheOnlyBusyGatewayCannotReachProvesNothing() {
        fixture.startModel(3, 1, 1, 0);
        pool.addGateways(1);
        pool.scheduler.scheduleRepeating(
                100_000_000, () -> pool.gateways.getFirst().sendRequest(MODEL, fixture.replies::add));
        pool.addWorkers(4, SimulatedPool.createSpec(2, 1, 1));
        pool.workersById.values().stream()
                .limit(3)
                .filter(worker -> worker.listReady(MODEL).isEmpty())
                .forEach(worker -> {
                    pool.gateways.getFirst().partitionedWorkers.add(worker.id);
                    pool.restartWorker(worker, 0.1);
                });
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);

        fixture.startRollout("b");

        assertThat(fixture.collectReplies(40).stream().map(Reply::status).distinct())
                .containsOnly("OK");
        assertThat(fixture.getRollout().reason()).contains("router-0 has requests, but no link");
    }

    @ParameterizedTest
    @ValueSource(strings = {"canary", "rolling"})
    void burstOfInputsThatBothVersionsFailHaltsNothing(String phase) {
        fixture.startModel(12, 3, 8, 40);
        pool.advanceSeconds(60);
        fixture.startRollout("b");
        pool.advanceUntil(() -> pool.countReady(MODEL, "b") > 0);
        pool.loadNanos = 5_000_000_000L;
        fixture.waitForPhase(phase);

        pool.behaviors = _ -> Behavior.FAILING;
        pool.advanceSeconds(3);
        pool.behaviors = _ -> Behavior.GOOD;
        pool.advanceSeconds(60);

        assertThat(fixture.getRollout().phase()).as("%s", fixture.getRollout()).isEqualTo("complete");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void versionThatFailsAfterReplacingMostReplicasGivesNoFurtherResult(int reserve) {
        fixture.startModel(14, 3, reserve, reserve == 0 ? 250 : 60);
        fixture.startRollout("b");
        fixture.waitForPhase("rolling");
        pool.advanceUntil(() -> countActiveReplicas("b") > countActiveReplicas(FIRST));
        assertThat(fixture.getRollout().phase()).isEqualTo("rolling");

        DemandReport.Builder report = DemandReport.newBuilder();
        report.addModelsBuilder()
                .setModel(MODEL)
                .addDigestsBuilder()
                .setDigest("b")
                .setModelFailureCount(2000);
        pool.planner.onDemandReport("router-0", report.build());
        pool.advanceUntil(() -> !fixture.getRollout().phase().equals("rolling"));

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
        pool.advanceSeconds(0.1);
        assertThat(fixture.collectReplies(10)).extracting(Reply::digest).containsOnly(FIRST);
        assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
    }

    private long countActiveReplicas(String digest) {
        return pool.listReady(MODEL).stream()
                .filter(replica ->
                        replica.getDigest().equals(digest) && replica.getReplicaClass() != ReplicaClass.STANDBY)
                .count();
    }

    private void failWithoutAProvenReplica() {
        fixture.startModel(6, 3, 2, 40);
        fixture.startRollout("b");
        fixture.waitForPhase("rolling");
        pool.loadNanos = 5_000_000_000L;
        pool.advanceSeconds(0.5);
        pool.workersById.values().stream()
                .filter(worker -> worker.listReady(MODEL).stream()
                        .anyMatch(replica -> replica.getDigest().equals(FIRST)))
                .forEach(SimulatedWorker::kill);
        pool.advanceSeconds(0.2);
        DemandReport.Builder report = DemandReport.newBuilder();
        report.addModelsBuilder()
                .setModel(MODEL)
                .addDigestsBuilder()
                .setDigest("b")
                .setModelFailureCount(25);
        pool.planner.onDemandReport("router-0", report.build());
    }

    @Test
    void versionThatHaltsWithoutAProvenReplicaGivesNoResult() {
        failWithoutAProvenReplica();
        fixture.waitForPhase("halted");

        assertThat(fixture.collectResultDigests()).as("digests of the results").containsOnly(FIRST);
    }

    @Test
    void versionThatHaltsAfterReplacingEveryReplicaServesOnlyUntilTheProvenOneHasLoaded() {
        failWithoutAProvenReplica();
        fixture.waitForPhase("rolling_back");

        assertThat(fixture.collectReplies(6).stream().map(Reply::status).distinct())
                .containsOnly("OK");
        assertThat(fixture.collectReplies(5).stream().map(Reply::digest).distinct())
                .containsOnly(FIRST);
    }
}
