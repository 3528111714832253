package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.pool.ModelSchema;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 stream to a gateway, with the response so far. Unless it is cancelled, it gets one callback. */
abstract class Exchange {
    /** Above a gateway's limit on a reply. */
    static final int MAX_RESPONSE_BYTES = 2 * ModelSchema.MAX_REQUEST_BYTES;

    int streamId;

    /** Bytes that were read, but not yet returned to the stream's window. */
    private int withheldBytes;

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

    /** Returns the chance that a working gateway would have responded in the last {@code quietNanos}. */
    double estimateResponseChance(long quietNanos) {
        return 1;
    }

    final void readHeaders(Http2Headers block) {
        if (headers == null) {
            headers = block;
        } else {
            trailers = block;
        }
    }

    /** The response was cancelled, because it exceeds {@link #MAX_RESPONSE_BYTES} or the buffers. */
    void onOverflow(String cause) {
        onLost(cause, true);
    }

    /** Returns false if the response does not fit. */
    final boolean readData(ByteBuf data, int paddingBytes) {
        if (body == null) {
            body = new BodyBuffer(budget, critical);
        }
        withheldBytes += data.readableBytes() + paddingBytes;
        body.append(data);
        return body.readableBytes() <= MAX_RESPONSE_BYTES && body.canKeepReply();
    }

    /** Returns the bytes by which the stream's window may grow; none while the response must wait for buffers. */
    final int takeWindowCredit() {
        // A response that fits its first window needs no credit, and must not take the overdraft from one that does.
        if (body == null
                || body.readableBytes() < GatewayConnection.STREAM_WINDOW_BYTES / 2
                || !(body.isWithinBudget() || body.tryOverdraw())) {
            return 0;
        }
        int creditBytes = withheldBytes;
        withheldBytes = 0;
        return creditBytes;
    }

    final boolean hasPartialResponse() {
        return body != null;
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
