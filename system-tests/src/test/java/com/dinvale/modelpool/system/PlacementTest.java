package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Rollouts, drains, eviction and the status commands on three workers with capacity for two models each. */
@SuppressWarnings("NullAway.Init")
class PlacementTest {
    private static final String GATEWAY = "gateway-0";

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private String startCursor = "";

    @BeforeAll
    static void startCluster() {
        cluster = new TestCluster(directory, ClusterSpec.createSmall(3, 1, 1).withWorkerSize(2, 1L << 30, 2));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void emptyPool() {
        cluster.applyPool("models: []");
        waitUntilSettled();
        startCursor = cluster.getAdminClient()
                .getJson("/v1/events?limit=0")
                .path("cursor")
                .asString();
    }

    private static void waitUntilSettled() {
        TestCluster.waitUntil(
                "the pool to settle", () -> cluster.getStatus().path("settled").asBoolean());
    }

    /** Returns a pool file's entry for a model whose last digest is the active one. */
    private static String formatModel(String name, int reserveReplicas, String... digests) {
        return "  - {name: %s, priority: %s, approved_digests: ['%s'], active_digest: '%s', memory: 1MiB, deadline: 30s, quota: {rate: 1000}, standby_replicas: 0%s}\n"
                .formatted(
                        name,
                        reserveReplicas > 0 ? "critical" : "standard",
                        String.join("', '", digests),
                        digests[digests.length - 1],
                        reserveReplicas > 0
                                ? ", reserve: {slots: %1$s, replicas: %1$s}".formatted(reserveReplicas)
                                : "");
    }

    private static void applyModel(String name, int reserveReplicas, String... digests) {
        cluster.applyPool("models:\n" + formatModel(name, reserveReplicas, digests));
    }

    private static void waitUntilServing(String model) {
        TestCluster.waitUntil(
                model + " to serve",
                () -> cluster.sendInference(GATEWAY, model, "first").statusCode() == 200);
        waitUntilSettled();
    }

    private static JsonNode describeModel(String name) {
        return cluster.getAdminClient().getJson("/v1/models/" + name);
    }

    private static JsonNode runJson(String... arguments) {
        return JsonMapper.shared().readTree(cluster.runCommand(arguments).requireSuccess());
    }

    private List<JsonNode> listEvents(String filter) {
        JsonNode reply = cluster.getAdminClient().getJson("/v1/events?limit=10000&after=" + startCursor + filter);
        assertThat(reply.path("truncated").asBoolean()).isFalse();
        return reply.path("events").valueStream().toList();
    }

    /** Sends requests one after another while {@code action} runs, and asserts that each gets a result. */
    private static void assertServedDuring(String model, Runnable action) {
        CompletableFuture<Void> done = CompletableFuture.runAsync(action, Thread::startVirtualThread);
        do {
            HttpResponse<String> response = cluster.sendInference(GATEWAY, model, "input");
            assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
            LockSupport.parkNanos(5_000_000);
        } while (!done.isDone());
        done.join();
    }

    private static void waitForPhase(String model, String phase) {
        TestCluster.waitUntil(
                "rollout phase " + phase,
                () -> describeModel(model).at("/rollout/phase").asString().equals(phase));
        waitUntilSettled();
    }

    @Test
    void rolloutLoadsEachSuccessorBeforeItDropsAReplica() {
        String oldDigest = cluster.pushModel("old", 2, 200);
        String newDigest = cluster.pushModel("new", 2, 200);
        applyModel("rolled", 2, oldDigest);
        waitUntilServing("rolled");

        assertServedDuring("rolled", () -> {
            applyModel("rolled", 2, oldDigest, newDigest);
            waitUntilSettled();
            waitForPhase("rolled", "complete");
        });

        assertThat(cluster.sendInference(GATEWAY, "rolled", "last").body())
                .contains(cluster.computeExpectedOutput(newDigest, "last"));
        List<JsonNode> events = listEvents("&model=rolled");
        // A replaced replica leaves the reserve at once, and may stay loaded until the rollout can no longer halt.
        Set<String> releasedReplicas = new HashSet<>();
        List<String> steps = new ArrayList<>();
        for (JsonNode event : events) {
            String kind = event.path("kind").asString();
            String replica =
                    event.path("worker").asString() + " " + event.path("digest").asString();
            if (kind.equals("ready")) {
                steps.add(kind);
            } else if ((kind.equals("unpin") || kind.equals("eviction")) && releasedReplicas.add(replica)) {
                steps.add("release");
            }
        }
        assertThat(steps).containsExactly("ready", "ready", "ready", "release", "ready", "release");
        assertThat(events)
                .filteredOn(event -> event.path("kind").asString().equals("eviction"))
                .map(event -> event.path("digest").asString())
                .containsExactly(oldDigest, oldDigest);
    }

    @Test
    void digestThatFailsToLoadHaltsItsRollout() throws IOException {
        String goodDigest = cluster.pushModel("good", 2, 0);
        String badDigest = pushUnloadableModel();
        applyModel("halted", 2, goodDigest);
        waitUntilServing("halted");

        assertServedDuring("halted", () -> {
            applyModel("halted", 2, goodDigest, badDigest);
            waitForPhase("halted", "halted");
        });

        assertThat(listEvents("&kind=eviction"))
                .noneMatch(event -> event.path("digest").asString().equals(goodDigest));
        assertThat(cluster.runCommand("describe", "halted").requireSuccess())
                .contains("halted: ", badDigest + ", 0 ready", goodDigest + ", 2 ready", "load_failed on worker-");
    }

    @Test
    void restoreOfAHaltedRolloutIntoAnEmptyPoolServesTheProvenDigest() throws IOException {
        String goodDigest = cluster.pushModel("good", 2, 0);
        applyModel("restored", 2, goodDigest);
        waitUntilServing("restored");
        applyModel("restored", 2, goodDigest, pushUnloadableModel());
        waitForPhase("restored", "halted");
        String backup = directory.resolve("backup.json").toString();
        cluster.runCommand("snapshot", "save", backup).requireSuccess();
        emptyPool();

        cluster.runCommand("snapshot", "restore", backup, "--reapprove").requireSuccess();

        waitUntilServing("restored");
        waitForPhase("restored", "halted");
    }

    private static String pushUnloadableModel() throws IOException {
        return cluster.getCluster()
                .pushFiles(List.of(Files.writeString(directory.resolve("bad.model"), "no header\n")))
                .getFirst();
    }

    @Test
    void canaryIsHeldUntilItIsAbortedOrPromoted() {
        String oldDigest = cluster.pushModel("old", 2, 200);
        String newDigest = cluster.pushModel("new", 2, 200);
        applyModel("held", 2, oldDigest);
        waitUntilServing("held");

        assertServedDuring("held", () -> {
            cluster.runCommand("rollout", "start", "held", newDigest, "--approve", "--percent", "50")
                    .requireSuccess();
            assertThat(runJson("rollout", "status", "held", "--wait", "--json")
                            .at("/canary/phase")
                            .asString())
                    .isEqualTo("held");
            TestCluster.waitUntil(
                    "results of the canary",
                    () -> describeModel("held").at("/digests/1/results").asInt() > 0);
            assertThat(cluster.runCommand("rollout", "status", "held").requireSuccess())
                    .contains("canary: held at 50%")
                    .containsPattern(newDigest + ".* results, 0 failures, 0 invalid, p50 ");

            cluster.runCommand("rollout", "abort", "held").requireSuccess();
            assertThat(describeModel("held").at("/digests/1/ready").asInt()).isZero();

            cluster.runCommand("rollout", "abort", "held").requireSuccess();
            assertThat(cluster.runCommand("rollout", "promote", "held").exitStatus())
                    .isEqualTo(1);

            cluster.runCommand("rollout", "start", "held", newDigest, "--percent", "10")
                    .requireSuccess();
            cluster.runCommand("rollout", "promote", "held").requireSuccess();
            assertThat(cluster.runCommand("rollout", "status", "held", "--wait").requireSuccess())
                    .contains("complete, active digest " + newDigest);
        });
        cluster.runCommand("rollout", "promote", "held").requireSuccess();
        assertThat(cluster.runCommand("rollout", "abort", "held").exitStatus()).isEqualTo(1);
    }

    @Test
    void waitingForARolloutLoadsAModelThatNothingHasRequested() {
        applyModel("idle", 0, cluster.pushModel("idle", 2, 0));
        waitUntilSettled();
        assertThat(cluster.runCommand("rollout", "status", "idle").requireSuccess())
                .contains("unloaded");
        assertThat(cluster.runCommand("rollout", "status", "idle", "--wait").requireSuccess())
                .contains("complete", "1 ready");

        TestCluster.waitUntil(
                "the prefetches",
                () -> cluster.getStatus().at("/prefetch/pending_bytes").asLong() == 0);
        assertThat(cluster.runCommand("describe", "idle").requireSuccess()).contains("Surge:      on the disks of");
    }

    @Test
    void drainKeepsTheOnlyReplicaServingUntilItsReplacementIsReady() {
        applyModel("single", 0, cluster.pushModel("single", 2, 3000));
        waitUntilServing("single");
        String worker = cluster.findReadyWorkers("single").getFirst();

        assertServedDuring("single", () -> cluster.runCommand("drain", worker).requireSuccess());

        assertThat(cluster.findReadyWorkers("single")).isNotEmpty().doesNotContain(worker);
        assertThat(listEvents("&model=single")
                        .reversed()
                        .getFirst()
                        .path("kind")
                        .asString())
                .isEqualTo("eviction");
        assertThat(cluster.runCommand("workers", "list").requireSuccess()).containsPattern(worker + " +live,cordoned");
        cluster.runCommand("uncordon", worker).requireSuccess();
        assertThat(cluster.getAdminClient()
                        .getJson("/v1/workers/" + worker)
                        .path("cordoned")
                        .asBoolean())
                .isFalse();
    }

    @Test
    void drainOfAPausedWorkerWaitsForTheReplacement() {
        applyModel("paused", 1, cluster.pushModel("paused", 2, 6000));
        waitUntilServing("paused");
        String worker = cluster.findReadyWorkers("paused").getFirst();
        cluster.pauseNode(worker);
        try {
            assertThat(cluster.runCommand("drain", worker).requireSuccess()).contains("is lost");
            assertThat(cluster.findReadyWorkers("paused")).isNotEmpty().doesNotContain(worker);
        } finally {
            cluster.getProcesses().resumeNode(worker);
            cluster.runCommand("uncordon", worker).requireSuccess();
            TestCluster.waitUntil(
                    "the return of " + worker,
                    () -> cluster.getAdminClient()
                            .getJson("/v1/workers/" + worker)
                            .path("live")
                            .asBoolean());
        }
    }

    @Test
    void reservesThatFitOnlyInTotalAreRefused() {
        String digest = cluster.pushModel("large", 2, 0);
        String models = formatModel("first", 2, digest) + formatModel("second", 2, digest);
        assertThatThrownBy(() -> cluster.applyPool("models:\n" + models.replace("1MiB", "600MiB")))
                .hasMessageContaining("can hold only 1");
    }

    @Test
    void drainRefusesToBreakAReserve() {
        applyModel("everywhere", 3, cluster.pushModel("everywhere", 2, 0));
        waitUntilServing("everywhere");

        CommandResult refused = cluster.runCommand("drain", "worker-0");

        assertThat(refused.exitStatus()).isEqualTo(1);
        assertThat(refused.errors()).contains("models[everywhere].reserve.replicas is 3", "only 2");
        assertThat(cluster.runCommand("drain", "worker-9").exitStatus()).isEqualTo(2);
        assertThat(cluster.findReadyWorkers("everywhere")).hasSize(3);
    }

    @Test
    void moreBusyModelsThanCapacityNeitherThrashNorTouchPinnedReplicas() {
        StringBuilder pool =
                new StringBuilder("models:\n" + formatModel("pinned", 3, cluster.pushModel("pinned", 2, 0)));
        for (int index = 0; index < 6; index++) {
            // A model that loads within its deadline loses no request by an eviction, and has no minimum residency.
            pool.append(formatModel("small-" + index, 0, cluster.pushModel("small-" + index, 2, 250))
                    .replace("30s", "200ms"));
        }
        cluster.applyPool(pool.toString());
        waitUntilServing("pinned");

        List<HttpResponse<String>> responses = new ArrayList<>();
        Instant end = Instant.now().plus(Duration.ofSeconds(12));
        while (Instant.now().isBefore(end) || responses.stream().noneMatch(response -> response.statusCode() == 200)) {
            responses.add(cluster.sendInference(GATEWAY, "small-" + responses.size() % 6, "input"));
            LockSupport.parkNanos(10_000_000);
        }

        assertThat(responses)
                .filteredOn(response -> response.statusCode() != 200)
                .isNotEmpty()
                .allSatisfy(response -> assertThat(response.headers()
                                .firstValue("modelpool-reason")
                                .orElse(""))
                        .isIn("MODEL_LOADING", "NO_CAPACITY", "DEADLINE"));
        Map<String, Long> readyMillis = new HashMap<>();
        for (JsonNode event : listEvents("")) {
            String key = event.path("worker").asString() + event.path("model").asString();
            if (event.path("kind").asString().equals("ready")) {
                readyMillis.put(key, event.path("unix_ms").asLong());
            } else if (event.path("kind").asString().equals("eviction")) {
                assertThat(event.path("class").asString()).isNotEqualTo("pinned");
                assertThat(readyMillis.remove(key))
                        .isLessThanOrEqualTo(event.path("unix_ms").asLong() - 4990);
            }
        }
        assertThat(cluster.findReadyWorkers("pinned")).hasSize(3);
    }

    @Test
    void requestForAModelWithoutCapacityDoesNotWaitForItsDeadline() {
        StringBuilder pool = new StringBuilder("models:\n" + formatModel("cold", 0, cluster.pushModel("cold", 2, 0)));
        for (String name : List.of("first", "second")) {
            pool.append(formatModel(name, 0, cluster.pushModel(name, 2, 0))
                    .replace("standby_replicas: 0", "reserve: {slots: 0, replicas: 3}"));
        }
        cluster.applyPool(pool.toString());
        cluster.waitForReplicas("first", 3);
        cluster.waitForReplicas("second", 3);

        // The first request waits for the leader's verdict, and ends as a fallback if a busy machine delays that.
        HttpResponse<String> first = cluster.sendInference(GATEWAY, "cold", "input");
        assertThat(first.statusCode()).isIn(429, 504);
        assertThat(first.body()).contains("no worker has room");
        HttpResponse<String> refused = cluster.sendInference(GATEWAY, "cold", "input");
        assertThat(refused.statusCode()).isEqualTo(429);
        assertThat(refused.body()).contains("no worker has room");
    }

    @Test
    void lostWorkerIsReplacedReportedAndRemovable() {
        applyModel("replaced", 2, cluster.pushModel("replaced", 2, 0));
        waitUntilServing("replaced");
        String worker = cluster.findReadyWorkers("replaced").getFirst();
        assertThat(cluster.runCommand("workers", "remove", worker).errors()).contains("is live");

        cluster.getProcesses().killNode(worker);
        TestCluster.waitUntil(
                "the loss of " + worker,
                () -> !cluster.findReadyWorkers("replaced").contains(worker));
        cluster.waitForReplicas("replaced", 2);

        assertThat(cluster.runCommand("status").requireSuccess())
                .contains("2 live, 1 lost")
                .containsPattern("replaced +critical +2 +2 +0 +2/2");
        assertThat(cluster.runCommand("events", "--worker", worker, "--kind", "worker")
                        .requireSuccess())
                .contains("lost");
        String controller = cluster.getNodes(NodeRole.CONTROLLER).getFirst().id();
        TestCluster.waitUntil(
                "the metric",
                () -> cluster.readMetric(controller, "modelpool_controller_placement_workers{state=\"lost\"}") == 1);
        assertThat(cluster.readMetric(controller, "modelpool_controller_placement_round_seconds_count"))
                .isPositive();
        assertThat(runJson("workers", "remove", "--lost", "--json")
                        .path("removed")
                        .toString())
                .isEqualTo("[\"" + worker + "\"]");
        assertThat(runJson("status", "--json").path("workers").size()).isEqualTo(2);
        cluster.restartNode(worker, false);
        TestCluster.waitUntil(
                worker + " to join", () -> cluster.getStatus().path("workers").size() == 3);
    }

    @Test
    void describeNamesTheQuotaAndBadQueriesAreRefused() {
        cluster.applyPool("models:\n"
                + formatModel("limited", 1, cluster.pushModel("limited", 1, 0)).replace("rate: 1000", "rate: 1"));
        waitUntilServing("limited");

        TestCluster.waitUntil(
                "the quota to be named",
                () -> cluster.sendInference(GATEWAY, "limited", "input").statusCode() == 429
                        && describeModel("limited").path("limit").asString().equals("quota"));

        assertThat(cluster.runCommand("describe", "absent").errors()).contains("no model named 'absent'");
        assertThat(cluster.getAdminClient()
                        .sendRequest("GET", "/v1/events?after=x", null)
                        .status())
                .isEqualTo(400);
        assertThat(cluster.getAdminClient()
                        .sendRequest("GET", "/v1/events?kind=x", null)
                        .status())
                .isEqualTo(400);
        assertThat(cluster.getAdminClient()
                        .getJson("/v1/events?after=999999-1")
                        .path("truncated")
                        .asBoolean())
                .isTrue();
    }
}
