package com.dinvale.modelpool.core.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseGrant;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.lease.ApprovalLease.State;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The transition table of {@link ApprovalLease}, for gateway {@code a} of five. */
class ApprovalLeaseTest {
    private final Map<String, Peer> peers = new HashMap<>();
    private final ApprovalLease lease = new ApprovalLease(createMember("a"), peers);
    private long nowNanos = 100_000_000_000L;
    private long revision;

    enum Event {
        GRANT,
        GRANT_OF_A_NEWER_REVISION,
        ONE_PEER_CONFIRMS,
        ONE_LEASE_HOLDER_CONFIRMS,
        TWO_PEERS_CONFIRM,
        THREE_PEERS_CONFIRM,
        RECOVERING_PEERS_CONFIRM,
        NEWER_PEERS_ANSWER,
        LEASE_TIME_PASSES,
        POLICY_LISTS,
        POLICY_OMITS,
        POLICY_MOVES,
        POLICY_DECLARES_STOPPED,
        POLICY_REPLACES_PEERS
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # Event                   | RECOVERING | UNREGISTERED | EXPIRED      | HELD
            GRANT                     | HELD       | UNREGISTERED | HELD         | HELD
            GRANT_OF_A_NEWER_REVISION | RECOVERING | UNREGISTERED | EXPIRED      | HELD
            ONE_PEER_CONFIRMS         | RECOVERING | UNREGISTERED | EXPIRED      | HELD
            ONE_LEASE_HOLDER_CONFIRMS | EXPIRED    | UNREGISTERED | EXPIRED      | HELD
            TWO_PEERS_CONFIRM         | RECOVERING | UNREGISTERED | HELD         | HELD
            THREE_PEERS_CONFIRM       | HELD       | UNREGISTERED | HELD         | HELD
            RECOVERING_PEERS_CONFIRM  | RECOVERING | UNREGISTERED | EXPIRED      | HELD
            NEWER_PEERS_ANSWER        | RECOVERING | UNREGISTERED | EXPIRED      | HELD
            LEASE_TIME_PASSES         | RECOVERING | UNREGISTERED | EXPIRED      | EXPIRED
            POLICY_LISTS              | RECOVERING | EXPIRED      | EXPIRED      | HELD
            POLICY_OMITS              | RECOVERING | UNREGISTERED | UNREGISTERED | UNREGISTERED
            POLICY_MOVES              | RECOVERING | UNREGISTERED | UNREGISTERED | UNREGISTERED
            POLICY_DECLARES_STOPPED   | RECOVERING | UNREGISTERED | UNREGISTERED | UNREGISTERED
            POLICY_REPLACES_PEERS     | RECOVERING | EXPIRED      | EXPIRED      | EXPIRED
            """)
    void eventLeadsFromEachStateToTheExpectedOne(
            Event event, State fromRecovering, State fromUnregistered, State fromExpired, State fromHeld) {
        assertThat(Stream.of(State.values())
                        .map(state -> new ApprovalLeaseTest().enterState(state).applyEvents(event)))
                .containsExactly(fromRecovering, fromUnregistered, fromExpired, fromHeld);
    }

    @Test
    void grantCountsOnceItsRevisionIsAppliedAndFromItsRequest() {
        applyEvents(Event.POLICY_LISTS, Event.GRANT_OF_A_NEWER_REVISION);
        nowNanos += LeaseTiming.LEASE_NANOS - 1;
        assertThat(applyEvents(Event.POLICY_LISTS)).isEqualTo(State.HELD);
        assertThat(lease.getState(nowNanos + 1)).isEqualTo(State.EXPIRED);
    }

    @Test
    void grantOutlastsAChangeOfPeers() {
        assertThat(applyEvents(Event.POLICY_LISTS, Event.GRANT, Event.POLICY_REPLACES_PEERS))
                .isEqualTo(State.HELD);
    }

    @Test
    void gatewayThatIsDeclaredStoppedHasNoLeaseUntilItIsRegisteredAgain() {
        assertThat(applyEvents(Event.POLICY_DECLARES_STOPPED, Event.GRANT)).isEqualTo(State.UNREGISTERED);
        assertThat(applyEvents(Event.POLICY_LISTS)).isEqualTo(State.HELD);
    }

    private ApprovalLeaseTest enterState(State state) {
        State entered = switch (state) {
            case RECOVERING -> applyEvents(Event.POLICY_LISTS);
            case UNREGISTERED -> applyEvents(Event.POLICY_OMITS, Event.GRANT, Event.LEASE_TIME_PASSES);
            case EXPIRED -> applyEvents(Event.POLICY_LISTS, Event.GRANT, Event.LEASE_TIME_PASSES);
            case HELD -> applyEvents(Event.POLICY_LISTS, Event.THREE_PEERS_CONFIRM);
        };
        assertThat(entered).isEqualTo(state);
        return this;
    }

    private State applyEvents(Event... events) {
        for (Event event : events) {
            PeerMessage.Builder message =
                    PeerMessage.newBuilder().setCaughtUp(true).setAppliedRevision(revision);
            switch (event) {
                case GRANT -> grantLease(revision);
                case GRANT_OF_A_NEWER_REVISION -> grantLease(revision + 1);
                case ONE_PEER_CONFIRMS -> receiveMessages(message, "b");
                case ONE_LEASE_HOLDER_CONFIRMS -> receiveMessages(message.setHasLease(true), "b");
                case TWO_PEERS_CONFIRM -> receiveMessages(message, "b", "c");
                case THREE_PEERS_CONFIRM -> receiveMessages(message, "b", "c", "d");
                case RECOVERING_PEERS_CONFIRM -> receiveMessages(message.setCaughtUp(false), "b", "c", "d", "e");
                case NEWER_PEERS_ANSWER ->
                    receiveMessages(message.setHasLease(true).setAppliedRevision(revision + 1), "b", "c", "d", "e");
                case LEASE_TIME_PASSES -> nowNanos += LeaseTiming.LEASE_NANOS;
                case POLICY_LISTS -> applyPolicy(createMember("a"), "b", "c", "d", "e");
                case POLICY_OMITS -> applyPolicy(createMember("f"), "b", "c", "d", "e");
                case POLICY_MOVES ->
                    applyPolicy(
                            createMember("a").toBuilder()
                                    .setLinkAddress("other:1")
                                    .build(),
                            "b",
                            "c",
                            "d",
                            "e");
                case POLICY_DECLARES_STOPPED ->
                    applyPolicy(
                            createMember("a").toBuilder()
                                    .setDeclaredStopped(true)
                                    .build(),
                            "b",
                            "c",
                            "d",
                            "e");
                case POLICY_REPLACES_PEERS -> applyPolicy(createMember("a"), "b", "f", "g", "h");
            }
        }
        return lease.getState(nowNanos);
    }

    private void grantLease(long grantedRevision) {
        lease.onGrant(LeaseGrant.newBuilder()
                .setRevision(grantedRevision)
                .setRenewalNanos(nowNanos)
                .build());
    }

    private void receiveMessages(PeerMessage.Builder message, String... peerIds) {
        for (String id : peerIds) {
            Peer peer = peers.computeIfAbsent(id, Peer::new);
            peer.latest = message.build();
            peer.latestEchoNanos = nowNanos;
            lease.onPeerMessage(peer, nowNanos);
        }
    }

    private void applyPolicy(GatewayMember first, String... otherIds) {
        Policy.Builder policy = Policy.newBuilder().setRevision(++revision).addGateways(first);
        Stream.of(otherIds).forEach(id -> policy.addGateways(createMember(id)));
        lease.onPolicy(policy.build(), nowNanos);
    }

    private static GatewayMember createMember(String id) {
        return GatewayMember.newBuilder().setId(id).setLinkAddress(id + ":1").build();
    }
}
