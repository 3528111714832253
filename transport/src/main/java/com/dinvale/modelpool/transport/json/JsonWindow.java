package com.dinvale.modelpool.transport.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * A part of a JSON text on the heap, as UTF-8, which moves forward through the text. Zero bytes follow its limit, so that a
 * scan for any other byte needs no check of the limit.
 */
class JsonWindow {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_WINDOW_BYTES = 8 << 10;

    final byte[] bytes;
    int position;
    int limit;

    private final ByteBuf source;
    private final int sourceBytes;

    /** Null unless the text is UTF-16 or UTF-32. Offsets then apply to its UTF-8 form. */
    private final @Nullable Reader decoder;

    /** The offset of the window in the text. */
    private int startOffset;

    private boolean ended;

    /** The text is the first {@code sourceBytes} of {@code source}, whose indexes stay unchanged. */
    JsonWindow(ByteBuf source, int sourceBytes) {
        this.source = source;
        this.sourceBytes = sourceBytes;
        Charset charset = sourceBytes < Integer.BYTES ? null : findWideCharset(source.getInt(0));
        decoder = charset == null
                ? null
                : new InputStreamReader(new ByteBufInputStream(source.slice(0, sourceBytes)), charset.newDecoder());
        bytes = new byte[(charset == null ? Math.min(sourceBytes, MAX_WINDOW_BYTES) : MAX_WINDOW_BYTES) + Long.BYTES];
        fillWindow();
        boolean hasByteOrderMark = (getWord(0) & 0xffffff) == 0xbfbbef;
        position = hasByteOrderMark ? 3 : 0;
    }

    /** A text starts with a byte order mark or with an ASCII character. */
    private static @Nullable Charset findWideCharset(int firstBytes) {
        int firstPair = firstBytes >>> Short.SIZE;
        if (firstPair == 0 || (firstBytes & 0xffff) == 0) {
            return Charset.forName(firstPair == 0 ? "UTF-32BE" : "UTF-32LE");
        }
        if (firstPair == 0xfeff || firstPair <= 0xff) {
            return Charset.forName("UTF-16BE");
        }
        return firstPair == 0xfffe || (firstPair & 0xff) == 0 ? Charset.forName("UTF-16LE") : null;
    }

    /** Whether an offset in the text is also an index of the source. */
    public final boolean isUtf8() {
        return decoder == null;
    }

    public final int getOffset() {
        return startOffset + position;
    }

    /** Moves forward to {@code offset}, which another reader of the text has returned. */
    public final void skipTo(int offset) {
        if (decoder == null && offset > startOffset + limit) {
            startOffset = offset - limit;
        }
        while (offset > startOffset + limit && !ended) {
            position = limit;
            fillWindow();
        }
        position = offset - startOffset;
    }

    final long getWord(int index) {
        return (long) WORDS.get(bytes, index);
    }

    /** Afterwards the window has {@code byteCount} bytes from its position on, at most 4 KiB, or the rest of the text. */
    final void requireBytes(int byteCount) {
        if (limit - position < byteCount && !ended) {
            fillWindow();
        }
    }

    private void fillWindow() {
        System.arraycopy(bytes, position, bytes, 0, limit - position);
        startOffset += position;
        limit -= position;
        position = 0;
        int capacity = bytes.length - Long.BYTES;
        if (decoder == null) {
            int byteCount = Math.min(capacity - limit, sourceBytes - startOffset - limit);
            source.getBytes(startOffset + limit, bytes, limit, byteCount);
            limit += byteCount;
            ended = startOffset + limit == sourceBytes;
        } else {
            decodeText(decoder, capacity);
        }
        WORDS.set(bytes, limit, 0L);
    }

    private void decodeText(Reader text, int capacity) {
        char[] characters = new char[257];
        try {
            while (!ended && capacity - limit >= 3 * characters.length) {
                int count = Math.max(0, text.read(characters, 0, characters.length - 1));
                if (count > 0 && Character.isHighSurrogate(characters[count - 1])) {
                    count += text.read(characters, count, 1);
                }
                byte[] encoded = new String(characters, 0, count).getBytes(UTF_8);
                System.arraycopy(encoded, 0, bytes, limit, encoded.length);
                limit += encoded.length;
                ended = count == 0;
            }
        } catch (IOException e) {
            throw (JsonException) createError("UTF-8, UTF-16 or UTF-32").initCause(e);
        }
    }

    final JsonException createError(String expected) {
        String found = position >= limit
                ? "the end of the text"
                : bytes[position] > ' ' && bytes[position] < 0x7f
                        ? "'" + (char) bytes[position] + "'"
                        : "the byte 0x" + Integer.toHexString(bytes[position] & 0xff);
        return new JsonException("expected " + expected + " at offset " + getOffset() + ", but found " + found, false);
    }
}
