package com.dinvale.modelpool.core.lease;

/**
 * The thresholds of coordination. Unlike {@link LeaseTiming}, they affect only how soon something happens, never whether a
 * revoked digest is served.
 *
 * @param heartbeatNanos the period of a gateway's messages to each peer that needs them, which renew the majority's lease
 * @param heartbeatsPerRenewal a gateway asks the leader for a lease at every this many heartbeats; each costs a quorum read
 * @param silenceNanos a gateway that is silent for this long is out of contact; it spans three renewals
 * @param isolationNanos a gateway that hears nobody for this long is impaired; it exceeds the interval of renewals
 * @param recoveryNanos after an isolation, the links to the workers may wait this long for TCP to retransmit
 * @param relayIntervalNanos spaces the requests for a peer's policy or directory, which can be megabytes
 * @param probeIntervalNanos the leader repeats an unanswered probe of a fence, and reviews the gateways, this often
 * @param suspensionNanos a silent gateway's quota share passes to the others after this time
 * @param demotionNanos a silent gateway that no other has replaced loses its vote after this time
 * @param removalNanos a silent gateway is removed after this time, which outlasts a restart
 * @param retentionNanos a gateway that has drained, or is not registered, is forgotten after this silence
 * @param resumeNanos a restarted gateway looks for the leader this long before it relies on its disk
 * @param leaveNanos a gateway that exits waits this long for its removal; it spans two fences that wait for a lease
 * @param maxGatewayCount during a fault, the heartbeats between gateways grow with the square of this
 */
record LeaseThresholds(
        long heartbeatNanos,
        int heartbeatsPerRenewal,
        long silenceNanos,
        long isolationNanos,
        long recoveryNanos,
        long relayIntervalNanos,
        long probeIntervalNanos,
        long suspensionNanos,
        long demotionNanos,
        long removalNanos,
        long retentionNanos,
        long resumeNanos,
        long leaveNanos,
        int maxGatewayCount) {
    private static final long MILLISECOND = 1_000_000;

    static final LeaseThresholds THRESHOLDS = new LeaseThresholds(
            /* heartbeatNanos= */ 100 * MILLISECOND,
            /* heartbeatsPerRenewal= */ 3,
            /* silenceNanos= */ 1000 * MILLISECOND,
            /* isolationNanos= */ 500 * MILLISECOND,
            /* recoveryNanos= */ 1000 * MILLISECOND,
            /* relayIntervalNanos= */ 250 * MILLISECOND,
            /* probeIntervalNanos= */ 50 * MILLISECOND,
            /* suspensionNanos= */ 1500 * MILLISECOND,
            /* demotionNanos= */ 10_000 * MILLISECOND,
            /* removalNanos= */ 30_000 * MILLISECOND,
            /* retentionNanos= */ 10_000 * MILLISECOND,
            /* resumeNanos= */ 2000 * MILLISECOND,
            /* leaveNanos= */ 10_000 * MILLISECOND,
            /* maxGatewayCount= */ 256);
}
