package com.dinvale.modelpool.system;

import com.dinvale.modelpool.launcher.ClusterSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node is killed, and the only controller returns with an old disk. Only the gateway's disk has the later change. */
class RollbackTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedGatewayStopsTheLeaderAndSuppliesTheLostChange(boolean reusesRevision, @TempDir Path directory)
            throws IOException {
        try (ControllerFixture fixture =
                new ControllerFixture(directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1))) {
            TestCluster cluster = fixture.cluster;
            fixture.writeValue(1);
            fixture.saveDisk("controller-0", directory.resolve("old"));
            fixture.writeValue(2);
            List.of("gateway-0", "worker-0").forEach(cluster.getProcesses()::killNode);
            fixture.killNodes(fixture.getIds());
            ControllerFixture.replaceDirectory(directory.resolve("old"), fixture.getDataDirectory("controller-0"));
            fixture.startNodes(fixture.getIds());
            if (reusesRevision) {
                TestCluster.waitUntil(
                        "another change under the lost revision",
                        () -> cluster.getAdminClient()
                                .sendRequest("PUT", "/v1/pool", ControllerFixture.formatPool(3))
                                .body()
                                .contains("is committed"));
            }

            cluster.getProcesses().startNode("gateway-0", false);

            TestCluster.waitUntil(
                    "the rollback to be noticed",
                    () -> cluster.getAdminClient()
                            .sendRequest("GET", "/v1/pool", null)
                            .body()
                            .contains("have lost changes"));
            cluster.runCommand("snapshot", "restore", "--force", "--accept-lost-revocations")
                    .requireSuccess();
            fixture.assertValueEverywhere(2);
            fixture.writeValue(4);
        }
    }
}
