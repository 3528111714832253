package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterManifest;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.Directories;
import com.dinvale.modelpool.launcher.NodeProcesses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A cluster whose pool is used as a register: its value is the quota of one model without digests. */
final class ControllerFixture implements AutoCloseable {
    final TestCluster cluster;
    private final Map<String, AdminClient> clients = new ConcurrentHashMap<>();
    private final Map<String, NodeProcesses> changedNodes = new ConcurrentHashMap<>();

    ControllerFixture(Path directory, ClusterSpec spec) {
        cluster = new TestCluster(directory, spec);
    }

    static String formatPool(long value) {
        return "{\"models\":[{\"name\":\"register\",\"approved_digests\":[],\"quota\":{\"rate\":" + value + "}}]}";
    }

    static long parseValue(JsonNode pool) {
        return pool.at("/models/0/quota/rate").asLong();
    }

    /** Repeats {@code request} while there is no reply or the status is 503, and returns the body of its success. */
    static JsonNode retryRequest(Supplier<AdminReply> request) {
        AtomicReference<AdminReply> reply = new AtomicReference<>();
        TestCluster.waitUntil("a reply other than 503", () -> {
            reply.set(request.get());
            return reply.get().status() != 503;
        });
        return reply.get().requireSuccess();
    }

    /** Starts the stopped node {@code id} with another value for an option of its command. */
    void startWithOption(String id, String option, String value) {
        ClusterNode node = cluster.getProcesses().getNode(id);
        List<String> command = new ArrayList<>(node.command());
        assertThat(command).contains(option);
        command.set(command.indexOf(option) + 1, value);
        NodeProcesses processes = new NodeProcesses(List.of(new ClusterNode(
                id, node.role(), 0, command, node.dataDir(), null, node.grpc(), node.http(), node.logFile())));
        Optional.ofNullable(changedNodes.put(id, processes)).ifPresent(NodeProcesses::close);
        processes.startNode(id, false);
    }

    /** Returns what controls the newest process of {@code id}. */
    NodeProcesses getProcesses(String id) {
        return changedNodes.getOrDefault(id, cluster.getProcesses());
    }

    boolean isRunning(String id) {
        return getProcesses(id).isRunning(id);
    }

    List<String> getIds() {
        return cluster.getNodes(NodeRole.CONTROLLER).stream()
                .map(ClusterNode::id)
                .toList();
    }

    List<String> getOtherIds(String id) {
        return getIds().stream().filter(other -> !other.equals(id)).toList();
    }

    /** Returns a client that calls only the controller {@code id}. */
    AdminClient getClient(String id) {
        ClusterManifest manifest = cluster.getCluster().getManifest();
        return clients.computeIfAbsent(
                id,
                _ -> new AdminClient(
                        List.of(cluster.getProcesses().getNode(id).parseHttpAddress()),
                        manifest.readAdminToken(),
                        manifest.findAuthorityFile()));
    }

    /** Returns the acknowledged revision. */
    long writeValue(long value) {
        return retryRequest(() -> cluster.getAdminClient().sendRequest("PUT", "/v1/pool?prune", formatPool(value)))
                .path("revision")
                .asLong();
    }

    JsonNode readPool(String id) {
        return retryRequest(() -> getClient(id).sendRequest("GET", "/v1/pool", null));
    }

    void assertValueEverywhere(long expected) {
        for (String id : getIds()) {
            cluster.getCluster().waitUntilReady(id);
            assertThat(parseValue(readPool(id))).as("value at %s", id).isEqualTo(expected);
        }
    }

    String findLeader() {
        return retryRequest(() -> cluster.getAdminClient().sendRequest("GET", "/v1/status", null))
                .path("leader")
                .asString();
    }

    /** Returns the entry of {@code id} in its own list of members. */
    JsonNode describeMember(String id) {
        return getClient(id)
                .getJson("/v1/members")
                .path("members")
                .valueStream()
                .filter(member -> member.path("id").asString().equals(id))
                .findAny()
                .orElseThrow(() -> new OperationFailedException(id + " is not a member"));
    }

    void waitForCause(String id, String expectedText) {
        TestCluster.waitUntil(
                id + " to wait because of: " + expectedText,
                () -> describeMember(id).path("cause").asString().contains(expectedText));
    }

    void killNodes(List<String> ids) {
        ids.forEach(cluster.getProcesses()::killNode);
        ids.forEach(cluster.getProcesses()::waitForExit);
    }

    void startNodes(List<String> ids) {
        ids.forEach(id -> cluster.getProcesses().startNode(id, false));
    }

    Path getDataDirectory(String id) {
        return Path.of(cluster.getProcesses().getNode(id).dataDir());
    }

    /** Copies the disk of a running controller as a crash would leave it. */
    void saveDisk(String id, Path copy) throws IOException {
        TestCluster.pauseNode(getProcesses(id), id);
        replaceDirectory(getDataDirectory(id), copy);
        getProcesses(id).resumeNode(id);
    }

    static void replaceDirectory(Path source, Path target) throws IOException {
        Directories.deleteDirectory(target);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    List<Path> findFiles(String id, String namePrefix) throws IOException {
        try (Stream<Path> paths = Files.walk(getDataDirectory(id))) {
            return paths.filter(path -> path.getFileName().toString().startsWith(namePrefix))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void close() {
        clients.values().forEach(AdminClient::close);
        changedNodes.values().forEach(NodeProcesses::close);
        cluster.close();
    }
}
