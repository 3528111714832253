package com.dinvale.modelpool.controller.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.dinvale.modelpool.api.format.DetectedModel;
import com.dinvale.modelpool.api.format.Inspection;
import com.dinvale.modelpool.api.format.ModelFormat;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.TokenScope;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.PoolChange.StaleRevisionException;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.policy.ReserveCheck;
import com.dinvale.modelpool.core.rollout.RolloutCommands;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Changes of single models and merges, in a pool with the models {@code a} and {@code b} at revision 2. */
class ModelRoutesTest implements StateWriter {
    private final Map<String, Inspection> inspections = new HashMap<>();
    private RouteTable routes;
    private final List<Runnable> delayedLookups = new ArrayList<>();
    private ReplicatedState state =
            ReplicatedState.parseState(ReplicatedState.createInitial("cluster", HistoryEntry.getDefaultInstance()));
    private StateCommand lastPolicyCommand;
    private boolean confirmed = true;
    private boolean storeDelayed;
    private Author author = Author.ROOT;
    private boolean reservesFit;
    private long clockNanos;

    @BeforeEach
    void createPool() {
        beginTerm();
        sendRequest("PUT", "/v1/pool", "", formatPool(formatModel("a", 'a', 1), formatModel("b", 'b', 1)));
    }

    private void beginTerm() {
        routes = new RouteTable();
        ArtifactLookup store = new ArtifactLookup(
                digests -> digests.stream()
                        .collect(Collectors.toMap(
                                digest -> digest,
                                digest -> ApprovedArtifact.newBuilder()
                                        .setDigest(digest)
                                        .setSizeBytes(1)
                                        .build())),
                digests -> inspections,
                lookup -> {
                    if (storeDelayed) {
                        delayedLookups.add(lookup);
                    } else {
                        lookup.run();
                    }
                });
        new PoolRoutes(
                        this,
                        store,
                        (_, _) -> {
                            if (!reservesFit) {
                                throw new ReserveCheck.CapacityException("no workers");
                            }
                        },
                        Map::of,
                        Runnable::run,
                        () -> clockNanos,
                        Runnable::run)
                .registerRoutes(routes);
    }

    @Test
    void writersOfDifferentModelsDoNotConflict() {
        assertThat(sendRequest("PUT", "/v1/pool/models/a", "2", formatModel("a", 'a', 5))
                        .path("revision")
                        .asLong())
                .isEqualTo(3);
        assertThat(sendRequest("PUT", "/v1/pool/models/b", "2", formatModel("b", 'b', 7))
                        .path("revision")
                        .asLong())
                .isEqualTo(4);

        assertThat(state.policy().listModels())
                .extracting(ModelPolicy::getQuotaRate)
                .containsExactly(5.0, 7.0);
        assertThat(lastPolicyCommand.getPolicyUpdate().getPolicy().getModelsList())
                .extracting(ModelPolicy::getName)
                .containsExactly("b");
        assertThat(sendRequest("GET", "/v1/pool/models/a", "", "")
                        .path("revision")
                        .asLong())
                .isEqualTo(3);
    }

    @Test
    void writersOfOneModelConflictAlsoThroughTheWholePool() {
        sendRequest("PUT", "/v1/pool", "", formatPool(formatModel("a", 'a', 5), formatModel("b", 'b', 1)));

        assertStale("PUT", "/v1/pool/models/a", "2", formatModel("a", 'a', 9));
        assertStale("DELETE", "/v1/pool/models/a", "2", "");
        assertStale("PUT", "/v1/pool/models/b", "3", formatModel("b", 'b', 9));
        assertThat(sendRequest("GET", "/v1/pool/models/b", "", "")
                        .path("revision")
                        .asLong())
                .isEqualTo(2);
    }

    @Test
    void entryThatWasReadCanBeSentBackWithoutAChange() {
        sendRequest("PUT", "/v1/pool/models/b", "", formatModel("b", 'b', 7));
        JsonNode entry = sendRequest("GET", "/v1/pool/models/a", "", "");

        JsonNode reply = sendRequest("PUT", "/v1/pool/models/a", "2", entry.toString());

        assertThat(reply.toString()).isEqualTo("{\"revision\":2,\"changes\":[]}");
        assertThat(state.policy().getRevision()).isEqualTo(3);
    }

    @Test
    void omittedRuntimeIsDetectedOnlyForANewDigest() {
        for (char digit : "ac".toCharArray()) {
            inspections.put(
                    "sha256:" + String.valueOf(digit).repeat(64),
                    new Inspection("an ONNX model", List.of(List.of(new DetectedModel(ModelFormat.ONNX, "")))));
        }

        sendRequest("PUT", "/v1/pool?merge", "", formatPool(formatModel("a", 'a', 5), formatModel("c", 'c', 1)));

        assertThat(state.policy().findModel("a").getRuntime()).isEqualTo("synthetic");
        assertThat(state.policy().findModel("c").getRuntime()).isEqualTo("onnx");
        assertThat(state.policy().findModel("c").getRuntimeOmitted()).isFalse();
        inspections.clear();
        sendRequest("PUT", "/v1/pool/models/c", "", formatModel("c", 'c', 2));
        assertThat(state.policy().findModel("c").getRuntime()).isEqualTo("onnx");
    }

    @Test
    void dryRunNamesAnArtifactThatWillNotLoad() {
        inspections.put("sha256:" + "c".repeat(64), new Inspection("a RAR archive", List.of()));
        String model = formatModel("c", 'c', 1).replace("\"name\"", "\"runtime\":\"onnx\",\"name\"");

        assertThat(sendRequest("PUT", "/v1/pool/models/c?dry_run", "", model)
                        .at("/warnings/0")
                        .asString())
                .contains("models[c] will not load", "is a RAR archive; expected an .onnx");
    }

    @Test
    void pagesCoverTheMatchingModelsOnceInTheOrderOfTheirNames() {
        sendRequest("PUT", "/v1/pool?merge", "", formatPool(formatModel("ab", 'a', 1), formatModel("aa", 'a', 1)));

        JsonNode first = sendRequest("GET", "/v1/pool/models?prefix=a&limit=2", "", "");
        JsonNode second = sendRequest(
                "GET",
                "/v1/pool/models?prefix=a&limit=2&after=" + first.path("next").asString(),
                "",
                "");

        assertThat(first.findValuesAsString("name")).containsExactly("a", "aa");
        assertThat(second.findValuesAsString("name")).containsExactly("ab");
        assertThat(second.has("next")).isFalse();
        assertThatThrownBy(() -> sendRequest("GET", "/v1/pool/models?limit=0", "", ""))
                .hasMessageContaining("expected 1 to 20000");
    }

    private void limitAuthor(TokenScope.Builder scope) {
        author = new Author("team", ByteString.EMPTY, scope.addModels("a*").build());
    }

    private void assertForbidden(String method, String uri, String body, String cause) {
        Throwable failure = catchThrowable(() -> sendRequest(method, uri, "", body));
        assertThat(Replies.convertFailure(failure).getStatus()).isEqualTo(403);
        assertThat(failure).hasMessageContaining(cause);
    }

    private static String addFields(String model, String fields) {
        return "{" + fields + "," + model.substring(1);
    }

    @Test
    void limitedTokenSeesAndChangesOnlyItsModels() {
        limitAuthor(TokenScope.newBuilder());

        sendRequest("PUT", "/v1/pool/models/a2", "", formatModel("a2", 'c', 1));
        sendRequest("DELETE", "/v1/pool/models/a", "", "");

        assertThat(sendRequest("GET", "/v1/pool", "", "").findValuesAsString("name"))
                .containsExactly("a2");
        assertThat(sendRequest("GET", "/v1/pool/models", "", "").findValuesAsString("name"))
                .containsExactly("a2");
        assertForbidden("GET", "/v1/pool/models/b", "", "do not match 'b'");
        assertForbidden("DELETE", "/v1/pool/models/%62", "", "do not match 'b'");
        assertForbidden(
                "PUT",
                "/v1/pool?merge",
                formatPool(formatModel("a3", 'c', 1), formatModel("b", 'b', 9)),
                "do not match 'b'");
        assertForbidden("PUT", "/v1/pool?prune", formatPool(formatModel("a2", 'c', 1)), "use merge");
        assertForbidden("PUT", "/v1/pool?merge", "{\"tenants\": [{\"name\": \"t\"}]}", "cannot set tenants");
        for (String path : List.of("/v1/tokens", "/v1/keys", "/v1/members", "/v1/workers/w/drain")) {
            assertForbidden("POST", path, "", "concerns the whole pool");
        }
        assertForbidden("GET", "/v1/snapshot", "", "concerns the whole pool");
        assertThat(state.policy().listModelNames()).containsExactly("b", "a2");
    }

    @Test
    void limitedTokenRaisesNothingBeyondItsGrant() {
        reservesFit = true;
        String critical = "\"priority\":\"critical\",\"deadline\":\"1s\",\"reserve\":{\"slots\":3,\"replicas\":1}";
        sendRequest("PUT", "/v1/pool/models/a", "", addFields(formatModel("a", 'a', 1), critical));
        sendRequest("PUT", "/v1/pool/models/b", "", addFields(formatModel("b", 'b', 1), critical));
        limitAuthor(TokenScope.newBuilder().setMaxReserveSlots(2).setMaxReserveReplicas(2));

        // What an operator has granted stays.
        sendRequest("PUT", "/v1/pool/models/a", "", addFields(formatModel("a", 'a', 5), critical));
        sendRequest(
                "PUT", "/v1/pool/models/a2", "", addFields(formatModel("a2", 'c', 1), "\"reserve\":{\"replicas\":1}"));

        String model = formatModel("a3", 'c', 1);
        assertForbidden("PUT", "/v1/pool/models/a3", addFields(model, critical), "max_priority is standard");
        assertForbidden(
                "PUT",
                "/v1/pool/models/a3",
                addFields(model, "\"reserve\":{\"replicas\":1}"),
                "to 3; its max_reserve_replicas is 2");
        assertForbidden(
                "PUT",
                "/v1/pool/models/a3",
                addFields(model, "\"reserve\":{\"slots\":0.5}"),
                "to 3.5; its max_reserve_slots is 2");
    }

    @Test
    void commandInPartsTakesEffectWithItsLastPartAndOnlyIfNoneIsMissing() throws IOException {
        ReplicatedState before = state;
        sendRequest("PUT", "/v1/pool/models/c", "", formatModel("c", 'c', 1));
        ByteString entry = lastPolicyCommand.toBuilder()
                .setFormatVersion(ReplicatedState.FORMAT_VERSION)
                .build()
                .toByteString();
        List<StateCommand> parts = ReplicatedState.splitCommand(entry, 7, entry.size() / 3 + 1);

        ReplicatedState abandoned = before.applyEntry(parts.get(0), 7).applyEntry(parts.get(1), 7);
        ReplicatedState restarted = abandoned.applyEntry(parts.get(0), 7);

        assertThat(abandoned.policy()).isSameAs(before.policy());
        assertThat(abandoned.applyEntry(parts.get(2), 8)).isNull();
        assertThat(restarted.applyEntry(parts.get(2), 7)).isNull();
        ReplicatedState complete = restarted.applyEntry(parts.get(1), 7).applyEntry(parts.get(2), 7);
        assertThat(complete.policy().toPolicy()).isEqualTo(state.policy().toPolicy());
        assertThat(complete.message().getCommandPartsList()).isEmpty();
    }

    @Test
    void revisionZeroOnlyCreates() {
        sendRequest("PUT", "/v1/pool/models/c", "0", formatModel("c", 'c', 1).replace("\"name\":\"c\",", ""));

        assertThat(state.policy().findModel("c")).isNotNull();
        assertStale("PUT", "/v1/pool/models/c", "0", formatModel("c", 'c', 2));
    }

    @Test
    void deletionRevokesTheDigestsBehindAFence() {
        sendRequest("DELETE", "/v1/pool/models/a", "2", "");

        assertThat(state.policy().listModels()).extracting(ModelPolicy::getName).containsExactly("b");
        assertThat(state.message().getLastRevokingRevision()).isEqualTo(3);
        assertThatThrownBy(() -> sendRequest("DELETE", "/v1/pool/models/a", "", ""))
                .hasMessageContaining("no model 'a'");
        assertThatThrownBy(() -> sendRequest("PUT", "/v1/pool/models/c", "", formatModel("c", 'a', 1)))
                .hasMessageContaining("needs reapprove");
        sendRequest("PUT", "/v1/pool/models/a?reapprove", "", formatModel("a", 'a', 1));
        assertThat(state.message().getRevocationsList()).isEmpty();
    }

    @Test
    void mergeKeepsOtherModelsAndConflictsOnlyOverItsOwn() {
        sendRequest("PUT", "/v1/pool/models/b", "", formatModel("b", 'b', 7));

        sendRequest("PUT", "/v1/pool?merge", "2", formatPool(formatModel("a", 'a', 5), formatModel("c", 'c', 3)));

        assertThat(state.policy().listModels())
                .extracting(ModelPolicy::getQuotaRate)
                .containsExactly(5.0, 7.0, 3.0);
        assertStale("PUT", "/v1/pool?merge", "2", formatPool(formatModel("b", 'b', 9)));
        assertStale("PUT", "/v1/pool?merge", "99", formatPool(formatModel("b", 'b', 9)));
    }

    @Test
    void staleMergeDoesNotRecreateADeletedModelThatHadNoDigest() {
        sendRequest("PUT", "/v1/pool/models/empty", "", "{\"approved_digests\": [], \"quota\": {\"rate\": 1}}");
        sendRequest("DELETE", "/v1/pool/models/empty", "", "");

        assertStale("PUT", "/v1/pool?merge", "3", formatPool(formatModel("empty", 'c', 1)));
        sendRequest("PUT", "/v1/pool?merge", "3", formatPool(formatModel("a", 'a', 5)));
        sendRequest("PUT", "/v1/pool?merge", "4", formatPool(formatModel("empty", 'c', 1)));

        assertThat(state.policy().hasModel("empty")).isTrue();
    }

    @Test
    void staleMergeDoesNotRecreateADeletedModel() {
        sendRequest("DELETE", "/v1/pool/models/a", "", "");

        assertStale("PUT", "/v1/pool?merge", "2", formatPool(formatModel("a", 'c', 1)));
        sendRequest("PUT", "/v1/pool?merge", "2", formatPool(formatModel("c", 'd', 1)));
        sendRequest("PUT", "/v1/pool?merge", "3", formatPool(formatModel("a", 'c', 1)));

        assertThat(state.policy().listModels())
                .extracting(ModelPolicy::getName)
                .containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void changeUnderALeaderThatStoresNoRevisionsIsNotOverwritten() {
        setRateWithoutRevision(2);
        String stale =
                sendRequest("GET", "/v1/pool/models/a", "", "").path("revision").asString();
        setRateWithoutRevision(3);

        assertStale("PUT", "/v1/pool/models/a", stale, formatModel("a", 'a', 9));

        String current =
                sendRequest("GET", "/v1/pool/models/a", "", "").path("revision").asString();
        sendRequest("PUT", "/v1/pool/models/b", "", formatModel("b", 'b', 7));
        sendRequest("PUT", "/v1/pool/models/a", current, formatModel("a", 'a', 9));
        assertStale("PUT", "/v1/pool/models/a", current, formatModel("a", 'a', 8));
    }

    /** Changes model {@code a} as a leader of release 0.4.0 does, and elects a leader of this release. */
    private void setRateWithoutRevision(int rate) {
        PolicyUpdate.Builder update = state.policy().createEmptyUpdate().toBuilder();
        update.getPolicyBuilder()
                .addModels(state.policy().findModel("a").toBuilder()
                        .clearRevision()
                        .setQuotaRate(rate));
        state = state.applyCommand(
                StateCommand.newBuilder().setPolicyUpdate(update).build());
        beginTerm();
    }

    @Test
    void wildcardRevisionCreatesNoModel() {
        assertThatThrownBy(() -> sendRequest("PUT", "/v1/pool/models/c", "*", formatModel("c", 'c', 1)))
                .hasMessageContaining("If-Match is '*'");
        assertThat(state.policy().findModel("c")).isNull();
    }

    private void commitRolloutProgress() {
        ModelPolicy model = state.policy().findModel("a");
        state = state.applyCommand(RolloutCommands.createProgressCommand(
                        List.of(new RolloutProposal(model, RolloutRecords.getRecord(model))),
                        state.policy(),
                        state.policy())
                .build());
    }

    @Test
    void unconfirmedChangeThatIgnoresProgressCanBeRepeatedOnce() {
        String uri = "/v1/pool?ignore_progress";
        String pool = formatPool(formatModel("a", 'a', 5), formatModel("b", 'b', 1));
        commitRolloutProgress();
        confirmed = false;
        assertThatThrownBy(() -> sendRequest("PUT", uri, "2", pool)).hasMessageContaining("not confirmed");
        confirmed = true;
        commitRolloutProgress();

        assertStale("PUT", uri, "2", formatPool(formatModel("a", 'a', 6), formatModel("b", 'b', 1)));
        assertThat(sendRequest("PUT", uri, "2", pool).path("revision").asLong()).isEqualTo(4);
        assertThat(state.policy().getRevision()).isEqualTo(5);
        assertStale("PUT", uri, "2", pool);
    }

    @Test
    void rolloutProgressIsNoEditButIfMatchIsExact() {
        commitRolloutProgress();

        assertThat(sendRequest("GET", "/v1/pool/revision?unedited_since=2", "", "")
                        .path("revision")
                        .asLong())
                .isEqualTo(3);
        assertStale("PUT", "/v1/pool", "2", formatPool(formatModel("a", 'a', 5), formatModel("b", 'b', 1)));
        sendRequest("PUT", "/v1/pool/models/b", "", formatModel("b", 'b', 7));
        assertThatThrownBy(() -> sendRequest("GET", "/v1/pool/revision?unedited_since=2", "", ""))
                .isInstanceOf(StaleRevisionException.class);
    }

    @Test
    void unconfirmedChangesCanBeRepeatedAfterChangesOfOtherModels() {
        confirmed = false;
        assertThatThrownBy(() -> sendRequest("PUT", "/v1/pool/models/a", "2", formatModel("a", 'a', 5)))
                .hasMessageContaining("not confirmed");
        assertThatThrownBy(() -> sendRequest("DELETE", "/v1/pool/models/b", "2", ""))
                .hasMessageContaining("not confirmed");
        confirmed = true;
        sendRequest("PUT", "/v1/pool/models/c", "", formatModel("c", 'c', 1));

        assertThat(sendRequest("PUT", "/v1/pool/models/a", "2", formatModel("a", 'a', 5))
                        .path("revision")
                        .asLong())
                .isEqualTo(3);
        assertThat(sendRequest("DELETE", "/v1/pool/models/b", "2", "")
                        .path("revision")
                        .asLong())
                .isEqualTo(4);
        assertThat(state.policy().getRevision()).isEqualTo(5);
    }

    @Test
    void slowRequestIsOvertakenOnlyByOneForTheSameModel() {
        storeDelayed = true;
        CompletableFuture<?> sameModel = startRequest("PUT", "/v1/pool/models/a", "", formatModel("a", 'c', 1));
        CompletableFuture<?> otherModel = startRequest("PUT", "/v1/pool/models/b", "", formatModel("b", 'd', 1));
        clockNanos += TimeUnit.SECONDS.toNanos(2);
        sendRequest("PUT", "/v1/pool/models/a", "", formatModel("a", 'a', 5));

        delayedLookups.forEach(Runnable::run);

        assertThatThrownBy(sameModel::join).hasMessageContaining("nothing has changed");
        assertThat(otherModel).isCompleted();
        assertThat(state.policy().findModel("a").getQuotaRate()).isEqualTo(5);
    }

    @Test
    void badRequestsChangeNothing() {
        clockNanos += TimeUnit.HOURS.toNanos(1);
        String reserved = formatModel("a", 'a', 1).replace("\"quota\"", "\"reserve\":{\"slots\":1},\"quota\"");

        assertThatThrownBy(() -> sendRequest("PUT", "/v1/pool/models/a", "", reserved))
                .hasMessageContaining("no workers");
        assertThatThrownBy(() -> sendRequest("PUT", "/v1/pool/models/a", "", formatModel("b", 'a', 1)))
                .hasMessageContaining("name is 'b' in the body, but 'a' in the path");
        assertThatThrownBy(() -> sendRequest("PUT", "/v1/pool/models/a", "", "[]"))
                .hasMessageContaining("not a JSON object");
        assertThatThrownBy(() -> sendRequest("PUT", "/v1/pool?merge&prune", "", formatPool()))
                .hasMessageContaining("exclude each other");
        assertThat(state.policy().getRevision()).isEqualTo(2);
    }

    private void assertStale(String method, String uri, String ifMatch, String body) {
        assertThatThrownBy(() -> sendRequest(method, uri, ifMatch, body))
                .hasCauseInstanceOf(StaleRevisionException.class);
    }

    private static String formatModel(String name, char digestCharacter, int rate) {
        return "{\"name\":\"%s\",\"approved_digests\":[\"sha256:%s\"],\"quota\":{\"rate\":%d}}"
                .formatted(name, String.valueOf(digestCharacter).repeat(64), rate);
    }

    private static String formatPool(String... models) {
        return "{\"models\":[" + String.join(",", models) + "]}";
    }

    private JsonNode sendRequest(String method, String uri, String ifMatch, String body) {
        return JsonMapper.shared()
                .valueToTree(startRequest(method, uri, ifMatch, body).join());
    }

    private CompletableFuture<?> startRequest(String method, String uri, String ifMatch, String body) {
        LeaderEndpoint.checkScope(author, method, new QueryStringDecoder(uri).path());
        RouteTable.Match match = routes.findRoute(method, new QueryStringDecoder(uri));
        return match.handler()
                .handleRequest(new AdminRequest(author, match.parameters(), ifMatch, UTF_8.encode(body), clockNanos));
    }

    @Override
    public ReplicatedState getState() {
        return state;
    }

    @Override
    public CompletableFuture<ReplicatedState> readState() {
        return CompletableFuture.completedFuture(state);
    }

    @Override
    public CompletableFuture<ReplicatedState> commitChange(
            Author author, WriteMode mode, Function<ReplicatedState, StateCommand.Builder> decision) {
        return readState().thenApply(decision).thenApply(command -> {
            if (command != null) {
                lastPolicyCommand = command.hasPolicyUpdate() ? command.build() : lastPolicyCommand;
                state = state.applyCommand(command.build());
            }
            return state;
        });
    }

    @Override
    public CompletableFuture<Void> awaitAcknowledgement(long revision) {
        return confirmed
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new AdminException(503, "not confirmed"));
    }
}
