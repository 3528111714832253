package com.dinvale.modelpool.cli.cluster;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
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
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/**
 * Creates the JVM's ahead-of-time caches from a run of a one-worker cluster. The launch script makes the worker and the
 * client commands that this command starts record themselves.
 */
@Command(
        name = "train",
        description = "Create JVM caches with which workers, models and commands start faster and share memory.")
public final class TrainCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int REQUEST_COUNT = 200;
    private static final String REQUEST = """
            {"inputs": [{"name": "input", "datatype": "BYTES", "shape": [1], "data": ["training"]}]}""";

    @Override
    public Integer call() throws IOException {
        Installation installation = Installation.getCurrent();
        Path cache = Directories.createDirectory(Path.of(System.getProperty("modelpool.cache")));
        try (FileChannel lock =
                FileChannel.open(cache.resolve("train.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lock.lock();
            if (!Files.exists(cache.resolve("worker.aot"))) {
                ModelTraining.createCache(cache);
                Path directory = Files.createTempDirectory("modelpool-train");
                recordRun(installation, directory);
                for (String role : List.of("client", "worker")) {
                    Files.move(
                            cache.resolve(role + ".recording"),
                            cache.resolve(role + ".aot"),
                            StandardCopyOption.ATOMIC_MOVE);
                }
                Directories.deleteDirectory(directory);
            }
        }
        System.out.println("The caches are in " + cache);
        return 0;
    }

    private static void recordRun(Installation installation, Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.start(installation, directory, ClusterSpec.createSmall(1, 1, 1));
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .build()) {
            Path artifact =
                    new SyntheticArtifact(1, 0, "wait", "training", 4 << 20).writeTo(directory.resolve("model"));
            Path pool = Files.writeString(directory.resolve("pool.yaml"), """
            models:
              - name: training
                priority: critical
                approved_digests: [%s]
                deadline: 5s
                quota: {rate: 100000}
                reserve: {slots: 1, replicas: 1}
            """.formatted(
                            cluster.pushFiles(List.of(artifact)).getFirst()));
            Process apply = installation.startCommand(
                    directory.resolve("logs/apply.log"), "apply", "--dir", directory.toString(), "-f", pool.toString());

            String gateway = cluster.getManifest()
                    .selectNodes(NodeRole.GATEWAY)
                    .getFirst()
                    .http();
            HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + gateway + "/v2/models/training/infer"))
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
            // Without models, the worker has nothing to drain.
            cluster.getAdminClient()
                    .sendRequest("PUT", "/v1/pool?prune=true", "{\"models\": []}")
                    .requireSuccess();
            cluster.getProcesses().terminateNode("worker-0");
            cluster.getProcesses().waitForExit("worker-0");
            if (apply.onExit().join().exitValue() != 0) {
                throw new OperationFailedException("the training run failed; see " + directory.resolve("logs"));
            }
        }
    }
}
