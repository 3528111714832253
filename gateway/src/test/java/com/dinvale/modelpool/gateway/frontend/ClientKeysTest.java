package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataRequest;
import com.dinvale.modelpool.api.proto.inference.ServerMetadataRequest;
import com.dinvale.modelpool.api.proto.inference.ServerReadyRequest;
import com.dinvale.modelpool.transport.Security;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientKeysTest {
    @AutoClose
    private final FrontendFixture fixture = new FrontendFixture(KeyMode.REQUIRED, Security.LOOPBACK, Duration.ZERO);

    private static ClientKey createKey(String key, String model) {
        return ClientKey.newBuilder()
                .setName("name-of-" + model)
                .setKeySha256(ByteString.copyFrom(Digests.createSha256().digest(key.getBytes(UTF_8))))
                .addModels(model)
                .build();
    }

    @BeforeEach
    void addKeys() {
        fixture.setClientKeys(createKey("one", "echo"), createKey("all", "*"));
    }

    private int postWithKey(String authorization, String model) {
        return fixture.send(fixture.createRequest("/v2/models/" + model + "/infer")
                        .header("Authorization", authorization)
                        .POST(BodyPublishers.ofString(RestProtocolTest.BODY)))
                .statusCode();
    }

    @ParameterizedTest
    @CsvSource({
        "own, modelpool-tenant, acme, 200, ''",
        "own, modelpool-tenant, other, 403, belongs to tenant 'acme'",
        "plain, modelpool-tenant, name-of-echo, 200, ''",
        "plain, modelpool-tenant, acme, 403, --any-tenant",
        "any, modelpool-tenant, a@b.c, 200, ''",
        "any, modelpool-tenant, a b, 400, U+0020 at index 1",
        "any, modelpool-tenant, LONG, 400, 129 characters",
        "any, modelpool-priority, bulk, 200, ''",
        "any, modelpool-priority, critical, 200, ''",
        "any, modelpool-priority, low, 400, one of bulk"
    })
    void checksTenantAndPriority(String key, String header, String value, int status, String message) {
        fixture.setClientKeys(
                createKey("plain", "echo"),
                createKey("own", "*").toBuilder()
                        .setName("own")
                        .setTenant("acme")
                        .build(),
                createKey("any", "*").toBuilder()
                        .setName("any")
                        .setAnyTenant(true)
                        .build());
        var reply = fixture.send(fixture.createRequest("/v2/models/echo/infer")
                .header("Authorization", "Bearer " + key)
                .header(header, value.replace("LONG", "x".repeat(129)))
                .POST(BodyPublishers.ofString(RestProtocolTest.BODY)));
        assertThat(reply.statusCode()).isEqualTo(status);
        assertThat(reply.body()).asString().contains(message);
    }

    @Test
    void unrelatedRevisionDoesNotMakeADenialStale() {
        fixture.policyOnIoThreads = fixture.getPolicy();
        fixture.setClientKeys(
                createKey("one", "echo"),
                createKey("added", "echo").toBuilder().setName("added").build());
        assertThat(postWithKey("Bearer wrong", "echo")).isEqualTo(401);
        assertThat(postWithKey("Bearer one", "hold")).isEqualTo(403);
        assertThat(postWithKey("Bearer added", "echo")).isIn(200, 503);
    }

    @ParameterizedTest
    @CsvSource({
        "Bearer one, echo, 200, 0",
        "bearer all, echo, 200, 0",
        "Bearer one, hold, 403, 7",
        "Bearer one, absent, 403, 7",
        "Bearer all, absent, 404, 5",
        "Bearer wrong, echo, 401, 16",
        "one, echo, 401, 16",
        "Bearer, absent, 401, 16"
    })
    void checksInferenceAndMetadataOnBothProtocols(
            String authorization, String model, int httpStatus, String grpcStatus) throws IOException {
        assertThat(postWithKey(authorization, model)).isEqualTo(httpStatus);
        assertThat(fixture.send(fixture.createRequest("/v2/models/" + model).header("Authorization", authorization))
                        .statusCode())
                .isEqualTo(httpStatus);
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            assertThat(client.callMethod(
                                    "ModelInfer",
                                    RawGrpcClient.createRequest(model, new byte[1]),
                                    "authorization",
                                    authorization)
                            .trailers())
                    .containsEntry("grpc-status", grpcStatus);
            assertThat(client.callMethod(
                                    "ModelMetadata",
                                    ModelMetadataRequest.newBuilder().setName(model),
                                    "authorization",
                                    authorization)
                            .trailers())
                    .containsEntry("grpc-status", grpcStatus);
        }
        assertThat(fixture.admissionCount).hasValue(httpStatus == 200 ? 2 : 0);
    }

    @ParameterizedTest
    @CsvSource({"Bearer one, echo, 200", "Bearer one, hold, 403", "Bearer wrong, echo, 401", "one, echo, 401"})
    void checksRestOverHttp2(String authorization, String model, String httpStatus) throws IOException {
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            String path = "/v2/models/" + model;
            byte[] body = RestProtocolTest.BODY.getBytes(UTF_8);
            int inferenceId = client.sendBody(path + "/infer", body, "authorization", authorization);
            int metadataId = client.sendBody(path, new byte[0], ":method", "GET", "authorization", authorization);
            assertThat(client.readResponse(inferenceId).trailers()).containsEntry(":status", httpStatus);
            assertThat(client.readResponse(metadataId).trailers()).containsEntry(":status", httpStatus);
        }
        assertThat(fixture.admissionCount).hasValue(httpStatus.equals("200") ? 1 : 0);
    }

    @Test
    void onlyHealthNeedsNoKey() throws IOException {
        assertThat(fixture.send(fixture.createRequest("/v2/health/ready")).statusCode())
                .isEqualTo(200);
        assertThat(fixture.send(fixture.createRequest("/v2")).statusCode()).isEqualTo(401);
        assertThat(fixture.postJson("echo", RestProtocolTest.BODY).statusCode()).isEqualTo(401);
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            assertThat(client.callMethod("ServerReady", ServerReadyRequest.newBuilder())
                            .trailers())
                    .containsEntry("grpc-status", "0");
            assertThat(client.callMethod("ServerMetadata", ServerMetadataRequest.newBuilder())
                            .trailers())
                    .containsEntry("grpc-status", "16");
            assertThat(client.callMethod("ModelInfer", RawGrpcClient.createRequest("echo", new byte[1]))
                            .trailers())
                    .containsEntry("grpc-status", "16");
        }
    }

    @ParameterizedTest
    @CsvSource({"Bearer one, echo", "Bearer wrong, echo", "Bearer one, hold", "Bearer all, absent"})
    void gatewayWithoutALeaseJudgesNoKeyAndNoModel(String authorization, String model) throws IOException {
        fixture.leaseValid = false;
        assertThat(postWithKey(authorization, model)).isEqualTo(503);
        String modelPath = "/v2/models/" + model;
        for (String path : List.of("/v2", modelPath, modelPath + "/ready", modelPath + "/config")) {
            assertThat(fixture.send(fixture.createRequest(path).header("Authorization", authorization))
                            .body())
                    .contains("POLICY_STALE");
        }
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            for (String method :
                    List.of("ModelInfer", "ModelMetadata", "ModelReady", "ModelConfig", "ServerMetadata")) {
                var request = ModelMetadataRequest.newBuilder().setName(model);
                assertThat(client.callMethod(method, request, "authorization", authorization)
                                .trailers())
                        .containsEntry("modelpool-reason", "POLICY_STALE");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.0.1, true, , false",
        "127.0.0.1, true, one, true",
        "127.0.0.1, true, wrong, false",
        "127.0.0.1, false, one, false",
        "127.0.0.1, false, , true",
        "0.0.0.0, false, , false"
    })
    void defaultChecksEveryPresentedKey(String host, boolean poolHasKeys, String key, boolean expected) {
        if (!poolHasKeys) {
            fixture.setClientKeys();
        }
        ClientKeys keys = new ClientKeys(KeyMode.selectDefault(host));
        assertThat(keys.checkAccess(fixture.getPolicy(), key, "echo") == null).isEqualTo(expected);
    }

    @Test
    void revokingTheLastKeyDoesNotOpenALoopbackGateway() {
        PolicySnapshot policy = new PolicySnapshot(
                Policy.newBuilder().setRevision(3).setHasRevokedClientKey(true).build());

        Failure failure = new ClientKeys(KeyMode.selectDefault("127.0.0.1")).checkAccess(policy, null, "echo");

        assertThat(failure.reason()).isEqualTo(Reason.UNAUTHENTICATED);
    }

    @Test
    void overlongKeyIsWrongRatherThanAbsent() {
        String key = ClientKeys.parseKey("Bearer " + "x".repeat(1000));
        assertThat(new ClientKeys(KeyMode.OPTIONAL).checkAccess(fixture.getPolicy(), key, "echo"))
                .isNotNull();
    }

    @Test
    void keyThatIsRevokedBetweenItsCheckAndTheAdmissionIsRefused() {
        fixture.policyOnIoThreads = fixture.getPolicy();
        fixture.setClientKeys(createKey("all", "*"));
        assertThat(postWithKey("Bearer one", "echo")).isEqualTo(401);
        assertThat(fixture.admissionCount).hasValue(0);
        assertThat(postWithKey("Bearer all", "echo")).isEqualTo(200);
    }

    @Test
    void removedKeyStopsWorkingOnAnOpenConnection() {
        assertThat(postWithKey("Bearer one", "echo")).isEqualTo(200);
        fixture.setClientKeys(createKey("all", "*"));
        assertThat(postWithKey("Bearer one", "echo")).isEqualTo(401);
    }

    @Test
    void grpcDenialWithoutALeaseNamesTheModel() throws IOException {
        fixture.leaseValid = false;
        try (RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            assertThat(client.callMethod("ModelInfer", RawGrpcClient.createRequest("echo", new byte[1]))
                            .trailers()
                            .get("grpc-message"))
                    .startsWith("POLICY_STALE: model 'echo'");
        }
    }
}
