package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.HeaderValues;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * The headers that a call keeps.
 *
 * @param timeoutNanos {@link Long#MAX_VALUE} if there is no {@code grpc-timeout}
 * @param duplicate whether the client has sent the same request to another gateway
 */
record RequestHeaders(@Nullable String clientKey, long timeoutNanos, boolean duplicate) {
    private static final AsciiString DUPLICATE = AsciiString.cached("modelpool-duplicate");

    static RequestHeaders parseHttp1(HttpHeaders headers) {
        return new RequestHeaders(
                ClientKeys.parseKey(headers.get(HttpHeaderNames.AUTHORIZATION)),
                HeaderValues.parseTimeoutNanos(headers.get(GrpcHeaders.TIMEOUT)),
                headers.contains(DUPLICATE, "1", false));
    }

    static RequestHeaders parseHttp2(Http2Headers headers) {
        return new RequestHeaders(
                ClientKeys.parseKey(headers.get(HttpHeaderNames.AUTHORIZATION)),
                HeaderValues.parseTimeoutNanos(headers.get(GrpcHeaders.TIMEOUT)),
                AsciiString.contentEquals(headers.get(DUPLICATE), "1"));
    }
}
