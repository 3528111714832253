package com.dinvale.modelpool.api.tensor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The records at the end of a {@link TensorBatch}: its parameters, and then the caller's id.
 *
 * <p>Each is a 2-byte length, the byte {@link #MARKER}, a kind byte and a body. It thus has the form of an output's name,
 * which a gateway of 0.4.0 skips in a result, and no UTF-8 name has the marker. The body of a parameter is its scope's
 * ordinal, the tensor's name and the key, each with a 2-byte length, and the value as text.
 */
public final class ParameterRecords {
    /** The limit on the encoded parameters of one request or result. */
    public static final int MAX_BYTES = 64 << 10;

    public static final byte[] NONE = {};

    static final byte MARKER = (byte) 0xff;
    static final byte REQUEST_ID = 'i';

    /** In place of parameters that cannot be passed on: the error for a model that would have read them. */
    private static final byte REFUSAL = 'r';

    private static final byte BOOLEAN = 'b';
    private static final byte INTEGER = 'n';
    private static final byte DOUBLE = 'd';
    private static final byte STRING = 's';
    private static final byte JSON = 'j';
    private static final int HEADER_BYTES = Short.BYTES + 2;

    private ParameterRecords() {}

    public static InvalidInputException createSizeError() {
        return new InvalidInputException("the parameters exceed the limit of " + MAX_BYTES + " bytes");
    }

    /** Throws {@link InvalidInputException} beyond {@link #MAX_BYTES}. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented code.
    public static byte[] encodeParameters(List<Parameter> parameters) {
        ByteArrayOutputStream records = new ByteArrayOutputStream();
        for (Parameter parameter : parameters) {
            ByteArrayOutputStream body = new ByteArrayOutputStream();
            body.write(parameter.scope().ordinal());
            body.writeBytes(TensorBatch.encodeOutputNames(List.of(parameter.tensorName(), parameter.key())));
            Object value = parameter.value();
            body.writeBytes((value instanceof Parameter.Json json ? json.text() : value.toString()).getBytes(UTF_8));
            if (records.size() + HEADER_BYTES + body.size() > MAX_BYTES) {
                throw createSizeError();
            }
            records.writeBytes(encodeRecord(selectKind(value), body.toByteArray()));
        }
        return records.toByteArray();
    }

    private static byte selectKind(Object value) {
        return switch (value) {
            case Boolean _ -> BOOLEAN;
            case Double _ -> DOUBLE;
            case Number _ -> INTEGER;
            case Parameter.Json _ -> JSON;
            default -> STRING;
        };
    }

    /** {@link #decodeParameters} throws {@code message} for this record. */
    public static byte[] encodeRefusal(String message) {
        return encodeRecord(REFUSAL, message.getBytes(UTF_8));
    }

    public static byte[] encodeRequestId(String requestId) {
        return requestId.isEmpty() ? NONE : encodeRecord(REQUEST_ID, requestId.getBytes(UTF_8));
    }

    /** Returns the records before the caller's id, which is the last. */
    public static ByteBuffer removeRequestId(ByteBuffer records) {
        ByteBuffer source = records.slice().order(ByteOrder.LITTLE_ENDIAN);
        int index = 0;
        while (index + HEADER_BYTES <= source.limit() && source.get(index + HEADER_BYTES - 1) != REQUEST_ID) {
            index += Short.BYTES + Short.toUnsignedInt(source.getShort(index));
        }
        return source.limit(Math.min(index, source.limit()));
    }

    private static byte[] encodeRecord(byte kind, byte[] body) {
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putShort((short) (HEADER_BYTES - Short.BYTES + body.length))
                .put(MARKER)
                .put(kind)
                .put(body)
                .array();
    }

    /** The caller's id becomes the parameter {@link Parameter#REQUEST_ID}. */
    public static List<Parameter> decodeParameters(ByteBuffer records) {
        if (!records.hasRemaining()) {
            return List.of();
        }
        List<Parameter> parameters = new ArrayList<>();
        for (ByteBuffer source = records.slice().order(ByteOrder.LITTLE_ENDIAN); source.hasRemaining(); ) {
            int byteCount = Short.toUnsignedInt(source.getShort());
            parameters.add(
                    decodeRecord(source.slice(source.position(), byteCount).order(ByteOrder.LITTLE_ENDIAN)));
            source.position(source.position() + byteCount);
        }
        return parameters;
    }

    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented code.
    private static Parameter decodeRecord(ByteBuffer record) {
        byte kind = record.position(1).get();
        if (kind == REFUSAL) {
            throw new InvalidInputException(UTF_8.decode(record).toString());
        }
        if (kind == REQUEST_ID) {
            return new Parameter(
                    Parameter.Scope.MESSAGE,
                    "",
                    Parameter.REQUEST_ID,
                    UTF_8.decode(record).toString());
        }
        Parameter.Scope scope = Parameter.Scope.values()[record.get()];
        String tensorName = TensorBatch.readName(record);
        String key = TensorBatch.readName(record);
        String text = UTF_8.decode(record).toString();
        Object value = switch (kind) {
            case BOOLEAN -> Boolean.valueOf(text);
            case INTEGER -> new BigInteger(text);
            case DOUBLE -> Double.valueOf(text);
            case STRING -> text;
            case JSON -> new Parameter.Json(text);
            default -> throw new InvalidInputException("parameter '" + key + "' has the unknown kind " + kind);
        };
        return new Parameter(scope, tensorName, key, value);
    }
}
