package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.core.transfer.DelayPacer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.*;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.TimeUnit;

/**
 * Has the kernel space out a sender's packets at the rate of a {@link DelayPacer}. It samples only while a large write
 * is under way, so it costs nothing for small artifacts.
 */
public final class PacingHandler extends ChannelDuplexHandler {
    private static final ChannelOption<Integer> MAX_PACING_RATE =
            new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);
    private static final int NO_LIMIT = -1;
    /** Smaller chunks cannot build a long queue, because few are outstanding. */
    private static final long MIN_PACED_BYTES = 512 << 10;

    private static final long UNSENT_BYTES_LIMIT = 256 << 10;
    /** A receiver may delay its acknowledgement of these, so they are no sign of a queue. */
    private static final int DELAYED_SEGMENTS = 2;

    private final DelayPacer pacer = new DelayPacer();
    private final EpollTcpInfo info = new EpollTcpInfo();
    private final EpollSocketChannel channel;
    private long appliedRate = DelayPacer.MAX_BYTES_PER_SECOND;
    private int pendingWriteCount;
    private boolean sampling;

    public PacingHandler(Channel channel) {
        this.channel = (EpollSocketChannel) channel;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_BYTES_LIMIT);
        pacer.recordRoundTrip(readRoundTripNanos());
        context.fireChannelActive();
    }

    private long readRoundTripNanos() {
        return TimeUnit.MICROSECONDS.toNanos(channel.tcpInfo(info).rtt());
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        long byteCount = message instanceof FileRegion region
                ? region.count()
                : message instanceof ByteBuf buffer ? buffer.readableBytes() : 0;
        if (byteCount >= MIN_PACED_BYTES && !sampling) {
            sampling = true;
            applyRate();
            scheduleSample();
        }
        pendingWriteCount++;
        context.write(message, promise.unvoid().addListener(written -> {
            pendingWriteCount--;
            pacer.recordSent(sampling ? byteCount : 0);
        }));
    }

    private void scheduleSample() {
        long startNanos = System.nanoTime();
        channel.eventLoop()
                .schedule(
                        () -> takeSample(System.nanoTime() - startNanos), pacer.getSampleNanos(), TimeUnit.NANOSECONDS);
    }

    private void takeSample(long elapsedNanos) {
        if (!channel.isActive()) {
            return;
        }
        long roundTripNanos = readRoundTripNanos();
        pacer.updateRate(elapsedNanos, roundTripNanos, Math.max(0, info.unacked() - DELAYED_SEGMENTS) * info.sndMss());
        applyRate();
        sampling = pendingWriteCount > 0 || info.unacked() > DELAYED_SEGMENTS;
        if (sampling) {
            scheduleSample();
        }
    }

    private void applyRate() {
        if (pacer.getBytesPerSecond() != appliedRate && channel.isActive()) {
            appliedRate = pacer.getBytesPerSecond();
            channel.config()
                    .setOption(
                            MAX_PACING_RATE,
                            appliedRate == DelayPacer.MAX_BYTES_PER_SECOND ? NO_LIMIT : (int) appliedRate);
        }
    }
}
