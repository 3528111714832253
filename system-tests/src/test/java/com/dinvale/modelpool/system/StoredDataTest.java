package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.PortReservation;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of earlier releases open in full: {@code cluster.json}, the controllers' logs, a backup, the store, a worker's
 * cache and a gateway's policy. {@code save_release_data.py} has written the archives with the commits 44d2798, fb3a3fd and
 * d58caf23; the controllers in that of 0.2.1 had stalled.
 */
class StoredDataTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.2.1", "0.3.0", "0.4.0"})
    void clusterAndBackupOpenInFull(String release) throws IOException {
        extractArchive("/releases/" + release + ".zip");
        JsonNode expected = JsonMapper.shared().readTree(directory.resolve("expected.json"));
        int artifactCount;
        try (Stream<Path> files = Files.list(directory.resolve("nodes/store-0/v1/sha256"))) {
            artifactCount =
                    (int) files.filter(file -> !file.getFileName().toString().contains("."))
                            .count();
        }
        try (PortReservation ports = new PortReservation(Set.of());
                ControllerFixture fixture = new ControllerFixture(directory, relocateManifest(ports))) {
            TestCluster cluster = fixture.cluster;
            assertState(fixture, expected);

            String output = HexFormat.of()
                    .formatHex(Digests.createSha256()
                            .digest((expected.path("header").asString() + "x").getBytes(StandardCharsets.UTF_8)));
            TestCluster.waitUntil(
                    "a result", () -> sendInference(cluster, expected, "triage").contains(output));
            assertThat(cluster.readMetric("store-0", "modelpool_store_sent_bytes"))
                    .as("bytes that the cache lacked")
                    .isZero();
            assertThat(cluster.runCommand("artifacts", "verify")
                            .requireSuccess()
                            .lines())
                    .hasSize(artifactCount)
                    .allMatch(line -> line.endsWith("OK"));
            assertServingDigests(cluster, expected);
            replaceOriginalGateway(cluster, release);

            fixture.killNodes(fixture.getIds());
            fixture.getIds().forEach(id -> cluster.getProcesses().startNode(id, true));
            fixture.getIds().forEach(id -> fixture.waitForCause(id, "modelpool bootstrap"));
            cluster.runCommand(
                            "snapshot",
                            "restore",
                            "--force",
                            directory.resolve("backup.json").toString())
                    .requireSuccess();
            assertState(fixture, expected);
            assertServingDigests(cluster, expected);
        }
    }

    /** The policy of a gateway of 0.4.0 is all that is left of the pool. */
    @Test
    void policyOfAGatewayOpensInFull() throws IOException {
        extractArchive("/releases/0.4.0.zip");
        JsonNode expected = JsonMapper.shared().readTree(directory.resolve("expected.json"));
        Path policyFile = directory.resolve("nodes/gateway-0/policy-gateway-0/policy");
        byte[] storedPolicy = Files.readAllBytes(policyFile);
        try (PortReservation ports = new PortReservation(Set.of());
                ControllerFixture fixture = new ControllerFixture(directory, relocateManifest(ports))) {
            TestCluster cluster = fixture.cluster;
            fixture.killNodes(List.of("gateway-0", "worker-0"));
            fixture.killNodes(fixture.getIds());
            Files.write(policyFile, storedPolicy);
            fixture.getIds().forEach(id -> cluster.getProcesses().startNode(id, true));
            cluster.getProcesses().startNode("gateway-0", false);
            fixture.getIds().forEach(id -> fixture.waitForCause(id, "modelpool bootstrap"));

            TestCluster.waitUntil(
                    "a restore from the gateway",
                    () -> cluster.runCommand("snapshot", "restore", "--force", "--accept-lost-revocations")
                                    .exitStatus()
                            == 0);

            fixture.getIds().forEach(cluster.getCluster()::waitUntilReady);
            assertModels(
                    JsonMapper.shared()
                            .readTree(cluster.runCommand("get", "--json").requireSuccess()),
                    expected);
            assertThat(cluster.runCommand("keys", "list").requireSuccess()).contains("billing");
        }
    }

    /** The gateway runs at another address. If the pool knows its disk, only an operator can say that the original is gone. */
    private static void replaceOriginalGateway(TestCluster cluster, String release) {
        if (release.compareTo("0.4.0") >= 0) {
            cluster.runCommand("gateways", "remove", "gateway-0", "--force").requireSuccess();
        }
        TestCluster.waitUntil("an acknowledged change of the gateway", () -> {
            JsonNode reply = cluster.getAdminClient().getJson("/v1/gateways");
            return reply.path("gateways").size() == 1
                    && reply.at("/gateways/0/voting").asBoolean()
                    && cluster.getAdminClient().getJson("/v1/fence").has("revision");
        });
    }

    private static String sendInference(TestCluster cluster, JsonNode expected, String modelName) {
        return cluster.sendHttp(cluster.createRequest("gateway-0", "/v2/models/" + modelName + "/infer")
                        .header(
                                "Authorization",
                                "Bearer " + expected.path("key").asString())
                        .POST(HttpRequest.BodyPublishers.ofString("""
                                {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}]}""")))
                .body();
    }

    /** Each model answers from all its expected digests, and from none that is retired or has halted. */
    private static void assertServingDigests(TestCluster cluster, JsonNode expected) {
        expected.path("serving_digests").forEachEntry((name, expectedDigests) -> {
            List<String> digests =
                    expectedDigests.valueStream().map(JsonNode::asString).toList();
            List<String> results = new ArrayList<>();
            TestCluster.waitUntil("results of " + name + " from " + digests, () -> {
                JsonMapper.shared()
                        .readTree(sendInference(cluster, expected, name))
                        .path("model_version")
                        .stringValueOpt()
                        .ifPresent(results::add);
                return results.size() >= 10 && results.containsAll(digests);
            });
            assertThat(results).as("the digests of %s", name).isSubsetOf(digests);
        });
    }

    private static void assertModels(JsonNode pool, JsonNode expected) {
        JsonNode expectedModels = expected.at("/pool/models");
        assertThat(pool.path("models")).hasSameSizeAs(expectedModels);
        for (int index = 0; index < expectedModels.size(); index++) {
            // A later release may print further fields.
            assertThat(pool.path("models").path(index).properties())
                    .containsAll(expectedModels.path(index).properties());
        }
    }

    private static void assertState(ControllerFixture fixture, JsonNode expected) {
        fixture.getIds().forEach(fixture.cluster.getCluster()::waitUntilReady);
        List<Address> controllers = fixture.cluster.getNodes(NodeRole.CONTROLLER).stream()
                .map(ClusterNode::parseHttpAddress)
                .toList();
        try (AdminClient client =
                new AdminClient(controllers, expected.path("token").asString(), null)) {
            JsonNode pool = ControllerFixture.retryRequest(() -> client.sendRequest("GET", "/v1/pool", null));
            assertThat(pool.path("revision").asLong())
                    .isGreaterThanOrEqualTo(expected.at("/pool/revision").asLong());
            assertModels(pool, expected);
            for (String name : List.of("revocations", "tokens", "keys")) {
                assertThat(client.getJson("/v1/" + name).path(name))
                        .isNotEmpty()
                        .isEqualTo(expected.path(name));
            }
            assertThat(client.getJson("/v1/history").path("history")).containsSequence(expected.path("history"));
        }
    }

    private void extractArchive(String resource) throws IOException {
        try (ZipInputStream archive = new ZipInputStream(getClass().getResourceAsStream(resource))) {
            for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                Path file = directory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(archive, file);
            }
        }
    }

    /** Gives {@code cluster.json} this directory and free ports, and returns its specification. */
    private ClusterSpec relocateManifest(PortReservation ports) throws IOException {
        Path file = directory.resolve("cluster.json");
        String text = Pattern.compile("(\"http\": \"127.0.0.1:)\\d+")
                .matcher(Files.readString(file).replace("@DIRECTORY@", directory.toString()))
                .replaceAll(match -> match.group(1) + ports.reservePorts());
        Files.writeString(file, text);
        return ClusterManifest.readFrom(directory).spec();
    }
}
