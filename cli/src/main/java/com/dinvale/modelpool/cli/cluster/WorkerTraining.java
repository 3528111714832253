package com.dinvale.modelpool.cli.cluster;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.launcher.LocalCluster;
import com.dinvale.modelpool.launcher.Polling;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes a worker through a small surge. A class or lambda that the cache lacks takes milliseconds to load, which a real
 * surge would spend on the event loop of every worker at once.
 */
final class WorkerTraining {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** The exiting JVM assembles its cache, which takes minutes on a saturated machine. */
    private static final Duration CACHE_WRITE_TIMEOUT = Duration.ofMinutes(10);

    private static final int REQUEST_COUNT = 100;
    private static final int BURST_SIZE = 24;
    private static final int BURST_COUNT = 3;
    private static final String REQUEST = """
            {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["training"]}]}""";

    private final LocalCluster cluster;
    private final HttpClient http;
    private final Path directory;

    private WorkerTraining(LocalCluster cluster, HttpClient http, Path directory) {
        this.cluster = cluster;
        this.http = http;
        this.directory = directory;
    }

    static void recordRun(Installation installation, Path directory) {
        // A worker with TLS loads the classes of one without, and a thousand more. The second worker is its peer.
        ClusterSpec spec = ClusterSpec.createSmall(2, 1, 1)
                .withNetwork(false, true)
                .withNodeOptions(Map.of(NodeRole.GATEWAY.getLabel(), List.of("--allow-anonymous")));
        try (LocalCluster cluster = LocalCluster.start(installation, directory, spec);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .sslContext(TrustedAuthorities.createClientContext(
                                Objects.requireNonNull(cluster.getManifest().findAuthorityFile())))
                        .build()) {
            WorkerTraining training = new WorkerTraining(cluster, http, directory);
            training.runSurge();
            training.stopWorker();
        }
    }

    private void runSurge() {
        List<String> digests = cluster.pushFiles(Stream.of(1, 100, 2, 3, 4)
                .map(millis -> new SyntheticArtifact(millis, 0, "wait", "training", millis == 4 ? 1 << 10 : 4 << 20)
                        .writeTo(directory.resolve("model-" + millis)))
                .toList());
        applyPool(digests, 0);
        Stream.of("bulk", "standard", "shared").forEach(this::waitForResult);
        IntStream.range(0, REQUEST_COUNT).forEach(_ -> waitForResult("critical"));
        for (int burst = 0; burst < BURST_COUNT; burst++) {
            // Requests queue, preempt one another, and are refused.
            List<CompletableFuture<Integer>> replies = IntStream.range(0, BURST_SIZE)
                    .mapToObj(index -> sendRequest(index % 6 == 5 ? "critical" : "bulk"))
                    .toList();
            IntStream.range(0, BURST_COUNT).forEach(_ -> waitForResult("standard"));
            replies.forEach(CompletableFuture::join);
        }
        applyPool(digests, 2);
        waitForResult("late");
    }

    /** Each worker holds three models, so the reserve of the last one displaces a replica. */
    private void applyPool(List<String> digests, int lateReplicaCount) {
        String pool = """
            {"models": [
              {"name": "critical", "priority": "critical", "approved_digests": ["%s"], "deadline": "5s",
               "quota": {"rate": 100000}, "reserve": {"slots": 2, "replicas": 2}},
              {"name": "bulk", "priority": "bulk", "approved_digests": ["%s"], "deadline": "1s",
               "quota": {"rate": 100000}, "reserve": {"slots": 0.5, "replicas": 2}},
              {"name": "standard", "approved_digests": ["%s"], "deadline": "5s", "quota": {"rate": 100000},
               "standby_replicas": 2},
              {"name": "shared", "approved_digests": ["%s"], "deadline": "5s", "quota": {"rate": 100000},
               "standby_replicas": 2, "isolation": "shared"},
              {"name": "late", "approved_digests": ["%s"], "deadline": "5s", "quota": {"rate": 100000},
               "standby_replicas": 0, "reserve": {"replicas": %d}}]}""".formatted(
                digests.get(0), digests.get(1), digests.get(2), digests.get(4), digests.get(3), lateReplicaCount);
        cluster.getAdminClient().sendRequest("PUT", "/v1/pool", pool).requireSuccess();
    }

    private CompletableFuture<Integer> sendRequest(String model) {
        String gateway =
                cluster.getManifest().selectNodes(NodeRole.GATEWAY).getFirst().http();
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("https://" + gateway + "/v2/models/" + model + "/infer"))
                .POST(HttpRequest.BodyPublishers.ofString(REQUEST))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).thenApply(HttpResponse::statusCode);
    }

    private void waitForResult(String model) {
        Polling.waitUntil(
                TIMEOUT,
                () -> "a result of model " + model + " from the cluster in " + directory,
                () -> sendRequest(model).join() == 200);
    }

    private void stopWorker() {
        cluster.getProcesses().killNode("worker-1");
        // The classes that a worker needs when it loses the leader.
        cluster.getProcesses().killNode("controller-0");
        cluster.getProcesses().startNode("controller-0", false);
        cluster.waitUntilReady("controller-0");
        // Without models, the worker has nothing to drain.
        cluster.getAdminClient()
                .sendRequest("PUT", "/v1/pool?prune=true", "{\"models\": []}")
                .requireSuccess();
        cluster.getProcesses().terminateNode("worker-0");
        Polling.waitUntil(
                CACHE_WRITE_TIMEOUT,
                () -> "the worker in " + directory + " to write its cache",
                () -> !cluster.getProcesses().isRunning("worker-0"));
    }
}
