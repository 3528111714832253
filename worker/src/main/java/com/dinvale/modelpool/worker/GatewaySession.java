package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import com.dinvale.modelpool.core.slots.GatewayOutput;
import com.dinvale.modelpool.core.slots.Payloads;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Connects a gateway's main link or one of its payload links to the dispatch endpoint. */
final class GatewaySession implements LinkListener<GatewayMessage, WorkerMessage> {
    static final Payloads<ByteBuf> PAYLOADS = new Payloads<>() {
        @Override
        public int getByteCount(ByteBuf payload) {
            return payload.readableBytes();
        }

        @Override
        public void release(ByteBuf payload) {
            payload.release();
        }
    };

    private final DispatchEndpoint<ByteBuf> endpoint;
    private final GatewayReadiness readiness;
    private boolean mainLink;
    private DispatchEndpoint<ByteBuf>.@Nullable Session session;

    GatewaySession(DispatchEndpoint<ByteBuf> endpoint, GatewayReadiness readiness) {
        this.readiness = readiness;
        this.endpoint = endpoint;
    }

    @Override
    public void onOpened(Link<WorkerMessage> link) {
        mainLink = link.getPayloadPriority() == null;
        if (mainLink) {
            readiness.onLinkOpened();
        }
        session = endpoint.openSession(new GatewayOutput<>() {
            @Override
            public void send(WorkerMessage message, @Nullable ByteBuf payload) {
                link.send(message, payload != null ? payload : Unpooled.EMPTY_BUFFER);
            }

            @Override
            public boolean carriesTables() {
                return mainLink;
            }

            @Override
            public boolean isBackedUp(Priority priority) {
                // On the main link, a critical model's small results overtake the large ones of others.
                return link.isBackedUp() && !(mainLink && priority == Priority.CRITICAL);
            }
        });
    }

    @Override
    public void onMessage(GatewayMessage message, ByteBuf payload) {
        Objects.requireNonNull(session)
                .onMessage(message, message.hasDispatch() || message.hasChildResult() ? payload.retain() : null);
    }

    @Override
    public void onClosed(String cause) {
        if (mainLink) {
            readiness.onLinkClosed();
        }
        if (session != null) {
            session.close();
        }
    }
}
