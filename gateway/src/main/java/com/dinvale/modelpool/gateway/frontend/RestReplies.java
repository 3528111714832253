package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.inference.ModelMetadataResponse;
import com.dinvale.modelpool.gateway.frontend.codec.JsonCodec;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Encodes the parts of HTTP/1.1 responses. Confined to the event loop. */
final class RestReplies {
    /** A status line with the headers that do not vary between requests, and a body. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Reply(byte[] head, byte[] body) {}

    static final byte[] JSON_RESULT_HEAD = encodeHead(200, HttpReply.JSON, "");
    static final byte[] BINARY_RESULT_HEAD = encodeHead(200, "application/octet-stream", "");

    private record EncodedFailure(Failure failure, Reply reply) {}

    /** A flood repeats one refusal, so the last one of each reason is kept in encoded form. */
    private final Map<Reason, EncodedFailure> lastFailures = new EnumMap<>(Reason.class);

    static byte[] encodeHead(int status, String contentType, String moreHeaders) {
        return ("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\nContent-Type: " + contentType + "\r\n"
                        + moreHeaders)
                .getBytes(US_ASCII);
    }

    Reply encodeFailure(Failure failure) {
        Reason reason = failure.reason();
        EncodedFailure last = lastFailures.get(reason);
        if (last == null
                || !last.failure().message().equals(failure.message())
                || !last.failure().fallback().equals(failure.fallback())
                || getRetrySeconds(last.failure()) != getRetrySeconds(failure)) {
            String headers = Outcome.OUTCOME_HEADER + ": " + reason.getOutcome().getHeaderValue() + "\r\n"
                    + Outcome.REASON_HEADER + ": " + reason + "\r\n"
                    + (failure.fallback().isEmpty()
                            ? ""
                            : Outcome.FALLBACK_HEADER + ": " + GrpcHeaders.encodeText(failure.fallback()) + "\r\n")
                    + (reason.getOutcome() == Outcome.OVERLOAD
                            ? "Retry-After: " + getRetrySeconds(failure) + "\r\n"
                            : "")
                    + (reason == Reason.UNAUTHENTICATED ? "WWW-Authenticate: Bearer\r\n" : "");
            last = new EncodedFailure(
                    failure,
                    new Reply(
                            encodeHead(reason.getHttpStatus(), HttpReply.JSON, headers),
                            encodeObject(json -> json.writeStringProperty("error", failure.message()))));
            lastFailures.put(reason, last);
        }
        return last.reply();
    }

    private static int getRetrySeconds(Failure failure) {
        return Math.max(1, Math.ceilDiv(failure.retryAfterMillis(), 1000));
    }

    private static byte[] encodeObject(Consumer<JsonGenerator> properties) {
        ByteBuf body = Unpooled.buffer();
        try (JsonGenerator json = JsonCodec.createGenerator(body)) {
            properties.accept(json.writeStartObject());
            json.writeEndObject();
        }
        return ByteBufUtil.getBytes(body);
    }

    static Reply encodeServerMetadata() {
        return new Reply(JSON_RESULT_HEAD, encodeObject(json -> {
            json.writeStringProperty("name", Metadata.SERVER.getName())
                    .writeStringProperty("version", Metadata.SERVER.getVersion());
            writeTexts(json, "extensions", Metadata.SERVER.getExtensionsList());
        }));
    }

    static Reply encodeModelReadiness(String name, boolean ready) {
        return new Reply(
                encodeHead(ready ? 200 : 503, HttpReply.JSON, ""),
                encodeObject(json -> json.writeStringProperty("name", name).writeBooleanProperty("ready", ready)));
    }

    static Reply encodeModelMetadata(ModelMetadataResponse model) {
        return new Reply(JSON_RESULT_HEAD, encodeObject(json -> {
            json.writeStringProperty("name", model.getName()).writeStringProperty("platform", model.getPlatform());
            writeTexts(json, "versions", model.getVersionsList());
            writeTensors(json, "inputs", model.getInputsList());
            writeTensors(json, "outputs", model.getOutputsList());
        }));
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
