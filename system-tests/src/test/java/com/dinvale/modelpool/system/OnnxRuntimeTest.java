package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** ONNX models through unmodified tritonclient. Needs a {@code python} with onnx, onnxruntime and tritonclient. */
class OnnxRuntimeTest {
    private static final List<String> MODELS = List.of(
            "classifier", "datatypes", "bfloat", "ranks", "greedy", "interface", "constant", "zipmap", "external");

    private static CommandResult runPython(String... arguments) {
        List<String> command = new ArrayList<>(List.of("env", "ORT_DISABLE_TELEMETRY=1", "python"));
        command.addAll(List.of(arguments));
        return CommandResult.runCommand(command);
    }

    private static String runScript(String script, String... arguments) {
        return runPython(Stream.concat(
                                Stream.of(TestCluster.CHECKOUT.resolve(script).toString()), Stream.of(arguments))
                        .toArray(String[]::new))
                .requireSuccess();
    }

    @Test
    void matchesTheOutputsOutsideThePoolAndFailsOnlyARequestThatExceedsItsMemory(@TempDir Path directory) {
        assumeTrue(
                runPython("-c", "import onnx, onnxruntime, tritonclient.grpc, tritonclient.http")
                                .exitStatus()
                        == 0,
                "needs the Python packages that .ci/run installs");
        String script = "system-tests/src/test/python/check_onnx.py";
        runScript(
                "examples/onnx/train_classifier.py",
                directory.resolve("classifier.onnx").toString());
        runScript(script, "create", directory.toString());
        try (TestCluster cluster = new TestCluster(
                directory.resolve("cluster"),
                ClusterSpec.createSmall(1, 1, 1).withWorkerSize(2, 1 << 30, MODELS.size()))) {
            StringBuilder pool = new StringBuilder("models:\n");
            for (String model : MODELS) {
                pool.append("""
                          - {name: %s, runtime: onnx, approved_digests: %s, memory: %s, deadline: 60s,
                             quota: {rate: 1000}, reserve: {replicas: 1}}
                        """.formatted(
                                model,
                                cluster.getCluster()
                                        .pushFiles(List.of(directory.resolve(
                                                model + (model.equals("external") ? ".zip" : ".onnx")))),
                                model.equals("interface") ? "256MiB" : "16MiB"));
            }
            cluster.applyPool(pool.toString());
            MODELS.forEach(model -> cluster.waitForReplicas(model, 1));
            ClusterNode gateway = cluster.getProcesses().getNode("gateway-0");

            assertThat(runScript(script, "check", directory.toString(), gateway.http(), gateway.grpc()))
                    .contains("all outputs match");
            assertThat(cluster.readMetric("worker-0", "modelpool_worker_replica_failures_total"))
                    .isZero();
        }
    }
}
