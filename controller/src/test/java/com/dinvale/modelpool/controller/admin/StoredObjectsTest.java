package com.dinvale.modelpool.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.TokenScope;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.dinvale.modelpool.controller.admin.InMemoryLeader.Reply;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RecordChanges;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Each kind of stored object against a repetition, a stale revision, a delay, a merge, a backup, a forced restore and a token's scope
 * (journal/stored-objects.md). A new kind of object in the pool file needs an {@link Edit}.
 */
class StoredObjectsTest {
    /** In these texts, {@code #a} stands for the digest whose digits are all {@code a}. */
    private static final String INITIAL_POOL = """
            {'models': [
              {'name': 'scorer', 'runtime': 'python', 'approved_digests': [#a, #b, #c], 'active_digest': #a,
               'environment': {#a: #e, #c: #f}, 'version_labels': {'prod': #a}, 'quota': {'rate': 1}}
              , {'name': 'ranker', 'approved_digests': [#d], 'quota': {'rate': 2}}
            ], 'tenants': [{'name': 'acme', 'quota': {'rate': 3}}, {'name': 'trial'}]}""";

    private static final String OTHER_OBJECTS =
            "{'models': [{'name': 'other', 'approved_digests': [], 'quota': {'rate': 1}}], 'tenants': [{'name': 'other'}]}";
    private static final String REPLACE = "/v1/pool?prune&reapprove";
    private static final String MERGE = "/v1/pool?merge&reapprove";

    /** A change of one kind of object in {@link #INITIAL_POOL}. */
    enum Edit {
        MODEL_SETTING("'rate': 1", "'rate': 5", MERGE, false),
        MODEL_REMOVAL(", {'name': 'ranker', 'approved_digests': [#d], 'quota': {'rate': 2}}", "", REPLACE, true),
        DIGEST_REVOCATION("#b, ", "", MERGE, true),
        ENVIRONMENT_REVOCATION(", #c: #f", "", MERGE, true),
        LABEL("'prod': #a", "'prod': #b", MERGE, false),
        TENANT_SETTING("'rate': 3", "'rate': 5", MERGE, false),
        TENANT_REMOVAL(", {'name': 'trial'}", "", REPLACE, false);

        private final String pool;
        private final String uri;
        private final boolean revoking;

        Edit(String before, String after, String uri, boolean revoking) {
            pool = INITIAL_POOL.replace(before, after);
            this.uri = uri;
            this.revoking = revoking;
        }
    }

    private final InMemoryLeader leader = new InMemoryLeader();
    private String initialPool;
    private String initialRevision;

    @BeforeEach
    void createPool() {
        assertStatus(putPool(REPLACE, "", INITIAL_POOL), 200);
        initialPool = readPool();
        initialRevision = getRevision();
    }

    @AfterEach
    void closeLeader() {
        leader.close();
    }

    private static String expandText(String text) {
        return Pattern.compile("#(.)")
                .matcher(text.replace('\'', '"'))
                .replaceAll(match -> "\"sha256:" + match.group(1).repeat(64) + "\"");
    }

    private Reply putPool(String uri, String ifMatch, String text) {
        return leader.sendRequest("PUT", uri, ifMatch, expandText(text));
    }

    /** Returns the pool file without its revision. */
    private String readPool() {
        return leader.sendRequest("GET", "/v1/pool", "", "").body().replaceFirst("\"revision\":\\d+,", "");
    }

    private String getRevision() {
        return Long.toString(leader.getState().policy().getRevision());
    }

    private static void assertStatus(Reply reply, int expectedStatus) {
        assertThat(reply.status()).as(reply.body()).isEqualTo(expectedStatus);
    }

    /** Returns the pool after the acknowledged {@code edit}. */
    private String applyEdit(Edit edit) {
        assertStatus(putPool(edit.uri, "", edit.pool), 200);
        assertThat(readPool()).isNotEqualTo(initialPool);
        return readPool();
    }

    private void putUnconfirmed(String uri, String ifMatch, String text) {
        leader.confirming = false;
        assertStatus(putPool(uri, ifMatch, text), 503);
        leader.confirming = true;
    }

    private void limitAuthor() {
        leader.author = new Author(
                "team",
                ByteString.EMPTY,
                TokenScope.newBuilder().addModels("fraud-*").build());
    }

    @ParameterizedTest
    @EnumSource
    void repetitionUnderAnotherLeaderHasNoSecondEffect(Edit edit) {
        putUnconfirmed(edit.uri, initialRevision, edit.pool);
        String revision = getRevision();
        leader.beginTerm();

        assertStatus(putPool(edit.uri, initialRevision, edit.pool), 200);
        assertThat(getRevision()).isEqualTo(revision).isNotEqualTo(initialRevision);
    }

    @ParameterizedTest
    @EnumSource
    void requestThatOnceFailedIsAppliedAfterALaterChange(Edit edit) {
        putUnconfirmed(edit.uri, "", edit.pool);
        String expectedPool = readPool();
        assertStatus(putPool(MERGE, "", INITIAL_POOL), 200);

        assertThat(applyEdit(edit)).isEqualTo(expectedPool);
    }

    @ParameterizedTest
    @EnumSource
    void staleFileRevertsNothing(Edit edit) {
        String expectedPool = applyEdit(edit);

        assertStatus(putPool(REPLACE, initialRevision, INITIAL_POOL), 412);
        assertStatus(putPool(MERGE, initialRevision, INITIAL_POOL), 412);
        assertThat(readPool()).isEqualTo(expectedPool);
        assertStatus(putPool(MERGE, getRevision(), INITIAL_POOL), 200);
    }

    @ParameterizedTest
    @EnumSource
    void delayedRequestRevertsNothingUnderAnyLeader(Edit edit) {
        String expectedPool = applyEdit(edit);
        leader.delay = Duration.ofHours(1);

        for (int term = 0; term < 2; term++) {
            assertStatus(putPool(REPLACE, "", INITIAL_POOL), 503);
            assertStatus(putPool(MERGE, "", INITIAL_POOL), 503);
            leader.beginTerm();
        }
        assertThat(readPool()).isEqualTo(expectedPool);
    }

    @Test
    void delayedMergeIsOvertakenOnlyByOneForTheSameTenant() {
        leader.delay = Duration.ofHours(-1);
        assertStatus(putPool(MERGE, "", "{'tenants': [{'name': 'acme', 'weight': 2}]}"), 200);
        leader.delay = Duration.ZERO;

        assertStatus(putPool(MERGE, "", "{'tenants': [{'name': 'acme', 'weight': 3}]}"), 503);
        assertStatus(putPool(MERGE, "", "{'tenants': [{'name': 'trial', 'weight': 3}]}"), 200);
    }

    @ParameterizedTest
    @EnumSource
    void mergeOfOtherObjectsKeepsTheChange(Edit edit) {
        applyEdit(edit);

        // The names of removed tenants are not kept, so any new tenant may be one.
        assertStatus(putPool(MERGE, edit == Edit.TENANT_REMOVAL ? getRevision() : initialRevision, OTHER_OBJECTS), 200);

        assertThat(JsonMapper.shared()
                        .readTree(putPool(REPLACE, "", edit.pool).body())
                        .path("changes")
                        .values())
                .hasSize(2)
                .allMatch(line -> line.asString().matches("- (tenant )?other.*"));
    }

    @Test
    void mergeConflictsOnlyOverTheTenantsThatItChanges() {
        applyEdit(Edit.TENANT_SETTING);

        assertStatus(putPool(MERGE, initialRevision, "{'tenants': [{'name': 'trial', 'weight': 2}]}"), 200);
        assertThat(putPool(MERGE, "", "{'tenants': [{'name': 'trial', 'weight': 2}]}")
                        .body())
                .contains("\"changes\":[]");
    }

    @ParameterizedTest
    @EnumSource
    void backupRestoresTheObjectButNoRevokedDigest(Edit edit) {
        String backup = leader.saveBackup();
        applyEdit(edit);
        String editedRevision = getRevision();

        assertStatus(leader.sendRequest("PUT", "/v1/snapshot?prune", "", backup), edit.revoking ? 409 : 200);
        assertStatus(leader.sendRequest("PUT", "/v1/snapshot?prune&reapprove", "", backup), 200);

        assertThat(readPool()).isEqualTo(initialPool);
        assertStatus(putPool(edit.uri, editedRevision, edit.pool), 412);
    }

    @ParameterizedTest
    @EnumSource
    void forcedRestoreFromTheGatewaysKeepsTheChangeAndItsProtection(Edit edit) {
        String expectedPool = applyEdit(edit);

        leader.forceRestore(null, false);

        assertThat(readPool()).isEqualTo(expectedPool);
        assertStatus(putPool(MERGE, initialRevision, INITIAL_POOL), 412);
        assertStatus(putPool("/v1/pool?merge", "", INITIAL_POOL), edit.revoking ? 409 : 200);
    }

    @ParameterizedTest
    @EnumSource
    void forcedRestoreOfABackupRevivesNoRevokedDigest(Edit edit) {
        ReplicatedState backup = leader.getState();
        String expectedPool = applyEdit(edit);

        if (edit.revoking) {
            assertThatThrownBy(() -> leader.forceRestore(backup, false)).hasMessageContaining("needs reapprove");
        }
        leader.forceRestore(backup, edit.revoking);

        assertThat(readPool()).isEqualTo(edit.revoking ? expectedPool : initialPool);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revokedEnvironmentServesNoNewDigestAfterAForcedRestore(boolean hasBackup) {
        ReplicatedState backup = leader.getState();
        applyEdit(Edit.ENVIRONMENT_REVOCATION);
        leader.forceRestore(hasBackup ? backup : null, true);

        Reply reply = putPool(
                "/v1/pool/models/new",
                "",
                "{'runtime': 'python', 'approved_digests': [#1], 'environment': #f, 'quota': {'rate': 1}}");

        assertStatus(reply, 409);
        assertThat(reply.body())
                .contains("models[new].environment", "needs reapprove")
                .doesNotContain("scorer");
        assertThat(leader.getState().message().getRevocationsList()).hasSize(hasBackup ? 1 : 0);
    }

    @ParameterizedTest
    @EnumSource
    void tokenForOtherModelsNeitherChangesNorReadsTheObject(Edit edit) {
        applyEdit(edit);
        limitAuthor();

        assertStatus(putPool(edit.uri, "", INITIAL_POOL), 403);
        for (String path : List.of("/v1/pool", "/v1/pool/models", "/v1/revocations")) {
            assertThat(leader.sendRequest("GET", path, "", "").body())
                    .doesNotContain("scorer", "ranker", "sha256", "acme");
        }
        assertStatus(leader.sendRequest("GET", "/v1/artifacts", "", ""), 403);
    }

    @Test
    void approvalsIncludeTheEnvironments() {
        assertThat(leader.sendRequest("GET", "/v1/artifacts", "", "").body())
                .contains(expandText("#d:['ranker'],#e:['scorer'],#f:['scorer']"));
    }

    /** A check whose cost is the product of the kept, the deleted and the new models takes hours. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void manyDeletionsOfASharedDigestDelayNoNewModel() {
        IntFunction<String> poolFormatter = firstIndex -> IntStream.range(0, 2000)
                .mapToObj(index ->
                        "{'name': 'm%d', 'approved_digests': [#1], 'quota': {'rate': 1}}".formatted(firstIndex + index))
                .collect(Collectors.joining(",", "{'models': [", "]}"));
        assertStatus(putPool(REPLACE, "", poolFormatter.apply(0)), 200);
        assertStatus(putPool(REPLACE, "", poolFormatter.apply(1000)), 200);

        assertStatus(putPool("/v1/pool?merge", "", poolFormatter.apply(3000)), 200);
        assertThat(leader.getState().policy().getModelCount()).isEqualTo(4000);
    }

    @Test
    void pruneOfAFileWithOnlyTenantsRemovesNoModel() {
        assertStatus(putPool(REPLACE, "", "{'tenants': [{'name': 'acme'}]}"), 400);
        assertThat(readPool()).isEqualTo(initialPool);
        assertStatus(putPool(REPLACE, "", "{'models': [], 'tenants': [{'name': 'acme'}]}"), 200);
    }

    /** Returns an entry with the label {@code prod} on {@code activeDigest}. */
    private static String formatVersions(String digests, String activeDigest) {
        return "{'approved_digests': [%s], 'active_digest': %s, 'version_labels': {'prod': %2$s}, 'quota': {'rate': 1}}"
                .formatted(digests, activeDigest);
    }

    private void deployVersion(String digests, String activeDigest) {
        assertStatus(putPool("/v1/pool/models/app", "", formatVersions(digests, activeDigest)), 200);
    }

    /** Sends what {@code revoke app prod} derives from the present entry. */
    private Reply revokeLabel(String remainingDigests) {
        return putPool(
                "/v1/pool/models/app?summary=revoke%20app%20prod",
                Long.toString(leader.getState().policy().findModel("app").getRevision()),
                "{'approved_digests': [" + remainingDigests + "], 'quota': {'rate': 1}}");
    }

    private void revokeSecondVersion(boolean confirmed) {
        deployVersion("#1", "#1");
        deployVersion("#1, #2", "#2");
        leader.confirming = confirmed;
        assertStatus(revokeLabel("#1"), confirmed ? 200 : 503);
        leader.confirming = true;
    }

    @Test
    void repeatedRevocationOfALabelRevokesNoSecondDigest() {
        revokeSecondVersion(false);
        String expectedPool = readPool();

        assertStatus(revokeLabel(""), 200);
        assertStatus(revokeLabel(""), 409);
        leader.confirming = false;
        assertStatus(revokeLabel(""), 503);
        leader.confirming = true;
        assertThat(leader.sendRequest("GET", "/v1/revocations", "", "").body()).contains("\"labels\":[\"prod\"]");
        leader.forceRestore(null, false);
        assertStatus(revokeLabel(""), 409);

        assertThat(readPool()).isEqualTo(expectedPool);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void labelOfANewVersionIsRevokedOnlyIfTheEarlierRevocationHasSucceeded(boolean confirmed) {
        revokeSecondVersion(confirmed);
        deployVersion("#1, #3", "#3");

        assertStatus(revokeLabel("#1"), confirmed ? 200 : 409);
    }

    /** Commits the progress that the leader would record. */
    private void setStage(Stage stage) {
        ModelPolicy model = leader.getState().policy().findModel("app");
        RolloutRecord.Builder record = RolloutRecords.getRecord(model).toBuilder();
        record.getActiveBuilder().setStage(stage);
        if (stage == Stage.COMPLETE) {
            RecordChanges.addProven(record.clearStable().clearOutgoing(), model, false);
        }
        leader.commitChange(
                        Author.SYSTEM,
                        state -> state.createProgressCommand(List.of(new RolloutProposal(model, record.build()))))
                .join();
    }

    private void completeVersion(String digests, String activeDigest) {
        deployVersion(digests, activeDigest);
        setStage(Stage.COMPLETE);
    }

    private ModelPolicy restoreApp(String query, String backup) {
        assertStatus(leader.sendRequest("PUT", "/v1/snapshot" + query, "", backup), 200);
        return leader.getState().policy().findModel("app");
    }

    @ParameterizedTest
    @CsvSource({"'', 3", "?prune, 1"})
    void restoreChecksAnUnprovenVersionBesideOneThatServes(String query, String expectedStableDigit) {
        deployVersion("#1", "#1");
        deployVersion("#1, #2", "#2");
        String backup = leader.saveBackup();
        setStage(Stage.HALTED);
        completeVersion("#1, #2, #3", "#3");

        RolloutRecord record = restoreApp(query, backup).getRollout();

        assertThat(record.getActive().getStage()).isEqualTo(Stage.UNCHECKED);
        assertThat(record.getStable().getDigest()).isEqualTo("sha256:" + expectedStableDigit.repeat(64));
    }

    @Test
    void labelFollowsTheRolloutOfARestoredVersion() {
        deployVersion("#1", "#1");
        completeVersion("#1, #2", "#2");
        completeVersion("#1, #2, #3", "#3");
        String backup = leader.saveBackup();
        completeVersion("#1, #2, #3", "#1");

        assertThat(ModelVersions.resolveVersion(restoreApp("", backup), "prod")).isEmpty();
    }

    private Reply createCredential(String kind) {
        return leader.sendRequest(
                "POST",
                "/v1/" + kind,
                "",
                expandText(
                        kind.equals("keys")
                                ? "{'name': 'job', 'models': ['*'], 'tenant': 'acme'}"
                                : "{'name': 'job', 'role': 'view'}"));
    }

    private void revokeCredential(String kind) {
        var _ = leader.startRequest("DELETE", "/v1/" + kind + "/job", "", "");
    }

    private boolean hasCredential(String kind) {
        return leader.sendRequest("GET", "/v1/" + kind, "", "").body().contains("job");
    }

    @ParameterizedTest
    @ValueSource(strings = {"keys", "tokens"})
    void repeatedCreationReplacesOnlyASecretThatWasNeverShown(String kind) {
        leader.confirming = false;
        assertStatus(createCredential(kind), 503);
        leader.confirming = true;
        leader.beginTerm();

        assertStatus(createCredential(kind), 200);
        assertStatus(createCredential(kind), 409);
    }

    @ParameterizedTest
    @ValueSource(strings = {"keys", "tokens"})
    void delayedRequestNeitherRevokesNorRevivesACredential(String kind) {
        leader.delay = Duration.ofHours(-1);
        assertStatus(createCredential(kind), 200);
        leader.delay = Duration.ZERO;
        revokeCredential(kind);
        assertThat(hasCredential(kind)).isTrue();

        leader.delay = Duration.ofHours(-2);
        revokeCredential(kind);
        leader.delay = Duration.ofHours(-1);
        assertStatus(createCredential(kind), 503);
        assertThat(hasCredential(kind)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"keys", "tokens"})
    void poolFilesAndBackupsNeitherRemoveNorReviveACredential(String kind) {
        String earlierBackup = leader.saveBackup();
        assertStatus(createCredential(kind), 200);
        ReplicatedState laterState = leader.getState();
        String laterBackup = leader.saveBackup();
        assertStatus(putPool(MERGE, initialRevision, OTHER_OBJECTS), 200);
        assertStatus(putPool(REPLACE, "", INITIAL_POOL), 200);
        assertStatus(leader.sendRequest("PUT", "/v1/snapshot?prune", "", earlierBackup), 200);
        assertThat(hasCredential(kind)).isTrue();

        revokeCredential(kind);
        assertStatus(leader.sendRequest("PUT", "/v1/snapshot?prune", "", laterBackup), 200);
        assertThat(hasCredential(kind)).isFalse();
        leader.forceRestore(laterState, false);
        assertThat(hasCredential(kind)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"keys", "tokens"})
    void forcedRestoreKeepsAValidCredential(String kind) {
        assertStatus(createCredential(kind), 200);
        ReplicatedState backup = leader.getState();
        String expectedListing =
                leader.sendRequest("GET", "/v1/" + kind, "", "").body();
        applyEdit(Edit.MODEL_SETTING);

        leader.forceRestore(backup, true);

        assertThat(leader.sendRequest("GET", "/v1/" + kind, "", "").body()).isEqualTo(expectedListing);
    }

    @ParameterizedTest
    @ValueSource(strings = {"keys", "tokens"})
    void credentialsRefuseAMisspelledFieldAndALimitedToken(String kind) {
        Reply reply = leader.sendRequest(
                "POST",
                "/v1/" + kind,
                "",
                expandText("{'name': 'job', 'tennant': 'acme', "
                        + (kind.equals("keys") ? "'models': ['*']}" : "'role': 'view'}")));
        assertStatus(reply, 400);
        assertThat(reply.body()).contains("unknown field 'tennant'");

        limitAuthor();
        assertStatus(createCredential(kind), 403);
        assertStatus(leader.sendRequest("GET", "/v1/" + kind, "", ""), 403);
        assertStatus(leader.sendRequest("DELETE", "/v1/" + kind + "/job", "", ""), 403);
    }
}
