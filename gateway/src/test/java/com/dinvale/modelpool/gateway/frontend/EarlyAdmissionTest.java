package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.frameMessage;
import static com.dinvale.modelpool.gateway.frontend.RestProtocolTest.BODY;
import static com.dinvale.modelpool.gateway.frontend.RestProtocolTest.formatRequest;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.proto.inference.ServerLiveRequest;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large requests are admitted or refused before their bodies. */
class EarlyAdmissionTest {
    private static final int BODY_BYTES = 4 << 20;
    private static final int HEAD_BYTES = 100;

    private final FrontendFixture fixture = new FrontendFixture();
    private final RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());
    private final Socket rest = new Socket(InetAddress.getLoopbackAddress(), fixture.frontend.getHttpPort());

    EarlyAdmissionTest() throws IOException {
        rest.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
    }

    @AfterEach
    void checkNothingLeaks() throws IOException {
        try (fixture) {
            client.close();
            rest.close();
            fixture.waitUntilIdle();
        }
    }

    private static byte[] createMessage(String model, int elementBytes) {
        return frameMessage(
                0, createRequest(model, new byte[elementBytes]).build().toByteArray());
    }

    private int startUpload(byte[] message, int byteCount) throws IOException {
        int streamId = client.startStream("ModelInfer");
        client.writeData(streamId, Arrays.copyOf(message, byteCount), 16384, false);
        return streamId;
    }

    private void finishUpload(int streamId, byte[] message, int startIndex) throws IOException {
        client.writeData(streamId, Arrays.copyOfRange(message, startIndex, message.length), 16384, true);
        assertThat(client.readResponse(streamId).trailers()).containsEntry("grpc-status", "0");
    }

    private long waitForWindow(int streamId) throws IOException {
        while (!client.grantedBytes.containsKey(streamId)) {
            client.readFrame();
        }
        return client.grantedBytes.get(streamId);
    }

    private void sendRestHead(String model, int bodyBytes, String moreHeaders) throws IOException {
        rest.getOutputStream()
                .write(("POST /v2/models/" + model + "/infer HTTP/1.1\r\n" + moreHeaders + "Content-Length: "
                                + bodyBytes + "\r\n\r\n")
                        .getBytes(UTF_8));
    }

    private String readRestStatus() throws IOException {
        return new String(rest.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }

    @Test
    void grpcRefusalNeedsOnlyTheFirstBytesAndGrantsNoWindow() throws IOException {
        int streamId = startUpload(createMessage("QUOTA_EXCEEDED", BODY_BYTES), HEAD_BYTES);
        assertThat(client.readResponse(streamId).trailers()).containsEntry("modelpool-reason", "QUOTA_EXCEEDED");
        assertThat(client.grantedBytes).doesNotContainKey(streamId);
    }

    /** Returns the first window after a call, and after another that the gateway reads once it has answered the first. */
    private int readFirstWindowAfterCall(String model) throws IOException {
        client.callMethod("ModelInfer", createRequest(model, new byte[100_000]));
        client.callMethod("ServerLive", ServerLiveRequest.newBuilder());
        return client.firstWindowBytes;
    }

    @Test
    void criticalUploadsGetALargerFirstWindowUntilOneIsRefused() throws IOException {
        assertThat(readFirstWindowAfterCall("critical")).isEqualTo(256 << 10);
        fixture.overQuota = true;
        assertThat(readFirstWindowAfterCall("critical")).isEqualTo(65_535);
    }

    /** Sends a large call that is refused, and returns the first window that follows. */
    private int refuseBulkUpload() throws IOException {
        fixture.overQuota = true;
        client.readResponse(startUpload(createMessage("echo", 1 << 20), HEAD_BYTES));
        client.callMethod("ServerLive", ServerLiveRequest.newBuilder());
        client.callMethod("ServerLive", ServerLiveRequest.newBuilder());
        return client.firstWindowBytes;
    }

    @Test
    void refusedUploadsSendOnlyTheirHeads() throws IOException {
        int windowBytes = refuseBulkUpload();
        assertThat(windowBytes).isEqualTo(2048);
        int streamId = startUpload(createMessage("echo", 1 << 20), windowBytes);
        assertThat(client.readResponse(streamId).trailers()).containsEntry("modelpool-reason", "QUOTA_EXCEEDED");
        assertThat(client.grantedBytes).doesNotContainKey(streamId);
    }

    @Test
    void reducedFirstWindowDoesNotStallABodyThatNamesItsModelLast() throws IOException {
        int windowBytes = refuseBulkUpload();
        fixture.overQuota = false;
        byte[] message = frameMessage(
                0,
                createRequest("", new byte[20_000])
                        .build()
                        .toByteString()
                        .concat(createRequest("echo", new byte[0])
                                .clearInputs()
                                .clearRawInputContents()
                                .build()
                                .toByteString())
                        .toByteArray());
        int streamId = startUpload(message, windowBytes);
        while (client.firstWindowBytes + client.grantedBytes.getOrDefault(streamId, 0L) < message.length) {
            client.readFrame();
        }
        finishUpload(streamId, message, windowBytes);
    }

    @Test
    void otherUploadsEndTheLargerFirstWindow() throws IOException {
        assertThat(readFirstWindowAfterCall("critical")).isEqualTo(256 << 10);
        assertThat(readFirstWindowAfterCall("echo")).isEqualTo(65_535);
    }

    @Test
    void restRefusalNeedsOnlyTheHeadersAndKeepsTheConnection() throws IOException {
        sendRestHead("QUOTA_EXCEEDED", BODY_BYTES, "");
        assertThat(readRestStatus()).isEqualTo("HTTP/1.1 429");
        rest.getOutputStream().write(new byte[BODY_BYTES]);
        rest.getOutputStream()
                .write(formatRequest("echo", BODY, "Connection: close\r\n").getBytes(UTF_8));
        assertThat(rest.getInputStream().readAllBytes()).asString(UTF_8).contains("HTTP/1.1 200");
    }

    @ParameterizedTest
    @CsvSource({"echo, 100", "QUOTA_EXCEEDED, 429"})
    void continueFollowsAdmission(String model, int expectedStatus) throws IOException {
        sendRestHead(model, BODY_BYTES, "Expect: 100-continue\r\n");
        assertThat(readRestStatus()).isEqualTo("HTTP/1.1 " + expectedStatus);
    }

    @Test
    void modelsSizeLimitAppliesBeforeTheBodyAndAfterInflating() throws IOException {
        sendRestHead("critical", 9 << 20, "");
        assertThat(readRestStatus()).isEqualTo("HTTP/1.1 413");
        byte[] message = createMessage("critical", 9 << 20);
        assertThat(client.readResponse(startUpload(message, HEAD_BYTES))
                        .trailers()
                        .get("grpc-message"))
                .contains("TOO_LARGE", "'critical'", "8388608");
        assertThat(fixture.admissionCount).hasValue(0);

        byte[] compressed = GrpcProtocolTest.compress("gzip", Arrays.copyOfRange(message, 5, message.length));
        int streamId = client.sendBody("ModelInfer", frameMessage(1, compressed), "grpc-encoding", "gzip");
        assertThat(client.readResponse(streamId).trailers()).containsEntry("modelpool-reason", "TOO_LARGE");
    }

    @Test
    void timeoutInTheBodyAppliesToAnEarlyAdmission() throws IOException {
        client.callMethod(
                "ModelInfer",
                createRequest("echo", new byte[BODY_BYTES])
                        .putParameters(
                                "timeout",
                                InferParameter.newBuilder().setInt64Param(7000).build()));
        assertThat(fixture.lastTimeoutNanos).isEqualTo(7_000_000);
        assertThat(fixture.admissionCount).hasValue(1);
    }

    @Test
    void laterModelNameReplacesTheFirst() throws IOException {
        ByteString first = createRequest("echo", new byte[BODY_BYTES]).build().toByteString();
        ByteString second = ModelInferRequest.newBuilder()
                .setModelName("NO_CAPACITY")
                .build()
                .toByteString();
        int streamId = client.sendBody(
                "ModelInfer", frameMessage(0, first.concat(second).toByteArray()));
        assertThat(client.readResponse(streamId).trailers()).containsEntry("modelpool-reason", "NO_CAPACITY");
        assertThat(fixture.cancelCount).hasValue(1);
    }

    @Test
    void abandonedUploadsTakeOnlyTheirPermitsFromTheQuota() throws IOException {
        byte[] message = createMessage("echo", BODY_BYTES);
        for (int count = 0; count < 20; count++) {
            int streamId = startUpload(message, 40_000);
            waitForWindow(streamId);
            client.writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});
            finishUpload(startUpload(message, HEAD_BYTES), message, HEAD_BYTES);
        }
        assertThat(fixture.admissionCount).hasValue(20 + 4);

        fixture.overQuota = true;
        client.callMethod("ModelInfer", createRequest("echo", new byte[1]));
        assertThat(client.readResponse(startUpload(message, HEAD_BYTES)).trailers())
                .containsEntry("modelpool-reason", "QUOTA_EXCEEDED");
    }

    @Test
    void framesAreDecodedAcrossAnyReadBoundary() throws IOException {
        Random random = new Random(5);
        for (int frameBytes : new int[] {100, 9_999, 16_383, 16_384}) {
            byte[] element = new byte[1 << 20];
            random.nextBytes(element);
            var request = createRequest("echo", element);
            int streamId = client.startStream("ModelInfer");
            client.writeData(streamId, frameMessage(0, request.build().toByteArray()), frameBytes, true);
            assertThat(ModelInferResponse.parseFrom(
                                    client.readResponse(streamId).getMessage())
                            .getRawOutputContents(0))
                    .isEqualTo(request.getRawInputContents(0));
        }
    }
}
