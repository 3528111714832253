package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.frameMessage;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.health.HealthCheckRequest;
import com.dinvale.modelpool.api.proto.health.HealthCheckResponse;
import com.dinvale.modelpool.api.proto.health.HealthCheckResponse.ServingStatus;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.InferenceProto;
import com.dinvale.modelpool.api.proto.inference.ModelConfigResponse;
import com.dinvale.modelpool.api.proto.inference.ModelInferResponse;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataRequest;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.proto.inference.ModelReadyRequest;
import com.dinvale.modelpool.api.proto.inference.ModelReadyResponse;
import com.dinvale.modelpool.api.proto.inference.ServerLiveRequest;
import com.dinvale.modelpool.api.proto.inference.ServerLiveResponse;
import com.dinvale.modelpool.api.proto.inference.ServerReadyRequest;
import com.dinvale.modelpool.api.proto.inference.ServerReadyResponse;
import com.dinvale.modelpool.gateway.telemetry.CallRecord;
import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.UnknownFieldSet;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class GrpcProtocolTest {
    private static final byte[] TEXT = "receipt".getBytes(UTF_8);

    private final FrontendFixture fixture = new FrontendFixture();
    private final RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort());

    GrpcProtocolTest() throws IOException {}

    @AfterEach
    void checkConnectionStillServesAndNothingLeaks() throws IOException {
        try (fixture;
                client) {
            assertThat(client.callMethod("ModelInfer", createRequest("echo", TEXT))
                            .trailers())
                    .containsEntry("grpc-status", "0");
            fixture.waitUntilIdle();
        }
    }

    static byte[] compress(String encoding, byte[] data) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output =
                encoding.equals("gzip") ? new GZIPOutputStream(compressed) : new DeflaterOutputStream(compressed)) {
            output.write(data);
        }
        return compressed.toByteArray();
    }

    @ParameterizedTest
    @CsvSource({"1000000, 65536", "1000, 10000"})
    void resultsStayWithinTheClientsWindows(int streamWindowBytes, int expectedDataBytes) throws IOException {
        byte[] element = new byte[10_000];
        new Random(1).nextBytes(element);
        try (RawGrpcClient limited = new RawGrpcClient(fixture.frontend.getGrpcPort(), streamWindowBytes, 1)) {
            int[] streamIds = new int[10];
            for (int index = 0; index < streamIds.length; index++) {
                streamIds[index] = limited.sendInference(createRequest("echo", element));
            }
            while (limited.receivedDataBytes < expectedDataBytes) {
                limited.callMethod("ModelInfer", createRequest("QUOTA", TEXT));
            }
            limited.callMethod("ModelInfer", createRequest("QUOTA", TEXT));
            assertThat(limited.receivedDataBytes).isEqualTo(expectedDataBytes);

            limited.incrementWindow(0, 1 << 20);
            for (int streamId : streamIds) {
                limited.incrementWindow(streamId, 1 << 20);
                assertThat(ModelInferResponse.parseFrom(
                                        limited.readResponse(streamId).getMessage())
                                .getRawOutputContents(0)
                                .toByteArray())
                        .endsWith(element);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 16_000, 16_384, 32_700, 32_768, 65_536, 4 << 20})
    void returnsRawResultWithDigestAndId(int elementBytes) throws IOException {
        byte[] element = new byte[elementBytes];
        new Random(elementBytes).nextBytes(element);
        var request = createRequest("echo", element).setId("réq-1");
        var response = ModelInferResponse.parseFrom(
                client.callMethod("ModelInfer", request).getMessage());
        assertThat(response.getModelName()).isEqualTo("echo");
        assertThat(response.getId()).isEqualTo("réq-1");
        assertThat(response.getModelVersion()).isEqualTo(FrontendFixture.DIGEST);
        assertThat(response.getParametersOrThrow("digest").getStringParam()).isEqualTo(FrontendFixture.DIGEST);
        assertThat(response.getParametersOrThrow("worker").getStringParam()).isEqualTo("worker-7");
        assertThat(response.getParametersOrThrow("model_us").getInt64Param()).isEqualTo(40_000);
        assertThat(response.getParametersMap()).containsKeys("attempts", "gateway_us", "queue_us");
        assertThat(response.getOutputs(0).getShapeList()).containsExactly(1L);
        assertThat(response.getRawOutputContentsList()).isEqualTo(request.getRawInputContentsList());
    }

    @ParameterizedTest
    @EnumSource(Reason.class)
    void mapsEveryReasonToItsTrailers(Reason reason) throws IOException {
        Map<String, String> trailers = client.callMethod("ModelInfer", createRequest(reason.name(), TEXT))
                .trailers();
        assertThat(trailers)
                .containsEntry("grpc-status", String.valueOf(reason.getGrpcStatus()))
                .containsEntry("grpc-message", reason + ": \"%C3%A9\" 100%25")
                .containsEntry("modelpool-outcome", reason.getOutcome().getHeaderValue())
                .containsEntry("modelpool-reason", reason.name());
        assertThat(trailers.get("modelpool-fallback"))
                .isEqualTo(reason.getOutcome() == Outcome.INVALID ? null : "manual-review");
        assertThat(trailers.get("grpc-retry-pushback-ms"))
                .isEqualTo(reason.getOutcome() == Outcome.OVERLOAD ? "1500" : null);
    }

    @Test
    void fallbackNamesItsWorkerAndTimes() throws IOException {
        fixture.failingAttempts = true;
        assertThat(client.callMethod("ModelInfer", createRequest("echo", TEXT)).trailers())
                .containsEntry("modelpool-worker", "worker-7")
                .containsEntry("modelpool-attempts", "2")
                .containsEntry("modelpool-queue-us", "3")
                .containsKeys("modelpool-gateway-us", "modelpool-model-us");
        assertThat(fixture.postJson("echo", RestProtocolTest.BODY).headers().firstValue("modelpool-worker"))
                .contains("worker-7");
        fixture.failingAttempts = false;
    }

    @Test
    void listenersGetEachCallWithItsTraceContext() throws IOException {
        List<CallRecord> calls = new CopyOnWriteArrayList<>();
        fixture.frontend.setCallListeners(List.of(calls::add));
        client.callMethod("ModelInfer", createRequest("echo", TEXT).setId("first"), "traceparent", "parent");
        client.callMethod("ModelInfer", createRequest("NO_CAPACITY", TEXT));

        assertThat(calls).extracting(CallRecord::reason).containsExactly(null, Reason.NO_CAPACITY);
        assertThat(calls.getFirst().requestId()).isEqualTo("first");
        assertThat(calls.getFirst().traceParent()).isEqualTo("parent");
    }

    @Test
    void refusesBeforeItDecodesTensors() throws IOException {
        var malformed = createRequest("QUOTA_EXCEEDED", TEXT).setRawInputContents(0, ByteString.EMPTY);
        assertThat(client.callMethod("ModelInfer", malformed).trailers())
                .containsEntry("modelpool-reason", "QUOTA_EXCEEDED");
        assertThat(client.callMethod("ModelInfer", malformed.setModelName("echo"))
                        .trailers()
                        .get("grpc-message"))
                .startsWith("BAD_REQUEST: model 'echo': tensor 'input'");
    }

    @ParameterizedTest
    @CsvSource({"180m, 0, 180000000", "2S, 50000, 50000000", "7u, 50000, 7000", "1H, 0, 3600000000000"})
    void usesTheShorterTimeout(String header, long parameterMicros, long expectedNanos) throws IOException {
        var request = createRequest("echo", TEXT)
                .putParameters(
                        "timeout",
                        InferParameter.newBuilder()
                                .setInt64Param(parameterMicros)
                                .build());
        client.callMethod("ModelInfer", request, "grpc-timeout", header);
        assertThat(fixture.lastTimeoutNanos).isEqualTo(expectedNanos);
    }

    @ParameterizedTest
    @CsvSource({"gzip, 100", "deflate, 100", "gzip, 3000000", "deflate, 3000000"})
    void inflatesMessages(String encoding, int elementBytes) throws IOException {
        var request = createRequest("echo", new byte[elementBytes]).build();
        int streamId = client.sendBody(
                "ModelInfer", frameMessage(1, compress(encoding, request.toByteArray())), "grpc-encoding", encoding);
        assertThat(ModelInferResponse.parseFrom(client.readResponse(streamId).getMessage())
                        .getRawOutputContentsList())
                .isEqualTo(request.getRawInputContentsList());
    }

    @Test
    void refusesMessagesBeyondTheLimitBeforeAndAfterInflating() throws IOException {
        int announced = client.startStream("ModelInfer");
        client.writeData(announced, new byte[] {0, 0x7f, 0, 0, 0}, 5, false);
        assertThat(client.readResponse(announced).trailers()).containsEntry("modelpool-reason", "TOO_LARGE");
        int compressed = client.sendBody(
                "ModelInfer", frameMessage(1, compress("gzip", new byte[65 << 20])), "grpc-encoding", "gzip");
        assertThat(client.readResponse(compressed).trailers()).containsEntry("modelpool-reason", "TOO_LARGE");
    }

    @Test
    void refusesInvalidHeadersAndUnknownMethods() throws IOException {
        assertThat(client.callMethod("ModelInfer", createRequest("echo", TEXT), "grpc-timeout", "soon")
                        .trailers()
                        .get("grpc-message"))
                .contains("grpc-timeout 'soon'");
        assertThat(client.callMethod("ModelInfer", createRequest("echo", TEXT), "grpc-encoding", "snappy")
                        .trailers())
                .containsEntry("grpc-status", "12")
                .containsEntry("grpc-accept-encoding", "gzip,deflate")
                .hasEntrySatisfying(
                        "grpc-message", message -> assertThat(message).contains("'snappy'"));
        assertThat(client.callMethod("TraceSetting", createRequest("echo", TEXT))
                        .trailers())
                .containsEntry("grpc-status", "12");
        assertThat(client.callMethod("ModelInfer", createRequest("echo", TEXT), "content-type", "text/plain")
                        .trailers())
                .containsEntry(":status", "415");
    }

    @Test
    void answersEveryMutatedStreamExactlyOnce() throws IOException {
        Random random = new Random(7);
        byte[] valid =
                frameMessage(0, createRequest("echo", TEXT).setId("id").build().toByteArray());
        for (int iteration = 0; iteration < 3000; iteration++) {
            boolean mutated = iteration % 4 != 0;
            byte[] body = mutated && random.nextBoolean()
                    ? Arrays.copyOf(valid, random.nextInt(2 * valid.length))
                    : valid.clone();
            for (int count = random.nextInt(3); mutated && body.length > 0 && count > 0; count--) {
                body[random.nextInt(body.length)] = (byte) random.nextInt();
            }
            int streamId = client.startStream(
                    mutated && iteration % 5 == 0 ? "ModelMetadata" : "ModelInfer", "grpc-encoding", "gzip");
            client.writeData(streamId, body, 1 + random.nextInt(valid.length), true);
            assertThat(client.readResponse(streamId).trailers().get("grpc-status"))
                    .as("iteration %d", iteration)
                    .isIn(mutated ? List.of("0", "3", "5", "11") : List.of("0"));
        }
    }

    @Test
    void answersHealthAndMetadata() throws IOException {
        assertThat(ServerLiveResponse.parseFrom(client.callMethod("ServerLive", ServerLiveRequest.newBuilder())
                                .getMessage())
                        .getLive())
                .isTrue();
        assertThat(ServerReadyResponse.parseFrom(client.callMethod("ServerReady", ServerReadyRequest.newBuilder())
                                .getMessage())
                        .getReady())
                .isTrue();
        assertThat(ModelReadyResponse.parseFrom(client.callMethod(
                                        "ModelReady",
                                        ModelReadyRequest.newBuilder().setName("hold"))
                                .getMessage())
                        .getReady())
                .isFalse();
        var model = ModelMetadataResponse.parseFrom(client.callMethod(
                        "ModelMetadata", ModelMetadataRequest.newBuilder().setName("echo"))
                .getMessage());
        assertThat(model.getVersionsList()).containsExactly(FrontendFixture.DIGEST);
        assertThat(model.getInputs(0).getShapeList()).containsExactly(-1L, 2L);
        assertThat(client.callMethod(
                                "ModelMetadata",
                                ModelMetadataRequest.newBuilder()
                                        .setName("echo")
                                        .setVersion("1.0.0"))
                        .trailers()
                        .get("grpc-message"))
                .startsWith("UNKNOWN_MODEL")
                .contains("'echo'", "'1.0.0'");
    }

    @Test
    void refusesParametersThatWouldChangeTheResult() throws IOException {
        InferParameter three = InferParameter.newBuilder().setInt64Param(3).build();
        var shared = createRequest("echo", TEXT);
        shared.getInputsBuilder(0).putParameters("shared_memory_byte_size", three);
        for (var request : List.of(shared, createRequest("echo", TEXT).putParameters("sequence_id", three))) {
            assertThat(client.callMethod("ModelInfer", request).trailers().get("grpc-message"))
                    .startsWith("BAD_REQUEST")
                    .contains("is not supported");
        }
        InferParameter zero = InferParameter.newBuilder().setInt64Param(0).build();
        assertThat(client.callMethod("ModelInfer", createRequest("echo", TEXT).putParameters("sequence_id", zero))
                        .trailers())
                .containsEntry("grpc-status", "0");
    }

    @Test
    void metadataOfAModelThatCannotLoadIsRefused() throws IOException {
        fixture.signatureRefusal = new Failure(Reason.MODEL_LOADING, "MODEL_LOADING: no room", "", 1000);

        for (String method : List.of("ModelMetadata", "ModelConfig")) {
            assertThat(client.callMethod(
                                    method, ModelMetadataRequest.newBuilder().setName("echo"))
                            .trailers())
                    .containsEntry("grpc-status", "8");
        }
        assertThat(client.callMethod(
                                "ModelReady", ModelReadyRequest.newBuilder().setName("echo"))
                        .trailers())
                .containsEntry("grpc-status", "0");
    }

    @Test
    void answersModelConfig() throws IOException {
        var config = ModelConfigResponse.parseFrom(client.callMethod(
                                "ModelConfig", ModelMetadataRequest.newBuilder().setName("echo"))
                        .getMessage())
                .getConfig();
        assertThat(config.getOutput(0).getDataType().name()).isEqualTo("TYPE_INT16");
        assertThat(config.getInput(0).getDimsList()).containsExactly(-1L, 2L);
    }

    @Test
    void healthServiceFollowsReadiness() throws IOException {
        String path = "/grpc.health.v1.Health/";
        assertThat(HealthCheckResponse.parseFrom(client.callMethod(path + "Check", HealthCheckRequest.newBuilder())
                                .getMessage())
                        .getStatus())
                .isEqualTo(ServingStatus.SERVING);
        assertThat(client.callMethod(
                                path + "Check", HealthCheckRequest.newBuilder().setService("other"))
                        .trailers())
                .containsEntry("grpc-status", "5");
        client.callMethod("ModelInfer", createRequest("echo", TEXT));

        int streamId = client.sendBody(path + "Watch", frameMessage(0, new byte[0]));
        assertThat(client.readData(streamId, 7)).endsWith(ServingStatus.SERVING_VALUE);
        fixture.ready = false;
        assertThat(client.readData(streamId, 14)).endsWith(ServingStatus.NOT_SERVING_VALUE);
        client.writeFrame(Http2FrameTypes.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});
    }

    @Test
    void describesItsServiceThroughReflection() throws IOException {
        var request = UnknownFieldSet.newBuilder()
                .mergeLengthDelimitedField(4, ByteString.copyFromUtf8("inference.GRPCInferenceService"));
        var response = UnknownFieldSet.parseFrom(
                client.callMethod("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", request)
                        .getMessage());
        var files = UnknownFieldSet.parseFrom(
                response.getField(4).getLengthDelimitedList().getFirst());
        assertThat(FileDescriptorProto.parseFrom(
                        files.getField(1).getLengthDelimitedList().getFirst()))
                .isEqualTo(InferenceProto.getDescriptor().toProto());
    }
}
