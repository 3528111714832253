package com.dinvale.modelpool.client.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.net.URLDecoder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The headers that callers exchange with gateways. */
public final class WireHeaders {
    public static final AsciiString TIMEOUT = AsciiString.cached("grpc-timeout");
    public static final AsciiString STATUS = AsciiString.cached("grpc-status");
    public static final AsciiString MESSAGE = AsciiString.cached("grpc-message");
    public static final AsciiString PUSHBACK = AsciiString.cached("grpc-retry-pushback-ms");

    /** Marks a request that another gateway may have admitted already. */
    static final AsciiString DUPLICATE = AsciiString.cached("modelpool-duplicate");

    private static final AsciiString REASON = AsciiString.cached(Outcome.REASON_HEADER);

    private static final List<TimeUnit> TIMEOUT_UNITS = List.of(
            TimeUnit.NANOSECONDS,
            TimeUnit.MICROSECONDS,
            TimeUnit.MILLISECONDS,
            TimeUnit.SECONDS,
            TimeUnit.MINUTES,
            TimeUnit.HOURS);

    private WireHeaders() {}

    /** Returns null unless {@code headers} have a reason that this release knows. */
    public static @Nullable Failure findFailure(Http2Headers headers) {
        CharSequence reason = headers.get(REASON);
        if (reason == null) {
            return null;
        }
        try {
            return new Failure(
                    Reason.valueOf(reason.toString()),
                    decodeText(headers.get(MESSAGE, reason)),
                    decodeText(headers.get(Outcome.FALLBACK_HEADER)),
                    Math.max(0, headers.getInt(PUSHBACK, 1000 * headers.getInt("retry-after", 0))));
        } catch (IllegalArgumentException e) {
            return null;
        }
    }

    static String decodeText(@Nullable CharSequence encoded) {
        return encoded == null ? "" : URLDecoder.decode(encoded.toString().replace("+", "%2B"), UTF_8);
    }

    /** Parses a {@code grpc-timeout}. */
    public static long parseTimeoutNanos(CharSequence text) {
        int digitCount = text.length() - 1;
        int unitIndex = digitCount < 1 || digitCount > 8 ? -1 : "numSMH".indexOf(text.charAt(digitCount));
        if (unitIndex < 0 || !text.chars().limit(digitCount).allMatch(digit -> digit >= '0' && digit <= '9')) {
            throw new InvalidInputException("grpc-timeout '" + text + "' is not 1 to 8 digits and a unit");
        }
        return TIMEOUT_UNITS.get(unitIndex).toNanos(Long.parseLong(text, 0, digitCount, 10));
    }

    /** Formats a {@code grpc-timeout}, which has at most 8 digits. */
    static AsciiString formatTimeout(long nanos) {
        return new AsciiString(
                nanos < 100_000_000_000L
                        ? Math.max(1, nanos / 1000) + "u"
                        : Math.min(nanos / 1_000_000, 99_999_999) + "m");
    }
}
