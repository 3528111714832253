package com.dinvale.modelpool.transport.link;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;

/**
 * Receives the events of a link, on the loop of its transport. An exception from a method closes the link.
 *
 * @param <R> received messages
 * @param <S> sent messages
 */
public interface LinkListener<R extends MessageLite, S extends MessageLite> {
    /** The peer has proved its role and protocol version. */
    void onOpened(Link<S> link);

    /** The listener must retain {@code payload}, which may be empty, to use it after returning. */
    void onMessage(R message, ByteBuf payload);

    /** Precedes {@link #onClosed} if the peer accepted the connection of {@link LinkProtocol#dial}, but TLS failed. */
    default void onHandshakeFailed() {}

    /** Never called from within a method of {@link Link}. It may come without an earlier {@link #onOpened}. */
    void onClosed(String cause);
}
