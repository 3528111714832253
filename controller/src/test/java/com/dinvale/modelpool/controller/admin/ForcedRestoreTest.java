package com.dinvale.modelpool.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.AdminToken;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.Revocation;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.GatewayPoll;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a forced restore takes from a backup, and from the gateways. */
class ForcedRestoreTest {
    private static final HistoryEntry ENTRY =
            HistoryEntry.newBuilder().setSummary("entry").build();
    private static final GatewayPoll NO_GATEWAYS = new GatewayPoll(List.of(), List.of());

    private ReplicatedState backup;
    private ReplicatedState newest;

    @BeforeEach
    void createHistory() {
        ReplicatedState state = ReplicatedState.parseState(ReplicatedState.createInitial("cluster", ENTRY));
        state = changePolicy(
                state,
                state.policy().toPolicy().toBuilder()
                        .addGateways(GatewayMember.newBuilder().setId("gateway").setLinkAddress("original:8001")),
                "register");
        state = approveOnly(approveOnly(state, "revoked-before"), "revoked-after");
        backup = state.applyCommand(state.addTokenIds(StateCommand.newBuilder()
                        .addAddedTokens(createToken("valid"))
                        .addAddedTokens(createToken("revoked")))
                .build());
        state = approveOnly(backup, "current");
        newest = state.applyCommand(state.addTokenIds(StateCommand.newBuilder().addRemovedTokens("revoked"))
                .build());
    }

    @Test
    void backupNeedsReapproveAfterARestoreWithoutAFile() {
        ReplicatedState recovered = restoreWithoutFile();

        assertThatThrownBy(() -> new ForcedRestore(backup, pollGateway(recovered), false, false, false)
                        .selectState(recovered, true))
                .hasMessageContainingAll("revoked-after", "needs reapprove");
    }

    @Test
    void backupBringsBackValidTokensHistoryAndRevocationsAfterARestoreWithoutAFile() {
        ReplicatedState recovered = restoreWithoutFile();

        ForcedRestore.Selection selection =
                new ForcedRestore(backup, pollGateway(recovered), true, false, false).selectState(recovered, true);

        ControllerState state = selection.state().toMessage();
        assertThat(state.getAdminTokensList()).containsExactly(createToken("valid"));
        assertThat(state.getHistoryList()).containsAll(backup.message().getHistoryList());
        assertThat(state.getRevocationsList())
                .extracting(Revocation::getDigest)
                .containsExactly("revoked-before", "revoked-after");
        assertThat(selection.warnings()).singleElement().asString().contains("token 'revoked' is not restored");
    }

    @Test
    void restoreWithoutAFileNamesWhatItCannotRecover() {
        assertThat(new ForcedRestore(null, pollGateway(newest), false, false, false)
                        .selectState(null, false)
                        .warnings())
                .anyMatch(warning -> warning.contains("record of revocations"))
                .anyMatch(warning -> warning.contains("1 of the valid tokens"));
    }

    @Test
    void copyThatNoGatewayHasDialledGetsNoGatewayAddress() {
        ReplicatedState copy = new ForcedRestore(backup, NO_GATEWAYS, false, false, true)
                .selectState(null, false)
                .state();

        assertThat(copy.policy().getSettings().getGatewaysList())
                .containsExactly(GatewayMember.newBuilder().setId("gateway").build());
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 0"})
    void logThatNoGatewayHasDialledLosesItsWorkers(boolean hasGateway, int expectedCount) {
        StateCommand.Builder command = StateCommand.newBuilder();
        command.getWorkerChangesBuilder().addAddedBuilder().setWorkerId("worker");

        ReplicatedState restored = new ForcedRestore(
                        null, hasGateway ? pollGateway(newest) : NO_GATEWAYS, false, false, true)
                .selectState(newest.applyCommand(command.build()), false)
                .state();

        assertThat(restored.message().getWorkersCount()).isEqualTo(expectedCount);
    }

    @Test
    void gatewaysPolicyReplacesAReusedRevisionUnlessThatWasFenced() {
        GatewayPoll poll = pollGateway(beginSegment(approveOnly(backup, "lost"), 1));
        ReplicatedState reused = beginSegment(approveOnly(backup, "reused"), 2);
        ReplicatedState fenced = markFenced(reused);
        ForcedRestore restore = new ForcedRestore(null, poll, false, false, false);

        assertThat(restore.selectState(reused, true).state().policy().findApproval("triage", "lost"))
                .isNotNull();
        assertThatThrownBy(() -> restore.selectState(fenced, true))
                .hasMessageContainingAll("forked", "--accept-lost-revocations");
    }

    @Test
    void changeThatOnlyAWorkerHoldsIsNotDroppedSilently() {
        GatewayPoll poll = pollGatewayAndWorker(backup, newest);

        assertThatThrownBy(() -> new ForcedRestore(null, poll, false, false, false).selectState(backup, true))
                .hasMessageContainingAll("drops changes of worker,", "--accept-lost-revocations");
        assertThat(new ForcedRestore(null, poll, false, false, true)
                        .selectState(backup, true)
                        .warnings())
                .singleElement()
                .asString()
                .contains("drops changes of worker,");
    }

    @Test
    void workerThatIsBehindOrOfAnotherClusterPreventsNoRestore() {
        ReplicatedState foreign =
                ReplicatedState.parseState(ReplicatedState.parseState(ReplicatedState.createInitial("staging", ENTRY))
                        .moveToEpoch(2, ENTRY));

        for (ReplicatedState workerState : List.of(backup, foreign)) {
            assertThat(new ForcedRestore(null, pollGatewayAndWorker(newest, workerState), false, false, false)
                            .selectState(newest, true)
                            .warnings())
                    .isEmpty();
        }
    }

    @Test
    void revisionThatTheRestoreAssignsHidesNoChangeOfAWorker() {
        ReplicatedState lost = beginSegment(approveOnly(backup, "lost"), 1);
        ReplicatedState reused = beginSegment(approveOnly(backup, "reused"), 2);
        GatewayPoll poll = pollGatewayAndWorker(lost, approveOnly(lost, "later"));

        assertThatThrownBy(() -> new ForcedRestore(null, poll, false, false, false).selectState(reused, true))
                .hasMessageContaining("drops changes of worker,");
    }

    @Test
    void restoredCopyReplacesNoLaterRevocationOfTheLog() {
        ReplicatedState saved = beginSegment(backup, 1);
        ReplicatedState original = markFenced(approveOnly(saved, "current"));
        ReplicatedState copy = restoreCopy(saved);

        assertThatThrownBy(() ->
                        new ForcedRestore(null, pollGateway(copy), false, false, false).selectState(original, true))
                .hasMessageContainingAll("of gateway, and drops changes of the controllers' log", "empty --data-dir");
        assertThatThrownBy(() ->
                        new ForcedRestore(copy, pollGateway(original), false, false, false).selectState(original, true))
                .hasMessageContaining("of the backup, and drops changes of the controllers' log, gateway,");
    }

    @Test
    void logThatAnEarlierRestoreHasContinuedIsNoFork() {
        ReplicatedState saved = markFenced(beginSegment(backup, 1));

        assertThat(new ForcedRestore(null, pollGatewayAndWorker(restoreCopy(saved), saved), false, false, false)
                        .selectState(saved, true)
                        .warnings())
                .noneMatch(warning -> warning.contains("drop"));
    }

    private static ReplicatedState restoreCopy(ReplicatedState saved) {
        return ReplicatedState.parseState(new ForcedRestore(saved, NO_GATEWAYS, false, false, true)
                .selectState(null, false)
                .state()
                .moveToEpoch(2, ENTRY));
    }

    private static ReplicatedState markFenced(ReplicatedState state) {
        return state.applyCommand(StateCommand.newBuilder()
                .setFencedRevision(state.policy().getRevision())
                .build());
    }

    private static ReplicatedState beginSegment(ReplicatedState state, long segmentId) {
        ControllerState.Builder next = state.toMessage().toBuilder();
        PolicyLineage.extendLineage(next.getPolicyBuilder(), segmentId, false);
        return ReplicatedState.parseState(next.build());
    }

    @Test
    void poolFileNeedsReapproveAfterARestoreWithoutAFile() {
        ReplicatedState recovered = restoreWithoutFile();
        PoolChange change = new PoolChange(backup.policy().listModels(), OptionalLong.empty(), true, false);

        assertThatThrownBy(() -> change.checkPreconditions(
                        recovered.policy(), recovered.message().getRevocationsList()))
                .hasMessageContainingAll("revoked-after", "needs reapprove");
    }

    @Test
    void oldRevocationSurvivesARestoreWithoutAFile() {
        for (int index = 0; index < 1000; index++) {
            newest = approveOnly(newest, "version-" + index);
        }
        ReplicatedState recovered = restoreWithoutFile();
        PoolChange change = new PoolChange(backup.policy().listModels(), OptionalLong.empty(), true, false);

        assertThat(catchThrowable(() -> change.checkPreconditions(
                        recovered.policy(), recovered.message().getRevocationsList())))
                .as("refusal of an old revoked digest")
                .isInstanceOf(ChangeRefusedException.class);
    }

    @Test
    void revocationThatOnlyTheLogHasReachesTheGateways() {
        ControllerState.Builder unlisted = newest.toMessage().toBuilder();
        unlisted.getPolicyBuilder().clearRevokedDigestIds();
        ReplicatedState state = ReplicatedState.parseState(unlisted.build());
        newest = state.applyCommand(Commands.createRevocationListing(state).build());

        ReplicatedState recovered = restoreWithoutFile();

        assertThat(Commands.createRevocationListing(newest)).isNull();
        assertThatThrownBy(() -> new PoolChange(backup.policy().listModels(), OptionalLong.empty(), true, false)
                        .checkPreconditions(recovered.policy(), List.of()))
                .hasMessageContainingAll("revoked-after", "needs reapprove");
    }

    /** The backup has a halt, and only the gateways know how the second attempt has ended. */
    @ParameterizedTest
    @CsvSource({"COMPLETE, true, candidate", "HALTED, true, stable", "COMPLETE, false, candidate"})
    void rolloutContinuesFromTheNewestPolicy(VersionProgress.Stage stage, boolean keepModels, String expectedDigest) {
        ReplicatedState halted = commitStage(
                activateDigest(activateDigest(newest, "stable"), "candidate"), VersionProgress.Stage.HALTED);
        ReplicatedState repeated = commitStage(activateDigest(activateDigest(halted, "stable"), "candidate"), stage);

        ReplicatedState restored = new ForcedRestore(halted, pollGateway(repeated), keepModels, false, false)
                .selectState(null, false)
                .state();

        assertThat(RolloutRecords.listServing(getModel(restored).getRollout()))
                .extracting(ReplicaVersion::getDigest)
                .containsExactly(expectedDigest);
    }

    private static ModelPolicy getModel(ReplicatedState state) {
        return state.migratedPolicy().toPolicy().getModels(0);
    }

    private static ReplicatedState activateDigest(ReplicatedState state, String digest) {
        ModelPolicy.Builder model = getModel(state).toBuilder().clearApproved().setActiveDigest(digest);
        List.of("stable", "candidate")
                .forEach(name -> model.addApprovedBuilder().setDigest(name));
        StateCommand.Builder command = Commands.createPolicyChange(
                state.policy(), state.policy().changeModels(List.of(model.build()), List.of()), Author.ROOT, "apply");
        return state.applyCommand(state.completeCommand(command).build());
    }

    private static ReplicatedState commitStage(ReplicatedState state, VersionProgress.Stage stage) {
        RolloutRecord.Builder record = getModel(state).getRollout().toBuilder();
        record.getActiveBuilder().setStage(stage);
        return state.applyCommand(
                state.createProgressCommand(List.of(new RolloutProposal(getModel(state), record.build())))
                        .build());
    }

    @Test
    void newerBackupAfterAnOlderOneNamesTheCredentialsThatItRevoked() {
        ReplicatedState running = ReplicatedState.parseState(backup.moveToEpoch(2, ENTRY));

        assertThatThrownBy(() ->
                        new ForcedRestore(newest, pollGateway(running), false, false, false).selectState(running, true))
                .hasMessageContainingAll("token 'revoked'", "--accept-lost-revocations");
        assertThat(new ForcedRestore(newest, pollGateway(running), false, false, true)
                        .selectState(running, true)
                        .warnings())
                .anyMatch(warning -> warning.contains("token 'revoked'"));
    }

    @Test
    void backupOfAnotherClusterReplacesNoPool() {
        ReplicatedState foreign = ReplicatedState.parseState(ReplicatedState.createInitial("staging", ENTRY));

        assertThatThrownBy(() -> new ForcedRestore(foreign, NO_GATEWAYS, true, true, true).selectState(newest, true))
                .hasMessageContaining("the backup is of cluster staging");
        assertThatThrownBy(() ->
                        new ForcedRestore(foreign, pollGateway(newest), true, true, true).selectState(null, false))
                .hasMessageContaining("the backup is of cluster staging");
    }

    /** A policy that release 0.2.1 has stored lists no tokens. */
    @Test
    void gatewaysWithTheRevisionOfTheLogRevokeNoToken() {
        ReplicatedState logged = newest.applyCommand(StateCommand.newBuilder()
                .addAddedTokens(createToken("unlisted"))
                .build());

        ReplicatedState restored = new ForcedRestore(null, pollGateway(logged), false, false, false)
                .selectState(logged, false)
                .state();

        assertThat(restored.message().getAdminTokensList()).contains(createToken("unlisted"));
    }

    /** Includes the first change of the new leader, which drops the ids of the lost tokens from the policy. */
    private ReplicatedState restoreWithoutFile() {
        ReplicatedState state =
                ReplicatedState.parseState(new ForcedRestore(null, pollGateway(newest), false, false, false)
                        .selectState(null, false)
                        .state()
                        .moveToEpoch(2, ENTRY));
        return state.applyCommand(state.addTokenIds(StateCommand.newBuilder()).build());
    }

    private static GatewayPoll pollGateway(ReplicatedState state) {
        return new GatewayPoll(List.of(state.policy().toPolicy()), List.of(createAnswer("gateway", state, true)));
    }

    private static GatewayPoll pollGatewayAndWorker(ReplicatedState gatewayState, ReplicatedState workerState) {
        return new GatewayPoll(
                List.of(gatewayState.policy().toPolicy()),
                List.of(createAnswer("gateway", gatewayState, true), createAnswer("worker", workerState, false)));
    }

    private static GatewayPoll.Answer createAnswer(String nodeId, ReplicatedState state, boolean caughtUp) {
        return new GatewayPoll.Answer(
                nodeId, PolicyLineage.getVersion(state.policy().toPolicy()), caughtUp);
    }

    private static AdminToken createToken(String name) {
        return AdminToken.newBuilder()
                .setName(name)
                .setTokenSha256(RootToken.hashSecret(name))
                .build();
    }

    private static ReplicatedState approveOnly(ReplicatedState state, String digest) {
        return changePolicy(
                state,
                state.policy().toPolicy().toBuilder()
                        .clearModels()
                        .addModels(ModelPolicy.newBuilder()
                                .setName("triage")
                                .setActiveDigest(digest)
                                .addApproved(ApprovedArtifact.newBuilder().setDigest(digest))),
                "approve " + digest);
    }

    private static ReplicatedState changePolicy(ReplicatedState state, Policy.Builder policy, String summary) {
        return state.applyCommand(
                Commands.createPolicyChange(state.policy(), new PolicySnapshot(policy.build()), Author.ROOT, summary)
                        .build());
    }
}
