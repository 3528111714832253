package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.gateway.backend.CallLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.http.Http1ServerConnection;
import com.google.protobuf.ByteString;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which event loop serves a connection, and for how long the connection lasts. */
class ConnectionPlacementTest {
    private static final byte[] SMALL = new byte[100];
    private static final byte[] LARGE = new byte[200_000];

    private final FrontendFixture fixture = new FrontendFixture();
    private final RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());

    ConnectionPlacementTest() throws IOException {}

    @AfterEach
    void checkNothingLeaks() throws IOException {
        try (fixture) {
            client.close();
            fixture.waitUntilIdle();
            fixture.waitUntil("no connection", fixture.state.connections::isEmpty);
        }
    }

    private void sendRequests(String model, byte[] element, int requestCount) throws IOException {
        for (int count = 0; count < requestCount; count++) {
            assertThat(client.callMethod("ModelInfer", createRequest(model, element))
                            .trailers())
                    .containsEntry("grpc-status", model.equals("QUOTA_EXCEEDED") ? "8" : "0");
        }
    }

    private void waitForLoop(List<NodeLoop> expectedLoops) {
        fixture.waitUntil(
                "the connection's move",
                () -> expectedLoops.contains(
                        fixture.state.connections.iterator().next().getLoop().loop));
    }

    @Test
    void largeBodyIsAcknowledgedWithoutDelay() {
        fixture.postJson("echo", RestProtocolTest.BODY);
        var restChannel = fixture.state.connections.stream()
                .map(connection -> connection.channel)
                .filter(channel -> channel.pipeline().get(Http1ServerConnection.class) != null)
                .findAny()
                .orElseThrow();
        var config = restChannel.config();
        config.setOption(EpollChannelOption.TCP_QUICKACK, false);
        CompletableFuture<Boolean> quickAck = new CompletableFuture<>();
        // A listener runs before the reply is written, which would make the kernel delay its ACKs again.
        fixture.frontend.setCallListeners(
                List.of(_ -> quickAck.complete(config.getOption(EpollChannelOption.TCP_QUICKACK))));
        fixture.postJson("echo", " ".repeat(40_000) + RestProtocolTest.BODY);
        restChannel.close();
        assertThat(quickAck).isCompletedWithValue(true);
    }

    @Test
    void servesTheConnectionsOf300Proxies() throws IOException {
        List<RawGrpcClient> clients = new ArrayList<>();
        try {
            while (clients.size() < 300 * 8) {
                clients.add(new RawGrpcClient(fixture.frontend.getGrpcPort()));
                assertThat(clients.getLast()
                                .callMethod("ModelInfer", createRequest("echo", SMALL))
                                .trailers())
                        .containsEntry("grpc-status", "0");
            }
            assertThat(fixture.state.connections.size()).isGreaterThan(clients.size());
        } finally {
            for (RawGrpcClient opened : clients) {
                opened.close();
            }
        }
    }

    @Test
    void connectionFollowsItsTraffic() throws IOException {
        sendRequests("echo", SMALL, 1);
        waitForLoop(List.of(fixture.loop));
        sendRequests("critical", LARGE, 1);
        waitForLoop(fixture.ioLoops.getCriticalLoops());
        sendRequests("echo", LARGE, 2);
        waitForLoop(fixture.ioLoops.getBulkLoops());
        sendRequests("echo", SMALL, 200);
        waitForLoop(List.of(fixture.loop));
        sendRequests("QUOTA_EXCEEDED", LARGE, 1);
        waitForLoop(fixture.ioLoops.getBulkLoops());
    }

    @Test
    void smallCallsLeaveTheRoutingLoopOnlyWhileItIsSaturated() throws IOException {
        sendRequests("echo", SMALL, 2);
        waitForLoop(List.of(fixture.loop));
        CallLoops callLoops = fixture.state.callLoops;
        Scheduler.Timer saturation = fixture.loop.callAndWait(
                () -> fixture.loop.scheduleRepeating(1_000_000, () -> callLoops.recordUtilization(1.5, 0)));
        List<NodeLoop> bulkLoops = List.of(callLoops.selectLoop(false), callLoops.selectLoop(false));
        waitForLoop(bulkLoops);
        sendRequests("echo", SMALL, 10);
        sendRequests("QUOTA_EXCEEDED", SMALL, 10);

        sendRequests("critical", SMALL, 1);
        waitForLoop(List.of(callLoops.selectLoop(true), callLoops.selectLoop(true)));
        sendRequests("critical", SMALL, 1);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        bulkLoops.forEach(loop -> loop.execute(resumed::join));
        try {
            sendRequests("critical", SMALL, 10);
        } finally {
            resumed.complete(null);
        }

        fixture.loop.execute(saturation::cancel);
        waitForLoop(List.of(fixture.loop));
    }

    @Test
    void busyConnectionReachesTheRoutingLoopWithoutASweep() throws IOException {
        fixture.waitUntil("the accepted connection", () -> !fixture.state.connections.isEmpty());
        ClientConnection connection = fixture.state.connections.iterator().next();
        connection.execute(() -> connection.getLoop().connections.remove(connection));
        sendRequests("echo", SMALL, 3);
        waitForLoop(List.of(fixture.loop));
    }

    @Test
    void smallRefusalsLeaveTheConnectionOnTheRoutingLoop() throws IOException {
        sendRequests("echo", SMALL, 1);
        waitForLoop(List.of(fixture.loop));
        sendRequests("QUOTA_EXCEEDED", SMALL, 100);
        assertThat(fixture.state.connections.iterator().next().getLoop().loop).isSameAs(fixture.loop);
    }

    @Test
    void criticalCallsAreServedWhileTheBulkLoopsAreBlocked() throws IOException {
        sendRequests("critical", LARGE, 1);
        waitForLoop(fixture.ioLoops.getCriticalLoops());
        // The round trip ends the move.
        sendRequests("critical", LARGE, 1);
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        fixture.ioLoops.getBulkLoops().forEach(loop -> loop.execute(resumed::join));
        try {
            sendRequests("critical", LARGE, 10);
        } finally {
            resumed.complete(null);
        }
    }

    @Test
    void everyReplyBelongsToItsRequestWhileConnectionsMoveAndClose() throws IOException {
        Random random = new Random(3);
        for (int round = 0; round < 150; round++) {
            String model = round % 2 == 0 ? "critical" : "echo";
            Map<Integer, ByteString> expected = new HashMap<>();
            for (int count = 0; count < 8; count++) {
                byte[] element = new byte[random.nextBoolean() ? 100 : 33_000 + random.nextInt(100_000)];
                random.nextBytes(element);
                var request = createRequest(round % 20 < 17 ? "critical" : "echo", element);
                expected.put(client.sendInference(request), request.getRawInputContents(0));
            }
            try (RawGrpcClient closing = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
                closing.sendInference(createRequest(model, new byte[33_000]));
            }
            String text = Integer.toString(round).repeat(40_000);
            assertThat(fixture.postJson(model, RestProtocolTest.createBody(text))
                            .body()
                            .contains(text))
                    .isTrue();
            for (var entry : expected.entrySet()) {
                assertThat(ModelInferResponse.parseFrom(
                                        client.readResponse(entry.getKey()).getMessage())
                                .getRawOutputContents(0))
                        .isEqualTo(entry.getValue());
            }
        }
        fixture.frontend.close();
    }

    @Test
    void rebalancingAsksConnectedClientsToReconnect() throws IOException {
        try (FrontendFixture balanced = new FrontendFixture(KeyMode.OPTIONAL, Security.LOOPBACK, Duration.ofHours(1));
                RawGrpcClient grpc = new RawGrpcClient(balanced.frontend.getGrpcPort())) {
            grpc.callMethod("ModelInfer", createRequest("echo", SMALL));
            assertThat(grpc.goAwayReceived).isFalse();
            balanced.frontend.rebalanceConnections();
            while (!grpc.goAwayReceived) {
                grpc.readFrame();
            }
        }
    }

    @Test
    void oldConnectionIsAskedToReconnectAndFailsNoCall() throws IOException {
        try (FrontendFixture aging = new FrontendFixture(KeyMode.OPTIONAL, Security.LOOPBACK, Duration.ofMillis(1));
                RawGrpcClient grpc = new RawGrpcClient(aging.frontend.getGrpcPort())) {
            int heldId = grpc.sendInference(createRequest("hold", SMALL));
            while (!grpc.goAwayReceived) {
                grpc.readFrame();
            }
            assertThat(grpc.callMethod("ModelInfer", createRequest("echo", SMALL))
                            .trailers())
                    .containsEntry("grpc-status", "0");
            aging.releaseHeldCalls();
            assertThat(grpc.readResponse(heldId).trailers()).containsEntry("grpc-status", "0");

            long startNanos = System.nanoTime();
            while (aging.postJson("echo", RestProtocolTest.BODY)
                    .headers()
                    .firstValue("connection")
                    .isEmpty()) {
                assertThat(System.nanoTime() - startNanos).isLessThan(FrontendFixture.TIMEOUT.toNanos());
            }
        }
    }
}
