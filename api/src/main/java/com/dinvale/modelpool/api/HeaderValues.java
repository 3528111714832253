package com.dinvale.modelpool.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The formats of header values that gateways, the Java client and the proxy share. */
public final class HeaderValues {
    private static final int MAX_TIMEOUT_DIGITS = 8;
    /** Half of the 8 KiB that gRPC clients accept for all headers. */
    private static final int MAX_ENCODED_LENGTH = 4096;

    private static final String BEARER_PREFIX = "Bearer ";
    private static final int MAX_AUTHORIZATION_LENGTH = 256;

    private HeaderValues() {}

    /** Returns the key of {@code Bearer KEY}, truncated if implausibly long, or an empty string for any other value. */
    public static String parseBearerKey(CharSequence authorization) {
        String header = authorization.toString();
        return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                ? header.substring(BEARER_PREFIX.length(), Math.min(header.length(), MAX_AUTHORIZATION_LENGTH))
                        .strip()
                : "";
    }

    /** Returns {@link Long#MAX_VALUE} if there is no {@code grpc-timeout}. */
    public static long parseTimeoutNanos(@Nullable CharSequence text) {
        if (text == null) {
            return Long.MAX_VALUE;
        }
        int digitCount = text.length() - 1;
        long value = digitCount < 1 || digitCount > MAX_TIMEOUT_DIGITS ? -1 : 0;
        for (int index = 0; index < digitCount && value >= 0; index++) {
            char digit = text.charAt(index);
            value = digit >= '0' && digit <= '9' ? value * 10 + digit - '0' : -1;
        }
        TimeUnit unit = switch (value < 0 ? ' ' : text.charAt(digitCount)) {
            case 'H' -> TimeUnit.HOURS;
            case 'M' -> TimeUnit.MINUTES;
            case 'S' -> TimeUnit.SECONDS;
            case 'm' -> TimeUnit.MILLISECONDS;
            case 'u' -> TimeUnit.MICROSECONDS;
            case 'n' -> TimeUnit.NANOSECONDS;
            default -> throw new InvalidInputException("grpc-timeout '" + text + "' is not 1 to 8 digits and a unit");
        };
        return unit.toNanos(value);
    }

    /** Percent-encodes what a header value cannot hold. A long text is truncated between two characters. */
    public static String encodeText(String text) {
        StringBuilder encoded = new StringBuilder(text.length());
        for (byte next : text.strip().getBytes(UTF_8)) {
            if (encoded.length() >= MAX_ENCODED_LENGTH && (next & 0xc0) != 0x80) {
                break;
            }
            if (next >= ' ' && next <= '~' && next != '%') {
                encoded.append((char) next);
            } else {
                encoded.append('%').append(HexFormat.of().withUpperCase().toHexDigits(next));
            }
        }
        return encoded.toString();
    }

    /** Formats a {@code grpc-timeout}. */
    public static String formatTimeout(long nanos) {
        return nanos < 100_000_000_000L
                ? Math.max(1, nanos / 1000) + "u"
                : Math.min(nanos / 1_000_000, 99_999_999) + "m";
    }

    /** Reverses {@link #encodeText}; returns an empty string for an absent header. */
    public static String decodeText(@Nullable CharSequence encoded) {
        return encoded == null ? "" : URLDecoder.decode(encoded.toString().replace("+", "%2B"), UTF_8);
    }
}
