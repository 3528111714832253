package com.dinvale.modelpool.gateway.frontend.codec;

import java.io.IOException;
import java.io.Writer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.core.util.JsonParserDelegate;

/** Bounds the heap that the keys and strings of one request take. The parser's symbol table holds each distinct key. */
final class BoundedJsonParser extends JsonParserDelegate {
    private static final int MAX_KEY_COUNT = 32 << 10;
    private static final int MAX_KEY_CHARACTERS = 256 << 10;

    private int keyCount;
    private int keyCharacterCount;

    BoundedJsonParser(JsonParser parser) {
        super(parser);
    }

    @Override
    public @Nullable JsonToken nextToken() {
        JsonToken token = delegate.nextToken();
        if (token == JsonToken.PROPERTY_NAME) {
            keyCharacterCount += currentName().length();
            if (++keyCount > MAX_KEY_COUNT || keyCharacterCount > MAX_KEY_CHARACTERS) {
                throw new TooLargeException("the JSON body has more than " + MAX_KEY_COUNT
                        + " keys, or its keys have more than " + MAX_KEY_CHARACTERS + " characters");
            }
        }
        return token;
    }

    @Override
    public @Nullable String nextName() {
        return nextToken() == JsonToken.PROPERTY_NAME ? currentName() : null;
    }

    @Override
    public JsonParser skipChildren() {
        for (int depth = currentToken().isStructStart() ? 1 : 0; depth > 0; ) {
            // Within an array or object, the parser throws at the end of its input.
            JsonToken token = Objects.requireNonNull(nextToken());
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
        }
        return this;
    }

    /** Consumes the string at the token of {@code parser}. Returns null, and leaves {@code parser} unusable, beyond {@code maxLength}. */
    static @Nullable String readShortText(JsonParser parser, int maxLength) {
        StringBuilder text = new StringBuilder();
        try {
            parser.readString(new Writer() {
                @Override
                public void write(char[] characters, int offset, int length) throws IOException {
                    if (text.append(characters, offset, length).length() > maxLength) {
                        throw new IOException("the string has more than " + maxLength + " characters");
                    }
                }

                @Override
                public void flush() {}

                @Override
                public void close() {}
            });
        } catch (JacksonIOException e) {
            return null;
        }
        return text.toString();
    }
}
