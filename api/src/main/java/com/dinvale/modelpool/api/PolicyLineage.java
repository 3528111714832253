package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.LineageSegment;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyVersion;
import java.util.stream.Stream;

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
        PolicyVersion.Builder version =
                PolicyVersion.newBuilder().setClusterId(policy.getClusterId()).setRevision(policy.getRevision());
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
        return skipRevisionsAfter(policy, policy.getRevision()).setRevision(revision);
    }

    /** Records that no revision between {@code baseRevision} and the next segment is an ancestor of {@code policy}. */
    public static Policy.Builder skipRevisionsAfter(Policy.Builder policy, long baseRevision) {
        long revision = policy.getRevision();
        return extendLineage(policy.setRevision(baseRevision + 1), SKIPPED_SEGMENT_ID, false)
                .setRevision(revision);
    }

    /** Returns whether the leader that created {@code version} also created a part of the history of {@code policy}. */
    public static boolean hasSegmentOf(Policy policy, PolicyVersion version) {
        return version.hasSegmentId()
                && policy.getLineageList().stream().anyMatch(segment -> segment.getId() == version.getSegmentId());
    }

    /**
     * Returns whether {@code version}, of the same cluster, is {@code policy}, is one of its predecessors, or was superseded
     * by a forced restore among them that is not provisional.
     */
    public static boolean includesVersion(Policy policy, PolicyVersion version) {
        return version.getRevision() <= policy.getRevision()
                && (!version.hasSegmentId()
                        || hasAncestor(policy, version)
                        || streamRestoresAfter(policy, version).anyMatch(segment -> !segment.getProvisional()));
    }

    /** Returns whether {@code version} is {@code policy} or one of its predecessors, so that none of its changes is lost. */
    public static boolean hasAncestor(Policy policy, PolicyVersion version) {
        if (version.getRevision() > policy.getRevision()) {
            return false;
        }
        for (LineageSegment segment : policy.getLineageList().reversed()) {
            if (segment.getFirstRevision() <= version.getRevision()) {
                return version.hasSegmentId()
                        ? segment.getId() == version.getSegmentId()
                        : segment.getId() != SKIPPED_SEGMENT_ID;
            }
        }
        return !version.hasSegmentId() || policy.getLineageCount() == MAX_SEGMENTS;
    }

    /** Returns whether a forced restore in the history of {@code policy} has left out the changes of {@code version}. */
    public static boolean hasDroppedVersion(Policy policy, PolicyVersion version) {
        return !hasAncestor(policy, version)
                && streamRestoresAfter(policy, version).findAny().isPresent();
    }

    private static Stream<LineageSegment> streamRestoresAfter(Policy policy, PolicyVersion version) {
        return policy.getLineageList().stream()
                .filter(segment -> segment.getForced() && segment.getFirstRevision() > version.getRevision());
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
