package com.dinvale.modelpool.transport;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens listeners and connections on one event loop, under one node's security settings. */
public final class Transport {
    private static final int CONNECT_TIMEOUT_MILLIS = 1500;

    /** Reads grow to four times Netty's default limit on a connection that fills them. */
    private static final RecvByteBufAllocator READ_SIZES = new AdaptiveRecvByteBufAllocator(64, 2048, 256 << 10);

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

    /** Runs {@code task} on the thread that does this process's TLS handshakes, for example to set its priority. */
    public static void runOnHandshakeThread(Runnable task) {
        TlsHandshake.LOOP.execute(task);
    }

    /**
     * Listens on {@code address}, and passes each connection to {@code initializer} on the loop, after its TLS handshake
     * if there is one. Connections beyond {@code maxConnections} are closed at once. May be called from any thread.
     */
    public Listener listen(
            Address address, TlsCredentials.Usage usage, int maxConnections, Consumer<Channel> initializer) {
        InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
        security.checkListener(socketAddress);
        AtomicInteger connectionCount = new AtomicInteger();
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(loop.getEventLoop(), selectFirstLoop(loop))
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createInitializer(channel -> {
                    channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
                    if (connectionCount.incrementAndGet() > maxConnections) {
                        channel.close();
                    } else {
                        initializeChannel(channel, usage, loop, initializer);
                    }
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

    /**
     * With TLS, lets the handshake loop accept the connections of {@code listener}, so that they do not wait for the
     * iterations of a busy loop (journal/bugs/handshakes-stall-new-leader.md).
     * The listener still closes with this transport's loop.
     */
    public void moveToHandshakeLoop(Listener listener) {
        if (security.getCredentials() != null) {
            TlsHandshake.LOOP.adoptChannel(listener.channel()).join();
            loop.getEventLoop().terminationFuture().addListener(terminated -> listener.close());
        }
    }

    public CompletableFuture<Channel> connect(Address address, Consumer<Channel> initializer) {
        return connect(address, loop, initializer);
    }

    /**
     * Connects to another node. {@code initializer} runs on {@code targetLoop}, and the future completes there once the
     * connection is open and its TLS handshake, if there is one, has finished. A failed handshake gives an {@link SSLException}.
     */
    public CompletableFuture<Channel> connect(Address address, NodeLoop targetLoop, Consumer<Channel> initializer) {
        CompletableFuture<Channel> initialized = new CompletableFuture<>();
        Bootstrap bootstrap = new Bootstrap()
                .group(selectFirstLoop(targetLoop))
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(createInitializer(channel -> initializeChannel(
                                channel, TlsCredentials.Usage.NODE_CLIENT, targetLoop, initializer)
                        .whenComplete((ready, cause) -> completeFuture(
                                initialized,
                                ready,
                                cause == null ? null : new SSLException(cause.getMessage(), cause)))));
        CompletableFuture<Channel> result = new CompletableFuture<>();
        Executor dialExecutor = security.getCredentials() == null ? targetLoop : TlsHandshake::queueDial;
        NameResolver.resolveAddress(address)
                .thenComposeAsync(resolved -> connectSocket(bootstrap, resolved), dialExecutor)
                .thenCompose(connected -> initialized)
                .whenCompleteAsync((channel, cause) -> completeFuture(result, channel, cause), targetLoop);
        return result;
    }

    private static CompletableFuture<Channel> connectSocket(Bootstrap bootstrap, InetSocketAddress address) {
        CompletableFuture<Channel> result = new CompletableFuture<>();
        ChannelFuture connected = bootstrap.connect(address);
        connected.addListener(done -> completeFuture(result, connected.channel(), done.cause()));
        return result;
    }

    private static void completeFuture(CompletableFuture<Channel> future, Channel channel, @Nullable Throwable cause) {
        if (cause == null) {
            future.complete(channel);
        } else {
            future.completeExceptionally(cause instanceof CompletionException ? cause.getCause() : cause);
        }
    }

    private EventLoop selectFirstLoop(NodeLoop targetLoop) {
        return (security.getCredentials() == null ? targetLoop : TlsHandshake.LOOP).getEventLoop();
    }

    private CompletableFuture<Channel> initializeChannel(
            Channel channel, TlsCredentials.Usage usage, NodeLoop targetLoop, Consumer<Channel> initializer) {
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (usage == TlsCredentials.Usage.NODE_CLIENT || usage == TlsCredentials.Usage.NODE_SERVER) {
            channel.config().setRecvByteBufAllocator(READ_SIZES);
        } else {
            ArrivalTimes.install(channel);
        }
        TlsCredentials credentials = security.getCredentials();
        if (credentials == null) {
            initializer.accept(channel);
            return CompletableFuture.completedFuture(channel);
        }
        TlsHandshake handshake = new TlsHandshake(channel, usage, targetLoop, initializer);
        if (usage != TlsCredentials.Usage.NODE_CLIENT && !handshake.tryAdmit()) {
            channel.close();
            return CompletableFuture.failedFuture(new IOException("too many TLS handshakes are under way"));
        }
        return handshake.start(credentials.createHandler(usage, channel.alloc()));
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
