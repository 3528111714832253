package com.dinvale.modelpool.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** In this order, because an IPv4 connection to a dual-stack port moves to the second table after its handshake. */
    private static final List<Path> SOCKET_TABLES =
            List.of(Path.of("/proc/self/net/tcp"), Path.of("/proc/self/net/tcp6"));

    private ListenerDrain() {}

    /** Blocks until {@code listeners}, which share one event loop, are closed. Must be called on another thread. */
    public static void closeListeners(List<Channel> listeners) {
        EventLoop loop = listeners.getFirst().eventLoop();
        Pattern pendingRow = compilePendingRow(listeners);
        loop.execute(() -> listeners.forEach(ListenerDrain::dropNewConnections));
        int pollCount = 0;
        do {
            pollCount++;
            // The loop accepts while it waits for this task. The growing delays add up to about a second.
            loop.schedule(() -> {}, pollCount * POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS)
                    .awaitUninterruptibly();
        } while (pollCount < MAX_POLL_COUNT && SOCKET_TABLES.stream().anyMatch(table -> hasRow(table, pendingRow)));
        loop.submit(() -> listeners.forEach(Channel::close)).awaitUninterruptibly();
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

    /** Matches a socket of these ports that is ESTABLISHED, SYN_RECV or CLOSE_WAIT, and has no inode yet. */
    private static Pattern compilePendingRow(List<Channel> listeners) {
        String ports = listeners.stream()
                .map(listener -> "%04X".formatted(((InetSocketAddress) listener.localAddress()).getPort()))
                .collect(Collectors.joining("|"));
        return Pattern.compile(" *\\d+: \\w+:(?:" + ports + ") \\S+ 0[138](?: +\\S+){5} +0 .*");
    }

    private static boolean hasRow(Path table, Pattern row) {
        try (Stream<String> lines = Files.lines(table)) {
            return lines.anyMatch(row.asMatchPredicate());
        } catch (IOException | UncheckedIOException e) {
            // A kernel without IPv6 has no second table.
            LOG.debug("cannot read {}", table, e);
            return false;
        }
    }
}
