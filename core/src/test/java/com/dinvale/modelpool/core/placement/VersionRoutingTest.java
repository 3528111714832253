package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which version gets which requests, and which counts toward the reserve, through production routers. */
class VersionRoutingTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void workerThatIsCutOffFromTheLeaderServesNoVersionThatHasLeft(boolean held, boolean gatewayCutOff) {
        fixture.startModel(5, 3, 3, 50);
        pool.gateways.getFirst().leaderUnreachable = gatewayCutOff;
        if (held) {
            fixture.holdCanary("b", 2);
        } else {
            fixture.startRollout("b");
        }
        pool.advanceSeconds(20);
        fixture.findHolder("b").connect(1000_000_000_000L);
        pool.advanceSeconds(5);

        if (held) {
            fixture.abortCanary();
        } else {
            fixture.undoRollout();
        }
        fixture.waitForPhase("complete");
        pool.advanceSeconds(0.2);

        assertThat(fixture.collectReplies(10)).extracting(Reply::digest).containsOnly(FIRST);
        assertThat(pool.countReady(MODEL, "b")).isPositive();
    }

    @Test
    void heldCanaryKeepsItsShareWhileTheActiveDigestReloads() {
        fixture.startModel(3, 1, 1, 0);
        fixture.holdCanary("b", 1);
        pool.advanceSeconds(10);

        fixture.findHolder(FIRST).kill();
        fixture.rate = 30;

        assertThat(fixture.collectReplies(5))
                .filteredOn(reply -> reply.digest().equals("b"))
                .hasSizeLessThan(8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canaryDoesNotDisplaceTheOnlyProvenReplica(boolean held) {
        fixture.startModel(1, 1, 0, 0);
        pool.advanceSeconds(20);

        if (held) {
            fixture.holdCanary("b", 1);
        } else {
            fixture.startRollout("b");
        }
        pool.advanceSeconds(10);

        assertThat(pool.countReady(MODEL, FIRST)).isEqualTo(1);
    }

    @Test
    void unloadedModelDisplacesItsHeldCanary() {
        fixture.startModel(1, 1, 0, 0);
        fixture.restartCluster();
        fixture.holdCanary("b", 1);
        pool.advanceSeconds(20);
        assertThat(pool.countReady(MODEL, "b")).isEqualTo(1);

        fixture.rate = 10;
        pool.advanceSeconds(10);

        assertThat(pool.countReady(MODEL, FIRST)).isEqualTo(1);
    }

    @Test
    void heldCanaryDoesNotHideThatItsModelNeverLoaded() {
        pool.addWorkers(2, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel(MODEL, Priority.STANDARD, 512, 30, 0, 0));

        fixture.holdCanary("b", 5);
        pool.advanceSeconds(10);

        assertThat(fixture.getRollout().phase()).isEqualTo("unloaded");
    }

    /** With capacity for one replica per worker, the reserve needs the canary's worker in the end. */
    @ParameterizedTest
    @CsvSource({"5, 3", "4, 1"})
    void reserveIsRestoredWhileTheCanaryHangsInItsLoad(int workerCount, int maxModels) {
        fixture.startModel(workerCount, maxModels, 2, 0);
        pool.hangingDigests.add("b");
        fixture.startRollout("b");
        pool.advanceSeconds(2);

        for (int count = 0; count < 2; count++) {
            fixture.findHolder(FIRST).kill();
            assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied(MODEL))).isLessThan(3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void incompatibleDigestGetsNoRequestAndIsNotDescribed(boolean held) {
        fixture.startModel(24, 3, 20, 400);
        pool.signaturesByDigest.put("b", RolloutFixture.createSignature("x", "renamed"));

        if (held) {
            fixture.holdCanary("b", 100);
        } else {
            fixture.startRollout("b");
        }

        assertThat(fixture.collectReplies(5)).extracting(Reply::digest).containsOnly(FIRST);
        assertThat(pool.gateways.getFirst().router.findSignature(MODEL, "")).isEqualTo(RolloutFixture.SIGNATURE);
    }

    @Test
    void servingDigestThatBecomesTheHeldCanaryKeepsTheReserveInUse() {
        fixture.startModel(10, 3, 8, 200);
        fixture.holdCanary("b", 0);
        fixture.abortCanary();

        fixture.editModel(
                "apply",
                model -> model.setActiveDigest("b").setCanaryDigest(FIRST).setCanaryPercent(5));

        assertThat(fixture.collectReplies(20)).allMatch(Reply::isSuccess);
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
        assertThat(fixture.collectReplies(10))
                .filteredOn(reply -> reply.digest().equals(FIRST))
                .hasSizeBetween(60, 140);
    }

    @Test
    void requestForAHaltedDigestIsRefusedAtOnce() {
        fixture.startModel(3, 3, 0, 10);
        pool.unloadableDigests.add("b");
        fixture.startRollout("b");
        fixture.waitForPhase("halted");
        List<Reply> replies = new ArrayList<>();

        pool.gateways.getFirst().sendRequest(MODEL, "b", replies::add);

        assertThat(replies).extracting(Reply::status).containsExactly("NO_CAPACITY");
    }

    @Test
    void requestsThatQueueForACanaryDelayNoOthers() {
        fixture.startModel(6, 1, 0, 30);
        fixture.editModel("apply", model -> model.setMaxReplicas(2));
        fixture.holdCanary("b", 1);
        pool.advanceSeconds(5);

        IntStream.range(0, 300).forEach(_ -> pool.gateways.getFirst().sendRequest(MODEL, "b", _ -> {}));

        assertThat(fixture.collectReplies(5))
                .isNotEmpty()
                .allMatch(reply -> reply.isSuccess() && reply.latencyNanos() < RolloutFixture.DEADLINE_NANOS);
    }

    @Test
    void heldCanaryIsNoAlternativeToTheOnlyServingReplica() {
        fixture.startModel(2, 1, 1, 5);
        fixture.holdCanary("b", 0);
        fixture.editModel("apply", model -> model.setMaxReplicas(1).setDeadlineNanos(10_000_000_000L));
        pool.advanceSeconds(15);
        assertThat(pool.countReady(MODEL, "b")).isEqualTo(1);

        fixture.behaviorsByDigest.put(FIRST, SimulatedWorker.Behavior.FAILING);

        assertThat(fixture.collectReplies(5))
                .anyMatch(reply -> reply.status().equals("MODEL_FAILED"))
                .noneMatch(reply -> reply.digest().equals("b") || reply.status().equals("NO_CAPACITY"));
    }

    @Test
    void abandonedCanaryStaysPinnedUntilTheReserveIsConfirmed() {
        fixture.startModel(4, 1, 2, 0);
        fixture.startRollout("b");
        pool.advanceUntil(() -> pool.countReady(MODEL, "b") == 1);

        fixture.findHolder(FIRST).kill();
        fixture.startRollout("c");
        pool.advanceSeconds(0.1);

        assertThat(pool.countReady(MODEL, "b")).isEqualTo(1);
        fixture.waitForPhase("complete");
    }
}
