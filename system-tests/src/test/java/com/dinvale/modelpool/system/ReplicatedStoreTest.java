package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands against three stores under TLS, while stores are down. */
class ReplicatedStoreTest {
    private static final List<String> STORE_IDS = List.of("store-0", "store-1", "store-2");

    @Test
    void poolOutlastsTheLossOfStoresAndOfTheirDisks(@TempDir Path directory) throws IOException {
        ClusterSpec spec = ClusterSpec.createSmall(1, 1, 1).withStores(3).withNetwork(false, true);
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"), spec)) {
            String unused = cluster.pushModel("unused", 1, 0);
            killStore(cluster, "store-0");

            String digest = cluster.pushModel("a", 1, 0);
            cluster.applyPool(
                    "models: [{name: triage, approved_digests: ['%s'], quota: {rate: 1}, reserve: {replicas: 1}}]"
                            .formatted(digest));
            cluster.waitForReplicas("triage", 1);
            CommandResult verification = cluster.runCommand("artifacts", "verify");
            assertThat(verification.requireSuccess()).contains(digest + "  OK", unused + "  OK");
            assertThat(verification.errors()).contains("warning: no reply from the store");
            assertThat(cluster.runCommand("artifacts", "gc").errors()).contains("needs 3 of the 3 stores");

            cluster.restartNode("store-0", true);
            TestCluster.waitUntil(
                    "the refill",
                    () -> Files.exists(getStoredFile(cluster, "store-0", unused, ""))
                            && Files.exists(getStoredFile(cluster, "store-0", digest, "")));
            for (String id : STORE_IDS) {
                Files.setLastModifiedTime(getStoredFile(cluster, id, unused, ".manifest"), FileTime.fromMillis(1000));
            }
            assertThat(cluster.runCommand("artifacts", "gc").requireSuccess()).contains(unused, "Deleted 1");
            assertThat(STORE_IDS).noneMatch(id -> Files.exists(getStoredFile(cluster, id, unused, "")));

            STORE_IDS.forEach(id -> killStore(cluster, id));
            cluster.runCommand("revoke", digest).requireSuccess();
            cluster.runCommand("snapshot", "save", directory.resolve("backup").toString())
                    .requireSuccess();
        }
    }

    private static void killStore(TestCluster cluster, String id) {
        cluster.getProcesses().killNode(id);
        cluster.getProcesses().waitForExit(id);
    }

    private static Path getStoredFile(TestCluster cluster, String id, String digest, String suffix) {
        return Path.of(cluster.getProcesses().getNode(id).dataDir(), "v1", "sha256", Digests.getHex(digest) + suffix);
    }
}
