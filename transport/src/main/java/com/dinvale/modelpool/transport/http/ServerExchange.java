package com.dinvale.modelpool.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import org.jspecify.annotations.Nullable;

/** One request with its reply, on either HTTP version. Its methods do nothing once the client has gone. */
public interface ServerExchange {
    /** Must precede the reply, which may close {@code listener} at once. */
    void setListener(RequestListener listener);

    /**
     * Lets the client send the rest of the body, with {@code 100 Continue} or a window. The uploads that are not {@code
     * critical} share one window. May be repeated.
     */
    void allowBody(boolean critical);

    /** The body gets nothing beyond its first window until {@link #allowBody}, also if that window has been reduced. */
    default void holdBody() {}

    /**
     * Writes the whole reply, and takes ownership of {@code body}.
     * {@code headers} must not change afterwards. HTTP/1.1 has no {@code trailers}.
     */
    void writeReply(Http2Headers headers, ByteBuf body, @Nullable Http2Headers trailers);

    /** Returns how much the connection has taken of the write that has the reply's {@code body}. */
    default int countWrittenBytes(ByteBuf body) {
        return body.readerIndex();
    }

    /** Drops a reply that the client does not read. */
    void abort();
}
