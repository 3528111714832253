package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.transport.http.Http2ServerConnection;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What happens between a result's arrival from its worker and its last byte. */
class ReplyDeliveryTest {
    @AutoClose
    private final FrontendFixture fixture = new FrontendFixture();

    /** Occupies every bulk codec thread until the returned future completes. */
    private CompletableFuture<Void> blockCodecThreads() {
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        fixture.ioLoops
                .getBulkLoops()
                .forEach(_ -> fixture.state.codecThreads.trySubmit(new CodecThreads.TaskQueue(), false, resumed::join));
        return resumed;
    }

    /** Applies the timeouts as if {@code delay} had passed, with the buffers of model "expand" exhausted. */
    private void sweepAfter(Duration delay) {
        long nowNanos = System.nanoTime() + delay.toNanos();
        fixture.state.getAccount(fixture.getPolicy().findModel("expand")).exhaustedNanos = nowNanos;
        fixture.state.connections.forEach(
                connection -> CompletableFuture.runAsync(() -> connection.sweep(nowNanos), connection)
                        .join());
    }

    @Test
    void resultThatWaitsForItsEncodingEndsAtTheDeadline() throws IOException {
        CompletableFuture<Void> resumed = blockCodecThreads();
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            assertThat(client.callMethod("ModelInfer", createRequest("expand", new byte[1]), "grpc-timeout", "100m")
                            .trailers())
                    .containsEntry("modelpool-reason", "DEADLINE");
        } finally {
            resumed.complete(null);
        }
        fixture.waitUntilIdle();
    }

    @Test
    void readerGetsTimeForEachPartThatItHasRead() throws IOException {
        FrontendTuning tuning = fixture.state.tuning;
        fixture.state.tuning = new FrontendTuning(
                tuning.sweepPeriodNanos(),
                30 * tuning.shortageTimeoutNanos(),
                tuning.idleTimeoutNanos(),
                tuning.shortageTimeoutNanos(),
                tuning.drainGraceNanos(),
                0);
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort(), 2 << 20, 1 << 30)) {
            int streamId = client.sendInference(createRequest("expand", new byte[1]));
            client.readData(streamId, 2 << 20);
            sweepAfter(Duration.ZERO);
            sweepAfter(Duration.ofNanos(fixture.state.tuning.shortageTimeoutNanos()));
            assertThat(fixture.state.slowClientCount.sum()).isZero();
            client.incrementWindow(streamId, 4 << 20);
            assertThat(client.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
        }
    }

    @Test
    void unreadRepliesDoNotEndTheOtherCallsOfTheirConnection() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            int heldId = client.sendInference(createRequest("hold", new byte[1]));
            AtomicInteger replyCount = new AtomicInteger();
            fixture.frontend.setCallListeners(List.of(_ -> replyCount.incrementAndGet()));
            for (int count = 0; count < 10; count++) {
                client.sendInference(createRequest("expand", new byte[1]));
            }
            fixture.waitUntil(
                    "ten replies",
                    () -> replyCount.get() == 10
                            && fixture.state.connections.stream()
                                    .noneMatch(connection -> connection.channel.isWritable()));
            sweepAfter(Duration.ZERO);
            sweepAfter(Duration.ofHours(1));
            fixture.releaseHeldCalls();
            assertThat(client.readResponse(heldId).trailers()).containsEntry("grpc-status", "0");
        }
    }

    @Test
    void failureKeepsItsMessageOnABusyConnection() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort(), 1 << 30, 1)) {
            client.readData(client.sendInference(createRequest("expand", new byte[1])), 1 << 16);
            int streamId = client.sendBody("/v2/models/QUOTA_EXCEEDED/infer", RestProtocolTest.BODY.getBytes(UTF_8));
            client.readData(streamId, 0);
            client.incrementWindow(0, 1 << 30);
            assertThat(client.readResponse(streamId).data().toString(UTF_8)).contains("QUOTA_EXCEEDED");
        }
    }

    @Test
    void unknownModelIsCounted() {
        assertThat(fixture.postJson("absent", RestProtocolTest.BODY).statusCode())
                .isEqualTo(404);
        assertThat(fixture.state.invalidRequestCount.sum()).isEqualTo(1);
    }

    @Test
    void refusalOfADuplicateIsNotRepeatedForFirstAttempts() throws IOException {
        fixture.overQuota = true;
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            assertThat(client.callMethod("ModelInfer", createRequest("echo", new byte[1]), "modelpool-duplicate", "1")
                            .trailers())
                    .containsEntry("modelpool-reason", "QUOTA_EXCEEDED");
        }
        UploadPermits permits = fixture.state.getAccount(fixture.getPolicy().findModel("echo")).uploadPermits;
        assertThat(fixture.loop.callAndWait(
                        () -> Optional.ofNullable(permits.findRecentRefusal(Caller.ANONYMOUS, System.nanoTime()))))
                .isEmpty();
    }

    @Test
    void modelThatFillsAConnectionLeavesCapacityForOthers() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            var request = createRequest("hold", new byte[8 << 20]);
            for (int count = 0; count < 11; count++) {
                client.sendInference(request);
            }
            assertThat(client.callMethod("ModelInfer", request).trailers())
                    .containsEntry("modelpool-reason", "NO_CAPACITY");
            assertThat(client.callMethod("ModelInfer", request.setModelName("echo"))
                            .trailers())
                    .containsEntry("grpc-status", "0");
        }
    }

    @Test
    void resultsWaitForAClientThatTakesOneAtATime() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort(), 1 << 30, 1)) {
            List<Integer> streamIds = new ArrayList<>();
            for (int count = 0; count < 30; count++) {
                streamIds.add(client.sendInference(createRequest("expand", new byte[1])));
            }
            fixture.waitUntil(
                    "30 executions",
                    () -> fixture.admissionCount.get() >= 30 && fixture.state.budget.getReservedBytes() > 90 << 20);
            client.incrementWindow(0, 1 << 30);
            for (int streamId : streamIds) {
                assertThat(client.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
                assertThat(fixture.state.budget.getReservedBytes()).isLessThan(97 << 20);
            }
        }
        assertThat(fixture.admissionCount).hasValue(30);
        fixture.waitUntilIdle();
    }

    /** Returns the streams of {@code replyCount} results of 4 MiB, of which the client has read only the first window. */
    private static List<Integer> leaveRepliesUnread(RawGrpcClient client, int replyCount) throws IOException {
        List<Integer> streamIds = new ArrayList<>();
        for (int count = 0; count < replyCount; count++) {
            streamIds.add(client.sendInference(createRequest("expand", new byte[1])));
            client.readData(streamIds.getLast(), 1);
        }
        return streamIds;
    }

    @Test
    void resultStaysOnItsWorkerUntilSlowReadersAreCutOffAtHalfOfItsDeadline() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort(), 1024, 1 << 30)) {
            leaveRepliesUnread(client, 23);
            long startNanos = System.nanoTime();
            client.sendInference(createRequest("expand", new byte[1]), "grpc-timeout", "6S");
            var account = fixture.state.getAccount(fixture.getPolicy().findModel("expand"));
            fixture.waitUntil("the shortage", () -> account.exhaustedNanos != 0);
            assertThat(Duration.ofNanos(account.exhaustedNanos - startNanos)).isGreaterThan(Duration.ofSeconds(3));
            assertThat(fixture.announcedResultCount).hasValue(24);
            assertThat(fixture.sentResultCount).hasValue(23);
        }
        fixture.waitUntilIdle();
    }

    @Test
    void resultOfAWorkerWithoutCreditsIsDeliveredIfItFits() throws IOException {
        fixture.awaitsCredits = false;
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort(), 1024, 1 << 30)) {
            leaveRepliesUnread(client, 23);
            assertThat(client.callMethod("ModelInfer", createRequest("expand", new byte[1]))
                            .trailers())
                    .containsEntry("modelpool-reason", "DEADLINE");
        }
        fixture.waitUntilIdle();
    }

    @Test
    void callWaitsForABufferBesideManyWaitingInputs() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort(), 1024, 1 << 30)) {
            // 76 MiB of unread results and 18 MiB of inputs leave no space for a result of 4 MiB.
            List<Integer> streamIds = leaveRepliesUnread(client, 19);
            fixture.holdsEveryModel = true;
            for (int count = 0; count < 18; count++) {
                streamIds.add(client.sendInference(createRequest("expand", new byte[1 << 20])));
            }
            fixture.waitUntil("18 executions", () -> fixture.heldReplies.size() == 18);
            fixture.releaseHeldCalls();
            fixture.waitUntil("18 results", () -> fixture.announcedResultCount.get() == 19 + 18);
            for (int streamId : streamIds) {
                client.incrementWindow(streamId, 1 << 30);
            }
            for (int streamId : streamIds) {
                assertThat(client.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
            }
        }
        assertThat(fixture.admissionCount).hasValue(19 + 18);
        fixture.waitUntilIdle();
    }

    @Test
    void inputsThatFillAConnectionDoNotBlockTheFirstResult() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            fixture.holdsEveryModel = true;
            int streamId = client.sendInference(createRequest("expand", new byte[1]));
            for (int count = 0; count < 5; count++) {
                client.sendInference(createRequest("expand", new byte[19 << 20]));
            }
            fixture.waitUntil("6 executions", () -> fixture.heldReplies.size() == 6);
            fixture.loop.execute(fixture.heldReplies.remove());
            assertThat(client.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
        }
    }

    @Test
    void callWithLargeInputsWaitsForABufferForItsResult() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort(), 1024, 1 << 30)) {
            // These leave space for a binary INT16 tensor of 16 MiB, but not for its 48 MiB as JSON.
            for (int count = 0; count < 3; count++) {
                client.readData(client.sendInference(createRequest("echo", new byte[20 << 20])), 1);
            }
            String head = """
                    {"inputs":[{"name":"x","datatype":"INT16","shape":[8388608],"parameters":{"binary_data_size":16777216}}]}""";
            int streamId = client.sendBody(
                    "/v2/models/echo/infer",
                    (head + "x".repeat(16 << 20)).getBytes(UTF_8),
                    "inference-header-content-length",
                    Integer.toString(head.length()));
            fixture.waitUntil("the result", () -> fixture.announcedResultCount.get() > 0);
            for (int openId = 1; openId <= streamId; openId += 2) {
                client.incrementWindow(openId, 1 << 30);
            }
            assertThat(client.readResponse(streamId).trailers().get(":status"))
                    .isIn("200", "504")
                    .as("the reply after the buffers were freed")
                    .isEqualTo("200");
        }
    }

    @Test
    void callsCanBeClosedAfterTheCodecHasClosedItsStreams() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            client.callMethod("ModelInfer", createRequest("echo", new byte[1]));
            ClientConnection connection = fixture.state.connections.iterator().next();
            var pipeline = connection.channel.pipeline();
            assertThat(CompletableFuture.runAsync(
                            () -> pipeline.fireChannelInactive()
                                    .get(Http2ServerConnection.class)
                                    .closeRequests(),
                            connection))
                    .succeedsWithin(FrontendFixture.TIMEOUT);
        }
    }

    @Test
    void timeThatAProxyHasSpentCountsAgainstTheTimeout() {
        fixture.send(fixture.createRequest("/v2/models/echo/infer")
                .header("modelpool-elapsed", "1S")
                .POST(HttpRequest.BodyPublishers.ofString("{\"parameters\":{\"timeout\":60000000},\"inputs\":[]}")));
        assertThat(Duration.ofNanos(fixture.lastTimeoutNanos)).hasSeconds(59);
    }

    @Test
    void callThatItsClientCancelsAtTheDeadlineCountsAsMissed() throws IOException {
        List<Reason> reasons = new CopyOnWriteArrayList<>();
        fixture.frontend.setCallListeners(List.of(call -> reasons.add(call.reason())));
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            client.sendInference(createRequest("hold", new byte[1]), "grpc-timeout", "1n");
            client.sendInference(createRequest("hold", new byte[1]), "grpc-timeout", "1H");
            fixture.waitUntil("both calls", () -> fixture.heldReplies.size() == 2);
        }
        fixture.waitUntilIdle();
        assertThat(reasons).containsExactly(Reason.DEADLINE);
    }

    @Test
    void retirementWaitsForOpenStreams() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            int streamId = client.sendInference(createRequest("hold", new byte[1]));
            fixture.waitUntil("the call", () -> !fixture.heldReplies.isEmpty());
            fixture.state.connections.forEach(connection ->
                    CompletableFuture.runAsync(connection::retire, connection).join());
            fixture.releaseHeldCalls();
            client.readResponse(streamId);
            assertThat(client.goAwayReceived)
                    .as("GOAWAY while a stream was open")
                    .isFalse();
        }
    }

    /** Sends the settings that Python's h2 restates although they are the protocol's defaults. */
    private RawGrpcClient connectLikePythonH2() throws IOException {
        RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());
        client.writeFrame(Http2FrameTypes.SETTINGS, 0, 0, HexFormat.of().parseHex("000100001000" + "000500004000"));
        return client;
    }

    private void retireConnections() {
        fixture.state.connections.forEach(connection ->
                CompletableFuture.runAsync(connection::retire, connection).join());
        sweepAfter(Duration.ofSeconds(5));
    }

    @Test
    void sequentialClientThatDropsStreamsGetsGoAwayAfterItsReply() throws IOException {
        try (RawGrpcClient client = connectLikePythonH2()) {
            int streamId = client.sendInference(createRequest("hold", new byte[1]));
            fixture.waitUntil("the call", () -> !fixture.heldReplies.isEmpty());
            retireConnections();
            fixture.releaseHeldCalls();
            client.readResponse(streamId);
            assertThat(client.goAwayReceived).isFalse();
            client.readFrame();
            assertThat(client.goAwayReceived).isTrue();
        }
    }

    @Test
    void clientWithTheSettingsOfTheJdkIsRetiredDespiteOpenStreams() throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            client.writeFrame(Http2FrameTypes.SETTINGS, 0, 0, HexFormat.of().parseHex("000100004000" + "000500004000"));
            client.sendInference(createRequest("hold", new byte[1]));
            client.callMethod("ModelInfer", createRequest("echo", new byte[1]));
            retireConnections();
            assertThatNoException().isThrownBy(() -> {
                while (!client.goAwayReceived) {
                    client.readFrame();
                }
            });
        }
    }

    @Test
    void concurrentClientThatDropsStreamsKeepsItsConnection() throws IOException {
        try (RawGrpcClient client = connectLikePythonH2()) {
            int streamId = client.sendInference(createRequest("hold", new byte[1]));
            client.callMethod("ModelInfer", createRequest("echo", new byte[1]));
            fixture.waitUntil("the call", () -> !fixture.heldReplies.isEmpty());
            retireConnections();
            fixture.releaseHeldCalls();
            client.readResponse(streamId);
            assertThat(client.callMethod("ModelInfer", createRequest("echo", new byte[1]))
                            .trailers())
                    .containsEntry("grpc-status", "0");
            assertThat(client.goAwayReceived).isFalse();
        }
    }
}
