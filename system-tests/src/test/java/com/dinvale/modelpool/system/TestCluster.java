package com.dinvale.modelpool.system;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Installation;
import com.dinvale.modelpool.launcher.LocalCluster;
import com.dinvale.modelpool.launcher.NodeProcesses;
import com.dinvale.modelpool.launcher.Polling;
import com.dinvale.modelpool.launcher.ProcessStat;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import com.dinvale.modelpool.runtime.ProcessTree;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A cluster of real processes for one test or test class, with shortcuts for what most tests do. */
public final class TestCluster implements AutoCloseable {
    public static final Path CHECKOUT = Path.of(System.getProperty("modelpool.checkout"));
    public static final Installation INSTALLATION = new Installation(Path.of(
            CommandResult.runCommand(List.of(CHECKOUT.resolve("bin/build").toString()))
                    .requireSuccess()
                    .strip()));
    public static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final LocalCluster cluster;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final Map<String, String> headersByDigest = new ConcurrentHashMap<>();

    /** Starts a cluster without models in {@code directory}, typically a {@code @TempDir}. */
    public TestCluster(Path directory, ClusterSpec spec) {
        cluster = LocalCluster.start(INSTALLATION, directory, spec);
    }

    /** Runs {@code modelpool} with exactly these arguments. */
    public static CommandResult runModelpool(String... arguments) {
        return CommandResult.runCommand(
                Stream.concat(Stream.of(INSTALLATION.getExecutable().toString()), Stream.of(arguments))
                        .toList());
    }

    /** Waits for {@code condition}; a call to the admin API that fails meanwhile counts as false. */
    public static void waitUntil(String description, BooleanSupplier condition) {
        Polling.waitUntil(TIMEOUT, () -> description, () -> {
            try {
                return condition.getAsBoolean();
            } catch (OperationFailedException | UncheckedIOException e) {
                return false;
            }
        });
    }

    /** Returns once no thread of {@code pid} executes. After SIGSTOP, they go on until one of them has been scheduled. */
    public static void waitUntilStopped(long pid) {
        waitUntil("the stop of process " + pid, () -> {
            try (Stream<Path> threads = Files.list(Path.of("/proc", Long.toString(pid), "task"))) {
                Set<Character> states = threads.flatMap(
                                thread -> ProcessStat.read(
                                        Long.parseLong(thread.getFileName().toString()))
                                        .stream())
                        .map(ProcessStat::state)
                        .collect(Collectors.toSet());
                // A thread in state D stops before it leaves the kernel.
                return states.contains('T') && !states.contains('R') && !states.contains('S');
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    static void pauseNode(NodeProcesses processes, String id) {
        processes.pauseNode(id);
        waitUntilStopped(processes.getNode(id).pid());
    }

    /** Returns once the node has stopped. */
    public void pauseNode(String id) {
        pauseNode(getProcesses(), id);
    }

    /** Runs a client command with {@code --dir} of this cluster. */
    public CommandResult runCommand(String... arguments) {
        return runModelpool(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--dir", cluster.getDirectory().toString()))
                .toArray(String[]::new));
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public NodeProcesses getProcesses() {
        return cluster.getProcesses();
    }

    public AdminClient getAdminClient() {
        return cluster.getAdminClient();
    }

    public List<ClusterNode> getNodes(NodeRole role) {
        return cluster.getManifest().selectNodes(role);
    }

    /** Starts a node that was killed, and waits until it is ready. */
    public void restartNode(String id, boolean wipeDisk) {
        getProcesses().startNode(id, wipeDisk);
        cluster.waitUntilReady(id);
    }

    /** Pushes a 64 KiB synthetic model that waits instead of computing, and returns its digest. */
    public String pushModel(String key, double computeMillis, long loadMillis) {
        return pushModel(new SyntheticArtifact(computeMillis, loadMillis, "wait", key, 64 << 10));
    }

    /** Pushes an artifact of 4 MiB, the least that a process maps, so that {@link #listModelProcesses} finds its replicas. */
    public String pushMappedModel(String key, double computeMillis, long loadMillis) {
        return pushModel(new SyntheticArtifact(computeMillis, loadMillis, "wait", key, 4 << 20));
    }

    public String pushModel(SyntheticArtifact artifact) {
        Path file = artifact.writeTo(cluster.getDirectory().resolve(artifact.key() + ".model"));
        String digest = cluster.pushFiles(List.of(file)).getFirst();
        headersByDigest.put(digest, artifact.formatHeader());
        return digest;
    }

    /** Replaces the pool, pruning and reapproving, and returns the acknowledged revision. */
    public long applyPool(String yaml) {
        String json = YAMLMapper.shared().readTree(yaml).toString();
        return getAdminClient()
                .sendRequest("PUT", "/v1/pool?prune=true&reapprove=true", json)
                .requireSuccess()
                .path("revision")
                .asLong();
    }

    public JsonNode getStatus() {
        return getAdminClient().getJson("/v1/status");
    }

    /** Returns the workers' processes that have loaded a model of {@link #pushMappedModel}. Spare ones do not. */
    public List<ProcessHandle> listModelProcesses() {
        return getNodes(NodeRole.WORKER).stream()
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .flatMap(ProcessHandle::children)
                .filter(TestCluster::mapsArtifact)
                .toList();
    }

    /** Returns whether {@code count} processes have loaded a model, and no worker has more than one other child, its spare. */
    public boolean hasOnlyModelProcesses(int count) {
        return listModelProcesses().size() == count
                && getNodes(NodeRole.WORKER).stream()
                        .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                        .allMatch(worker -> worker.children()
                                        .filter(child -> !mapsArtifact(child))
                                        .count()
                                <= 1);
    }

    private static boolean mapsArtifact(ProcessHandle process) {
        return Pattern.compile("[0-9a-f]{64}")
                .matcher(ProcessTree.readFile(process.pid(), "maps"))
                .find();
    }

    /** Returns the live workers that have a ready replica of {@code model}. */
    public List<String> findReadyWorkers(String model) {
        return getStatus()
                .path("workers")
                .valueStream()
                .filter(worker -> worker.path("live").asBoolean())
                .filter(worker -> worker.path("replicas")
                        .valueStream()
                        .anyMatch(replica -> replica.path("model").asString().equals(model)
                                && replica.path("state").asString().equals("ready")))
                .map(worker -> worker.path("id").asString())
                .toList();
    }

    public void waitForReplicas(String model, int minimumCount) {
        waitUntil(
                minimumCount + " ready replicas of " + model,
                () -> findReadyWorkers(model).size() >= minimumCount);
    }

    /** Sends one request to a synthetic model over plaintext REST. */
    public HttpResponse<String> sendInference(String gatewayId, String model, String input) {
        String body = JsonMapper.shared()
                .writeValueAsString(Map.of(
                        "inputs",
                        List.of(Map.of(
                                "name", "input", "datatype", "BYTES", "shape", List.of(1), "data", List.of(input)))));
        return sendHttp(createRequest(gatewayId, "/v2/models/" + model + "/infer")
                .POST(HttpRequest.BodyPublishers.ofString(body)));
    }

    /** Returns the output that a digest from {@link #pushModel} must give for {@code input}. */
    public String computeExpectedOutput(String digest, String input) {
        return HexFormat.of()
                .formatHex(Digests.createSha256()
                        .digest((headersByDigest.get(digest) + input).getBytes(StandardCharsets.UTF_8)));
    }

    /** Returns the sum of the samples in a node's metrics whose line starts with {@code prefix}. */
    public double readMetric(String nodeId, String prefix) {
        return sendHttp(createRequest(nodeId, "/metrics"))
                .body()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    public HttpRequest.Builder createRequest(String nodeId, String path) {
        return HttpRequest.newBuilder(
                        URI.create("http://" + getProcesses().getNode(nodeId).http() + path))
                .timeout(TIMEOUT);
    }

    public HttpResponse<String> sendHttp(HttpRequest.Builder request) {
        try {
            return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        http.shutdownNow();
        cluster.close();
    }
}
