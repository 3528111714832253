package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseGrant;
import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.Policy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's permission to serve under the policy that it has applied. The leader renews it, or a majority of the
 * registered gateways do. It runs from a time at which this gateway had not yet heard the answer.
 *
 * <p>Any other event leaves the state as it is.
 *
 * <pre>
 * State         Event                                                        Next state
 * RECOVERING    a peer with a lease confirms, and that makes no majority     EXPIRED, or UNREGISTERED if not listed
 * RECOVERING    a grant; a majority confirms                                 HELD, or UNREGISTERED if not listed
 * UNREGISTERED  a policy lists this gateway                                  HELD, or EXPIRED without a current renewal
 * EXPIRED       a grant; a majority confirms                                 HELD
 * EXPIRED, HELD a policy omits it, moves it or declares it stopped           UNREGISTERED
 * HELD          LEASE_NANOS pass after the last renewal                      EXPIRED
 * HELD          a policy's new members lack a majority, and no grant holds   EXPIRED
 * </pre>
 *
 * <p>A grant counts once its revision is applied. A confirmation counts if the peer is not RECOVERING and knows no newer
 * revision; this gateway counts toward a majority unless it is RECOVERING itself.
 */
final class ApprovalLease {
    enum State {
        /** The process may have forgotten a fenced revision, so it neither serves nor confirms the leases of others. */
        RECOVERING,
        /** The applied policy does not list this gateway at its address, so no fence would wait for it. */
        UNREGISTERED,
        EXPIRED,
        /** The only state in which the gateway serves. */
        HELD
    }

    private final GatewayMember self;
    private final Map<String, Peer> peers;
    private List<GatewayMember> members = List.of();
    private long revision;
    private boolean registered;
    private boolean caughtUp;
    private boolean confirmedByLeader;
    private @Nullable LeaseGrant pendingGrant;
    private long leaderExpiryNanos;
    private long majorityExpiryNanos;

    ApprovalLease(GatewayMember self, Map<String, Peer> peers) {
        this.self = self;
        this.peers = peers;
    }

    /** Time alone ends a lease, so the state is derived when it is read: a timer could be late. */
    State getState(long nowNanos) {
        if (!caughtUp) {
            return State.RECOVERING;
        }
        if (!registered) {
            return State.UNREGISTERED;
        }
        return nowNanos < getExpiryNanos() ? State.HELD : State.EXPIRED;
    }

    boolean isValid(long nowNanos) {
        return getState(nowNanos) == State.HELD;
    }

    long getExpiryNanos() {
        return registered ? Math.max(leaderExpiryNanos, majorityExpiryNanos) : 0;
    }

    /** Whether this incarnation knows every fenced revision that an earlier one helped to fence. */
    boolean isCaughtUp() {
        return caughtUp;
    }

    /** Whether this incarnation knows every revision that an earlier one applied. */
    boolean isConfirmedByLeader() {
        return confirmedByLeader;
    }

    void onPolicy(Policy policy, long nowNanos) {
        revision = policy.getRevision();
        members = policy.getGatewaysList();
        // Fences do not wait for a gateway that is declared stopped, so it must be registered again before it serves.
        registered = members.stream()
                .anyMatch(member -> member.getId().equals(self.getId())
                        && !member.getDeclaredStopped()
                        && member.getLinkAddress().equals(self.getLinkAddress()));
        if (pendingGrant != null) {
            onGrant(pendingGrant);
        }
        renewByMajority(nowNanos);
    }

    void onGrant(LeaseGrant grant) {
        if (grant.getRevision() > revision) {
            pendingGrant = grant;
            return;
        }
        pendingGrant = null;
        caughtUp = true;
        confirmedByLeader = true;
        leaderExpiryNanos = Math.max(leaderExpiryNanos, grant.getRenewalNanos() + LeaseTiming.LEASE_NANOS);
    }

    /** Takes the latest message of {@code peer}, which was sent after {@code echoNanos}, as a confirmation. */
    void onPeerMessage(Peer peer, long echoNanos, long nowNanos) {
        PeerMessage message = peer.latest;
        if (echoNanos == 0 || !message.getCaughtUp() || message.getAppliedRevision() > revision) {
            return;
        }
        peer.confirmedNanos = Math.max(peer.confirmedNanos, echoNanos);
        // A lease holder knows every fenced revision, and no fence counts an incarnation that has exited.
        caughtUp |= message.getHasLease();
        if (!isValid(nowNanos)) {
            renewByMajority(nowNanos);
        }
    }

    /**
     * Derives the majority's lease from the confirmations of the current members. An earlier result is not kept: the
     * fence of a later revision does not wait for a lease from an earlier set of gateways.
     */
    void renewByMajority(long nowNanos) {
        if (members.isEmpty()) {
            majorityExpiryNanos = 0;
            return;
        }
        long[] confirmedNanos = new long[members.size()];
        for (int index = 0; index < confirmedNanos.length; index++) {
            String id = members.get(index).getId();
            Peer peer = peers.get(id);
            if (id.equals(self.getId())) {
                confirmedNanos[index] = caughtUp ? nowNanos : 0;
            } else if (peer != null) {
                confirmedNanos[index] = peer.confirmedNanos;
            }
        }
        Arrays.sort(confirmedNanos);
        long startNanos = confirmedNanos[confirmedNanos.length - Quorums.getMajoritySize(confirmedNanos.length)];
        caughtUp |= startNanos != 0;
        majorityExpiryNanos = startNanos + LeaseTiming.LEASE_NANOS;
    }
}
