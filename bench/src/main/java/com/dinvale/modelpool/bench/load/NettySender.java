package com.dinvale.modelpool.bench.load;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Protocol;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Sends over gRPC or REST. It opens another connection whenever the open ones are full, so no request waits for one. */
final class NettySender implements Sender {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final int MAX_CONNECTIONS_PER_GATEWAY = 8192;
    private static final int MAX_INITIAL_CONNECTIONS = 512;

    private final Protocol protocol;
    private final Gateways gateways;
    private final EventLoop loop;
    private final @Nullable SSLContext tls;
    private final List<Pool> pools;

    NettySender(Protocol protocol, Gateways gateways, EventLoop loop, double peakConcurrency) {
        this.protocol = protocol;
        this.gateways = gateways;
        this.loop = loop;
        Path authorityFile = gateways.findAuthorityFile();
        tls = authorityFile == null ? null : TrustedAuthorities.createClientContext(authorityFile);
        pools = IntStream.range(0, gateways.getEndpoints().size())
                .mapToObj(Pool::new)
                .toList();
        int initialCount = protocol == Protocol.GRPC
                ? 1
                : Math.clamp(Math.round(1.5 * peakConcurrency / pools.size()), 2, MAX_INITIAL_CONNECTIONS);
        loop.execute(
                () -> pools.forEach(pool -> IntStream.range(0, initialCount).forEach(index -> pool.openConnection())));
    }

    @Override
    public void sendCall(Call call) {
        pools.get(call.gateway).sendCall(call);
    }

    @Override
    public boolean selectsGateways() {
        return false;
    }

    @Override
    public void close() {
        pools.forEach(Pool::retireConnections);
    }

    /** The connections to one gateway. */
    final class Pool {
        private final int gateway;
        private final Address address;
        private final InetSocketAddress socketAddress;
        private final Set<Connection> connections = new HashSet<>();
        /** Connections that had room when they were added; the most recently used is first. */
        private final ArrayDeque<Connection> available = new ArrayDeque<>();

        private int silenceCount;

        Pool(int gateway) {
            this.gateway = gateway;
            Gateways.Endpoint endpoint = gateways.getEndpoints().get(gateway);
            address = protocol == Protocol.GRPC ? endpoint.grpc() : endpoint.http();
            socketAddress = new InetSocketAddress(address.host(), address.port());
        }

        private void sendCall(Call call) {
            if (silenceCount != gateways.getSilenceCount(gateway)) {
                silenceCount = gateways.getSilenceCount(gateway);
                retireConnections();
            }
            Connection connection = available.peek();
            while (connection != null && !connection.hasRoom()) {
                available.remove().listed = false;
                connection = available.peek();
            }
            if (connection == null && connections.size() >= MAX_CONNECTIONS_PER_GATEWAY) {
                loop.execute(() -> call.complete(ReplyCode.TRANSPORT_ERROR));
                return;
            }
            (connection == null ? openConnection() : connection).sendCall(call);
        }

        private void retireConnections() {
            List.copyOf(connections).forEach(Connection::retire);
        }

        private Connection openConnection() {
            Connection connection = protocol == Protocol.GRPC
                    ? new GrpcConnection(this, loop, address, tls != null)
                    : new RestConnection(this, loop, address);
            connections.add(connection);
            offerConnection(connection);
            ChannelFuture connected = new Bootstrap()
                    .group(loop)
                    .channel(EpollSocketChannel.class)
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                    .handler(new ChannelInitializer<Channel>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            if (tls != null) {
                                channel.pipeline().addLast(new SslHandler(createEngine(tls)));
                            }
                            connection.addHandlers(channel.pipeline());
                        }
                    })
                    .connect(socketAddress);
            connected
                    .channel()
                    .closeFuture()
                    .addListener(closed -> loop.execute(() -> {
                        connections.remove(connection);
                        connection.handleClose();
                    }));
            return connection;
        }

        private SSLEngine createEngine(SSLContext context) {
            SSLEngine engine = context.createSSLEngine(address.host(), address.port());
            engine.setUseClientMode(true);
            SSLParameters parameters = engine.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            parameters.setApplicationProtocols(new String[] {protocol == Protocol.GRPC ? "h2" : "http/1.1"});
            engine.setSSLParameters(parameters);
            return engine;
        }

        void offerConnection(Connection connection) {
            if (!connection.listed) {
                connection.listed = true;
                available.push(connection);
            }
        }
    }
}
