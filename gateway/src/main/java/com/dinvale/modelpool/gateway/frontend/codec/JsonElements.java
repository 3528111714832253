package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.transport.json.JsonNumber;
import com.dinvale.modelpool.transport.json.JsonReader;
import com.dinvale.modelpool.transport.json.JsonReader.Kind;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** Converts the {@code data} array of one tensor. NaN and the infinities are written as strings, and read quoted or bare. */
final class JsonElements implements JsonReader.TextConsumer {
    private final JsonReader reader;
    private final String name;
    private final DataType dataType;
    private final StagedWriter target;

    /** The first half of an escaped surrogate pair; otherwise 0. */
    private char highSurrogate;

    private JsonElements(JsonReader reader, String name, DataType dataType, StagedWriter target) {
        this.reader = reader;
        this.name = name;
        this.dataType = dataType;
        this.target = target;
    }

    /** Converts the flat or nested array that {@code reader} has next, with the conversion writer of {@code batch}. */
    static void readArray(JsonReader reader, String name, DataType dataType, long[] shape, InputBatch batch) {
        JsonElements elements = new JsonElements(reader, name, dataType, batch.getConversionWriter());
        reader.startArray();
        for (ArrayNesting nesting = new ArrayNesting(name, shape); nesting.isOpen(); ) {
            if (!reader.findElement()) {
                nesting.endArray();
                continue;
            }
            Kind kind = reader.peekKind();
            int offset = reader.getOffset();
            if (kind == Kind.ARRAY) {
                reader.startArray();
                nesting.startArray();
            } else if (elements.readElement(kind)) {
                nesting.addElement();
                InputBatch.checkSize(elements.target.getIndex());
            } else {
                throw new InvalidInputException("'data' of input '" + name + "' has an element that is not of datatype "
                        + dataType + ", at offset " + offset);
            }
        }
    }

    /** Returns false if the element is not of the datatype. */
    private boolean readElement(Kind kind) {
        return switch (dataType) {
            case BYTES -> kind == Kind.STRING && readText();
            case BOOL -> {
                if (kind == Kind.BOOLEAN) {
                    target.writeByte(reader.readBoolean() ? 1 : 0);
                }
                yield kind == Kind.BOOLEAN;
            }
            case FP16, BF16, FP32, FP64 ->
                kind == Kind.NUMBER ? readFloatingPoint(reader.readNumber()) : kind == Kind.STRING && readNonFinite();
            default -> kind == Kind.NUMBER && readInteger(reader.readNumber());
        };
    }

    private boolean readInteger(JsonNumber number) {
        if (!number.isInteger()) {
            return false;
        }
        if (number.isLong() && (dataType != DataType.UINT64 || number.getLong() >= 0)) {
            Elements.writeInteger(name, dataType, number.getLong(), target);
            return true;
        }
        BigInteger value = new BigInteger(number.getText());
        if (dataType != DataType.UINT64 || value.signum() < 0 || value.bitLength() > Long.SIZE) {
            throw Elements.createRangeError(name, dataType, value);
        }
        target.writeLittleEndian(value.longValue(), Long.BYTES);
        return true;
    }

    private boolean readText() {
        target.writeLittleEndian(0, Integer.BYTES);
        int startIndex = target.getIndex();
        reader.readString(this);
        checkSurrogates(highSurrogate == 0);
        target.setIntLittleEndian(startIndex - Integer.BYTES, target.getIndex() - startIndex);
        return true;
    }

    @Override
    public void addBytes(byte[] source, int index, int byteCount) {
        checkSurrogates(highSurrogate == 0);
        target.writeBytes(source, index, byteCount);
    }

    @Override
    public void addEscapedCharacter(char character) {
        checkSurrogates((highSurrogate != 0) == Character.isLowSurrogate(character));
        if (Character.isHighSurrogate(character)) {
            highSurrogate = character;
            return;
        }
        int codePoint = highSurrogate == 0 ? character : Character.toCodePoint(highSurrogate, character);
        highSurrogate = 0;
        int continuationCount = codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
        target.writeByte(
                continuationCount == 0
                        ? codePoint
                        : (0xff80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
        for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
            target.writeByte(0x80 | (codePoint >> shift & 0x3f));
        }
    }

    private void checkSurrogates(boolean paired) {
        if (!paired) {
            throw new InvalidInputException("'data' of input '" + name + "' has a string with an unpaired surrogate");
        }
    }

    private boolean readNonFinite() {
        String text = reader.readString("-Infinity".length());
        if (text == null || !(text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity"))) {
            return false;
        }
        writeFloatingPoint(Double.parseDouble(text));
        return true;
    }

    private boolean readFloatingPoint(JsonNumber number) {
        double value = dataType == DataType.FP64 ? number.getDouble() : number.getFloat();
        if (dataType.getElementBytes() == Short.BYTES && value != 0 && Elements.isMidpoint(dataType, (float) value)) {
            // The number must round as its text does, not as its nearest float.
            int side = new BigDecimal(number.getText()).compareTo(new BigDecimal(value));
            value = side == 0 ? value : Math.nextAfter((float) value, side * Double.POSITIVE_INFINITY);
        }
        if (Double.isInfinite(writeFloatingPoint(value)) && number.isFinite()) {
            throw Elements.createRangeError(name, dataType, number.getText());
        }
        return true;
    }

    /** Returns the value after its rounding. */
    private double writeFloatingPoint(double value) {
        if (dataType != DataType.FP64) {
            return Elements.writeFloat(dataType, (float) value, target);
        }
        target.writeLittleEndian(Double.doubleToRawLongBits(value), Long.BYTES);
        return value;
    }

    static void writeArray(JsonWriter json, OutputTensor tensor) {
        DataType dataType = tensor.dataType();
        json.writeByte('[');
        for (ByteBuffer data = tensor.getData(); data.hasRemaining(); ) {
            switch (dataType) {
                case BYTES -> writeText(json, tensor.name(), Elements.readBytes(data));
                case BOOL -> json.writeAscii(data.get() != 0 ? "true" : "false");
                case FP16, BF16, FP32 -> json.writeFloat(Elements.readFloat(dataType, data));
                case FP64 -> json.writeDouble(data.getDouble());
                case UINT64 -> json.writeAscii(Long.toUnsignedString(data.getLong()));
                default -> json.writeInteger(Elements.readInteger(dataType, data));
            }
            if (data.hasRemaining()) {
                json.writeByte(',');
            }
        }
        json.writeByte(']');
    }

    private static void writeText(JsonWriter json, String name, ByteBuffer element) {
        if (!isAscii(element) && !ByteBufUtil.isText(Unpooled.wrappedBuffer(element), UTF_8)) {
            throw new InvalidInputException("output '" + name
                    + "' has an element that is not UTF-8 text; set the parameter 'binary_data_output'");
        }
        json.writeString(element);
    }

    private static boolean isAscii(ByteBuffer text) {
        long allBits = 0;
        int index = 0;
        for (; index + Long.BYTES <= text.limit(); index += Long.BYTES) {
            allBits |= text.getLong(index);
        }
        for (; index < text.limit(); index++) {
            allBits |= text.get(index);
        }
        return (allBits & 0x8080808080808080L) == 0;
    }
}
