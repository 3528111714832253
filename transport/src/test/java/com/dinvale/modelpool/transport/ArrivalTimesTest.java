package com.dinvale.modelpool.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ArrivalTimesTest {
    private static final int MESSAGE_BYTES = 2048;
    private static final int MESSAGE_COUNT = 100;

    @Test
    void backlogOnAConnectionThatKeepsReceivingHasItsArrivalTimes() throws Exception {
        CompletableFuture<Channel> accepted = new CompletableFuture<>();
        BlockingQueue<Long> arrivals = new LinkedBlockingQueue<>();
        try (NodeLoop loop = new NodeLoop("test")) {
            Transport.Listener listener = new Transport(loop, Security.LOOPBACK)
                    .listen(new Address("127.0.0.1", 0), TlsCredentials.Usage.GRPC_SERVER, 1, channel -> {
                        ArrivalTimes times = ArrivalTimes.start(channel);
                        channel.config().setAutoRead(false).setOption(ChannelOption.SO_RCVBUF, 1 << 20);
                        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                            private long byteCount;

                            @Override
                            public void channelRead(ChannelHandlerContext context, Object message) {
                                ByteBuf data = (ByteBuf) message;
                                long endCount = byteCount + data.readableBytes();
                                for (; byteCount < endCount; byteCount++) {
                                    if (byteCount % MESSAGE_BYTES == 0) {
                                        arrivals.add(times.getArrivalNanos());
                                    }
                                }
                                data.release();
                            }
                        });
                        accepted.complete(channel);
                    });
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), listener.getPort())) {
                socket.setTcpNoDelay(true);
                Channel channel = accepted.get();
                // The kernel turns timestamps on in the background.
                Thread.sleep(200);
                long[] sendNanos = new long[MESSAGE_COUNT];
                for (int index = 0; index < MESSAGE_COUNT; index++) {
                    Thread.sleep(5);
                    sendNanos[index] = System.nanoTime();
                    socket.getOutputStream().write(new byte[MESSAGE_BYTES]);
                }
                channel.config().setAutoRead(true);

                for (int index = 0; index < MESSAGE_COUNT; index++) {
                    long arrivalNanos = arrivals.take();
                    assertThat(arrivalNanos - sendNanos[index])
                            .as("message %d is not made older than it is", index)
                            .isGreaterThan(-TimeUnit.MILLISECONDS.toNanos(1));
                    // The kernel merges up to 17 packets.
                    if (index + 40 < MESSAGE_COUNT) {
                        assertThat(Duration.ofNanos(sendNanos[index + 40] - arrivalNanos))
                                .as("from the arrival of message %d to the sending of the 40th after it", index)
                                .isPositive();
                    }
                }
            }
        }
    }
}
