package com.dinvale.modelpool.client.routing;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** A whole HTTP/2 response. Its receiver releases {@code body}. */
public record GatewayResponse(
        Http2Headers headers, ByteBuf body, @Nullable Http2Headers trailers) {
    /** Returns the header block that has the outcome. */
    public Http2Headers getLastHeaders() {
        return trailers != null ? trailers : headers;
    }
}
