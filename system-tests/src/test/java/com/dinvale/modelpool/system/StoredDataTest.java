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
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files of earlier releases open whole: {@code cluster.json}, the controllers' logs, a backup, the store and a worker's
 * cache. {@code save_release_data.py} has written the archives; the controllers in that of 0.2.1 had stalled.
 */
class StoredDataTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"0.2.1", "0.3.0"})
    void clusterAndBackupOpenWhole(String release) throws IOException {
        extractArchive("/releases/" + release + ".zip");
        JsonNode expected = JsonMapper.shared().readTree(directory.resolve("expected.json"));
        try (PortReservation ports = new PortReservation(Set.of());
                ControllerFixture fixture = new ControllerFixture(directory, relocateManifest(ports))) {
            TestCluster cluster = fixture.cluster;
            assertState(fixture, expected);

            String output = HexFormat.of()
                    .formatHex(Digests.createSha256()
                            .digest((expected.path("header").asString() + "x").getBytes(StandardCharsets.UTF_8)));
            TestCluster.waitUntil(
                    "a result",
                    () -> cluster.sendHttp(cluster.createRequest("gateway-0", "/v2/models/triage/infer")
                                    .header(
                                            "Authorization",
                                            "Bearer " + expected.path("key").asString())
                                    .POST(HttpRequest.BodyPublishers.ofString("""
                                    {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["x"]}]}""")))
                            .body()
                            .contains(output));
            assertThat(cluster.readMetric("store-0", "modelpool_store_sent_bytes"))
                    .as("bytes that the cache lacked")
                    .isZero();
            assertThat(cluster.runCommand("artifacts", "verify")
                            .requireSuccess()
                            .lines())
                    .hasSize(2)
                    .allMatch(line -> line.endsWith("OK"));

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
            assertThat(pool.path("models")).hasSize(1);
            // A later release may print further fields.
            assertThat(pool.at("/models/0").properties())
                    .containsAll(expected.at("/pool/models/0").properties());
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
