package com.dinvale.modelpool.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes ports without resetting a connection whose handshake is in progress, or that waits in the accept queue. A minimum
 * TTL makes the kernel drop new SYNs while those are accepted; a client that repeats its SYN is refused.
 */
public final class ListenerDrain {
    static final ChannelOption<Integer> IP_MINTTL = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);
    private static final ChannelOption<Integer> IPV6_MINHOPCOUNT =
            new IntegerUnixChannelOption("IPV6_MINHOPCOUNT", 41, 73);
    private static final int MAX_TTL = 255;

    private static final Logger LOG = LoggerFactory.getLogger(ListenerDrain.class);
    private static final long POLL_PERIOD_MILLIS = 2;
    /** Bounds the wait for a handshake that never ends. Unlike a timeout, it does not expire while the loop is stalled. */
    private static final int MAX_POLL_COUNT = 30;

    /** The fixed wait on a kernel that does not report its sockets. */
    private static final long FALLBACK_DELAY_MILLIS = 50;

    private ListenerDrain() {}

    /** Blocks until {@code listeners}, which share one event loop, are closed. Must be called on another thread. */
    public static void closeListeners(List<Channel> listeners) {
        EventLoop loop = listeners.getFirst().eventLoop();
        Runnable dropTask = () -> listeners.forEach(ListenerDrain::dropNewConnections);
        // Opened first, because linking a native call takes tens of milliseconds.
        try (SocketDiagnostics diagnostics = new SocketDiagnostics()) {
            loop.submit(dropTask).awaitUninterruptibly();
            int pollCount = 0;
            for (Channel listener : listeners) {
                int port = ((InetSocketAddress) listener.localAddress()).getPort();
                do {
                    // The growing delays add up to about a second.
                    acceptConnections(loop, ++pollCount * POLL_PERIOD_MILLIS);
                } while (pollCount < MAX_POLL_COUNT && diagnostics.hasPendingConnection(port));
                listener.close();
            }
        } catch (IOException e) {
            LOG.info(
                    "cannot list pending connections, so the ports close in {} ms: {}",
                    FALLBACK_DELAY_MILLIS,
                    e.getMessage());
            loop.submit(dropTask).awaitUninterruptibly();
            acceptConnections(loop, FALLBACK_DELAY_MILLIS);
        }
        listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    }

    /** Blocks while {@code loop} accepts. */
    private static void acceptConnections(EventLoop loop, long durationMillis) {
        loop.schedule(() -> {}, durationMillis, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    }

    private static void dropNewConnections(Channel listener) {
        listener.pipeline().addFirst(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object connection) {
                // A connection inherits the minimum at the end of its handshake, and would then receive nothing.
                setMinimumTtl((Channel) connection, 0);
                context.fireChannelRead(connection);
            }
        });
        setMinimumTtl(listener, MAX_TTL);
    }

    private static void setMinimumTtl(Channel channel, int ttl) {
        try {
            channel.config().setOption(IP_MINTTL, ttl);
            channel.config().setOption(IPV6_MINHOPCOUNT, ttl);
        } catch (ChannelException e) {
            LOG.debug("cannot set the minimum TTL of {} to {}", channel, ttl, e);
        }
    }
}
