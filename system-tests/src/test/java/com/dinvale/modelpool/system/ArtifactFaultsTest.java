package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.launcher.*;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpRequest;
import java.nio.file.*;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.*;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Artifacts on real processes, through damaged files, a full disk, restarts and store outages. */
class ArtifactFaultsTest {
    private static final int WORKER_COUNT = 3;
    private static final long SIZE = 2 << 20;

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static String storeId;

    @BeforeAll
    static void startCluster() {
        cluster = new TestCluster(directory, ClusterSpec.createSmall(WORKER_COUNT, 1, 1));
        storeId = cluster.getNodes(NodeRole.STORE).getFirst().id();
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @AfterEach
    void restoreStore() {
        if (!cluster.getProcesses().isRunning(storeId)) {
            cluster.restartNode(storeId, false);
        }
    }

    private static String pushModel(String name) {
        return cluster.pushModel(new SyntheticArtifact(1, 0, "wait", name, SIZE));
    }

    private static void applyModel(String name, String digest) {
        TestCluster.waitUntil(
                "every worker to be live",
                () -> cluster.getStatus()
                                .path("workers")
                                .valueStream()
                                .filter(worker -> worker.path("live").asBoolean())
                                .count()
                        == WORKER_COUNT);
        cluster.applyPool("""
                models:
                  - {name: %s, approved_digests: ["%s"], quota: {rate: 100}, reserve: {slots: 1, replicas: %d}}
                """.formatted(name, digest, WORKER_COUNT));
    }

    private static void assertServes(String name, String digest) {
        cluster.waitForReplicas(name, WORKER_COUNT);
        TestCluster.waitUntil(
                "a right answer from " + name,
                () -> cluster.sendInference("gateway-0", name, "input")
                        .body()
                        .contains(cluster.computeExpectedOutput(digest, "input")));
    }

    private static Path resolveFile(String nodeId, String relativeDirectory, String digest) {
        return Path.of(cluster.getProcesses().getNode(nodeId).dataDir(), relativeDirectory, Digests.getHex(digest));
    }

    private static void corruptFile(Path file) throws IOException {
        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
            content.seek(SIZE / 2);
            content.writeLong(0);
        }
    }

    private static double readWorkerMetric(String name) {
        return cluster.readMetric("worker-0", "modelpool_worker_artifact_" + name);
    }

    private static void waitForFailure(String model, String message) {
        TestCluster.waitUntil(
                "a load failure with '" + message + "'",
                () -> cluster.getAdminClient()
                        .getJson("/v1/events?model=" + model)
                        .toString()
                        .contains(message));
    }

    @Test
    void restartsUseTheCacheOrPeersWhileTheStoreIsDown() throws IOException {
        String digest = pushModel("restarts");
        applyModel("restarts", digest);
        assertServes("restarts", digest);
        assertThat(cluster.readMetric(storeId, "modelpool_store_sent_bytes_total{digest=\"" + digest))
                .isBetween(1.0 * SIZE, 2.0 * SIZE);
        cluster.getProcesses().killNode(storeId);

        cluster.getProcesses().killNode("worker-0");
        cluster.restartNode("worker-0", false);
        TestCluster.waitUntil("a cache hit", () -> readWorkerMetric("cache_hits_total") > 0);
        assertThat(readWorkerMetric("received_bytes_total")).isZero();

        cluster.getProcesses().killNode("worker-0");
        corruptFile(resolveFile("worker-0", "artifacts/v1", digest));
        cluster.restartNode("worker-0", false);
        TestCluster.waitUntil("a refetch", () -> readWorkerMetric("fetches_total") > 0);
        assertThat(readWorkerMetric("corrupt_files_total")).isEqualTo(1);
        assertThat(resolveFile("worker-0", "artifacts/v1", digest)).hasDigest("SHA-256", Digests.getHex(digest));

        cluster.getProcesses().killNode("worker-0");
        cluster.restartNode("worker-0", true);
        TestCluster.waitUntil("a fetch from peers", () -> readWorkerMetric("fetches_total") > 0);
        assertServes("restarts", digest);
    }

    @Test
    void pushSurvivesAKilledStoreAndCorruptContentNeverLoads() throws IOException {
        String digest = pushModel("corrupt");
        cluster.getProcesses().killNode(storeId);
        cluster.restartNode(storeId, false);
        assertThat(cluster.runCommand("artifacts", "verify", digest).requireSuccess())
                .contains(digest + "  OK");

        Path stored = resolveFile(storeId, "v1/sha256", digest);
        corruptFile(stored);
        CommandResult verification = cluster.runCommand("artifacts", "verify", digest);
        assertThat(verification.exitStatus()).isEqualTo(1);
        assertThatThrownBy(() -> applyModel("corrupt", digest)).hasMessageContaining("must be pushed again");

        // Damage that leaves the modification time alone is not noticed before the approval.
        String file = directory.resolve("corrupt.model").toString();
        cluster.runCommand("push", file).requireSuccess();
        Path damaged = Files.copy(stored, directory.resolve("damaged"));
        corruptFile(damaged);
        Files.setLastModifiedTime(damaged, Files.getLastModifiedTime(stored));
        Files.move(damaged, stored, StandardCopyOption.ATOMIC_MOVE);
        applyModel("corrupt", digest);
        waitForFailure("corrupt", "its copy is corrupt");
        assertThat(cluster.findReadyWorkers("corrupt")).isEmpty();

        assertThat(cluster.runCommand("push", file).requireSuccess()).isEqualTo(digest + "  " + file + "\n");
        assertServes("corrupt", digest);
    }

    @Test
    void pushFindsTheStoreThroughAController() throws IOException {
        Path file = Files.writeString(directory.resolve("remote.model"), "content");
        String output = TestCluster.runModelpool(
                        "push",
                        "--controllers",
                        cluster.getNodes(NodeRole.CONTROLLER).getFirst().http().toString(),
                        "--token-file",
                        cluster.getCluster().getManifest().adminTokenFile(),
                        file.toString())
                .requireSuccess();
        assertThat(resolveFile(storeId, "v1/sha256", output.split(" ", 2)[0])).hasSameBinaryContentAs(file);
    }

    @Test
    void namedTokenPushesOnlyWithTheRoleChangeAndUntilItIsRevoked(@TempDir Path tokens) throws IOException {
        String file = Files.writeString(tokens.resolve("named.model"), "named").toString();
        for (String role : List.of("view", "change")) {
            cluster.runCommand(
                            "tokens",
                            "create",
                            role,
                            "--role",
                            role,
                            "-o",
                            tokens.resolve(role).toString())
                    .requireSuccess();
        }
        String viewToken = tokens.resolve("view").toString();
        String changeToken = tokens.resolve("change").toString();
        assertThat(cluster.runCommand("push", file, "--token-file", viewToken).errors())
                .contains("may only view");
        String digest = cluster.runCommand("push", file, "--token-file", changeToken)
                .requireSuccess()
                .split(" ", 2)[0];
        assertThat(cluster.runCommand("artifacts", "list", "--token-file", viewToken)
                        .requireSuccess())
                .contains(digest);
        cluster.runCommand("tokens", "revoke", "change").requireSuccess();
        assertThat(cluster.runCommand("push", file, "--token-file", changeToken).errors())
                .contains("HTTP 401");
    }

    @Test
    void fullDiskFailsOneReplicaUntilThereIsCapacity() throws IOException {
        Path cache = Path.of(cluster.getProcesses().getNode("worker-1").dataDir(), "artifacts");
        cluster.getProcesses().killNode("worker-1");
        boolean mounted =
                CommandResult.runCommand(List.of("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", cache.toString()))
                                .exitStatus()
                        == 0;
        try {
            cluster.restartNode("worker-1", false);
            assumeTrue(mounted, "mounting a small file system needs root");
            cluster.applyPool("models: []");
            Path filler = Files.write(cache.resolve("filler"), new byte[4 << 20]);
            String digest = cluster.pushModel(new SyntheticArtifact(1, 0, "wait", "full", 6 << 20));
            applyModel("full", digest);
            waitForFailure("full", "is full");
            cluster.waitForReplicas("full", WORKER_COUNT - 1);

            Files.delete(filler);
            assertServes("full", digest);
        } finally {
            if (mounted) {
                cluster.getProcesses().killNode("worker-1");
                CommandResult.runCommand(List.of("umount", "--lazy", cache.toString()))
                        .requireSuccess();
                cluster.restartNode("worker-1", false);
            }
        }
    }

    @Test
    void grantEndsWithItsToken() {
        AdminClient root = cluster.getAdminClient();
        String token = root.sendRequest("POST", "/v1/tokens", "{\"name\": \"ada\", \"role\": \"change\"}")
                .requireSuccess()
                .path("token")
                .asString();
        String grant;
        try (AdminClient named = new AdminClient(
                List.of(cluster.getNodes(NodeRole.CONTROLLER).getFirst().parseHttpAddress()), token, null)) {
            grant = named.sendRequest("POST", "/v1/store/grant", null)
                    .requireSuccess()
                    .path("grant")
                    .asString();
        }

        root.sendRequest("DELETE", "/v1/tokens/ada", null).requireSuccess();

        HttpRequest.Builder upload = cluster.createRequest(storeId, "/v1/artifacts/sha256:" + "0".repeat(64))
                .header("Authorization", "Bearer " + grant)
                .PUT(HttpRequest.BodyPublishers.ofString("content"));
        assertThat(cluster.sendHttp(upload).statusCode()).isEqualTo(401);
    }

    @Test
    void gcDeletesOnlyWhatIsOldAndUnapproved() throws IOException {
        String approved = pushModel("approved");
        String stale = pushModel("stale");
        String recent = pushModel("recent");
        applyModel("approved", approved);
        for (String digest : List.of(approved, stale)) {
            Files.setLastModifiedTime(
                    Path.of(resolveFile(storeId, "v1/sha256", digest) + ".manifest"),
                    FileTime.from(Instant.now().minus(Duration.ofDays(2))));
        }
        assertThat(cluster.getAdminClient()
                        .sendRequest("DELETE", "/v1/artifacts/" + approved, null)
                        .status())
                .isEqualTo(409);
        assertThat(cluster.getAdminClient()
                        .sendRequest("DELETE", "/v1/artifacts/" + recent, null)
                        .body())
                .isEqualTo("{\"deleted\":false}");
        assertThat(cluster.runCommand("artifacts", "gc", "--min-age", "1s").exitStatus())
                .isEqualTo(2);
        assertThat(cluster.runCommand("artifacts", "gc", "--dry-run").requireSuccess())
                .contains(stale, "Would delete 1 artifact");
        assertThat(cluster.runCommand("artifacts", "gc").requireSuccess()).contains(stale, "Deleted 1 artifact");
        assertThat(cluster.runCommand("artifacts", "list", "--json").requireSuccess())
                .contains(approved, recent)
                .doesNotContain(stale);
    }
}
