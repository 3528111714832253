package com.dinvale.modelpool.cli.cluster;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.launcher.LocalCluster;
import com.dinvale.modelpool.launcher.Polling;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import com.dinvale.modelpool.worker.process.ModelTraining;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Creates the JVM's ahead-of-time caches. The launch script makes the worker and the client command that this command
 * starts record themselves.
 */
@Command(
        name = "train",
        description = "Create JVM caches with which workers, models and commands start faster and share memory.")
public final class TrainCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** The exiting JVM assembles its cache, which takes minutes on a saturated machine. */
    private static final Duration CACHE_WRITE_TIMEOUT = Duration.ofMinutes(10);

    private static final int REQUEST_COUNT = 200;
    private static final String REQUEST = """
            {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["training"]}]}""";

    @Option(
            names = "--client-only",
            description =
                    "Create only the cache of the client commands. The first such command does this in the background.")
    boolean clientOnly;

    private interface TrainingRun {
        void recordRun(Installation installation, Path directory) throws IOException;
    }

    @Override
    public Integer call() throws IOException {
        Path cache = Directories.createDirectory(Path.of(System.getProperty("modelpool.cache")));
        if (!clientOnly) {
            createCache(cache, "worker", (installation, directory) -> {
                ModelTraining.createCache(cache);
                recordWorkerRun(installation, directory);
            });
        }
        createCache(cache, "client", ClientTraining::recordRun);
        System.out.println("The caches are in " + cache);
        return 0;
    }

    private static void createCache(Path cache, String role, TrainingRun run) throws IOException {
        Path file = cache.resolve(role + ".aot");
        if (Files.exists(file)) {
            return;
        }
        try (FileChannel lock =
                FileChannel.open(cache.resolve(role + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            if (!Files.exists(file)) {
                Path directory = Files.createTempDirectory("modelpool-train");
                run.recordRun(Installation.getCurrent(), directory);
                Path recording = cache.resolve(role + ".recording");
                if (!Files.exists(recording)) {
                    throw new OperationFailedException(
                            "the JVM has not written " + recording + "; see the logs under " + directory);
                }
                Files.move(recording, file, StandardCopyOption.ATOMIC_MOVE);
                Directories.deleteDirectory(directory);
            }
        }
    }

    private static void recordWorkerRun(Installation installation, Path directory) {
        // A worker with TLS loads the classes of one without, and a thousand more.
        ClusterSpec spec = ClusterSpec.createSmall(1, 1, 1)
                .withNetwork(false, true)
                .withNodeOptions(Map.of(NodeRole.GATEWAY.getLabel(), List.of("--allow-anonymous")));
        try (LocalCluster cluster = LocalCluster.start(installation, directory, spec);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .sslContext(TrustedAuthorities.createClientContext(
                                Objects.requireNonNull(cluster.getManifest().findAuthorityFile())))
                        .build()) {
            Path artifact =
                    new SyntheticArtifact(1, 0, "wait", "training", 4 << 20).writeTo(directory.resolve("model"));
            String pool = """
                    {"models": [{"name": "training", "priority": "critical", "approved_digests": ["%s"], "deadline": "5s",
                                 "quota": {"rate": 100000}, "reserve": {"slots": 1, "replicas": 1}}]}""".formatted(cluster.pushFiles(List.of(artifact)).getFirst());
            cluster.getAdminClient().sendRequest("PUT", "/v1/pool", pool).requireSuccess();

            String gateway = cluster.getManifest()
                    .selectNodes(NodeRole.GATEWAY)
                    .getFirst()
                    .http();
            HttpRequest request = HttpRequest.newBuilder(URI.create("https://" + gateway + "/v2/models/training/infer"))
                    .POST(HttpRequest.BodyPublishers.ofString(REQUEST))
                    .build();
            for (int index = 0; index < REQUEST_COUNT; index++) {
                Polling.waitUntil(
                        TIMEOUT,
                        () -> "a result from the cluster in " + directory,
                        () -> http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                                        .join()
                                        .statusCode()
                                == 200);
            }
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
}
