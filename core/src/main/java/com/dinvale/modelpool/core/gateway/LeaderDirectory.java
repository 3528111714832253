package com.dinvale.modelpool.core.gateway;

import com.dinvale.modelpool.api.proto.AppliedRevision;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** The workers that the current leader knows. A gateway may dial more, such as those that a restored backup lacks. */
final class LeaderDirectory {

    private final Set<String> workerIds = new HashSet<>();

    void applyChanges(WorkerDirectory changes) {
        if (changes.getComplete()) {
            workerIds.clear();
        }
        changes.getAddedList().forEach(worker -> workerIds.add(worker.getWorkerId()));
        changes.getRemovedWorkerIdsList().forEach(workerIds::remove);
    }

    /** Returns a test for the ids of the workers that have applied the revision of {@code report}. */
    Predicate<String> createAppliedFilter(AppliedRevision report) {
        Set<String> laggingIds = new HashSet<>(report.getLaggingWorkerIdsList());
        return id -> workerIds.contains(id) && !laggingIds.contains(id);
    }
}
