package com.dinvale.modelpool.transport.link;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Standby;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A node's idle links to the controllers that do not lead. With them, a failover needs no TLS handshake, of which a new
 * leader completes only about a thousand a second (journal/leader-failover.md). Confined to the transport's event loop.
 */
final class StandbyLinks implements AutoCloseable {

    /** The period of dials and heartbeats. It spreads a pool's handshakes, and a controller closes a link after three. */
    static final long PERIOD_NANOS = 10_000_000_000L;

    /** A controller answers this at once, however busy its event loop is. */
    static final NodeMessage HEARTBEAT =
            NodeMessage.newBuilder().setStandby(Standby.getDefaultInstance()).build();

    private final Transport transport;
    private final Predicate<Address> inUse;
    private final Map<Address, Connection> idleByAddress = new HashMap<>();
    private List<Address> followers = List.of();
    private Scheduler.Timer timer;

    /** {@code inUse} holds for an address whose link a session has taken, and which therefore needs no other. */
    StandbyLinks(Transport transport, long periodNanos, Predicate<Address> inUse) {
        this.transport = transport;
        this.inUse = inUse;
        timer = scheduleMaintenance(ThreadLocalRandom.current().nextLong(periodNanos), periodNanos);
    }

    /** Closes the idle links to other addresses. The missing ones are dialed within a period. */
    void setFollowers(List<Address> addresses) {
        followers = addresses;
        List.copyOf(idleByAddress.values()).stream()
                .filter(connection -> !addresses.contains(connection.address))
                .forEach(Connection::closeIdleLink);
    }

    boolean hasOpenLink(Address address) {
        Connection connection = idleByAddress.get(address);
        return connection != null && connection.link != null;
    }

    /** Gives {@code user} the idle link to {@code address}, or a new one. If it is open, {@code onOpened} runs at once. */
    Connection takeLink(Address address, LinkListener<ControllerMessage, NodeMessage> user) {
        Connection idle = idleByAddress.remove(address);
        Connection connection = idle != null ? idle : dialController(address);
        connection.user = user;
        if (connection.link != null) {
            user.onOpened(connection.link);
        }
        return connection;
    }

    private Connection dialController(Address address) {
        Connection connection = new Connection(address);
        LinkProtocol.createControl().dial(transport, address, connection);
        return connection;
    }

    private Scheduler.Timer scheduleMaintenance(long delayNanos, long periodNanos) {
        return transport.getLoop().schedule(delayNanos, () -> {
            timer = scheduleMaintenance(periodNanos, periodNanos);
            List.copyOf(idleByAddress.values()).forEach(Connection::sendHeartbeat);
            followers.stream()
                    .filter(inUse.negate())
                    .forEach(address -> idleByAddress.computeIfAbsent(address, this::dialController));
        });
    }

    @Override
    public void close() {
        timer.cancel();
        setFollowers(List.of());
    }

    /** One link, whose events go to its user while it has one. */
    final class Connection implements LinkListener<ControllerMessage, NodeMessage> {
        private final Address address;
        private @Nullable LinkListener<ControllerMessage, NodeMessage> user;
        private @Nullable Link<NodeMessage> link;
        private boolean awaitingReply;

        private Connection(Address address) {
            this.address = address;
        }

        /** Makes the open link idle. Its user gets no further event. */
        void releaseLink() {
            user = null;
            awaitingReply = false;
            if (idleByAddress.putIfAbsent(address, this) != null) {
                closeIdleLink();
            }
        }

        private void closeIdleLink() {
            idleByAddress.remove(address, this);
            if (link != null) {
                link.close();
            }
        }

        private void sendHeartbeat() {
            if (awaitingReply || !equals(idleByAddress.get(address))) {
                closeIdleLink();
            } else if (link != null) {
                awaitingReply = true;
                link.send(HEARTBEAT);
            }
        }

        @Override
        public void onOpened(Link<NodeMessage> opened) {
            link = opened;
            if (user != null) {
                user.onOpened(opened);
            } else {
                sendHeartbeat();
            }
        }

        @Override
        public void onMessage(ControllerMessage message, ByteBuf payload) {
            awaitingReply = false;
            if (user != null) {
                user.onMessage(message, payload);
            }
        }

        @Override
        public void onHandshakeFailed() {
            if (user != null) {
                user.onHandshakeFailed();
            }
        }

        @Override
        public void onClosed(String cause) {
            idleByAddress.remove(address, this);
            if (user != null) {
                user.onClosed(cause);
            }
        }
    }
}
