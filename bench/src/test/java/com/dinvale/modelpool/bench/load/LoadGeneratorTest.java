package com.dinvale.modelpool.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryWriter;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.scenario.Protocol;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a client that tries twice against a REST server that misbehaves in one way. */
class LoadGeneratorTest {
    private static final Scenario SCENARIO = new Scenario(
            "test",
            1,
            1,
            null,
            false,
            new Scenario.Pool(1, 1, 1, 1, 1, 0, null),
            List.of(new Scenario.ModelGroup(
                    "m", 0, false, "standard", 1, 1, 1, 60_000, 100, 0, 0, null, null, 0, 0, null)),
            List.of(new Scenario.Traffic(
                    "m",
                    List.of(new Scenario.RateStep(0, 30)),
                    64,
                    1_000_000,
                    1,
                    0,
                    0,
                    List.of(1.0),
                    new Scenario.Retry(2, 0, 0, true),
                    null,
                    new Scenario.Tenants(5, 1, 0.5))),
            List.of(),
            Map.of());
    private static final RunHeader HEADER =
            new RunHeader(SCENARIO, 1, 1, "wait", Protocol.REST, false, "test", "", "", "run", 0, 1, true, List.of());

    @ParameterizedTest
    @CsvSource({
        "answer, RESULT, 1",
        "answer-another-input, WRONG_ANSWER, 2",
        "refuse, QUOTA_EXCEEDED, 2",
        "refuse-without-pushback, MALFORMED_REPLY, 2",
        "close, TRANSPORT_ERROR, 4"
    })
    void everyAttemptIsRecordedWithItsOutcome(
            String behavior, ReplyCode expectedCode, int attemptsPerRequest, @TempDir Path directory) throws Exception {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                100,
                "/v2/models/m/infer",
                exchange -> handleRequest(exchange, behavior));
        server.start();
        Address address = new Address("127.0.0.1", server.getAddress().getPort());
        RunClock clock = new RunClock();
        clock.setStartMicros(RunClock.SECOND);
        Path file = directory.resolve(HistoryWriter.FILE_NAME);
        try (HistoryWriter writer = new HistoryWriter(file, HEADER);
                Gateways gateways = new Gateways(List.of(new Gateways.Endpoint(address, address)), null);
                LoadGenerator load = new LoadGenerator(
                        HEADER.createWorkload(),
                        Protocol.REST,
                        new LoadTarget(gateways, List.of(), List.of(), new ClientZones(0)),
                        clock,
                        writer,
                        0,
                        1)) {
            writer.addEvent(new HistoryEvent.Started(clock.getStartMicros(), 0, 0, 0, 0, true));
            load.getFinished().get(90, TimeUnit.SECONDS);
        } finally {
            server.stop(0);
        }
        History history = new History(List.of(file));
        List<ReplyCode> codes = new ArrayList<>();
        history.forEachAttempt(attempt -> {
            codes.add(attempt.code);
            assertThat(attempt.tenant).isBetween(1, 6);
        });
        long requestCount =
                history.selectEvents(HistoryEvent.StreamEnded.class).getFirst().requestCount();
        assertThat(codes).containsOnly(expectedCode).hasSize((int) requestCount * attemptsPerRequest);
    }

    private static void handleRequest(HttpExchange exchange, String behavior) throws IOException {
        try (exchange) {
            String input = Json.MAPPER
                    .readTree(exchange.getRequestBody().readAllBytes())
                    .at("/inputs/0/data/0")
                    .asString();
            assertThat(exchange.getRequestHeaders().getFirst("modelpool-tenant"))
                    .matches("tenant-[1-6]");
            if (behavior.startsWith("answer")) {
                Workload workload = HEADER.createWorkload();
                String hashed = workload.createArtifact(workload.getModels().getFirst(), 0)
                                .formatHeader()
                        + (behavior.equals("answer") ? input : "other");
                byte[] body = ("{\"model_version\":\"d\",\"outputs\":[{\"data\":[\""
                                + HexFormat.of()
                                        .formatHex(Digests.createSha256().digest(hashed.getBytes(UTF_8))) + "\"]}]}")
                        .getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            } else if (behavior.startsWith("refuse")) {
                exchange.getResponseHeaders().add("modelpool-outcome", "overload");
                exchange.getResponseHeaders().add("modelpool-reason", "QUOTA_EXCEEDED");
                if (behavior.equals("refuse")) {
                    exchange.getResponseHeaders().add("Retry-After", "1");
                }
                exchange.sendResponseHeaders(429, -1);
            }
        }
    }
}
