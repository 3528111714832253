package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The headers that callers exchange with gateways. */
public final class WireHeaders {
    public static final AsciiString TIMEOUT = AsciiString.cached("grpc-timeout");
    public static final AsciiString STATUS = AsciiString.cached("grpc-status");
    public static final AsciiString MESSAGE = AsciiString.cached("grpc-message");
    public static final AsciiString PUSHBACK = AsciiString.cached("grpc-retry-pushback-ms");

    /** Marks a request that another gateway may have admitted already. */
    static final String DUPLICATE = "modelpool-duplicate";

    /** How much of the model's deadline has passed before the request was sent, in the format of {@link #TIMEOUT}. */
    static final String ELAPSED = "modelpool-elapsed";

    private static final AsciiString REASON = AsciiString.cached(Outcome.REASON_HEADER);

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
                    HeaderValues.decodeText(headers.get(MESSAGE, reason)),
                    HeaderValues.decodeText(headers.get(Outcome.FALLBACK_HEADER)),
                    Math.max(0, headers.getInt(PUSHBACK, 1000 * headers.getInt("retry-after", 0))),
                    headers.contains(Outcome.DEGRADED_HEADER));
        } catch (IllegalArgumentException e) {
            return null;
        }
    }
}
