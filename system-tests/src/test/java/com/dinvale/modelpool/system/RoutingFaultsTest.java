package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Posix;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The request path of real gateways, over two one-slot workers that each hold a replica of one model. */
class RoutingFaultsTest {
    private static final String GATEWAY = "gateway-0";

    @TempDir
    static Path directory;

    private static TestCluster cluster;

    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private final List<ProcessHandle> stoppedProcesses = new ArrayList<>();
    private String model = "";
    private String digest = "";

    @BeforeAll
    static void startCluster() {
        cluster = new TestCluster(directory, ClusterSpec.createSmall(2, 1, 1).withWorkerSize(1, 64 << 20, 2));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void resumeProcesses() {
        stoppedProcesses.stream()
                .filter(ProcessHandle::isAlive)
                .forEach(process -> Posix.sendSignal(process.pid(), Posix.SIGCONT));
        stoppedProcesses.clear();
    }

    /** Each test has a model of its own, so that it starts with new processes and counters. */
    private void deployModel(String name, double computeMillis, String deadline) {
        model = name;
        digest = cluster.pushMappedModel(name, computeMillis, 0);
        cluster.applyPool("""
            models:
              - {name: %s, priority: critical, approved_digests: [%s], memory: 4MiB, deadline: %s, fallback: manual-review,
                 quota: {rate: 1000}, reserve: {slots: 2, replicas: 2}, standby_replicas: 0}
            """.formatted(name, digest, deadline));
        TestCluster.waitUntil(
                "two routable replicas and no other process",
                () -> readGatewayMetric("ready_replicas{") == 2 && cluster.hasOnlyModelProcesses(2));
        TestCluster.waitUntil("a result", () -> sendRequest("warm-up").statusCode() == 200);
        TestCluster.waitUntil("idle workers", () -> sumWorkerMetric("modelpool_worker_busy_slots") == 0);
    }

    private double readGatewayMetric(String prefix) {
        return cluster.readMetric(GATEWAY, "modelpool_gateway_" + prefix + "model=\"" + model + "\"");
    }

    private static double sumWorkerMetric(String prefix) {
        return cluster.getNodes(NodeRole.WORKER).stream()
                .mapToDouble(worker -> cluster.readMetric(worker.id(), prefix))
                .sum();
    }

    private void stopProcess(ProcessHandle process) {
        stoppedProcesses.add(process);
        Posix.sendSignal(process.pid(), Posix.SIGSTOP);
        TestCluster.waitUntilStopped(process.pid());
    }

    private HttpResponse<String> sendRequest(String input) {
        return cluster.sendInference(GATEWAY, model, input);
    }

    private List<CompletableFuture<HttpResponse<String>>> startRequests(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> CompletableFuture.supplyAsync(() -> sendRequest("input-" + index), clients))
                .toList();
    }

    private void assertResults(List<CompletableFuture<HttpResponse<String>>> responses) {
        for (int index = 0; index < responses.size(); index++) {
            assertThat(responses.get(index).join().body())
                    .contains(cluster.computeExpectedOutput(digest, "input-" + index));
        }
    }

    @Test
    void blockedSlotsDelayNoFallbackAndExpiredRequestsNeverRun() {
        deployModel("blocked", 20, "1s");
        double executionCount = sumWorkerMetric("modelpool_worker_completed_attempts_total");
        cluster.listModelProcesses().forEach(this::stopProcess);

        List<HttpResponse<String>> responses =
                startRequests(12).stream().map(CompletableFuture::join).toList();

        // A request that arrives once the others are overdue may be refused instead.
        assertThat(responses).anyMatch(response -> response.statusCode() == 504).allSatisfy(response -> {
            assertThat(response.statusCode()).isIn(504, 429);
            assertThat(response.headers().firstValue("modelpool-fallback")).contains("manual-review");
        });
        resumeProcesses();
        TestCluster.waitUntil(
                "idle workers",
                () -> sumWorkerMetric("modelpool_worker_busy_slots")
                                + sumWorkerMetric("modelpool_worker_queued_attempts")
                        == 0);
        // Only the attempts that held the two slots have run.
        assertThat(sumWorkerMetric("modelpool_worker_completed_attempts_total") - executionCount)
                .isLessThanOrEqualTo(2);
        assertThat(readGatewayMetric("active_requests{")).isZero();
    }

    @Test
    void stoppedModelProcessOnALiveWorkerCostsNoResult() {
        deployModel("stopped", 100, "30s");
        stopProcess(cluster.listModelProcesses().getFirst());

        TestCluster.waitUntil("a hedge and an ejection", () -> {
            assertResults(startRequests(10));
            return readGatewayMetric("attempts_total{event=\"hedged\",") > 0
                    && readGatewayMetric("ejections_total{") > 0;
        });
        resumeProcesses();
        TestCluster.waitUntil("no ejected replica", () -> readGatewayMetric("ejected_replicas{") == 0);
        assertThat(readGatewayMetric("active_requests{")).isZero();
    }

    @Test
    void halfOfTheReplicasFailingAddsAttemptsOnlyWithinTheBudget() {
        deployModel("halved", 20, "30s");
        cluster.pauseNode("worker-0");
        try {
            for (int round = 0; round < 10; round++) {
                assertResults(startRequests(10));
            }
        } finally {
            cluster.getProcesses().resumeNode("worker-0");
        }

        assertThat(readGatewayMetric("attempts_total{event=\"hedged\",")
                        + readGatewayMetric("attempts_total{event=\"retried\","))
                .isLessThan(32 + 0.5 * 100);
    }

    @Test
    void terminatedGatewayFinishesItsAdmittedRequests() {
        deployModel("drained", 1500, "60s");
        List<CompletableFuture<HttpResponse<String>>> responses = startRequests(4);
        TestCluster.waitUntil(
                "four admitted requests",
                () -> readGatewayMetric("active_requests{") + readGatewayMetric("request_duration_seconds_count{")
                        == 5);

        cluster.getProcesses().terminateNode(GATEWAY);

        assertResults(responses);
        cluster.getProcesses().waitForExit(GATEWAY);
        cluster.restartNode(GATEWAY, false);
    }

    @Test
    void planPrintsAReserveAndRejectsAnImpossibleBudget() {
        assertThat(TestCluster.runModelpool("plan", "--rate", "3000", "--service-time", "30ms", "--p99", "180ms")
                        .requireSuccess())
                .startsWith("reserve: {slots: 98, replicas: 109}");
        assertThat(TestCluster.runModelpool("plan", "--rate", "3000", "--service-time", "30ms", "--p99", "20ms")
                        .exitStatus())
                .isEqualTo(2);
    }
}
