package com.dinvale.modelpool.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.launcher.ClusterSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every call of the Java client gets its own result while one gateway after another is paused, killed and drained. */
class JavaClientFailoverTest {
    /** Below the 10 s after which the client closes a silent connection, so that only pings can rescue a call. */
    private static final Duration TIMEOUT = Duration.ofSeconds(8);

    private TestCluster cluster;
    private ModelPoolClient client;
    private String digest;

    @Test
    void noCallFailsWhenAGatewayPausesDiesOrDrains(@TempDir Path directory) throws InterruptedException {
        try (TestCluster started =
                new TestCluster(directory, ClusterSpec.createSmall(2, 3, 1).withWorkerSize(8, 1L << 30, 3))) {
            cluster = started;
            digest = cluster.pushModel("failover", 50, 0);
            cluster.applyPool("models: [{name: receipts, priority: critical, deadline: 8s, approved_digests: [" + digest
                    + "], quota: {rate: 1000}, reserve: {slots: 12, replicas: 2}}]");
            cluster.waitForReplicas("receipts", 2);
            var gateways = cluster.getNodes(NodeRole.GATEWAY);
            gateways.forEach(gateway -> waitUntilServing(gateway.id()));
            try (ModelPoolClient connected = ModelPoolClient.builder(gateways.stream()
                            .map(gateway -> Address.parseAddress(gateway.grpc()))
                            .toList())
                    .build()) {
                client = connected;
                checkCallsAround(() -> cluster.pauseNode("gateway-0"));
                checkCallsAround(() -> cluster.getProcesses().resumeNode("gateway-0"));
                checkCallsAround(() -> cluster.getProcesses().killNode("gateway-1"));
                cluster.restartNode("gateway-1", false);
                waitUntilServing("gateway-1");
                checkCallsAround(() -> cluster.getProcesses().terminateNode("gateway-2"));
                cluster.getProcesses().waitForExit("gateway-2");
            }
        }
    }

    private void waitUntilServing(String gatewayId) {
        TestCluster.waitUntil(
                "a result from " + gatewayId,
                () -> cluster.sendInference(gatewayId, "receipts", "").statusCode() == 200);
    }

    /** Sends 100 calls/s, so that each gateway has some in hand when {@code fault} strikes. */
    private void checkCallsAround(Runnable fault) throws InterruptedException {
        List<CompletableFuture<InferenceReply>> replies = new ArrayList<>();
        CompletableFuture<Void> injected =
                CompletableFuture.runAsync(fault, CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS));
        for (int index = 0; index < 200 || !injected.isDone(); index++) {
            replies.add(client.inferAsync(InferenceRequest.create(
                    "receipts", List.of(Tensor.createBytes("input", ("call " + index).getBytes(UTF_8))), TIMEOUT)));
            Thread.sleep(10);
        }
        injected.join();
        for (int index = 0; index < replies.size(); index++) {
            String expected = cluster.computeExpectedOutput(digest, "call " + index);
            assertThat(replies.get(index).join())
                    .isInstanceOfSatisfying(
                            InferenceReply.Result.class,
                            result -> assertThat(UTF_8.decode(
                                                    result.outputs().getFirst().getData())
                                            .toString())
                                    .endsWith(expected));
        }
    }
}
