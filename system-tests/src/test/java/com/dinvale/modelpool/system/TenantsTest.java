package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class TenantsTest {
    private static final String BODY =
            "{\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"invoice\"]}]}";

    /** Requests and results, by tenant. */
    private final Map<String, List<Long>> clientCounts = new TreeMap<>();

    private HttpResponse<String> sendRequest(TestCluster cluster, int gatewayIndex, String key, String tenant) {
        HttpResponse<String> reply =
                cluster.sendHttp(cluster.createRequest("gateway-" + gatewayIndex, "/v2/models/shared/infer")
                        .header("Authorization", "Bearer " + key)
                        .header("modelpool-tenant", tenant)
                        .POST(BodyPublishers.ofString(BODY)));
        clientCounts.merge(
                tenant,
                List.of(1L, reply.statusCode() == 200 ? 1L : 0L),
                (first, second) -> List.of(first.get(0) + second.get(0), first.get(1) + second.get(1)));
        return reply;
    }

    private void waitForExactTotals(TestCluster cluster) {
        TestCluster.waitUntil("usage of " + clientCounts, () -> {
            var reply = cluster.getAdminClient().sendRequest("GET", "/v1/usage?window=total", null);
            Map<String, List<Long>> counts = new TreeMap<>();
            for (JsonNode row : reply.status() == 200 ? reply.parseJson().path("rows") : List.<JsonNode>of()) {
                counts.put(
                        row.path("tenant").asString(),
                        List.of(
                                row.path("requests").asLong(),
                                row.path("results").asLong()));
            }
            return counts.equals(clientCounts);
        });
    }

    @Test
    void tenantsHaveQuotasAndExactUsageThroughTheLeadersDeath(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(directory, ClusterSpec.createSmall(1, 2, 3))) {
            cluster.applyPool("""
                    models:
                      - {name: shared, approved_digests: [DIGEST], memory: 128MiB, deadline: 60s, quota: {rate: 10000}, reserve: {slots: 1, replicas: 1}}
                    tenants:
                      - {name: trial, quota: {rate: 0.01}}
                    """.replace("DIGEST", cluster.pushModel("tenants", 1, 0)));
            String key = cluster.getAdminClient()
                    .sendRequest("POST", "/v1/keys", "{\"name\":\"backend\",\"models\":[\"*\"],\"any_tenant\":true}")
                    .requireSuccess()
                    .path("key")
                    .asString();
            cluster.waitForReplicas("shared", 1);
            TestCluster.waitUntil(
                    "a result", () -> sendRequest(cluster, 0, key, "acme").statusCode() == 200);
            for (int index = 0; index < 20; index++) {
                sendRequest(cluster, index % 2, key, "tenant-" + index % 3);
            }
            TestCluster.waitUntil(
                    "a refusal that names the tenant",
                    () -> sendRequest(cluster, 1, key, "trial")
                            .body()
                            .contains("tenant 'trial', which is over its quota"));
            waitForExactTotals(cluster);
            assertThat(cluster.runCommand("usage", "--by", "tenant,key", "--tenant", "acme")
                            .requireSuccess())
                    .containsPattern("acme +backend +\\d+ +1 ")
                    .doesNotContain("trial");
            assertThat(cluster.runCommand("get").requireSuccess()).contains("name: trial");

            cluster.getProcesses().killNode(cluster.getStatus().path("leader").asString());
            sendRequest(cluster, 1, key, "late");
            waitForExactTotals(cluster);
        }
    }
}
