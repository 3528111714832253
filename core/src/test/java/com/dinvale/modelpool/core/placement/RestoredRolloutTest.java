package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.core.policy.BackupMerge;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RolloutLedger;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Records from a backup, or from a controller of an earlier release, take no rollout back and revive no halted digest. */
class RestoredRolloutTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    private void finishRollout(SimulatedWorker.Behavior behavior) {
        fixture.behaviorsByDigest.put("b", behavior);
        fixture.startRollout("b");
        fixture.waitForPhase(behavior == SimulatedWorker.Behavior.GOOD ? "complete" : "halted");
        pool.advanceSeconds(2);
    }

    private void repeatRollout(SimulatedWorker.Behavior behavior) {
        fixture.undoRollout();
        fixture.waitForPhase("complete");
        finishRollout(behavior);
    }

    /** Does to {@code saved} what a forced restore does after later revisions. */
    private void restoreRecords(RolloutLedger saved, boolean workersRestarted) {
        pool.state = pool.state.replaceRollouts(saved.retainEndedRollouts(true));
        if (workersRestarted) {
            fixture.restartCluster();
        } else {
            pool.replaceLeader(0.1);
        }
    }

    @ParameterizedTest
    @CsvSource({"2, false, false", "2, true, false", "2, true, true", "0, false, false", "0, false, true"})
    void secondAttemptThatCompletedAfterTheBackupStaysInService(
            int reserve, boolean fullPool, boolean workersRestarted) {
        fixture.startModel(2, 2, reserve, 20);
        finishRollout(SimulatedWorker.Behavior.FAILING);
        RolloutLedger saved = pool.state.rollouts();
        repeatRollout(SimulatedWorker.Behavior.GOOD);
        if (fullPool) {
            pool.addModels(pool.createModel("other", Priority.STANDARD, 2500, 30, 0, 2));
            pool.waitUntilSettled();
        }
        fixture.replies.clear();

        restoreRecords(saved, workersRestarted);

        assertThat(fixture.collectResultDigests()).containsExactly("b");
        assertThat(fixture.replies).allMatch(reply -> workersRestarted || reply.isSuccess());
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void secondAttemptThatHaltedAfterTheBackupStaysOutOfService(boolean workersRestarted) {
        fixture.startModel(4, 3, 2, 20);
        finishRollout(SimulatedWorker.Behavior.GOOD);
        RolloutLedger saved = pool.state.rollouts();
        repeatRollout(SimulatedWorker.Behavior.FAILING);

        restoreRecords(saved, workersRestarted);

        assertThat(fixture.collectResultDigests()).containsExactly(FIRST);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void haltedDigestDoesNotCompleteWithoutRequests(boolean haltInBackup, boolean workersRestarted) {
        fixture.startModel(4, 3, 2, 20);
        RolloutLedger earlier = pool.state.rollouts();
        finishRollout(SimulatedWorker.Behavior.FAILING);
        fixture.rate = 0;

        restoreRecords(haltInBackup ? pool.state.rollouts() : earlier, workersRestarted);
        pool.advanceSeconds(60);

        assertThat(pool.countReady(RolloutFixture.MODEL, FIRST)).isGreaterThanOrEqualTo(2);
    }

    @Test
    void modelThatABackupAddsKeepsItsHalt() {
        fixture.startModel(4, 3, 2, 20);
        finishRollout(SimulatedWorker.Behavior.FAILING);
        ReplicatedState backup = pool.state;
        List<ModelPolicy> models = backup.policy().getPolicy().getModelsList().stream()
                .map(model -> model.toBuilder()
                        .clearPreviousDigest()
                        .clearPreviousVersion()
                        .build())
                .toList();
        pool.updatePolicy(Policy.Builder::clearModels);
        pool.advanceSeconds(5);

        List<RolloutRecord> records = BackupMerge.listRolloutRecords(pool.state, backup, models);
        pool.updatePolicy(
                StateCommand.newBuilder().addAllRollouts(records), "restore", policy -> policy.addAllModels(models));

        assertThat(fixture.collectResultDigests()).containsExactly(FIRST);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @ParameterizedTest
    @CsvSource({"snapshot, canary", "snapshot, halted", "leader, canary", "leader, halted"})
    void recordThatAnEarlierReleaseHasNotUpdatedTakesNoRolloutBack(String source, String savedPhase) {
        fixture.startModel(4, 3, 2, 20);
        fixture.behaviorsByDigest.put("b", SimulatedWorker.Behavior.FAILING);
        fixture.startRollout("b");
        fixture.waitForPhase(savedPhase);
        RolloutLedger saved = pool.state.rollouts();
        repeatRollout(SimulatedWorker.Behavior.GOOD);
        ReplicatedState outdated = pool.state.replaceRollouts(saved);
        assertThat(ReplicatedState.parseSnapshot(outdated.createSnapshot(10), 10)
                        .message())
                .isEqualTo(outdated.message());

        pool.state = source.equals("snapshot")
                ? ReplicatedState.parseSnapshot(outdated.createSnapshot(10), 20)
                : outdated.applyCommand(
                        StateCommand.newBuilder().setTerm(pool.term).build());
        pool.replaceLeader(0.1);

        assertThat(fixture.collectResultDigests()).containsExactly("b");
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
    }

    @Test
    @ExpectedFailure(journal = "restore-reverts-rollout.md", message = "digests of the results")
    void secondAttemptStaysInServiceWithoutReplicasAndRoutings() {
        fixture.startModel(4, 3, 2, 20);
        finishRollout(SimulatedWorker.Behavior.FAILING);
        RolloutLedger saved = pool.state.rollouts();
        repeatRollout(SimulatedWorker.Behavior.GOOD);
        pool.routingsReported = false;
        restoreRecords(saved, true);

        assertThat(fixture.collectResultDigests()).as("digests of the results").containsExactly("b");
    }
}
