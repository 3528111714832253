package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.LineageSegment;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;

/**
 * The identity of a policy's history. A revision number alone is none: controllers with old disks, and a copy of a
 * cluster, give the same numbers to other policies.
 */
public final class PolicyLineage {
    /** A version that is older than all of these segments cannot be checked, and counts as included. */
    static final int MAX_SEGMENTS = 128;

    /** The id of a segment whose revisions were never used. */
    private static final long SKIPPED_SEGMENT_ID = -1;

    private PolicyLineage() {}

    public static PolicyVersion getVersion(Policy policy) {
        PolicyVersion.Builder version = PolicyVersion.newBuilder()
                .setClusterId(policy.getClusterId())
                .setRevision(policy.getRevision())
                .setRevokedIdCount(policy.getRevokedDigestIdsCount());
        if (policy.getLineageCount() > 0) {
            version.setSegmentId(policy.getLineageList().getLast().getId());
        }
        return version.build();
    }

    /** Puts the revision of {@code policy} into the segment {@code segmentId}, which begins there unless it is the last one. */
    public static Policy.Builder extendLineage(Policy.Builder policy, long segmentId, boolean forced) {
        if (!forced
                && policy.getLineageCount() > 0
                && policy.getLineageList().getLast().getId() == segmentId) {
            return policy;
        }
        if (policy.getLineageCount() == MAX_SEGMENTS) {
            policy.removeLineage(0);
        }
        return policy.addLineage(LineageSegment.newBuilder()
                .setFirstRevision(policy.getRevision())
                .setId(segmentId)
                .setForced(forced));
    }

    /** Raises {@code policy} to {@code revision}, without including the revisions in between. */
    public static Policy.Builder skipToRevision(Policy.Builder policy, long revision) {
        return extendLineage(policy.setRevision(policy.getRevision() + 1), SKIPPED_SEGMENT_ID, false)
                .setRevision(revision);
    }

    /** Returns whether the leader that created {@code version} also created a part of the history of {@code policy}. */
    public static boolean hasSegmentOf(Policy policy, PolicyVersion version) {
        return version.hasSegmentId()
                && policy.getLineageList().stream().anyMatch(segment -> segment.getId() == version.getSegmentId());
    }

    /**
     * Returns whether {@code version}, of the same cluster, is {@code policy}, is one of its predecessors, or was superseded
     * by a forced restore among them.
     */
    public static boolean includesVersion(Policy policy, PolicyVersion version) {
        if (version.getRevision() > policy.getRevision()) {
            return false;
        }
        if (!version.hasSegmentId()) {
            return true;
        }
        for (LineageSegment segment : policy.getLineageList().reversed()) {
            if (segment.getFirstRevision() <= version.getRevision()) {
                return segment.getId() == version.getSegmentId();
            }
            if (segment.getForced()) {
                return true;
            }
        }
        return policy.getLineageCount() == MAX_SEGMENTS;
    }

    /** Returns the version that {@code policy} had at the earlier {@code revision}. */
    public static PolicyVersion getVersionAt(Policy policy, long revision) {
        return getVersion(Policy.newBuilder()
                .setClusterId(policy.getClusterId())
                .setRevision(revision)
                .addAllLineage(policy.getLineageList().stream()
                        .filter(segment -> segment.getFirstRevision() <= revision)
                        .toList())
                .build());
    }
}
