package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Encodes REST responses other than results. Confined to the event loop. */
final class RestReplies {
    private record EncodedFailure(Failure failure, RestReply reply) {}

    /** A flood repeats one refusal, so the last one of each reason is kept in encoded form. */
    private final Map<Reason, EncodedFailure> lastFailures = new EnumMap<>(Reason.class);

    RestReply encodeFailure(Failure failure) {
        Reason reason = failure.reason();
        EncodedFailure last = lastFailures.get(reason);
        if (last == null
                || !last.failure().message().equals(failure.message())
                || !last.failure().fallback().equals(failure.fallback())
                || getRetrySeconds(last.failure()) != getRetrySeconds(failure)) {
            List<String> headers = new ArrayList<>(List.of(
                    Outcome.OUTCOME_HEADER,
                    reason.getOutcome().getHeaderValue(),
                    Outcome.REASON_HEADER,
                    reason.name()));
            if (!failure.fallback().isEmpty()) {
                headers.addAll(List.of(Outcome.FALLBACK_HEADER, GrpcHeaders.encodeText(failure.fallback())));
            }
            if (reason.getOutcome() == Outcome.OVERLOAD) {
                headers.addAll(List.of("Retry-After", Integer.toString(getRetrySeconds(failure))));
            }
            if (reason == Reason.UNAUTHENTICATED) {
                headers.addAll(List.of("WWW-Authenticate", "Bearer"));
            }
            last = new EncodedFailure(
                    failure,
                    createReply(
                            reason.getHttpStatus(),
                            headers,
                            json -> json.writeStringProperty("error", failure.message())));
            lastFailures.put(reason, last);
        }
        return last.reply();
    }

    private static int getRetrySeconds(Failure failure) {
        return Math.max(1, Math.ceilDiv(failure.retryAfterMillis(), 1000));
    }

    private static RestReply createReply(int status, List<String> headers, Consumer<JsonGenerator> properties) {
        ByteBuf body = Unpooled.buffer();
        try (JsonGenerator json = JsonCodec.createGenerator(body)) {
            properties.accept(json.writeStartObject());
            json.writeEndObject();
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

    static RestReply encodeModelReadiness(String name, boolean ready) {
        return createReply(
                ready ? 200 : 503,
                List.of(),
                json -> json.writeStringProperty("name", name).writeBooleanProperty("ready", ready));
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
            json.writeArrayPropertyStart("shape");
            tensor.getShapeList().forEach(size -> json.writeNumber(size.longValue()));
            json.writeEndArray().writeEndObject();
        }
        json.writeEndArray();
    }
}
