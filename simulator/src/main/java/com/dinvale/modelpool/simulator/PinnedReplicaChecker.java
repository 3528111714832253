package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.*;
import java.util.*;

/** Checks P6 for one term: judges each eviction by the reports that the leader had when it sent it. */
final class PinnedReplicaChecker {
    private final Map<String, List<ReplicaStatus>> replicasByWorker = new HashMap<>();
    private final Map<String, Long> lastSequenceByWorker = new HashMap<>();

    /** Replicas that an assignment has evicted or unpinned, by worker, until a report reflects that. */
    private final Map<String, Set<String>> evictedDigests = new HashMap<>();

    private final Map<String, Set<String>> unpinnedDigests = new HashMap<>();

    private final Set<String> reconnectedWorkers = new HashSet<>();

    /** Assignments on the worker's previous link may be lost, so its next report is the whole truth. */
    void recordNewSession(String workerId) {
        reconnectedWorkers.add(workerId);
    }

    void recordReport(String workerId, WorkerReport report, long term) {
        replicasByWorker.put(workerId, report.getReplicasList());
        if (reconnectedWorkers.remove(workerId)) {
            lastSequenceByWorker.remove(workerId);
            evictedDigests.remove(workerId);
            unpinnedDigests.remove(workerId);
        }
        if (report.getAssignmentTerm() == term
                && report.getAssignmentSequence() >= lastSequenceByWorker.getOrDefault(workerId, 0L)) {
            evictedDigests.remove(workerId);
            unpinnedDigests.remove(workerId);
        }
    }

    void checkAssignment(String workerId, Assignment assignment, PolicySnapshot policy) {
        lastSequenceByWorker.put(workerId, assignment.getSequence());
        for (DesiredReplica replica : assignment.getReplicasList()) {
            if (replica.getReplicaClass() != ReplicaClass.PINNED) {
                unpinnedDigests.computeIfAbsent(workerId, _ -> new HashSet<>()).add(replica.getDigest());
            }
        }
        for (Eviction eviction : assignment.getEvictionsList()) {
            boolean pinned = listReadyReplicas(workerId).stream()
                            .anyMatch(replica -> replica.getDigest().equals(eviction.getDigest())
                                    && replica.getReplicaClass() == ReplicaClass.PINNED)
                    && !unpinnedDigests.getOrDefault(workerId, Set.of()).contains(eviction.getDigest());
            evictedDigests.computeIfAbsent(workerId, _ -> new HashSet<>()).add(eviction.getDigest());
            ModelPolicy model = policy.findModel(eviction.getModel());
            if (!pinned || model == null || policy.findApproval(eviction.getModel(), eviction.getDigest()) == null) {
                continue;
            }
            long remainingCount = replicasByWorker.keySet().stream()
                    .flatMap(id -> listReadyReplicas(id).stream())
                    .filter(replica -> replica.getModel().equals(model.getName()))
                    .count();
            // A swap for a ready replica on the same worker takes nothing from a reserve that is already short.
            boolean swapped = listReadyReplicas(workerId).stream()
                    .anyMatch(replica -> replica.getModel().equals(model.getName()));
            if (eviction.getCause() == Eviction.Cause.DISPLACED
                    || (!swapped && remainingCount < model.getReserveReplicas())) {
                throw new ViolationException(
                        "P6",
                        "the pinned replica of " + eviction.getDigest() + " on " + workerId + " is evicted as "
                                + eviction.getCause() + ", which leaves " + remainingCount
                                + " ready replicas for a reserve of " + model.getReserveReplicas());
            }
        }
    }

    /** Plants {@link PlantedBug#EVICTED_PINNED_REPLICA}. */
    Assignment addPinnedEviction(String workerId, Assignment assignment) {
        return listReadyReplicas(workerId).stream()
                .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                .findFirst()
                .map(replica -> assignment.toBuilder()
                        .addEvictions(Eviction.newBuilder()
                                .setModel(replica.getModel())
                                .setDigest(replica.getDigest())
                                .setCause(Eviction.Cause.REPLACED))
                        .build())
                .orElse(assignment);
    }

    private List<ReplicaStatus> listReadyReplicas(String workerId) {
        return replicasByWorker.getOrDefault(workerId, List.of()).stream()
                .filter(replica -> replica.getState() == ReplicaState.READY
                        && !evictedDigests.getOrDefault(workerId, Set.of()).contains(replica.getDigest()))
                .toList();
    }
}
