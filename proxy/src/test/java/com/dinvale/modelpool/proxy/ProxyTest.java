package com.dinvale.modelpool.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.api.proto.GatewayDirectory;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.client.InferenceReply;
import com.dinvale.modelpool.client.InferenceRequest;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.testing.ResponsiveClock;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.Security;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProxyTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int BULK_THREAD_COUNT = 2;
    /** Each shard has two to a gateway. */
    private static final int CONNECTION_COUNT = 2 * (2 + BULK_THREAD_COUNT);

    private static final int BUFFER_BYTES = 32 << 20;
    /** A request must be uploaded and forwarded within it. */
    private static final int SHORT_DEADLINE_MILLIS = 3000;

    @AutoClose
    private final ResponsiveClock clock = new ResponsiveClock();

    @AutoClose
    private final FakeGateway first = new FakeGateway(clock);

    @AutoClose
    private final FakeGateway second = new FakeGateway(clock);

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    private ProxyNode proxy;

    private void startProxy(FakeGateway... gateways) {
        startProxy("127.0.0.1", gateways);
    }

    private void startProxy(String host, FakeGateway... gateways) {
        proxy = createProxy(host, new Security(null, true), gateways);
        waitUntil(() -> readMetric("gateways_ready") == 2 * gateways.length);
    }

    private ProxyNode createProxy(String host, Security security, FakeGateway... gateways) {
        return ProxyNode.start(
                new ProxySettings(
                        new Address(host, 0),
                        new Address(host, 0),
                        security,
                        false,
                        Stream.of(gateways).map(gateway -> gateway.address).toList(),
                        "near",
                        null,
                        true,
                        BULK_THREAD_COUNT,
                        BUFFER_BYTES,
                        Duration.ZERO,
                        Duration.ZERO),
                clock::getNanos);
    }

    @AfterEach
    void stopProxy() {
        if (proxy != null) {
            waitUntil(() -> readMetric("buffered_bytes") == 0);
            proxy.drainAndStop();
        }
        http.shutdownNow();
    }

    private static void waitUntil(BooleanSupplier condition) {
        for (long startNanos = System.nanoTime(); !condition.getAsBoolean(); LockSupport.parkNanos(2_000_000)) {
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
        }
    }

    private HttpRequest.Builder createRequest(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + proxy.getHttpPort() + path))
                .timeout(TIMEOUT);
    }

    private CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString(ISO_8859_1));
    }

    private HttpRequest.Builder createInference(String model, String body) {
        return createRequest("/v2/models/" + model + "/infer")
                .POST(HttpRequest.BodyPublishers.ofString(body, ISO_8859_1));
    }

    private HttpResponse<String> infer(String model, String body) {
        return sendRequest(createInference(model, body)).join();
    }

    private List<CompletableFuture<HttpResponse<String>>> startCalls(String model, int callCount) {
        return IntStream.range(0, callCount)
                .mapToObj(index -> sendRequest(createInference(model, "{}")))
                .toList();
    }

    private double readMetric(String name) {
        return sendRequest(createRequest("/metrics"))
                .join()
                .body()
                .lines()
                .filter(line -> line.startsWith("modelpool_proxy_" + name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .sum();
    }

    private static void assertLocalReply(HttpResponse<String> response, Reason reason) {
        assertThat(response.statusCode()).isEqualTo(reason.getHttpStatus());
        assertThat(response.headers().map())
                .containsEntry("modelpool-reason", List.of(reason.name()))
                .containsEntry("modelpool-outcome", List.of(reason.getOutcome().getHeaderValue()));
        assertThat(response.body()).startsWith("{\"error\":\"" + reason);
    }

    /** Sends {@code text}, closes the sending side, and returns all that the proxy answers. */
    private String exchangeText(String text) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxy.getHttpPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.getOutputStream().write(text.getBytes(ISO_8859_1));
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 70_000, 9 << 20})
    void relaysBodiesAndHeadersUnchanged(int bodyBytes) {
        startProxy(first);
        byte[] body = new byte[bodyBytes];
        new Random(1).nextBytes(body);
        String text = new String(body, ISO_8859_1);
        HttpResponse<String> response = sendRequest(createInference("bulk", text)
                        .expectContinue(bodyBytes > 1000)
                        .header("Authorization", "Bearer key")
                        .header("traceparent", "00-ab-cd-01"))
                .join();
        assertThat(response.body().equals(text)).isTrue();
        assertThat(response.headers().firstValue("modelpool-worker")).contains("worker-7");
        assertThat(first.arrivals).singleElement().satisfies(arrival -> {
            assertThat(arrival.headers().get("authorization")).hasToString("Bearer key");
            assertThat(arrival.headers().get("traceparent")).hasToString("00-ab-cd-01");
        });
    }

    @Test
    void answersPipelinedRequestsInOrderAfterAHalfClose() throws IOException {
        startProxy(first, second);
        assertThat(exchangeText("""
                        POST http://pool/v2/models/bulk/infer HTTP/1.1\r
                        Transfer-Encoding: chunked\r
                        \r
                        5\r
                        first\r
                        0\r
                        \r
                        GET /v2/health/live HTTP/1.1\r
                        \r
                        POST /v2/models/critical/infer HTTP/1.1\r
                        Content-Length: 5\r
                        \r
                        third"""))
                .containsSubsequence("200 OK", "first", "200 OK", "\"live\":true", "200 OK", "third");
    }

    @ParameterizedTest
    @CsvSource({
        "'Content-Length: 99999999999', 413",
        "'Content-Length: 10', 400",
        "'Content-Length: ten', 400",
        "'grpc-timeout: soon', 400",
        "'Cookie: LONG', 431",
        "'Via: LONGLONG', 431"
    })
    void refusesAMalformedRequestItself(String header, int expectedStatus) throws IOException {
        startProxy(first);
        String request = "POST /v2/models/bulk/infer HTTP/1.1\r\n" + header + "\r\n\r\n";
        assertThat(exchangeText(request.replace("LONG", "x".repeat(7800))))
                .startsWith("HTTP/1.1 " + expectedStatus)
                .contains("modelpool-outcome: invalid");
        assertThat(first.arrivals).isEmpty();
    }

    @Test
    void offLoopbackRelaysOnlyRequestsWithAKey() {
        startProxy("0.0.0.0", first);
        assertLocalReply(infer("bulk", "{}"), Reason.UNAUTHENTICATED);
        assertThat(sendRequest(createInference("bulk", "{}").header("Authorization", "Bearer key"))
                        .join()
                        .statusCode())
                .isEqualTo(200);
    }

    @Test
    void hedgesTheCallsOfAPausedGatewayAsDuplicates() {
        startProxy(first, second);
        first.pause();
        assertThat(startCalls("critical", 40))
                .allSatisfy(reply -> assertThat(reply.join().statusCode()).isEqualTo(200));
        assertThat(second.arrivals).hasSize(40);
        assertThat(second.countDuplicates())
                .isEqualTo((long) readMetric("duplicates"))
                .isLessThan(40);
    }

    @Test
    void givesUpEveryConnectionToAGatewayThatStaysPaused() {
        startProxy(first, second);
        first.pause();
        waitUntil(() -> readMetric("gateways_ready") == 2);
        assertThat(startCalls("bulk", 20))
                .allSatisfy(reply -> assertThat(reply.join().statusCode()).isEqualTo(200));
    }

    @Test
    void hedgesTheCallsOfAGatewayThatAnswersOnlyPings() {
        startProxy(first, second);
        IntStream.range(0, 200).forEach(index -> infer("critical", "{}"));
        first.holding = true;
        assertThat(startCalls("critical", 60))
                .allSatisfy(reply -> assertThat(reply.join().statusCode()).isEqualTo(200));
    }

    @Test
    void hedgesTheLastFewCallsOfAGatewayThatAnswersOnlyPings() {
        startProxy(first, second);
        IntStream.range(0, 200).forEach(index -> infer("critical", "{}"));
        first.holding = true;
        assertThat(startCalls("critical", 6))
                .allSatisfy(reply -> assertThat(reply.join().statusCode()).isEqualTo(200));
    }

    @Test
    void doesNotHedgeARequestThatIsSlowByItself() {
        startProxy(first, second);
        IntStream.range(0, 200).forEach(index -> infer("critical", "{}"));
        waitUntil(() -> readMetric("gateways_avoided") == 0);
        first.holding = true;
        second.holding = true;
        double duplicateCount = readMetric("duplicates");
        assertLocalReply(infer("critical", "{\"parameters\": {\"timeout\": 2000000}}"), Reason.DEADLINE);
        assertThat(readMetric("duplicates")).isEqualTo(duplicateCount);
    }

    @Test
    void limitsDuplicatesToTheBudget() {
        startProxy(first, second);
        first.holding = true;
        second.holding = true;
        var replies = startCalls("bulk", 500);
        waitUntil(() -> readMetric("calls") == replies.size());
        first.close();
        waitUntil(() -> readMetric("own_replies") > 0);
        assertThat(readMetric("duplicates")).isBetween(100.0, 100.0 + replies.size() / 10.0);
        second.close();
        replies.forEach(reply -> assertLocalReply(reply.join(), Reason.DEADLINE));
    }

    @Test
    void passesAnOverloadOnWithoutRetryingIt() {
        startProxy(first, second);
        first.refusal = "QUOTA_EXCEEDED";
        second.refusal = "QUOTA_EXCEEDED";
        for (int count = 0; count < 50; count++) {
            assertThat(infer("bulk", "{}").headers().map()).containsEntry("retry-after", List.of("1"));
        }
        assertThat(readMetric("attempts") - readMetric("duplicates")).isEqualTo(50);
    }

    @ParameterizedTest
    @CsvSource({"QUOTA_EXCEEDED, false", "MODEL_LOADING, false", "WORKER_LOST, true"})
    void failsOverFromADegradedGateway(String reason, boolean expectsDuplicate) {
        startProxy(first, second);
        first.degraded = true;
        first.refusal = reason;
        waitUntil(() -> {
            assertThat(infer("bulk", "{}").statusCode()).isEqualTo(200);
            return !first.arrivals.isEmpty();
        });
        assertThat(second.countDuplicates() > 0).isEqualTo(expectsDuplicate);
    }

    @Test
    void fallbackSaysThatAConnectedGatewayWasAlreadyTried() {
        startProxy(first, second);
        first.degraded = true;
        first.refusal = "WORKER_LOST";
        second.holding = true;
        List<CompletableFuture<HttpResponse<String>>> replies = new ArrayList<>();
        waitUntil(() -> {
            replies.addAll(startCalls("bulk", 1));
            waitUntil(() -> second.arrivals.size() == replies.size());
            return second.countDuplicates() > 0;
        });
        // If the duplicate was a hedge, the first gateway is silent until its refusal has been read.
        waitUntil(() -> !first.arrivals.isEmpty() && readMetric("gateways_avoided") == 0);
        second.close();
        assertThat(replies)
                .anySatisfy(reply -> assertThat(reply.join().body()).contains(first.address + ": already tried"));
    }

    @Test
    void passesAnOverloadOnWhenEveryGatewayIsDegraded() {
        for (FakeGateway gateway : List.of(first, second)) {
            gateway.directory = gateway.directory.toBuilder().setDegraded(true).build();
            gateway.degraded = true;
            gateway.refusal = "MODEL_LOADING";
        }
        startProxy(first, second);
        for (int count = 0; count < 50; count++) {
            assertThat(infer("bulk", "{}").headers().firstValue("modelpool-reason"))
                    .contains("MODEL_LOADING");
        }
        // The first call may precede the answer to a poll.
        assertThat(readMetric("attempts") - readMetric("duplicates")).isBetween(50.0, 51.0);
    }

    @Test
    void spreadsItsCallsWhenNearlyEveryGatewayIsDegraded() {
        try (FakeGateway third = new FakeGateway(clock);
                FakeGateway fourth = new FakeGateway(clock)) {
            for (FakeGateway gateway : List.of(second, third, fourth)) {
                gateway.directory =
                        gateway.directory.toBuilder().setDegraded(true).build();
            }
            startProxy(first, second, third, fourth);
            IntStream.range(0, 100).forEach(index -> infer("bulk", "{}"));
            assertThat(first.arrivals).hasSizeLessThan(80);
        }
    }

    @Test
    void hedgesASingleCallWhoseGatewayTurnsOutToBeDegraded() {
        first.deadlineMillis = 8000;
        second.deadlineMillis = 8000;
        startProxy(first, second);
        IntStream.range(0, 20).forEach(index -> infer("bulk", "{}"));
        first.holding = true;
        second.holding = true;
        first.arrivals.clear();
        second.arrivals.clear();
        var reply = startCalls("bulk", 1).getFirst();
        waitUntil(() -> first.arrivals.size() + second.arrivals.size() > 0);
        FakeGateway selected = first.arrivals.isEmpty() ? second : first;
        first.holding = false;
        second.holding = false;
        selected.directory = selected.directory.toBuilder().setDegraded(true).build();
        assertThat(reply.join().statusCode()).isEqualTo(200);
    }

    @Test
    void aRefusalByOneGatewayIsNoDuplicate() {
        startProxy(first, second);
        first.refusal = "DRAINING";
        waitUntil(() -> infer("bulk", "{}").statusCode() == 200 && !first.arrivals.isEmpty());
        assertThat(second.countDuplicates()).isZero();
    }

    @Test
    void givesTheModelsFallbackAtItsDeadlineOnBothProtocols() throws InterruptedException {
        first.deadlineMillis = SHORT_DEADLINE_MILLIS;
        startProxy(first);
        first.holding = true;
        HttpResponse<String> response = infer("critical", "{}");
        assertLocalReply(response, Reason.DEADLINE);
        assertThat(response.body()).contains("within " + SHORT_DEADLINE_MILLIS + " ms");
        assertThat(response.headers().firstValue("modelpool-fallback")).contains("r%C3%A9vision");
        waitUntil(() -> first.cancelCount.get() == 1);

        first.pause();
        try (ModelPoolClient client = ModelPoolClient.builder(List.of(new Address("127.0.0.1", proxy.getGrpcPort())))
                .setWarmupLimit(Duration.ZERO)
                .build()) {
            InferenceReply reply = client.infer(InferenceRequest.create(
                    "critical", List.of(Tensor.createBytes("input", new byte[1 << 20])), TIMEOUT));
            assertThat(reply).isInstanceOfSatisfying(InferenceReply.Fallback.class, fallback -> {
                assertThat(fallback.failure().fallback()).isEqualTo("révision");
                assertThat(fallback.failure().message()).contains("within " + SHORT_DEADLINE_MILLIS + " ms");
            });
        }
    }

    @Test
    void learnsADeadlineAlthoughAnotherCallerHasAWrongKey() {
        first.deadlineMillis = SHORT_DEADLINE_MILLIS;
        startProxy(first);
        first.holding = true;
        assertThat(sendRequest(createInference("critical", "{}").header("Authorization", "Bearer wrong"))
                        .join()
                        .statusCode())
                .isEqualTo(401);
        assertThat(infer("critical", "{}").body()).contains("within " + SHORT_DEADLINE_MILLIS + " ms");
    }

    @Test
    void refusesABodyThatIsIncompleteAtTheDeadline() throws IOException {
        first.deadlineMillis = SHORT_DEADLINE_MILLIS;
        startProxy(first);
        infer("bulk", "{}");
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxy.getHttpPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis() / 2);
            socket.getOutputStream()
                    .write("POST /v2/models/bulk/infer HTTP/1.1\r\nContent-Length: 9\r\n\r\n{".getBytes(ISO_8859_1));
            assertThat(socket.getInputStream().readNBytes(12))
                    .asString(ISO_8859_1)
                    .isEqualTo("HTTP/1.1 429");
        }
    }

    @Test
    void withoutAGatewayIsUnreadyAndRefusesAtOnce() {
        startProxy(first);
        assertThat(sendRequest(createRequest("/v2/health/ready")).join().statusCode())
                .isEqualTo(200);
        first.close();
        waitUntil(() -> sendRequest(createRequest("/v2/health/ready")).join().statusCode() == 503);
        HttpResponse<String> response = infer("bulk", "{}");
        assertLocalReply(response, Reason.NO_CAPACITY);
        assertThat(response.body()).contains(first.address.toString());
        assertThat(response.headers().firstValue("retry-after")).contains("1");
    }

    /** Returns once calls of the critical model use a connection of their own. */
    private void waitUntilCriticalIsKnown() {
        waitUntil(() -> {
            infer("bulk", "{}");
            infer("critical", "{}");
            return !first.arrivals
                    .getLast()
                    .connection()
                    .equals(first.arrivals.getFirst().connection());
        });
    }

    @Test
    void criticalCallsHaveConnectionsAndBuffersOfTheirOwn() {
        startProxy(first);
        waitUntilCriticalIsKnown();
        String megabyte = "x".repeat(1 << 20);
        first.arrivals.clear();
        first.holding = true;
        List<CompletableFuture<HttpResponse<String>>> held = new ArrayList<>();
        do {
            held.add(sendRequest(createInference("bulk", megabyte)));
            waitUntil(() -> held.getLast().isDone() || first.arrivals.size() == held.size());
        } while (!held.getLast().isDone());
        assertLocalReply(held.getLast().join(), Reason.NO_CAPACITY);
        first.holding = false;
        assertThat(infer("critical", megabyte).statusCode()).isEqualTo(200);
        assertThat(infer("bulk", "{}").statusCode()).isEqualTo(200);
        first.close();
    }

    @Test
    void deliversResultsThatExceedItsBuffersWithoutHoldingThemAll() throws IOException {
        startProxy(first);
        waitUntilCriticalIsKnown();
        first.result = new byte[BUFFER_BYTES];
        first.delayMillis = 500;
        first.arrivals.clear();
        List<Socket> sockets = new ArrayList<>();
        for (int count = 0; count < 6; count++) {
            sockets.add(new Socket(InetAddress.getLoopbackAddress(), proxy.getHttpPort()));
            sockets.getLast().setSoTimeout((int) TIMEOUT.toMillis());
            sockets.getLast()
                    .getOutputStream()
                    .write("POST /v2/models/bulk/infer HTTP/1.1\r\nConnection: close\r\n\r\n".getBytes(ISO_8859_1));
        }
        waitUntil(() -> first.arrivals.size() == 6 && readMetric("buffered_bytes") >= BUFFER_BYTES / 2.0);
        first.result = null;
        assertThat(infer("critical", "{}").statusCode()).isEqualTo(200);
        assertThat(readMetric("buffered_bytes")).isLessThanOrEqualTo(BUFFER_BYTES);
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(sockets.stream()
                            .map(socket -> executor.submit(() -> {
                                try (socket) {
                                    return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                                }
                            }))
                            .toList())
                    .allSatisfy(byteCount -> assertThat(byteCount.get()).isGreaterThan(BUFFER_BYTES));
        }
        assertThat(readMetric("own_replies")).isZero();
    }

    @Test
    void sendsFewPingsWhileCallsTakeTheirUsualTime() {
        startProxy(first);
        first.delayMillis = 200;
        infer("bulk", "{}");
        first.pingCount.set(0);
        IntStream.range(0, 5).forEach(index -> infer("bulk", "{}"));
        // A ping after every 10 ms of silence would be about 70.
        assertThat(first.pingCount).hasValueLessThan(20);
    }

    @Test
    void spreadsLargeRequestsOverTheBulkThreads() {
        startProxy(first);
        IntStream.range(0, 10).forEach(index -> infer("bulk", "x".repeat(100_000)));
        assertThat(first.arrivals.stream().map(FakeGateway.Arrival::connection).distinct())
                .hasSizeGreaterThanOrEqualTo(BULK_THREAD_COUNT);
    }

    @Test
    void losesNoCallWhenTheOnlyGatewayRenewsItsConnections() {
        startProxy(first);
        for (int round = 0; round < 5; round++) {
            List<Channel> previous = List.copyOf(first.connections);
            first.sendGoAway();
            waitUntil(() -> {
                assertThat(infer("bulk", "{}").statusCode()).isEqualTo(200);
                return previous.stream().noneMatch(Channel::isOpen) && first.connections.size() == CONNECTION_COUNT;
            });
            waitUntil(() -> readMetric("gateways_ready") == 2);
        }
    }

    private static GatewayDirectory createDirectory(String clusterId, String id, Map<String, FakeGateway> members) {
        GatewayDirectory.Builder directory = GatewayDirectory.newBuilder()
                .setClusterId(clusterId)
                .setGatewayId(id)
                .setReady(true);
        members.forEach((memberId, member) -> directory.putGrpcAddresses(memberId, member.address.toString()));
        return directory.build();
    }

    @Test
    void followsGatewaysThatJoinTurnUnreadyAndLeave() {
        first.directory = createDirectory("pool", "first", Map.of("first", first));
        startProxy(first);
        Map<String, FakeGateway> both = Map.of("first", first, "second", second);
        second.directory = createDirectory("pool", "second", both);
        first.directory = createDirectory("pool", "first", both);
        waitUntil(() -> infer("bulk", "{}").statusCode() == 200 && !second.arrivals.isEmpty());

        first.directory = first.directory.toBuilder().setReady(false).build();
        waitUntil(() -> readMetric("gateways_ready") == 2 && second.connections.size() == CONNECTION_COUNT);
        waitUntil(() -> {
            first.arrivals.clear();
            IntStream.range(0, 20).forEach(index -> infer("bulk", "{}"));
            return first.arrivals.isEmpty();
        });

        second.close();
        first.directory = createDirectory("pool", "first", Map.of("first", first));
        waitUntil(() -> readMetric("gateways_known") == 2);
    }

    @Test
    void sendsNoCallToAServerOfAnotherCluster() {
        first.directory = createDirectory("pool", "first", Map.of("first", first, "second", second));
        second.directory = createDirectory("another", "second", Map.of());
        startProxy(first);
        waitUntil(() -> second.connections.size() == CONNECTION_COUNT);
        IntStream.range(0, 200).forEach(index -> infer("bulk", "{}"));
        assertThat(second.arrivals).isEmpty();
    }

    @Test
    void sendsNoCallToAServerThatTakesTheAddressOfADiscoveredGateway() {
        Map<String, FakeGateway> both = Map.of("first", first, "second", second);
        first.directory = createDirectory("pool", "first", Map.of("first", first));
        startProxy(first);
        second.directory = createDirectory("pool", "second", both);
        first.directory = createDirectory("pool", "first", both);
        waitUntil(() -> readMetric("gateways_ready") == 4 && second.connections.size() == CONNECTION_COUNT);

        second.directory = GatewayDirectory.newBuilder().setReady(true).build();
        List.copyOf(second.connections).forEach(connection -> connection.close().syncUninterruptibly());
        waitUntil(() -> second.connections.size() == CONNECTION_COUNT);
        IntStream.range(0, 200).forEach(index -> infer("bulk", index % 2 == 0 ? "{}" : "x".repeat(70_000)));
        assertThat(second.arrivals).isEmpty();

        second.directory = createDirectory("pool", "second", both);
        waitUntil(() -> infer("bulk", "{}").statusCode() == 200 && !second.arrivals.isEmpty());
    }

    @Test
    void prefersTheGatewayOfItsZoneWhileThatIsReady() {
        Map<String, FakeGateway> both = Map.of("first", first, "second", second);
        first.directory = createDirectory("pool", "first", both).toBuilder()
                .setZone("near")
                .build();
        second.directory = createDirectory("pool", "second", both).toBuilder()
                .setZone("far")
                .build();
        startProxy(first, second);

        waitUntil(() -> {
            int crossedCount = second.arrivals.size();
            IntStream.range(0, 100).forEach(_ -> infer("bulk", "{}"));
            return second.arrivals.size() - crossedCount < 10;
        });
        assertThat(readMetric("cross_zone_request_bytes_total"))
                .isPositive()
                .isLessThan(readMetric("request_bytes_total"));

        first.directory = first.directory.toBuilder().setReady(false).build();
        waitUntil(() -> readMetric("gateways_ready") == 2);
        int localCount = first.arrivals.size();
        IntStream.range(0, 20)
                .forEach(_ -> assertThat(infer("bulk", "{}").statusCode()).isEqualTo(200));
        assertThat(first.arrivals).hasSize(localCount);
    }

    @Test
    void givesAFallbackToTheCallsThatOutlastTheDrain() {
        startProxy(first);
        first.holding = true;
        var replies = startCalls("bulk", 5);
        waitUntil(() -> first.arrivals.size() == 5);
        proxy.drainAndStop();
        proxy = null;
        replies.forEach(reply -> assertLocalReply(reply.join(), Reason.DEADLINE));
    }

    @Test
    void offLoopbackRefusesAHeaderWithoutABearerKey() throws IOException {
        startProxy("0.0.0.0", first);
        for (String value :
                List.of("", "Bearer", "Bearer  ", "Basic a2V5Og==", "key", "Basic a\r\nAuthorization: Bearer key")) {
            assertThat(exchangeText("POST /v2/models/bulk/infer HTTP/1.1\r\nAuthorization: " + value + "\r\n\r\n"))
                    .startsWith("HTTP/1.1 401");
        }
        assertThat(first.arrivals).isEmpty();
    }

    @Test
    void takesNoTimeoutFromARawTensor() {
        startProxy(first);
        String tensor = "{\"parameters\": {\"timeout\": 1}}";
        assertThat(sendRequest(createInference("bulk", tensor).header("Inference-Header-Content-Length", "0"))
                        .join()
                        .body())
                .isEqualTo(tensor);
    }

    @Test
    void learnsARaisedDeadlineFromSlowUploads() {
        first.deadlineMillis = 100;
        startProxy(first);
        infer("bulk", "{}");
        first.deadlineMillis = 60_000;
        waitUntil(() -> {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxy.getHttpPort())) {
                socket.getOutputStream()
                        .write("POST /v2/models/bulk/infer HTTP/1.1\r\nContent-Length: 2\r\n\r\n{"
                                .getBytes(ISO_8859_1));
                LockSupport.parkNanos(500_000_000);
                socket.getOutputStream().write('}');
                return new String(socket.getInputStream().readNBytes(12), ISO_8859_1).equals("HTTP/1.1 200");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        assertThat(first.arrivals.getLast().headers().contains("modelpool-elapsed"))
                .isTrue();
    }

    @Test
    void doesNotWaitForAGatewayThatItCouldNotReach() {
        startProxy(first);
        infer("bulk", "{}");
        first.pause();
        waitUntil(() -> readMetric("gateways_ready") == 0);
        assertLocalReply(infer("bulk", "{}"), Reason.NO_CAPACITY);
        // These outlast the backoff, after which the proxy connects again for 5 s.
        for (int count = 0; count < 15; count++) {
            assertLocalReply(infer("bulk", "{\"parameters\": {\"timeout\": 4000000}}"), Reason.NO_CAPACITY);
            LockSupport.parkNanos(100_000_000);
        }
    }

    @Test
    void failsOverFromAGatewayThatPausesDuringALargeResult() {
        startProxy(first, second);
        for (FakeGateway gateway : List.of(first, second)) {
            gateway.result = new byte[BUFFER_BYTES];
            gateway.truncating = true;
        }
        var reply = startCalls("bulk", 1).getFirst();
        waitUntil(() -> reply.isDone() || readMetric("buffered_bytes") >= BUFFER_BYTES / 2.0);
        (first.arrivals.size() > first.countDuplicates() ? first : second).pause();
        assertThat(reply.join().body().length()).isEqualTo(BUFFER_BYTES);
    }

    @Test
    void dropsUnreadResultsInsteadOfHoldingThemAll() {
        startProxy(first);
        first.result = new byte[1 << 20];
        first.truncating = true;
        first.delayMillis = 1000;
        // The buffers hold about 170 of these results, most of them only with their first window.
        var replies = startCalls("bulk", 400);
        waitUntil(() -> replies.stream()
                        .filter(reply -> reply.isDone() && reply.join().body().contains("does not fit"))
                        .count()
                >= 200);
        double bufferedBytes = readMetric("buffered_bytes");
        first.close();
        assertThat(bufferedBytes).isLessThanOrEqualTo(BUFFER_BYTES);
    }

    @ParameterizedTest(name = "{0} calls of {1} MiB with results of {2} MiB, length announced {3}")
    @CsvSource({"1, 0, 40, true", "1, 0, 40, false", "3, 7, 15, true", "20, 0, 1, false"})
    void holdsNoMoreThanItsBufferLimit(int callCount, int requestMebibytes, int resultMebibytes, boolean announced) {
        startProxy(first);
        byte[] result = new byte[resultMebibytes << 20];
        new Random(1).nextBytes(result);
        first.result = result;
        first.announcingLength = announced;
        first.resultsReleased = new CompletableFuture<>();
        var replies = Stream.generate(() -> sendRequest(createInference("bulk", "x".repeat(requestMebibytes << 20))))
                .limit(callCount)
                .toList();
        waitUntil(() -> first.arrivals.size() == callCount);
        first.resultsReleased.complete(null);
        waitUntil(() -> {
            assertThat(readMetric("buffered_bytes")).isLessThanOrEqualTo(BUFFER_BYTES);
            return replies.stream().allMatch(CompletableFuture::isDone);
        });
        String expected = new String(result, ISO_8859_1);
        assertThat(replies).allMatch(reply -> reply.join().body().equals(expected));
    }

    @Test
    void unreadResultCountsAgainstTheLimitWithTls(@TempDir Path directory) throws IOException {
        CertificateAuthority authority = new CertificateAuthority(directory.resolve("authority"));
        authority.issueCertificate(
                NodeRole.GATEWAY, List.of("127.0.0.1"), Duration.ofDays(1), directory.resolve("tls"));
        var sockets = TrustedAuthorities.createClientContext(authority.getCertificateFile())
                .getSocketFactory();
        ProxyNode secured = createProxy("127.0.0.1", new Security(directory.resolve("tls"), false), first);
        first.result = new byte[BUFFER_BYTES / 2];
        try (Socket reader = sockets.createSocket("127.0.0.1", secured.getHttpPort());
                Socket sender = sockets.createSocket("127.0.0.1", secured.getHttpPort())) {
            reader.setReceiveBufferSize(256 << 10);
            assertThat(sendZeroBytes(reader, 0)).isEqualTo("HTTP/1.1 200");
            assertThat(sendZeroBytes(sender, BUFFER_BYTES / 2)).isEqualTo("HTTP/1.1 429");
        } finally {
            secured.drainAndStop();
        }
    }

    /** Returns the start of the reply's status line. */
    private static String sendZeroBytes(Socket socket, int bodyBytes) throws IOException {
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.getOutputStream()
                .write(("POST /v2/models/bulk/infer HTTP/1.1\r\nContent-Length: " + bodyBytes + "\r\n\r\n")
                        .getBytes(ISO_8859_1));
        socket.getOutputStream().write(new byte[bodyBytes]);
        return new String(socket.getInputStream().readNBytes(12), ISO_8859_1);
    }
}
