package com.dinvale.modelpool.core.recovery;

import com.dinvale.modelpool.api.proto.MemberStatus;
import java.util.List;
import java.util.Map;

/**
 * What a controller knew when a failed write stopped its Raft server. The process has kept running, so it can itself check
 * that its disk is current, and resume under the conditions of {@link StopReports}.
 *
 * @param stopped its own status after the stop
 * @param flushedIndex the last log index that it may have acknowledged
 * @param others the answers to a poll before the stop
 */
public record FailureStop(MemberStatus stopped, long flushedIndex, Map<String, MemberStatus> others) {

    /**
     * Returns the witnesses, if they have kept running and the log of {@code self} is complete; otherwise none. A log entry of
     * the last term shows that its election has ended, so that the vote does not matter.
     */
    public List<String> findWitnesses(MemberStatus self, Map<String, MemberStatus> statuses) {
        if (self.getPhase() != MemberStatus.Phase.WAITING
                || !RecoveryRule.holdsGroup(self, stopped.getGroup())
                || self.getLastTerm() != stopped.getCurrentTerm()
                || self.getLastIndex() < flushedIndex) {
            return List.of();
        }
        List<String> witnessIds = StopReports.selectWitnesses(self.getId(), self.getGroup(), others);
        return StopReports.findWitnesses(
                self,
                statuses,
                status -> witnessIds.contains(status.getId())
                        && others.values().stream()
                                .anyMatch(other -> other.getIncarnation() == status.getIncarnation()));
    }
}
