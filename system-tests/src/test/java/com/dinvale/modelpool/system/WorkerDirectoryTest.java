package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.PortReservation;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P4 for a worker that reaches the gateways, but no controller. */
class WorkerDirectoryTest {
    @Test
    void restartedGatewayRelaysARevocationToAWorkerThatTheLeaderHasNeverSeen(@TempDir Path directory) {
        try (ControllerFixture fixture = new ControllerFixture(directory, ClusterSpec.createSmall(1, 1, 1));
                PortReservation ports = new PortReservation(Set.of())) {
            TestCluster cluster = fixture.cluster;
            String pool = "models: [{name: triage, approved_digests: [%s], quota: {rate: 10}, reserve: {replicas: 1}}]";
            cluster.applyPool(pool.formatted("'" + cluster.pushModel("revoked", 1, 0) + "'"));
            cluster.waitForReplicas("triage", 1);

            // The controller moves to another link port, of which only the gateway learns.
            fixture.killNodes(List.of("controller-0", "gateway-0"));
            String port = Integer.toString(ports.reservePorts());
            fixture.startWithOption("controller-0", "--link-port", port);
            fixture.startWithOption("gateway-0", "--controllers", "127.0.0.1:" + port);
            TestCluster.waitUntil("an acknowledged revocation", () -> cluster.applyPool(pool.formatted("")) > 0);

            TestCluster.waitUntil(
                    "the worker to unload the revoked digest",
                    () -> cluster.readMetric("worker-0", "modelpool_worker_replicas{state=\"ready\"}") == 0);
            assertThat(cluster.readMetric("controller-0", "modelpool_controller_sessions{role=\"worker\"}"))
                    .isZero();
        }
    }
}
