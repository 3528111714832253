package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * The headers that a call keeps.
 *
 * @param timeoutNanos {@link Long#MAX_VALUE} if there is no {@code grpc-timeout}
 * @param elapsedNanos how long a proxy has had the request; only {@code timeoutNanos} allows for that already
 * @param duplicate whether the client has sent the same request to another gateway
 */
record RequestHeaders(
        @Nullable String clientKey,
        long timeoutNanos,
        long elapsedNanos,
        boolean duplicate,
        @Nullable String traceParent,
        @Nullable String traceState) {
    private static final AsciiString ELAPSED = AsciiString.cached("modelpool-elapsed");
    private static final AsciiString DUPLICATE = AsciiString.cached("modelpool-duplicate");
    private static final AsciiString TRACE_PARENT = AsciiString.cached("traceparent");
    private static final AsciiString TRACE_STATE = AsciiString.cached("tracestate");

    /** The limit of W3C Trace Context. */
    private static final int MAX_TRACE_HEADER_LENGTH = 512;

    static RequestHeaders parseHttp1(HttpHeaders headers) {
        return create(
                headers.get(HttpHeaderNames.AUTHORIZATION),
                headers.get(GrpcHeaders.TIMEOUT),
                headers.get(ELAPSED),
                headers.get(DUPLICATE),
                headers.get(TRACE_PARENT),
                headers.get(TRACE_STATE));
    }

    static RequestHeaders parseHttp2(Http2Headers headers) {
        return create(
                headers.get(HttpHeaderNames.AUTHORIZATION),
                headers.get(GrpcHeaders.TIMEOUT),
                headers.get(ELAPSED),
                headers.get(DUPLICATE),
                headers.get(TRACE_PARENT),
                headers.get(TRACE_STATE));
    }

    private static RequestHeaders create(
            @Nullable CharSequence authorization,
            @Nullable CharSequence timeout,
            @Nullable CharSequence elapsed,
            @Nullable CharSequence duplicate,
            @Nullable CharSequence traceParent,
            @Nullable CharSequence traceState) {
        return new RequestHeaders(
                ClientKeys.parseKey(authorization),
                HeaderValues.parseTimeoutNanos(timeout),
                elapsed == null ? 0 : HeaderValues.parseTimeoutNanos(elapsed),
                AsciiString.contentEquals(duplicate, "1"),
                readTraceHeader(traceParent),
                readTraceHeader(traceState));
    }

    /** Returns the timeout from the arrival at this gateway, or {@link Long#MAX_VALUE}, given the body's {@code timeout} parameter. */
    long computeTimeoutNanos(long parameterNanos, @Nullable ModelPolicy model) {
        long limitNanos = model == null || model.getDeadlineNanos() == 0
                ? parameterNanos
                : Math.min(parameterNanos, model.getDeadlineNanos());
        return limitNanos == Long.MAX_VALUE
                ? timeoutNanos
                : Math.min(timeoutNanos, Math.max(0, limitNanos - elapsedNanos));
    }

    int countTextBytes() {
        return countBytes(clientKey) + countBytes(traceParent) + countBytes(traceState);
    }

    private static int countBytes(@Nullable String value) {
        return value == null ? 0 : value.length();
    }

    private static @Nullable String readTraceHeader(@Nullable CharSequence value) {
        return value == null || value.length() > MAX_TRACE_HEADER_LENGTH ? null : value.toString();
    }
}
