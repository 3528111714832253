package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Lets an HTTP/1.1 server answer a client whose input has ended. It follows the TLS handler in the pipeline. */
final class HalfCloseHandler extends ChannelDuplexHandler {
    /** Every reply starts with these bytes. */
    private static final byte[] REPLY_PREFIX = "HTTP".getBytes(US_ASCII);

    private static final long RESET_POLL_MILLIS = 10;
    private static final int TCP_STATE_CLOSE = 7;

    private final EpollSocketChannel channel;
    private final Executor executor;
    private boolean prefixSent;
    private boolean registering;

    /** {@code executor} runs tasks on the thread of {@code channel}, also after a move. */
    HalfCloseHandler(Channel channel, Executor executor) {
        this.channel = (EpollSocketChannel) channel;
        this.executor = executor;
        this.channel.config().setAllowHalfClosure(true);
    }

    /**
     * A client that has closed its socket and one that only sends no more look the same, until something is written: the
     * first answers with a reset, which closes the channel. So this writes the first bytes of the next reply ahead.
     */
    void probeClient() {
        ChannelHandlerContext context = channel.pipeline().context(this);
        if (!prefixSent && context != null) {
            context.write(Unpooled.wrappedBuffer(REPLY_PREFIX)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            flush(context);
            prefixSent = true;
            pollForReset();
        }
    }

    private void pollForReset() {
        if (!prefixSent || !channel.isOpen()) {
            return;
        }
        if (channel.tcpInfo().state() == TCP_STATE_CLOSE) {
            channel.close();
        } else {
            channel.eventLoop()
                    .schedule(() -> executor.execute(this::pollForReset), RESET_POLL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            // Netty 4.2.21 removes such a socket from epoll whenever it waits for no space, as after this many writes.
            channel.config().setWriteSpinCount(Integer.MAX_VALUE);
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (prefixSent && message instanceof ByteBuf reply && reply.isReadable()) {
            prefixSent = false;
            reply.skipBytes(REPLY_PREFIX.length);
        }
        context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        if (!channel.isInputShutdown() || !channel.isActive()) {
            context.flush();
        } else if (!registering) {
            // Only a new registration adds the socket to epoll again.
            registering = true;
            executor.execute(() -> flushAfterRegistration(context));
        }
    }

    private void flushAfterRegistration(ChannelHandlerContext context) {
        channel.deregister()
                .addListener(
                        deregistered -> channel.eventLoop().register(channel).addListener(registered -> {
                            registering = false;
                            context.flush();
                        }));
    }
}
