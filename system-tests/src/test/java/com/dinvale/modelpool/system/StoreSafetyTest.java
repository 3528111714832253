package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.SecretFiles;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands and faults that must cost no artifact and no secret. */
class StoreSafetyTest {
    private static final String POOL =
            "models: [{name: %s, approved_digests: ['%s'], quota: {rate: 1}, reserve: {replicas: 1}}]";

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void startCluster() {
        cluster = new TestCluster(directory.resolve("first"), ClusterSpec.createSmall(1, 1, 1));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void storeWithAnEmptyDiskGetsApprovedArtifactsFromTheWorkers() {
        String digest = approveArtifact();
        cluster.waitForReplicas("triage", 1);
        cluster.getProcesses().killNode("store-0");
        cluster.getProcesses().waitForExit("store-0");

        cluster.restartNode("store-0", true);

        TestCluster.waitUntil("the artifact to return", () -> Files.exists(getStoredFile(digest, "")));
        assertThat(cluster.runCommand("artifacts", "verify").requireSuccess()).contains(digest + "  OK");
    }

    @Test
    void storeWithAnEmptyDiskGetsAnArtifactThatNeverLoaded() {
        String active = cluster.pushModel("a", 1, 0);
        String inactive = cluster.pushModel("b", 1, 0);
        cluster.applyPool(
                "models: [{name: triage, approved_digests: ['%s', '%s'], active_digest: '%1$s', quota: {rate: 1}}]"
                        .formatted(active, inactive));
        Path cachedFile = Path.of(
                cluster.getProcesses().getNode("worker-0").dataDir(), "artifacts", "v1", Digests.getHex(inactive));
        TestCluster.waitUntil("the second copy", () -> Files.exists(cachedFile));
        cluster.getProcesses().killNode("store-0");
        cluster.getProcesses().waitForExit("store-0");

        cluster.restartNode("store-0", true);

        TestCluster.waitUntil("the artifact to return", () -> Files.exists(getStoredFile(inactive, "")));
        assertThat(cluster.runCommand("artifacts", "verify", inactive).requireSuccess())
                .contains(inactive + "  OK");
    }

    @Test
    void approvalForAnotherModelRestartsTheIdleTime() throws IOException {
        String digest = approveArtifact();
        ageArtifact(digest);

        cluster.applyPool(POOL.formatted("renamed", digest));
        cluster.applyPool("models: []");

        assertThat(cluster.runCommand("artifacts", "gc").requireSuccess()).contains("Deleted 0");
        ageArtifact(digest);
        assertThat(cluster.runCommand("artifacts", "gc").requireSuccess()).contains("Deleted 1");
    }

    @Test
    void gcKeepsAnEnvironmentAndALimitedTokenSeesNoOtherModel() throws IOException {
        String digest = cluster.pushModel("a", 1, 0);
        String environment = cluster.pushModel("b", 1, 0);
        cluster.applyPool(
                "models: [{name: triage, runtime: python, approved_digests: ['%s'], environment: '%s', quota: {rate: 1}}]"
                        .formatted(digest, environment));
        ageArtifact(environment);
        AdminClient client = cluster.getAdminClient();
        String token = client.sendRequest(
                        "POST", "/v1/tokens", "{\"name\":\"team\",\"role\":\"change\",\"models\":[\"fraud-*\"]}")
                .requireSuccess()
                .path("token")
                .asString();
        Function<String, AdminReply> teamReader = path ->
                client.sendRequest("GET", path, null, Map.of("Authorization", "Bearer " + token), TestCluster.TIMEOUT);

        assertThat(cluster.runCommand("artifacts", "gc").requireSuccess()).contains("Deleted 0");
        assertThat(client.sendRequest("DELETE", "/v1/artifacts/" + environment, null)
                        .status())
                .isEqualTo(409);
        assertThat(getStoredFile(environment, "")).exists();
        assertThat(teamReader.apply("/v1/artifacts").status()).isEqualTo(403);
        assertThat(teamReader.apply("/v1/members").status()).isEqualTo(403);
        assertThat(teamReader
                        .apply("/v1/models")
                        .requireSuccess()
                        .required("model_count")
                        .asInt())
                .isZero();
    }

    @Test
    void gcDeletesNothingFromAStoreOfAnotherCluster() throws IOException {
        String digest = approveArtifact();
        ageArtifact(digest);
        String store = cluster.getCluster().getManifest().store();
        Path otherDirectory = Files.createDirectory(directory.resolve("second"));
        SecretFiles.writeSecret(
                otherDirectory.resolve("admin.token"),
                cluster.getCluster().getManifest().readAdminToken());
        try (ControllerFixture other = new ControllerFixture(otherDirectory, ClusterSpec.createSmall(1, 1, 1))) {
            other.killNodes(other.getIds());
            other.startWithOption("controller-0", "--store", store);
            other.writeValue(1);

            assertThat(other.cluster
                            .runCommand("artifacts", "gc", "--store", store)
                            .errors())
                    .contains("another cluster");
            assertThat(other.cluster
                            .getAdminClient()
                            .sendRequest("DELETE", "/v1/artifacts/" + digest, null)
                            .status())
                    .isEqualTo(409);
            assertThat(getStoredFile(digest, "")).exists();
        }
    }

    @Test
    void commandFailsAndKeepsNoSecretIfItsOutputCannotBeWritten() {
        for (String command : List.of("get", "keys create billing --models triage")) {
            CommandResult result = CommandResult.runCommand(List.of(
                    "sh",
                    "-c",
                    "\"$0\" " + command + " --dir \"$1\" >/dev/full; echo $?",
                    TestCluster.INSTALLATION.getExecutable().toString(),
                    cluster.getCluster().getDirectory().toString()));

            assertThat(result.requireSuccess()).isEqualTo("1\n");
            assertThat(result.errors()).contains("standard output");
        }
        assertThat(cluster.getAdminClient().getJson("/v1/keys").path("keys")).isEmpty();
    }

    private String approveArtifact() {
        String digest = cluster.pushModel("a", 1, 0);
        cluster.applyPool(POOL.formatted("triage", digest));
        return digest;
    }

    private void ageArtifact(String digest) throws IOException {
        Files.setLastModifiedTime(getStoredFile(digest, ".manifest"), FileTime.fromMillis(1000));
    }

    private Path getStoredFile(String digest, String suffix) {
        return Path.of(
                cluster.getProcesses().getNode("store-0").dataDir(), "v1", "sha256", Digests.getHex(digest) + suffix);
    }
}
