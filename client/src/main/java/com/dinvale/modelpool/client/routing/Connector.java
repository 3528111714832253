package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens sockets to gateways, with or without TLS. Thread-safe. */
public final class Connector {
    /** Netty's default of 64 KiB would split a large request into many small writes. */
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 << 10, 512 << 10);

    private record Target(
            InetSocketAddress address, @Nullable SslContext tlsContext) {}

    private final Class<? extends Channel> channelType;
    private final @Nullable Supplier<SslContext> tlsContexts;

    /** {@code channelType} must suit the shards' event loops. Without {@code tlsContexts}, there is no TLS. */
    public Connector(Class<? extends Channel> channelType, @Nullable Supplier<SslContext> tlsContexts) {
        this.channelType = channelType;
        this.tlsContexts = tlsContexts;
    }

    boolean usesTls() {
        return tlsContexts != null;
    }

    /** Adds {@code handler} to a new channel, or calls {@code onError} on {@code loop}. */
    void connect(EventLoop loop, Address address, ChannelHandler handler, Consumer<String> onError) {
        // Name lookups and file reads block, so they must not run on the loop.
        CompletableFuture.supplyAsync(() -> resolveTarget(address), Thread::startVirtualThread)
                .whenCompleteAsync(
                        (target, error) -> {
                            if (error != null) {
                                onError.accept(String.valueOf(Objects.requireNonNullElse(error.getCause(), error)
                                        .getMessage()));
                                return;
                            }
                            createBootstrap(loop, address, target.tlsContext(), handler)
                                    .connect(target.address())
                                    .addListener(connected -> {
                                        if (!connected.isSuccess()) {
                                            onError.accept(String.valueOf(
                                                    connected.cause().getMessage()));
                                        }
                                    });
                        },
                        loop);
    }

    private Target resolveTarget(Address address) {
        InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
        if (resolved.isUnresolved()) {
            throw new OperationFailedException("the host does not resolve");
        }
        return new Target(resolved, tlsContexts == null ? null : tlsContexts.get());
    }

    private Bootstrap createBootstrap(
            EventLoop loop, Address address, @Nullable SslContext tlsContext, ChannelHandler handler) {
        return new Bootstrap()
                .group(loop)
                .channel(channelType)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(2048, 4096, 64 << 10))
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tlsContext != null) {
                            SslHandler tls = tlsContext.newHandler(channel.alloc(), address.host(), address.port());
                            SSLParameters parameters = tls.engine().getSSLParameters();
                            parameters.setEndpointIdentificationAlgorithm("HTTPS");
                            tls.engine().setSSLParameters(parameters);
                            channel.pipeline().addLast(tls);
                        }
                        channel.pipeline().addLast(handler);
                    }
                });
    }
}
