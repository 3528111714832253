package com.dinvale.modelpool.artifact.transfer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one store that finished fetches have left open. A TLS handshake costs more than the transfer of a small
 * artifact (journal/store-connections.md). Confined to the transfer loop.
 */
final class IdleConnections {
    /** Keeps the connections of 4,000 workers well within a store's limit. */
    private static final int MAX_COUNT = 2;
    /** Half of the time after which the bundled store closes an idle connection. */
    private static final int TIMEOUT_SECONDS = 30;

    private final Deque<Channel> channels = new ArrayDeque<>();

    /** Keeps or closes {@code channel}, whose pipeline must end with the HTTP codec. */
    void offerChannel(Channel channel) {
        if (channels.size() >= MAX_COUNT || !channel.isActive()) {
            channel.close();
            return;
        }
        channel.pipeline().addLast(new ReadTimeoutHandler(TIMEOUT_SECONDS), new IdleHandler());
        channels.push(channel);
    }

    /** Returns the most recently used connection, or null if there is none. */
    @Nullable
    Channel takeChannel() {
        Channel channel = channels.poll();
        if (channel != null) {
            channel.pipeline().remove(ReadTimeoutHandler.class);
            channel.pipeline().remove(IdleHandler.class);
        }
        return channel;
    }

    private final class IdleHandler extends SimpleChannelInboundHandler<Object> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            channelInactive(context);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            channelInactive(context);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            channels.remove(context.channel());
            context.close();
        }
    }
}
