package com.dinvale.modelpool.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ListenerDrainTest {
    private static final int READ_TIMEOUT_MILLIS = 30_000;

    @AutoClose
    private final NodeLoop loop = new NodeLoop("echo");

    @AutoClose
    private final Socket client = new Socket();

    private final Channel listener = new Transport(loop, Security.LOOPBACK)
            .listen(
                    new Address("127.0.0.1", 0),
                    TlsCredentials.Usage.HTTP_SERVER,
                    1,
                    channel -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelRead(ChannelHandlerContext context, Object data) {
                            context.writeAndFlush(data);
                        }
                    }))
            .channel();

    /** The kernel ignores the handshake's last ACK until the client sends data, as if that ACK were in transit. */
    private void startHandshake() throws IOException {
        listener.config().setOption(EpollChannelOption.TCP_DEFER_ACCEPT, 600);
        client.connect(listener.localAddress());
    }

    /** Runs {@code action} 20 ms into the drain. The drain's timers are on the same loop, so a stall keeps their order. */
    private void runDuringDrain(Callable<?> action) {
        if (!listener.isOpen() || listener.config().getOption(ListenerDrain.IP_MINTTL) > 0) {
            loop.getEventLoop().schedule(action, 20, TimeUnit.MILLISECONDS);
        } else {
            loop.schedule(1_000_000, () -> runDuringDrain(action));
        }
    }

    private int readByte() throws IOException {
        client.setSoTimeout(READ_TIMEOUT_MILLIS);
        return client.getInputStream().read();
    }

    @Test
    void connectionWhoseHandshakeEndsDuringTheDrainIsServed() throws IOException {
        startHandshake();
        loop.execute(() -> runDuringDrain(() -> {
            client.getOutputStream().write(1);
            return true;
        }));
        ListenerDrain.closeListeners(List.of(listener));

        assertThat(readByte()).isEqualTo(1);
        client.getOutputStream().write(2);
        assertThat(readByte()).isEqualTo(2);
    }

    @Test
    void connectionInTheAcceptQueueIsServed() throws IOException {
        loop.callAndWait(() -> listener.config().setAutoRead(false));
        client.connect(listener.localAddress());
        client.getOutputStream().write(1);
        loop.execute(() -> runDuringDrain(() -> listener.config().setAutoRead(true)));
        ListenerDrain.closeListeners(List.of(listener));

        assertThat(readByte()).isEqualTo(1);
    }

    @Test
    void handshakeThatNeverEndsDoesNotKeepThePortOpen() throws IOException {
        startHandshake();
        ListenerDrain.closeListeners(List.of(listener));

        assertThat(listener.isOpen()).isFalse();
    }
}
