package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.proto.ControllerMember;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.GroupOrigin;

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
     * Returns whether the controller {@code self}, which holds {@code own}, may count a controller that holds {@code
     * other}, and follow it to a later epoch.
     *
     * @param otherRunning whether that controller runs its Raft server
     */
    public static boolean isSameCluster(
            ControllerMember self, GroupOrigin own, GroupOrigin other, boolean otherRunning) {
        if (getLogId(own.getState()).equals(getLogId(other.getState()))) {
            return true;
        }
        // A restore without a log is of this cluster if it ran on this cluster's machines.
        boolean sharesMember = other.getGroup().getMembersList().stream()
                .anyMatch(member ->
                        member.equals(self) || own.getGroup().getMembersList().contains(member));
        boolean superseded =
                !otherRunning && other.getGroup().getEpoch() < own.getGroup().getEpoch();
        return getClusterId(own).equals(getClusterId(other)) && (sharesMember || superseded);
    }

    /** Describes, for the operator, the cluster of {@code other} as seen from {@code own}. */
    public static String describeCluster(GroupOrigin own, GroupOrigin other) {
        return "another cluster ("
                + (getClusterId(own).equals(getClusterId(other))
                        ? "one was restored from a backup of the other"
                        : getClusterId(other) + ", not " + getClusterId(own))
                + ")";
    }

    private static String getClusterId(GroupOrigin origin) {
        return origin.getState().getPolicy().getClusterId();
    }
}
