package com.dinvale.modelpool.artifact;

import com.dinvale.modelpool.core.transfer.DelayPacer;
import io.netty.channel.*;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.util.concurrent.TimeUnit;

/**
 * Has the kernel space out a sender's packets at the rate of a {@link DelayPacer}. It samples only while the socket does
 * not accept everything at once, so it costs nothing on a link that is not the bottleneck.
 */
public final class PacingHandler extends ChannelDuplexHandler {
    private static final ChannelOption<Integer> MAX_PACING_RATE =
            new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);
    private static final long UNSENT_BYTES_LIMIT = 256 << 10;
    private static final long MIN_SAMPLE_NANOS = 2_000_000;
    private static final long MAX_SAMPLE_NANOS = 50_000_000;

    private final DelayPacer pacer = new DelayPacer();
    private final EpollTcpInfo info = new EpollTcpInfo();
    private final EpollSocketChannel channel;
    private long bytesPerSecond = DelayPacer.UNLIMITED;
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
        pendingWriteCount++;
        context.write(message, promise.unvoid().addListener(written -> pendingWriteCount--));
    }

    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        if (pendingWriteCount > 0 && !sampling) {
            sampling = true;
            channel.eventLoop().schedule(this::takeSample, MIN_SAMPLE_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    private void takeSample() {
        sampling = channel.isActive();
        if (!sampling) {
            return;
        }
        long roundTripNanos = readRoundTripNanos();
        long inFlightBytes = info.unacked() * info.sndMss();
        // With nothing in flight the receiver or the pacing is the limit, and a long round trip is a delayed
        // acknowledgement.
        long rate = pacer.updateRate(inFlightBytes == 0 ? pacer.getBaseNanos() : roundTripNanos, inFlightBytes);
        if (rate != bytesPerSecond) {
            bytesPerSecond = rate;
            channel.config().setOption(MAX_PACING_RATE, rate == DelayPacer.UNLIMITED ? -1 : (int) rate);
        }
        sampling = pendingWriteCount > 0;
        if (sampling) {
            channel.eventLoop()
                    .schedule(
                            this::takeSample,
                            Math.clamp(roundTripNanos, MIN_SAMPLE_NANOS, MAX_SAMPLE_NANOS),
                            TimeUnit.NANOSECONDS);
        }
    }
}
