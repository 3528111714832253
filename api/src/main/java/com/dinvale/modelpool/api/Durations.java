package com.dinvale.modelpool.api;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations with a unit, such as {@code 180ms} or {@code 1.5s}. */
public final class Durations {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,19}(?:\\.\\d{1,19})?)\\s*(us|ms|s|m|h|d)");
    private static final Map<String, Long> UNIT_NANOS = Map.of(
            "us",
            1_000L,
            "ms",
            1_000_000L,
            "s",
            1_000_000_000L,
            "m",
            60_000_000_000L,
            "h",
            3_600_000_000_000L,
            "d",
            86_400_000_000_000L);

    private Durations() {}

    public static Duration parseDuration(String text) {
        Matcher matcher = DURATION.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new InvalidInputException(
                    "duration '" + text + "' is not a number with a unit (us, ms, s, m, h, d), such as 180ms");
        }
        BigDecimal unit = BigDecimal.valueOf(Objects.requireNonNull(UNIT_NANOS.get(matcher.group(2))));
        try {
            return Duration.ofNanos(new BigDecimal(matcher.group(1))
                    .multiply(unit)
                    .toBigInteger()
                    .longValueExact());
        } catch (ArithmeticException e) {
            throw new InvalidInputException("duration '" + text + "' exceeds " + Long.MAX_VALUE + " ns", e);
        }
    }

    /** Formats {@code nanos} exactly: in seconds if it is a whole number of them, otherwise in milliseconds. */
    public static String formatNanos(long nanos) {
        return nanos % 1_000_000_000L == 0
                ? nanos / 1_000_000_000L + "s"
                : BigDecimal.valueOf(nanos, 6).stripTrailingZeros().toPlainString() + "ms";
    }
}
