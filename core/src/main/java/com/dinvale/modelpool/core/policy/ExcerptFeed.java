package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.WorkerReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates the policy excerpts for one session of one worker. The first names every model that the worker can have when it
 * arrives: those of the last report, and those of the assignments that the report does not reflect. It also names the
 * models of the latest prefetches, so that a revocation cancels them. Later ones name only those of them
 * that have changed, and the models of their assignment.
 */
public final class ExcerptFeed {
    /** Far more than a worker runs at once. */
    private static final int MAX_PREFETCH_COUNT = 8;

    private final Deque<List<String>> prefetchedModels = new ArrayDeque<>();
    /** The models of the latest prefetches, and of the assignments that the last report does not reflect. */
    private Set<String> unreportedNames = new LinkedHashSet<>();

    private final boolean sendsDifferences;
    private final ReplicaListing reportedReplicas = new ReplicaListing();
    private Assignment lastAssignment = Assignment.getDefaultInstance();
    private long sentRevision;
    private long workerRevision;
    private boolean reported;

    /** The policy that the worker has once the excerpts in flight have arrived; null if that is not certain. */
    private @Nullable PolicySnapshot base;

    /** Without {@code sendsDifferences}, every excerpt is complete. */
    public ExcerptFeed(boolean sendsDifferences) {
        this.sendsDifferences = sendsDifferences;
    }

    public void recordReport(WorkerReport report) {
        reported = true;
        if (report.getNeedsFullExcerpt()) {
            base = null;
            sentRevision = 0;
        }
        if (report.getAssignmentTerm() == lastAssignment.getTerm()
                && report.getAssignmentSequence() >= lastAssignment.getSequence()) {
            unreportedNames = new LinkedHashSet<>();
            prefetchedModels.forEach(unreportedNames::addAll);
        }
        reportedReplicas.applyReport(report);
    }

    /** Returns the excerpt to send; null if the worker has {@code policy}, it is in flight, or no report has arrived. */
    public @Nullable PolicyExcerpt takeExcerpt(PolicySnapshot policy, long workerRevision) {
        this.workerRevision = workerRevision;
        if (!reported || Math.max(sentRevision, workerRevision) >= policy.getRevision()) {
            return null;
        }
        return createExcerpt(policy, List.of());
    }

    private PolicyExcerpt createExcerpt(PolicySnapshot policy, List<String> assignedNames) {
        PolicySnapshot previous = base;
        Set<String> reportedNames = reportedReplicas.getModels();
        Set<String> changedNames = previous == null || previous.getRevision() < workerRevision
                ? null
                : policy.findChangedNames(previous, reportedNames.size() + unreportedNames.size() + MAX_PREFETCH_COUNT);
        if (reported) {
            sentRevision = policy.getRevision();
            base = sendsDifferences && workerRevision <= sentRevision ? policy : null;
        }
        if (previous == null || changedNames == null) {
            return policy.createExcerpt(Stream.concat(unreportedNames.stream(), reportedNames.stream())
                    .distinct()
                    .toList());
        }
        changedNames.removeIf(name -> !reportedNames.contains(name) && !unreportedNames.contains(name));
        changedNames.addAll(assignedNames);
        return policy.createExcerpt(changedNames).toBuilder()
                .setBaseRevision(previous.getRevision())
                .build();
    }

    /** Returns {@code assignment} with the excerpt that the worker needs to carry it out. */
    public Assignment attachExcerpt(Assignment assignment, PolicySnapshot policy) {
        lastAssignment = assignment;
        List<String> assignedNames = new ArrayList<>();
        for (ApprovedArtifact artifact : assignment.getPrefetchesList()) {
            if (prefetchedModels.size() == MAX_PREFETCH_COUNT) {
                prefetchedModels.remove();
            }
            // One approval suffices, and thousands of models may share a digest.
            prefetchedModels.add(Stream.ofNullable(policy.findApprovingModel(artifact.getDigest()))
                    .map(ModelPolicy::getName)
                    .toList());
            assignedNames.addAll(prefetchedModels.getLast());
        }
        assignment.getReplicasList().forEach(replica -> assignedNames.add(replica.getModel()));
        unreportedNames.addAll(assignedNames);
        return assignment.toBuilder()
                .setPolicyExcerpt(createExcerpt(policy, assignedNames))
                .build();
    }
}
