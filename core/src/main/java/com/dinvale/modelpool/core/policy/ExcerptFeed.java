package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.WorkerReport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the policy excerpts for one session of one worker. Each names every model that the worker can have when it
 * arrives: those of the last report, and those of the assignments that the report does not reflect. It also names the
 * models of the latest prefetches, so that a revocation cancels them.
 */
public final class ExcerptFeed {
    /** Far more than a worker runs at once. */
    private static final int MAX_PREFETCH_COUNT = 8;

    private final Deque<List<String>> prefetchedModels = new ArrayDeque<>();
    private final Set<String> modelNames = new LinkedHashSet<>();
    private Assignment lastAssignment = Assignment.getDefaultInstance();
    private long sentRevision;
    private boolean reported;

    public void recordReport(WorkerReport report) {
        reported = true;
        if (report.getAssignmentTerm() == lastAssignment.getTerm()
                && report.getAssignmentSequence() >= lastAssignment.getSequence()) {
            modelNames.clear();
            prefetchedModels.forEach(modelNames::addAll);
        }
        report.getReplicasList().forEach(replica -> modelNames.add(replica.getModel()));
    }

    /** Returns the excerpt to send; null if the worker has {@code policy}, it is in flight, or no report has arrived. */
    public @Nullable PolicyExcerpt takeExcerpt(PolicySnapshot policy, long workerRevision) {
        if (!reported || Math.max(sentRevision, workerRevision) >= policy.getRevision()) {
            return null;
        }
        sentRevision = policy.getRevision();
        return policy.createExcerpt(modelNames);
    }

    /** Returns {@code assignment} with the excerpt that the worker needs to carry it out. */
    public Assignment attachExcerpt(Assignment assignment, PolicySnapshot policy) {
        lastAssignment = assignment;
        for (ApprovedArtifact artifact : assignment.getPrefetchesList()) {
            if (prefetchedModels.size() == MAX_PREFETCH_COUNT) {
                prefetchedModels.remove();
            }
            // One approval suffices, and thousands of models may share a digest.
            prefetchedModels.add(Stream.ofNullable(policy.findApprovingModel(artifact.getDigest()))
                    .map(ModelPolicy::getName)
                    .toList());
            modelNames.addAll(prefetchedModels.getLast());
        }
        assignment.getReplicasList().forEach(replica -> modelNames.add(replica.getModel()));
        return assignment.toBuilder()
                .setPolicyExcerpt(policy.createExcerpt(modelNames))
                .build();
    }
}
