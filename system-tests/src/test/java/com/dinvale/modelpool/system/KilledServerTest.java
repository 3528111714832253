package com.dinvale.modelpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.testing.ExpectedFailure;
import com.dinvale.modelpool.transport.Security;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A plain HTTP client whose gateway or proxy is killed during a request. */
class KilledServerTest {
    private static final String BODY =
            "{\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"a\"]}]}";

    @TempDir
    Path directory;

    private static void checkReplyAfterKill(String address, BooleanSupplier hasArrived, Runnable killServer) {
        try (HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()) {
            var reply = client.sendAsync(
                    HttpRequest.newBuilder(URI.create("http://" + address + "/v2/models/hold/infer"))
                            .POST(HttpRequest.BodyPublishers.ofString(BODY))
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
            TestCluster.waitUntil("the request", hasArrived);
            killServer.run();
            assertThat(reply.handle((response, error) -> response != null).join())
                    .as("the client has a terminal reply")
                    .isTrue();
        }
    }

    @Test
    @ExpectedFailure(journal = "no-reply-from-dead-process.md", message = "the client has a terminal reply")
    void clientOfAKilledGatewayGetsAReply() {
        try (TestCluster cluster = new TestCluster(directory, ClusterSpec.createSmall(1, 1, 1))) {
            cluster.applyPool("models: [{name: hold, deadline: 600s, approved_digests: ['"
                    + cluster.pushModel("hold", 20_000, 0) + "'], quota: {rate: 100}, reserve: {replicas: 1}}]");
            TestCluster.waitUntil(
                    "the model",
                    () -> Stream.of("/v2/health/ready", "/v2/models/hold/ready")
                            .allMatch(path -> cluster.sendHttp(cluster.createRequest("gateway-0", path))
                                            .statusCode()
                                    == 200));
            checkReplyAfterKill(
                    cluster.getProcesses().getNode("gateway-0").http(),
                    () -> cluster.readMetric("gateway-0", "modelpool_gateway_active_requests") > 0,
                    () -> cluster.getProcesses().killNode("gateway-0"));
        }
    }

    @Test
    @ExpectedFailure(journal = "no-reply-from-dead-process.md", message = "the client has a terminal reply")
    void clientOfAKilledProxyGetsAReply() throws IOException {
        try (InProcessGateway gateway = new InProcessGateway(Security.LOOPBACK)) {
            TestProxy proxy = TestProxy.start(
                    directory.resolve("proxy.log"), "--gateway-addresses=127.0.0.1:" + gateway.frontend.getGrpcPort());
            try {
                checkReplyAfterKill(
                        proxy.httpAddress(), () -> gateway.heldCount.get() > 0, proxy.process()::destroyForcibly);
            } finally {
                proxy.process().destroyForcibly();
            }
        }
    }
}
