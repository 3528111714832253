package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import tools.jackson.core.io.NumberOutput;

/** Appends JSON values to a buffer; the caller writes the punctuation. NaN and the infinities become strings. */
final class JsonWriter extends StagedWriter {
    private static final int MAX_LONG_BYTES = 20;

    JsonWriter(ByteBuf target) {
        super(target);
    }

    void writeInteger(long value) {
        reserveBytes(MAX_LONG_BYTES);
        stagedCount = NumberOutput.outputLong(value, staged, stagedCount);
    }

    void writeFloat(float value) {
        if (Float.isFinite(value)) {
            reserveBytes(NumberOutput.MAX_FLOAT_BYTES);
            stagedCount = NumberOutput.outputFloat(value, staged, stagedCount);
        } else {
            writeString(Float.toString(value));
        }
    }

    void writeDouble(double value) {
        if (Double.isFinite(value)) {
            reserveBytes(NumberOutput.MAX_DOUBLE_BYTES);
            stagedCount = NumberOutput.outputDouble(value, staged, stagedCount);
        } else {
            writeString(Double.toString(value));
        }
    }

    /** An unpaired surrogate is written as an escape. */
    void writeString(String text) {
        boolean plain = text.length() <= MIN_STAGED_BYTES;
        for (int index = 0; plain && index < text.length(); index++) {
            plain = text.charAt(index) < 0x80 && !needsEscape(text.charAt(index));
        }
        writeByte('"');
        if (plain) {
            writeAscii(text);
        } else {
            text.codePoints().forEach(this::writeCodePoint);
        }
        writeByte('"');
    }

    private void writeCodePoint(int codePoint) {
        if (needsEscape(codePoint) || Character.getType(codePoint) == Character.SURROGATE) {
            writeEscape((char) codePoint);
        } else if (codePoint < 0x80) {
            writeByte(codePoint);
        } else {
            writeRaw(Character.toString(codePoint));
        }
    }

    /** Consumes {@code text}, which is valid UTF-8. */
    void writeString(ByteBuffer text) {
        writeByte('"');
        while (text.hasRemaining()) {
            reserveBytes(MIN_STAGED_BYTES / 2);
            int startPosition = text.position();
            int partBytes = Math.min(text.remaining(), MIN_STAGED_BYTES / 2);
            text.get(startPosition, staged, stagedCount, partBytes);
            int plainBytes = 0;
            while (plainBytes < partBytes && !needsEscape(staged[stagedCount + plainBytes] & 0xff)) {
                plainBytes++;
            }
            stagedCount += plainBytes;
            text.position(startPosition + plainBytes);
            if (plainBytes < partBytes) {
                writeEscape((char) text.get());
            }
        }
        writeByte('"');
    }

    private static boolean needsEscape(int character) {
        return character < ' ' || character == '"' || character == '\\';
    }

    private void writeEscape(char character) {
        int simpleIndex = "\"\\\b\f\n\r\t".indexOf(character);
        writeByte('\\');
        if (simpleIndex >= 0) {
            writeByte("\"\\bfnrt".charAt(simpleIndex));
        } else {
            writeAscii("u" + HexFormat.of().withUpperCase().toHexDigits(character));
        }
    }

    /** {@code json} is written unchanged. */
    void writeRaw(String json) {
        byte[] encoded = json.getBytes(UTF_8);
        writeBytes(encoded, 0, encoded.length);
    }
}
