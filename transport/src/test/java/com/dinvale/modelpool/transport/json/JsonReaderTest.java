package com.dinvale.modelpool.transport.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Compares the reader with Jackson's, and its numbers with the JDK's. */
class JsonReaderTest {
    private static final JsonFactory JACKSON = new JsonFactory();
    private static final List<String> STRING_PARTS = List.of(
            "a",
            "plain text, 1 ",
            "]",
            "[{",
            "é",
            "€",
            "😀",
            "\u007f",
            "\\\"",
            "\\\\",
            "\\n",
            "\\/",
            "\\u00e9",
            "\\ud83d\\ude00");

    private final Random random = new Random(5);

    private static JsonReader createReader(byte[] text) {
        return new JsonReader(Unpooled.wrappedBuffer(text), text.length);
    }

    private String createDigits(int maxCount) {
        return new BigInteger(1 + random.nextInt(maxCount * 10 / 3), random).toString();
    }

    private String createNumber() {
        return (random.nextBoolean() ? "-" : "")
                + (random.nextBoolean() ? "0" : createDigits(24))
                + (random.nextInt(3) == 0
                        ? ""
                        : "." + "0".repeat(random.nextInt(1 + random.nextInt(12))) + createDigits(24))
                + (random.nextInt(3) > 0 ? "" : List.of("e", "E+", "e-").get(random.nextInt(3)) + createDigits(3));
    }

    private String createString(int maxPartCount) {
        return IntStream.range(0, random.nextInt(maxPartCount))
                .mapToObj(_ -> maxPartCount > 100 && random.nextInt(200) == 0
                        ? "x".repeat(random.nextInt(3000))
                        : STRING_PARTS.get(random.nextInt(STRING_PARTS.size())))
                .collect(Collectors.joining("", "\"", "\""));
    }

    /** Without escaped surrogates, because Jackson refuses an unpaired one only in a key. */
    private String createKey() {
        return createString(4).replace(STRING_PARTS.getLast(), "");
    }

    private String createValue(int depth) {
        String space = List.of("", "", " ", "\r\n\t").get(random.nextInt(4));
        int kind = random.nextInt(depth > 3 ? 2 : 0, depth == 0 ? 2 : 6);
        IntStream entries = IntStream.range(0, random.nextInt(6));
        return space
                + switch (kind) {
                    case 0 ->
                        entries.mapToObj(_ -> createKey() + space + ":" + createValue(depth + 1))
                                .collect(Collectors.joining(",", "{", "}"));
                    case 1 -> entries.mapToObj(_ -> createValue(depth + 1)).collect(Collectors.joining(",", "[", "]"));
                    case 2 -> createString(random.nextInt(20) == 0 ? 4000 : 10);
                    case 3 -> List.of("true", "false", "null").get(random.nextInt(3));
                    default -> createNumber();
                }
                + space;
    }

    private static void addTokens(JsonReader reader, List<String> tokens) {
        switch (reader.peekKind()) {
            case OBJECT -> {
                reader.startObject();
                tokens.add("{");
                for (String key = reader.readKey(); key != null; key = reader.readKey()) {
                    tokens.add(key);
                    addTokens(reader, tokens);
                }
                tokens.add("}");
            }
            case ARRAY -> {
                reader.startArray();
                tokens.add("[");
                while (reader.findElement()) {
                    addTokens(reader, tokens);
                }
                tokens.add("]");
            }
            case STRING -> tokens.add(reader.readString(Integer.MAX_VALUE));
            case NUMBER -> tokens.add(reader.readNumber().getText());
            case BOOLEAN -> tokens.add(Boolean.toString(reader.readBoolean()));
            case NULL -> {
                reader.skipValue();
                tokens.add("null");
            }
        }
    }

    /** Returns an empty list for an invalid text. */
    private static List<String> listTokens(byte[] text) {
        List<String> tokens = new ArrayList<>();
        try {
            JsonReader reader = createReader(text);
            addTokens(reader, tokens);
            return reader.isAtEnd() ? tokens : List.of();
        } catch (JsonException e) {
            return List.of();
        }
    }

    private static List<String> listJacksonTokens(byte[] text) {
        List<String> tokens = new ArrayList<>();
        try (JsonParser parser = JACKSON.createParser(
                ObjectReadContext.empty(),
                UTF_8.newDecoder().decode(ByteBuffer.wrap(text)).toString())) {
            do {
                JsonToken token = parser.nextToken();
                if (token == null) {
                    return List.of();
                }
                tokens.add(parser.getString());
            } while (!parser.streamReadContext().inRoot());
            return parser.nextToken() == null ? tokens : List.of();
        } catch (JacksonException | CharacterCodingException e) {
            return List.of();
        }
    }

    /** The spaces move the end of the first window through the value. */
    private String createText() {
        return " ".repeat(random.nextBoolean() ? 4 : 8192 - random.nextInt(200)) + createValue(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE"})
    void readsWhatJacksonReads(String charset) {
        for (int iteration = 0; iteration < 500; iteration++) {
            String text = createText();
            assertThat(listTokens(text.getBytes(Charset.forName(charset))))
                    .as(text.strip())
                    .isNotEmpty()
                    .isEqualTo(listJacksonTokens(text.getBytes(UTF_8)));
        }
    }

    @Test
    void refusesWhatJacksonRefuses() {
        byte[] likelyBytes = "{}[],:\"\\-+.e0u \0".getBytes(UTF_8);
        for (int iteration = 0; iteration < 20_000; iteration++) {
            byte[] text = ("    " + createValue(0)).getBytes(UTF_8);
            text[random.nextInt(4, text.length)] =
                    random.nextBoolean() ? (byte) random.nextInt() : likelyBytes[random.nextInt(likelyBytes.length)];
            assertThat(listTokens(text)).as(new String(text, UTF_8)).isEqualTo(listJacksonTokens(text));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16"})
    void anotherReaderReadsAnArrayThatWasSkippedUnvalidated(String charset) {
        for (int iteration = 0; iteration < 500; iteration++) {
            String array = "[" + createText() + "]";
            byte[] text = ("[[" + createText() + "]," + array + "]").getBytes(Charset.forName(charset));
            JsonReader first = createReader(text);
            first.startArray();
            int offset = 0;
            while (first.findElement()) {
                offset = first.getOffset();
                first.startArray();
                first.skipArrayUnvalidated();
            }
            assertThat(first.isAtEnd()).isTrue();

            JsonReader second = createReader(text);
            second.skipTo(offset);
            List<String> tokens = new ArrayList<>();
            addTokens(second, tokens);
            assertThat(tokens).isEqualTo(listJacksonTokens(array.getBytes(UTF_8)));
        }
    }

    private static void assertNumber(String text) {
        JsonNumber number = createReader(text.getBytes(UTF_8)).readNumber();
        if (Float.floatToIntBits(number.getFloat()) != Float.floatToIntBits(Float.parseFloat(text))
                || Double.doubleToLongBits(number.getDouble()) != Double.doubleToLongBits(Double.parseDouble(text))) {
            throw new AssertionError(text + " is read as " + number.getFloat() + " and " + number.getDouble());
        }
        if (number.isInteger()) {
            BigInteger expected = new BigInteger(text);
            assertThat(number.isLong() ? number.getLong() : null)
                    .isEqualTo(expected.bitLength() < Long.SIZE ? expected.longValue() : null);
        }
    }

    @Test
    void numbersAreRoundedOnce() {
        List.of(
                        "9223372036854775807",
                        "9223372036854775808",
                        "-9223372036854775808",
                        "-9223372036854775809",
                        "-0",
                        "NaN",
                        "-Infinity",
                        "1e99999999999",
                        "0e99999999999",
                        "3.4028235677973366e38",
                        "1.1754943e-38")
                .forEach(JsonReaderTest::assertNumber);
        for (int iteration = 0; iteration < 100_000; iteration++) {
            assertNumber(createNumber());
            float lower = Float.intBitsToFloat(random.nextInt(0x7f7fffff));
            BigDecimal midpoint = new BigDecimal(((double) lower + Math.nextUp(lower)) / 2);
            assertNumber(midpoint.round(new MathContext(6 + random.nextInt(20))).toString());
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"[", "{\"a\":", "1"})
    void deepNestingAndLongNumbersExceedALimit(String part) {
        assertThatThrownBy(
                        () -> createReader(part.repeat(100_000).getBytes(UTF_8)).skipValue())
                .isInstanceOfSatisfying(
                        JsonException.class,
                        error -> assertThat(error.exceedsLimit()).isTrue());
    }
}
