package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one gateway, and whether it answers. Large requests have a connection of their own, so that neither
 * small requests nor pings wait behind them. Confined to the client's event loop.
 */
final class Gateway {
    private static final int MAX_SMALL_MESSAGE_BYTES = 64 << 10;
    /** Netty's default of 64 KiB would split a large request into many small writes. */
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(256 << 10, 512 << 10);

    private static final long CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final long PING_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** Above a gateway's collection pauses; four round trips are added. */
    private static final long MIN_PING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private static final long CLOSE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final long CONNECT_TIMEOUT_MILLIS = 5000;
    private static final long MIN_RECONNECT_MILLIS = 50;
    private static final long MAX_RECONNECT_MILLIS = 1000;

    private final GatewayGroup group;
    private final Address address;
    private final @Nullable SslContext tlsContext;
    private final AsciiString scheme;
    private final AsciiString authority;
    private final AsciiString[] fixedHeaders;
    /** Every open connection, retired ones included. */
    private final List<GatewayConnection> connections = new ArrayList<>();

    private GatewayConnection smallConnection;
    private GatewayConnection largeConnection;
    private String lastError = "connecting";
    private long reconnectMillis = MIN_RECONNECT_MILLIS;
    private boolean reconnectScheduled;
    private long pushbackEndNanos = System.nanoTime();
    private long roundTripNanos;
    private long quietNanos;
    private boolean monitoring;
    private boolean pingPending;
    private boolean silent;

    Gateway(GatewayGroup group, Address address, @Nullable SslContext tlsContext, @Nullable String clientKey) {
        this.group = group;
        this.address = address;
        this.tlsContext = tlsContext;
        scheme = AsciiString.of(tlsContext == null ? "http" : "https");
        authority = AsciiString.of(address.toString());
        fixedHeaders = Stream.concat(
                        Stream.of("content-type", "application/grpc", "te", "trailers"),
                        clientKey == null ? Stream.empty() : Stream.of("authorization", "Bearer " + clientKey))
                .map(AsciiString::of)
                .toArray(AsciiString[]::new);
        smallConnection = openConnection();
        largeConnection = openConnection();
    }

    Address getAddress() {
        return address;
    }

    AsciiString getScheme() {
        return scheme;
    }

    AsciiString getAuthority() {
        return authority;
    }

    AsciiString[] getFixedHeaders() {
        return fixedHeaders;
    }

    String getLastError() {
        return lastError;
    }

    boolean isSilent() {
        return silent;
    }

    /** Returns false if the gateway last asked clients to prefer others. */
    boolean pollPreference() {
        return smallConnection.pollPreference();
    }

    boolean isConnecting() {
        return smallConnection.isConnecting();
    }

    /** Returns null if the gateway is not connected, has no free stream, or has asked for a pause. */
    @Nullable
    GatewayConnection findConnection(int messageBytes) {
        if (System.nanoTime() - pushbackEndNanos < 0 || !smallConnection.canSend()) {
            return null;
        }
        return messageBytes > MAX_SMALL_MESSAGE_BYTES && largeConnection.canSend() ? largeConnection : smallConnection;
    }

    /** Sends nothing to this gateway until the pushback of {@code failure} has passed. */
    void applyPushback(Failure failure) {
        lastError = failure.message();
        pushbackEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis());
    }

    private GatewayConnection openConnection() {
        GatewayConnection connection = GatewayConnection.create(this);
        Bootstrap bootstrap = new Bootstrap()
                .group(group.getLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tlsContext != null) {
                            channel.pipeline().addLast(new SslHandler(createEngine(tlsContext, channel)));
                        }
                        channel.pipeline().addLast(connection);
                        connections.add(connection);
                        channel.closeFuture().addListener(closed -> connections.remove(connection));
                    }
                });
        group.getLoop()
                .schedule(
                        () -> {
                            if (connection.isConnecting()) {
                                connection.closeConnection("not connected within " + CONNECT_TIMEOUT_MILLIS + " ms");
                            }
                        },
                        CONNECT_TIMEOUT_MILLIS,
                        TimeUnit.MILLISECONDS);
        // A name lookup blocks, so it must not run on the loop.
        CompletableFuture.supplyAsync(
                        () -> new InetSocketAddress(address.host(), address.port()), Thread::startVirtualThread)
                .thenAcceptAsync(
                        resolved -> {
                            if (resolved.isUnresolved()) {
                                connection.closeConnection("the host does not resolve");
                            } else if (connection.isConnecting()) {
                                bootstrap.connect(resolved).addListener(connected -> {
                                    if (!connected.isSuccess()) {
                                        connection.closeConnection(
                                                String.valueOf(connected.cause().getMessage()));
                                    }
                                });
                            }
                        },
                        group.getLoop());
        return connection;
    }

    private SSLEngine createEngine(SslContext context, Channel channel) {
        SSLEngine engine = context.newEngine(channel.alloc(), address.host(), address.port());
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        return engine;
    }

    void onConnectionEstablished() {
        reconnectMillis = MIN_RECONNECT_MILLIS;
        lastError = "no free stream";
        group.resumeWaitingCalls();
    }

    void onConnectionRetired(String cause) {
        lastError = cause;
        if (!reconnectScheduled && !group.isClosed()) {
            reconnectScheduled = true;
            long delayMillis = ThreadLocalRandom.current().nextLong(reconnectMillis / 2, reconnectMillis);
            reconnectMillis = Math.min(2 * reconnectMillis, MAX_RECONNECT_MILLIS);
            group.getLoop().schedule(this::reconnect, delayMillis, TimeUnit.MILLISECONDS);
        }
        group.resumeWaitingCalls();
    }

    private void reconnect() {
        reconnectScheduled = false;
        smallConnection = smallConnection.isRetired() ? openConnection() : smallConnection;
        largeConnection = largeConnection.isRetired() ? openConnection() : largeConnection;
    }

    /** Any byte from the gateway shows that it runs. */
    void recordRead() {
        quietNanos = 0;
        pingPending = false;
        silent = false;
    }

    /** Follows a falling round trip at once and a rising one slowly, because a pause of the gateway is not the network. */
    void recordRoundTrip(long sampleNanos) {
        roundTripNanos = roundTripNanos == 0 ? sampleNanos : Math.min(sampleNanos, roundTripNanos + roundTripNanos / 4);
    }

    void startMonitoring() {
        if (!monitoring) {
            monitoring = true;
            group.getLoop().schedule(this::checkSilence, CHECK_PERIOD_NANOS, TimeUnit.NANOSECONDS);
        }
    }

    /** Counts periods instead of reading the clock, so that a pause of the client is not taken for silence. */
    private void checkSilence() {
        monitoring = false;
        if (!pingPending && connections.stream().noneMatch(GatewayConnection::hasAttempts)) {
            quietNanos = 0;
            return;
        }
        quietNanos += CHECK_PERIOD_NANOS;
        if (!pingPending && quietNanos > PING_AFTER_NANOS) {
            pingPending = true;
            connections.forEach(GatewayConnection::sendPing);
        } else if (quietNanos > CLOSE_AFTER_NANOS) {
            recordRead();
            List.copyOf(connections).forEach(connection -> connection.closeConnection("no reply to a ping"));
        } else if (quietNanos > PING_AFTER_NANOS + MIN_PING_TIMEOUT_NANOS + 4 * roundTripNanos) {
            silent = true;
            connections.stream()
                    .flatMap(connection -> connection.getAttempts().stream())
                    .toList()
                    .forEach(attempt -> attempt.call.onGatewaySilent());
        }
        startMonitoring();
    }
}
