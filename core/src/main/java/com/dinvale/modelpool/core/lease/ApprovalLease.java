package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.PolicyLineage;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.LeaseGrant;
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
 * RECOVERING    it resumes from its disk (see tryResume)                     HELD or EXPIRED
 * UNREGISTERED  a policy lists this gateway                                  HELD, or EXPIRED without a current renewal
 * EXPIRED       a grant; a majority confirms                                 HELD
 * EXPIRED, HELD a policy omits it, moves it or declares it stopped           UNREGISTERED
 * HELD          LEASE_NANOS pass after the last renewal                      EXPIRED
 * HELD          a worker's clock shows that they have passed                 EXPIRED
 * HELD          a leader reports lost changes; then only a grant renews it   EXPIRED
 * HELD          a policy's new members lack a majority, and no grant holds   EXPIRED
 * </pre>
 *
 * <p>A grant counts once its revision is applied. A confirmation counts if the peer is not RECOVERING, once the applied
 * policy includes the peer's; this gateway counts toward a majority unless it is RECOVERING itself.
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
    private Policy policy = Policy.getDefaultInstance();
    private List<GatewayMember> voters = List.of();
    private boolean registered;
    private boolean caughtUp;
    private boolean suspended;
    private boolean confirmedByLeader;
    private @Nullable LeaseGrant pendingGrant;
    private long leaderExpiryNanos;
    private long majorityExpiryNanos;
    private long endedNanos;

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
        return (!suspended && nowNanos < getExpiryNanos() && getStartNanos() > endedNanos) ? State.HELD : State.EXPIRED;
    }

    /** Discards the renewals that were requested until {@code nowNanos}. The only voter renews its lease at once. */
    void endLease(long nowNanos) {
        endedNanos = nowNanos;
        renewByMajority(nowNanos + 1);
    }

    /** No majority renews the lease meanwhile, because its members may all lack the same change. */
    void suspendUntilGrant() {
        suspended = true;
        pendingGrant = null;
    }

    /** Returns the time of the last {@link #endLease}, or 0. */
    long getEndedNanos() {
        return endedNanos;
    }

    boolean isValid(long nowNanos) {
        return getState(nowNanos) == State.HELD;
    }

    /** Returns the time at which the latest renewal was requested. */
    long getStartNanos() {
        return getExpiryNanos() - LeaseTiming.LEASE_NANOS;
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

    boolean isGrantValid(long nowNanos) {
        return nowNanos < leaderExpiryNanos;
    }

    void onPolicy(Policy applied, long nowNanos) {
        policy = applied;
        voters = GatewayMembers.listVoters(policy.getGatewaysList());
        // Fences do not wait for a gateway that is declared stopped, so it must be registered again before it serves.
        registered = policy.getGatewaysList().stream()
                .anyMatch(member -> GatewayMembers.isRegistrationOf(member, self) && !member.getDeclaredStopped());
        if (pendingGrant != null) {
            onGrant(pendingGrant);
        }
        // During rapid changes, every message of a peer can be ahead of this gateway when it arrives.
        peers.values().forEach(this::recordConfirmation);
        renewByMajority(nowNanos);
    }

    void onGrant(LeaseGrant grant) {
        if (grant.getRevision() > policy.getRevision()) {
            pendingGrant = grant;
            return;
        }
        pendingGrant = null;
        suspended = false;
        caughtUp = true;
        confirmedByLeader = true;
        leaderExpiryNanos = Math.max(leaderExpiryNanos, grant.getRenewalNanos() + LeaseTiming.LEASE_NANOS);
    }

    /** Takes the latest message of {@code peer} as a confirmation. */
    void onPeerMessage(Peer peer, long nowNanos) {
        recordConfirmation(peer);
        if (!isValid(nowNanos)) {
            renewByMajority(nowNanos);
        }
    }

    private void recordConfirmation(Peer peer) {
        if (peer.latest.getCaughtUp() && hasNothingNewer(peer)) {
            peer.confirmedNanos = Math.max(peer.confirmedNanos, peer.latestEchoNanos);
            // A lease holder knows every fenced revision, and no fence counts an incarnation that has exited.
            caughtUp |= peer.latest.getHasLease();
        }
    }

    /** Whether {@code peer} has answered this incarnation with a policy that the applied one includes. */
    private boolean hasNothingNewer(Peer peer) {
        return peer.latestEchoNanos != 0 && PolicyLineage.includesVersion(policy, Peer.getVersion(peer.latest));
    }

    /**
     * Ends the recovery of a gateway whose disk is resumable. All voters but {@link Quorums#getMaxAbsentCount} must have
     * answered with their own state. One must be caught up: gateways that have all restarted may all have been removed by force.
     */
    void tryResume() {
        if (caughtUp || !registered) {
            return;
        }
        int currentCount = 0;
        int absentCount = 0;
        boolean hasCaughtUpPeer = false;
        for (GatewayMember voter : voters) {
            Peer peer = peers.get(voter.getId());
            if (voter.getId().equals(self.getId())) {
                if (voter.getStorageId() != self.getStorageId()) {
                    return;
                }
                currentCount++;
            } else if (!voter.getDeclaredStopped()) {
                if (peer == null || !hasNothingNewer(peer) || !hasOwnState(peer, voter)) {
                    absentCount++;
                } else {
                    hasCaughtUpPeer |= peer.latest.getCaughtUp();
                    currentCount++;
                }
            }
        }
        caughtUp = hasCaughtUpPeer
                && absentCount <= Quorums.getMaxAbsentCount(voters.size())
                && currentCount >= Quorums.getMajoritySize(voters.size());
    }

    private static boolean hasOwnState(Peer peer, GatewayMember voter) {
        return peer.latest.getCaughtUp()
                || (peer.latest.getResumed() && peer.latest.getStorageId() == voter.getStorageId());
    }

    /**
     * Derives the majority's lease from the confirmations of the current members. An earlier result is not kept: the
     * fence of a later revision does not wait for a lease from an earlier set of gateways.
     */
    void renewByMajority(long nowNanos) {
        if (voters.isEmpty()) {
            majorityExpiryNanos = 0;
            return;
        }
        long[] confirmedNanos = new long[voters.size()];
        for (int index = 0; index < confirmedNanos.length; index++) {
            Peer peer = peers.get(voters.get(index).getId());
            if (GatewayMembers.isSameGateway(voters.get(index), self)) {
                confirmedNanos[index] = caughtUp ? nowNanos : 0;
            } else if (peer != null && (caughtUp || !voters.get(index).getDeclaredStopped())) {
                confirmedNanos[index] = peer.confirmedNanos;
            }
        }
        Arrays.sort(confirmedNanos);
        long startNanos = confirmedNanos[confirmedNanos.length - Quorums.getMajoritySize(confirmedNanos.length)];
        caughtUp |= startNanos != 0;
        majorityExpiryNanos = startNanos + LeaseTiming.LEASE_NANOS;
    }
}
