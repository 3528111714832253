package com.dinvale.modelpool.gateway.frontend.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonElementsTest {
    /** Checks {@code text} as a JSON string in a body that is split in two at every index. */
    private static void assertPlainBytes(String text, int expectedBytes) {
        byte[] json = ("[\"" + text + "\", \"\\n\"]").getBytes(UTF_8);
        for (int splitIndex = 0; splitIndex < json.length; splitIndex++) {
            ByteBuf body = Unpooled.wrappedBuffer(
                    Arrays.copyOf(json, splitIndex), Arrays.copyOfRange(json, splitIndex, json.length));
            assertThat(JsonElements.measurePlainText(body, 1))
                    .as("'%s' split at %d", text, splitIndex)
                    .isEqualTo(expectedBytes);
        }
    }

    /** The characters have bytes that differ from a quote or a backslash in one bit. */
    @ParameterizedTest
    @ValueSource(strings = {"#", "]", "¢", "\u0700"})
    void plainTextEndsAtItsQuoteAndHasNoEscape(String character) {
        for (int count = 0; count < 26; count++) {
            String text = character.repeat(count);
            assertPlainBytes(text, text.getBytes(UTF_8).length);
            assertPlainBytes(text + "\\\"" + text, -1);
        }
    }
}
