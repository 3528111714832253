package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.transport.TaskPipe;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the events of a link on an I/O loop, in order, to a listener on another loop. */
final class CrossLoopListener<R extends MessageLite, S extends MessageLite> implements LinkListener<R, S> {
    private static final Logger LOG = LoggerFactory.getLogger(CrossLoopListener.class);

    private final TaskPipe pipe;
    private final LinkListener<R, S> listener;
    /** Confined to the listener's loop. */
    private @Nullable Link<S> link;

    CrossLoopListener(TaskPipe pipe, LinkListener<R, S> listener) {
        this.pipe = pipe;
        this.listener = listener;
    }

    @Override
    public void onOpened(Link<S> opened) {
        pipe.execute(() -> {
            link = opened;
            try {
                listener.onOpened(opened);
            } catch (RuntimeException e) {
                closeLink(opened, e);
            }
        });
    }

    @Override
    public void onMessage(R message, ByteBuf payload) {
        pipe.execute(new Delivery(message, Link.retainPayload(payload)));
    }

    private final class Delivery implements Runnable {
        private final R message;
        private final ByteBuf payload;

        Delivery(R message, ByteBuf payload) {
            this.message = message;
            this.payload = payload;
        }

        @Override
        public void run() {
            Link<S> opened = Objects.requireNonNull(link);
            try {
                if (!opened.isClosedLocally()) {
                    listener.onMessage(message, payload);
                }
            } catch (RuntimeException e) {
                closeLink(opened, e);
            } finally {
                payload.release();
            }
        }
    }

    private static void closeLink(Link<?> failed, RuntimeException cause) {
        LOG.error("closing the link with {}", failed.getChannel().remoteAddress(), cause);
        failed.close();
    }

    @Override
    public void onClosed(String cause) {
        pipe.execute(() -> listener.onClosed(cause));
    }
}
