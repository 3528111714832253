package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** Leaves the state as a release without records stores it. The gateways of that release report no routings. */
    private void dropRecords() {
        pool.routingsReported = false;
        pool.state = ReplicatedState.parseState(
                pool.state.message().toBuilder().clearRollouts().build());
    }

    @ParameterizedTest
    @CsvSource({"2, false", "0, false", "2, true", "0, true"})
    void incompatibleDigestStaysHaltedAfterARestart(int reserve, boolean withoutRecords) {
        fixture.startModel(4, 3, reserve, 20);
        pool.signaturesByDigest.put("b", RolloutFixture.createSignature("renamed", "y"));
        finishRollout("b", "halted");
        if (withoutRecords) {
            dropRecords();
        }

        fixture.restartCluster();

        assertOnlyResultsOf(FIRST, 30);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"canary", "rolling", "complete"})
    void rolloutWithoutARecordGoesOnAndLosesNoRequest(String phase) {
        fixture.startModel(12, 3, 8, 100);
        finishRollout("b", phase);
        pool.advanceSeconds(2);
        dropRecords();

        pool.replaceLeader(0.5);
        fixture.waitForPhase("complete");

        assertOnlyResultsOf("b", 5);
        assertThat(fixture.replies).allMatch(Reply::isSuccess);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void undoneDigestDoesNotReturnWhenLoadsFailAfterARestart(boolean withoutRecords) {
        fixture.startModel(3, 3, 3, 20);
        finishRollout("b", "complete");
        fixture.undoRollout();
        fixture.waitForPhase("complete");
        if (withoutRecords) {
            dropRecords();
        }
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

    private void restartWithoutRecordsAfterAHaltAnd(String digest) {
        fixture.startModel(4, 3, 2, 20);
        pool.signaturesByDigest.put("b", RolloutFixture.createSignature("renamed", "y"));
        finishRollout("b", "halted");
        finishRollout(digest, "complete");
        dropRecords();
        fixture.restartCluster();
    }

    @Test
    void haltedDigestThatWasTakenBackStaysOutWithoutRecords() {
        restartWithoutRecordsAfterAHaltAnd(FIRST);

        assertOnlyResultsOf(FIRST, 30);
    }

    @Test
    void haltedDigestThatWasSupersededStaysOutWithoutRecords() {
        restartWithoutRecordsAfterAHaltAnd("c");

        assertThat(fixture.collectReplies(30).stream()
                        .filter(reply -> reply.digest().equals("b"))
                        .count())
                .as("results of the halted digest")
                .isZero();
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
    @CsvSource({
        "2, b, b, complete",
        "2, failing, model.0, halted",
        "0, b failing, b, halted",
        "2, b c d, d, complete",
        "0, b c d, d, complete",
        "2, b renamed, b, halted",
        "0, renamed1 renamed2, model.0, halted",
        "2, renamed1 renamed2 c, c, complete",
        "2, renamed model.0 renamed, model.0, halted",
        "0, b unloadable renamed, b, halted",
        "2, wider b c, wider, halted",
        "2, failing renamed, model.0, halted"
    })
    void historyWithoutRecordsIsDecidedAgainByLoading(
            int reserve, String digests, String expectedDigest, String expectedPhase) {
        fixture.startModel(4, 3, reserve, 20);
        finishRollouts(digests);
        dropRecords();

        fixture.restartCluster();

        assertThat(fixture.collectReplies(40).stream()
                        .filter(Reply::isSuccess)
                        .map(Reply::digest)
                        .distinct())
                .containsOnly(expectedDigest);
        assertThat(fixture.collectReplies(5)).extracting(Reply::digest).containsOnly(expectedDigest);
        assertThat(fixture.getRollout().phase()).isEqualTo(expectedPhase);
    }

    @ParameterizedTest
    @CsvSource({"start, d", "undo, b", "revoke, c", "leader, c"})
    void verificationOfAHistoryGoesOnAfterAChange(String change, String expectedDigest) {
        fixture.startModel(3, 1, 2, 20);
        finishRollouts("renamed b c");
        dropRecords();
        fixture.restartCluster();
        pool.advanceUntil(() -> pool.countReady(RolloutFixture.MODEL, FIRST) > 0);
        pool.advanceSeconds(0.3);
        fixture.replies.clear();

        switch (change) {
            case "start" -> fixture.startRollout("d");
            case "undo" -> fixture.undoRollout();
            case "revoke" -> fixture.revokeDigest("b");
            default -> pool.replaceLeader(0.1);
        }
        fixture.waitForPhase("complete");

        assertThat(fixture.replies.stream().map(Reply::digest).distinct()).doesNotContain("renamed");
        assertOnlyResultsOf(expectedDigest, 5);
    }

    @ParameterizedTest
    @CsvSource({"renamed c, c", "b c, b"})
    void undoWithoutRecordsGivesThePreviousDigestATrial(String digests, String expectedDigest) {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts(digests);
        dropRecords();
        pool.replaceLeader(0.1);
        pool.advanceSeconds(5);

        fixture.undoRollout();
        pool.advanceSeconds(20);

        assertOnlyResultsOf(expectedDigest, 5);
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
    void firstVersionIsProvenAgainByAResult() {
        fixture.behaviorsByDigest.put(FIRST, SimulatedWorker.Behavior.FAILING);
        fixture.startModel(4, 3, 2, 20);
        assertThat(fixture.getRecord().getProvenList()).isEmpty();

        fixture.behaviorsByDigest.clear();
        fixture.restartCluster();
        pool.advanceSeconds(10);

        assertThat(fixture.getRecord().getProvenList()).hasSize(1);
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

    @ParameterizedTest
    @ValueSource(strings = {FIRST, "b"})
    void completedRolloutWithoutARecordNeedsNoSpareCapacityAfterARestart(String digest) {
        fixture.startModel(2, 2, 2, 20);
        finishRollout(digest, "complete");
        for (long mebibytes : List.of(600, 512)) {
            fixture.editModel("apply", model -> model.setMemoryBytes(mebibytes << 20));
            fixture.waitForPhase("complete");
        }
        pool.addModels(pool.createModel("other", Priority.STANDARD, 2500, 30, 0, 2));
        pool.waitUntilSettled();
        dropRecords();

        fixture.restartCluster();

        assertOnlyResultsOf(digest, 30);
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
        assertThat(pool.isReserveSatisfied("other")).isTrue();
    }

    @Test
    void digestThatHaltedOnAPartOfItsRequestsHaltsAgainWithoutRecords() {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("failing");
        pool.behaviors = version -> version.getDigest().equals("failing") && pool.random.nextDouble() < 0.4
                ? SimulatedWorker.Behavior.FAILING
                : SimulatedWorker.Behavior.GOOD;
        dropRecords();

        fixture.restartCluster();
        pool.advanceSeconds(30);

        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "wider", "renamed"})
    void undoneDigestStaysOutWithoutRecordsAndHistory(String digest) {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts(digest);
        fixture.undoRollout();
        fixture.waitForPhase("complete");
        pool.state = ReplicatedState.parseState(
                pool.state.message().toBuilder().clearRollouts().clearHistory().build());

        fixture.restartCluster();

        assertOnlyResultsOf(FIRST, 20);
        fixture.undoRollout();
        assertThat(fixture.getPolicy().getActiveDigest()).isEqualTo(FIRST);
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
        fixture.startModel(4, 3, 2, 0);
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

    @ParameterizedTest
    @CsvSource({"true, 10", "false, 60"})
    void retiredArtifactThatIsLostDoesNotBlockAModelWithoutARecord(boolean activeCached, int seconds) {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("b");
        pool.unfetchableDigests.add(FIRST);
        pool.getCachingWorkers(FIRST).clear();
        pool.getCachingWorkers("b").removeIf(_ -> !activeCached);
        dropRecords();

        fixture.restartCluster();

        assertOnlyResultsOf("b", seconds);
    }

    @Test
    @ExpectedFailure(journal = "upgrade-revives-halted-digest.md", message = "digests of the results")
    void haltedDigestStaysOutWithoutRecordsAndItsPredecessor() {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("renamed c");
        fixture.revokeDigest(FIRST);
        dropRecords();
        fixture.restartCluster();

        assertThat(fixture.collectResultDigests()).as("digests of the results").containsOnly("c");
    }

    @Test
    @ExpectedFailure(journal = "upgrade-revives-halted-digest.md", message = "digests of the results")
    void failingInputsAfterAnUpgradeReviveNoRetiredDigest() {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("b renamed");
        fixture.behaviorsByDigest.put("b", SimulatedWorker.Behavior.FAILING);
        fixture.behaviorsByDigest.put(FIRST, SimulatedWorker.Behavior.FAILING);
        pool.advanceSeconds(1);
        dropRecords();
        fixture.restartCluster();
        pool.advanceSeconds(20);
        fixture.behaviorsByDigest.clear();

        assertThat(fixture.collectResultDigests()).as("digests of the results").containsOnly("b");
    }
}
