package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.transport.http.HttpHead;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.Locale;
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
        @Nullable String tenant,
        boolean bulk,
        long timeoutNanos,
        long elapsedNanos,
        boolean duplicate,
        @Nullable String traceParent,
        @Nullable String traceState) {
    private static final AsciiString TENANT = AsciiString.cached(Caller.TENANT_HEADER);
    private static final AsciiString PRIORITY = AsciiString.cached(Caller.PRIORITY_HEADER);
    private static final AsciiString ELAPSED = AsciiString.cached("modelpool-elapsed");
    private static final AsciiString DUPLICATE = AsciiString.cached("modelpool-duplicate");
    private static final AsciiString TRACE_PARENT = AsciiString.cached("traceparent");
    private static final AsciiString TRACE_STATE = AsciiString.cached("tracestate");

    /** The limit of W3C Trace Context. */
    private static final int MAX_TRACE_HEADER_LENGTH = 512;

    static RequestHeaders parseHead(HttpHead head) {
        CharSequence elapsed = head.findHeader(ELAPSED);
        CharSequence tenant = head.findHeader(TENANT);
        return new RequestHeaders(
                ClientKeys.parseKey(head.findHeader(HttpHeaderNames.AUTHORIZATION)),
                tenant == null ? null : Caller.validateTenant("the header '" + Caller.TENANT_HEADER + "'", tenant),
                parseBulkPriority(head.findHeader(PRIORITY)),
                HeaderValues.parseTimeoutNanos(head.findHeader(GrpcHeaders.TIMEOUT)),
                elapsed == null ? 0 : HeaderValues.parseTimeoutNanos(elapsed),
                AsciiString.contentEquals(head.findHeader(DUPLICATE), "1"),
                readTraceHeader(head.findHeader(TRACE_PARENT)),
                readTraceHeader(head.findHeader(TRACE_STATE)));
    }

    /** Nothing raises a request above its model's priority, so the other priorities have no effect. */
    private static boolean parseBulkPriority(@Nullable CharSequence priority) {
        return priority != null
                && switch (priority.toString().toLowerCase(Locale.ROOT)) {
                    case "bulk" -> true;
                    case "standard", "critical" -> false;
                    default ->
                        throw new InvalidInputException("the header '" + Caller.PRIORITY_HEADER
                                + "' is not one of bulk, standard and critical");
                };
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

    /** The timeout of a stream is not that of each of its requests. */
    RequestHeaders removeTimeout() {
        return new RequestHeaders(clientKey, tenant, bulk, Long.MAX_VALUE, 0, duplicate, traceParent, traceState);
    }

    int countTextBytes() {
        return countBytes(clientKey) + countBytes(tenant) + countBytes(traceParent) + countBytes(traceState);
    }

    private static int countBytes(@Nullable String value) {
        return value == null ? 0 : value.length();
    }

    private static @Nullable String readTraceHeader(@Nullable CharSequence value) {
        return value == null || value.length() > MAX_TRACE_HEADER_LENGTH ? null : value.toString();
    }
}
