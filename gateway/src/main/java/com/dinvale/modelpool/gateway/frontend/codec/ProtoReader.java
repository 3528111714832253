package com.dinvale.modelpool.gateway.frontend.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the fields of a protobuf message in place. The generated parser would copy tensors to the heap before
 * admission, and expand packed integers up to eight times.
 */
final class ProtoReader {
    private final ByteBuf buffer;
    private final int endIndex;
    private int index;
    private int tag;
    private int valueIndex;
    private long varint;

    ProtoReader(ByteBuf buffer, int index, int endIndex) {
        this.buffer = buffer;
        this.index = index;
        this.endIndex = endIndex;
    }

    /** Returns an independent reader of the remaining fields. */
    ProtoReader duplicate() {
        return new ProtoReader(buffer, index, endIndex);
    }

    /** Moves to the next field; returns false at the end of the message. */
    boolean readField() {
        if (!hasRemaining()) {
            return false;
        }
        long wideTag = readVarint();
        if (wideTag < 8 || wideTag > Integer.MAX_VALUE) {
            throw createError("the tag " + wideTag);
        }
        tag = (int) wideTag;
        valueIndex = index;
        switch (getWireType()) {
            case WIRETYPE_VARINT -> varint = readVarint();
            case WIRETYPE_FIXED64 -> skipValue(Long.BYTES);
            case WIRETYPE_FIXED32 -> skipValue(Integer.BYTES);
            case WIRETYPE_LENGTH_DELIMITED -> skipValue(readVarint());
            default -> throw createError("the wire type " + getWireType());
        }
        return true;
    }

    private void skipValue(long length) {
        if (length < 0 || length > endIndex - index) {
            throw createError("a field of " + Long.toUnsignedString(length) + " bytes that exceeds its message");
        }
        valueIndex = index;
        index += (int) length;
    }

    boolean hasRemaining() {
        return index < endIndex;
    }

    long readVarint() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE && hasRemaining(); shift += 7) {
            byte next = buffer.getByte(index++);
            value |= (long) (next & 0x7f) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw createError("an unterminated varint");
    }

    private InvalidInputException createError(String cause) {
        return new InvalidInputException("the protobuf message has " + cause + " at offset " + index);
    }

    int getFieldNumber() {
        return tag >>> 3;
    }

    int getWireType() {
        return tag & 7;
    }

    /** Returns this reader, after checking the wire type of its field. */
    ProtoReader checkWireType(int expected) {
        if (getWireType() != expected) {
            throw createError("the wire type " + getWireType() + " in field " + getFieldNumber());
        }
        return this;
    }

    long getVarint() {
        checkWireType(WIRETYPE_VARINT);
        return varint;
    }

    int getValueIndex() {
        return valueIndex;
    }

    int getValueLength() {
        return index - valueIndex;
    }

    ProtoReader getMessage() {
        checkWireType(WIRETYPE_LENGTH_DELIMITED);
        return new ProtoReader(buffer, valueIndex, index);
    }

    /** Returns a reader for {@link #readVarint} over the values of a repeated field, packed or not. */
    ProtoReader getVarints() {
        return getWireType() == WIRETYPE_VARINT ? new ProtoReader(buffer, valueIndex, index) : getMessage();
    }

    String getText(String fieldName) {
        return getMessage().readText(fieldName);
    }

    /** Returns the remaining bytes as text. */
    String readText(String fieldName) {
        int byteCount = endIndex - index;
        String text = byteCount <= 3 * Limits.MAX_TEXT_BYTES ? decodeText(byteCount) : null;
        if (text == null || text.length() > Limits.MAX_TEXT_BYTES) {
            throw new InvalidInputException("'" + fieldName + "' has " + byteCount
                    + " bytes, and must be UTF-8 text of at most " + Limits.MAX_TEXT_BYTES + " characters");
        }
        return text;
    }

    /** Returns null unless the bytes are UTF-8. */
    @SuppressWarnings("deprecation") // That constructor copies ASCII without a second check.
    private @Nullable String decodeText(int byteCount) {
        if (byteCount == 0) {
            return "";
        }
        byte[] bytes = new byte[byteCount];
        buffer.getBytes(index, bytes);
        int allBits = 0;
        for (byte next : bytes) {
            allBits |= next;
        }
        return allBits >= 0
                ? new String(bytes, 0, 0, byteCount)
                : ByteBufUtil.isText(buffer, index, byteCount, UTF_8) ? new String(bytes, UTF_8) : null;
    }
}
