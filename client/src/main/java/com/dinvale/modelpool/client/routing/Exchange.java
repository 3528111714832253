package com.dinvale.modelpool.client.routing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 stream to a gateway, with the response so far. Unless it is cancelled, it gets one callback. */
abstract class Exchange {
    int streamId;

    private final BufferBudget budget;
    private final boolean critical;
    private @Nullable Http2Headers headers;
    private @Nullable Http2Headers trailers;
    private @Nullable BodyBuffer body;

    Exchange(BufferBudget budget, boolean critical) {
        this.budget = budget;
        this.critical = critical;
    }

    abstract void onResponse(GatewayResponse response);

    /** The stream has ended without a response. */
    abstract void onLost(String cause, boolean reachedGateway);

    /** The response does not fit the buffer budget. */
    void onOverflow() {
        onLost(budget.describeExhaustion(), true);
    }

    final void readHeaders(Http2Headers block) {
        if (headers == null) {
            headers = block;
        } else {
            trailers = block;
        }
    }

    /** Returns false if the buffer budget has no room for {@code data}. */
    final boolean readData(ByteBuf data) {
        if (body == null) {
            body = new BodyBuffer(budget);
        }
        return body.tryAppend(data, critical);
    }

    final void finishResponse() {
        if (headers == null) {
            discardResponse();
            onLost("the response has no headers", true);
        } else {
            ByteBuf received = body != null ? body : Unpooled.EMPTY_BUFFER;
            body = null;
            onResponse(new GatewayResponse(headers, received, trailers));
        }
    }

    final void discardResponse() {
        if (body != null) {
            body.release();
            body = null;
        }
    }
}
