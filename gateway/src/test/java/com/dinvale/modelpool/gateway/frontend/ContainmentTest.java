package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static com.dinvale.modelpool.gateway.frontend.RestProtocolTest.BODY;
import static com.dinvale.modelpool.gateway.frontend.RestProtocolTest.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.gateway.frontend.ReadScheduler.ReadKind;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ContainmentTest {
    private final FrontendFixture fixture = new FrontendFixture();
    private final List<AutoCloseable> clients = new ArrayList<>();

    private RawGrpcClient connectGrpc() throws IOException {
        RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());
        clients.add(client);
        return client;
    }

    private Socket sendRest(String text) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.frontend.getHttpPort());
        clients.add(socket);
        socket.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }

    @AfterEach
    void checkNothingLeaks() throws Exception {
        try (fixture) {
            for (AutoCloseable client : clients) {
                client.close();
            }
            fixture.waitUntilIdle();
        }
    }

    @Test
    void resetAndDisconnectCancelTheCall() throws IOException {
        RawGrpcClient grpc = connectGrpc();
        for (int count = 1; count <= 500; count++) {
            grpc.writeFrame(
                    Http2FrameTypes.RST_STREAM, 0, grpc.sendInference(createRequest("hold", new byte[10])), new byte[] {
                        0, 0, 0, 8
                    });
        }
        fixture.waitUntil("500 cancellations", () -> fixture.cancelCount.get() == 500);
        int heldCount = fixture.heldReplies.size();
        grpc.sendInference(createRequest("hold", new byte[1 << 20]));
        Socket rest = sendRest(formatRequest("hold", BODY, ""));
        fixture.waitUntil("two more calls", () -> fixture.heldReplies.size() == heldCount + 2);
        grpc.close();
        rest.close();
        fixture.waitUntil("502 cancellations", () -> fixture.cancelCount.get() == 502);
    }

    /** Blocks the routing loop until the returned future completes. */
    private CompletableFuture<Void> pauseRoutingLoop() {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        fixture.loop.execute(() -> {
            paused.complete(null);
            resumed.join();
        });
        paused.join();
        return resumed;
    }

    @Test
    void cancelledRequestsCountAsStreamsUntilTheRoutingLoopHasReleasedThem() throws IOException {
        RawGrpcClient grpc = connectGrpc();
        // A large call keeps the connection off the routing loop.
        grpc.callMethod("ModelInfer", createRequest("echo", new byte[1 << 20]));
        byte[] message = RawGrpcClient.frameMessage(
                0, createRequest("hold", new byte[10]).build().toByteArray());
        CompletableFuture<Void> resumed = pauseRoutingLoop();
        try {
            int streamId = grpc.startStream("ModelStreamInfer");
            for (int count = 0; count < 20; count++) {
                grpc.writeData(streamId, message, message.length, false);
            }
            grpc.writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});
            grpc.readResponse(grpc.startStream("NoSuchMethod"));
            fixture.visitConnections(_ -> {});
            assertThat(fixture.state.countOpenCalls()).isZero();
            assertThat(fixture.state.openStreamCount.get()).isGreaterThanOrEqualTo(21);
        } finally {
            resumed.complete(null);
        }
        fixture.waitUntilIdle();
    }

    /** Returns how often a connection is throttled for a refusal that it reads at the end of a long iteration. */
    private long countThrottlesAfter(int criticalCallCount, int refusedCallCount) throws IOException {
        RawGrpcClient grpc = connectGrpc();
        for (int count = 0; count < criticalCallCount; count++) {
            grpc.callMethod("ModelInfer", createRequest("critical", new byte[1]));
        }
        for (int count = 0; count < refusedCallCount; count++) {
            grpc.callMethod("ModelInfer", createRequest("QUOTA_EXCEEDED", new byte[1]));
        }
        AtomicLong throttleCount = new AtomicLong();
        fixture.visitConnections(connection -> {
            long startNanos = System.nanoTime();
            connection.getLoop().readScheduler.recordRead(connection, ReadKind.FLOOD, startNanos);
            connection.setThrottled(false);
            while (System.nanoTime() - startNanos < 2_000_000) {
                Thread.onSpinWait();
            }
            long earlierCount = fixture.state.throttleCount.sum();
            connection.recordCriticalCall(System.nanoTime());
            for (int count = 0; count < 20; count++) {
                connection.recordRefusalRead(true);
            }
            connection.finishRead();
            throttleCount.set(fixture.state.throttleCount.sum() - earlierCount);
        });
        return throttleCount.get();
    }

    @Test
    void aFewCriticalCallsDoNotExemptAFloodFromThrottling() throws IOException {
        assertThat(countThrottlesAfter(2, 100)).isPositive();
    }

    @Test
    void firstCriticalCallEndsTheThrottlingOfItsConnection() throws IOException {
        connectGrpc().callMethod("ModelInfer", createRequest("echo", new byte[1 << 20]));
        AtomicBoolean reading = new AtomicBoolean();
        fixture.visitConnections(connection -> {
            connection.setThrottled(true);
            connection.recordCriticalCall(System.nanoTime());
            reading.set(connection.channel.config().isAutoRead());
        });
        assertThat(reading).isTrue();
    }

    @Test
    void aFewRefusalsDoNotThrottleAConnectionOfCriticalCalls() throws IOException {
        assertThat(countThrottlesAfter(100, 2)).isZero();
    }

    @Test
    void largeRequestsOfOneModelLeaveCapacityForOthers() throws IOException {
        var large = createRequest("hold", new byte[7 << 20]);
        int sentCount = 0;
        for (int connection = 0; connection < 4; connection++) {
            RawGrpcClient flood = connectGrpc();
            for (int count = 0; count < 12; count++) {
                flood.sendInference(large);
                int expectedCount = ++sentCount;
                fixture.waitUntil(
                        "held or refused",
                        () -> fixture.heldReplies.size() + fixture.state.bufferRefusalCount.sum() == expectedCount);
            }
        }
        assertThat(fixture.heldReplies.size()).isBetween(20, 28);
        RawGrpcClient other = connectGrpc();
        assertThat(other.callMethod("ModelInfer", large).trailers())
                .containsEntry("modelpool-reason", "NO_CAPACITY")
                .containsEntry("modelpool-fallback", "manual-review")
                .doesNotContainKey("modelpool-degraded");
        fixture.degraded = true;
        assertThat(other.callMethod("ModelInfer", large).trailers()).containsEntry("modelpool-degraded", "1");
        assertThat(other.callMethod("ModelInfer", large.setModelName("echo")).trailers())
                .containsEntry("grpc-status", "0");
        int heldCount = fixture.heldReplies.size();
        other.sendInference(createRequest("hold", new byte[2048]));
        fixture.waitUntil("a small request for the flooded model", () -> fixture.heldReplies.size() == heldCount + 1);
    }

    @Test
    void slowSendersHoldFewTokensAndOnlyWhatTheySent() throws IOException {
        for (int count = 0; count < 50; count++) {
            sendRest("POST /v2/models/echo/infer HTTP/1.1\r\nContent-Length: 60000000\r\n\r\n{");
        }
        fixture.waitUntil("50 uploads", () -> fixture.state.countOpenCalls() == 50);
        fixture.waitUntil("four early admissions", () -> fixture.admissionCount.get() == 4);
        assertThat(fixture.loop.callAndWait(fixture.state.budget::getReservedBytes))
                .isLessThan(4 << 20);
        assertThat(fixture.postJson("echo", RestProtocolTest.createBody("x".repeat(8 << 20)))
                        .statusCode())
                .isEqualTo(200);
        assertThat(fixture.admissionCount).hasValue(5);
    }

    @Test
    void stalledUploadsLoseTheirBuffersWhenOthersNeedThem() throws IOException {
        for (int count = 0; count < 4; count++) {
            sendRest("POST /v2/models/echo/infer HTTP/1.1\r\nContent-Length: " + (47 << 20) + "\r\n\r\n")
                    .getOutputStream()
                    .write(new byte[1 << 20]);
        }
        fixture.waitUntil("four stalled uploads", () -> fixture.state.budget.getReservedBytes() >= 4 * (47 << 20));
        fixture.state.tuning = FrontendTuning.DEFAULT;
        String body = RestProtocolTest.createBody("x".repeat(8 << 20));
        long startNanos = System.nanoTime();
        while (fixture.postJson("echo", body).statusCode() != 200) {
            assertThat(System.nanoTime() - startNanos).isLessThan(FrontendFixture.TIMEOUT.toNanos());
        }
        assertThat(fixture.loop.callAndWait(() -> fixture.state.slowClientCount.sum()))
                .isPositive();
    }

    @Test
    void someOfManyInterleavedUploadsSucceed() throws IOException {
        RawGrpcClient client = connectGrpc();
        byte[] body = RawGrpcClient.frameMessage(
                0, createRequest("echo", new byte[4 << 20]).build().toByteArray());
        List<Integer> streamIds = new ArrayList<>();
        for (int count = 0; count < 60; count++) {
            streamIds.add(client.startStream("ModelInfer"));
            client.writeData(streamIds.getLast(), Arrays.copyOf(body, 128 << 10), 16384, false);
        }
        fixture.waitUntil(
                "an early refusal of all that do not fit", () -> fixture.state.bufferRefusalCount.sum() >= 60 - 96 / 4);
        assertThat(client.readResponse(streamIds.getLast()).trailers())
                .containsEntry("modelpool-reason", "NO_CAPACITY");
        client.writeData(streamIds.getFirst(), Arrays.copyOfRange(body, 128 << 10, body.length), 16384, true);
        assertThat(client.readResponse(streamIds.getFirst()).trailers()).containsEntry("grpc-status", "0");
    }

    @Test
    void clientThatNeverReadsHoldsABoundedShare() throws IOException {
        RawGrpcClient neverReads = connectGrpc();
        for (int count = 0; count < 80; count++) {
            neverReads.sendInference(createRequest("expand", new byte[1]));
        }
        fixture.waitUntil("80 admissions", () -> fixture.admissionCount.get() == 80);
        assertThat(connectGrpc()
                        .callMethod("ModelInfer", createRequest("expand", new byte[1]))
                        .trailers())
                .containsEntry("grpc-status", "0");
        assertThat(fixture.loop.callAndWait(fixture.state.budget::getReservedBytes))
                .isLessThan(100 << 20);
    }

    @Test
    void pipelinedRequestsWaitWhileRepliesAreNotRead() throws IOException {
        sendRest(formatRequest("expand", "{\"parameters\":{\"binary_data_output\":true}," + BODY.substring(1), "")
                .repeat(100));
        fixture.waitUntil("the first admission", () -> fixture.admissionCount.get() > 0);
        for (int count = 0; count < 100; count++) {
            assertThat(fixture.postJson("echo", BODY).statusCode()).isEqualTo(200);
        }
        assertThat(fixture.admissionCount.get()).isLessThan(100 + 20);
    }

    @Test
    void throttledConnectionsAllGetEveryReply() throws Exception {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<java.util.concurrent.Future<Long>> refusalCounts = new ArrayList<>();
            for (int connection = 0; connection < 16; connection++) {
                RawGrpcClient flood = connectGrpc();
                refusalCounts.add(threads.submit(() -> {
                    List<Integer> streamIds = new ArrayList<>();
                    for (int count = 0; count < 1000; count++) {
                        streamIds.add(flood.sendInference(createRequest("QUOTA_EXCEEDED", new byte[2048])));
                    }
                    long refusalCount = 0;
                    for (int streamId : streamIds) {
                        refusalCount += flood.readResponse(streamId)
                                        .trailers()
                                        .get("grpc-status")
                                        .equals("8")
                                ? 1
                                : 0;
                    }
                    return refusalCount;
                }));
            }
            assertThat(fixture.postJson("echo", BODY).statusCode()).isEqualTo(200);
            for (var refusalCount : refusalCounts) {
                assertThat(refusalCount.get()).isEqualTo(1000);
            }
        }
    }

    @Test
    void drainWaitsForCallsInProgress() throws Exception {
        RawGrpcClient grpc = connectGrpc();
        int streamId = grpc.sendInference(createRequest("hold", new byte[10]));
        Socket rest = sendRest(formatRequest("hold", BODY, ""));
        fixture.waitUntil("two calls", () -> fixture.heldReplies.size() == 2);
        CompletableFuture<Void> admissionStopped = new CompletableFuture<>();
        CompletableFuture<Boolean> drained = CompletableFuture.supplyAsync(
                () -> fixture.frontend.drain(FrontendFixture.TIMEOUT, () -> admissionStopped.complete(null)));
        admissionStopped.join();
        assertThat(grpc.callMethod("ModelInfer", createRequest("DRAINING", new byte[10]))
                        .trailers())
                .containsEntry("grpc-status", "14");
        assertThat(grpc.goAwayReceived).isTrue();
        assertThat(drained).isNotDone();

        fixture.releaseHeldCalls();
        assertThat(grpc.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
        assertThat(new String(rest.getInputStream().readAllBytes(), UTF_8))
                .startsWith("HTTP/1.1 200")
                .contains("Connection: close");
        assertThat(drained).succeedsWithin(FrontendFixture.TIMEOUT).isEqualTo(true);
    }

    @Test
    void drainTimeoutGivesEveryOpenCallAReply() throws IOException {
        RawGrpcClient grpc = connectGrpc();
        int streamId = grpc.sendInference(createRequest("hold", new byte[10]));
        Socket held = sendRest(formatRequest("hold", BODY, ""));
        Socket uploading = sendRest("POST /v2/models/echo/infer HTTP/1.1\r\nContent-Length: 100\r\n\r\n{");
        fixture.waitUntil("three calls", () -> fixture.heldReplies.size() == 2 && fixture.state.countOpenCalls() == 3);

        assertThat(fixture.frontend.drain(Duration.ZERO, () -> {})).isFalse();

        assertThat(grpc.readResponse(streamId).trailers())
                .containsEntry("modelpool-reason", "DEADLINE")
                .containsEntry("modelpool-fallback", "manual-review");
        assertThat(new String(held.getInputStream().readAllBytes(), UTF_8)).startsWith("HTTP/1.1 504");
        assertThat(new String(uploading.getInputStream().readAllBytes(), UTF_8)).contains("503", "DRAINING");
        assertThatThrownBy(() -> sendRest("")).isInstanceOf(java.net.ConnectException.class);
    }
}
