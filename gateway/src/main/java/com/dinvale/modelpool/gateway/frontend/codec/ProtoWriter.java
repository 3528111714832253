package com.dinvale.modelpool.gateway.frontend.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/** Appends protobuf fields with numbers below 16 to a buffer, without a copy of the message on the heap. */
final class ProtoWriter extends StagedWriter {
    /** The length of a nested message is a varint padded to this size, so that it can be set afterwards. */
    private static final int LENGTH_BYTES = 4;

    private static final int MAX_VARINT_BYTES = 10;

    ProtoWriter(ByteBuf target) {
        super(target);
    }

    void writeVarint(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        long remaining = value;
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
            staged[stagedCount++] = (byte) (remaining | 0x80);
        }
        staged[stagedCount++] = (byte) remaining;
    }

    void writeVarintField(int fieldNumber, long value) {
        writeByte(fieldNumber << 3);
        writeVarint(value);
    }

    /** Writes the tag and length of a field whose {@code length} bytes follow. */
    void writeFieldHeader(int fieldNumber, int length) {
        writeByte(fieldNumber << 3 | WIRETYPE_LENGTH_DELIMITED);
        writeVarint(length);
    }

    void writeText(int fieldNumber, String text) {
        int allBits = 0;
        for (int index = 0; index < text.length(); index++) {
            allBits |= text.charAt(index);
        }
        if (allBits < 0x80 && text.length() <= MIN_STAGED_BYTES) {
            writeAsciiField(fieldNumber, text);
        } else {
            writeBytesField(fieldNumber, ByteBuffer.wrap(text.getBytes(UTF_8)));
        }
    }

    /** {@code text} is short and ASCII. */
    void writeAsciiField(int fieldNumber, String text) {
        writeFieldHeader(fieldNumber, text.length());
        writeAscii(text);
    }

    /** Consumes {@code value}. */
    void writeBytesField(int fieldNumber, ByteBuffer value) {
        writeFieldHeader(fieldNumber, value.remaining());
        writeBytes(value);
    }

    /** Starts a nested message or a packed field, and returns the index to pass to {@link #endField}. */
    int startField(int fieldNumber) {
        writeLittleEndian(fieldNumber << 3 | WIRETYPE_LENGTH_DELIMITED, 1 + LENGTH_BYTES);
        return getIndex();
    }

    void endField(int startIndex) {
        int length = getIndex() - startIndex;
        int groups = (length & 0x7f) | (length << 1 & 0x7f00) | (length << 2 & 0x7f0000) | (length << 3 & 0x7f000000);
        setIntLittleEndian(startIndex - LENGTH_BYTES, groups | 0x808080);
    }
}
