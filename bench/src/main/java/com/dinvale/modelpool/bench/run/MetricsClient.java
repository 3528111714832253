package com.dinvale.modelpool.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.Transport;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a node's {@code /metrics}, which under TLS needs a client certificate. */
final class MetricsClient implements AutoCloseable {
    private static final int MAX_REPLY_BYTES = 64 << 20;
    private static final int TIMEOUT_SECONDS = 3;

    private final NodeLoop loop = new NodeLoop("metrics-client");
    private final Transport transport;

    MetricsClient(@Nullable Path credentialsDirectory) {
        transport = new Transport(loop, new Security(credentialsDirectory, credentialsDirectory == null));
    }

    /** Returns nothing if the node does not answer with 200. */
    Optional<String> fetchMetrics(Address node) {
        CompletableFuture<Optional<String>> reply = new CompletableFuture<>();
        transport
                .connect(
                        node,
                        channel -> channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(),
                                        new HttpObjectAggregator(MAX_REPLY_BYTES),
                                        new SimpleChannelInboundHandler<FullHttpResponse>() {
                                            @Override
                                            protected void channelRead0(
                                                    ChannelHandlerContext context, FullHttpResponse response) {
                                                reply.complete(
                                                        response.status().code() == 200
                                                                ? Optional.of(response.content()
                                                                        .toString(UTF_8))
                                                                : Optional.empty());
                                            }

                                            @Override
                                            public void exceptionCaught(
                                                    ChannelHandlerContext context, Throwable cause) {
                                                reply.complete(Optional.empty());
                                            }
                                        }))
                .thenAccept(channel -> {
                    HttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/metrics");
                    request.headers().set(HttpHeaderNames.HOST, node.toString());
                    channel.writeAndFlush(request);
                    reply.thenRun(channel::close);
                });
        return reply.completeOnTimeout(Optional.empty(), TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    @Override
    public void close() {
        loop.close();
    }
}
