package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.RequestTrace;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.inference.ModelConfig;
import com.dinvale.modelpool.api.proto.inference.ModelInput;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.api.proto.inference.ModelOutput;
import com.dinvale.modelpool.api.proto.inference.ModelStatistics;
import com.dinvale.modelpool.api.proto.inference.ModelStatisticsResponse;
import com.dinvale.modelpool.api.proto.inference.RepositoryIndexResponse;
import com.dinvale.modelpool.api.proto.inference.StatisticDuration;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Encodes REST responses, apart from the bodies of results. Confined to one event loop. */
final class RestReplies {
    private static final JsonFactory JSON = new JsonFactory();
    private static final Http2Headers JSON_RESULT = RestReply.createHeaders(200, HttpReply.JSON, List.of());

    private record BinaryHeaders(int jsonBytes, Http2Headers headers) {}

    private record EncodedFailure(Failure failure, RestReply reply) {}

    /** A flood repeats one refusal, so the last one of each reason is kept in encoded form. */
    private final Map<Reason, EncodedFailure> lastFailures = new EnumMap<>(Reason.class);

    /** By the length of the JSON part, which varies by a few bytes among the results of a model. */
    private final @Nullable BinaryHeaders[] binaryHeaders = new BinaryHeaders[64];

    /** {@code jsonBytes} is the length of the result's JSON part, or {@link JsonCodec#WHOLE_BODY}. */
    Http2Headers getResultHeaders(int jsonBytes) {
        if (jsonBytes == JsonCodec.WHOLE_BODY) {
            return JSON_RESULT;
        }
        BinaryHeaders cached = binaryHeaders[jsonBytes % binaryHeaders.length];
        if (cached == null || cached.jsonBytes() != jsonBytes) {
            List<String> length = List.of(RestApi.JSON_LENGTH_HEADER, Integer.toString(jsonBytes));
            cached = new BinaryHeaders(jsonBytes, RestReply.createHeaders(200, "application/octet-stream", length));
            binaryHeaders[jsonBytes % binaryHeaders.length] = cached;
        }
        return cached.headers();
    }

    RestReply encodeFailure(Failure failure, RequestTrace trace) {
        List<String> traceHeaders = trace.listHeaders();
        return traceHeaders.isEmpty()
                ? encodeFailure(failure)
                : encodeFailure(failure, failure.reason().getHttpStatus(), traceHeaders);
    }

    RestReply encodeFailure(Failure failure) {
        Reason reason = failure.reason();
        EncodedFailure last = lastFailures.get(reason);
        if (last == null
                || !last.failure().message().equals(failure.message())
                || last.failure().degraded() != failure.degraded()
                || !last.failure().fallback().equals(failure.fallback())
                || getRetrySeconds(last.failure()) != getRetrySeconds(failure)) {
            last = new EncodedFailure(failure, encodeFailure(failure, reason.getHttpStatus(), List.of()));
            lastFailures.put(reason, last);
        }
        return last.reply();
    }

    /** In {@code moreHeaders}, names and values alternate. */
    static RestReply encodeFailure(Failure failure, int status, List<String> moreHeaders) {
        Reason reason = failure.reason();
        List<String> headers = new ArrayList<>(List.of(
                Outcome.OUTCOME_HEADER, reason.getOutcome().getHeaderValue(), Outcome.REASON_HEADER, reason.name()));
        headers.addAll(moreHeaders);
        addFallback(headers, failure.fallback());
        if (failure.degraded()) {
            headers.addAll(List.of(Outcome.DEGRADED_HEADER, "1"));
        }
        if (reason.getOutcome() == Outcome.OVERLOAD) {
            headers.addAll(List.of("Retry-After", Integer.toString(getRetrySeconds(failure))));
        }
        if (reason == Reason.UNAUTHENTICATED) {
            headers.addAll(List.of("WWW-Authenticate", "Bearer"));
        }
        return createReply(status, headers, json -> json.writeStringProperty("error", failure.message()));
    }

    private static void addFallback(List<String> headers, String fallback) {
        if (!fallback.isEmpty()) {
            headers.addAll(List.of(Outcome.FALLBACK_HEADER, HeaderValues.encodeText(fallback)));
        }
    }

    private static int getRetrySeconds(Failure failure) {
        return Math.max(1, Math.ceilDiv(failure.retryAfterMillis(), 1000));
    }

    private static RestReply createReply(int status, List<String> headers, Consumer<JsonGenerator> properties) {
        return createDocumentReply(status, headers, json -> {
            properties.accept(json.writeStartObject());
            json.writeEndObject();
        });
    }

    private static RestReply createDocumentReply(int status, List<String> headers, Consumer<JsonGenerator> document) {
        ByteBuf body = Unpooled.buffer();
        try (JsonGenerator json =
                JSON.createGenerator(ObjectWriteContext.empty(), (OutputStream) new ByteBufOutputStream(body))) {
            document.accept(json);
        }
        return new RestReply(status, HttpReply.JSON, headers, ByteBufUtil.getBytes(body));
    }

    static RestReply encodeServerMetadata() {
        return createReply(200, List.of(), json -> {
            json.writeStringProperty("name", Metadata.SERVER.getName())
                    .writeStringProperty("version", Metadata.SERVER.getVersion());
            writeTexts(json, "extensions", Metadata.SERVER.getExtensionsList());
        });
    }

    /** The headers tell a client when to hedge, and what to answer if no gateway does. */
    static RestReply encodeModelReadiness(ModelPolicy model, boolean ready) {
        List<String> headers = new ArrayList<>(List.of(
                "modelpool-priority",
                model.getPriority().name().toLowerCase(Locale.ROOT),
                "modelpool-deadline-us",
                Long.toString(TimeUnit.NANOSECONDS.toMicros(model.getDeadlineNanos()))));
        addFallback(headers, model.getFallback());
        return createReply(
                ready ? 200 : 503,
                headers,
                json -> json.writeStringProperty("name", model.getName()).writeBooleanProperty("ready", ready));
    }

    static RestReply encodeIndex(RepositoryIndexResponse index) {
        return createDocumentReply(200, List.of(), json -> {
            json.writeStartArray();
            for (RepositoryIndexResponse.ModelIndex model : index.getModelsList()) {
                json.writeStartObject()
                        .writeStringProperty("name", model.getName())
                        .writeStringProperty("version", model.getVersion())
                        .writeStringProperty("state", model.getState());
                if (!model.getReason().isEmpty()) {
                    json.writeStringProperty("reason", model.getReason());
                }
                json.writeEndObject();
            }
            json.writeEndArray();
        });
    }

    /** Triton's tools expect every duration, also those that the gateway does not measure. */
    static RestReply encodeStatistics(ModelStatisticsResponse statistics) {
        return createReply(200, List.of(), json -> {
            json.writeArrayPropertyStart("model_stats");
            for (ModelStatistics model : statistics.getModelStatsList()) {
                json.writeStartObject()
                        .writeStringProperty("name", model.getName())
                        .writeStringProperty("version", model.getVersion())
                        .writeNumberProperty("inference_count", model.getInferenceCount())
                        .writeNumberProperty("execution_count", model.getExecutionCount())
                        .writeObjectPropertyStart("inference_stats");
                writeDuration(json, "success", model.getInferenceStats().getSuccess());
                writeDuration(json, "fail", model.getInferenceStats().getFail());
                for (String key : List.of(
                        "queue", "compute_input", "compute_infer", "compute_output", "cache_hit", "cache_miss")) {
                    writeDuration(json, key, StatisticDuration.getDefaultInstance());
                }
                json.writeEndObject()
                        .writeArrayPropertyStart("batch_stats")
                        .writeEndArray()
                        .writeEndObject();
            }
            json.writeEndArray();
        });
    }

    private static void writeDuration(JsonGenerator json, String key, StatisticDuration duration) {
        json.writeObjectPropertyStart(key)
                .writeNumberProperty("count", duration.getCount())
                .writeNumberProperty("ns", duration.getNs())
                .writeEndObject();
    }

    static RestReply encodeModelConfig(ModelConfig config) {
        return createReply(200, List.of(), json -> {
            json.writeStringProperty("name", config.getName())
                    .writeStringProperty("platform", config.getPlatform())
                    .writeNumberProperty("max_batch_size", config.getMaxBatchSize());
            json.writeArrayPropertyStart("input");
            for (ModelInput input : config.getInputList()) {
                writeConfigTensor(json, input.getName(), input.getDataType().name(), input.getDimsList());
            }
            json.writeEndArray().writeArrayPropertyStart("output");
            for (ModelOutput output : config.getOutputList()) {
                writeConfigTensor(json, output.getName(), output.getDataType().name(), output.getDimsList());
            }
            json.writeEndArray();
        });
    }

    private static void writeConfigTensor(JsonGenerator json, String name, String dataType, List<Long> dimensions) {
        json.writeStartObject().writeStringProperty("name", name).writeStringProperty("data_type", dataType);
        writeSizes(json, "dims", dimensions).writeEndObject();
    }

    private static JsonGenerator writeSizes(JsonGenerator json, String key, List<Long> sizes) {
        json.writeArrayPropertyStart(key);
        sizes.forEach(size -> json.writeNumber(size.longValue()));
        return json.writeEndArray();
    }

    static RestReply encodeModelMetadata(ModelMetadataResponse model) {
        return createReply(200, List.of(), json -> {
            json.writeStringProperty("name", model.getName()).writeStringProperty("platform", model.getPlatform());
            writeTexts(json, "versions", model.getVersionsList());
            writeTensors(json, "inputs", model.getInputsList());
            writeTensors(json, "outputs", model.getOutputsList());
        });
    }

    private static void writeTexts(JsonGenerator json, String key, List<String> texts) {
        json.writeName(key).writeArray(texts.toArray(String[]::new), 0, texts.size());
    }

    private static void writeTensors(
            JsonGenerator json, String key, List<ModelMetadataResponse.TensorMetadata> tensors) {
        json.writeArrayPropertyStart(key);
        for (ModelMetadataResponse.TensorMetadata tensor : tensors) {
            json.writeStartObject()
                    .writeStringProperty("name", tensor.getName())
                    .writeStringProperty("datatype", tensor.getDatatype());
            writeSizes(json, "shape", tensor.getShapeList()).writeEndObject();
        }
        json.writeEndArray();
    }
}
