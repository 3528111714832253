package com.dinvale.modelpool.proxy;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.IterativeGzipStream;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import com.dinvale.modelpool.api.proto.inference.ModelInferRequest;
import com.dinvale.modelpool.client.routing.GatewayRequest;
import com.dinvale.modelpool.transport.json.JsonException;
import com.dinvale.modelpool.transport.json.JsonNumber;
import com.dinvale.modelpool.transport.json.JsonReader;
import com.dinvale.modelpool.transport.json.JsonReader.Kind;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.TimeUnit;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The model and the parameter {@code timeout} of an inference request, read without its tensors. Reading stops at the
 * first error, because the body may be incomplete, and because judging it is the gateway's job.
 */
final class RequestHead {
    static final int GRPC_PREFIX_BYTES = 5;

    /** Bounds the work on a compressed body. */
    private static final int MAX_INFLATED_BYTES = 16 << 10;

    private static final int MAX_NAME_LENGTH = 128;
    private static final int MAX_FIELD_COUNT = 4096;
    private static final int MAX_TEXT_BYTES = 1024;
    /** Longer JSON is searched only at its start. A later timeout is then enforced by the gateway alone. */
    private static final int MAX_JSON_BYTES = 256 << 10;

    String modelName = "";
    long timeoutNanos = GatewayRequest.NO_TIMEOUT;

    /** The router keeps state for each name, so one that is too long for any model is truncated. */
    void setModelName(String name) {
        modelName = name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH + 1));
    }

    /** {@code body} starts with the prefix of a gRPC message. */
    void readGrpc(ByteBuf body, @Nullable CharSequence encoding) {
        if (body.readableBytes() <= GRPC_PREFIX_BYTES) {
            return;
        }
        ByteBuf message = body.slice(GRPC_PREFIX_BYTES, body.readableBytes() - GRPC_PREFIX_BYTES);
        try {
            CodedInputStream input = CodedInputStream.newInstance(
                    openBody(message, body.getByte(0) == 0 ? null : encoding), /* bufferSize= */ 128);
            int fieldCount = 0;
            while (fieldCount < MAX_FIELD_COUNT && !input.isAtEnd() && readField(input)) {
                fieldCount++;
            }
        } catch (IOException e) {
            // What precedes the error counts.
        }
    }

    /** Returns false at the tensors if the name is known, since protobuf libraries write fields in order. */
    private boolean readField(CodedInputStream input) throws IOException {
        int tag = input.readTag();
        if (WireFormat.getTagWireType(tag) != WIRETYPE_LENGTH_DELIMITED) {
            return input.skipField(tag);
        }
        int fieldNumber = WireFormat.getTagFieldNumber(tag);
        if (fieldNumber >= ModelInferRequest.INPUTS_FIELD_NUMBER && !modelName.isEmpty()) {
            return false;
        }
        int length = input.readRawVarint32();
        if (length <= MAX_TEXT_BYTES && fieldNumber == ModelInferRequest.MODEL_NAME_FIELD_NUMBER) {
            setModelName(new String(input.readRawBytes(length), UTF_8));
        } else if (length <= MAX_TEXT_BYTES && fieldNumber == ModelInferRequest.PARAMETERS_FIELD_NUMBER) {
            readParameter(CodedInputStream.newInstance(input.readRawBytes(length)));
        } else {
            input.skipRawBytes(length);
        }
        return true;
    }

    /** Reads a map entry, in which every protobuf library writes the key before the value. */
    private void readParameter(CodedInputStream entry) throws IOException {
        entry.readTag();
        if (entry.readString().equals("timeout")) {
            entry.readTag();
            InferParameter value = InferParameter.parseFrom(entry.readBytes());
            setTimeoutMicros(Math.max(value.getInt64Param(), value.getUint64Param()));
        }
    }

    /** {@code body} starts with the JSON of a REST request. */
    void readJson(ByteBuf body, @Nullable CharSequence encoding) {
        ByteBuf start = body.slice(0, Math.min(body.readableBytes(), MAX_JSON_BYTES));
        try {
            ByteBuf json = isCompressed(encoding)
                    ? Unpooled.wrappedBuffer(openBody(start, encoding).readAllBytes())
                    : start;
            JsonReader reader = new JsonReader(json, json.readableBytes());
            reader.startObject();
            for (String key = reader.readKey(); key != null; key = reader.readKey()) {
                if (reader.peekKind() == Kind.OBJECT && key.equals("parameters")) {
                    readParameters(reader);
                } else if (reader.peekKind() == Kind.ARRAY) {
                    reader.startArray();
                    reader.skipArrayUnvalidated();
                } else {
                    reader.skipValue();
                }
            }
        } catch (IOException | JsonException e) {
            // What precedes the error counts.
        }
    }

    /** As at a gateway, the last {@code timeout} counts. */
    private void readParameters(JsonReader reader) {
        reader.startObject();
        for (String key = reader.readKey(); key != null; ) {
            long timeoutMicros = -1;
            if (reader.peekKind() == Kind.NUMBER && key.equals("timeout")) {
                JsonNumber number = reader.readNumber();
                timeoutMicros = number.isLong() ? Math.max(0, number.getLong()) : -1;
            } else {
                reader.skipValue();
            }
            // Only the next token shows that the end of the input has not cut off digits.
            key = reader.readKey();
            if (timeoutMicros >= 0) {
                setTimeoutMicros(timeoutMicros);
            }
        }
    }

    private void setTimeoutMicros(long timeoutMicros) {
        timeoutNanos = timeoutMicros > 0 ? TimeUnit.MICROSECONDS.toNanos(timeoutMicros) : GatewayRequest.NO_TIMEOUT;
    }

    private static boolean isCompressed(@Nullable CharSequence encoding) {
        return encoding != null && !AsciiString.contentEqualsIgnoreCase(encoding, "identity");
    }

    private static InputStream openBody(ByteBuf body, @Nullable CharSequence encoding) throws IOException {
        if (!isCompressed(encoding)) {
            return new ByteBufInputStream(body);
        }
        // Any amount of compressed input can have an empty output.
        InputStream input = new ByteBufInputStream(body, Math.min(body.readableBytes(), MAX_INFLATED_BYTES));
        try (InputStream inflated = AsciiString.contentEqualsIgnoreCase(encoding, "deflate")
                ? new InflaterInputStream(input)
                : new IterativeGzipStream(input, /* bufferBytes= */ 512)) {
            byte[] start = new byte[MAX_INFLATED_BYTES];
            // One read returns what the first compressed bytes hold, also if the rest has not arrived.
            return new ByteArrayInputStream(start, 0, Math.max(0, inflated.read(start)));
        }
    }
}
