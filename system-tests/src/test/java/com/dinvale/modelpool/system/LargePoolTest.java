package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pool whose policy is too large to be sent or stored in full with each change. */
class LargePoolTest {
    private static final String BODY =
            "{\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"receipt\"]}]}";

    private static HttpResponse<String> sendRequest(TestCluster cluster, String model, String key) {
        return cluster.sendHttp(cluster.createRequest("gateway-0", "/v2/models/" + model + "/infer")
                .header("Authorization", "Bearer " + key)
                .POST(BodyPublishers.ofString(BODY)));
    }

    @Test
    void teamAddsThousandsOfModelsWithItsOwnTokenAndCallsThemWithAPatternKey(@TempDir Path directory)
            throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            String digest = cluster.pushModel("team", 1, 0);
            String entry = "{\"name\": \"%s\", \"approved_digests\": [\"" + digest
                    + "\"], \"quota\": {\"rate\": 1000}, \"deadline\": \"60s\", \"standby_replicas\": 0}";
            cluster.applyPool("models: [" + entry.formatted("other") + "]");
            String tokenFile = directory.resolve("team.token").toString();
            cluster.runCommand("tokens", "create", "team", "--role", "change", "--models", "team-*", "-o", tokenFile)
                    .requireSuccess();
            String key = cluster.runCommand("keys", "create", "team", "--models", "team-1*")
                    .requireSuccess()
                    .strip();
            Path file = Files.writeString(
                    directory.resolve("team.json"),
                    IntStream.range(0, 3000)
                            .mapToObj(index -> entry.formatted("team-" + index))
                            .collect(Collectors.joining(",", "{\"models\": [", "]}")));

            cluster.runCommand("apply", "--merge", "-f", file.toString(), "--token-file", tokenFile)
                    .requireSuccess();
            cluster.getAdminClient()
                    .sendRequest("DELETE", "/v1/pool/models/team-1000", null)
                    .requireSuccess();

            assertThat(cluster.runCommand("get", "--json", "--token-file", tokenFile)
                            .requireSuccess())
                    .contains("team-2999")
                    .doesNotContain("other");
            String expectedOutput = cluster.computeExpectedOutput(digest, "receipt");
            TestCluster.waitUntil(
                    "a cold model's result",
                    () -> sendRequest(cluster, "team-1999", key).body().contains(expectedOutput));
            TestCluster.waitUntil(
                    "403 for a model outside the pattern",
                    () -> sendRequest(cluster, "team-2999", key).statusCode() == 403);

            cluster.getProcesses().killNode("gateway-0");
            cluster.restartNode("gateway-0", false);

            TestCluster.waitUntil(
                    "the restarted gateway's result",
                    () -> sendRequest(cluster, "team-1999", key).body().contains(expectedOutput));
            TestCluster.waitUntil(
                    "404 for the deleted model",
                    () -> sendRequest(cluster, "team-1000", key).statusCode() == 404);
        }
    }
}
