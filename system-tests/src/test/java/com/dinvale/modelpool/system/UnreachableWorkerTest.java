package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.NodeProcesses;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker that reaches the leader, but advertises a loopback address on which it does not listen. */
class UnreachableWorkerTest {
    private static final String MODEL = "model";

    @Test
    void workerThatNoGatewayReachesCountsAsLost(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(directory, ClusterSpec.createSmall(2, 1, 1))) {
            ClusterNode worker = cluster.getProcesses().getNode("worker-0");
            cluster.getProcesses().killNode(worker.id());
            cluster.getProcesses().waitForExit(worker.id());
            List<String> command = Stream.concat(worker.command().stream(), Stream.of("--advertise-host", "127.0.0.2"))
                    .toList();
            try (NodeProcesses misconfigured = new NodeProcesses(List.of(new ClusterNode(
                    worker.id(),
                    worker.role(),
                    0,
                    command,
                    worker.dataDir(),
                    null,
                    null,
                    worker.http(),
                    worker.logFile())))) {
                misconfigured.startNode(worker.id(), false);
                TestCluster.waitUntil(
                        "the loss of the unreachable worker",
                        () -> cluster.runCommand("events", "--worker", worker.id())
                                .requireSuccess()
                                .contains("most gateways have no link to 127.0.0.2"));

                cluster.applyPool("""
                        models:
                          - {name: %s, approved_digests: ["%s"], memory: 1MiB, deadline: 30s, quota: {rate: 100}, standby_replicas: 0}
                        """.formatted(MODEL, cluster.pushModel(MODEL, 1, 0)));

                assertThat(cluster.sendInference("gateway-0", MODEL, "input").statusCode())
                        .isEqualTo(200);
                assertThat(cluster.runCommand("status").requireSuccess()).contains("1 live, 1 lost");
            }
        }
    }
}
