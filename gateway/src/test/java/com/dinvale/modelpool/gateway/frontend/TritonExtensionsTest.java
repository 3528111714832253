package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.frameMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.api.proto.inference.ModelStreamInferResponse;
import com.dinvale.modelpool.api.proto.inference.RepositoryIndexRequest;
import com.dinvale.modelpool.api.proto.inference.RepositoryIndexResponse;
import com.google.protobuf.ByteString;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TritonExtensionsTest {
    private static final byte[] TEXT = "receipt".getBytes(UTF_8);

    private final FrontendFixture fixture = new FrontendFixture();
    private final RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());

    TritonExtensionsTest() throws IOException {}

    @AfterEach
    void checkNothingLeaks() throws IOException {
        try (fixture;
                client) {
            fixture.waitUntilIdle();
        }
    }

    private static byte[] frameRequests(ModelInferRequest.Builder... requests) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Arrays.stream(requests)
                .forEach(request ->
                        body.writeBytes(frameMessage(0, request.build().toByteArray())));
        return body.toByteArray();
    }

    private static List<ModelStreamInferResponse> parseReplies(RawGrpcClient.Response response) throws IOException {
        List<ModelStreamInferResponse> replies = new ArrayList<>();
        for (ByteBuffer data = ByteBuffer.wrap(response.data().toByteArray()); data.hasRemaining(); ) {
            byte[] message = new byte[data.position(data.position() + 1).getInt()];
            data.get(message);
            replies.add(ModelStreamInferResponse.parseFrom(message));
        }
        return replies;
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 16384})
    void streamRunsItsRequestsConcurrentlyAndRepliesInOrder(int frameBytes) throws IOException {
        var large = createRequest("echo", new byte[100_000]).setId("large");
        int streamId = client.startStream("ModelStreamInfer");
        client.writeData(
                streamId,
                frameRequests(createRequest("hold", TEXT).setId("held"), createRequest("QUOTA_EXCEEDED", TEXT), large),
                frameBytes,
                true);
        fixture.waitUntil("both admissions", () -> fixture.admissionCount.get() == 2 && !fixture.heldReplies.isEmpty());
        fixture.releaseHeldCalls();

        RawGrpcClient.Response response = client.readResponse(streamId);
        List<ModelStreamInferResponse> replies = parseReplies(response);
        assertThat(replies).map(reply -> reply.getInferResponse().getId()).containsExactly("held", "", "large");
        assertThat(replies.get(1).getErrorMessage()).startsWith("QUOTA_EXCEEDED");
        assertThat(replies.get(2).getInferResponse().getRawOutputContentsList())
                .isEqualTo(large.getRawInputContentsList());
        assertThat(response.trailers()).containsEntry("grpc-status", "0");
    }

    @Test
    void streamThatEndsInsideAMessageStillAnswersTheEarlierOnes() throws IOException {
        byte[] body = frameRequests(createRequest("echo", TEXT).setId("whole"), createRequest("echo", TEXT));
        var response = client.readResponse(client.sendBody("ModelStreamInfer", Arrays.copyOf(body, body.length - 1)));

        assertThat(parseReplies(response).getFirst().getInferResponse().getId()).isEqualTo("whole");
        assertThat(response.trailers()).containsEntry("modelpool-reason", "BAD_REQUEST");
    }

    @Test
    void resetOfAStreamCancelsItsRequests() throws IOException {
        int streamId = client.startStream("ModelStreamInfer");
        client.writeData(
                streamId,
                frameRequests(createRequest("hold", TEXT), createRequest("echo", TEXT), createRequest("hold", TEXT)),
                16384,
                false);
        fixture.waitUntil("two held requests", () -> fixture.heldReplies.size() == 2);
        client.writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});

        fixture.waitUntil("two cancellations", () -> fixture.cancelCount.get() == 2);
        fixture.releaseHeldCalls();
    }

    @Test
    void streamEndsAtItsLimitOfPendingRequests() throws IOException {
        ModelInferRequest.Builder[] requests = new ModelInferRequest.Builder[5000];
        Arrays.fill(requests, createRequest("QUOTA_EXCEEDED", TEXT));
        requests[0] = createRequest("hold", TEXT);
        int streamId = client.sendBody("ModelStreamInfer", frameRequests(requests));
        // The connection's frames are read in order, so this reply follows the whole stream.
        client.callMethod("ModelInfer", createRequest("echo", TEXT));
        fixture.waitUntil("the held request", () -> !fixture.heldReplies.isEmpty());
        fixture.releaseHeldCalls();

        RawGrpcClient.Response response = client.readResponse(streamId);
        assertThat(parseReplies(response)).hasSize(4096);
        assertThat(response.trailers()).containsEntry("modelpool-reason", "NO_CAPACITY");
    }

    @Test
    void indexAndStatisticsShowOnlyTheModelsOfTheKey() throws IOException {
        fixture.postJson("echo", RestProtocolTest.BODY);
        fixture.frontend.takeReplyCounts();
        fixture.postJson("echo", RestProtocolTest.BODY);
        fixture.setClientKeys(ClientKey.newBuilder()
                .setName("team")
                .setKeySha256(ByteString.copyFrom(Digests.createSha256().digest("secret".getBytes(UTF_8))))
                .addModels("e*")
                .build());

        var index = client.callMethod(
                "RepositoryIndex", RepositoryIndexRequest.newBuilder(), "authorization", "Bearer secret");
        assertThat(RepositoryIndexResponse.parseFrom(index.getMessage()).getModelsList())
                .map(RepositoryIndexResponse.ModelIndex::getName)
                .containsExactly("echo", "expand");
        assertThat(fixture.send(fixture.createRequest("/v2/models/stats").header("Authorization", "Bearer secret"))
                        .body())
                .contains("\"inference_count\":2", "\"expand\"")
                .doesNotContain("\"hold\"");
        assertThat(fixture.send(fixture.createRequest("/v2/repository/index")
                                .header("Authorization", "Bearer other")
                                .POST(HttpRequest.BodyPublishers.noBody()))
                        .statusCode())
                .isEqualTo(401);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, true"})
    void priorityAboveOneLowersARequest(int priority, boolean expectedBulk) throws IOException {
        client.callMethod(
                "ModelInfer",
                createRequest("echo", TEXT)
                        .putParameters(
                                "priority",
                                InferParameter.newBuilder()
                                        .setUint64Param(priority)
                                        .build()));
        assertThat(fixture.lastBulk).isEqualTo(expectedBulk);

        fixture.lastBulk = !expectedBulk;
        fixture.postJson(
                "echo",
                RestProtocolTest.BODY.replaceFirst("\\{", "{\"parameters\": {\"priority\": " + priority + "},"));
        assertThat(fixture.lastBulk).isEqualTo(expectedBulk);
    }
}
