package com.dinvale.modelpool.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.testing.ResponsiveClock;
import com.dinvale.modelpool.transport.Security;
import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gRPC calls of a proxy that stay open between their messages. */
@Timeout(50)
class ProxyStreamTest {
    private static final int BUFFER_BYTES = 32 << 20;
    private static final String LONG_VALUE = "x".repeat(7000);

    @AutoClose
    private final ResponsiveClock clock = new ResponsiveClock();

    @AutoClose
    private final FakeGateway gateway = new FakeGateway(clock);

    private final CompletableFuture<Void> bulkThreadPaused = new CompletableFuture<>();
    private volatile CompletableFuture<Void> bulkThreadResumed = CompletableFuture.completedFuture(null);
    private final ByteArrayOutputStream receivedData = new ByteArrayOutputStream();
    private final Address anyPort = new Address("127.0.0.1", 0);
    private final ProxyNode proxy = ProxyNode.start(
            new ProxySettings(
                    anyPort,
                    anyPort,
                    Security.LOOPBACK,
                    false,
                    List.of(gateway.address),
                    "",
                    null,
                    true,
                    1,
                    BUFFER_BYTES,
                    Duration.ofSeconds(40),
                    Duration.ZERO),
            this::readClockNanos);
    private final Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxy.getGrpcPort());
    private final DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder();
    private final DefaultHttp2HeadersDecoder decoder = new DefaultHttp2HeadersDecoder(false);
    private CompletableFuture<Void> stopped;
    private int lastStreamId = -1;
    private long receivedDataBytes;

    ProxyStreamTest() throws IOException {
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
        writeFrame(
                Http2FrameTypes.SETTINGS, 0, 0, Unpooled.buffer().writeShort(4).writeInt(1 << 30));
        writeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 0, Unpooled.copyInt(1 << 30));
    }

    private long readClockNanos() {
        if (!bulkThreadResumed.isDone() && Thread.currentThread().getName().startsWith("proxy-bulk")) {
            bulkThreadPaused.complete(null);
            bulkThreadResumed.join();
        }
        return clock.getNanos();
    }

    @AfterEach
    void stopProxy() throws IOException {
        bulkThreadResumed.complete(null);
        socket.close();
        if (stopped == null) {
            proxy.drainAndStop();
        } else {
            stopped.join();
        }
    }

    private void writeFrame(byte type, int flags, int streamId, ByteBuf payload) throws IOException {
        socket.getOutputStream()
                .write(ByteBufUtil.getBytes(Unpooled.buffer()
                        .writeMedium(payload.readableBytes())
                        .writeByte(type)
                        .writeByte(flags)
                        .writeInt(streamId)
                        .writeBytes(payload)));
    }

    private int openStream(String method, String baggage) throws Exception {
        lastStreamId += 2;
        ByteBuf block = Unpooled.buffer();
        encoder.encodeHeaders(
                lastStreamId,
                new DefaultHttp2Headers()
                        .method("POST")
                        .path("/inference.GRPCInferenceService/" + method)
                        .set("content-type", "application/grpc")
                        .set("baggage", baggage),
                block);
        writeFrame(Http2FrameTypes.HEADERS, Http2Flags.END_HEADERS, lastStreamId, block);
        return lastStreamId;
    }

    private void sendMessage(int streamId, String model, boolean last) throws IOException {
        byte[] message =
                ModelInferRequest.newBuilder().setModelName(model).build().toByteArray();
        writeFrame(
                Http2FrameTypes.DATA,
                last ? Http2Flags.END_STREAM : 0,
                streamId,
                Unpooled.buffer().writeByte(0).writeInt(message.length).writeBytes(message));
    }

    private Http2Headers readTrailers(int streamId) throws Exception {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
            int lengthAndType = input.readInt();
            boolean last = (input.readByte() & Http2Flags.END_STREAM) != 0;
            int frameStreamId = input.readInt();
            ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(lengthAndType >>> 8));
            if ((byte) lengthAndType == Http2FrameTypes.DATA) {
                receivedDataBytes += payload.readableBytes();
                receivedData.writeBytes(ByteBufUtil.getBytes(payload));
            } else if ((byte) lengthAndType == Http2FrameTypes.HEADERS) {
                Http2Headers headers = decoder.decodeHeaders(frameStreamId, payload);
                if (last && frameStreamId == streamId) {
                    return headers;
                }
            }
        }
    }

    private void waitForArrivals(int expectedCount) throws InterruptedException {
        while (gateway.arrivals.size() < expectedCount) {
            Thread.sleep(2);
        }
    }

    private void assertUnaryCallSucceeds(String model) throws Exception {
        int streamId = openStream("ModelInfer", LONG_VALUE);
        sendMessage(streamId, model, true);
        assertThat(readTrailers(streamId).get("grpc-status")).hasToString("0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ModelStreamInfer", "ModelMetadata"})
    void idleStreamsHoldABoundedShareOfTheHeap(String method) throws Exception {
        for (int count = 0; count < 2300; count++) {
            openStream(method, LONG_VALUE);
        }
        assertThat(readTrailers(lastStreamId).get(Outcome.REASON_HEADER)).hasToString("NO_CAPACITY");
        assertUnaryCallSucceeds("bulk");
    }

    @Test
    void pendingRequestsOfAStreamCountForTheirOwnModel() throws Exception {
        gateway.holding = true;
        int streamId = openStream("ModelStreamInfer", LONG_VALUE);
        for (int count = 0; count < 3000; count++) {
            sendMessage(streamId, "bulk", false);
        }
        int unaryId = openStream("ModelInfer", LONG_VALUE);
        sendMessage(unaryId, "bulk", true);
        assertThat(readTrailers(unaryId).get("grpc-message").toString()).contains("model 'bulk'", "limit on calls");
        gateway.holding = false;
        assertUnaryCallSucceeds("other");
    }

    @Test
    void cancelledRequestsCountAsStreamsUntilEveryShardHasReleasedThem() throws Exception {
        gateway.holding = true;
        bulkThreadResumed = new CompletableFuture<>();
        bulkThreadPaused.join();
        byte[] message =
                ModelInferRequest.newBuilder().setModelName("bulk").build().toByteArray();
        ByteBuf messages = Unpooled.buffer();
        for (int count = 0; count < 1000; count++) {
            messages.writeByte(0).writeInt(message.length).writeBytes(message);
        }
        for (int count = 0; count < 40; count++) {
            int streamId = openStream("ModelStreamInfer", "");
            writeFrame(Http2FrameTypes.DATA, 0, streamId, messages.slice());
            writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, Unpooled.copyInt(8));
        }
        sendMessage(openStream("ModelInfer", ""), "other", true);
        assertThat(readTrailers(lastStreamId).get("grpc-message").toString()).contains("limit on open streams");
        gateway.holding = false;
        bulkThreadResumed.complete(null);
        do {
            sendMessage(openStream("ModelInfer", ""), "other", true);
        } while (!readTrailers(lastStreamId).contains("grpc-status", "0"));
    }

    private static ByteBuf createLargeMessage() {
        byte[] contents = new byte[300_000];
        new Random(1).nextBytes(contents);
        byte[] message = ModelInferRequest.newBuilder()
                .setModelName("bulk")
                .addRawInputContents(ByteString.copyFrom(contents))
                .build()
                .toByteArray();
        return Unpooled.buffer().writeByte(0).writeInt(message.length).writeBytes(message);
    }

    private void sendRest(int streamId, ByteBuf message) throws IOException {
        while (message.isReadable()) {
            ByteBuf frame = message.readSlice(Math.min(message.readableBytes(), 16384));
            writeFrame(Http2FrameTypes.DATA, message.isReadable() ? 0 : Http2Flags.END_STREAM, streamId, frame);
        }
    }

    /** Has a whole large call refused, and then sends only the first 8 KiB of {@code message}. */
    private int sendHeadAfterRefusal(ByteBuf message, boolean refusedAgain) throws Exception {
        gateway.refusingEarly = true;
        sendRest(openStream("ModelInfer", ""), createLargeMessage());
        assertThat(readTrailers(lastStreamId).get(Outcome.REASON_HEADER)).hasToString("QUOTA_EXCEEDED");
        // The proxy changes the first window at the end of its next read.
        readTrailers(openStream("ModelInfer", LONG_VALUE + "x".repeat(1000)));
        gateway.refusingEarly = refusedAgain;
        writeFrame(Http2FrameTypes.DATA, 0, openStream("ModelInfer", ""), message.readSlice(8 << 10));
        return lastStreamId;
    }

    @Test
    void largeCallIsRefusedAtItsHeadDuringAnOverload() throws Exception {
        int streamId = sendHeadAfterRefusal(createLargeMessage(), /* refusedAgain= */ true);
        assertThat(readTrailers(streamId).get(Outcome.REASON_HEADER)).hasToString("QUOTA_EXCEEDED");
    }

    @Test
    void largeCallThatExpiresWithAnIncompleteBodyGetsAnOverload() throws Exception {
        gateway.refusingEarly = true;
        sendRest(openStream("ModelInfer", ""), createLargeMessage());
        assertThat(readTrailers(lastStreamId).get(Outcome.REASON_HEADER)).hasToString("QUOTA_EXCEEDED");
        // The proxy changes the first window at the end of its next read.
        readTrailers(openStream("ModelInfer", LONG_VALUE + "x".repeat(1000)));
        gateway.expiringEarly = true;
        int streamId = openStream("ModelInfer", "");
        writeFrame(Http2FrameTypes.DATA, 0, streamId, createLargeMessage().readSlice(8 << 10));
        assertThat(readTrailers(streamId).get(Outcome.REASON_HEADER)).hasToString("NO_CAPACITY");
    }

    @Test
    void largeCallThatIsAdmittedAtItsHeadArrivesUnchanged() throws Exception {
        ByteBuf message = createLargeMessage();
        sendRest(sendHeadAfterRefusal(message, /* refusedAgain= */ false), message);
        assertThat(readTrailers(lastStreamId).get("grpc-status")).hasToString("0");
        assertThat(receivedData.toByteArray()).isEqualTo(ByteBufUtil.getBytes(createLargeMessage()));
    }

    @Test
    void drainEndsAStreamAfterItsPendingReplies() throws Exception {
        gateway.resultsReleased = new CompletableFuture<>();
        int streamId = openStream("ModelStreamInfer", "");
        sendMessage(streamId, "bulk", false);
        waitForArrivals(1);
        stopped = CompletableFuture.runAsync(proxy::drainAndStop);
        gateway.resultsReleased.complete(null);
        assertThat(readTrailers(streamId).get(Outcome.REASON_HEADER)).hasToString("DRAINING");
        assertThat(receivedDataBytes).isPositive();
    }

    @Test
    void laterResultsOfAStreamLeaveABufferForItsFirst() throws Exception {
        int resultBytes = BUFFER_BYTES / 5;
        gateway.result =
                ByteBuffer.allocate(5 + resultBytes).putInt(1, resultBytes).array();
        CompletableFuture<Void> firstReleased = new CompletableFuture<>();
        gateway.resultsReleased = firstReleased;
        int streamId = openStream("ModelStreamInfer", "");
        sendMessage(streamId, "bulk", false);
        waitForArrivals(1);
        gateway.resultsReleased = CompletableFuture.completedFuture(null);
        for (int count = 1; count <= 8; count++) {
            sendMessage(streamId, "bulk", count == 8);
        }
        waitForArrivals(9);
        firstReleased.complete(null);
        assertThat(readTrailers(streamId).get("grpc-status")).hasToString("0");
        assertThat(receivedDataBytes).isGreaterThan(9L * resultBytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ModelMetadata", "ModelConfig"})
    void callThatMayWaitForALoadOutlastsTheLongestDeadline(String method) throws Exception {
        sendMessage(openStream(method, ""), "bulk", true);
        waitForArrivals(1);
        assertThat(HeaderValues.parseTimeoutNanos(
                        gateway.arrivals.getFirst().headers().get("grpc-timeout")))
                .isBetween(Duration.ofHours(1).toNanos(), Duration.ofHours(2).toNanos());
    }
}
