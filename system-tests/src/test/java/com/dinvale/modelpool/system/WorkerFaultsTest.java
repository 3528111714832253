package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Posix;
import com.dinvale.modelpool.launcher.ProcessStat;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Faults of workers and their model processes. The pool has one replica of one model unless a test adds another. */
class WorkerFaultsTest {
    private static final String POOL = """
            models:
              - {name: pinned, approved_digests: [%s], memory: 4MiB, deadline: 60s, quota: {rate: 1000},
                 reserve: {slots: 0.5, replicas: 1}, standby_replicas: 0, max_replicas: 1}
            """;

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static String digest;

    @BeforeAll
    static void startCluster() {
        cluster = new TestCluster(directory, ClusterSpec.createSmall(2, 1, 1));
        digest = cluster.pushMappedModel("pinned", 20, 300);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void restorePool() {
        for (ClusterNode worker : cluster.getNodes(NodeRole.WORKER)) {
            if (!cluster.getProcesses().isRunning(worker.id())) {
                cluster.restartNode(worker.id(), false);
            }
        }
        cluster.applyPool(POOL.formatted(digest));
        TestCluster.waitUntil(
                "one model process, which serves",
                () -> cluster.hasOnlyModelProcesses(1)
                        && cluster.findReadyWorkers("pinned").size() == 1
                        && cluster.sendInference("gateway-0", "pinned", "").statusCode() == 200);
    }

    private static void assertResult(HttpResponse<String> response, String input) {
        assertThat(response.body()).contains(cluster.computeExpectedOutput(digest, input));
    }

    private static double countFailures(String kind) {
        return cluster.getNodes(NodeRole.WORKER).stream()
                .mapToDouble(worker ->
                        cluster.readMetric(worker.id(), "modelpool_worker_replica_failures_total{kind=\"" + kind))
                .sum();
    }

    @ParameterizedTest
    @CsvSource({"9, crashed", "19, hung"})
    void killedOrStoppedModelProcessIsReportedAndReplaced(int signal, String kind) {
        double failureCount = countFailures(kind);
        long pid = cluster.listModelProcesses().getFirst().pid();
        Posix.sendSignal(pid, signal);

        HttpResponse<String> response = cluster.sendInference("gateway-0", "pinned", "during");
        if (response.statusCode() == 200) {
            assertResult(response, "during");
        } else {
            assertThat(response.headers().firstValue("modelpool-outcome").orElseThrow())
                    .isIn("fallback", "overload");
        }
        TestCluster.waitUntil(
                "a replacement to serve",
                () -> !ProcessStat.isAlive(pid)
                        && cluster.sendInference("gateway-0", "pinned", "").statusCode() == 200);
        assertThat(countFailures(kind)).isEqualTo(failureCount + 1);
    }

    @Test
    void stoppedModelProcessDiesWithItsWorker() {
        ProcessHandle model = cluster.listModelProcesses().getFirst();
        ProcessHandle worker = model.parent().orElseThrow();
        Posix.sendSignal(model.pid(), Posix.SIGSTOP);
        worker.destroyForcibly();

        TestCluster.waitUntil(
                "both processes to exit",
                () -> !ProcessStat.isAlive(model.pid()) && !ProcessStat.isAlive(worker.pid()));
    }

    @Test
    void sigtermToTheProcessGroupMovesTheOnlyReplicaWithoutFailingARequest() {
        String workerId = cluster.findReadyWorkers("pinned").getFirst();
        AtomicBoolean exited = new AtomicBoolean();
        CompletableFuture<Void> client = CompletableFuture.runAsync(() -> {
            for (int index = 0; !exited.get(); index++) {
                assertResult(cluster.sendInference("gateway-0", "pinned", "input " + index), "input " + index);
            }
        });

        Posix.sendSignal(-cluster.getProcesses().getNode(workerId).pid(), Posix.SIGTERM);
        cluster.getProcesses().waitForExit(workerId);
        exited.set(true);

        client.join();
        assertResult(cluster.sendInference("gateway-0", "pinned", "after"), "after");
    }

    @Test
    void oversizedModelIsRefusedAndTheIdlePinnedReplicaKeepsItsProcess() {
        ProcessHandle pinned = cluster.listModelProcesses().getFirst();
        String oversized = cluster.pushModel(new SyntheticArtifact(1, 0, "wait", "oversized", 96 << 20));
        String pool = POOL.formatted(digest) + """
                  - {name: oversized, approved_digests: [%s], memory: 1MiB, quota: {rate: 10}, reserve: {replicas: 2}}
                """.formatted(oversized);

        assertThatThrownBy(() -> cluster.applyPool(pool))
                .hasMessageContaining("models[oversized].memory is 1048576 bytes; expected at least 100663296 bytes");
        assertThat(cluster.findReadyWorkers("oversized")).isEmpty();
        assertResult(cluster.sendInference("gateway-0", "pinned", "after"), "after");
        assertThat(cluster.listModelProcesses()).contains(pinned);
    }
}
