package com.dinvale.modelpool.controller;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.SESSIONS;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.core.leader.DemandBackoffRule;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The link from one worker or gateway, as the main loop sees it; its I/O runs on the {@link LinkThread}. Each hello on
 * an idle link begins a {@link NodeConnection}. A link is idle until then, and again after a redirect, so that a node
 * finds a new leader without a TLS handshake.
 */
final class NodeLink {

    private static final Logger LOG = LoggerFactory.getLogger(NodeLink.class);

    private final LinkThread thread;
    private final Link<ControllerMessage> link;
    private final @Nullable NodeRole certifiedRole;
    private final Function<NodeLink, NodeConnection> connectionFactory;
    private @Nullable NodeConnection connection;
    private Scheduler.Timer idleTimer = () -> {};
    private volatile boolean closed;
    private volatile long lastSendNanos;

    private NodeLink(
            LinkThread thread, Link<ControllerMessage> link, Function<NodeLink, NodeConnection> connectionFactory) {
        this.thread = thread;
        this.link = link;
        this.connectionFactory = connectionFactory;
        certifiedRole = TlsCredentials.findPeerRole(link.getChannel());
    }

    /** Returns the listener of one accepted link, for the I/O loop of {@code thread}. */
    static LinkListener<NodeMessage, ControllerMessage> createListener(
            LinkThread thread, Function<NodeLink, NodeConnection> connectionFactory) {
        return new LinkListener<>() {
            private @Nullable NodeLink opened;

            @Override
            public void onOpened(Link<ControllerMessage> link) {
                NodeLink target = new NodeLink(thread, link, connectionFactory);
                opened = target;
                thread.postEvent(() -> target.startIdleTimer(SESSIONS.helloTimeout()));
            }

            @Override
            public void onMessage(NodeMessage message, ByteBuf payload) {
                NodeLink target = opened;
                if (target != null) {
                    if (message.hasStandby()) {
                        target.link.send(ControllerMessage.getDefaultInstance());
                    } else if (DemandBackoffRule.needsBackoff(message, thread.getQueueDelayNanos())) {
                        target.link.send(DemandBackoffRule.REQUEST);
                    }
                    thread.postMessage(message, () -> target.deliverMessage(message));
                }
            }

            @Override
            public void onClosed(String cause) {
                if (opened != null) {
                    thread.postEvent(opened::onClosed);
                }
            }
        };
    }

    /** Returns the role in the node's certificate; null without TLS. */
    @Nullable
    NodeRole findCertifiedRole() {
        return certifiedRole;
    }

    private void startIdleTimer(Duration timeout) {
        idleTimer.cancel();
        idleTimer = thread.getMainLoop().schedule(timeout.toNanos(), this::close);
    }

    private void deliverMessage(NodeMessage message) {
        if (closed) {
            return;
        }
        if (message.hasStandby()) {
            if (connection == null) {
                startIdleTimer(SESSIONS.silenceTimeout());
            }
            return;
        }
        if (connection == null) {
            idleTimer.cancel();
            connection = connectionFactory.apply(this);
        }
        try {
            connection.onMessage(message);
        } catch (RuntimeException e) {
            LOG.error("closing the link with {}", link.getChannel().remoteAddress(), e);
            close();
        }
    }

    private void onClosed() {
        closed = true;
        idleTimer.cancel();
        endConnection();
    }

    /** Ends the current connection, and waits for another hello unless the link is closed. */
    void endConnection() {
        NodeConnection ended = connection;
        connection = null;
        if (!closed) {
            startIdleTimer(SESSIONS.silenceTimeout());
        }
        if (ended != null) {
            ended.onClosed();
        }
    }

    void send(ControllerMessage message) {
        if (!closed) {
            link.send(message);
            lastSendNanos = thread.getMainLoop().getNanos();
        }
    }

    void startHeartbeats() {
        thread.startHeartbeats(this);
    }

    /** Runs on the I/O loop. Returns false once the link is closed. */
    boolean sendDueHeartbeat(long nowNanos) {
        if (nowNanos - lastSendNanos > SESSIONS.heartbeatInterval().toNanos()) {
            send(ControllerMessage.getDefaultInstance());
        }
        return !closed;
    }

    /** Sends a frame from {@link Link#encodeFrame}, without taking ownership. */
    void sendFrame(ByteBuf frame) {
        if (!closed) {
            frame.retain();
            thread.getIoLoop().execute(() -> {
                link.sendFrame(frame);
                frame.release();
            });
        }
    }

    /** Any thread may call this. */
    void sendSplitUpdate(PolicySnapshot.SplitUpdate update) {
        thread.getIoLoop()
                .execute(() -> link.send(
                        ControllerMessage.newBuilder()
                                .setPolicyUpdate(update.head())
                                .build(),
                        Unpooled.wrappedBuffer(update.models().asReadOnlyByteBuffer())));
    }

    /** Closes the link after the messages that were sent. None is delivered afterwards; the connection ends later. */
    void close() {
        if (!closed) {
            closed = true;
            thread.getIoLoop().execute(link::close);
        }
    }
}
