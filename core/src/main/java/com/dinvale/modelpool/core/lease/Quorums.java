package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.proto.GatewayMember;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The sizes of the two kinds of gateway quorum. Every majority intersects every blocking set. */
final class Quorums {
    private Quorums() {}

    static int getMajoritySize(int gatewayCount) {
        return gatewayCount / 2 + 1;
    }

    static int getBlockingSize(int gatewayCount) {
        return (gatewayCount + 1) / 2;
    }

    /**
     * Returns how many voters may be absent when restarted gateways resume from their disks. The others then include two
     * members of every blocking set, so that one old disk cannot hide a revision. If that is impossible, none may be absent.
     */
    static int getMaxAbsentCount(int gatewayCount) {
        return Math.max(0, getBlockingSize(gatewayCount) - 2);
    }

    /**
     * Returns whether the voters whose records pass {@code filter} can keep every other one of {@code members} from a lease.
     * One that has left its registered directory may return to it and resume, so another must reveal that it is behind.
     */
    static boolean hasBlockingSet(
            List<GatewayMember> members, Map<String, GatewayRecord> records, Predicate<GatewayRecord> filter) {
        List<GatewayMember> voters = GatewayMembers.listVoters(members);
        int passingCount = 0;
        int sameStorageCount = 0;
        // No gateway resumes while more than getMaxAbsentCount of these are absent (ApprovalLease.tryResume).
        int requiredCount = 0;
        for (GatewayMember voter : voters) {
            GatewayRecord record = GatewayRecord.findRecord(records, voter);
            if (record != null && filter.test(record)) {
                passingCount++;
                if (voter.getStorageId() == 0 || voter.getStorageId() == record.latest.getStorageId()) {
                    sameStorageCount++;
                    requiredCount += voter.getDeclaredStopped() ? 0 : 1;
                }
            }
        }
        return (requiredCount > getMaxAbsentCount(voters.size()) ? passingCount : sameStorageCount)
                >= Math.max(1, getBlockingSize(voters.size()));
    }
}
