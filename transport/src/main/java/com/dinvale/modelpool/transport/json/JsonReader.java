package com.dinvale.modelpool.transport.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Reads the JSON of an inference request in order, and throws {@link JsonException}. It takes no heap for what it skips,
 * and passes over strings and arrays of numbers eight bytes at a time (journal/request-codecs.md). Beyond RFC 8259, it
 * reads {@code NaN}, {@code Infinity} and {@code -Infinity} as numbers.
 */
public final class JsonReader extends JsonWindow {
    private static final int MAX_DEPTH = 500;
    private static final int MAX_KEY_BYTES = 1024;
    private static final int MAX_KEY_COUNT = 32 << 10;
    private static final int MAX_KEY_CHARACTERS = 256 << 10;
    private static final long EVERY_BYTE = 0x0101010101010101L;
    private static final long HIGH_BITS = EVERY_BYTE << 7;

    /** What a value is. */
    public enum Kind {
        OBJECT,
        ARRAY,
        STRING,
        NUMBER,
        BOOLEAN,
        NULL
    }

    /** Gets the parts of a string in order. */
    public interface TextConsumer {
        /** Gets whole characters of valid UTF-8. */
        void addBytes(byte[] source, int index, int byteCount);

        /** May get either half of a surrogate pair by itself. */
        void addEscapedCharacter(char character);
    }

    private final JsonNumber number = new JsonNumber(this);

    /** Whether the current object or array has had no entry yet. */
    private boolean atStart;

    private int depth;
    private int keyCount;
    private int keyCharacterCount;

    /** The text is the first {@code byteCount} of {@code source}, whose indexes stay unchanged. */
    public JsonReader(ByteBuf source, int byteCount) {
        super(source, byteCount);
    }

    /** Moves to the next byte that is not whitespace, and returns it; 0 at the end of the text. */
    private byte peekByte() {
        byte next = bytes[position];
        return next > ' ' ? next : skipWhitespace();
    }

    private byte skipWhitespace() {
        while (true) {
            requireBytes(1);
            byte next = bytes[position];
            if (next != ' ' && next != '\n' && next != '\r' && next != '\t') {
                return next;
            }
            position++;
        }
    }

    private void consumeByte(char expected) {
        if (peekByte() != expected) {
            throw createError("'" + expected + "'");
        }
        position++;
    }

    /** Whether only whitespace remains. */
    public boolean isAtEnd() {
        return peekByte() == 0 && position == limit;
    }

    /** Moves to the next value, without consuming it. */
    public Kind peekKind() {
        return switch (peekByte()) {
            case '{' -> Kind.OBJECT;
            case '[' -> Kind.ARRAY;
            case '"' -> Kind.STRING;
            case 't', 'f' -> Kind.BOOLEAN;
            case 'n' -> Kind.NULL;
            case '-', '0', '1', '2', '3', '4', '5', '6', '7', '8', '9', 'I', 'N' -> Kind.NUMBER;
            default -> throw createError("a value");
        };
    }

    public void startObject() {
        startStructure('{');
    }

    public void startArray() {
        startStructure('[');
    }

    private void startStructure(char opening) {
        consumeByte(opening);
        atStart = true;
        if (++depth > MAX_DEPTH) {
            throw new JsonException("the nesting exceeds " + MAX_DEPTH + " levels", true);
        }
    }

    /** Returns whether the current array has another element, and otherwise consumes its end. */
    public boolean findElement() {
        return findEntry(']');
    }

    private boolean findEntry(char closing) {
        boolean first = atStart;
        atStart = false;
        byte next = peekByte();
        if (next == closing) {
            position++;
            depth--;
            return false;
        }
        if (!first) {
            if (next != ',') {
                throw createError("',' or '" + closing + "'");
            }
            position++;
        }
        return true;
    }

    /** Returns the next key of the current object, or null after consuming its end. */
    public @Nullable String readKey() {
        if (!findEntry('}')) {
            return null;
        }
        peekByte();
        String key = readString(MAX_KEY_BYTES);
        // A character takes at most three bytes.
        if (key == null || (3 * key.length() > MAX_KEY_BYTES && key.getBytes(UTF_8).length > MAX_KEY_BYTES)) {
            throw new JsonException("one of the keys has more than " + MAX_KEY_BYTES + " bytes", true);
        }
        keyCharacterCount += key.length();
        if (++keyCount > MAX_KEY_COUNT || keyCharacterCount > MAX_KEY_CHARACTERS) {
            throw new JsonException(
                    "it has more than " + MAX_KEY_COUNT + " keys, or its keys have more than " + MAX_KEY_CHARACTERS
                            + " characters",
                    true);
        }
        consumeByte(':');
        return key;
    }

    public boolean readBoolean() {
        boolean value = peekByte() == 't';
        consumeWord(value ? "true" : "false");
        return value;
    }

    private void consumeWord(String word) {
        requireBytes(word.length());
        for (int index = 0; index < word.length(); index++, position++) {
            if (bytes[position] != word.charAt(index)) {
                throw createError(word);
            }
        }
    }

    public JsonNumber readNumber() {
        peekByte();
        number.parse();
        return number;
    }

    /** Consumes a string. Returns null if it has more than {@code maxLength} characters. */
    @SuppressWarnings("deprecation") // That constructor copies ASCII without a second check.
    public @Nullable String readString(int maxLength) {
        if (peekByte() == '"') {
            int startIndex = position + 1;
            int endIndex = findSpecialByte(startIndex);
            if (bytes[endIndex] == '"') {
                position = endIndex + 1;
                return endIndex - startIndex > maxLength
                        ? null
                        : new String(bytes, 0, startIndex, endIndex - startIndex);
            }
        }
        StringBuilder text = new StringBuilder();
        readString(new TextConsumer() {
            @Override
            public void addBytes(byte[] source, int index, int byteCount) {
                if (text.length() <= maxLength) {
                    text.append(new String(source, index, byteCount, UTF_8));
                }
            }

            @Override
            public void addEscapedCharacter(char character) {
                if (text.length() <= maxLength) {
                    text.append(character);
                }
            }
        });
        return text.length() > maxLength ? null : text.toString();
    }

    /** Consumes a string, and returns whether it has no escape. */
    public boolean readString(@Nullable TextConsumer consumer) {
        consumeByte('"');
        boolean plain = true;
        while (true) {
            // Holds an escape or a character, wherever the last part has ended.
            requireBytes(Long.BYTES);
            int startIndex = position;
            position = findSpecialByte(position);
            while (bytes[position] < 0 && (position == startIndex || limit - position >= Integer.BYTES)) {
                position = findSpecialByte(position + measureCharacter());
            }
            if (position > startIndex) {
                if (consumer != null) {
                    consumer.addBytes(bytes, startIndex, position - startIndex);
                }
            } else if (bytes[position] == '"') {
                position++;
                return plain;
            } else {
                plain = false;
                char character = readEscape();
                if (consumer != null) {
                    consumer.addEscapedCharacter(character);
                }
            }
        }
    }

    /** Returns the first index with a quote, a backslash, a control character or a byte beyond ASCII. */
    private int findSpecialByte(int startIndex) {
        for (int index = startIndex; ; index += Long.BYTES) {
            long word = getWord(index);
            long matches = (word
                            | (word - EVERY_BYTE * ' ')
                            | ((word ^ (EVERY_BYTE * '"')) - EVERY_BYTE)
                            | ((word ^ (EVERY_BYTE * '\\')) - EVERY_BYTE))
                    & HIGH_BITS;
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >>> 3);
            }
        }
    }

    /** Returns the length of the character beyond ASCII at the position (RFC 3629, section 4). */
    private int measureCharacter() {
        int first = bytes[position] & 0xff;
        int second = bytes[position + 1] & 0xff;
        int length = first < 0xe0 ? 2 : first < 0xf0 ? 3 : 4;
        boolean valid = first >= 0xc2
                && first <= 0xf4
                && second >= (first == 0xe0 ? 0xa0 : first == 0xf0 ? 0x90 : 0x80)
                && second <= (first == 0xed ? 0x9f : first == 0xf4 ? 0x8f : 0xbf);
        for (int offset = 2; offset < length; offset++) {
            valid &= (bytes[position + offset] & 0xc0) == 0x80;
        }
        if (!valid) {
            throw createError("a UTF-8 character");
        }
        return length;
    }

    private char readEscape() {
        if (bytes[position] != '\\') {
            throw createError("the rest of a string");
        }
        byte kind = bytes[++position];
        int simpleIndex = "\"\\/bfnrt".indexOf(kind);
        if (simpleIndex < 0 && kind != 'u') {
            throw createError("an escape");
        }
        position++;
        if (simpleIndex >= 0) {
            return "\"\\/\b\f\n\r\t".charAt(simpleIndex);
        }
        int character = 0;
        for (int count = 0; count < 4; count++, position++) {
            if (!HexFormat.isHexDigit(bytes[position])) {
                throw createError("a hexadecimal digit");
            }
            character = character << 4 | HexFormat.fromHexDigit(bytes[position]);
        }
        return (char) character;
    }

    public void skipValue() {
        switch (peekKind()) {
            case OBJECT -> {
                startObject();
                while (readKey() != null) {
                    skipValue();
                }
            }
            case ARRAY -> {
                startArray();
                while (findElement()) {
                    skipValue();
                }
            }
            case STRING -> readString(null);
            case NUMBER -> readNumber();
            case BOOLEAN -> readBoolean();
            case NULL -> consumeWord("null");
        }
    }

    /**
     * Consumes the rest of the current array, but checks only its brackets, strings and keys. The caller must read
     * the array again, or accept that it may not be JSON.
     */
    public void skipArrayUnvalidated() {
        for (int outerDepth = depth - 1; depth > outerDepth; ) {
            position = findStructuralByte(position);
            byte next = bytes[position];
            if (next == '[') {
                startArray();
            } else if (next == ']') {
                findElement();
            } else if (next == '{') {
                skipObjectUnvalidated();
            } else if (position < limit) {
                skipValue();
            } else if (skipWhitespace() == 0) {
                throw createError("']'");
            }
        }
    }

    private void skipObjectUnvalidated() {
        startObject();
        while (readKey() != null) {
            if (peekKind() == Kind.ARRAY) {
                startArray();
                skipArrayUnvalidated();
            } else {
                skipValue();
            }
        }
    }

    /** Returns the first index with a bracket, an opening brace, a quote or a zero byte. */
    private int findStructuralByte(int startIndex) {
        for (int index = startIndex; ; index += Long.BYTES) {
            long word = getWord(index);
            long matches = (markZeroBytes(word)
                            | markZeroBytes((word | (EVERY_BYTE * 0x20)) ^ (EVERY_BYTE * '{'))
                            | markZeroBytes(word ^ (EVERY_BYTE * ']'))
                            | markZeroBytes(word ^ (EVERY_BYTE * '"')))
                    & HIGH_BITS;
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >>> 3);
            }
        }
    }

    /** The lowest high bit of the result is that of the first zero byte. */
    private static long markZeroBytes(long word) {
        return (word - EVERY_BYTE) & ~word;
    }
}
