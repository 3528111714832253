package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rollout of a model without requests does not wait for them, and keeps its rollback until one has had a result. */
class IdleRolloutTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    /** Leaves a model that has served without a replica. A new leader does not know its signature. */
    private void startUnloadedModel(boolean newLeader) {
        fixture.startModel(4, 3, 0, 20);
        fixture.rate = 0;
        fixture.editModel("apply", model -> model.setStandbyReplicas(0));
        pool.advanceSeconds(20);
        List.copyOf(pool.workersById.values()).forEach(worker -> pool.restartWorker(worker, 1));
        if (newLeader) {
            pool.replaceLeader(0.1);
        }
        pool.advanceSeconds(10);
        assertThat(pool.listReady(MODEL)).isEmpty();
        fixture.replies.clear();
    }

    @ParameterizedTest
    @CsvSource({"false, 45", "true, 45", "false, 0.2"})
    void nextRequestsGoToTheNewVersion(boolean newLeader, double delaySeconds) {
        startUnloadedModel(newLeader);

        fixture.startRollout("b");
        pool.advanceSeconds(delaySeconds);
        fixture.rate = 10;

        assertThat(fixture.collectReplies(20)).extracting(Reply::digest).containsOnly("b");
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
        assertThat(fixture.getRecord().hasStable()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void versionThatDoesNotLoadOrBreaksClientsHaltsWithoutARequest(boolean newLeader, boolean unloadable) {
        startUnloadedModel(newLeader);
        if (unloadable) {
            pool.unloadableDigests.add("b");
        } else {
            pool.signaturesByDigest.put("b", RolloutFixture.createSignature("renamed", "y"));
        }

        fixture.startRollout("b");
        pool.advanceSeconds(20);

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
        fixture.rate = 10;
        assertThat(fixture.collectReplies(10)).extracting(Reply::digest).containsOnly(FIRST);
    }

    @Test
    void modelThatHasBecomeBusyDuringTheLoadGetsACanaryStage() {
        startUnloadedModel(false);
        pool.loadNanos = 20_000_000_000L;

        fixture.startRollout("b");
        pool.advanceSeconds(1);
        fixture.rate = 10;
        pool.advanceUntil(() -> fixture.getRecord().getActive().getStage() != Stage.UNCHECKED);

        assertThat(fixture.getRecord().getActive().getStage()).isEqualTo(Stage.CANARY);
    }

    private void completeWithoutRequests(int reserve) {
        fixture.startModel(4, 3, reserve, 0);
        pool.advanceSeconds(15);
        fixture.startRollout("b");
        pool.advanceSeconds(15);
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
    }

    @ParameterizedTest
    @CsvSource({"FAILING, 0", "BLOCKING, 0", "REJECTING, 0", "FAILING, 2", "SLOW, 2", "REJECTING, 2"})
    void versionThatGivesNoResultIsRolledBack(Behavior behavior, int reserve) {
        fixture.behaviorsByDigest.put("b", behavior);
        completeWithoutRequests(reserve);
        pool.replaceLeader(0.1);
        pool.advanceSeconds(60);

        fixture.rate = 10;
        pool.advanceSeconds(40);

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
        assertThat(fixture.collectReplies(10)).extracting(Reply::digest).containsOnly(FIRST);
    }

    @ParameterizedTest
    @CsvSource({
        "FAILING, FAILING, start, model.0",
        "REJECTING, REJECTING, start, model.0",
        "FAILING, GOOD, start, c",
        "GOOD, FAILING, start, b",
        "FAILING, GOOD, unloadable, model.0",
        "GOOD, GOOD, unloadable, b",
        "FAILING, GOOD, memory, model.0",
        "REJECTING, GOOD, memory, model.0",
        "FAILING, GOOD, undo, model.0",
        "GOOD, GOOD, undo, b"
    })
    void rollbackOutlastsFurtherChangesWithoutRequests(
            Behavior first, Behavior second, String change, String expectedDigest) {
        fixture.behaviorsByDigest.putAll(Map.of("b", first, "c", second));
        completeWithoutRequests(0);
        if (change.equals("unloadable")) {
            pool.unloadableDigests.add("c");
        }
        if (change.equals("memory")) {
            fixture.editModel("apply", model -> model.setMemoryBytes(600 << 20));
        } else {
            fixture.startRollout("c");
        }
        pool.advanceSeconds(20);
        if (change.equals("undo")) {
            fixture.undoRollout();
            pool.advanceSeconds(20);
        }

        fixture.rate = 10;
        pool.advanceSeconds(40);

        assertThat(fixture.collectReplies(10).stream().map(Reply::digest).distinct())
                .containsOnly(expectedDigest);
    }

    @Test
    void stableVersionThatRejectsEveryRequestIsReplacedAfterAHalt() {
        fixture.behaviorsByDigest.put("b", Behavior.REJECTING);
        completeWithoutRequests(0);
        pool.unloadableDigests.add("c");
        fixture.startRollout("c");
        pool.advanceSeconds(20);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");

        fixture.rate = 10;
        pool.advanceSeconds(40);

        assertThat(fixture.collectResultDigests())
                .as("digests with results after the halt")
                .containsExactly(FIRST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unloadable", "c"})
    void malformedRequestsAfterTwoChangesReviveNoRetiredDigest(String second) {
        completeWithoutRequests(0);
        pool.unloadableDigests.add("unloadable");
        fixture.startRollout(second);
        pool.advanceSeconds(20);
        pool.behaviors = _ -> Behavior.REJECTING;
        fixture.rate = 10;
        pool.advanceSeconds(40);
        fixture.rate = 0;
        pool.advanceSeconds(30);

        pool.behaviors = _ -> Behavior.GOOD;
        fixture.rate = 10;

        assertThat(fixture.collectResultDigests()).containsExactly(second.equals("c") ? "c" : "b");
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILING", "REJECTING"})
    void firstInputsThatEveryVersionFailsHaltNothing(Behavior behavior) {
        completeWithoutRequests(0);
        pool.behaviors = _ -> behavior;
        fixture.rate = 10;
        pool.advanceSeconds(8);

        pool.behaviors = _ -> Behavior.GOOD;
        pool.advanceSeconds(30);

        assertThat(fixture.collectReplies(10)).extracting(Reply::digest).containsOnly("b");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void oneResultEndsTheAutomaticRollback(int reserve) {
        completeWithoutRequests(reserve);
        pool.gateways.getFirst().sendRequest(MODEL, fixture.replies::add);
        pool.advanceSeconds(5);

        fixture.behaviorsByDigest.put("b", Behavior.FAILING);
        fixture.rate = 10;

        assertThat(fixture.collectResultDigests()).isEmpty();
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
    }

    @Test
    void firstLoadsNeedNoRevisionAndManyPromotionsShareOne() {
        pool.addGateways(1);
        pool.addWorkers(40, SimulatedPool.createSpec(2, 3072, 10));
        List<String> names =
                IntStream.range(0, 100).mapToObj(index -> "model-" + index).toList();
        names.forEach(name -> pool.addModels(pool.createModel(name, Priority.STANDARD, 64, 5, 0, 0)));
        long initialRevision = pool.policy.getRevision();
        pool.advanceSeconds(5);
        names.forEach(pool.planner::requestReplica);
        pool.advanceSeconds(40);
        assertThat(pool.policy.getRevision()).isEqualTo(initialRevision);

        names.forEach(name -> pool.startRollout(name, name + ".1"));
        long editedRevision = pool.policy.getRevision();
        pool.advanceSeconds(40);

        assertThat(names)
                .allMatch(name -> pool.describeModel(name).rollout().phase().equals("complete"));
        assertThat(pool.policy.getRevision() - editedRevision).isBetween(1L, 20L);
    }
}
