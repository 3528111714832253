package com.dinvale.modelpool.gateway.frontend.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;

/** Appends protobuf fields to a buffer, without a copy of the message on the heap. */
final class ProtoWriter {
    /** The length of a nested message is a varint padded to this size, so that it can be set afterwards. */
    private static final int LENGTH_BYTES = 4;

    private ProtoWriter() {}

    static void writeVarint(ByteBuf target, long value) {
        long remaining = value;
        for (; remaining >>> 7 != 0; remaining >>>= 7) {
            target.writeByte((int) remaining | 0x80);
        }
        target.writeByte((int) remaining);
    }

    /** Writes the tag and length of a field whose {@code length} bytes follow. */
    static void writeFieldHeader(ByteBuf target, int fieldNumber, int length) {
        writeVarint(target.writeByte(fieldNumber << 3 | WIRETYPE_LENGTH_DELIMITED), length);
    }

    static void writeText(ByteBuf target, int fieldNumber, String text) {
        // Netty's own encoder, which goes character by character, was 4% of a result's CPU time.
        byte[] encoded = text.getBytes(UTF_8);
        writeFieldHeader(target, fieldNumber, encoded.length);
        target.writeBytes(encoded);
    }

    /** Starts a nested message or a packed field, and returns the index to pass to {@link #endField}. */
    static int startField(ByteBuf target, int fieldNumber) {
        return target.writeByte(fieldNumber << 3 | WIRETYPE_LENGTH_DELIMITED)
                .writeInt(0)
                .writerIndex();
    }

    static void endField(ByteBuf target, int startIndex) {
        int length = target.writerIndex() - startIndex;
        int groups = (length & 0x7f) | (length << 1 & 0x7f00) | (length << 2 & 0x7f0000) | (length << 3 & 0x7f000000);
        target.setIntLE(startIndex - LENGTH_BYTES, groups | 0x808080);
    }
}
