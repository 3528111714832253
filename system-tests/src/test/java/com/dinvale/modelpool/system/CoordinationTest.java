package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.*;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.*;
import org.junit.jupiter.api.io.TempDir;

/** P3, P4, P5 and P7 on real processes: three workers, three gateways and one controller. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CoordinationTest {
    private static final String MODEL = "invoice";
    private static final List<String> GATEWAYS = List.of("gateway-0", "gateway-1", "gateway-2");
    private static final String CONTROLLER = "controller-0";

    private TestCluster cluster;
    private int digestCount;

    @BeforeAll
    void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory, ClusterSpec.createSmall(3, GATEWAYS.size(), 1));
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    /** Revokes the model's digest, approves a new one, and returns that once the change is acknowledged. */
    private String replaceDigest(int rate, int burst) {
        String digest = cluster.pushModel("version-" + digestCount++, 1, 0);
        String pool = """
                models:
                  - {name: %s, approved_digests: ["%s"], memory: 64MiB, quota: {rate: %d, burst: %d}, reserve: {replicas: 3}}
                """.formatted(MODEL, digest, rate, burst);
        TestCluster.waitUntil("an acknowledged change", () -> cluster.applyPool(pool) > 0);
        return digest;
    }

    private String deployModel(int rate, int burst) {
        String digest = replaceDigest(rate, burst);
        GATEWAYS.forEach(gateway -> waitForResult(gateway, digest));
        cluster.waitForReplicas(MODEL, 3);
        return digest;
    }

    /** Waits for a result, which must come from {@code digest}. */
    private void waitForResult(String gateway, String digest) {
        TestCluster.waitUntil("a result from " + gateway, () -> {
            HttpResponse<String> reply = cluster.sendInference(gateway, MODEL, "input");
            return reply.statusCode() == 200 && checkResult(reply, digest);
        });
    }

    private boolean checkResult(HttpResponse<String> reply, String digest) {
        assertThat(reply.body()).contains(digest, cluster.computeExpectedOutput(digest, "input"));
        return true;
    }

    @Test
    void quotaBoundHoldsUnderSkewAndGatewayRestart() {
        int rate = 40;
        int burst = 10;
        deployModel(rate, burst);
        // Each admitted request was admitted between its two times.
        Queue<long[]> admissions = new ConcurrentLinkedQueue<>();
        AtomicBoolean running = new AtomicBoolean(true);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index : new int[] {0, 0, 0, 0, 1, 2}) {
                clients.execute(() -> sendRequests(GATEWAYS.get(index), running, admissions));
            }
            try {
                TestCluster.waitUntil("3 s of the quota", () -> admissions.size() > 3 * rate);
                for (String gateway : GATEWAYS) {
                    cluster.getProcesses().killNode(gateway);
                    cluster.restartNode(gateway, true);
                    int admittedCount = admissions.size();
                    TestCluster.waitUntil(
                            "1 s of the quota after a restart", () -> admissions.size() > admittedCount + rate);
                }
            } finally {
                running.set(false);
            }
        }

        List<long[]> byReplyTime = admissions.stream()
                .sorted(Comparator.comparingLong(times -> times[1]))
                .toList();
        for (long[] first : byReplyTime) {
            int count = 0;
            for (long[] last : byReplyTime) {
                if (last[0] >= first[0]) {
                    assertThat((double) ++count).isLessThanOrEqualTo(rate * (last[1] - first[0]) / 1e9 + burst);
                }
            }
        }
    }

    @Test
    void pausedAggregatorCostsAModelFarBelowItsQuotaNothing() {
        String model = "light";
        String pool = """
                models:
                  - {name: %s, approved_digests: ["%s"], memory: 64MiB, quota: {rate: 3, burst: 300}, reserve: {replicas: 1}}
                """.formatted(model, cluster.pushModel(model, 1, 0));
        GATEWAYS.forEach(gateway -> TestCluster.waitUntil(
                "a third of the quotas at " + gateway,
                () -> cluster.readMetric(gateway, "modelpool_gateway_quota_share") > 0.3));
        TestCluster.waitUntil("an acknowledged change", () -> cluster.applyPool(pool) > 0);
        cluster.waitForReplicas(model, 1);
        GATEWAYS.forEach(gateway -> TestCluster.waitUntil(
                "a result from " + gateway,
                () -> cluster.sendInference(gateway, model, "input").statusCode() == 200));
        // More than a quarter of gateway-0's 100 tokens, which makes it the aggregator.
        assertAdmitted("gateway-0", model, 45);
        assertThat(cluster.readMetric("gateway-0", "modelpool_gateway_quota_aggregated_models"))
                .isPositive();

        cluster.pauseNode("gateway-0");
        try {
            assertAdmitted("gateway-1", model, 20);
            assertAdmitted("gateway-2", model, 20);
        } finally {
            cluster.getProcesses().resumeNode("gateway-0");
        }
    }

    private void assertAdmitted(String gateway, String model, int requestCount) {
        for (int index = 0; index < requestCount; index++) {
            HttpResponse<String> reply = cluster.sendInference(gateway, model, "input");
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        }
    }

    private void sendRequests(String gateway, AtomicBoolean running, Queue<long[]> admissions) {
        while (running.get()) {
            long sendNanos = System.nanoTime();
            try {
                int status = cluster.sendInference(gateway, MODEL, "input").statusCode();
                if (status == 200 || status == 504) {
                    admissions.add(new long[] {sendNanos, System.nanoTime()});
                }
            } catch (UncheckedIOException e) {
                // The gateway is restarting, so the request has no known outcome.
            }
            LockSupport.parkNanos(10_000_000);
        }
    }

    @Test
    void pausedGatewayAndWorkerGiveNoResultFromARevokedDigest() {
        deployModel(1000, 250);
        List<String> paused = List.of("gateway-0", "worker-0");
        long startNanos = System.nanoTime();
        paused.forEach(cluster::pauseNode);
        String digest;
        List<CompletableFuture<HttpResponse<String>>> replies = new ArrayList<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                digest = replaceDigest(1000, 250);
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .as("the wait for the paused gateway's lease")
                        .isGreaterThan(Duration.ofSeconds(3));
                for (int index = 0; index < 30; index++) {
                    String gateway = GATEWAYS.get(index % GATEWAYS.size());
                    replies.add(CompletableFuture.supplyAsync(
                            () -> cluster.sendInference(gateway, MODEL, "input"), clients));
                }
                waitForResult("gateway-1", digest);
            } finally {
                paused.forEach(cluster.getProcesses()::resumeNode);
            }
        }

        replies.stream()
                .map(CompletableFuture::join)
                .filter(reply -> reply.statusCode() == 200)
                .forEach(reply -> checkResult(reply, digest));
        waitForResult("gateway-0", digest);
    }

    @Test
    void gatewaysServeAndRelayThePolicyWithoutControllers() throws InterruptedException {
        String digest = deployModel(1000, 250);
        double revision = cluster.readMetric("gateway-0", "modelpool_gateway_policy_revision");
        assertThat(revision).isPositive();
        cluster.getProcesses().killNode(CONTROLLER);
        try {
            // Longer than a lease, so only the gateways' majority can have renewed it.
            Thread.sleep(5000);
            GATEWAYS.forEach(gateway -> waitForResult(gateway, digest));

            cluster.getProcesses().killNode("gateway-2");
            cluster.restartNode("gateway-2", true);
            waitForResult("gateway-2", digest);
            assertThat(cluster.readMetric("gateway-2", "modelpool_gateway_policy_relays_total"))
                    .isPositive();

            cluster.getProcesses().killNode("worker-1");
            cluster.getProcesses().startNode("worker-1", true);
            TestCluster.waitUntil(
                    "the relayed policy on a restarted worker",
                    () -> cluster.readMetric("worker-1", "modelpool_worker_policy_revision") >= revision);
        } finally {
            cluster.restartNode(CONTROLLER, false);
        }
    }

    @Test
    void forcedRemovalIsRefusedForALiveGatewayAndUnblocksChanges() {
        deployModel(1000, 250);
        assertThat(removeGateway("gateway-0", true)).isEqualTo(409);
        assertThat(removeGateway("gateway-9", true)).isEqualTo(404);

        List<String> stopped = GATEWAYS.subList(0, 2);
        stopped.forEach(cluster.getProcesses()::killNode);
        try {
            assertThat(cluster.getAdminClient()
                            .sendRequest("PUT", "/v1/pool?prune", "{\"models\":[]}")
                            .status())
                    .isEqualTo(503);
            assertThat(removeGateway("gateway-0", false)).isEqualTo(409);
            TestCluster.waitUntil("the declaration of gateway-0", () -> removeGateway("gateway-0", true) != 409);
            assertThat(removeGateway("gateway-1", true)).isEqualTo(409);
            cluster.runCommand("gateways", "remove", "gateway-0", "gateway-1", "--force")
                    .requireSuccess();
            waitForResult("gateway-2", replaceDigest(1000, 250));
            TestCluster.waitUntil(
                    "only gateway-2 in the list",
                    () -> cluster.getAdminClient()
                            .getJson("/v1/gateways")
                            .findValuesAsString("id")
                            .equals(List.of("gateway-2")));
        } finally {
            stopped.forEach(gateway -> cluster.restartNode(gateway, false));
        }
    }

    private int removeGateway(String id, boolean force) {
        return cluster.getAdminClient()
                .sendRequest("DELETE", "/v1/gateways/" + id + "?force=" + force, null)
                .status();
    }
}
