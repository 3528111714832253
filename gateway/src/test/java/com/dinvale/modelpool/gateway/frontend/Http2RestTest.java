package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.gateway.frontend.RawGrpcClient.Response;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** REST on the gRPC port. Its bodies must be those of HTTP/1.1. */
class Http2RestTest {
    private static final byte[] BODY = RestProtocolTest.BODY.getBytes(UTF_8);

    private final FrontendFixture fixture = new FrontendFixture();
    private final RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());

    Http2RestTest() throws IOException {}

    @AfterEach
    void checkConnectionStillServesAndNothingLeaks() throws IOException {
        try (fixture;
                client) {
            assertThat(postBody("echo", BODY).trailers()).containsEntry(":status", "200");
            fixture.waitUntilIdle();
        }
    }

    private Response postBody(String model, byte[] body, String... fields) throws IOException {
        return client.readResponse(client.sendBody("/v2/models/" + model + "/infer", body, fields));
    }

    @ParameterizedTest
    @CsvSource({"10, true", "10, false", "300000, true", "300000, false"})
    void returnsJsonResult(int textLength, boolean lengthKnown) throws IOException {
        String body = RestProtocolTest.createBody("x".repeat(textLength));
        String[] fields = lengthKnown ? new String[] {"content-length", "" + body.length()} : new String[0];
        Response response = postBody("echo", body.getBytes(UTF_8), fields);
        assertThat(response.trailers()).containsEntry("content-type", "application/json");
        String varying = "\"gateway_us\":\\d+";
        assertThat(response.data().toString(UTF_8).replaceAll(varying, ""))
                .isEqualTo(fixture.postJson("echo", body).body().replaceAll(varying, ""));
    }

    @Test
    void returnsBinaryResult() throws IOException {
        Response response =
                postBody("echo", "abcd".getBytes(UTF_8), "inference-header-content-length", "0", "content-length", "4");
        int jsonBytes = Integer.parseInt(response.trailers().get("inference-header-content-length"));
        assertThat(response.data().toString(UTF_8).substring(jsonBytes)).isEqualTo("abcd");
    }

    @ParameterizedTest
    @EnumSource(Reason.class)
    void mapsEveryReasonToItsStatusAndHeaders(Reason reason) throws IOException {
        Response response = postBody(reason.name(), BODY);
        assertThat(response.trailers())
                .containsEntry(":status", Integer.toString(reason.getHttpStatus()))
                .containsEntry(Outcome.REASON_HEADER, reason.name());
        assertThat(response.trailers().get("retry-after"))
                .isEqualTo(reason.getOutcome() == Outcome.OVERLOAD ? "2" : null);
        assertThat(response.data().toString(UTF_8))
                .isEqualTo(
                        fixture.postJson(reason.name(), RestProtocolTest.BODY).body());
    }

    @ParameterizedTest
    @CsvSource({"/v2, 200", "/v2/health/ready, 200", "/v2/models/echo, 200", "/v2/models/hold/ready, 503", "/v2/x, 404"
    })
    void answersHealthAndMetadata(String path, String expectedStatus) throws IOException {
        Response response = client.readResponse(client.sendBody(path, new byte[0], ":method", "GET"));
        assertThat(response.trailers()).containsEntry(":status", expectedStatus);
        assertThat(response.data().toString(UTF_8))
                .isEqualTo(fixture.send(fixture.createRequest(path)).body());
        assertThat(client.readResponse(client.sendBody(path, new byte[0], ":method", "HEAD"))
                        .data()
                        .size())
                .isZero();
    }

    @Test
    void refusesInvalidRequests() throws IOException {
        assertThat(postBody("echo", BODY, ":method", "PUT").trailers()).containsEntry(":status", "405");
        assertThat(postBody("x".repeat(600), BODY).data().toString(UTF_8)).contains("the limit is 512");
        int streamId = client.startStream("/v2/models/echo/infer", "content-length", "" + (1L << 32));
        assertThat(client.readResponse(streamId).trailers()).containsEntry(Outcome.REASON_HEADER, "TOO_LARGE");
    }

    @Test
    void failureDoesNotWaitForAWindow() throws IOException {
        try (RawGrpcClient stalled = new RawGrpcClient(fixture.frontend.getGrpcPort(), 0, 1)) {
            Response response = stalled.readResponse(stalled.sendBody("/v2/models/NO_CAPACITY/infer", BODY));
            assertThat(response.trailers()).containsEntry(Outcome.REASON_HEADER, "NO_CAPACITY");
            assertThat(stalled.receivedDataBytes).isZero();
            fixture.waitUntilIdle();
        }
    }

    @Test
    void resetCancelsTheCall() throws IOException {
        int streamId = client.sendBody("/v2/models/hold/infer", BODY);
        fixture.waitUntil("the call is held", () -> !fixture.heldReplies.isEmpty());
        client.writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});
        fixture.waitUntil("the call is cancelled", () -> fixture.cancelCount.get() == 1);
    }
}
