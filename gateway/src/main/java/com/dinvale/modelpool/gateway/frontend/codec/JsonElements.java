package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.DataType;
import com.dinvale.modelpool.api.tensor.Tensor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;

/** The {@code data} array of a tensor. NaN and the infinities are written as strings, and read quoted or bare. */
final class JsonElements {
    private static final long EVERY_BYTE = 0x0101010101010101L;

    /** A longer text of a result is streamed, so that it is never on the heap. */
    private static final int MAX_COPIED_TEXT_BYTES = 512 << 10;

    private JsonElements() {}

    /** Skips the array at the parser's token. Returns the byte offset of its only element if that is a string, else -1. */
    static int skipArray(JsonParser parser) {
        int quoteIndex = parser.nextToken() == JsonToken.VALUE_STRING
                ? (int) parser.currentTokenLocation().getByteOffset()
                : -1;
        if (quoteIndex >= 0 && parser.nextToken() == JsonToken.END_ARRAY) {
            return quoteIndex;
        }
        while (parser.currentToken() != JsonToken.END_ARRAY) {
            parser.skipChildren().nextToken();
        }
        return -1;
    }

    /** Converts the flat or nested array at the parser's token in {@code body} into the conversion buffer of {@code batch}. */
    static void readArray(
            JsonParser parser, ByteBuf body, String name, DataType dataType, long[] shape, InputBatch batch) {
        for (ArrayNesting nesting = new ArrayNesting(name, shape); nesting.isOpen(); ) {
            JsonToken token = parser.nextToken();
            if (token == JsonToken.START_ARRAY) {
                nesting.startArray();
            } else if (token == JsonToken.END_ARRAY) {
                nesting.endArray();
            } else if (readElement(parser, body, name, dataType, batch.getConversionBuffer())) {
                nesting.addElement();
            } else {
                throw new InvalidInputException(
                        "'data' of input '" + name + "' has an element that is not of datatype " + dataType
                                + ", at offset " + parser.currentTokenLocation().getByteOffset());
            }
        }
    }

    private static boolean readElement(
            JsonParser parser, ByteBuf body, String name, DataType dataType, ByteBuf target) {
        JsonToken token = parser.currentToken();
        switch (dataType) {
            case BYTES -> {
                if (token != JsonToken.VALUE_STRING) {
                    return false;
                }
                readText(parser, body, name, target);
            }
            case BOOL -> {
                if (!token.isBoolean()) {
                    return false;
                }
                target.writeBoolean(token == JsonToken.VALUE_TRUE);
            }
            case FP16, BF16, FP32, FP64 -> {
                return readFloatingPoint(parser, name, dataType, target);
            }
            default -> {
                if (token != JsonToken.VALUE_NUMBER_INT) {
                    return false;
                }
                if (parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER || dataType == DataType.UINT64) {
                    BigInteger value = parser.getBigIntegerValue();
                    if (dataType != DataType.UINT64 || value.signum() < 0 || value.bitLength() > Long.SIZE) {
                        throw Elements.createRangeError(name, dataType, value);
                    }
                    target.writeLongLE(value.longValue());
                } else {
                    Elements.writeInteger(name, dataType, parser.getLongValue(), target);
                }
            }
        }
        return true;
    }

    private static void readText(JsonParser parser, ByteBuf body, String name, ByteBuf target) {
        int startIndex = target.writeIntLE(0).writerIndex();
        try {
            int quoteIndex = (int) parser.currentTokenLocation().getByteOffset();
            int plainBytes = measurePlainText(body, quoteIndex);
            if (plainBytes >= 0) {
                target.writeBytes(body, quoteIndex + 1, plainBytes);
            } else {
                // Streams the text, so that a long one is never on the heap.
                try (Writer writer = new OutputStreamWriter(new ByteBufOutputStream(target), UTF_8.newEncoder())) {
                    parser.readString(writer);
                }
                // The parser would replace an overlong encoding with the character's shortest one.
                int encodedBytes = (int) parser.currentLocation().getByteOffset() - quoteIndex;
                if (quoteIndex >= 0 && !ByteBufUtil.isText(body, quoteIndex, encodedBytes, UTF_8)) {
                    throw new InvalidInputException("'data' of input '" + name + "' has a string that is not UTF-8");
                }
            }
        } catch (IOException | JacksonIOException e) {
            throw new InvalidInputException(
                    "'data' of input '" + name + "' has a string with an unpaired surrogate", e);
        }
        target.setIntLE(startIndex - Integer.BYTES, target.writerIndex() - startIndex);
    }

    /** Returns the length of the string that opens at {@code quoteIndex}, or -1 unless its bytes are its UTF-8 text. */
    static int measurePlainText(ByteBuf body, int quoteIndex) {
        if (quoteIndex < 0) {
            return -1;
        }
        int endIndex = findQuoteOrEscape(body, quoteIndex + 1);
        return endIndex >= 0 && body.getByte(endIndex) == '"' ? endIndex - quoteIndex - 1 : -1;
    }

    /** Returns the first index from {@code startIndex} on with a quote or a backslash, or -1. */
    private static int findQuoteOrEscape(ByteBuf body, int startIndex) {
        for (int index = startIndex; index < body.writerIndex(); ) {
            // Within one component, the view needs no copy.
            int endIndex = body.writerIndex();
            if (body instanceof CompositeByteBuf composite) {
                int componentIndex = composite.toComponentIndex(index);
                endIndex = Math.min(
                        endIndex,
                        composite.toByteIndex(componentIndex)
                                + composite.internalComponent(componentIndex).capacity());
            }
            int offset =
                    findQuoteOrEscape(body.nioBuffer(index, endIndex - index).slice());
            if (offset >= 0) {
                return index + offset;
            }
            index = endIndex;
        }
        return -1;
    }

    /** One pass, eight bytes at a time. Two calls of {@link ByteBuf#indexOf} were 7% of a result's CPU time. */
    private static int findQuoteOrEscape(ByteBuffer text) {
        int offset = 0;
        for (; offset <= text.limit() - Long.BYTES; offset += Long.BYTES) {
            long word = text.getLong(offset);
            if (hasZeroByte(word ^ (EVERY_BYTE * '"')) || hasZeroByte(word ^ (EVERY_BYTE * '\\'))) {
                break;
            }
        }
        for (; offset < text.limit(); offset++) {
            if (text.get(offset) == '"' || text.get(offset) == '\\') {
                return offset;
            }
        }
        return -1;
    }

    private static boolean hasZeroByte(long word) {
        return ((word - EVERY_BYTE) & ~word & (EVERY_BYTE << 7)) != 0;
    }

    private static boolean readFloatingPoint(JsonParser parser, String name, DataType dataType, ByteBuf target) {
        boolean quoted = parser.currentToken() == JsonToken.VALUE_STRING;
        String text = quoted ? BoundedJsonParser.readShortText(parser, "-Infinity".length()) : null;
        double value;
        if (parser.currentToken().isNumeric()) {
            value = readNumber(parser, dataType);
        } else if (text != null && isNonFinite(text)) {
            value = Double.parseDouble(text);
        } else {
            return false;
        }
        if (dataType == DataType.FP64) {
            target.writeDoubleLE(value);
        } else {
            value = Elements.writeFloat(dataType, (float) value, target);
        }
        if (Double.isInfinite(value) && !quoted && !isNonFinite(parser.getString())) {
            throw Elements.createRangeError(name, dataType, parser.getString());
        }
        return true;
    }

    /** Returns a value that rounds to the same {@code dataType} value as the number at the parser's token. */
    private static double readNumber(JsonParser parser, DataType dataType) {
        double value = dataType == DataType.FP64 ? parser.getDoubleValue() : parser.getFloatValue();
        if (value == 0) {
            // The parser reads -0 as an integer, which has no sign.
            return parser.getStringCharacters()[parser.getStringOffset()] == '-' ? -0.0 : 0.0;
        }
        if (dataType.getElementBytes() == Short.BYTES && Elements.isMidpoint(dataType, (float) value)) {
            int side = new BigDecimal(parser.getString()).compareTo(new BigDecimal(value));
            return side == 0 ? value : Math.nextAfter((float) value, side * Double.POSITIVE_INFINITY);
        }
        return value;
    }

    private static boolean isNonFinite(String text) {
        return text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity");
    }

    static void writeArray(JsonGenerator generator, Tensor tensor) {
        DataType dataType = tensor.getDataType();
        generator.writeStartArray();
        for (ByteBuffer data = tensor.getData(); data.hasRemaining(); ) {
            switch (dataType) {
                case BYTES -> writeText(generator, tensor.getName(), Unpooled.wrappedBuffer(Elements.readBytes(data)));
                case BOOL -> generator.writeBoolean(data.get() != 0);
                case FP16, BF16, FP32 -> generator.writeNumber(Elements.readFloat(dataType, data));
                case FP64 -> generator.writeNumber(data.getDouble());
                case UINT64 -> generator.writeNumber(Long.toUnsignedString(data.getLong()));
                default -> generator.writeNumber(Elements.readInteger(dataType, data));
            }
        }
        generator.writeEndArray();
    }

    private static void writeText(JsonGenerator generator, String name, ByteBuf element) {
        if (element.readableBytes() > JsonCodec.MAX_STRING_LENGTH || !ByteBufUtil.isText(element, UTF_8)) {
            throw new InvalidInputException("output '" + name + "' has an element that is not UTF-8 text of at most "
                    + JsonCodec.MAX_STRING_LENGTH + " bytes; set the parameter 'binary_data_output'");
        }
        if (element.readableBytes() <= MAX_COPIED_TEXT_BYTES) {
            generator.writeUTF8String(ByteBufUtil.getBytes(element), 0, element.readableBytes());
        } else {
            generator.writeString(new InputStreamReader(new ByteBufInputStream(element), UTF_8), -1);
        }
    }
}
