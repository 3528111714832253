package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What a status of the admin API proves, with lagging controllers, silent gateways and old disks. */
class AcknowledgementTest {
    private static final String TOKEN = "{\"name\":\"%s\",\"role\":\"change\"}";
    private static final String KEY = "{\"name\":\"%s\",\"models\":[\"*\"]}";

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyChangeWaitsForTheGatewaysAndCanBeRepeated(boolean leaderRestarts) {
        try (ControllerFixture fixture = new ControllerFixture(directory, ClusterSpec.createSmall(2, 1, 1))) {
            AdminClient client = fixture.cluster.getAdminClient();
            ControllerFixture.retryRequest(() -> client.sendRequest("POST", "/v1/workers/worker-1/drain", null));
            Map<String, String> condition = Map.of("If-Match", Long.toString(fixture.writeValue(1)));
            Supplier<AdminReply> conditionalWrite = () -> client.sendRequest(
                    "PUT", "/v1/pool", ControllerFixture.formatPool(2), condition, TestCluster.TIMEOUT);
            List<Supplier<AdminReply>> calls = List.of(
                    () -> client.sendRequest("POST", "/v1/tokens", TOKEN.formatted("deploy")),
                    () -> client.sendRequest("POST", "/v1/keys", KEY.formatted("billing")),
                    () -> client.sendRequest("POST", "/v1/workers/worker-0/drain", null),
                    () -> client.sendRequest("POST", "/v1/workers/worker-1/uncordon", null));

            fixture.cluster.pauseNode("gateway-0");
            assertThat(conditionalWrite.get().status()).isEqualTo(503);
            assertThat(runConcurrently(calls)).extracting(AdminReply::status).containsOnly(503);
            fixture.cluster.getProcesses().resumeNode("gateway-0");
            if (leaderRestarts) {
                fixture.killNodes(fixture.getIds());
                fixture.cluster.restartNode("controller-0", false);
            }

            ControllerFixture.retryRequest(conditionalWrite);
            List<JsonNode> replies =
                    calls.stream().map(ControllerFixture::retryRequest).toList();
            assertThat(sendWithToken(client, replies.get(0).path("token").asString(), "GET", "/v1/pool", null))
                    .isEqualTo(200);
            assertThat(replies.get(1).path("key").asString()).hasSize(64);
            assertThat(conditionalWrite.get().status()).isEqualTo(412);
            assertThat(calls.get(0).get().status()).isEqualTo(409);
            assertThat(calls.get(1).get().status()).isEqualTo(409);
        }
    }

    @Test
    void onlyOneOfConcurrentDeletionsOfAKeySucceeds() {
        try (TestCluster cluster = new TestCluster(directory, ClusterSpec.createSmall(1, 1, 1))) {
            AdminClient client = cluster.getAdminClient();
            for (int round = 0; round < 20; round++) {
                ControllerFixture.retryRequest(() -> client.sendRequest("POST", "/v1/keys", KEY.formatted("billing")));

                assertThat(runConcurrently(
                                Collections.nCopies(4, () -> client.sendRequest("DELETE", "/v1/keys/billing", null))))
                        .extracting(AdminReply::status)
                        .containsExactlyInAnyOrder(200, 404, 404, 404);
            }
        }
    }

    @Test
    void onlyTheLeaderDecidesOnANamedToken() {
        try (ControllerFixture fixture = new ControllerFixture(directory, ClusterSpec.createSmall(1, 1, 3))) {
            String followerId = fixture.getOtherIds(fixture.findLeader()).getFirst();
            AdminClient follower = fixture.getClient(followerId);
            String largeBody = ControllerFixture.formatPool(1) + " ".repeat(100_000);
            String token = "";
            for (int round = 0; round < 10; round++) {
                String body = TOKEN.formatted("token-" + round);
                token = ControllerFixture.retryRequest(() -> follower.sendRequest("POST", "/v1/tokens", body))
                        .path("token")
                        .asString();

                assertThat(sendWithToken(follower, token, "PUT", "/v1/pool?dry_run", largeBody))
                        .isEqualTo(200);
            }
            assertThat(sendWithToken(follower, "unknown", "PUT", "/v1/pool", largeBody))
                    .isEqualTo(401);
            assertThat(sendWithToken(follower, token, "GET", "/v1/members", null))
                    .isEqualTo(200);

            // To the follower this equals a partition, behind which the others may have revoked the token.
            fixture.killNodes(fixture.getOtherIds(followerId));

            assertThat(sendWithToken(follower, token, "GET", "/v1/members", null))
                    .isEqualTo(503);
            assertThat(follower.sendRequest("GET", "/v1/members", null).status())
                    .isEqualTo(200);
        }
    }

    @Test
    void leaderWithAnOldDiskAnswersNoRead() throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            fixture.writeValue(1);
            fixture.saveDisk("controller-0", directory.resolve("old"));
            fixture.writeValue(2);
            fixture.killNodes(fixture.getIds());
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory("controller-0"));
            fixture.startNodes(fixture.getIds());
            AdminClient client = fixture.cluster.getAdminClient();
            TestCluster.waitUntil(
                    "the rollback to be noticed",
                    () -> client.sendRequest("GET", "/v1/pool", null).body().contains("have lost changes"));

            for (String path : List.of("snapshot", "keys", "tokens", "history", "revocations", "status")) {
                AdminReply reply = client.sendRequest("GET", "/v1/" + path, null);

                assertThat(reply.status()).as(path).isEqualTo(503);
                assertThat(reply.body()).contains("have lost changes");
            }
        }
    }

    @Test
    void replacedRootTokenIsInvalidEvenWhileItsSuccessorIsUnusable() throws IOException {
        try (TestCluster cluster = new TestCluster(directory, ClusterSpec.createSmall(1, 1, 1))) {
            AdminClient client = cluster.getAdminClient();
            Path file = Path.of(cluster.getCluster().getManifest().adminTokenFile());
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
            Files.writeString(file, "rotated");

            assertThat(client.sendRequest("GET", "/v1/pool", null).status()).isEqualTo(503);

            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));

            assertThat(client.sendRequest("GET", "/v1/pool", null).status()).isEqualTo(401);
            assertThat(sendWithToken(client, "rotated", "GET", "/v1/pool", null))
                    .isEqualTo(200);
        }
    }

    private static int sendWithToken(AdminClient client, String token, String method, String path, String body) {
        return client.sendRequest(method, path, body, Map.of("Authorization", "Bearer " + token), TestCluster.TIMEOUT)
                .status();
    }

    private static List<AdminReply> runConcurrently(List<Supplier<AdminReply>> calls) {
        return calls.stream()
                .gather(Gatherers.mapConcurrent(calls.size(), Supplier::get))
                .toList();
    }
}
