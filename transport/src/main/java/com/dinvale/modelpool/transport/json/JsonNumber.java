package com.dinvale.modelpool.transport.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.stream.IntStream;
import tools.jackson.core.io.NumberInput;

/** The number that a {@link JsonReader} has read last, which may be NaN or an infinity. Valid until its next call. */
public final class JsonNumber {
    static final int MAX_LENGTH = 1000;

    /** So many digits fit a {@code long}. */
    private static final int MAX_DIGIT_COUNT = 18;

    private static final int MAX_TABLE_EXPONENT = 64;
    private static final double[] POWERS_OF_TEN = IntStream.rangeClosed(-MAX_TABLE_EXPONENT, MAX_TABLE_EXPONENT)
            .mapToDouble(exponent -> Double.parseDouble("1e" + exponent))
            .toArray();

    /** The largest power of ten that a {@code double} holds exactly. */
    private static final int MAX_EXACT_EXPONENT = 22;

    /** The bits that a {@code double} has beyond those of a {@code float}. */
    private static final int EXTRA_BIT_COUNT = 29;

    /** Exceeds the error of an approximation, in units of a {@code double}'s last place. */
    private static final int MAX_ERROR_UNITS = 64;

    private final JsonWindow window;
    private int startIndex;
    private int endIndex;
    private boolean negative;
    private boolean integer;
    private boolean finite;

    /** The value is about {@code significand} times 10 to the power of {@code exponent}. */
    private long significand;

    private int exponent;

    /** The digits of {@link #significand}, without leading zeros; more than it holds if some were dropped. */
    private int digitCount;

    JsonNumber(JsonWindow window) {
        this.window = window;
    }

    /** Consumes the number at the window's position. */
    void parse() {
        window.requireBytes(MAX_LENGTH + 2);
        byte[] bytes = window.bytes;
        int index = window.position;
        startIndex = index;
        negative = bytes[index] == '-';
        index += negative ? 1 : 0;
        significand = 0;
        exponent = 0;
        digitCount = 0;
        finite = bytes[index] != 'I' && (bytes[index] != 'N' || negative);
        if (!finite) {
            integer = false;
            index = skipWord(index, bytes[index] == 'I' ? "Infinity" : "NaN");
        } else {
            index = bytes[index] == '0' ? index + 1 : readDigits(index, /* fraction= */ false);
            int integerEndIndex = index;
            if (bytes[index] == '.') {
                index = readDigits(index + 1, /* fraction= */ true);
            }
            if ((bytes[index] | 0x20) == 'e') {
                index = readExponent(index + 1);
            }
            integer = index == integerEndIndex;
        }
        checkLength(index);
        endIndex = index;
        window.position = index;
    }

    private void checkLength(int index) {
        if (index - startIndex > MAX_LENGTH) {
            throw new JsonException("a number has more than " + MAX_LENGTH + " characters", true);
        }
    }

    private int skipWord(int index, String word) {
        for (int offset = 0; offset < word.length(); offset++) {
            if (window.bytes[index + offset] != word.charAt(offset)) {
                throw createError(index + offset, word);
            }
        }
        return index + word.length();
    }

    private JsonException createError(int index, String expected) {
        checkLength(index);
        window.position = index;
        return window.createError(expected);
    }

    private int readDigits(int firstIndex, boolean fraction) {
        byte[] bytes = window.bytes;
        int index = firstIndex;
        if (fraction && digitCount == 0) {
            while (bytes[index] == '0') {
                index++;
            }
        }
        long value = significand;
        int keptEndIndex = index + Math.max(0, MAX_DIGIT_COUNT - digitCount);
        digitCount -= index;
        for (long word = window.getWord(index);
                index + Long.BYTES <= keptEndIndex && isEightDigits(word);
                word = window.getWord(index)) {
            value = value * 100_000_000 + convertEightDigits(word);
            index += Long.BYTES;
        }
        for (; isDigit(bytes[index]); index++) {
            value = index < keptEndIndex ? value * 10 + (bytes[index] - '0') : value;
        }
        if (index == firstIndex) {
            throw createError(index, "a digit");
        }
        significand = value;
        digitCount += index;
        exponent += fraction ? firstIndex - Math.min(index, keptEndIndex) : Math.max(0, index - keptEndIndex);
        return index;
    }

    private static boolean isDigit(byte character) {
        return (char) (character - '0') <= 9;
    }

    private static boolean isEightDigits(long word) {
        return (((word + 0x4646464646464646L) | (word - 0x3030303030303030L)) & 0x8080808080808080L) == 0;
    }

    /** Joins neighbouring digits, then neighbouring pairs, and then the two halves. */
    private static long convertEightDigits(long word) {
        long digits = word - 0x3030303030303030L;
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00ff00ff00ff00ffL;
        long halves = (pairs * 100 + (pairs >>> 16)) & 0x0000ffff0000ffffL;
        return (halves * 10_000 + (halves >>> 32)) & 0xffffffffL;
    }

    private int readExponent(int signIndex) {
        byte[] bytes = window.bytes;
        int firstIndex = signIndex + (bytes[signIndex] == '-' || bytes[signIndex] == '+' ? 1 : 0);
        int index = firstIndex;
        int value = 0;
        for (; isDigit(bytes[index]); index++) {
            value = Math.min(value * 10 + (bytes[index] - '0'), 1 << 20);
        }
        if (index == firstIndex) {
            throw createError(index, "a digit");
        }
        exponent += bytes[signIndex] == '-' ? -value : value;
        return index;
    }

    /** Whether the number has neither a fraction nor an exponent. */
    public boolean isInteger() {
        return integer;
    }

    /** Whether it is written with digits; its value may still overflow. */
    public boolean isFinite() {
        return finite;
    }

    /** Whether it is an integer that {@link #getLong} can return. */
    public boolean isLong() {
        return integer && (digitCount <= MAX_DIGIT_COUNT || NumberInput.inLongRange(getDigits(), negative));
    }

    private String getDigits() {
        return getText().substring(negative ? 1 : 0);
    }

    public long getLong() {
        return digitCount > MAX_DIGIT_COUNT ? Long.parseLong(getText()) : negative ? -significand : significand;
    }

    public String getText() {
        return new String(window.bytes, startIndex, endIndex - startIndex, ISO_8859_1);
    }

    /** Returns the nearest {@code double}. */
    public double getDouble() {
        if (!finite || significand >>> 53 != 0 || Math.abs(exponent) > MAX_EXACT_EXPONENT) {
            return finite
                    ? NumberInput.parseDouble(getText(), /* useFastParser= */ true)
                    : Double.parseDouble(getText());
        }
        // Both operands are exact, so there is only one rounding.
        double power = POWERS_OF_TEN[MAX_TABLE_EXPONENT + Math.abs(exponent)];
        double value = exponent < 0 ? significand / power : significand * power;
        return negative ? -value : value;
    }

    /** Returns the nearest {@code float}. An approximation as a {@code double} decides that unless it is near a tie. */
    public float getFloat() {
        if (finite && Math.abs(exponent) <= MAX_TABLE_EXPONENT) {
            double value = significand * POWERS_OF_TEN[MAX_TABLE_EXPONENT + exponent];
            long extraBits = Double.doubleToRawLongBits(value) & ((1L << EXTRA_BIT_COUNT) - 1);
            if (Math.abs(extraBits - (1L << (EXTRA_BIT_COUNT - 1))) > MAX_ERROR_UNITS
                    && (value >= Float.MIN_NORMAL || significand == 0)) {
                return (float) (negative ? -value : value);
            }
        }
        return Float.parseFloat(getText());
    }
}
