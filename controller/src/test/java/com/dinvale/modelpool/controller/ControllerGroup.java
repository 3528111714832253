package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.testing.TestPorts.reservePort;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Controllers in this process, without other nodes. The pool is a register, whose value is the quota of one model. */
final class ControllerGroup implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final Path directory;
    private final Map<String, Ports> ports = new HashMap<>();
    private final Map<String, Address> proxyAddresses = new HashMap<>();
    private final Map<String, ControllerNode> nodes = new HashMap<>();
    private final HttpClient http =
            HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

    private record Ports(int http, int link, int raft) {}

    ControllerGroup(Path directory) {
        this.directory = directory;
        SecretFiles.writeSecret(directory.resolve("token"), "secret");
    }

    private Ports getPorts(String id) {
        return ports.computeIfAbsent(id, _ -> new Ports(reservePort(), reservePort(), reservePort()));
    }

    Path getDataDirectory(String id) {
        return directory.resolve(id);
    }

    Address getRaftAddress(String id) {
        return proxyAddresses.getOrDefault(id, new Address(HOST, getPorts(id).raft()));
    }

    /** Makes the controllers that start later reach {@code id} at {@code proxyAddress}. */
    void setRaftAddress(String id, Address proxyAddress) {
        proxyAddresses.put(id, proxyAddress);
    }

    /** Gives the stopped controller {@code id} new ports. */
    void moveController(String id) {
        ports.remove(id);
    }

    Address getLinkAddress(String id) {
        return new Address(HOST, getPorts(id).link());
    }

    Path findFile(String id, String namePattern) throws IOException {
        try (Stream<Path> paths = Files.walk(getDataDirectory(id))) {
            return paths.filter(path -> path.getFileName().toString().matches(namePattern))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
    }

    /** Starts {@code id} with itself and {@code peerIds} as its peers. */
    void startController(String id, String... peerIds) {
        Map<String, Address> peers = Stream.concat(Stream.of(id), Stream.of(peerIds))
                .distinct()
                .collect(Collectors.toMap(peerId -> peerId, this::getRaftAddress));
        nodes.put(
                id,
                new ControllerNode(new ControllerSettings(
                        new NodeSettings(
                                id,
                                getDataDirectory(id),
                                HOST,
                                HOST,
                                getPorts(id).http(),
                                Security.LOOPBACK),
                        getPorts(id).link(),
                        getPorts(id).raft(),
                        peers,
                        directory.resolve("token"),
                        Map.of(),
                        _ -> Map.of(),
                        null)));
    }

    void startControllers(String... ids) {
        Stream.of(ids).forEach(id -> startController(id, ids));
    }

    /** Creates a cluster of {@code ids}, and waits until all of them have applied {@code value}. */
    void createCluster(long value, String... ids) {
        startControllers(ids);
        waitUntil(
                "a bootstrap",
                () -> sendRequest(ids[0], "POST", "/v1/bootstrap", "").statusCode() == 200);
        long revision = writeValue(ids[0], value);
        // A member can report its stop only on an open link, and a dial that has failed is repeated after a backoff.
        for (String id : ids) {
            waitUntil(
                    id + " to see equal logs on all members",
                    () -> getJson(id, "/v1/members").findValues("revision").stream()
                                    .filter(node -> node.asLong() == revision)
                                    .count()
                            == ids.length);
        }
    }

    void stopControllers(String... ids) {
        Stream.of(ids).forEach(id -> nodes.remove(id).drainAndStop());
    }

    /** Stops the leader last, so that no handover adds an entry to some of the logs. */
    void stopCluster(String... ids) {
        String leaderId = findLeader(ids[0]);
        Stream.of(ids).sorted(Comparator.comparing(leaderId::equals)).forEach(this::stopControllers);
    }

    String findLeader(String id) {
        return getJson(id, "/v1/status").path("leader").asString();
    }

    HttpResponse<String> changeMembers(String id, List<String> addedIds, List<String> removedIds) {
        return sendRequest(
                id,
                "POST",
                "/v1/members",
                JsonMapper.shared()
                        .writeValueAsString(Map.of(
                                "add",
                                addedIds.stream()
                                        .map(added -> Map.of(
                                                "id",
                                                added,
                                                "raft",
                                                getRaftAddress(added).toString()))
                                        .toList(),
                                "remove",
                                removedIds)));
    }

    /** Returns the acknowledged revision. */
    long writeValue(String id, long value) {
        String pool =
                "{\"models\":[{\"name\":\"register\",\"approved_digests\":[],\"quota\":{\"rate\":" + value + "}}]}";
        return retryRequest(id, "PUT", "/v1/pool", pool).path("revision").asLong();
    }

    void applyPool(String id, String pool) {
        retryRequest(id, "PUT", "/v1/pool?prune", pool);
    }

    long readValue(String id) {
        return getJson(id, "/v1/pool").at("/models/0/quota/rate").asLong();
    }

    JsonNode getJson(String id, String path) {
        return retryRequest(id, "GET", path, "");
    }

    boolean isReady(String id) {
        return sendRequest(id, "GET", "/v2/health/ready", "").statusCode() == 200;
    }

    /** Waits until the list of members at {@code id} contains {@code expectedText}. */
    void waitForCause(String id, String expectedText) {
        waitUntil(
                id + " to report: " + expectedText,
                () -> getJson(id, "/v1/members").toString().contains(expectedText));
    }

    private JsonNode retryRequest(String id, String method, String path, String body) {
        AtomicReference<HttpResponse<String>> response = new AtomicReference<>();
        try {
            waitUntil(
                    method + " " + path + " at " + id,
                    () -> response.updateAndGet(_ -> sendRequest(id, method, path, body))
                                    .statusCode()
                            != 503);
        } catch (AssertionError e) {
            throw new AssertionError("the last reply was " + response.get().body(), e);
        }
        assertThat(response.get().statusCode()).as(response.get().body()).isEqualTo(200);
        return JsonMapper.shared().readTree(response.get().body());
    }

    HttpResponse<String> sendRequest(String id, String method, String path, String body) {
        return http.sendAsync(
                        HttpRequest.newBuilder(URI.create(
                                        "http://" + HOST + ":" + getPorts(id).http() + path))
                                .header("Authorization", "Bearer secret")
                                .timeout(Duration.ofMinutes(1))
                                .method(method, HttpRequest.BodyPublishers.ofString(body))
                                .build(),
                        HttpResponse.BodyHandlers.ofString())
                .join();
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .as("wait for %s", description)
                    .isLessThan(Duration.ofSeconds(45));
            LockSupport.parkNanos(20_000_000);
        }
    }

    @Override
    public void close() {
        stopControllers(nodes.keySet().toArray(String[]::new));
        http.shutdownNow();
    }
}
