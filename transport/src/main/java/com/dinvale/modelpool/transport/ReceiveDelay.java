package com.dinvale.modelpool.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells for how long the bytes that are being read from a connection have been on this machine, so that a node without
 * CPU time does not give an old request a new deadline. It is a lower bound, because the kernel records only when the
 * connection's last bytes arrived. Confined to the channel's thread.
 */
public final class ReceiveDelay {
    /** The kernel counts in ticks, of which this is the longest. */
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Channel channel;
    private @Nullable EpollTcpInfo info;

    /** When the delay was last found to be 0. Within a tick of that, a system call would show no other. */
    private long timelyNanos = System.nanoTime() - TICK_NANOS;

    public ReceiveDelay(Channel channel) {
        this.channel = channel;
    }

    /** Returns 0 unless the channel is an open TCP socket. */
    public long measureNanos() {
        long nowNanos = System.nanoTime();
        if (nowNanos - timelyNanos < TICK_NANOS || !(channel instanceof EpollSocketChannel socket)) {
            return 0;
        }
        try {
            info = info == null ? socket.tcpInfo() : socket.tcpInfo(info);
        } catch (ChannelException closed) {
            return 0;
        }
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(info.lastDataRecv()) - TICK_NANOS;
        if (delayNanos <= 0) {
            timelyNanos = nowNanos;
        }
        return Math.max(0, delayNanos);
    }
}
