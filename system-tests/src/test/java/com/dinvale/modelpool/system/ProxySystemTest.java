package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unmodified clients get results through a proxy while the only gateway that it was given is paused. */
class ProxySystemTest {
    private static final SyntheticArtifact ARTIFACT = new SyntheticArtifact(1, 0, "wait", "proxy", 64 << 10);

    private static TestCluster cluster;
    private static TestProxy proxy;
    private static String httpAddress;
    private static String grpcAddress;
    private static String expectedOutput;

    @BeforeAll
    static void startProxy(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory, ClusterSpec.createSmall(1, 3, 1).withWorkerSize(4, 1L << 30, 4));
        String digest = cluster.pushModel(ARTIFACT);
        expectedOutput = cluster.computeExpectedOutput(digest, "receipt");
        cluster.applyPool("""
                models:
                  - {name: served, priority: critical, deadline: 20s, approved_digests: [DIGEST], memory: 128MiB, quota: {rate: 10000}, reserve: {slots: 2, replicas: 1}}
                  - {name: limited, approved_digests: [DIGEST], memory: 128MiB, quota: {rate: 1, burst: 1}, reserve: {slots: 0.5, replicas: 1}}
                """.replace("DIGEST", digest));
        cluster.waitForReplicas("served", 1);
        cluster.waitForReplicas("limited", 1);
        String gatewayAddress = cluster.getNodes(NodeRole.GATEWAY).getFirst().grpc();
        proxy = TestProxy.start(directory.resolve("proxy.log"), "--gateway-addresses=" + gatewayAddress);
        httpAddress = proxy.httpAddress();
        grpcAddress = proxy.grpcAddress();
        TestCluster.waitUntil(
                "three gateways in both shards",
                () -> runClient("curl", "--silent", httpAddress + "/metrics")
                                .lines()
                                .filter(line -> line.matches("modelpool_proxy_gateways_ready.* 3.0"))
                                .count()
                        == 2);
        cluster.pauseNode("gateway-0");
    }

    @AfterAll
    static void stopProxy() {
        try (TestCluster _ = cluster) {
            proxy.close();
        }
    }

    private static CommandResult runCommand(String... command) {
        return CommandResult.runCommand(Stream.concat(Stream.of("env", "no_proxy=127.0.0.1"), Stream.of(command))
                .toList());
    }

    private static String runClient(String... command) {
        return runCommand(command).requireSuccess();
    }

    @ParameterizedTest
    @CsvSource({"http, 429, 404", "grpc, StatusCode.RESOURCE_EXHAUSTED, StatusCode.NOT_FOUND"})
    void tritonclientGetsResultsAndRefusals(String protocol, String overloadStatus, String unknownStatus) {
        assumeTrue(
                runCommand("python3", "-c", "import tritonclient." + protocol).exitStatus() == 0);
        Path script = TestCluster.CHECKOUT.resolve("system-tests/src/test/resources/triton_interoperability.py");
        String address = protocol.equals("http") ? httpAddress : grpcAddress;
        assertThat(runClient("python3", script.toString(), protocol, address, ARTIFACT.formatHeader()))
                .contains(overloadStatus + " QUOTA_EXCEEDED", unknownStatus + " UNKNOWN_MODEL");
    }

    @Test
    void curlGetsResultsOverBothVersionsOfHttp() {
        String body = "{\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"receipt\"]}]}";
        String path = "/v2/models/served/infer";
        for (int count = 0; count < 5; count++) {
            assertThat(runClient("curl", "--silent", "--data", body, httpAddress + path))
                    .contains(expectedOutput);
            assertThat(runClient("curl", "--silent", "--http2-prior-knowledge", "--data", body, grpcAddress + path))
                    .contains(expectedOutput);
        }
    }

    @Test
    void grpcurlUsesReflectionAndHealth() {
        assumeTrue(runCommand("grpcurl", "-version").exitStatus() == 0);
        assertThat(runClient("grpcurl", "-plaintext", grpcAddress, "describe", "inference.GRPCInferenceService"))
                .contains("ModelInfer");
        assertThat(runClient("grpcurl", "-plaintext", grpcAddress, "grpc.health.v1.Health/Check"))
                .contains("\"SERVING\"");
    }
}
