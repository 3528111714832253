package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;
import com.dinvale.modelpool.api.proto.LineageSegment;
import com.dinvale.modelpool.api.proto.RaftGroupSpec;
import java.util.List;

/**
 * Decides whether two groups belong to one cluster. An epoch number cannot tell, and neither can the cluster id: a copy
 * that was restored from a backup shares it, and a forced restore may change it.
 */
public final class OriginRule {
    private OriginRule() {}

    /** Returns what the epochs that continue one log have in common. */
    public static String getLogId(ControllerState state) {
        return state.getLogId().isEmpty() ? state.getPolicy().getClusterId() : state.getLogId();
    }

    /**
     * Returns the id under which the cluster registers in its store. A copy that is restored from a backup has another. An
     * earlier release gave such a copy no log id, so only its group tells it from the original.
     */
    public static String getRegistrationId(ControllerState state, RaftGroupSpec group) {
        if (!state.getRegistrationId().isEmpty()) {
            return state.getRegistrationId();
        }
        return state.getLogId().isEmpty() && group.getEpoch() > 0 ? group.getGroupId() : getLogId(state);
    }

    /**
     * Returns whether the controller {@code self}, which holds {@code own}, may count a controller that holds {@code
     * other}, and follow it to a later epoch.
     *
     * @param otherRunning whether that controller runs its Raft server
     */
    public static boolean isSameCluster(
            ControllerMember self, GroupOrigin own, GroupOrigin other, boolean otherRunning) {
        long epochDifference = own.getGroup().getEpoch() - other.getGroup().getEpoch();
        if ((epochDifference >= 0 && !continuesRestore(own, other))
                || (epochDifference <= 0 && !continuesRestore(other, own))) {
            return false;
        }
        if (getLogId(own.getState()).equals(getLogId(other.getState()))) {
            return true;
        }
        // A restore without a log is of this cluster if it ran on this cluster's machines.
        boolean sharesMember = other.getGroup().getMembersList().stream()
                .anyMatch(member ->
                        member.equals(self) || own.getGroup().getMembersList().contains(member));
        boolean superseded = !otherRunning && epochDifference > 0;
        return getClusterId(own).equals(getClusterId(other)) && (sharesMember || superseded);
    }

    /**
     * Returns whether {@code later} continues the last forced restore in the history of {@code earlier}. If not, two
     * restores have not seen each other, and the higher epoch may be that of one that failed.
     */
    private static boolean continuesRestore(GroupOrigin later, GroupOrigin earlier) {
        List<LineageSegment> lineage = later.getState().getPolicy().getLineageList();
        // The lineage keeps only its latest segments.
        long firstKnownRevision = lineage.isEmpty() || isForcedByOperator(lineage.getFirst())
                ? 0
                : lineage.getFirst().getFirstRevision();
        return later.getReplacedGroupIdsList().contains(earlier.getGroup().getGroupId())
                || earlier.getState().getPolicy().getLineageList().reversed().stream()
                        .filter(OriginRule::isForcedByOperator)
                        .limit(1)
                        .allMatch(restore ->
                                lineage.contains(restore) || restore.getFirstRevision() < firstKnownRevision);
    }

    /** The promises order the witnessed epochs, so a later one always supersedes an earlier one. */
    private static boolean isForcedByOperator(LineageSegment segment) {
        return segment.getForced() && !segment.getWitnessed();
    }

    /** Describes, for the operator, the cluster of {@code other} as seen from {@code own}. */
    public static String describeCluster(GroupOrigin own, GroupOrigin other) {
        return "another cluster ("
                + (getClusterId(own).equals(getClusterId(other))
                        ? "a forced restore has separated the two"
                        : getClusterId(other) + ", not " + getClusterId(own))
                + ")";
    }

    private static String getClusterId(GroupOrigin origin) {
        return origin.getState().getPolicy().getClusterId();
    }
}
