package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.DesiredReplica;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.WorkerReport;
import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.ModelView;
import com.dinvale.modelpool.core.placement.state.PlacementThresholds;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.*;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Checks P6 for one term: judges each eviction by the reports that the leader had when it sent it. */
final class PinnedReplicaChecker {
    private static final long FAILURE_EXPIRY_SECONDS =
            PlacementThresholds.LOADS.failureExpiryNanos() / PlacementThresholds.SECOND;

    private final Map<String, ReplicaListing> listingsByWorker = new HashMap<>();
    private final Map<String, List<ReplicaStatus>> replicasByWorker = new HashMap<>();

    /** The changes on each worker's present link that no report reflects yet. */
    private final Map<String, PendingChanges> pendingByWorker = new HashMap<>();

    /** Evictions on an earlier link. They may or may not have happened, so they are judged in the stricter way. */
    private final Map<String, Set<Version>> uncertainEvictions = new HashMap<>();

    /** A worker can hold two replicas of one digest while its memory changes. */
    private record Version(String digest, long memoryBytes) {}

    private static Version getVersion(ReplicaStatus replica) {
        return new Version(replica.getDigest(), replica.getMemoryBytes());
    }

    private static final class PendingChanges {
        final Set<Version> evictedVersions = new HashSet<>();
        final Set<Version> unpinnedVersions = new HashSet<>();
        long lastSequence;
    }

    private PendingChanges getPendingChanges(String workerId) {
        return pendingByWorker.computeIfAbsent(workerId, _ -> new PendingChanges());
    }

    void recordNewSession(String workerId) {
        uncertainEvictions
                .computeIfAbsent(workerId, _ -> new HashSet<>())
                .addAll(getPendingChanges(workerId).evictedVersions);
        pendingByWorker.remove(workerId);
    }

    void recordReport(String workerId, WorkerReport report, long term) {
        ReplicaListing listing = listingsByWorker.computeIfAbsent(workerId, _ -> new ReplicaListing());
        listing.applyReport(report);
        replicasByWorker.put(workerId, listing.listAllReplicas());
        uncertainEvictions.remove(workerId);
        if (report.getAssignmentTerm() == term
                && report.getAssignmentSequence() >= getPendingChanges(workerId).lastSequence) {
            pendingByWorker.remove(workerId);
        }
    }

    /** {@code inspector} gives the leader's view. */
    void checkAssignment(
            String workerId, Assignment assignment, ReplicatedState state, Supplier<ClusterInspector> inspector) {
        PolicySnapshot policy = state.policy();
        PendingChanges pending = getPendingChanges(workerId);
        pending.lastSequence = assignment.getSequence();
        for (DesiredReplica replica : assignment.getReplicasList()) {
            if (replica.getReplicaClass() != ReplicaClass.PINNED) {
                checkUnpin(workerId, replica, state, inspector);
                pending.unpinnedVersions.add(new Version(replica.getDigest(), replica.getMemoryBytes()));
            }
        }
        for (Eviction eviction : assignment.getEvictionsList()) {
            Version version = new Version(eviction.getDigest(), eviction.getMemoryBytes());
            boolean pinned = isPinned(workerId, version);
            pending.evictedVersions.add(version);
            ModelPolicy model = policy.findModel(eviction.getModel());
            if (!pinned || model == null || policy.findApproval(eviction.getModel(), eviction.getDigest()) == null) {
                continue;
            }
            long remainingCount = countRemainingReplicas(model);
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

    /** Only a critical reserve may take from another, and only if no move helps. With several digests or another memory, the replica may be a canary, which is no part of one. */
    private void checkUnpin(
            String workerId, DesiredReplica replica, ReplicatedState state, Supplier<ClusterInspector> inspector) {
        String digest = replica.getDigest();
        ModelPolicy model = state.policy().findModel(replica.getModel());
        if (model != null
                && model.getApprovedCount() == 1
                && RolloutRecords.listServing(RolloutRecords.getRecord(model)).stream()
                        .anyMatch(version -> version.getMemoryBytes() == replica.getMemoryBytes())
                && isPinned(workerId, new Version(digest, replica.getMemoryBytes()))
                && countRemainingReplicas(model) <= model.getReserveReplicas()
                && !isPreemptionNecessary(workerId, model, state.policy(), inspector.get())) {
            throw new ViolationException(
                    "P6", "the replica of " + digest + " on " + workerId + " is unpinned without a replacement");
        }
    }

    /**
     * The simulated operator's changes skip admission, so a pool can lack capacity without a lost worker. A move counts as
     * feasible if more workers could take the victim than the incomplete reserves could have booked, and none of its loads fails.
     */
    private boolean isPreemptionNecessary(
            String workerId, ModelPolicy victim, PolicySnapshot policy, ClusterInspector inspector) {
        List<ClusterInspector.WorkerView> workers = inspector.listWorkers();
        List<ModelPolicy> incomplete = policy.listModels().stream()
                .filter(model -> model.getPriority() == Priority.CRITICAL && !isReserveSatisfied(model, workers))
                .toList();
        if (victim.getPriority() == Priority.CRITICAL || incomplete.isEmpty()) {
            return false;
        }
        ModelView.Failure failure =
                Objects.requireNonNull(inspector.findModel(victim.getName())).lastFailure();
        long destinationCount = listReadyReplicas(workerId).stream()
                .filter(replica -> replica.getModel().equals(victim.getName()))
                .limit(1)
                .flatMap(replica -> workers.stream()
                        .filter(worker -> !worker.id().equals(workerId) && canHoldReplica(worker, replica)))
                .count();
        return (failure != null && failure.ageSeconds() <= FAILURE_EXPIRY_SECONDS)
                || destinationCount
                        <= policy.listModels().stream()
                                .mapToDouble(model -> countUnplacedParts(
                                        model, workers, model.equals(victim) || incomplete.contains(model)))
                                .sum();
    }

    private static List<ReplicaStatus> listPinned(ClusterInspector.WorkerView worker) {
        return worker.replicas().stream()
                .filter(replica -> replica.getReplicaClass() == ReplicaClass.PINNED)
                .toList();
    }

    private static boolean isUsable(ClusterInspector.WorkerView worker) {
        return worker.live() && !worker.cordoned() && !worker.terminating() && !worker.impaired();
    }

    private static boolean canHoldReplica(ClusterInspector.WorkerView worker, ReplicaStatus moved) {
        List<ReplicaStatus> pinned = listPinned(worker);
        int sharedSlots = worker.spec().getSlotCount()
                - pinned.stream().mapToInt(ReplicaStatus::getExclusiveSlots).sum();
        return isUsable(worker)
                && pinned.stream().noneMatch(replica -> replica.getModel().equals(moved.getModel()))
                && pinned.size() < worker.spec().getMaxModels()
                && pinned.stream().mapToLong(ReplicaStatus::getMemoryBytes).sum() + moved.getMemoryBytes()
                        <= worker.spec().getMemoryBytes()
                && sharedSlots > 0
                && sharedSlots
                        >= pinned.stream()
                                        .mapToDouble(ReplicaStatus::getReservedShare)
                                        .sum()
                                + moved.getReservedShare();
    }

    /** Returns the replicas and slots of {@code model} that no usable worker has been assigned, less one if it is {@code involved} in the preemption. */
    private static double countUnplacedParts(
            ModelPolicy model, List<ClusterInspector.WorkerView> workers, boolean involved) {
        List<ReplicaStatus> placed = workers.stream()
                .filter(PinnedReplicaChecker::isUsable)
                .flatMap(worker -> listPinned(worker).stream())
                .filter(replica ->
                        replica.getModel().equals(model.getName()) && replica.getState() != ReplicaState.DRAINING)
                .toList();
        return Math.max(
                0,
                Math.max(
                                model.getReserveReplicas() - placed.size(),
                                model.getReserveSlots()
                                        - placed.stream()
                                                .mapToDouble(replica ->
                                                        replica.getExclusiveSlots() + replica.getReservedShare())
                                                .sum())
                        - (involved ? 1 : 0));
    }

    /** A terminating worker is about to exit, so its replicas do not count. */
    private static boolean isReserveSatisfied(ModelPolicy model, List<ClusterInspector.WorkerView> workers) {
        List<ReplicaStatus> pinned = workers.stream()
                .filter(worker -> !worker.terminating())
                .flatMap(worker -> worker.replicas().stream())
                .filter(replica -> replica.getModel().equals(model.getName())
                        && replica.getState() == ReplicaState.READY
                        && replica.getReplicaClass() == ReplicaClass.PINNED)
                .toList();
        // A canary is no part of the reserve, and the view does not say which version that is.
        return pinned.stream()
                                .map(replica -> List.of(replica.getDigest(), replica.getMemoryBytes()))
                                .distinct()
                                .count()
                        <= 1
                && pinned.size() >= model.getReserveReplicas()
                && pinned.stream().mapToInt(ReplicaStatus::getExclusiveSlots).sum() >= model.getReserveSlots();
    }

    private boolean isPinned(String workerId, Version version) {
        return listReadyReplicas(workerId).stream()
                        .anyMatch(replica ->
                                getVersion(replica).equals(version) && replica.getReplicaClass() == ReplicaClass.PINNED)
                && !getPendingChanges(workerId).unpinnedVersions.contains(version);
    }

    private long countRemainingReplicas(ModelPolicy model) {
        return replicasByWorker.keySet().stream()
                .flatMap(id -> listRemainingReplicas(id).stream())
                .filter(replica -> replica.getModel().equals(model.getName()))
                .count();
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
                                .setMemoryBytes(replica.getMemoryBytes())
                                .setCause(Eviction.Cause.REPLACED))
                        .build())
                .orElse(assignment);
    }

    private List<ReplicaStatus> listRemainingReplicas(String workerId) {
        return listReadyReplicas(workerId).stream()
                .filter(replica ->
                        !uncertainEvictions.getOrDefault(workerId, Set.of()).contains(getVersion(replica)))
                .toList();
    }

    private List<ReplicaStatus> listReadyReplicas(String workerId) {
        return replicasByWorker.getOrDefault(workerId, List.of()).stream()
                .filter(replica -> replica.getState() == ReplicaState.READY
                        && !getPendingChanges(workerId).evictedVersions.contains(getVersion(replica)))
                .toList();
    }
}
