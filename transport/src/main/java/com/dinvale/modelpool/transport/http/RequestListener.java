package com.dinvale.modelpool.transport.http;

import com.dinvale.modelpool.api.Failure;
import io.netty.buffer.ByteBuf;

/** The receiver of one request's body and events. */
public interface RequestListener {
    /** {@code data} is valid only during the call. It also gets the data that follows an early reply. */
    void readBody(ByteBuf data, boolean last);

    /** The chunked encoding of an HTTP/1.1 body is invalid. Ends the request with {@code failure} unless it has a reply. */
    default void refuseBody(Failure failure) {}

    /** Later replies of the same stream hold buffers until this request has its reply. May be repeated. */
    default void prioritizeReply() {}

    /** Called periodically. */
    default void checkTimeout(long nowNanos) {}

    /** Ends the request with a reply, because the server is about to exit. */
    default void failForShutdown() {}

    /** The reply has been passed to the socket, or the client has gone. Called once, and last. */
    void close();
}
