package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Protocol;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Sends over gRPC or REST. It opens further connections whenever the open ones are full. */
final class NettySender implements Sender {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final int MAX_CONNECTIONS_PER_GATEWAY = 8192;
    private static final int MAX_INITIAL_CONNECTIONS = 512;
    /** Per gateway. Without a limit, the CPU time of handshakes delays replies, which opens still more connections. */
    private static final int MAX_OPENING_CONNECTIONS = 4;

    private final Protocol protocol;
    /** Null if the only destination is a proxy. */
    private final @Nullable Gateways gateways;

    private final @Nullable String authorization;
    private final EventLoop loop;
    private final @Nullable SslContext tls;
    private final List<Pool> pools;
    private final CompletableFuture<Void> connected;

    static NettySender createForGateways(
            Protocol protocol, Gateways gateways, @Nullable String clientKey, EventLoop loop, double peakConcurrency) {
        List<Address> addresses = gateways.getEndpoints().stream()
                .map(protocol == Protocol.GRPC ? Gateways.Endpoint::grpc : Gateways.Endpoint::http)
                .toList();
        int initialCount = protocol == Protocol.GRPC
                ? 1
                : Math.clamp(Math.round(1.5 * peakConcurrency / addresses.size()), 2, MAX_INITIAL_CONNECTIONS);
        return new NettySender(protocol, gateways, addresses, clientKey, loop, initialCount);
    }

    static NettySender createForProxy(Address proxy, @Nullable String clientKey, EventLoop loop) {
        return new NettySender(Protocol.GRPC, null, List.of(proxy), clientKey, loop, 1);
    }

    private NettySender(
            Protocol protocol,
            @Nullable Gateways gateways,
            List<Address> addresses,
            @Nullable String clientKey,
            EventLoop loop,
            int initialCount) {
        this.protocol = protocol;
        this.gateways = gateways;
        this.loop = loop;
        authorization = clientKey == null ? null : "Bearer " + clientKey;
        Path authorityFile = gateways == null ? null : gateways.findAuthorityFile();
        tls = authorityFile == null
                ? null
                : createTlsContext(authorityFile, protocol == Protocol.GRPC ? "h2" : "http/1.1");
        pools = IntStream.range(0, addresses.size())
                .mapToObj(index -> new Pool(index, addresses.get(index), initialCount))
                .toList();
        connected =
                CompletableFuture.allOf(pools.stream().map(pool -> pool.filled).toArray(CompletableFuture[]::new));
        loop.execute(() -> pools.forEach(Pool::dispatchCalls));
    }

    private static SslContext createTlsContext(Path authorityFile, String applicationProtocol) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(authorityFile.toFile())
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            applicationProtocol))
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new InvalidInputException(
                    "cannot read certificates from " + authorityFile + ": " + ErrorMessages.describeError(e), e);
        }
    }

    @Override
    public void sendCall(Call call) {
        pools.get(selectsGateways() ? 0 : call.gateway).sendCall(call);
    }

    @Override
    public CompletableFuture<Void> getConnected() {
        return connected;
    }

    @Override
    public boolean selectsGateways() {
        return gateways == null;
    }

    @Override
    public void close() {}

    /** Runs {@code task} after the current one, unless the generator is stopping. */
    private void runLater(Runnable task) {
        if (!loop.isShuttingDown()) {
            loop.execute(task);
        }
    }

    /** The connections to one gateway or proxy. */
    final class Pool {
        private final int gateway;
        private final Address address;
        private final InetSocketAddress socketAddress;
        private final Set<Connection> connections = new HashSet<>();
        /** Connections that had capacity when they were added; the most recently used is first. */
        private final ArrayDeque<Connection> available = new ArrayDeque<>();

        private final Set<Connection> opening = new HashSet<>();
        /** Each takes the next connection that has capacity, new or not. */
        private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();

        private final CompletableFuture<Void> filled = new CompletableFuture<>();
        private int unopenedInitialCount;
        private int silenceCount;

        Pool(int gateway, Address address, int initialCount) {
            unopenedInitialCount = initialCount;
            this.gateway = gateway;
            this.address = address;
            socketAddress = new InetSocketAddress(address.host(), address.port());
        }

        private void sendCall(Call call) {
            if (gateways != null && silenceCount != gateways.getSilenceCount(gateway)) {
                silenceCount = gateways.getSilenceCount(gateway);
                retireConnections();
            }
            waitingCalls.add(call);
            dispatchCalls();
        }

        private void dispatchCalls() {

            while (!waitingCalls.isEmpty() && !available.isEmpty()) {
                if (!available.element().hasCapacity()) {
                    available.remove().listed = false;
                } else if (waitingCalls.element().done) {
                    waitingCalls.remove();
                } else {
                    available.element().sendCall(waitingCalls.remove());
                }
            }
            while (opening.size() < MAX_OPENING_CONNECTIONS
                    && connections.size() < MAX_CONNECTIONS_PER_GATEWAY
                    && (unopenedInitialCount > 0
                            || opening.size()
                                    < Math.min(
                                            waitingCalls.size(),
                                            protocol == Protocol.GRPC ? 1 : MAX_OPENING_CONNECTIONS))) {
                unopenedInitialCount = Math.max(0, unopenedInitialCount - 1);
                openConnection();
            }
            if (opening.isEmpty()) {
                filled.complete(null);
            }
        }

        private void retireConnections() {
            opening.clear();
            List.copyOf(connections).forEach(Connection::retire);
        }

        /** Ends the opening of {@code connection}, unless it was retired meanwhile. */
        private void finishOpening(Connection connection, boolean success) {
            if (!opening.remove(connection)) {
                return;
            }
            if (success) {
                offerConnection(connection);
            } else {
                List<Call> failedCalls = List.copyOf(waitingCalls);
                waitingCalls.clear();
                failedCalls.forEach(call -> call.complete(ReplyCode.TRANSPORT_ERROR));
            }
            dispatchCalls();
        }

        private void openConnection() {
            Connection connection = protocol == Protocol.GRPC
                    ? new GrpcConnection(this, loop, address, tls != null, authorization)
                    : new RestConnection(this, loop, address, authorization);
            connections.add(connection);
            opening.add(connection);
            ChannelFuture socket = new Bootstrap()
                    .group(loop)
                    .channel(EpollSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                    .option(
                            ChannelOption.WRITE_BUFFER_WATER_MARK,
                            new WriteBufferWaterMark(
                                    Connection.BODY_BYTES_PER_TURN, 2 * Connection.BODY_BYTES_PER_TURN))
                    .handler(new ChannelInitializer<Channel>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            if (tls != null) {
                                channel.pipeline()
                                        .addLast(tls.newHandler(channel.alloc(), address.host(), address.port()));
                            }
                            connection.addHandlers(channel.pipeline());
                        }
                    })
                    .connect(socketAddress);
            socket.addListener(_ -> {
                SslHandler handler = socket.channel().pipeline().get(SslHandler.class);
                Future<?> opened = socket.isSuccess() && handler != null ? handler.handshakeFuture() : socket;
                opened.addListener(_ -> runLater(() -> finishOpening(connection, opened.isSuccess())));
            });
            socket.channel()
                    .closeFuture()
                    .addListener(_ -> runLater(() -> {
                        connections.remove(connection);
                        connection.handleClose();
                        dispatchCalls();
                    }));
        }

        void offerConnection(Connection connection) {
            if (!connection.listed) {
                connection.listed = true;
                available.push(connection);
                if (!waitingCalls.isEmpty()) {
                    loop.execute(this::dispatchCalls);
                }
            }
        }
    }
}
