package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.transport.Transport;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to one address, dialing again with backoff whenever it closes. The listener sees alternating {@code
 * onOpened} and {@code onClosed} calls. Confined to the transport's event loop.
 */
public final class PersistentLink<C extends MessageLite, S extends MessageLite> implements AutoCloseable {
    public static final long DEFAULT_MAX_BACKOFF_NANOS = 500_000_000;

    private static final long MIN_BACKOFF_NANOS = 25_000_000;

    private final Transport transport;
    private final LinkProtocol<C, S> protocol;
    private final Address address;
    private final LinkListener<S, C> listener;
    private final LongUnaryOperator backoffLimiter;
    private @Nullable Link<C> link;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private boolean closed;

    public PersistentLink(
            Transport transport, LinkProtocol<C, S> protocol, Address address, LinkListener<S, C> listener) {
        this(transport, protocol, address, listener, nanos -> Math.min(nanos, DEFAULT_MAX_BACKOFF_NANOS));
    }

    /** {@code backoffLimiter} maps the exponential backoff to the one that applies. */
    public PersistentLink(
            Transport transport,
            LinkProtocol<C, S> protocol,
            Address address,
            LinkListener<S, C> listener,
            LongUnaryOperator backoffLimiter) {
        this.backoffLimiter = backoffLimiter;
        this.transport = transport;
        this.protocol = protocol;
        this.address = address;
        this.listener = listener;
        dialPeer();
    }

    /** Closes the link permanently; if it was open, the listener gets a last {@code onClosed}. */
    @Override
    public void close() {
        closed = true;
        if (link != null) {
            link.close();
        }
    }

    private void dialPeer() {
        if (!closed) {
            protocol.dial(transport, address, new Connection());
        }
    }

    private final class Connection implements LinkListener<S, C> {
        @Override
        public void onOpened(Link<C> opened) {
            if (closed) {
                opened.close();
                return;
            }
            link = opened;
            backoffNanos = MIN_BACKOFF_NANOS;
            listener.onOpened(opened);
        }

        @Override
        public void onMessage(S message, ByteBuf payload) {
            listener.onMessage(message, payload);
        }

        @Override
        public void onClosed(String cause) {
            backoffNanos = backoffLimiter.applyAsLong(backoffNanos);
            transport
                    .getLoop()
                    .schedule(
                            ThreadLocalRandom.current().nextLong(backoffNanos / 2, backoffNanos),
                            PersistentLink.this::dialPeer);
            backoffNanos *= 2;
            if (link != null) {
                link = null;
                listener.onClosed(cause);
            }
        }
    }
}
