package com.dinvale.modelpool.gateway.telemetry;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.spi.ConfigurationException;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Exports one OpenTelemetry server span per sampled call, as a child of the caller's span. Thread-safe. */
public final class CallSpans implements Consumer<CallRecord>, AutoCloseable {
    private static final String TRACE_PARENT = "traceparent";
    private static final String TRACE_STATE = "tracestate";
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(2);

    /** The SDK's own default would record every call of a caller that does not trace. */
    private static final Map<String, String> DEFAULT_SETTINGS = Map.of(
            "otel.service.name", "modelpool-gateway",
            "otel.metrics.exporter", "none",
            "otel.logs.exporter", "none",
            "otel.exporter.otlp.protocol", "http/protobuf",
            "otel.traces.sampler", "parentbased_traceidratio",
            "otel.traces.sampler.arg", "0.01");

    private static final TextMapGetter<CallRecord> HEADERS = new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(CallRecord call) {
            return List.of(TRACE_PARENT, TRACE_STATE);
        }

        @Override
        public @Nullable String get(@Nullable CallRecord call, String name) {
            return call == null ? null : name.equals(TRACE_PARENT) ? call.traceParent() : call.traceState();
        }
    };

    private final OpenTelemetrySdk sdk;
    private final Tracer tracer;

    /** The {@code OTEL_*} variables override {@code settings}, which have the names of the SDK's properties. */
    public CallSpans(Map<String, String> settings) {
        sdk = createSdk(settings);
        tracer = sdk.getTracer("modelpool");
    }

    /** A platform may set the variables for all of its processes, so a value without support here only ends the export. */
    private static OpenTelemetrySdk createSdk(Map<String, String> settings) {
        try {
            return AutoConfiguredOpenTelemetrySdk.builder()
                    .addPropertiesSupplier(() -> DEFAULT_SETTINGS)
                    .addPropertiesSupplier(() -> settings)
                    // accept reads the W3C headers itself.
                    .addPropertiesCustomizer(_ -> Map.of("otel.propagators", "none"))
                    .disableShutdownHook()
                    .build()
                    .getOpenTelemetrySdk();
        } catch (ConfigurationException e) {
            LoggerFactory.getLogger(CallSpans.class)
                    .warn(
                            "no spans are exported, because an OTEL_ variable is invalid or needs a protocol other than http/protobuf: {}",
                            e.getMessage());
            return OpenTelemetrySdk.builder()
                    .setTracerProvider(SdkTracerProvider.builder()
                            .setSampler(Sampler.alwaysOff())
                            .build())
                    .build();
        }
    }

    /** The span is created at the reply, with the time of the arrival, so that a call holds none while it waits. */
    @Override
    public void accept(CallRecord call) {
        Instant end = Instant.now();
        Span span = tracer.spanBuilder("infer")
                .setSpanKind(SpanKind.SERVER)
                .setParent(W3CTraceContextPropagator.getInstance().extract(Context.root(), call, HEADERS))
                .setStartTimestamp(end.minusNanos(call.durationNanos()))
                .startSpan();
        if (span.isRecording()) {
            span.updateName(call.model() == null ? "infer" : "infer " + call.modelName())
                    .setAttribute("modelpool.model", call.modelName())
                    .setAttribute("modelpool.tenant", call.caller().tenant())
                    .setAttribute("modelpool.key", call.caller().keyName())
                    .setAttribute("modelpool.id", call.requestId())
                    .setAttribute("modelpool.outcome", call.getOutcome())
                    .setAttribute("modelpool.digest", call.digest())
                    .setAttribute("modelpool.request_bytes", call.requestBytes())
                    .setAttribute(
                            "modelpool." + RequestTrace.WORKER, call.trace().worker());
            call.trace().forEachNumber((name, value) -> span.setAttribute("modelpool." + name, value));
            Reason reason = call.reason();
            if (reason != null) {
                span.setAttribute("modelpool.reason", reason.name())
                        .setStatus(reason.getOutcome() == Outcome.INVALID ? StatusCode.UNSET : StatusCode.ERROR);
            }
        }
        span.end(end);
    }

    /** Exports the remaining spans, within a bounded time. */
    @Override
    public void close() {
        sdk.shutdown().join(FLUSH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
}
