package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.PeerMessage;
import com.dinvale.modelpool.api.proto.PolicyVersion;

/** What a gateway knows about another one. */
final class Peer {
    final String id;

    /** The last accepted message, without its policy or directory. */
    PeerMessage latest = PeerMessage.getDefaultInstance();

    long lastHeardNanos;

    /** The latest value of this gateway's clock that the peer has echoed. */
    long echoNanos;

    /** At this time or later, the peer was caught up and knew no newer revision than this gateway. */
    long confirmedNanos;

    /** The value of this gateway's clock that {@link #latest} echoes; 0 if none. */
    long latestEchoNanos;

    /** The peer's last message, in whatever order, said that it needs no heartbeats from this gateway. */
    boolean quiet;

    /** The last message to the peer said the same of this gateway. */
    boolean toldQuiet;

    Peer(String id) {
        this.id = id;
    }

    /**
     * Records {@code message} unless it is out of order. Incarnations are random, so a new one proves that it is the
     * later one by echoing a later clock value.
     */
    boolean acceptMessage(PeerMessage message, long messageEchoNanos, long nowNanos) {
        boolean inOrder = message.getIncarnation() == latest.getIncarnation()
                ? message.getSequence() > latest.getSequence()
                : echoNanos == 0 || messageEchoNanos > echoNanos;
        if (inOrder) {
            latest = message.hasPolicyUpdate() || message.hasDirectory()
                    ? message.toBuilder().clearPolicyUpdate().clearDirectory().build()
                    : message;
            lastHeardNanos = nowNanos;
            latestEchoNanos = messageEchoNanos;
            echoNanos = Math.max(echoNanos, messageEchoNanos);
        }
        return inOrder;
    }

    /** Whether neither gateway needs the other's heartbeats, and both know that. */
    boolean isIdle() {
        return quiet && toldQuiet;
    }

    /** Returns the version that the sender of {@code message} has applied, without its cluster id. */
    static PolicyVersion getVersion(PeerMessage message) {
        PolicyVersion.Builder version = PolicyVersion.newBuilder().setRevision(message.getAppliedRevision());
        if (message.hasSegmentId()) {
            version.setSegmentId(message.getSegmentId());
        }
        return version.build();
    }
}
