package com.dinvale.modelpool.client.routing;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 stream to a gateway, with the response so far. Unless it is cancelled, it gets one callback. */
abstract class Exchange {
    private static final int GRPC_PREFIX_BYTES = 5;

    int streamId;
    /** Whether the stream has more than its first window. */
    boolean windowOpened;

    /** Bytes that were read, but not yet returned to the stream's window. */
    private int withheldBytes;

    private final BufferBudget budget;
    private final String modelName;
    private final boolean critical;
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

    final void readHeaders(Http2Headers block) {
        if (headers == null) {
            headers = block;
        } else {
            trailers = block;
        }
    }

    /** The response was cancelled, because it does not fit the buffers. */
    void onOverflow(String cause) {
        onLost(cause, true);
    }

    /** The response has begun, and waits for buffers. May be repeated. */
    void onBufferShortage() {}

    /** Returns false if the response does not fit. */
    final boolean readData(ByteBuf data, int paddingBytes) throws IOException {
        if (body == null) {
            body = new ResponseBuffer(budget, modelName, critical, findLength(data));
        }
        withheldBytes += data.readableBytes() + paddingBytes;
        return body.tryAppendResponse(data);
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

    /** Returns the bytes by which the stream's window may grow; none while the response must wait for buffers. */
    final int takeWindowCredit() {
        if (body == null || !body.isLarge()) {
            return 0;
        }
        if (!body.tryReserveWhole()) {
            onBufferShortage();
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

    static String describeFileError(IOException error) {
        return "the response exceeds half of the caller's buffer limit, and its temporary file failed: " + error;
    }

    final void discardResponse() {
        if (body != null) {
            body.release();
            body = null;
        }
    }
}
