package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import com.dinvale.modelpool.core.policy.ChangeScope;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The policy alone says which version serves, and the data of earlier releases is migrated to it without a guess. */
class CommittedRolloutTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    /** Rolls out each of the space-separated {@code digests}, whose names say what is wrong with them. */
    private void finishRollouts(String digests) {
        pool.signaturesByDigest.put("renamed", RolloutFixture.createSignature("renamed", "y"));
        fixture.behaviorsByDigest.put("failing", Behavior.FAILING);
        for (String digest : digests.split(" ", -1)) {
            fixture.startRollout(digest);
            fixture.waitForPhase(List.of("renamed", "failing").contains(digest) ? "halted" : "complete");
            pool.advanceSeconds(2);
        }
    }

    /** Replaces the state by its snapshot as an earlier release has written it, and starts every gateway anew. */
    private void loadEarlierSnapshot(Consumer<ControllerState.Builder> edit) {
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        ControllerState.Builder snapshot = ControllerState.newBuilder();
        try {
            pool.state.writeSnapshot(7, output);
            output.flush();
            snapshot.mergeFrom(bytes.toByteString());
        } catch (IOException e) {
            throw new AssertionError(e);
        }
        snapshot.getPolicyBuilder().getModelsBuilderList().forEach(ModelPolicy.Builder::clearRollout);
        edit.accept(snapshot);
        pool.state = ReplicatedState.parseSnapshot(snapshot.build(), 7);
        pool.policy = pool.state.policy();
        pool.gateways.clear();
        pool.replaceLeader(0.1);
        pool.addGateways(2);
        fixture.replies.clear();
    }

    @ParameterizedTest
    @CsvSource({
        "2, b, b",
        "0, b, b",
        "0, b c d, d",
        "2, renamed c, c",
        "0, renamed model.0, model.0",
        "0, b renamed, renamed"
    })
    void dataWithoutRecordsServesItsActiveDigestAndLoadsNoOther(int reserve, String digests, String expectedDigest) {
        fixture.startModel(4, 3, reserve, 20);
        finishRollouts(digests);

        loadEarlierSnapshot(ControllerState.Builder::clearRollouts);
        fixture.restartCluster();
        pool.scheduler.scheduleRepeating(
                100_000_000,
                () -> assertThat(pool.listReady(MODEL))
                        .allMatch(replica -> replica.getDigest().equals(expectedDigest)));

        assertThat(fixture.collectResultDigests()).containsExactly(expectedDigest);
        assertThat(fixture.getRollout().phase()).isEqualTo("complete");
    }

    @Test
    void failingInputsAfterAnUpgradeReviveNoRetiredDigest() {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("b");
        pool.behaviors = _ -> Behavior.FAILING;
        loadEarlierSnapshot(ControllerState.Builder::clearRollouts);
        fixture.restartCluster();
        pool.advanceSeconds(20);

        pool.behaviors = _ -> Behavior.GOOD;

        assertThat(fixture.collectResultDigests()).containsExactly("b");
    }

    @ParameterizedTest
    @CsvSource({"renamed c, c", "b c, b"})
    void undoWithoutARecordGivesThePreviousDigestACanaryStage(String digests, String expectedDigest) {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts(digests);
        loadEarlierSnapshot(ControllerState.Builder::clearRollouts);
        pool.advanceSeconds(5);

        fixture.undoRollout();
        pool.advanceSeconds(20);

        assertThat(fixture.collectResultDigests()).containsExactly(expectedDigest);
    }

    @ParameterizedTest
    @CsvSource({"b, b, complete", "b failing, b, halted", "renamed c, c, complete", "renamed failing, model.0, halted"})
    void recordsBesideThePolicyAreCommittedIntoIt(String digests, String expectedDigest, String expectedPhase) {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts(digests);
        RolloutRecord expected = fixture.getRecord();

        loadEarlierSnapshot(_ -> {});

        assertThat(fixture.collectResultDigests()).containsExactly(expectedDigest);
        assertThat(fixture.getRollout().phase()).isEqualTo(expectedPhase);
        assertThat(fixture.getPolicy().getRollout()).isEqualTo(expected);
        assertThat(pool.state.message().getRolloutsList()).isEmpty();
    }

    @Test
    void recordThatWasOnlyGuessedIsDropped() {
        fixture.startModel(4, 3, 0, 20);
        finishRollouts("b");

        loadEarlierSnapshot(snapshot -> {
            RolloutRecord.Builder record = snapshot.getRolloutsBuilder(0);
            record.setStable(record.getProven(0).getVersion()).addUnverified(record.getStable());
            record.getActiveBuilder().setStage(Stage.UNCHECKED);
        });

        assertThat(fixture.collectResultDigests()).containsExactly("b");
    }

    /** A leader of release 0.4.0 drops the records from the models that it writes, and commits progress without a revision. */
    @Test
    void changesOfAnEarlierLeaderBetweenTwoOfThisReleaseAreKept() {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("b failing");
        StateCommand.Builder edit = StateCommand.newBuilder().setTerm(pool.term).setTracksRollouts(true);
        edit.setPolicyUpdate(pool.policy.createEmptyUpdate())
                .getPolicyUpdateBuilder()
                .getPolicyBuilder()
                .addModels(fixture.getPolicy().toBuilder().clearRollout().setQuotaRate(12_345));

        pool.state = pool.state.applyCommand(edit.build());
        pool.policy = pool.state.policy();
        pool.replaceLeader(0.1);

        assertThat(fixture.collectReplies(10)).extracting(Reply::digest).containsOnly("b");
        assertThat(fixture.getRecord().getActive().getStage()).isEqualTo(Stage.HALTED);
    }

    @ParameterizedTest
    @CsvSource({"b, b", "b failing, b", "failing model.0 b, b"})
    void policyAloneRestoresTheServingVersion(String digests, String expectedDigest) {
        fixture.startModel(4, 3, 0, 20);
        finishRollouts(digests);

        pool.state = ReplicatedState.parseState(ControllerState.newBuilder()
                .setFormatVersion(ReplicatedState.FORMAT_VERSION)
                .setPolicy(pool.gateways.getFirst().router.getPolicy().toPolicy())
                .build());
        pool.gateways.clear();
        fixture.restartCluster();
        pool.addGateways(2);

        assertThat(fixture.collectResultDigests()).containsExactly(expectedDigest);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void modelFromABackupKeepsItsHalt(boolean removed) {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("c model.0 failing");
        ModelPolicy saved = fixture.getPolicy();
        finishRollouts("c");
        if (removed) {
            pool.updatePolicy(Policy.Builder::clearModels);
        }

        pool.updatePolicy("restore", policy -> policy.clearModels().addModels(saved));

        assertThat(fixture.collectReplies(10)).allMatch(reply -> removed || reply.isSuccess());
        assertThat(fixture.collectResultDigests()).containsExactly(FIRST);
        assertThat(fixture.getRollout().phase()).isEqualTo("halted");
    }

    @Test
    void editOfAnotherSettingKeepsAHalt() {
        fixture.startModel(4, 3, 2, 20);
        finishRollouts("failing");
        ModelPolicy halted = fixture.getPolicy();

        fixture.editModel("apply", ModelPolicy.Builder::clearRollout);
        assertThat(fixture.getPolicy()).isEqualTo(halted);
        fixture.editModel("apply", model -> model.clearRollout().setQuotaRate(12_345));

        assertThat(fixture.getRecord()).isEqualTo(halted.getRollout());
    }

    @Test
    void promotionMakesNoPoolFileStale() {
        fixture.startModel(4, 3, 2, 20);
        fixture.startRollout("b");
        long revision = pool.policy.getRevision();
        fixture.waitForPhase("complete");

        assertThat(pool.policy.getRevision()).isGreaterThan(revision);
        assertThatCode(() -> checkRevision(revision)).doesNotThrowAnyException();
        assertThatCode(() -> checkRevision(revision + 1)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkRevision(revision - 1)).isInstanceOf(PoolChange.StaleRevisionException.class);
        assertThatThrownBy(() -> checkRevision(pool.policy.getRevision() + 1))
                .isInstanceOf(PoolChange.StaleRevisionException.class);
        fixture.editModel("apply", model -> model.setQuotaRate(12_345));
        assertThatThrownBy(() -> checkRevision(pool.policy.getRevision() - 1))
                .isInstanceOf(PoolChange.StaleRevisionException.class);
    }

    private void checkRevision(long revision) {
        ChangeScope.WholePool.checkUnedited(pool.policy, revision);
    }

    @Test
    void rolloutCompletesOnlyOnReportsThatCoverTheReserve() {
        fixture.startModel(3, 3, 3, 20);
        fixture.startRollout("b");
        fixture.waitForPhase("rolling");
        pool.workersById.values().stream()
                .filter(worker -> !worker.equals(fixture.findHolder("b")))
                .findFirst()
                .orElseThrow()
                .kill();
        pool.advanceSeconds(60);

        assertThat(fixture.getRollout().phase()).isEqualTo("rolling");
        assertThat(fixture.getRollout().reason()).contains("the reserve lacks 1");
        assertThat(pool.planner.isSettled()).isTrue();
        pool.addWorkers(1, SimulatedPool.createSpec(2, 3072, 3));
        fixture.waitForPhase("complete");
    }
}
