package com.dinvale.modelpool.system;

import static com.dinvale.modelpool.system.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.InvalidRequestException;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ClusterSpec;
import com.dinvale.modelpool.launcher.SyntheticArtifact;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Unmodified third-party clients, bad input and floods, against one cluster. Needs curl, grpcurl and tritonclient. */
class InferenceProtocolTest {
    private static final String GATEWAY = "gateway-0";
    private static final SyntheticArtifact ARTIFACT = new SyntheticArtifact(1, 0, "wait", "protocol", 64 << 10);
    private static final String JSON_BODY =
            "{\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"receipt\"]}]}";

    private static TestCluster cluster;
    private static ClusterNode gateway;
    private static ModelPoolClient client;
    private static String digest;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = new TestCluster(directory, ClusterSpec.createSmall(2, 1, 1).withWorkerSize(4, 1L << 30, 4));
        digest = cluster.pushModel(ARTIFACT);
        cluster.applyPool("""
                models:
                  - {name: served, priority: critical, deadline: 20s, approved_digests: [DIGEST], memory: 128MiB, quota: {rate: 10000}, reserve: {slots: 2, replicas: 2}}
                  - {name: limited, fallback: manual-review, approved_digests: [DIGEST], memory: 128MiB, quota: {rate: 1, burst: 1}, reserve: {slots: 0.5, replicas: 1}}
                  - {name: slow, deadline: 20s, approved_digests: [SLOW], quota: {rate: 10000}, reserve: {slots: 1, replicas: 1}}
                  - {name: unapproved, approved_digests: [], quota: {rate: 10000}}
                """.replace("DIGEST", digest).replace("SLOW", cluster.pushModel("slow", 100, 0)));
        gateway = cluster.getProcesses().getNode(GATEWAY);
        for (String model : List.of("served", "limited", "slow")) {
            TestCluster.waitUntil(
                    "a result of " + model,
                    () -> cluster.sendInference(GATEWAY, model, "").statusCode() == 200);
        }
        client = ModelPoolClient.builder(List.of(Address.parseAddress(gateway.grpc())))
                .setRetryOverloads(false)
                .build();
    }

    @AfterAll
    static void stopCluster() {
        try (TestCluster unused = cluster) {
            client.close();
        }
    }

    private static InferenceRequest createRequest(String model, byte[] element) {
        return InferenceRequest.create(model, List.of(Tensor.createBytes("input", element)), TestCluster.TIMEOUT);
    }

    private static String encodeBase64(String text) {
        return Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
    }

    private static CommandResult runGrpcurl(String model, String contents) {
        String request = "{\"model_name\":\"" + model
                + "\",\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1]" + contents + "}";
        return runCommand(List.of(
                "grpcurl",
                "-plaintext",
                "-v",
                "-d",
                request,
                gateway.grpc(),
                "inference.GRPCInferenceService/ModelInfer"));
    }

    /** Skips the test if {@code command} fails, except in CI, which installs every tool. */
    private static void assumeInstalled(String... command) {
        assumeTrue(
                System.getenv("CI") != null || runCommand(List.of(command)).exitStatus() == 0,
                "needs the tools that .ci/run installs");
    }

    private static void checkCriticalModelServes() {
        assertThat(cluster.sendInference(GATEWAY, "served", "receipt").body())
                .contains(cluster.computeExpectedOutput(digest, "receipt"));
    }

    @Test
    void onlyGatewayIsPreferredAndReportsItsLag() {
        TestCluster.waitUntil(
                "200 from /v2/health/preferred",
                () -> cluster.sendHttp(cluster.createRequest(GATEWAY, "/v2/health/preferred"))
                                .statusCode()
                        == 200);
        TestCluster.waitUntil(
                "a measured lag", () -> cluster.readMetric(GATEWAY, "modelpool_gateway_loop_lag_seconds") > 0);
        assertThat(cluster.sendHttp(cluster.createRequest(GATEWAY, "/metrics")).body())
                .contains("modelpool_gateway_slow 0");
    }

    @Test
    void curlGetsResultsAndRefusals() {
        String url = "http://" + gateway.http() + "/v2/models/";
        assertThat(runCommand(List.of("curl", "--noproxy", "*", "-sS", "-d", JSON_BODY, url + "served/infer"))
                        .requireSuccess())
                .contains(cluster.computeExpectedOutput(digest, "receipt"), digest);
        assertThat(runCommand(List.of("curl", "--noproxy", "*", "-sSi", "-d", JSON_BODY, url + "limited/infer?[1-10]"))
                        .requireSuccess())
                .contains(
                        "HTTP/1.1 429",
                        "modelpool-outcome: overload",
                        "modelpool-reason: QUOTA_EXCEEDED",
                        "modelpool-fallback: manual-review",
                        "Retry-After: ");
    }

    @Test
    void grpcurlNeedsNoProtoFileAndGetsTheEncodingOfItsRequest() {
        assumeInstalled("env", "grpcurl", "-version");
        assertThat(runCommand(List.of("grpcurl", "-plaintext", gateway.grpc(), "describe"))
                        .requireSuccess())
                .contains("rpc ModelInfer");
        String expected = cluster.computeExpectedOutput(digest, "hi");
        String typed = ",\"contents\":{\"bytes_contents\":[\"" + encodeBase64("hi") + "\"]}}]";
        assertThat(runGrpcurl("served", typed).requireSuccess())
                .containsPattern("\"bytes_?[cC]ontents\"")
                .contains(encodeBase64(expected));
        assertThat(runGrpcurl("served", "}],\"raw_input_contents\":[\"" + encodeBase64("\2\0\0\0hi") + "\"]")
                        .requireSuccess())
                .containsPattern("\"raw_?[oO]utput")
                .contains(encodeBase64("@\0\0\0" + expected));
        CommandResult refused = runGrpcurl("unapproved", typed);
        assertThat(refused.output() + refused.errors())
                .contains("ResourceExhausted", "modelpool-reason: NO_CAPACITY", "grpc-retry-pushback-ms: ");
    }

    @ParameterizedTest
    @CsvSource({"http, 429, 404", "grpc, StatusCode.RESOURCE_EXHAUSTED, StatusCode.NOT_FOUND"})
    void tritonclientGetsResultsAndRefusals(String protocol, String overloadStatus, String unknownStatus) {
        assumeInstalled("env", "python3", "-c", "import tritonclient." + protocol);
        Path script = TestCluster.CHECKOUT.resolve("system-tests/src/test/resources/triton_interoperability.py");
        String address = protocol.equals("http") ? gateway.http() : gateway.grpc();
        assertThat(runCommand(List.of(
                                "env",
                                "no_proxy=127.0.0.1",
                                "python3",
                                script.toString(),
                                protocol,
                                address,
                                ARTIFACT.formatHeader()))
                        .requireSuccess())
                .contains(overloadStatus + " QUOTA_EXCEEDED", unknownStatus + " UNKNOWN_MODEL");
    }

    @Test
    void inferCommandPrintsTheResultOrTheReason(@TempDir Path directory) throws IOException {
        Path requestFile = Files.writeString(directory.resolve("request.json"), "\uFEFF" + JSON_BODY + "\r\n");
        String expected = cluster.computeExpectedOutput(digest, "receipt");
        assertThat(cluster.runCommand("infer", "served", "--text", "receipt").requireSuccess())
                .contains(expected);
        assertThat(cluster.runCommand("infer", "served", "-f", requestFile.toString())
                        .requireSuccess())
                .contains(expected);
        Files.writeString(requestFile, "{\"parameters\": {\"timeout\": 1}, " + JSON_BODY.substring(1));
        assertThat(cluster.runCommand("infer", "served", "-f", requestFile.toString()))
                .matches(result -> result.exitStatus() == 1 && result.errors().contains("DEADLINE"));
        assertThat(cluster.runCommand("infer", "unapproved", "--text", ""))
                .matches(result -> result.exitStatus() == 1 && result.errors().contains("NO_CAPACITY"));
        assertThat(cluster.runCommand("infer", "absent", "--text", ""))
                .matches(result -> result.exitStatus() == 2 && result.errors().contains("UNKNOWN_MODEL"));
        assertThat(cluster.runCommand("measure", "served", "--duration", "300ms")
                        .requireSuccess())
                .contains("p99");
    }

    @Test
    void planReadsWhatMeasureHasMeasuredWithTheUsersFiles(@TempDir Path directory) throws IOException {
        Path requestFile = Files.writeString(directory.resolve("request.json"), JSON_BODY);
        Path dataFile = Files.writeString(directory.resolve("scan.jpg"), "scan");
        String profile = cluster.runCommand(
                        "measure",
                        "slow",
                        "-f",
                        requestFile.toString(),
                        "--data-file",
                        dataFile.toString(),
                        "--duration=1ms",
                        "--json")
                .requireSuccess();
        JsonNode report = JsonMapper.shared().readTree(profile);
        assertThat(report.path("result_count").asInt()).isEqualTo(2);
        assertThat(report.at("/service_ms/p50").asDouble()).isGreaterThanOrEqualTo(100);

        Path profileFile = Files.writeString(directory.resolve("profile.json"), "\uFEFF" + profile);
        JsonNode plan = JsonMapper.shared()
                .readTree(TestCluster.runModelpool(
                                "plan", "--rate=100", "--p99=20s", "--profile=" + profileFile, "--json")
                        .requireSuccess());
        assertThat(plan.path("slots").asInt())
                .isGreaterThan(10)
                .isLessThan(plan.path("replicas").asInt());
        assertThat(TestCluster.runModelpool("plan", "--rate=100", "--p99=20s", "--profile=" + requestFile))
                .matches(result -> result.exitStatus() == 2 && result.errors().contains("service_samples_ms"));
    }

    @Test
    void quotaCapacityAndUnknownModelHaveDistinctReasons() {
        assertThat(Stream.of("limited", "limited", "limited", "limited", "limited", "unapproved", "absent")
                        .map(model -> cluster.sendInference(GATEWAY, model, ""))
                        .map(response -> response.statusCode() + " "
                                + response.headers()
                                        .firstValue("modelpool-reason")
                                        .orElse("")))
                .contains("429 QUOTA_EXCEEDED", "429 NO_CAPACITY", "404 UNKNOWN_MODEL");
    }

    @Test
    void versionsResolveAlikeOnBothProtocols() throws InterruptedException {
        for (String version :
                List.of("", digest, digest.toUpperCase(Locale.ROOT), "1.0.0", "sha256:" + "0".repeat(64))) {
            HttpResponse<String> rest =
                    cluster.sendHttp(cluster.createRequest(GATEWAY, "/v2/models/served/versions/" + version + "/infer")
                            .POST(BodyPublishers.ofString(JSON_BODY)));
            boolean approved = version.isEmpty() || version.equalsIgnoreCase(digest);
            assertThat(rest.statusCode()).as(version).isEqualTo(approved ? 200 : 404);
            try {
                assertThat(((InferenceReply.Result) client.infer(
                                        createRequest("served", new byte[1]).withVersion(version)))
                                .digest())
                        .isEqualTo(digest);
                assertThat(approved).isTrue();
            } catch (InvalidRequestException e) {
                assertThat(e.getMessage()).startsWith("UNKNOWN_MODEL").contains("served", version);
                assertThat(rest.body()).contains(e.getMessage());
            }
        }
    }

    @Test
    void badInputHarmsNoOtherRequest() throws Exception {
        CompletableFuture<InferenceReply> inProgress = client.inferAsync(createRequest("slow", new byte[1]));
        for (String body : List.of(
                "",
                "{",
                "[".repeat(100_000),
                JSON_BODY.replace("BYTES", "FP32"),
                JSON_BODY.replace("[1]", "[2]"),
                JSON_BODY.replace("\"input\"", "\"other\""),
                " ".repeat(65 << 20))) {
            HttpResponse<String> response = cluster.sendHttp(
                    cluster.createRequest(GATEWAY, "/v2/models/served/infer").POST(BodyPublishers.ofString(body)));
            assertThat(response.statusCode()).isEqualTo(body.length() > 64 << 20 ? 413 : 400);
            assertThat(response.headers().firstValue("modelpool-outcome")).contains("invalid");
            checkCriticalModelServes();
        }
        for (String listener : List.of(gateway.http(), gateway.grpc())) {
            Address address = Address.parseAddress(listener);
            try (Socket socket = new Socket(address.host(), address.port())) {
                socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
                socket.getOutputStream()
                        .write("\0\1 not a request \r\n\r\n".repeat(5).getBytes(UTF_8));
                assertThat(socket.getInputStream().readAllBytes())
                        .as("an error, then the end of the stream")
                        .isNotEmpty();
            }
        }
        checkCriticalModelServes();
        assertThat(inProgress.get()).isInstanceOf(InferenceReply.Result.class);
    }

    @Test
    void floodOfLargeRequestsIsRefusedAndLeavesNothingBuffered() throws InterruptedException {
        InferenceRequest large = createRequest("limited", new byte[4 << 20]);
        List<InferenceReply> replies = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            var calls =
                    Stream.generate(() -> client.inferAsync(large)).limit(20).toList();
            checkCriticalModelServes();
            calls.forEach(call -> replies.add(call.join()));
        }
        assertThat(replies)
                .filteredOn(InferenceReply.Overload.class::isInstance)
                .hasSizeGreaterThan(300);
        assertThat(replies).doesNotHaveAnyElementsOfTypes(InferenceReply.Fallback.class);
        waitUntilIdle();
    }

    @Test
    void disconnectedClientsLeaveNoCallBehind() throws IOException, InterruptedException {
        Address address = gateway.parseHttpAddress();
        for (int count = 0; count < 200; count++) {
            try (Socket socket = new Socket(address.host(), address.port())) {
                socket.getOutputStream()
                        .write(("POST /v2/models/slow/infer HTTP/1.1\r\nContent-Length: " + JSON_BODY.length()
                                        + "\r\n\r\n" + JSON_BODY)
                                .getBytes(UTF_8));
                client.inferAsync(createRequest("slow", new byte[1])).cancel(false);
            }
        }
        waitUntilIdle();
        TestCluster.waitUntil(
                "a result of slow",
                () -> cluster.sendInference(GATEWAY, "slow", "").statusCode() == 200);
        for (int count = 0; count < 10; count++) {
            assertThat(client.infer(createRequest("slow", new byte[1]))).isInstanceOf(InferenceReply.Result.class);
        }
    }

    private static void waitUntilIdle() {
        TestCluster.waitUntil(
                "no open call and no buffered byte",
                () -> cluster.readMetric(GATEWAY, "modelpool_gateway_open_calls")
                                + cluster.readMetric(GATEWAY, "modelpool_gateway_buffered_bytes")
                        == 0);
        assertThat(cluster.readMetric(GATEWAY, "modelpool_gateway_connections")).isPositive();
    }

    @Test
    void repliesAreCountedAsTheyAreWritten() {
        String series = "modelpool_gateway_requests_total{model=\"served\",outcome=\"invalid\",reason=\"BAD_REQUEST\"}";
        double initialCount = cluster.readMetric(GATEWAY, series);
        assertThat(cluster.sendHttp(cluster.createRequest(GATEWAY, "/v2/models/served/infer")
                                .POST(HttpRequest.BodyPublishers.ofString("{")))
                        .statusCode())
                .isEqualTo(400);
        assertThat(cluster.readMetric(GATEWAY, series)).isEqualTo(initialCount + 1);
    }
}
