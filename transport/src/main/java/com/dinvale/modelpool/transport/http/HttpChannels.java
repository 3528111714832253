package com.dinvale.modelpool.transport.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operations on the channel of a {@link ServerConnection}. */
public final class HttpChannels {
    private static final Logger LOG = LoggerFactory.getLogger(HttpChannels.class);

    private HttpChannels() {}

    public static void setReading(Channel channel, boolean reading) {
        // Netty closes a channel that is asked to read after the end of its input.
        if (!((DuplexChannel) channel).isInputShutdown()) {
            channel.config().setAutoRead(reading);
        }
    }

    static boolean hasUnwrittenBytes(Channel channel) {
        ChannelOutboundBuffer unwritten = channel.unsafe().outboundBuffer();
        return unwritten != null && unwritten.totalPendingWriteBytes() > 0;
    }

    static void closeAfterError(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException
                || cause instanceof Http2Exception
                || cause.getCause() instanceof IOException) {
            LOG.debug("closing an HTTP connection", cause);
        } else {
            LOG.error("closing an HTTP connection", cause);
        }
        context.close();
    }
}
