package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server that answers each request with its path. The test passes it the input in one read, as at a client's close. */
@Timeout(60)
class PipelinedInputTest implements HttpService {
    @AutoClose
    private final NodeLoop loop = new NodeLoop("test");

    private final CompletableFuture<Channel> accepted = new CompletableFuture<>();
    private final int port = new Transport(loop, Security.LOOPBACK)
            .listen(new Address("127.0.0.1", 0), TlsCredentials.Usage.HTTP_SERVER, 10, channel -> {
                new Http1ServerConnection(channel, this, Http1ServerConnection.MAX_LINE_BYTES).install();
                accepted.complete(channel);
            })
            .getPort();

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void startRequest(ServerExchange exchange, HttpHead head) {
        ByteBuf body = Unpooled.copiedBuffer("[" + head.getTarget() + "]", US_ASCII);
        loop.execute(() -> exchange.writeReply(new DefaultHttp2Headers().status("200"), body, null));
    }

    @Override
    public void refuseMalformed(ServerExchange exchange, int status, Failure failure) {
        throw new AssertionError(failure.message());
    }

    @Override
    public void setBlocked(boolean blocked) {
        HttpChannels.setReading(accepted.join(), !blocked);
    }

    /** Returns all replies to {@code requestCount} requests with bodies of {@code bodyBytes}. */
    private String exchangeRequests(int requestCount, int bodyBytes) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            Channel channel = accepted.join();
            ByteBuf input = Unpooled.buffer();
            for (int index = 0; index < requestCount; index++) {
                input.writeCharSequence(
                        "POST /" + index + " HTTP/1.1\r\nContent-Length: " + bodyBytes + "\r\n\r\n", US_ASCII);
                input.writeZero(bodyBytes);
            }
            loop.callAndWait(() -> {
                while (input.isReadable()) {
                    channel.pipeline().fireChannelRead(input.readBytes(Math.min(input.readableBytes(), 100_000)));
                }
                return channel.pipeline().fireChannelReadComplete();
            });
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), US_ASCII);
        }
    }

    @ParameterizedTest
    @CsvSource({"2000, 0", "300, 7000", "20, 300000"})
    void requestsThatFitAreAnsweredInOrder(int requestCount, int bodyBytes) throws IOException {
        assertThat(exchangeRequests(requestCount, bodyBytes))
                .containsSubsequence(IntStream.range(0, requestCount)
                        .mapToObj(index -> "[/" + index + "]")
                        .toList());
    }

    @Test
    void inputBeyondTheLimitEndsTheConnectionAfterTheCurrentReply() throws IOException {
        assertThat(exchangeRequests(50, UndecodedInput.MAX_SHARED_BYTES / 48))
                .contains("Connection: close")
                .endsWith("[/0]");
        UndecodedInput other = new UndecodedInput();
        assertThat(other.tryAppend(Unpooled.wrappedBuffer(new byte[UndecodedInput.MAX_SHARED_BYTES / 2])))
                .isTrue();
        other.clear();
    }
}
