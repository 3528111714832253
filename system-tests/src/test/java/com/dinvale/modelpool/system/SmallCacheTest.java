package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker whose cache holds one artifact. */
class SmallCacheTest {
    @Test
    void reserveDisplacesAStandbyReplicaWhoseArtifactFillsTheCache(@TempDir Path directory) {
        ClusterSpec spec =
                ClusterSpec.createSmall(1, 1, 1).withNodeOptions(Map.of("worker", List.of("--cache-size=100KiB")));
        try (TestCluster cluster = new TestCluster(directory, spec)) {
            String entry = "  - {name: %s, approved_digests: ['%s'], memory: 1MiB, quota: {rate: 10}, %s}\n";
            String pool = "models:\n" + entry.formatted("idle", cluster.pushModel("idle", 2, 0), "standby_replicas: 1");
            cluster.applyPool(pool);
            cluster.waitForReplicas("idle", 1);

            cluster.applyPool(
                    pool + entry.formatted("reserved", cluster.pushModel("reserved", 2, 0), "reserve: {replicas: 1}"));
            cluster.waitForReplicas("reserved", 1);

            assertThat(cluster.getAdminClient()
                            .getJson("/v1/events?after=0&kind=failure")
                            .path("events"))
                    .isEmpty();
        }
    }
}
