package com.dinvale.modelpool.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * A serialized message whose first field is its name. It is two objects where a parsed model is a dozen, and its parsed form
 * is kept only while somebody else holds that. Thread-safe.
 */
final class EncodedMessage {
    private static final byte NAME_TAG = 0x0A;

    /** A hash in the upper half, and the lower half of {@link #ordinal}. */
    final long key;

    /** Rises in the order in which messages were added to their table, and stays the same when one is replaced. */
    final long ordinal;

    final byte[] bytes;
    private volatile @Nullable WeakReference<MessageLite> parsed;

    EncodedMessage(int hash, long ordinal, byte[] bytes) {
        key = createKey(hash, ordinal);
        this.ordinal = ordinal;
        this.bytes = bytes;
    }

    static long createKey(int hash, long ordinal) {
        return (long) hash << Integer.SIZE | (ordinal & 0xFFFFFFFFL);
    }

    /** Equal messages get equal bytes. */
    static byte[] encodeMessage(MessageLite message) {
        byte[] bytes = new byte[message.getSerializedSize()];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        output.useDeterministicSerialization();
        try {
            message.writeTo(output);
        } catch (IOException e) {
            throw new AssertionError("the array has the message's serialized size", e);
        }
        return bytes;
    }

    static String readName(byte[] bytes) {
        if (bytes.length == 0 || bytes[0] != NAME_TAG) {
            return "";
        }
        int length = 0;
        int offset = 1;
        do {
            length |= (bytes[offset] & 0x7F) << (7 * (offset - 1));
        } while (bytes[offset++] < 0);
        return new String(bytes, offset, length, UTF_8);
    }

    String readName() {
        return readName(bytes);
    }

    /** With {@code shared}, later calls return the same object for as long as it is in use. */
    @SuppressWarnings("unchecked") // A message has one parser.
    <M extends MessageLite> M parse(Parser<M> parser, boolean shared) {
        WeakReference<MessageLite> reference = parsed;
        M message = reference == null ? null : (M) reference.get();
        if (message == null) {
            try {
                message = parser.parseFrom(bytes);
            } catch (InvalidProtocolBufferException e) {
                throw new IllegalStateException("the serialized message '" + readName() + "' cannot be parsed", e);
            }
            if (shared) {
                parsed = new WeakReference<>(message);
            }
        }
        return message;
    }
}
