package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rollout has shown survives leaders and restarts, and decides where an undo or a revocation leads. */
class RolloutRecordTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    private void assertOnlyResultsOf(String digest, double seconds) {
        assertThat(fixture.collectReplies(seconds))
                .filteredOn(Reply::isSuccess)
                .extracting(Reply::digest)
                .containsOnly(digest);
    }

    private void finishRollout(String digest, String phase) {
        fixture.startRollout(digest);
        fixture.waitForPhase(phase);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 0})
    void incompatibleDigestStaysHaltedAfterARestart(int reserve) {
        fixture.startModel(4, 3, reserve, 20);
        pool.signaturesByDigest.put("b", RolloutFixture.createSignature("renamed", "y"));
        finishRollout("b", "halted");

        fixture.restartCluster();

        assertOnlyResultsOf(FIRST, 30);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @Test
    void provenVersionServesAfterTwoHaltsAndARestart() {
        fixture.startModel(4, 3, 2, 20);
        pool.unloadableDigests.addAll(List.of("b", "c"));
        finishRollout("b", "halted");
        finishRollout("c", "halted");

        fixture.restartCluster();

        assertOnlyResultsOf(FIRST, 20);
    }

    @Test
    void undoneDigestDoesNotReturnWhenLoadsFailAfterARestart() {
        fixture.startModel(3, 3, 3, 20);
        finishRollout("b", "complete");
        fixture.undoRollout();
        fixture.waitForPhase("complete");
        int lastFailingLoad = pool.loadCount + 3;
        pool.loadable = _ -> pool.loadCount > lastFailingLoad;

        fixture.restartCluster();

        assertOnlyResultsOf(FIRST, 30);
    }

    @Test
    void undoUnderANewLeaderMayRemoveAnOutput() {
        fixture.startModel(4, 3, 2, 20);
        pool.signaturesByDigest.put("b", RolloutFixture.createSignature("x", "y", "z"));
        finishRollout("b", "complete");
        pool.replaceLeader(0.1);
        pool.advanceSeconds(5);

        fixture.undoRollout();
        fixture.waitForPhase("complete");

        assertOnlyResultsOf(FIRST, 5);
    }

    @Test
    void repeatedUndoNeitherReturnsNorGoesFurtherBack() {
        fixture.startModel(4, 3, 2, 20);
        finishRollout("b", "complete");
        finishRollout("c", "complete");

        for (int count = 0; count < 3; count++) {
            fixture.undoRollout();
            assertThat(fixture.getPolicy().getActiveDigest()).isEqualTo("b");
            pool.advanceSeconds(10 * count);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoAndRevocationSkipADigestThatHalted(boolean revoke) {
        fixture.startModel(4, 3, 2, 20);
        pool.unloadableDigests.add("b");
        finishRollout("b", "halted");
        finishRollout("c", "complete");

        if (revoke) {
            fixture.revokeDigest("c");
        } else {
            fixture.undoRollout();
        }

        assertThat(fixture.getPolicy().getActiveDigest()).isEqualTo(FIRST);
    }

    @Test
    void undoRestoresTheMemoryOfTheProvenVersion() {
        fixture.startModel(4, 3, 2, 20);
        finishRollout("b", "complete");
        pool.loadable = model -> model.getMemoryBytes() == 512 << 20;
        fixture.editModel("apply", model -> model.setMemoryBytes(8 << 20));
        fixture.waitForPhase("halted");

        fixture.undoRollout();
        fixture.waitForPhase("complete");

        assertOnlyResultsOf("b", 5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revocationAcceptsANewSignatureAndRevivesNoOlderDigest(boolean undone) {
        fixture.startModel(4, 3, 2, 20);
        finishRollout("b", "complete");
        if (undone) {
            fixture.undoRollout();
            fixture.waitForPhase("complete");
        }
        String serving = fixture.getPolicy().getActiveDigest();
        pool.signaturesByDigest.put("c", RolloutFixture.createSignature("x", "renamed"));
        finishRollout("c", "halted");

        fixture.revokeDigest(serving);

        assertOnlyResultsOf("c", 10);
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
    }

    /** Rolls out each digest of the space-separated {@code digests}, whose names say what is wrong with them. */
    private void finishRollouts(String digests) {
        for (String digest : digests.split(" ", -1)) {
            if (digest.startsWith("renamed")) {
                pool.signaturesByDigest.put(digest, RolloutFixture.createSignature("renamed", "y"));
            } else if (digest.equals("wider")) {
                pool.signaturesByDigest.put(digest, RolloutFixture.createSignature("x", "y", "z"));
            }
            pool.unloadableDigests.add("unloadable");
            fixture.behaviorsByDigest.put("failing", SimulatedWorker.Behavior.FAILING);
            fixture.startRollout(digest);
            pool.advanceUntil(() ->
                    List.of("complete", "halted").contains(fixture.getRollout().phase()));
        }
        pool.advanceSeconds(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void versionThatCompletedWithoutRequestsAndThenOnlyFailedIsNotProven(boolean first) {
        String failing = first ? FIRST : "b";
        fixture.behaviorsByDigest.put(failing, SimulatedWorker.Behavior.FAILING);
        fixture.startModel(4, 3, 2, 0);
        finishRollout(failing, "complete");
        fixture.rate = 20;
        pool.advanceSeconds(5);
        finishRollout("c", "complete");

        fixture.undoRollout();

        assertThat(fixture.collectReplies(20).stream().map(Reply::status).distinct())
                .containsOnly("OK");
    }

    @Test
    void rolloutFromAFirstVersionThatHasOnlyFailedCanStillHalt() {
        fixture.behaviorsByDigest.put(FIRST, SimulatedWorker.Behavior.FAILING);
        fixture.startModel(4, 3, 2, 20);

        finishRollouts("unloadable renamed");

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"memory", "revoke", "start"})
    void undoReturnsToNoDigestThatWasRetiredBeforeTheLastRollout(String change) {
        fixture.startModel(4, 3, 2, 20);
        finishRollout("b", "complete");
        if (change.equals("memory")) {
            fixture.editModel("apply", model -> model.setMemoryBytes(600 << 20));
        } else if (change.equals("revoke")) {
            finishRollout("c", "complete");
            fixture.revokeDigest("c");
        } else {
            finishRollouts("renamed");
            fixture.startRollout("b");
        }
        fixture.waitForPhase("complete");

        fixture.undoRollout();

        assertThat(fixture.getPolicy().getActiveDigest()).isEqualTo("b");
        assertThat(fixture.getPolicy().getMemoryBytes()).isEqualTo(512 << 20);
    }

    @Test
    void gatewaysFollowALeaderWhoseDiskHasEveryChangeButAnEarlierTerm() {
        fixture.startModel(4, 3, 2, 20);
        for (long term : List.of(5, 1)) {
            pool.term = term;
            pool.replaceLeader(0.1);
            pool.advanceSeconds(5);
        }

        finishRollout("b", "complete");

        assertOnlyResultsOf("b", 5);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void rolloutDuringAnUndoDoesNotKeepTheUndoneDigestServing(int reserve) {
        fixture.startModel(6, 3, reserve, 20);
        finishRollout("b", "complete");
        pool.hangingDigests.add("c");

        fixture.undoRollout();
        fixture.startRollout("c");
        pool.advanceSeconds(10);

        assertOnlyResultsOf(FIRST, 5);
    }

    @Test
    void workersFollowALeaderWhoseDiskHasEveryChangeButAnEarlierTerm() {
        pool.term = 5;
        pool.replaceLeader(0.1);
        fixture.startModel(2, 3, 2, 20);
        pool.term = 1;
        pool.replaceLeader(0.1);
        pool.advanceSeconds(5);

        fixture.findHolder(FIRST).crashReplicas();
        pool.advanceSeconds(5);

        assertThat(pool.isReserveSatisfied(RolloutFixture.MODEL)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void inputsThatEveryVersionFailsReviveNoRetiredDigest(boolean afterHalt) {
        fixture.startModel(4, 3, 2, 1);
        finishRollouts(afterHalt ? "b renamed" : "b");
        fixture.behaviorsByDigest.put("b", SimulatedWorker.Behavior.FAILING);
        fixture.rate = 20;
        pool.advanceSeconds(5);
        fixture.rate = 0;
        finishRollouts("renamed");
        fixture.behaviorsByDigest.clear();
        fixture.rate = 20;

        assertOnlyResultsOf("b", 10);
        fixture.undoRollout();
        assertThat(fixture.getPolicy().getActiveDigest()).isEqualTo("b");
    }

    @Test
    void manyChangesOfMemoryKeepTheDigestThatTakesOver() {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("renamed b");
        for (int count = 0; count < 9; count++) {
            fixture.editModel("apply", model -> model.setMemoryBytes(model.getMemoryBytes() + 1));
            fixture.waitForPhase("complete");
        }

        fixture.revokeDigest("b");

        assertThat(fixture.getPolicy().getActiveDigest()).isEqualTo(FIRST);
    }
}
