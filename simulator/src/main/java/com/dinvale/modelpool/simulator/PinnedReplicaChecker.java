package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.*;
import java.util.*;

/** Checks P6 for one term: judges each eviction by the reports that the leader had when it sent it. */
final class PinnedReplicaChecker {
    private final Map<String, List<ReplicaStatus>> replicasByWorker = new HashMap<>();

    /** The changes on each worker's present link that no report reflects yet. */
    private final Map<String, PendingChanges> pendingByWorker = new HashMap<>();

    /** Evictions on an earlier link. They may or may not have happened, so they are judged in the stricter way. */
    private final Map<String, Set<String>> uncertainEvictions = new HashMap<>();

    private static final class PendingChanges {
        final Set<String> evictedDigests = new HashSet<>();
        final Set<String> unpinnedDigests = new HashSet<>();
        long lastSequence;
    }

    private PendingChanges getPendingChanges(String workerId) {
        return pendingByWorker.computeIfAbsent(workerId, _ -> new PendingChanges());
    }

    void recordNewSession(String workerId) {
        uncertainEvictions
                .computeIfAbsent(workerId, _ -> new HashSet<>())
                .addAll(getPendingChanges(workerId).evictedDigests);
        pendingByWorker.remove(workerId);
    }

    void recordReport(String workerId, WorkerReport report, long term) {
        replicasByWorker.put(workerId, report.getReplicasList());
        uncertainEvictions.remove(workerId);
        if (report.getAssignmentTerm() == term
                && report.getAssignmentSequence() >= getPendingChanges(workerId).lastSequence) {
            pendingByWorker.remove(workerId);
        }
    }

    void checkAssignment(String workerId, Assignment assignment, PolicySnapshot policy) {
        PendingChanges pending = getPendingChanges(workerId);
        pending.lastSequence = assignment.getSequence();
        for (DesiredReplica replica : assignment.getReplicasList()) {
            if (replica.getReplicaClass() != ReplicaClass.PINNED) {
                pending.unpinnedDigests.add(replica.getDigest());
            }
        }
        for (Eviction eviction : assignment.getEvictionsList()) {
            boolean pinned = listReadyReplicas(workerId).stream()
                            .anyMatch(replica -> replica.getDigest().equals(eviction.getDigest())
                                    && replica.getReplicaClass() == ReplicaClass.PINNED)
                    && !pending.unpinnedDigests.contains(eviction.getDigest());
            pending.evictedDigests.add(eviction.getDigest());
            ModelPolicy model = policy.findModel(eviction.getModel());
            if (!pinned || model == null || policy.findApproval(eviction.getModel(), eviction.getDigest()) == null) {
                continue;
            }
            long remainingCount = replicasByWorker.keySet().stream()
                    .flatMap(id -> listRemainingReplicas(id).stream())
                    .filter(replica -> replica.getModel().equals(model.getName()))
                    .count();
            // A swap for a ready replica on the same worker takes nothing from a reserve that is already short.
            boolean swapped = listRemainingReplicas(workerId).stream()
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

    private List<ReplicaStatus> listRemainingReplicas(String workerId) {
        return listReadyReplicas(workerId).stream()
                .filter(replica ->
                        !uncertainEvictions.getOrDefault(workerId, Set.of()).contains(replica.getDigest()))
                .toList();
    }

    private List<ReplicaStatus> listReadyReplicas(String workerId) {
        return replicasByWorker.getOrDefault(workerId, List.of()).stream()
                .filter(replica -> replica.getState() == ReplicaState.READY
                        && !getPendingChanges(workerId).evictedDigests.contains(replica.getDigest()))
                .toList();
    }
}
