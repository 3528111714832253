package com.dinvale.modelpool.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.transport.NodeLoop;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class Http2CallerConnectionTest {
    /** This is the order of events when a connection closes just before it moves to another thread. */
    @Test
    void requestsCanBeClosedAfterTheCodecHasClosedItsStreams() {
        try (NodeLoop loop = new NodeLoop("caller")) {
            Runnable closeConnection = () -> {
                Channel channel = new EpollSocketChannel();
                loop.getEventLoop().register(channel);
                CallerConnection connection = Http2CallerConnection.install(new CallerChannel(null, channel));
                channel.pipeline().fireChannelInactive();
                connection.closeRequests();
            };
            assertThat(CompletableFuture.runAsync(closeConnection, loop)).succeedsWithin(Duration.ofSeconds(30));
        }
    }
}
