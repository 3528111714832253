package com.dinvale.modelpool.transport.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Closes a connection without losing the end of its replies. A closed socket answers any further byte, such as a window
 * update or a pipelined request, with a reset, which discards what is still in transit. So the output ends first, and
 * the input is discarded until the client has closed or has had the time to read.
 */
final class LingeringClose extends ChannelDuplexHandler {
    /** Clients read at least 512 KiB per second. */
    private static final long NANOS_PER_BYTE = TimeUnit.SECONDS.toNanos(1) / (512 << 10);

    private static final int MIN_COUNTED_BYTES = 4096;
    private static final long MIN_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** At that rate, the time for what the buffers of sockets and relays hold. */
    private static final long MAX_LINGER_NANOS = TimeUnit.SECONDS.toNanos(20);

    private static final long POLL_PERIOD_MILLIS = 50;
    /** FIN_WAIT1, LAST_ACK and CLOSING. */
    private static final Set<Integer> UNACKNOWLEDGED_TCP_STATES = Set.of(4, 9, 11);

    private final EpollSocketChannel channel;
    /** When the slowest permitted client will have read what was written. */
    private long readEndNanos = System.nanoTime();

    private long startNanos;
    private boolean started;

    /** Adds itself to the pipeline, ahead of the TLS handler. */
    LingeringClose(Channel channel) {
        this.channel = (EpollSocketChannel) channel;
        channel.pipeline().addFirst(this);
    }

    boolean isStarted() {
        return started;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof ByteBuf data && data.readableBytes() >= MIN_COUNTED_BYTES) {
            long nowNanos = System.nanoTime();
            readEndNanos = nowNanos
                    + Math.min(
                            Math.max(0, readEndNanos - nowNanos) + NANOS_PER_BYTE * data.readableBytes(),
                            MAX_LINGER_NANOS);
        }
        context.write(message, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (started) {
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!started) {
            context.fireChannelReadComplete();
        }
    }

    /** Called on the channel's thread, after the last reply has been passed to the pipeline. Repeated calls do nothing. */
    void startClose() {
        if (started || !channel.isActive()) {
            return;
        }
        started = true;
        startNanos = System.nanoTime();
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> {
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
                    .addListener(notified -> channel.shutdownOutput());
        });
        scheduleCheck();
    }

    private void scheduleCheck() {
        channel.eventLoop().schedule(this::checkDelivery, POLL_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void checkDelivery() {
        if (!channel.isOpen()) {
            return;
        }
        long nowNanos = System.nanoTime();
        boolean acknowledged = channel.isOutputShutdown()
                && !UNACKNOWLEDGED_TCP_STATES.contains(channel.tcpInfo().state());
        boolean read = channel.isInputShutdown()
                || (nowNanos - readEndNanos >= 0 && nowNanos - startNanos >= MIN_LINGER_NANOS);
        if ((acknowledged && read) || nowNanos - startNanos > MAX_LINGER_NANOS) {
            channel.close();
        } else {
            scheduleCheck();
        }
    }
}
