package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.HeaderValues;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.WireHeaders;
import com.dinvale.modelpool.transport.http.HttpReply;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Headers;

/** Encodes the replies that the proxy gives itself, as a gateway would. */
final class LocalReplies {
    static final String GRPC_CONTENT_TYPE = "application/grpc";

    private LocalReplies() {}

    static GatewayResponse encodeFailure(Failure failure, boolean grpc) {
        Reason reason = failure.reason();
        GatewayResponse response = grpc
                ? encodeGrpcStatus(reason.getGrpcStatus(), failure.message())
                : convertResponse(HttpReply.createError(reason.getHttpStatus(), failure.message()));
        Http2Headers headers = response.headers()
                .set(Outcome.OUTCOME_HEADER, reason.getOutcome().getHeaderValue())
                .set(Outcome.REASON_HEADER, reason.name());
        if (!failure.fallback().isEmpty()) {
            headers.set(Outcome.FALLBACK_HEADER, HeaderValues.encodeText(failure.fallback()));
        }
        if (reason.getOutcome() == Outcome.OVERLOAD && grpc) {
            headers.setInt(WireHeaders.PUSHBACK, failure.retryAfterMillis());
        } else if (reason.getOutcome() == Outcome.OVERLOAD) {
            headers.setInt(HttpHeaderNames.RETRY_AFTER, Math.max(1, Math.ceilDiv(failure.retryAfterMillis(), 1000)));
        } else if (reason == Reason.UNAUTHENTICATED && !grpc) {
            headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return response;
    }

    static GatewayResponse encodeGrpcStatus(int status, String message) {
        Http2Headers headers = createGrpcHeaders()
                .setInt(WireHeaders.STATUS, status)
                .set(WireHeaders.MESSAGE, HeaderValues.encodeText(message));
        return new GatewayResponse(headers, Unpooled.EMPTY_BUFFER, null);
    }

    /** Encodes a message whose only field, number 1, has a {@code value} below 128. */
    static GatewayResponse encodeGrpcValue(int value) {
        ByteBuf message =
                Unpooled.buffer().writeByte(0).writeInt(2).writeByte(1 << 3).writeByte(value);
        return new GatewayResponse(
                createGrpcHeaders(), message, new DefaultHttp2Headers().setInt(WireHeaders.STATUS, 0));
    }

    private static Http2Headers createGrpcHeaders() {
        return new DefaultHttp2Headers().status("200").set(HttpHeaderNames.CONTENT_TYPE, GRPC_CONTENT_TYPE);
    }

    static GatewayResponse convertResponse(FullHttpResponse response) {
        return new GatewayResponse(HttpReply.convertHeaders(response), response.content(), null);
    }
}
