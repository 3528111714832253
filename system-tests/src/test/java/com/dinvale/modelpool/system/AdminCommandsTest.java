package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The admin API and its commands, as an operator uses them. */
class AdminCommandsTest {
    private static ControllerFixture fixture;
    private static TestCluster cluster;
    private static String oldDigest;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster(@TempDir Path clusterDirectory) {
        // One test creates a client key, after which the others' requests would need one.
        fixture = new ControllerFixture(
                clusterDirectory,
                ClusterSpec.createSmall(2, 1, 1).withNodeOptions(Map.of("gateway", List.of("--allow-anonymous"))));
        cluster = fixture.cluster;
        oldDigest = cluster.pushModel("old", 1, 0);
    }

    @AfterAll
    static void stopCluster() {
        fixture.close();
    }

    @BeforeEach
    void resetPool() {
        cluster.applyPool("models: [{name: triage, approved_digests: ['" + oldDigest
                + "'], quota: {rate: 1000}, reserve: {slots: 1, replicas: 1}}]");
    }

    private static JsonNode getModel() {
        return cluster.getAdminClient().getJson("/v1/pool").path("models").get(0);
    }

    private static void assertFailure(CommandResult result, int expectedStatus, String... expectedTexts) {
        assertThat(result.errors()).contains(expectedTexts);
        assertThat(result.exitStatus()).isEqualTo(expectedStatus);
    }

    private CommandResult applyText(String text, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("pool.yaml"), text);
        return cluster.runCommand(Stream.concat(Stream.of("apply", "-f", file.toString()), Stream.of(options))
                .toArray(String[]::new));
    }

    @Test
    void getEditDiffAndApply() throws IOException {
        String pool = cluster.runCommand("get").requireSuccess();
        assertThat(applyText(pool).requireSuccess()).startsWith("No changes");

        String edited = pool.replace("rate: 1000", "rate: 12.5");
        assertThat(applyText(edited, "--dry-run").requireSuccess()).contains("Dry run");
        assertThat(cluster.runCommand(
                                "diff", "-f", directory.resolve("pool.yaml").toString())
                        .requireSuccess())
                .isEqualTo("~ triage: quota.rate 1000 -> 12.5\n");
        assertThat(applyText(edited).requireSuccess()).contains("Acknowledged");
        assertFailure(applyText(pool), 1, "HTTP 412");
        assertFailure(applyText("models: []"), 1, "triage", "prune");
        assertFailure(applyText(pool.replace("rate:", "rat:")), 2, "models[triage].quota", "'rat'");
        assertThat(getModel().at("/quota/rate").asDouble()).isEqualTo(12.5);
    }

    @Test
    void fileFromBeforeAPromotionStillApplies() throws IOException {
        String digest = cluster.pushModel("promoted", 1, 2000);
        cluster.runCommand("rollout", "start", "triage", digest, "--approve").requireSuccess();
        String pool = cluster.runCommand("get").requireSuccess();

        cluster.runCommand("rollout", "status", "triage", "--wait").requireSuccess();

        assertThat(cluster.runCommand("get").requireSuccess()).isNotEqualTo(pool);
        assertThat(applyText(pool.replace("rate: 1000", "rate: 999")).requireSuccess())
                .contains("Acknowledged");
    }

    @Test
    void mergeAddsAModelAndDeleteRemovesOnlyThatOne() throws IOException {
        String file = "models: [{name: extra, approved_digests: ['" + oldDigest + "'], quota: {rate: 3}}]";
        assertThat(applyText(file, "--merge").requireSuccess()).contains("+ extra", "Acknowledged");
        assertThat(cluster.runCommand(
                                "diff",
                                "--merge",
                                "-f",
                                directory.resolve("pool.yaml").toString())
                        .requireSuccess())
                .startsWith("No changes");
        AdminClient client = cluster.getAdminClient();
        assertThat(client.getJson("/v1/pool/models/extra").at("/quota/rate").asInt())
                .isEqualTo(3);

        client.sendRequest("DELETE", "/v1/pool/models/extra", null).requireSuccess();

        assertThat(client.getJson("/v1/pool").path("models").findValuesAsString("name"))
                .containsExactly("triage");
        assertFailure(cluster.runCommand("set", "quota", "extra", "--rate", "1"), 2, "no model 'extra'");
    }

    @Test
    void badRequestsChangeNothing() {
        // resetPool may have started a rollout, whose completion is a revision.
        cluster.runCommand("rollout", "status", "triage", "--wait").requireSuccess();
        AdminClient client = cluster.getAdminClient();
        JsonNode before = client.getJson("/v1/pool");
        String absentDigest = "sha256:" + "0".repeat(64);
        assertThat(client.sendRequest("PUT", "/v1/pool", before.toString().replace(oldDigest, absentDigest)))
                .matches(reply ->
                        reply.status() == 409 && reply.body().contains(absentDigest + ", which is not in the store"));
        assertThat(client.sendRequest("PUT", "/v1/pool?prune&dryrun", "{\"models\":[]}")
                        .status())
                .isEqualTo(400);
        assertThat(client.sendRequest("PUT", "/v1/pool?prune", "{\"models\":[]} trailing")
                        .status())
                .isEqualTo(400);
        assertThat(client.sendRequest("PUT", "/v1/pool?prune", "").status()).isEqualTo(400);
        assertThat(client.sendRequest("DELETE", "/v1/pool", null).status()).isEqualTo(405);
        assertThat(client.sendRequest("GET", "/v1/unknown", null).status()).isEqualTo(404);
        for (String authorization : List.of("", "Bearer", "Bearer wrong")) {
            assertThat(cluster.sendHttp(cluster.createRequest("controller-0", "/v1/pool?prune")
                                    .header("Authorization", authorization)
                                    .PUT(HttpRequest.BodyPublishers.ofString("{\"models\":[]}")))
                            .statusCode())
                    .isEqualTo(401);
        }
        assertThat(client.getJson("/v1/pool")).isEqualTo(before);
    }

    @Test
    void tooManyReplicasAreRefusedWhileTheExistingOneServes() {
        waitForResult(oldDigest);
        CompletableFuture<CommandResult> change =
                CompletableFuture.supplyAsync(() -> cluster.runCommand("set", "reserve", "triage", "--replicas", "3"));
        while (!change.isDone()) {
            assertThat(cluster.sendInference("gateway-0", "triage", "x").body())
                    .contains(cluster.computeExpectedOutput(oldDigest, "x"));
        }
        assertFailure(change.join(), 1, "models[triage].reserve.replicas is 3; the limit is 2");
    }

    private static void waitForResult(String digest) {
        TestCluster.waitUntil(
                "a result from " + digest,
                () -> cluster.sendInference("gateway-0", "triage", "x")
                        .body()
                        .contains(cluster.computeExpectedOutput(digest, "x")));
    }

    @Test
    void approveRollOutUndoAndRevoke(@TempDir Path files) throws IOException {
        String newDigest = cluster.pushModel("new", 1, 0);
        assertFailure(cluster.runCommand("rollout", "start", "triage", newDigest), 2, "not approved");
        cluster.runCommand("approve", "triage", newDigest).requireSuccess();
        assertThat(getModel().path("active_digest").asString()).isEqualTo(oldDigest);
        cluster.runCommand("rollout", "start", "triage", newDigest).requireSuccess();
        assertThat(cluster.runCommand("rollout", "status", "triage", "--wait").requireSuccess())
                .contains("complete", newDigest);
        waitForResult(newDigest);
        String canaryDigest = cluster.pushModel("canary", 1, 0);
        cluster.runCommand("rollout", "start", "triage", canaryDigest, "--approve", "--percent", "0")
                .requireSuccess();
        assertFailure(cluster.runCommand("rollout", "undo", "triage"), 1, "rollout abort triage");
        cluster.runCommand("revoke", canaryDigest).requireSuccess();
        cluster.runCommand("rollout", "undo", "triage").requireSuccess();
        waitForResult(oldDigest);

        cluster.runCommand("revoke", oldDigest).requireSuccess();
        assertThat(cluster.sendInference("gateway-0", "triage", "x").body())
                .doesNotContain(cluster.computeExpectedOutput(oldDigest, "x"));
        assertThat(getModel().path("active_digest").asString()).isEqualTo(newDigest);
        assertThat(cluster.runCommand("revoke", "triage", oldDigest).requireSuccess())
                .startsWith("No changes");
        assertFailure(cluster.runCommand("revoke", "sha256:" + "1".repeat(64)), 2, "neither approved nor revoked");
        assertFailure(cluster.runCommand("approve", "triage", oldDigest), 1, "reapprove");
        assertThat(cluster.runCommand("history").requireSuccess())
                .contains("admin  rollout undo triage", "~ triage: revoke " + oldDigest);

        // Enough of an ONNX file to detect its format.
        Path onnxFile = Files.writeString(files.resolve("model.onnx"), "\10\11\22\1a");
        String onnxDigest =
                cluster.runCommand("push", onnxFile.toString()).requireSuccess().split(" ", -1)[0];
        cluster.runCommand("rollout", "start", "triage", onnxDigest, "--approve")
                .requireSuccess();
        assertThat(getModel().path("runtime").asString()).isEqualTo("onnx");
        cluster.runCommand("rollout", "start", "triage", newDigest).requireSuccess();
        assertThat(getModel().path("runtime").asString()).isEqualTo("synthetic");
    }

    private void setBatching(int maxBatchSize) throws IOException {
        ObjectNode model = (ObjectNode) getModel();
        model.putObject("batching").put("max_batch_size", maxBatchSize);
        applyText("{\"models\": [" + model + "]}").requireSuccess();
    }

    private static void startRollout(String digest, String... options) {
        cluster.runCommand(Stream.concat(Stream.of("rollout", "start", "triage", digest), Stream.of(options))
                        .toArray(String[]::new))
                .requireSuccess();
    }

    @Test
    void undoneVersionStartsAgainWithoutTheBatchingOfAnother() throws IOException {
        String digest = cluster.pushModel("undone", 1, 0);
        startRollout(digest, "--approve");
        cluster.runCommand("rollout", "undo", "triage").requireSuccess();
        setBatching(8);

        startRollout(digest, "--percent", "0");
        assertThat(cluster.getAdminClient()
                        .getJson("/v1/rollouts/triage")
                        .at("/canary_version/max_batch_size")
                        .asInt())
                .isZero();
        cluster.runCommand("rollout", "abort", "triage").requireSuccess();
        startRollout(digest);
        assertThat(getModel().has("batching")).isFalse();

        cluster.runCommand("rollout", "undo", "triage").requireSuccess();
        String laterDigest = cluster.pushModel("later", 1, 0);
        cluster.runCommand("approve", "triage", laterDigest).requireSuccess();
        startRollout(laterDigest);
        assertThat(getModel().at("/batching/max_batch_size").asInt()).isEqualTo(8);
    }

    @Test
    void digestThatWasApprovedEarlierStartsWithItsRuntime() throws IOException {
        Path onnxFile = Files.writeString(directory.resolve("model.onnx"), "\10\11\22\1b");
        String digest =
                cluster.runCommand("push", onnxFile.toString()).requireSuccess().split(" ", -1)[0];
        cluster.runCommand("approve", "triage", digest).requireSuccess();

        startRollout(digest);

        assertThat(getModel().path("runtime").asString()).isEqualTo("onnx");
    }

    @Test
    void concurrentEditsAreAllKept() {
        cluster.applyPool("models: "
                + IntStream.range(0, 4)
                        .mapToObj(index -> "{name: m" + index + ", approved_digests: [], quota: {rate: 0}}")
                        .toList());
        IntStream.range(0, 4)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> cluster.runCommand("set", "quota", "m" + index, "--rate", "1" + index),
                        Thread::startVirtualThread))
                .toList()
                .forEach(result -> result.join().requireSuccess());
        assertThat(cluster.getAdminClient().getJson("/v1/pool").findValuesAsString("rate"))
                .containsExactly("10", "11", "12", "13");
    }

    @Test
    void revocationsAndReductionsNeedNeitherTheStoreNorWorkers() {
        String pushedDigest = cluster.pushModel("pushed", 1, 0);
        List<String> ids = List.of("store-0", "worker-0", "worker-1");
        fixture.killNodes(ids);
        try {
            assertFailure(cluster.runCommand("approve", "triage", pushedDigest), 1, "nothing has changed", "store");
            cluster.runCommand("set", "reserve", "triage", "--slots", "0.5").requireSuccess();
            cluster.runCommand("revoke", "triage", oldDigest).requireSuccess();
            assertThat(cluster.sendInference("gateway-0", "triage", "x")
                            .headers()
                            .firstValue("modelpool-reason"))
                    .contains("NO_CAPACITY");
        } finally {
            fixture.startNodes(ids);
            ids.forEach(cluster.getCluster()::waitUntilReady);
            TestCluster.waitUntil(
                    "both workers",
                    () -> cluster.getStatus()
                                    .path("workers")
                                    .valueStream()
                                    .filter(worker -> worker.path("live").asBoolean())
                                    .count()
                            == 2);
        }
    }

    @Test
    void changesAreNotAcknowledgedWithoutGatewaysUntilTheirRemovalIsForced() {
        assertThat(cluster.runCommand("gateways").requireSuccess()).containsPattern("gateway-0 .* true");
        assertFailure(cluster.runCommand("gateways", "remove", "gateway-0", "--force"), 1, "stop it");
        fixture.killNodes(List.of("gateway-0"));
        try {
            assertFailure(cluster.runCommand("revoke", oldDigest), 1, "is committed", "modelpool gateways");
            cluster.runCommand("gateways", "remove", "gateway-0", "--force").requireSuccess();
            assertThat(cluster.runCommand("revoke", oldDigest).requireSuccess()).startsWith("No changes");
        } finally {
            cluster.restartNode("gateway-0", false);
        }
    }

    @Test
    void namedTokensHaveRolesAndOnlyHashesAreStored() throws IOException {
        Path file = directory.resolve("ada.token");
        cluster.runCommand("tokens", "create", "ada", "--role", "change", "-o", file.toString())
                .requireSuccess();
        String viewToken = cluster.runCommand("tokens", "create", "dashboard")
                .requireSuccess()
                .strip();
        String key = cluster.runCommand(
                        "keys", "create", "billing", "--models", "triage", "--token-file", file.toString())
                .requireSuccess()
                .strip();
        try (AdminClient viewer =
                new AdminClient(cluster.getCluster().getManifest().getControllerAddresses(), viewToken, null)) {
            assertThat(viewer.getJson("/v1/history?limit=1")
                            .at("/history/0/author")
                            .asString())
                    .isEqualTo("ada");
            assertThat(viewer.getJson("/v1/keys").toString())
                    .isEqualTo("{\"keys\":[{\"name\":\"billing\",\"models\":[\"triage\"]}]}");
            assertThat(viewer.sendRequest("DELETE", "/v1/keys/billing", null).status())
                    .isEqualTo(403);
            assertFailure(
                    cluster.runCommand("snapshot", "restore", "--force", "--token-file", file.toString()),
                    1,
                    "HTTP 403");
            cluster.runCommand("tokens", "revoke", "dashboard").requireSuccess();
            assertThat(viewer.sendRequest("GET", "/v1/pool", null))
                    .extracting(AdminReply::status)
                    .isEqualTo(401);
        }
        cluster.runCommand("keys", "revoke", "billing").requireSuccess();
        assertThat(cluster.runCommand("tokens", "list").requireSuccess()).isEqualTo("NAME  ROLE\nada   change\n");
        for (Path segment : fixture.findFiles("controller-0", "log_")) {
            String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
            assertThat(List.of(key, viewToken, SecretFiles.readToken(file))).noneMatch(content::contains);
        }
        assertThat(cluster.readMetric("controller-0", "modelpool_controller_admin_requests_total{status=\"403\"}"))
                .isEqualTo(2);
        assertThat(cluster.readMetric("controller-0", "modelpool_controller_commit_seconds_count"))
                .isPositive();
    }
}
