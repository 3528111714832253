package com.dinvale.modelpool.gateway.telemetry;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class TelemetryTest {
    private static final String TRACE_ID = "0af7651916cd43dd8448eb211c80319c";
    private static final String SPAN_ID = "b7ad6b7169203331";

    private final List<Map<String, Object>> lines = new ArrayList<>();
    private final AtomicLong nowNanos = new AtomicLong();

    private static CallRecord createCall(String model, Reason reason, long durationMillis, String traceFlags) {
        return new CallRecord(
                model,
                ModelPolicy.newBuilder()
                        .setName(model)
                        .setDeadlineNanos(180_000_000)
                        .build(),
                new Caller("backend", "backend", "acme", false),
                "request-1",
                reason,
                "",
                2048,
                durationMillis * 1_000_000,
                new RequestTrace("worker-7", 1, 10, 20, 30),
                "00-" + TRACE_ID + "-" + SPAN_ID + "-" + traceFlags,
                null);
    }

    @Test
    void accessLogKeepsLateAndRefusedCallsAndSamplesTheRest() {
        AccessLog log = new AccessLog(0, nowNanos::get, lines::add);
        log.accept(createCall("receipt", null, 35, "00"));
        log.accept(createCall("receipt", null, 120, "00"));
        log.accept(createCall("receipt", Reason.NO_CAPACITY, 0, "00"));
        new AccessLog(1, nowNanos::get, lines::add).accept(createCall("receipt", null, 36, "00"));

        assertThat(lines).extracting(line -> line.get("total_us")).containsExactly(120_000L, 0L, 36_000L);
        assertThat(lines.getFirst()).containsEntry("worker", "worker-7").containsEntry("model_us", 30L);
    }

    @Test
    void floodOfOneModelIsLimitedAndHidesNoOther() {
        AccessLog log = new AccessLog(0, nowNanos::get, lines::add);
        for (int count = 0; count < AccessLog.MAX_LINES_PER_SECOND + 100; count++) {
            log.accept(createCall("invoice", Reason.QUOTA_EXCEEDED, 0, "00"));
        }
        log.accept(createCall("receipt", Reason.DEADLINE, 180, "00"));
        assertThat(lines).hasSize(AccessLog.MAX_LINES_PER_SECOND + 1);

        nowNanos.addAndGet(1_000_000_000);
        log.accept(createCall("invoice", Reason.QUOTA_EXCEEDED, 0, "00"));
        assertThat(lines.getLast()).containsEntry("omitted", 100L);
    }

    @Test
    void spanContinuesTheCallersSampledTrace() throws IOException {
        List<String> exported = new CopyOnWriteArrayList<>();
        HttpServer collector = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        collector.createContext("/v1/traces", exchange -> {
            exported.add(new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        collector.start();
        String endpoint = "http://127.0.0.1:" + collector.getAddress().getPort();
        try (CallSpans spans =
                new CallSpans(Map.of("otel.exporter.otlp.endpoint", endpoint, "otel.propagators", "b3"))) {
            spans.accept(createCall("unsampled", null, 35, "00"));
            spans.accept(createCall("receipt", Reason.DEADLINE, 180, "01"));
            long startNanos = System.nanoTime();
            while (exported.isEmpty()) {
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(60));
                LockSupport.parkNanos(10_000_000);
            }
        } finally {
            collector.stop(0);
        }

        assertThat(String.join("", exported))
                .contains("infer receipt", "worker-7", "DEADLINE", "modelpool.queue_us", "modelpool-gateway")
                .contains(new String(HexFormat.of().parseHex(TRACE_ID), ISO_8859_1))
                .contains(new String(HexFormat.of().parseHex(SPAN_ID), ISO_8859_1))
                .doesNotContain("unsampled");
    }

    @Test
    void unsupportedSettingEndsOnlyTheExport() {
        for (String name : List.of("otel.exporter.otlp.protocol", "otel.traces.exporter", "otel.traces.sampler")) {
            assertThatNoException().as(name).isThrownBy(() -> {
                try (CallSpans spans = new CallSpans(Map.of(name, "grpc"))) {
                    spans.accept(createCall("unsampled", null, 35, "00"));
                }
            });
        }
    }
}
