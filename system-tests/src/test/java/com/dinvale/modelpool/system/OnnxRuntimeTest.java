package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ONNX models through unmodified tritonclient. Needs a {@code python} with onnx, onnxruntime and tritonclient. */
class OnnxRuntimeTest {
    private static final List<String> MODELS = List.of("classifier", "datatypes", "bfloat", "greedy");

    private static String runPython(String script, String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                "env",
                "ORT_DISABLE_TELEMETRY=1",
                "python",
                TestCluster.CHECKOUT.resolve(script).toString()));
        command.addAll(List.of(arguments));
        return CommandResult.runCommand(command).requireSuccess();
    }

    @Test
    void matchesTheOutputsOutsideThePoolAndStopsAReplicaThatExceedsItsMemory(@TempDir Path directory) {
        String script = "system-tests/src/test/python/check_onnx.py";
        runPython(
                "examples/onnx/train_classifier.py",
                directory.resolve("classifier.onnx").toString());
        runPython(script, "create", directory.toString());
        try (TestCluster cluster = new TestCluster(
                directory.resolve("cluster"), ClusterSpec.createSmall(1, 1, 1).withWorkerSize(2, 1 << 30, 4))) {
            StringBuilder pool = new StringBuilder("models:\n");
            for (String model : MODELS) {
                pool.append("""
                          - {name: %s, runtime: onnx, approved_digests: %s, memory: 16MiB, deadline: 60s,
                             quota: {rate: 1000}, reserve: {replicas: 1}}
                        """.formatted(
                                model, cluster.getCluster().pushFiles(List.of(directory.resolve(model + ".onnx")))));
            }
            cluster.applyPool(pool.toString());
            MODELS.forEach(model -> cluster.waitForReplicas(model, 1));
            ClusterNode gateway = cluster.getProcesses().getNode("gateway-0");

            assertThat(runPython(script, "check", directory.toString(), gateway.http(), gateway.grpc()))
                    .contains("all outputs match");
            assertThat(cluster.readMetric("worker-0", "modelpool_worker_replica_failures_total{kind=\"memory_exceeded"))
                    .isPositive()
                    .isEqualTo(cluster.readMetric("worker-0", "modelpool_worker_replica_failures_total"));
        }
    }
}
