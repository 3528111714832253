package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.frameMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.health.HealthProto;
import com.dinvale.modelpool.api.proto.inference.InferenceProto;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataRequest;
import com.dinvale.modelpool.transport.Security;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one caller can make a gateway hold, on every route, and which of its waits a timeout may end. */
class CallerLimitsTest {
    private static final String[] FLOODING_KEY = {"authorization", "Bearer flooding"};
    private static final String[] OTHER_KEY = {"authorization", "Bearer other"};
    private static final byte[] CANCEL = {0, 0, 0, 8};

    /** Beyond the transfer timeout, and within the idle timeout. */
    private static final Duration LONG_WAIT = Duration.ofMinutes(2);

    private final FrontendFixture fixture = new FrontendFixture(KeyMode.REQUIRED, Security.LOOPBACK, Duration.ZERO);
    private final RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());

    /** Undo what a test has taken of the limits in a caller's place. */
    private final List<Runnable> releases = new ArrayList<>();

    CallerLimitsTest() throws IOException {
        fixture.setClientKeys(createKey("flooding"), createKey("other"));
    }

    private static ClientKey createKey(String name) {
        return ClientKey.newBuilder()
                .setName(name)
                .setKeySha256(ByteString.copyFrom(Digests.createSha256().digest(name.getBytes(UTF_8))))
                .addModels("*")
                .build();
    }

    @AfterEach
    void checkNothingLeaks() throws IOException {
        try (fixture) {
            client.close();
            releases.forEach(Runnable::run);
            fixture.waitUntilIdle();
        }
    }

    private void takeWholeShare(KeyPermits permits, String keyName) {
        for (var share = permits.tryAcquire(keyName, 0); share != null; share = permits.tryAcquire(keyName, 0)) {
            releases.add(share::releasePermit);
        }
    }

    private void takeWholeBuffer(String modelName) {
        BufferBudget budget = fixture.state.budget;
        BufferBudget.Usage usage = fixture.state.getAccount(fixture.getPolicy().findModel(modelName)).usage;
        while (true) {
            var connection = new BufferBudget.ConnectionUsage();
            if (!budget.tryReserve(usage, connection, 2048, false)) {
                return;
            }
            releases.add(() -> budget.release(usage, connection, 2048));
        }
    }

    private static List<String> listPaths() {
        Stream<String> grpcPaths = Stream.of(InferenceProto.getDescriptor(), HealthProto.getDescriptor())
                .flatMap(file -> file.getServices().stream())
                .flatMap(service -> service.getMethods().stream()
                        .map(method -> "/" + service.getFullName() + "/" + method.getName()));
        return Stream.concat(
                        grpcPaths,
                        Stream.of(
                                GrpcMethod.SERVICE_PATH + "RepositoryModelLoad",
                                "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo",
                                "/v2",
                                "/v2/health/ready",
                                "/v2/gateways",
                                "/v2/repository/index",
                                "/v2/models/stats",
                                "/v2/models/hold",
                                "/v2/models/hold/config",
                                "/v2/models/hold/ready",
                                "/v2/models/hold/stats",
                                "/v2/models/hold/infer"))
                .toList();
    }

    private Map<String, String> callPath(String path, String model, String[] key) throws IOException {
        boolean rest = path.startsWith("/v2");
        byte[] body = rest
                ? RestProtocolTest.BODY.getBytes(UTF_8)
                : frameMessage(
                        0,
                        path.endsWith("Infer")
                                ? createRequest(model, new byte[1]).build().toByteArray()
                                : new byte[0]);
        int streamId = client.sendBody(
                path.replace("hold", model),
                body,
                key[0],
                key[1],
                "content-length",
                Integer.toString(body.length),
                ":method",
                rest && !path.endsWith("/infer") ? "GET" : "POST");
        return client.readResponse(streamId).trailers();
    }

    /** A new method of a service fails this test until it takes part in a limit. */
    @Test
    void everyRouteRefusesACallerBeyondItsShareAndServesAnother() throws IOException {
        assertThat(listPaths()).map(GrpcMethod::findByPath).contains(GrpcMethod.values());
        for (MetadataLimit.Kind kind : MetadataLimit.Kind.values()) {
            takeWholeShare(
                    fixture.state.getMetadataLimit(kind).permits(),
                    kind == MetadataLimit.Kind.HEALTH ? "" : "flooding");
        }
        takeWholeShare(fixture.state.streamPermits, "flooding");
        takeWholeBuffer("hold");
        assertThat(callPath("/v2/health/ready", "", FLOODING_KEY)).containsEntry(":status", "200");
        for (int count = 0; count < MetadataCall.GUARANTEED_CALLS; count++) {
            client.sendBody("/grpc.health.v1.Health/Watch", frameMessage(0, new byte[0]));
        }

        for (String path : listPaths()) {
            assertThat(callPath(path, "hold", FLOODING_KEY))
                    .as(path)
                    .containsEntry(Outcome.REASON_HEADER, "NO_CAPACITY");
            if (!path.matches("(?i).*(health|gateways|ServerLive|ServerReady).*")) {
                assertThat(callPath(path, "echo", OTHER_KEY))
                        .as(path)
                        .doesNotContainEntry(Outcome.REASON_HEADER, "NO_CAPACITY");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "ModelStreamInfer, 0, true, UNAUTHENTICATED",
        "ModelStreamInfer, 0, false, POLICY_STALE",
        "ModelInfer, 10000, true, UNAUTHENTICATED"
    })
    void callWithoutAValidKeyEndsBeforeItsFirstMessage(
            String method, int otherStreamCount, boolean leaseValid, String expectedReason) throws IOException {
        fixture.leaseValid = leaseValid;
        fixture.state.openStreamCount.addAndGet(otherStreamCount);
        releases.add(() -> fixture.state.openStreamCount.addAndGet(-otherStreamCount));
        int streamId = client.startStream(method, "authorization", "Bearer wrong");
        assertThat(client.readResponse(streamId).trailers()).containsEntry(Outcome.REASON_HEADER, expectedReason);
    }

    @Test
    void idleStreamEndsOnlyWhenItsKeyNeedsAnother() throws IOException {
        int streamId = client.startStream("ModelStreamInfer", FLOODING_KEY);
        client.readData(streamId, 0);
        fixture.sweepAfter(Duration.ZERO);
        fixture.sweepAfter(LONG_WAIT);
        client.writeData(
                streamId,
                frameMessage(0, createRequest("echo", new byte[1]).build().toByteArray()),
                16384,
                false);
        client.readData(streamId, 1);
        fixture.waitUntil("the end of the request", () -> fixture.state.countOpenCalls() == 0);

        takeWholeShare(fixture.state.streamPermits, "flooding");
        assertThat(fixture.state.streamPermits.tryAcquire("flooding", System.nanoTime() + 10 * LONG_WAIT.toNanos()))
                .isNull();
        fixture.sweepAfter(Duration.ZERO);
        fixture.sweepAfter(LONG_WAIT);

        assertThat(client.readResponse(streamId).trailers()).containsEntry(Outcome.REASON_HEADER, "NO_CAPACITY");
    }

    private int startGrpcMetadataCall() throws IOException {
        return client.sendBody(
                "ModelMetadata",
                frameMessage(
                        0,
                        ModelMetadataRequest.newBuilder()
                                .setName("echo")
                                .build()
                                .toByteArray()),
                OTHER_KEY);
    }

    private int startRestMetadataCall() throws IOException {
        return client.sendBody("/v2/models/echo", new byte[0], ":method", "GET", OTHER_KEY[0], OTHER_KEY[1]);
    }

    private Socket startHttp1MetadataCall() throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.frontend.getHttpPort());
        socket.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
        socket.getOutputStream()
                .write("GET /v2/models/echo HTTP/1.1\r\nAuthorization: Bearer other\r\n\r\n".getBytes(UTF_8));
        return socket;
    }

    @Test
    void cancelledCallsStopWaitingForASignature() throws IOException {
        fixture.holdsSignatureWaits = true;
        List<Integer> streamIds = List.of(
                startGrpcMetadataCall(),
                startRestMetadataCall(),
                client.sendBody(
                        "/v2/models/echo/infer",
                        new byte[4],
                        OTHER_KEY[0],
                        OTHER_KEY[1],
                        "inference-header-content-length",
                        "0"));
        try (Socket _ = startHttp1MetadataCall()) {
            fixture.waitUntil("four waits", () -> fixture.signatureWaits.size() == 4);
        }
        for (int streamId : streamIds) {
            client.writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, CANCEL);
        }
        fixture.waitUntil("no wait", fixture.signatureWaits::isEmpty);
    }

    @Test
    void waitForALoadOutlastsTheTransferTimeout() throws IOException {
        fixture.holdsSignatureWaits = true;
        int grpcId = startGrpcMetadataCall();
        int restId = startRestMetadataCall();
        try (Socket socket = startHttp1MetadataCall()) {
            fixture.waitUntil("three waits", () -> fixture.signatureWaits.size() == 3);
            fixture.sweepAfter(Duration.ZERO);
            fixture.sweepAfter(LONG_WAIT);
            fixture.signatureWaits.forEach(fixture.loop::execute);

            assertThat(client.readResponse(grpcId).trailers()).containsEntry("grpc-status", "0");
            assertThat(client.readResponse(restId).trailers()).containsEntry(":status", "200");
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 200");
        }
    }

    @Test
    void throttledConnectionIsNotIdle() throws IOException {
        callPath("/v2/health/live", "", OTHER_KEY);
        fixture.waitUntilIdle();
        fixture.visitConnections(connection -> connection.setThrottled(true));
        int streamId = startGrpcMetadataCall();

        fixture.sweepAfter(Duration.ZERO);
        fixture.sweepAfter(Duration.ofHours(1));
        fixture.visitConnections(connection -> connection.setThrottled(false));

        assertThat(client.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
    }

    @Test
    void connectionWithAnUnreadRequestIsNotIdle() throws IOException {
        callPath("/v2/health/live", "", OTHER_KEY);
        fixture.waitUntilIdle();

        fixture.visitConnections(connection -> {
            connection.sweep(System.nanoTime());
            assertThatCode(this::startGrpcMetadataCall).doesNotThrowAnyException();

            connection.sweep(System.nanoTime() + Duration.ofHours(1).toNanos());
        });

        assertThat(client.readResponse(/* streamId= */ 3).trailers()).containsEntry("grpc-status", "0");
    }

    @Test
    void pipelinedRequestWaitsWhileItsConnectionIsThrottled() throws IOException {
        String request =
                RestProtocolTest.formatRequest("hold", RestProtocolTest.BODY, "Authorization: Bearer other\r\n");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.frontend.getHttpPort())) {
            socket.getOutputStream().write(request.repeat(2).getBytes(UTF_8));
            fixture.waitUntil("the first request", () -> fixture.heldReplies.size() == 1);
            fixture.visitConnections(connection -> connection.setThrottled(true));
            fixture.releaseHeldCalls();
            assertThat(socket.getInputStream().read()).isPositive();
            fixture.visitConnections(_ -> {});
            fixture.visitConnections(
                    connection -> assertThat(connection.openCallCount).hasValue(0));

            fixture.visitConnections(connection -> connection.setThrottled(false));
            fixture.waitUntil("the second request", () -> fixture.admissionCount.get() == 2);
        }
    }

    @Test
    void largeListingIsServedOnHttp2() throws IOException {
        fixture.addModels(190);
        RawGrpcClient.Response response = client.readResponse(
                client.sendBody("/v2/models/stats", new byte[0], ":method", "GET", OTHER_KEY[0], OTHER_KEY[1]));
        assertThat(response.trailers()).containsEntry(":status", "200");
        assertThat(response.data().size()).isGreaterThan(BufferBudget.MAX_SMALL_CALL_BYTES);
    }

    @Test
    void queriesOfConnectionsTakeTurnsAndYieldTheRoutingLoop() throws IOException {
        try (RawGrpcClient _ = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            fixture.waitUntil("two connections", () -> fixture.state.connections.size() == 2);
            List<ClientConnection> connections = List.copyOf(fixture.state.connections);
            QueryQueue queue = new QueryQueue(fixture.loop);
            List<String> events = new ArrayList<>();
            fixture.loop.execute(() -> {
                for (int index : new int[] {0, 0, 0, 1}) {
                    queue.submitQuery(
                            connections.get(index),
                            QueryQueue.Source.fromSupplier(() -> {
                                for (long startNanos = System.nanoTime();
                                        System.nanoTime() - startNanos < 1_000_000; ) {
                                    Thread.onSpinWait();
                                }
                                fixture.loop.execute(() -> events.add("task"));
                                return events.add("query" + index);
                            }),
                            (_, _) -> {},
                            _ -> {});
                }
            });
            fixture.waitUntil("all events", () -> events.size() == 8);
            assertThat(String.join(" ", events)).isEqualTo("query0 task query1 task query0 task query0 task");
        }
    }

    @Test
    void errorInACodecTaskLeavesTheModelItsThreads() {
        try (CodecThreads threads = new CodecThreads(1)) {
            CodecThreads.TaskQueue queue = new CodecThreads.TaskQueue();
            CompletableFuture<Boolean> finished = new CompletableFuture<>();
            threads.trySubmit(queue, false, () -> {
                throw new StackOverflowError("expected by the test");
            });
            threads.trySubmit(queue, false, () -> finished.complete(true));
            assertThat(finished).succeedsWithin(FrontendFixture.TIMEOUT);
        }
    }

    private static byte[] repeatRequest(String model, int count) {
        byte[] message =
                frameMessage(0, createRequest(model, new byte[1]).build().toByteArray());
        ByteBuffer body = ByteBuffer.allocate(count * message.length);
        while (body.hasRemaining()) {
            body.put(message);
        }
        return body.array();
    }

    @Test
    void laterResultsOfAStreamLeaveABufferForItsFirst() throws IOException {
        fixture.holdsEveryModel = true;
        int streamId = client.sendBody("ModelStreamInfer", repeatRequest("expand", 26), OTHER_KEY);
        fixture.waitUntil("26 held requests", () -> fixture.heldReplies.size() == 26);
        Runnable firstReply = fixture.heldReplies.remove();
        fixture.releaseHeldCalls();
        fixture.waitUntil("the connection's 96 MiB", () -> fixture.sentResultCount.get() == 23);

        fixture.loop.execute(firstReply);

        RawGrpcClient.Response response = client.readResponse(streamId);
        assertThat(response.trailers()).containsEntry("grpc-status", "0");
        assertThat(response.data().size()).isGreaterThan(26 * (4 << 20));
    }

    @Test
    void refusalsThatWaitInAStreamKeepNoCall() throws IOException {
        int streamId = client.startStream("ModelStreamInfer", OTHER_KEY);
        client.writeData(streamId, repeatRequest("hold", 1), 16384, false);
        client.writeData(streamId, repeatRequest("QUOTA_EXCEEDED", 100), 16384, true);
        fixture.waitUntil(
                "101 pending requests with one call",
                () -> fixture.state.openStreamCount.get() == 102
                        && fixture.state.countOpenCalls() == 1
                        && fixture.heldReplies.size() == 1);
        fixture.releaseHeldCalls();
        assertThat(client.readResponse(streamId).data().toString(UTF_8).split("QUOTA_EXCEEDED", -1))
                .hasSize(101);
    }

    @Test
    void streamsReaderGetsTimeForWhatItHasRead() throws IOException {
        Duration period = LONG_WAIT;
        fixture.state.tuning =
                new FrontendTuning(1, period.multipliedBy(100).toNanos(), Long.MAX_VALUE, period.toNanos(), 0, 0);
        fixture.state.getAccount(fixture.getPolicy().findModel("expand")).exhaustedNanos =
                System.nanoTime() + period.multipliedBy(100).toNanos();
        try (RawGrpcClient reader = new RawGrpcClient(fixture.frontend.getGrpcPort(), 2 << 20, 1 << 30)) {
            int streamId = reader.sendBody("ModelStreamInfer", repeatRequest("expand", 1), OTHER_KEY);
            reader.readData(streamId, 2 << 20);
            fixture.sweepAfter(Duration.ZERO);
            fixture.sweepAfter(period.multipliedBy(3));
            reader.incrementWindow(streamId, 4 << 20);
            assertThat(reader.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
        }
    }
}
