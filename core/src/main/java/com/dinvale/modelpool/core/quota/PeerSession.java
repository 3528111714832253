package com.dinvale.modelpool.core.quota;

import static com.dinvale.modelpool.core.quota.QuotaThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.QuotaEntry;
import java.util.ArrayList;
import java.util.List;

/** A period of two-way contact with one incarnation of another gateway. Loans in both directions end with it. */
final class PeerSession {
    final String gatewayId;
    final long sessionId;
    final List<QuotaEntry> outbox = new ArrayList<>();
    long lastMessageNanos;

    /** The peer's clock in the message that arrived at {@link #lastMessageNanos}. */
    long peerClockNanos;

    long peerSessionId;

    /** Until this time, shares that the peer has lent to this gateway may be used. */
    long loanExpiryNanos;

    /** The fraction of a quota that a loan from the peer is worth now. */
    double share;

    boolean canAggregate;
    boolean hub;
    boolean reachesAll;

    /** Smoothed, and including the time that messages wait for either gateway's event loop. */
    long roundTripNanos;

    /** The peer has restarted or the session has timed out; no more messages pass. */
    boolean detached;

    private long lastSampleNanos = -1;
    private long lastStallNanos;
    private long unreliableUntilNanos;

    PeerSession(String gatewayId, long sessionId) {
        this.gatewayId = gatewayId;
        this.sessionId = sessionId;
    }

    void recordRoundTrip(long sampleNanos, long nowNanos) {
        // One stall delays several messages, and says little about the next seconds.
        if (lastSampleNanos >= 0
                && sampleNanos - lastSampleNanos > THRESHOLDS.waitTimeoutNanos()
                && nowNanos - lastStallNanos > THRESHOLDS.contactNanos()) {
            boolean repeated = lastStallNanos != 0 && nowNanos - lastStallNanos < THRESHOLDS.demandWindowNanos();
            unreliableUntilNanos = repeated ? nowNanos + THRESHOLDS.demandWindowNanos() : 0;
            lastStallNanos = nowNanos;
        }
        lastSampleNanos = Math.max(0, sampleNanos);
        // A message that waited out a pause says little about the next one.
        long limitNanos = 2 * roundTripNanos + 2 * THRESHOLDS.electionNanos();
        roundTripNanos += (Math.clamp(sampleNanos, 0, limitNanos) - roundTripNanos) / 8;
    }

    /** Whether either gateway keeps stalling for longer than a request can wait for a token. */
    boolean isUnreliable(long nowNanos) {
        return nowNanos < unreliableUntilNanos;
    }

    /** Whether the peer has missed no heartbeat. */
    boolean isCurrent(long nowNanos) {
        return nowNanos - lastMessageNanos < 2 * THRESHOLDS.tickNanos();
    }

    boolean isInContact(long nowNanos) {
        return !detached && nowNanos - lastMessageNanos < THRESHOLDS.contactNanos();
    }
}
