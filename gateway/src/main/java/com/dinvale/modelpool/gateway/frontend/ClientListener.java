package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.gateway.frontend.TrafficClassifier.TrafficClass;
import com.dinvale.modelpool.transport.ArrivalTimes;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One port for clients. It passes a plaintext connection to a bulk loop, and a TLS one to a {@link HandshakeQueue}. */
final class ClientListener extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(ClientListener.class);

    /** Accepting stays ahead of the handshakes, so that the newest connection is known when the next one is chosen. */
    private static final int ACCEPTS_PER_ITERATION = 128;

    private static final long ACCEPT_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** @param installer adds the protocol's handlers to a connection */
    record Port(
            Address address,
            TlsCredentials.Usage usage,
            AtomicInteger connectionCount,
            int maxConnections,
            Consumer<AcceptedConnection> installer) {}

    private final FrontendState state;
    private final @Nullable TlsCredentials credentials;
    private final Port port;
    private final List<HandshakeQueue> handshakeQueues;
    private final NodeLoop loop;
    private final EpollServerSocketChannel listener = new EpollServerSocketChannel();
    private final int portNumber;
    private int nextQueueIndex;

    /** Accepts on the loop of the first of {@code handshakeQueues}. */
    ClientListener(FrontendState state, Security security, Port port, List<HandshakeQueue> handshakeQueues) {
        this.state = state;
        this.port = port;
        this.handshakeQueues = handshakeQueues;
        credentials = security.getCredentials();
        loop = handshakeQueues.getFirst().loop;
        // By default the epoll transport accepts one connection per iteration, whatever the limit.
        listener.config()
                .setReuseAddress(true)
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(ACCEPTS_PER_ITERATION));
        listener.pipeline().addLast(this);
        loop.getEventLoop().register(listener).syncUninterruptibly();
        InetSocketAddress address =
                new InetSocketAddress(port.address().host(), port.address().port());
        security.checkListener(address);
        Throwable error = listener.bind(address).awaitUninterruptibly().cause();
        if (error != null) {
            throw createBindFailure(port.address(), error);
        }
        portNumber = listener.localAddress().getPort();
    }

    /** Fails as the constructor would for {@code address}, without accepting a connection. */
    static void checkAddress(Security security, Address address) {
        InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
        security.checkListener(resolved);
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.setReuseAddress(true);
            socket.bind(resolved);
        } catch (IOException e) {
            throw createBindFailure(address, e);
        }
    }

    private static OperationFailedException createBindFailure(Address address, Throwable cause) {
        return new OperationFailedException("cannot listen on " + address + ": " + cause.getMessage(), cause);
    }

    int getPortNumber() {
        return portNumber;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        SocketChannel channel = (SocketChannel) message;
        if (port.connectionCount().get() >= port.maxConnections()) {
            channel.unsafe().closeForcibly();
            return;
        }
        port.connectionCount().incrementAndGet();
        channel.config().setKeepAlive(true);
        ArrivalTimes.install(channel);
        if (credentials == null) {
            ConnectionLoop target = state.selectLoop(TrafficClass.BULK);
            register(
                    channel,
                    target.loop,
                    () -> port.installer().accept(new AcceptedConnection(state, channel, target, TrafficClass.BULK)));
        } else {
            TlsCredentials tls = credentials;
            HandshakeQueue queue = handshakeQueues.get(nextQueueIndex);
            nextQueueIndex = (nextQueueIndex + 1) % handshakeQueues.size();
            register(
                    channel,
                    queue.loop,
                    () -> queue.addConnection(
                            channel,
                            () -> tls.createHandler(port.usage(), channel.alloc()),
                            () -> port.installer()
                                    .accept(new AcceptedConnection(state, channel, state.getLoop(queue.loop), null))));
        }
    }

    private void register(Channel channel, NodeLoop target, Runnable initializer) {
        target.execute(() -> target.getEventLoop().register(channel).addListener(registered -> {
            channel.closeFuture().addListener(closed -> port.connectionCount().decrementAndGet());
            if (registered.isSuccess()) {
                initializer.run();
            }
        }));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOG.warn("cannot accept a connection on {}: {}", port.address(), cause.getMessage());
        listener.config().setAutoRead(false);
        loop.schedule(ACCEPT_RETRY_NANOS, () -> listener.config().setAutoRead(true));
    }

    Channel getChannel() {
        return listener;
    }
}
