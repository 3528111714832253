package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Labels, and the drain of a zone, on four workers in two zones. */
class ZoneDrainTest {
    private static String formatPool(String digest, int replicaCount, String spot) {
        return "models: [{name: model, approved_digests: ['%s'], memory: 1MiB, quota: {rate: 100}, standby_replicas: 0, reserve: {replicas: %d}, worker_selector: {spot: %s}}]"
                .formatted(digest, replicaCount, spot);
    }

    @Test
    void zoneIsDrainedOnlyIfTheSelectedWorkersOfTheOthersHoldEveryReserve(@TempDir Path directory) {
        ClusterSpec small = ClusterSpec.createSmall(4, 1, 1);
        ClusterSpec spec = new ClusterSpec(
                small.workers(),
                small.gateways(),
                small.controllers(),
                small.stores(),
                /* zones= */ 2,
                small.workerSlots(),
                small.workerMemory(),
                small.workerMaxModels(),
                small.storeBandwidth(),
                small.workerBandwidth(),
                false,
                false,
                Map.of(),
                Map.of("worker", List.of("--label", "spot=false")));
        try (TestCluster cluster = new TestCluster(directory, spec)) {
            String digest = cluster.pushModel("model", 2, 0);
            assertThatThrownBy(() -> cluster.applyPool(formatPool(digest, 1, "true")))
                    .hasMessageContaining("worker_selector spot=true can hold only 0");
            cluster.applyPool(formatPool(digest, 3, "false"));
            cluster.waitForReplicas("model", 3);
            String zone = cluster.getStatus().at("/workers/0/zone").asString();
            assertThat(cluster.runCommand("workers", "list").requireSuccess()).contains("spot=false");
            assertThat(cluster.runCommand("drain", "--zone", zone).errors())
                    .contains("draining zone " + zone + " would break a reserve", "only 2");
            assertThat(cluster.runCommand("drain", "--zone", "unknown").exitStatus())
                    .isEqualTo(2);

            cluster.applyPool(formatPool(digest, 2, "false"));
            assertThat(cluster.runCommand("drain", "--zone", zone).requireSuccess())
                    .contains("cordoned and empty");

            assertThat(cluster.getStatus().path("workers"))
                    .allSatisfy(worker -> assertThat(worker.path("replicas").size())
                            .isEqualTo(worker.path("zone").asString().equals(zone) ? 0 : 1));
            assertThat(cluster.runCommand("status").requireSuccess())
                    .contains("Reserves that would not survive the loss of a zone: model");
            cluster.runCommand("uncordon", "--zone", zone).requireSuccess();
            TestCluster.waitUntil("the reserve to return to " + zone, () -> {
                JsonNode status = cluster.getStatus();
                return status.path("settled").asBoolean()
                        && status.path("zone_risks").isEmpty();
            });
        }
    }
}
