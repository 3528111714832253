package com.dinvale.modelpool.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.ByteBuffer;

/** Reads JSON from native memory. Gson copies each value to the heap, so this reader refuses one that is too long. */
final class BoundedJsonReader extends JsonReader {
    /** A text passes through the heap several times. */
    static final int MAX_TEXT_BYTES = 2 << 20;

    /** Exceeds what Gson and the charset decoder read ahead together. */
    private static final int READ_AHEAD_BYTES = 16 << 10;

    private final Source source;

    BoundedJsonReader(ByteBuffer json) {
        this(new Source(json.duplicate()));
    }

    private BoundedJsonReader(Source source) {
        super(new InputStreamReader(source, UTF_8.newDecoder()));
        this.source = source;
    }

    /** Returns the message of an error of Gson, without its advice to programmers. */
    static String describeError(Exception error) {
        return String.valueOf(error.getMessage())
                .split("\n", -1)[0]
                .replaceFirst("^\\w+(\\.\\w+)+: ", "")
                .replaceFirst("Use JsonReader\\S+ to accept malformed JSON", "Malformed JSON");
    }

    /** Restarts the count of bytes, so callers must call it before each element of a long array. */
    @Override
    public JsonToken peek() throws IOException {
        source.byteCount = 0;
        return super.peek();
    }

    /** A skipped value is not copied, so it may have any length. */
    @Override
    public void skipValue() throws IOException {
        source.byteCount = Integer.MIN_VALUE;
        super.skipValue();
        source.byteCount = 0;
    }

    private static final class Source extends InputStream {
        private final ByteBuffer json;
        private int byteCount;

        Source(ByteBuffer json) {
            this.json = json;
        }

        @Override
        public int read() throws IOException {
            byte[] target = new byte[1];
            return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            if (byteCount > MAX_TEXT_BYTES + READ_AHEAD_BYTES) {
                throw new IOException("a JSON value has more than " + MAX_TEXT_BYTES
                        + " bytes, which needs a program with the extension binary_tensor_data");
            }
            int readBytes = Math.min(length, json.remaining());
            json.get(target, offset, readBytes);
            byteCount += readBytes;
            return readBytes == 0 && length > 0 ? -1 : readBytes;
        }
    }
}
