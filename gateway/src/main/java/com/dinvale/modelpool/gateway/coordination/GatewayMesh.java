package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.*;
import io.netty.buffer.ByteBuf;
import java.util.*;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The links between gateways. Each gateway dials every registered one, so that a gateway without a policy is found. It
 * sends on the link that it dialed if there is one, and otherwise on the link that the peer dialed.
 */
final class GatewayMesh implements AutoCloseable {
    private static final LinkProtocol<PeerMessage, PeerMessage> PROTOCOL = new LinkProtocol<>(
            5, PeerMessage.parser(), PeerMessage.parser(), Set.of(NodeRole.GATEWAY), NodeRole.GATEWAY);
    private static final long CHECK_INTERVAL_NANOS = 1_000_000_000;
    private static final int MAX_SILENT_CHECKS = 2;

    private record DialedPeer(String address, Connection connection, PersistentLink<PeerMessage, PeerMessage> link) {}

    private final Transport transport;
    private final Predicate<PeerMessage> peerFilter;
    private final Function<PeerMessage, @Nullable PeerMessage> refusalFactory;
    private final Consumer<PeerMessage> receiver;
    private final Transport.Listener listener;
    private final Scheduler.Timer checker;
    private final Map<String, DialedPeer> dialedPeers = new HashMap<>();
    private final Map<String, Connection> acceptedConnections = new HashMap<>();
    private final Set<Connection> openConnections = new HashSet<>();

    /**
     * {@code refusalFactory} may answer a message that {@code peerFilter} refuses, once on each link. {@code isLinkWorking} says
     * whether messages pass in both directions between this gateway and the given one.
     */
    GatewayMesh(
            Transport transport,
            Address address,
            Predicate<PeerMessage> peerFilter,
            Function<PeerMessage, @Nullable PeerMessage> refusalFactory,
            Consumer<PeerMessage> receiver,
            Predicate<String> isLinkWorking) {
        this.transport = transport;
        this.peerFilter = peerFilter;
        this.refusalFactory = refusalFactory;
        this.receiver = receiver;
        listener = PROTOCOL.listen(transport, address, () -> new Connection(null));
        checker = transport.getLoop().scheduleRepeating(CHECK_INTERVAL_NANOS, () -> closeSilentLinks(isLinkWorking));
    }

    int getPort() {
        return listener.getPort();
    }

    void setPeers(List<GatewayMember> peers) {
        Map<String, String> addresses = new HashMap<>();
        peers.forEach(peer -> addresses.put(peer.getId(), peer.getLinkAddress()));
        dialedPeers.entrySet().removeIf(entry -> {
            boolean obsolete = !entry.getValue().address().equals(addresses.get(entry.getKey()));
            if (obsolete) {
                entry.getValue().link().close();
            }
            return obsolete;
        });
        addresses.forEach((id, address) -> dialedPeers.computeIfAbsent(id, key -> {
            Connection connection = new Connection(id);
            return new DialedPeer(
                    address,
                    connection,
                    new PersistentLink<>(transport, PROTOCOL, Address.parseAddress(address), connection));
        }));
    }

    void sendMessage(String gatewayId, PeerMessage message) {
        DialedPeer peer = dialedPeers.get(gatewayId);
        Connection connection =
                peer != null && peer.connection().link != null ? peer.connection() : acceptedConnections.get(gatewayId);
        if (connection != null && connection.link != null) {
            connection.link.send(message);
        }
    }

    /** After a partition, TCP's retransmission backoff would keep an old link silent for much longer than a new one. */
    private void closeSilentLinks(Predicate<String> isLinkWorking) {
        for (Connection connection : openConnections) {
            boolean inContact = connection.gatewayId != null && isLinkWorking.test(connection.gatewayId);
            connection.silentCheckCount = inContact ? 0 : connection.silentCheckCount + 1;
            if (connection.silentCheckCount > MAX_SILENT_CHECKS) {
                connection.closeLink();
            }
        }
    }

    @Override
    public void close() {
        checker.cancel();
        listener.close();
        setPeers(List.of());
        openConnections.forEach(Connection::closeLink);
    }

    private final class Connection implements LinkListener<PeerMessage, PeerMessage> {
        /** Null on an accepted link until its first message. */
        private @Nullable String gatewayId;

        private @Nullable Link<PeerMessage> link;
        private int silentCheckCount;
        private boolean refusalSent;

        Connection(@Nullable String gatewayId) {
            this.gatewayId = gatewayId;
        }

        void closeLink() {
            if (link != null) {
                link.close();
            }
        }

        @Override
        public void onOpened(Link<PeerMessage> opened) {
            link = opened;
            silentCheckCount = 0;
            refusalSent = false;
            openConnections.add(this);
        }

        @Override
        public void onMessage(PeerMessage message, ByteBuf payload) {
            // A process that only has a peer's id must not replace that peer's link.
            if (!peerFilter.test(message)) {
                PeerMessage refusal = refusalSent ? null : refusalFactory.apply(message);
                if (refusal != null && link != null) {
                    refusalSent = true;
                    link.send(refusal);
                }
                return;
            }
            if (gatewayId == null) {
                gatewayId = message.getGatewayId();
                Connection replaced = acceptedConnections.put(gatewayId, this);
                if (replaced != null) {
                    replaced.closeLink();
                }
            }
            receiver.accept(message);
        }

        @Override
        public void onClosed(String cause) {
            link = null;
            openConnections.remove(this);
            if (gatewayId != null) {
                acceptedConnections.remove(gatewayId, this);
            }
        }
    }
}
