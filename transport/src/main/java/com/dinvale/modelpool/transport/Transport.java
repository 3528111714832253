package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Opens listeners and connections on one event loop, under one node's security settings. */
public final class Transport {
    private static final int CONNECT_TIMEOUT_MILLIS = 1500;

    private final NodeLoop loop;
    private final Security security;
    private final IoLoops ioLoops;

    public Transport(NodeLoop loop, Security security) {
        this(loop, security, new IoLoops(List.of(loop), List.of(loop)));
    }

    public Transport(NodeLoop loop, Security security, IoLoops ioLoops) {
        this.ioLoops = ioLoops;
        this.loop = loop;
        this.security = security;
    }

    public NodeLoop getLoop() {
        return loop;
    }

    public IoLoops getIoLoops() {
        return ioLoops;
    }

    public Security getSecurity() {
        return security;
    }

    /**
     * Listens on {@code address}, and passes each connection to {@code initializer}, after the TLS handler if there is
     * one. Connections beyond {@code maxConnections} are closed at once. May be called from any thread.
     */
    public Listener listen(
            Address address, TlsCredentials.Usage usage, int maxConnections, Consumer<Channel> initializer) {
        InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
        security.checkListener(socketAddress);
        AtomicInteger connectionCount = new AtomicInteger();
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(loop.getEventLoop())
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(createInitializer(channel -> {
                    channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
                    if (connectionCount.incrementAndGet() > maxConnections) {
                        channel.close();
                        return;
                    }
                    addTls(channel, usage);
                    initializer.accept(channel);
                }));
        // On the loop, registering and binding both complete before they return.
        return loop.callAndWait(() -> {
            Channel channel = bootstrap.register().channel();
            ChannelFuture bound = channel.bind(socketAddress);
            if (!bound.isSuccess()) {
                channel.close();
                throw new OperationFailedException(
                        "cannot listen on " + address + ": " + bound.cause().getMessage(), bound.cause());
            }
            return new Listener(channel);
        });
    }

    /** Connects to another node. The future completes on the loop once TCP is connected; TLS may still be pending. */
    public CompletableFuture<Channel> connect(Address address, Consumer<Channel> initializer) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop.getEventLoop())
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(createInitializer(channel -> {
                    addTls(channel, TlsCredentials.Usage.NODE_CLIENT);
                    initializer.accept(channel);
                }));
        CompletableFuture<Channel> result = new CompletableFuture<>();
        NameResolver.resolveAddress(address)
                .whenCompleteAsync(
                        (resolved, failure) -> {
                            if (failure != null) {
                                result.completeExceptionally(failure.getCause());
                                return;
                            }
                            ChannelFuture connected = bootstrap.connect(resolved);
                            connected.addListener(done -> loop.execute(() -> {
                                if (done.isSuccess()) {
                                    result.complete(connected.channel());
                                } else {
                                    result.completeExceptionally(done.cause());
                                }
                            }));
                        },
                        loop);
        return result;
    }

    private void addTls(Channel channel, TlsCredentials.Usage usage) {
        TlsCredentials credentials = security.getCredentials();
        if (credentials != null) {
            channel.pipeline().addLast(credentials.createHandler(usage, channel.alloc()));
        }
    }

    private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }

    /** A listening socket. Closing it leaves accepted connections open. */
    public record Listener(Channel channel) implements AutoCloseable {
        public int getPort() {
            return ((InetSocketAddress) channel.localAddress()).getPort();
        }

        @Override
        public void close() {
            channel.close();
        }
    }
}
