package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.http2.EndpointStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 stream to a gateway, with the response so far. Unless it is cancelled, it gets one callback. */
abstract class Exchange extends EndpointStream {
    private static final int GRPC_PREFIX_BYTES = 5;

    private final BufferBudget budget;
    private final String modelName;
    private final boolean critical;
    private @Nullable GatewayConnection connection;
    private @Nullable Http2Headers headers;
    private @Nullable Http2Headers trailers;
    private @Nullable ResponseBuffer body;

    /** {@code modelName} is empty for a request other than inference. */
    Exchange(BufferBudget budget, String modelName, boolean critical) {
        this.budget = budget;
        this.modelName = modelName;
        this.critical = critical;
    }

    abstract void onResponse(GatewayResponse response);

    /** The stream has ended without a response. */
    abstract void onLost(String cause, boolean reachedGateway);

    /** Returns the chance that a working gateway would have responded in the last {@code quietNanos}. */
    double estimateResponseChance(long quietNanos) {
        return 1;
    }

    /** Called in each check period in which the connection is silent. */
    void onSilence() {}

    final void setConnection(GatewayConnection connection) {
        this.connection = connection;
    }

    @Override
    protected final void readHeaders(Http2Headers block, boolean endOfStream) {
        if (headers == null) {
            headers = block;
        } else {
            trailers = block;
        }
        if (endOfStream) {
            finishResponse();
        }
    }

    /** The response was cancelled, because it does not fit the buffers. */
    void onOverflow(String cause) {
        onLost(cause, true);
    }

    /** The response has begun, and waits for buffers. May be repeated. */
    void onBufferShortage() {}

    @Override
    protected final void readData(ByteBuf data, boolean endOfStream) {
        if (body == null) {
            body = new ResponseBuffer(budget, modelName, critical, findLength(data));
        }
        String overflow;
        try {
            overflow = body.tryAppendResponse(data) ? null : "the response does not fit the caller's buffers";
        } catch (IOException e) {
            overflow = describeFileError(e);
        }
        if (overflow != null) {
            Objects.requireNonNull(connection).cancelExchange(this);
            onOverflow(overflow);
        } else if (endOfStream) {
            finishResponse();
        } else if (hasLargeResponse()) {
            Objects.requireNonNull(connection).continueResponse(this);
        }
    }

    /** Returns -1 if neither the headers nor the body's {@code firstData} announce the length. */
    private long findLength(ByteBuf firstData) {
        if (headers == null) {
            return -1;
        }
        boolean grpc = AsciiString.of(headers.get(HttpHeaderNames.CONTENT_TYPE, AsciiString.EMPTY_STRING))
                .startsWith("application/grpc");
        return grpc && firstData.readableBytes() >= GRPC_PREFIX_BYTES
                ? GRPC_PREFIX_BYTES + firstData.getUnsignedInt(firstData.readerIndex() + 1)
                : headers.getLong(HttpHeaderNames.CONTENT_LENGTH, -1);
    }

    /** Returns whether the response needs more than its first window, and has the buffers for its whole length. */
    final boolean tryReserveResponse() {
        if (body == null || !body.isLarge()) {
            return false;
        }
        boolean reserved = body.tryReserveFullLength();
        if (!reserved) {
            onBufferShortage();
        }
        return reserved;
    }

    final boolean hasLargeResponse() {
        return body != null && body.isLarge();
    }

    final boolean hasPartialResponse() {
        return body != null;
    }

    private void finishResponse() {
        Objects.requireNonNull(connection).endExchange(this);
        if (headers == null) {
            discardResponse();
            onLost("the response has no headers", true);
            return;
        }
        try {
            if (body != null) {
                body.finishBody();
            }
        } catch (IOException e) {
            discardResponse();
            onOverflow(describeFileError(e));
            return;
        }
        ByteBuf received = body != null ? body : Unpooled.EMPTY_BUFFER;
        body = null;
        onResponse(new GatewayResponse(headers, received, trailers));
    }

    private static String describeFileError(IOException error) {
        return "the response exceeds half of the caller's buffer limit, and its temporary file failed: " + error;
    }

    final void discardResponse() {
        if (body != null) {
            body.release();
            body = null;
        }
    }
}
