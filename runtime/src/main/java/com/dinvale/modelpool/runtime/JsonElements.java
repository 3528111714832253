package com.dinvale.modelpool.runtime;

import static com.dinvale.modelpool.runtime.BoundedJsonReader.MAX_TEXT_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;

/** Tensor contents as JSON arrays, for programs without the binary tensor extension. */
final class JsonElements {
    /** The heap has space for one long text, so request threads convert texts one at a time. */
    private static final Object TEXT_LOCK = new Object();

    private JsonElements() {}

    static void writeElements(JsonWriter writer, Tensor tensor) throws IOException {
        writer.beginArray();
        for (ByteBuffer data = tensor.getData(); data.hasRemaining(); ) {
            switch (tensor.getDataType()) {
                case BOOL -> writer.value(data.get() != 0);
                case INT8 -> writer.value(data.get());
                case INT16 -> writer.value(data.getShort());
                case INT32 -> writer.value(data.getInt());
                case INT64 -> writer.value(data.getLong());
                case UINT8 -> writer.value(Byte.toUnsignedInt(data.get()));
                case UINT16 -> writer.value(Short.toUnsignedInt(data.getShort()));
                case UINT32 -> writer.value(Integer.toUnsignedLong(data.getInt()));
                case UINT64 -> writer.jsonValue(Long.toUnsignedString(data.getLong()));
                case FP16 -> writeNumber(writer, tensor, Float.float16ToFloat(data.getShort()));
                case BF16 -> writeNumber(writer, tensor, Float.intBitsToFloat(data.getShort() << 16));
                case FP32 -> writeNumber(writer, tensor, data.getFloat());
                case FP64 -> writeNumber(writer, tensor, data.getDouble());
                case BYTES -> {
                    synchronized (TEXT_LOCK) {
                        writer.value(readText(tensor, data));
                    }
                }
            }
        }
        writer.endArray();
    }

    private static void writeNumber(JsonWriter writer, Tensor tensor, double value) throws IOException {
        if (!Double.isFinite(value)) {
            throw createUnsupportedError(tensor, "the value " + value);
        }
        writer.value(value);
    }

    private static String readText(Tensor tensor, ByteBuffer data) {
        int byteCount = data.getInt();
        if (byteCount > MAX_TEXT_BYTES) {
            throw createUnsupportedError(tensor, "an element of more than " + MAX_TEXT_BYTES + " bytes");
        }
        ByteBuffer element = data.slice(data.position(), byteCount);
        data.position(data.position() + byteCount);
        try {
            return UTF_8.newDecoder().decode(element).toString();
        } catch (CharacterCodingException e) {
            throw createUnsupportedError(tensor, "an element that is not UTF-8");
        }
    }

    private static InvalidInputException createUnsupportedError(Tensor tensor, String content) {
        return new InvalidInputException("input '" + tensor.getName() + "' has " + content
                + ", which needs a program with the extension binary_tensor_data");
    }

    /** Reads a flat or nested array. */
    static ByteBuffer readElements(JsonReader reader, DataType dataType, Arena arena) throws IOException {
        NativeBuffer target = new NativeBuffer(arena);
        int depth = 0;
        do {
            JsonToken token = reader.peek();
            if (token == JsonToken.BEGIN_ARRAY) {
                reader.beginArray();
                depth++;
            } else if (token == JsonToken.END_ARRAY) {
                reader.endArray();
                depth--;
            } else {
                readElement(reader, dataType, target);
            }
        } while (depth > 0);
        return target.getContents();
    }

    private static void readElement(JsonReader reader, DataType dataType, NativeBuffer target) throws IOException {
        switch (dataType) {
            case BOOL -> target.write(reader.nextBoolean() ? 1 : 0);
            case FP16 -> target.reserveBytes(Short.BYTES).putShort(Float.floatToFloat16(readFloat(reader, dataType)));
            case BF16 -> throw new IOException("BF16 needs the extension binary_tensor_data");
            case FP32 -> target.reserveBytes(Float.BYTES).putFloat(readFloat(reader, dataType));
            case FP64 -> target.reserveBytes(Double.BYTES).putDouble(reader.nextDouble());
            case BYTES -> {
                synchronized (TEXT_LOCK) {
                    // Unlike String.getBytes, an encoder refuses a lone surrogate.
                    ByteBuffer text = UTF_8.newEncoder().encode(CharBuffer.wrap(reader.nextString()));
                    target.reserveBytes(Integer.BYTES + text.remaining())
                            .putInt(text.remaining())
                            .put(text);
                }
            }
            default -> writeInteger(new BigInteger(reader.nextString()), dataType, target);
        }
    }

    private static float readFloat(JsonReader reader, DataType dataType) throws IOException {
        double value = reader.nextDouble();
        float narrowed = dataType == DataType.FP16
                ? Float.float16ToFloat(Float.floatToFloat16(NumericElements.roundToOdd(value)))
                : (float) value;
        if (Float.isInfinite(narrowed) && Double.isFinite(value)) {
            throw new IOException("an element is outside the range of " + dataType);
        }
        return narrowed;
    }

    private static void writeInteger(BigInteger value, DataType dataType, NativeBuffer target) throws IOException {
        boolean signed = dataType.name().startsWith("INT");
        int bitCount = Byte.SIZE * dataType.getElementBytes();
        if (value.bitLength() > (signed ? bitCount - 1 : bitCount) || (!signed && value.signum() < 0)) {
            throw new IOException("an element is outside the range of " + dataType);
        }
        ByteBuffer element = target.reserveBytes(dataType.getElementBytes());
        for (long bits = value.longValue(); element.hasRemaining(); bits >>= Byte.SIZE) {
            element.put((byte) bits);
        }
    }
}
