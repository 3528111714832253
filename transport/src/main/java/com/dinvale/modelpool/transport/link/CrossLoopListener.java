package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.transport.NodeLoop;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the events of a link on an I/O loop, in order, to a listener on another loop. */
final class CrossLoopListener<R extends MessageLite, S extends MessageLite> implements LinkListener<R, S> {
    private static final Logger LOG = LoggerFactory.getLogger(CrossLoopListener.class);

    private final NodeLoop loop;
    private final LinkListener<R, S> listener;
    /** Confined to {@code loop}. */
    private @Nullable Link<S> link;

    CrossLoopListener(NodeLoop loop, LinkListener<R, S> listener) {
        this.loop = loop;
        this.listener = listener;
    }

    @Override
    public void onOpened(Link<S> opened) {
        loop.execute(() -> {
            link = opened;
            deliverEvent(() -> listener.onOpened(opened));
        });
    }

    @Override
    public void onMessage(R message, ByteBuf payload) {
        payload.retain();
        loop.execute(() -> {
            deliverEvent(() -> listener.onMessage(message, payload));
            payload.release();
        });
    }

    private void deliverEvent(Runnable event) {
        if (link == null || link.isClosedLocally()) {
            return;
        }
        try {
            event.run();
        } catch (RuntimeException e) {
            LOG.error("closing the link with {}", link.getChannel().remoteAddress(), e);
            link.close();
        }
    }

    @Override
    public void onClosed(String cause) {
        if (!loop.getEventLoop().isShuttingDown()) {
            loop.execute(() -> listener.onClosed(cause));
        }
    }
}
