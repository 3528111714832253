package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.client.routing.GatewayConnection.Verdict;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One shard's connections to one gateway. Large requests have a connection of their own, so that small ones do not wait
 * behind them. Confined to the shard's event loop.
 */
final class Gateway {
    private static final long CONNECT_TIMEOUT_MILLIS = 5000;
    private static final long MIN_RECONNECT_MILLIS = 50;
    private static final long MAX_RECONNECT_MILLIS = 1000;

    /** What the gateways of a shard share. */
    record Context(EventLoop loop, PauseAwareClock clock, Connector connector, Runnable onChange) {}

    /** On the shard's clock. */
    long lastResultNanos = Long.MIN_VALUE;

    /** As it last reported; empty if it has none. */
    String zone = "";

    private final Context context;
    private final Address address;
    private final boolean discovered;
    private final AsciiString scheme;
    private final AsciiString authority;
    /** Every open connection, retired ones included. */
    private final List<GatewayConnection> connections = new ArrayList<>();

    private final ConnectionSlot small;
    private final ConnectionSlot large;
    private @Nullable Http2Headers lastHeaders;
    private List<AsciiString> lastFields = List.of();
    private String lastError = "connecting";
    private long pushbackEndNanos = System.nanoTime();
    private long degradedEndNanos = System.nanoTime();
    private boolean ready = true;
    private boolean removed;

    /** If {@code discovered}, each connection gets calls only after the server has confirmed its identity on it. */
    Gateway(Context context, Address address, boolean discovered) {
        this.discovered = discovered;
        this.context = context;
        this.address = address;
        scheme = AsciiString.of(context.connector().usesTls() ? "https" : "http");
        authority = AsciiString.of(address.toString());
        small = new ConnectionSlot();
        large = new ConnectionSlot();
    }

    Address getAddress() {
        return address;
    }

    String getLastError() {
        return findConnection(0) != null && !ready ? "not ready" : lastError;
    }

    /** Returns the previous object if its fields are equal, so that a connection need not encode it again. */
    Http2Headers createHeaders(AsciiString method, AsciiString path, List<AsciiString> fields) {
        Http2Headers headers = lastHeaders;
        if (headers == null
                || !path.contentEquals(headers.path())
                || !method.contentEquals(headers.method())
                || !fields.equals(lastFields)) {
            headers = ReadOnlyHttp2Headers.clientHeaders(
                    false, method, path, scheme, authority, fields.toArray(new AsciiString[0]));
            lastHeaders = headers;
            lastFields = fields;
        }
        return headers;
    }

    boolean isConnecting() {
        return small.isConnecting() || large.isConnecting();
    }

    List<GatewayConnection> listUnconfirmedConnections() {
        return connections.stream()
                .filter(GatewayConnection::needsIdentityCheck)
                .toList();
    }

    boolean isSilent() {
        return small.connection.isSilent() || large.connection.isSilent();
    }

    /** Whether it has no connection, or has been silent for longer than a network's usual delays. */
    boolean isAbsent() {
        return findConnection(0) == null || small.connection.getSilenceNanos() >= Thresholds.DEFAULT.maxSilenceNanos();
    }

    boolean isReady() {
        return ready && findConnection(0) != null;
    }

    void setReady(boolean ready) {
        this.ready = ready;
    }

    /** Whether the gateway has said that callers should try another. */
    boolean isRefusing(long nowNanos) {
        return !ready || nowNanos - pushbackEndNanos < 0;
    }

    /** Whether the gateway has just said that it is cut off or recovering. Every gateway may say so at once. */
    boolean isDegraded(long nowNanos) {
        return nowNanos - degradedEndNanos < 0;
    }

    void setDegraded(boolean degraded) {
        degradedEndNanos = System.nanoTime() + (degraded ? 2 * Thresholds.DEFAULT.pollPeriodNanos() : 0);
    }

    void applyPushback(Failure failure) {
        lastError = failure.message();
        pushbackEndNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(failure.retryAfterMillis());
    }

    /** Returns null if the gateway is not connected or has no free stream. */
    @Nullable
    GatewayConnection findConnection(int bodyBytes) {
        boolean prefersLarge = bodyBytes > ModelSchema.MAX_SMALL_BODY_BYTES || !small.connection.canSend();
        return prefersLarge && large.connection.canSend()
                ? large.connection
                : small.connection.canSend() ? small.connection : null;
    }

    /** Returns whether any connection awaits an answer. */
    boolean checkSilence() {
        connections.removeIf(GatewayConnection::isClosed);
        boolean waiting = false;
        for (int index = 0; index < connections.size(); index++) {
            connections.get(index).resumeResponses();
            waiting |= connections.get(index).checkSilence();
        }
        if (isSilent()) {
            // Otherwise an idle connection would seem to work, and get the calls once the silent one is retired.
            connections.forEach(GatewayConnection::sendPing);
        }
        return waiting;
    }

    /** Lets the calls in progress finish, and opens no more connections. */
    void remove() {
        removed = true;
        connections.forEach(connection -> connection.retire("removed"));
    }

    /** Keeps one connection open. */
    private final class ConnectionSlot implements GatewayConnection.Listener {
        private GatewayConnection connection;
        private long reconnectMillis = MIN_RECONNECT_MILLIS;
        private long openedNanos;
        private boolean established;
        private boolean lastAttemptFailed;

        ConnectionSlot() {
            connection = openConnection();
        }

        /** False once an attempt to connect has failed, so that no call waits for a gateway that is unreachable. */
        boolean isConnecting() {
            return (connection.isConnecting() && !lastAttemptFailed) || (established && connection.isRetired());
        }

        private GatewayConnection openConnection() {
            GatewayConnection opened = new GatewayConnection(this, context.clock());
            opened.setVerdict(discovered ? Verdict.PENDING : Verdict.CONFIRMED);
            openedNanos = System.nanoTime();
            established = false;
            connections.removeIf(GatewayConnection::isClosed);
            connections.add(opened);
            context.connector().connect(context.loop(), address, opened, opened::closeConnection);
            context.loop()
                    .schedule(
                            () -> {
                                if (opened.isConnecting()) {
                                    opened.closeConnection("not connected within " + CONNECT_TIMEOUT_MILLIS + " ms");
                                }
                            },
                            CONNECT_TIMEOUT_MILLIS,
                            TimeUnit.MILLISECONDS);
            return opened;
        }

        @Override
        public void onEstablished() {
            established = true;
            reconnectMillis = MIN_RECONNECT_MILLIS;
            lastError = "already tried, or no free stream";
            context.onChange().run();
        }

        @Override
        public void onRetired(String cause) {
            lastError = cause;
            lastAttemptFailed = !established;
            if (removed) {
                return;
            }
            // A gateway limits the age of connections, so one that has worked is replaced without a backoff.
            long delayMillis = established
                    ? MIN_RECONNECT_MILLIS - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - openedNanos)
                    : ThreadLocalRandom.current().nextLong(reconnectMillis / 2, reconnectMillis);
            reconnectMillis = Math.min(2 * reconnectMillis, MAX_RECONNECT_MILLIS);
            context.loop().schedule(this::reconnect, delayMillis, TimeUnit.MILLISECONDS);
            context.onChange().run();
        }

        private void reconnect() {
            if (!removed) {
                connection = openConnection();
            }
        }
    }
}
