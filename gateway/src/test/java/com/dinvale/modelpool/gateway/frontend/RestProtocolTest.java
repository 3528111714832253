package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class RestProtocolTest {
    static final String BODY = createBody("receipt");

    private final FrontendFixture fixture = new FrontendFixture();

    static String createBody(String text) {
        return "{\"inputs\":[{\"name\":\"input\",\"datatype\":\"BYTES\",\"shape\":[1],\"data\":[\"" + text + "\"]}]}";
    }

    static String formatRequest(String model, String body, String moreHeaders) {
        return "POST /v2/models/" + model + "/infer HTTP/1.1\r\nHost: localhost\r\n" + moreHeaders + "Content-Length: "
                + body.length() + "\r\n\r\n" + body;
    }

    private static JsonNode parseBody(HttpResponse<String> response) {
        return JsonMapper.shared().readTree(response.body());
    }

    /** Returns what the gateway writes until it closes the connection. */
    private String exchangeText(String request) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.frontend.getHttpPort())) {
            socket.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @AfterEach
    void checkGatewayStillServesAndNothingLeaks() {
        try (fixture) {
            assertThat(fixture.postJson("echo", BODY).statusCode()).isEqualTo(200);
            fixture.waitUntilIdle();
        }
    }

    @Test
    void readsKeysInAnyOrderNestedDataAndByteOrderMark() {
        HttpResponse<String> response = fixture.postJson("echo/versions/sha256%3Aab", "\uFEFF" + """
                {"inputs": [{"data": [[1, 2], [3, -4]], "unknown": {"data": [9]}, "shape": [2, 2], "datatype": "INT8", "name": "a", "parameters": null},\r
                            {"name": "b", "shape": [3], "datatype": "FP32", "data": [0.5, NaN, "-Infinity"]}],\r
                 "model_name": "ignored", "parameters": {"timeout": 180000, "other": [1], "sequence_id": 0, "sequence_end": false}, "id": "r\\"1"}""");
        JsonNode result = parseBody(response);
        assertThat(((ObjectNode) result.path("parameters")).remove("gateway_us").isIntegralNumber())
                .isTrue();
        assertThat(result).isEqualTo(JsonMapper.shared().readTree("""
                {"model_name": "echo", "model_version": "DIGEST", "id": "r\\"1", "parameters":
                 {"digest": "DIGEST", "worker": "worker-7", "attempts": 2, "queue_us": 3, "model_us": 40000,
                  "other": [1], "modelpool_request_id": "r\\"1"},
                 "outputs": [{"name": "a", "datatype": "INT8", "shape": [2, 2], "data": [1, 2, 3, -4]},
                             {"name": "b", "datatype": "FP32", "shape": [3], "data": [0.5, "NaN", "-Infinity"]}]}""".replace("DIGEST", FrontendFixture.DIGEST)));
        assertThat(response.headers().firstValue("content-type")).contains("application/json");
        assertThat(fixture.lastTimeoutNanos).isEqualTo(180_000_000L);
        assertThat(fixture.lastVersion).isEqualTo("sha256:ab");
    }

    @ParameterizedTest
    @CsvSource({"identity, 10", "identity, 1000000", "gzip, 10", "deflate, 1000000"})
    void readsChunkedAndCompressedBodies(String encoding, int repeatCount) throws IOException {
        String text = "é€😀".repeat(repeatCount);
        byte[] plain = createBody(text).getBytes(UTF_8);
        byte[] body = encoding.equals("identity") ? plain : GrpcProtocolTest.compress(encoding, plain);
        var response = fixture.send(fixture.createRequest("/v2/models/echo/infer")
                .header("Content-Encoding", encoding)
                .expectContinue(true)
                .POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body))));
        assertThat(parseBody(response).at("/outputs/0/data/0").asString().equals(text))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "0, 3000", "1, 3000"})
    void readsPlainAndEscapedStringsAtAnyOffset(int byteOrderMarkCount, int repeatCount) {
        List<String> texts = new ArrayList<>();
        for (int index = 0; index < repeatCount; index++) {
            texts.addAll(List.of("", "é" + index, "\"" + index, index + "\\", "a\nb"));
        }
        JsonNode data = JsonMapper.shared().valueToTree(texts);
        String json =
                "\uFEFF".repeat(byteOrderMarkCount) + "{\"inputs\":[{\"name\":\"a\",\"datatype\":\"BYTES\",\"shape\":["
                        + texts.size() + "],\"data\":" + data.toPrettyString() + "}]}";
        assertThat(parseBody(fixture.postJson("echo", json)).at("/outputs/0/data"))
                .isEqualTo(data);
    }

    @Test
    void mixesBinaryAndJsonTensors() {
        String json = """
                {"inputs": [{"name": "a", "shape": [2], "datatype": "UINT8", "parameters": {"binary_data_size": 2}},
                            {"name": "b", "shape": [1], "datatype": "INT16", "data": [16961]}, {"name": "c", "shape": [0], "datatype": "BOOL", "data": []}],
                 "parameters": {"binary_data_output": true},
                 "outputs": [{"name": "b"}, {"name": "a", "parameters": {"binary_data": false}}]}""";
        var response = fixture.send(fixture.createRequest("/v2/models/echo/infer")
                .header("Inference-Header-Content-Length", "" + json.length())
                .POST(BodyPublishers.ofString(json + "xy")));
        int jsonBytes = (int) response.headers()
                .firstValueAsLong("Inference-Header-Content-Length")
                .orElseThrow();
        assertThat(response.body().substring(jsonBytes)).isEqualTo("AB");
        assertThat(JsonMapper.shared()
                        .readTree(response.body().substring(0, jsonBytes))
                        .path("outputs")
                        .toString())
                .isEqualTo(
                        "[{\"name\":\"b\",\"datatype\":\"INT16\",\"shape\":[1],\"parameters\":{\"binary_data_size\":2}},{\"name\":\"a\",\"datatype\":\"UINT8\",\"shape\":[2],\"data\":[120,121]}]");
    }

    @Test
    void derivesTheShapeOfABodyWithoutJson() {
        var response = fixture.send(fixture.createRequest("/v2/models/echo/infer")
                .header("Inference-Header-Content-Length", "0")
                .POST(BodyPublishers.ofString("aabbccddeeff")));
        assertThat(response.body()).contains("\"shape\":[3,2]").endsWith("}aabbccddeeff");
    }

    @ParameterizedTest
    @EnumSource(Reason.class)
    void mapsEveryReasonToItsStatusAndHeaders(Reason reason) {
        HttpResponse<String> response = fixture.postJson(reason.name(), BODY);
        assertThat(response.statusCode()).isEqualTo(reason.getHttpStatus());
        assertThat(parseBody(response).path("error").asString()).isEqualTo(reason + ": \"é\" 100%\r\n");
        assertThat(response.headers().firstValue("modelpool-outcome"))
                .contains(reason.getOutcome().getHeaderValue());
        assertThat(response.headers().firstValue("modelpool-reason")).contains(reason.name());
        assertThat(response.headers().firstValue("modelpool-fallback").orElse(null))
                .isEqualTo(reason.getOutcome() == Outcome.INVALID ? null : "manual-review");
        assertThat(response.headers().firstValue("retry-after").orElse(null))
                .isEqualTo(reason.getOutcome() == Outcome.OVERLOAD ? "2" : null);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | must be a JSON object
            {"inputs": [ | not valid JSON
            {} {} | continues after
            {"parameters": {"timeout": -1}} | 'timeout'
            {"parameters": {"sequence_id": 7}} | 'sequence_id' is not supported
            {"inputs": [], "outputs": [{"name": "a", "parameters": {"classification": "3"}}]} | must be a number of classes
            {"outputs": [{"name": "a", "parameters": {"shared_memory_region": "r"}}]} | 'shared_memory_region'
            {"inputs": [{"name": "a", "parameters": {"shared_memory_byte_size": 4}}]} | 'shared_memory_byte_size'
            {"inputs": [{"name": "a", "shape": [1], "datatype": "FLOAT", "data": [1]}]} | 'FLOAT'
            {"inputs": [{"name": "a", "shape": [2], "datatype": "INT8", "data": [1]}]} | needs 2 bytes
            {"inputs": [{"name": "a", "shape": [1], "datatype": "INT8", "data": [128]}]} | outside the range of INT8
            {"inputs": [{"name": "a", "shape": [1], "datatype": "UINT64", "data": [-1]}]} | outside the range of UINT64
            {"inputs": [{"name": "a", "shape": [1], "datatype": "FP16", "data": [1e9]}]} | outside the range of FP16
            {"inputs": [{"name": "a", "shape": [1], "datatype": "INT32", "data": [1.5]}]} | not of datatype INT32
            {"inputs": [{"name": "a", "shape": [1], "datatype": "BYTES", "data": ["\\ud800"]}]} | surrogate
            {"inputs": [{"name": "a", "shape": [-1], "datatype": "INT8", "data": [1]}]} | 'shape'
            {"inputs": [{"name": "a", "shape": [65536, 65536], "datatype": "INT8", "data": [1]}]} | their product
            {"inputs": [{"name": "a", "shape": [1], "datatype": "INT8", "parameters": {"binary_data_size": 1}}]} | only 0 bytes remain
            {"inputs": [{"name": "a", "shape": [1], "datatype": "INT8", "data": [1]}], "outputs": [{"name": "z"}]} | has no output 'z'
            """)
    void namesTheCauseOfABadRequest(String json, String expectedCause) {
        HttpResponse<String> response = fixture.postJson("echo", json);
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(parseBody(response).path("error").asString())
                .startsWith("BAD_REQUEST: model 'echo'")
                .contains(expectedCause);
    }

    @Test
    void refusesAnOversizedBodyBeforeItIsSent() throws IOException {
        assertThat(
                        exchangeText(
                                "POST /v2/models/echo/infer HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 99999999999\r\n\r\n"))
                .startsWith("HTTP/1.1 413")
                .contains("TOO_LARGE", "67108864");
        assertThat(fixture.postJson("echo", "x".repeat(65 << 20)).statusCode()).isEqualTo(413);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "not http at all\r\n\r\n",
                "POST /v2/models/echo/infer HTTP/1.1\r\nContent-Length: many\r\n\r\n",
                "POST /v2/models/echo/infer HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
                "GET /v2/models/%zz HTTP/1.0\r\n\r\n"
            })
    void answersMalformedHttpAndCloses(String request) throws IOException {
        assertThat(exchangeText(request)).startsWith("HTTP/1.1 400").contains("modelpool-reason: BAD_REQUEST");
    }

    @Test
    void limitsTheNumberOfHeaders() throws IOException {
        assertThat(exchangeText(formatRequest("echo", BODY, "a: b\r\n".repeat(100))))
                .startsWith("HTTP/1.1 431")
                .contains("64 headers");
    }

    @ParameterizedTest
    @CsvSource({
        "GET /v2/models/echo/infer, Host: a, 405, Allow: POST",
        "DELETE /v2/models/echo, Host: a, 405, Allow: GET",
        "POST /v2/models/echo/infer, Content-Encoding: br, 415, Accept-Encoding: gzip",
        "GET http://localhost:8000/v2/models/echo, Host: a, 200, versions",
        "GET HTTPS://localhost/v2/health/live, Host: a, 200, live"
    })
    void usesTheStatusCodesOfHttp(String methodAndTarget, String header, int expectedStatus, String expectedText)
            throws IOException {
        assertThat(exchangeText(methodAndTarget + " HTTP/1.1\r\nConnection: close\r\n" + header + "\r\n\r\n"))
                .startsWith("HTTP/1.1 " + expectedStatus)
                .contains(expectedText);
    }

    @Test
    void answersEveryRequestThatPrecedesAHalfClose() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), fixture.frontend.getHttpPort())) {
            socket.setSoTimeout((int) FrontendFixture.TIMEOUT.toMillis());
            socket.getOutputStream()
                    .write((formatRequest("hold", BODY, "") + formatRequest("expand", createBody("second"), ""))
                            .getBytes(UTF_8));
            socket.shutdownOutput();
            assertThat(socket.getInputStream().readNBytes(4)).asString(UTF_8).isEqualTo("HTTP");
            fixture.waitUntil("the first call", () -> !fixture.heldReplies.isEmpty());
            fixture.releaseHeldCalls();
            assertThat(socket.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .startsWith("/1.1 200")
                    .containsSubsequence("receipt", "HTTP/1.1 200")
                    .hasSizeGreaterThan(4 << 20)
                    .endsWith("]}]}");
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        StringBuilder requests = new StringBuilder();
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            requests.append(formatRequest("echo", createBody("text-" + index), ""))
                    .append(formatRequest("NO_CAPACITY", BODY, ""))
                    .append("HEAD /v2/health/live HTTP/1.1\r\n\r\n");
            expected.addAll(List.of("HTTP/1.1 200", "text-" + index, "HTTP/1.1 429", "HTTP/1.1 200"));
        }
        String replies = exchangeText(requests + formatRequest("NO_CAPACITY", BODY, "Connection: close\r\n"));
        expected.add("HTTP/1.1 429");
        assertThat(Pattern.compile("HTTP/1.1 \\d+|text-\\d+|\"live\"")
                        .matcher(replies)
                        .results()
                        .map(MatchResult::group))
                .isEqualTo(expected);
    }

    @Test
    void answersHealthMetadataAndMetrics() {
        assertThat(fixture.send(fixture.createRequest("/v2/health/ready")).body())
                .isEqualTo("{\"live\":true,\"ready\":true}");
        assertThat(fixture.send(fixture.createRequest("/v2/")).body()).contains("\"binary_tensor_data\"");
        assertThat(parseBody(fixture.send(fixture.createRequest("/v2/models/echo")))
                        .at("/inputs/0")
                        .toString())
                .isEqualTo("{\"name\":\"x\",\"datatype\":\"INT16\",\"shape\":[-1,2]}");
        assertThat(fixture.send(fixture.createRequest("/v2/models/echo/versions/" + FrontendFixture.DIGEST + "/ready"))
                        .statusCode())
                .isEqualTo(200);
        assertThat(parseBody(fixture.send(fixture.createRequest("/v2/models/echo/config")))
                        .at("/input/0")
                        .toString())
                .isEqualTo("{\"name\":\"x\",\"data_type\":\"TYPE_INT16\",\"dims\":[-1,2]}");
        assertThat(fixture.send(fixture.createRequest("/v2/models/hold/ready")).statusCode())
                .isEqualTo(503);
        assertThat(fixture.send(fixture.createRequest("/v2/models/absent")).statusCode())
                .isEqualTo(404);
        assertThat(fixture.send(fixture.createRequest("/v2/models/echo/infer")).body())
                .contains("takes POST");
        assertThat(fixture.send(fixture.createRequest("/metrics")).body())
                .contains("modelpool_gateway_buffered_bytes", "modelpool_gateway_slow_clients_total");
    }

    @Test
    void callsThatNeedTheTensorsOfAModelThatCannotLoadAreRefused() throws Exception {
        fixture.signatureRefusal = new Failure(Reason.MODEL_LOADING, "MODEL_LOADING: no room", "", 1000);

        assertThat(List.of(
                        fixture.createRequest("/v2/models/echo"),
                        fixture.createRequest("/v2/models/echo/config"),
                        fixture.createRequest("/v2/models/echo/infer")
                                .header(RestApi.JSON_LENGTH_HEADER, "0")
                                .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[4]))))
                .allSatisfy(request ->
                        assertThat(fixture.send(request).statusCode()).isEqualTo(429));
    }
}
