package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.proto.GatewayDirectory;
import com.dinvale.modelpool.testing.ResponsiveClock;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersFrame;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2PingFrame;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamFrame;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** An HTTP/2 server that describes models and gateways, and echoes the body of any other request. */
final class FakeGateway implements AutoCloseable {
    record Arrival(Http2Headers headers, Channel connection) {}

    final Address address;
    final List<Arrival> arrivals = new CopyOnWriteArrayList<>();
    final List<Channel> connections = new CopyOnWriteArrayList<>();
    final AtomicInteger cancelCount = new AtomicInteger();
    volatile long deadlineMillis = 60_000;
    volatile GatewayDirectory directory =
            GatewayDirectory.newBuilder().setReady(true).build();
    volatile boolean holding;
    /** On the {@link ResponsiveClock}. */
    volatile int delayMillis;

    /** Whether the result of a first attempt is sent without its end. */
    volatile boolean truncating;

    /** If not null, the body of every result. */
    volatile byte[] result;

    /** No result is sent before this completes. */
    volatile CompletableFuture<Void> resultsReleased = CompletableFuture.completedFuture(null);

    /** Gateways of 0.3.0 send no {@code content-length}. */
    volatile boolean announcingLength = true;

    final AtomicInteger pingCount = new AtomicInteger();
    /** The reason with which requests are refused, or null. */
    volatile String refusal;
    /** Whether a gRPC call is refused at its first data. */
    volatile boolean refusingEarly;

    /** Whether such a call gets the fallback {@code DEADLINE} instead of an overload. */
    volatile boolean expiringEarly;

    /** Whether refusals say that the gateway is degraded. */
    volatile boolean degraded;

    private final ResponsiveClock clock;
    private final NodeLoop loop = new NodeLoop("fake-gateway");
    private final CompletableFuture<Void> resumed = new CompletableFuture<>();

    FakeGateway(ResponsiveClock clock) {
        this.clock = clock;
        clock.addLoop(loop);
        Transport.Listener listener = new Transport(loop, Security.LOOPBACK)
                .listen(new Address("127.0.0.1", 0), TlsCredentials.Usage.GRPC_SERVER, 100, this::addHandlers);
        address = new Address("127.0.0.1", listener.getPort());
    }

    private void addHandlers(Channel channel) {
        connections.add(channel);
        channel.closeFuture().addListener(closed -> connections.remove(channel));
        channel.pipeline()
                .addLast(
                        Http2FrameCodecBuilder.forServer()
                                .gracefulShutdownTimeoutMillis(0)
                                .decoderEnforceMaxRstFramesPerWindow(0, 0)
                                .initialSettings(new Http2Settings().maxConcurrentStreams(4096))
                                .build(),
                        new Http2MultiplexHandler(new ChannelInitializer<>() {
                            @Override
                            protected void initChannel(Channel stream) {
                                stream.pipeline().addLast(new StreamHandler());
                            }
                        }),
                        new SimpleChannelInboundHandler<Http2PingFrame>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, Http2PingFrame ping) {
                                pingCount.incrementAndGet();
                            }
                        });
    }

    /** Blocks the event loop, as SIGSTOP does. */
    void pause() {
        clock.removeLoop(loop);
        CompletableFuture<Void> paused = new CompletableFuture<>();
        loop.execute(() -> {
            paused.complete(null);
            resumed.join();
        });
        paused.join();
    }

    void sendGoAway() {
        connections.forEach(connection ->
                connection.writeAndFlush(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR).setExtraStreamIds(1 << 20)));
    }

    private void runAt(long dueNanos, Runnable task) {
        long remainingNanos = dueNanos - clock.getNanos();
        if (remainingNanos > 0) {
            loop.schedule(remainingNanos, () -> runAt(dueNanos, task));
        } else {
            task.run();
        }
    }

    long countDuplicates() {
        return arrivals.stream()
                .filter(arrival -> arrival.headers().contains("modelpool-duplicate"))
                .count();
    }

    @Override
    public void close() {
        clock.removeLoop(loop);
        resumed.complete(null);
        loop.close();
    }

    private final class StreamHandler extends SimpleChannelInboundHandler<Http2StreamFrame> {
        private final ByteBuf body = Unpooled.buffer();
        private Http2Headers request;
        private boolean held;
        private boolean truncated;

        @Override
        protected void channelRead0(ChannelHandlerContext context, Http2StreamFrame frame) {
            if (frame instanceof Http2DataFrame data && refusingEarly) {
                if (!body.isReadable()) {
                    body.writeBytes(data.content());
                    Http2Headers trailers = new DefaultHttp2Headers()
                            .status("200")
                            .set("grpc-status", expiringEarly ? "4" : "8")
                            .set("modelpool-outcome", expiringEarly ? "fallback" : "overload")
                            .set("modelpool-reason", expiringEarly ? "DEADLINE" : "QUOTA_EXCEEDED");
                    context.writeAndFlush(new DefaultHttp2HeadersFrame(trailers, true));
                }
                return;
            }
            if (frame instanceof Http2HeadersFrame headers) {
                request = headers.headers();
            } else if (frame instanceof Http2DataFrame data) {
                body.writeBytes(data.content());
            }
            if ((frame instanceof Http2HeadersFrame headers && headers.isEndStream())
                    || (frame instanceof Http2DataFrame data && data.isEndStream())) {
                answerRequest(context, request.path().toString());
            }
        }

        private void answerRequest(ChannelHandlerContext context, String path) {
            Http2Headers headers = new DefaultHttp2Headers().status("200");
            if (path.equals("/v2/gateways")) {
                writeReply(context, headers, Unpooled.wrappedBuffer(directory.toByteArray()));
            } else if (request.contains("authorization", "Bearer wrong")) {
                writeReply(
                        context,
                        headers.status("401").set("modelpool-reason", "UNAUTHENTICATED"),
                        Unpooled.EMPTY_BUFFER);
            } else if (path.endsWith("/ready")) {
                headers.set("modelpool-priority", path.contains("critical") ? "critical" : "bulk")
                        .setLong("modelpool-deadline-us", 1000 * deadlineMillis)
                        .set("modelpool-fallback", "r%C3%A9vision");
                writeReply(context, headers, Unpooled.EMPTY_BUFFER);
            } else {
                held = holding;
                truncated = truncating && !request.contains("modelpool-duplicate");

                if (refusal != null) {
                    headers.status("429").set("modelpool-reason", refusal).set("retry-after", "1");
                    if (degraded) {
                        headers.set("modelpool-degraded", "1");
                    }
                }
                if (!held) {
                    ByteBuf content = result == null ? body : Unpooled.wrappedBuffer(result);
                    headers.set("modelpool-worker", "worker-7");
                    long dueNanos = clock.getNanos() + delayMillis * 1_000_000L;
                    resultsReleased.thenRunAsync(
                            () -> runAt(dueNanos, () -> writeReply(context, headers, content)), loop);
                }
                // A test may change the settings once it sees the arrival.
                arrivals.add(new Arrival(request, context.channel().parent()));
            }
        }

        private void writeReply(ChannelHandlerContext context, Http2Headers headers, ByteBuf content) {
            if (announcingLength) {
                headers.setInt("content-length", content.readableBytes());
            }
            context.write(new DefaultHttp2HeadersFrame(headers));
            boolean grpc = request.contains("content-type", "application/grpc");
            context.write(new DefaultHttp2DataFrame(content, !truncated && !grpc));
            if (grpc && !truncated) {
                context.write(new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().set("grpc-status", "0"), true));
            }
            context.flush();
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            cancelCount.addAndGet(held ? 1 : 0);
        }
    }
}
