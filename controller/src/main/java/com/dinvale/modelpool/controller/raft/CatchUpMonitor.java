package com.dinvale.modelpool.controller.raft;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.RAFT;

import com.dinvale.modelpool.api.proto.PeerRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows a member's progress toward the barrier that was committed before it started. */
final class CatchUpMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUpMonitor.class);

    private final RaftMember member;
    private final long barrierIndex;
    private long appliedIndex;
    private long progressNanos = System.nanoTime();

    /** {@code barrierIndex} is -1 for a member that has started without a barrier. */
    CatchUpMonitor(RaftMember member, long barrierIndex) {
        this.member = member;
        this.barrierIndex = barrierIndex;
    }

    /** Thread-safe. */
    boolean isCaughtUp() {
        return member.isCaughtUp() && member.getAppliedIndex() >= barrierIndex;
    }

    /** A Ratis leader never lowers its record of what a follower holds, and may then never fill a shorter log. */
    void checkProgress(PeerNetwork network) {
        if (member.getAppliedIndex() >= barrierIndex
                || member.getAppliedIndex() != appliedIndex
                || !member.isReceivingHeartbeats()) {
            appliedIndex = member.getAppliedIndex();
            progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > RAFT.catchUpTimeout().toNanos()
                && !member.getLeaderId().isEmpty()) {
            LOG.warn("no entries arrive after index {}; asking {} to step down", appliedIndex, member.getLeaderId());
            // Leaves time for the election.
            progressNanos = System.nanoTime() + 3 * RAFT.catchUpTimeout().toNanos();
            network.callMember(member.getLeaderId(), PeerRequest.Kind.STEP_DOWN, member.getGroup());
        }
    }
}
