package com.dinvale.modelpool.artifact;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;

/**
 * Bounds the bytes that an artifact transfer has in flight, and so the queue that requests on the same link wait in.
 * journal/transfer-pacing.md compares this with congestion controls and with pacing by delay.
 */
public final class SendWindow {
    /** The queue of a swarm's four sources then drains in 8 ms at 1 Gbit/s, and they fill 8 Gbit/s at a round trip of 1 ms. */
    static final int WINDOW_BYTES = 256 << 10;

    private SendWindow() {}

    public static void limitChannel(Channel channel) {
        // Linux doubles the value.
        channel.config().setOption(ChannelOption.SO_SNDBUF, WINDOW_BYTES / 2);
    }
}
