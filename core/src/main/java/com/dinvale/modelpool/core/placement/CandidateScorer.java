package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a worker can take the replica of one {@link ReplicaRequest}, and at what cost. */
final class CandidateScorer {
    /** Cost of one more pinned replica of the model in a zone. */
    static final double ZONE_COST = 60;

    static final double SLOT_TOLERANCE = 1e-9;
    private static final double SHARE_REDUCTION_COST = 5000;
    private static final double LAST_SHARED_SLOT_COST = 1000;
    private static final double BLOCKING_COST = 400;
    private static final double MISSING_SLOTS_COST = 200;
    private static final double LOAD_COST = 100;
    private static final double RECENT_FAILURE_COST = 50;
    /** A fetch prolongs the gap in a critical reserve. Less than the cost of evicting an elastic replica. */
    private static final double CRITICAL_CACHE_BONUS = 35;

    private static final double IDLE_SLOTS_BONUS = 25;
    private static final double CONTENTION_COST = 12;
    private static final double CACHE_BONUS = 5;
    private static final double OCCUPANCY_COST = 4;

    private final ClusterState cluster;
    private final ReplicaRequest request;
    private final ModelState model;
    private final Set<String> cachingWorkers;
    private final long nowNanos;

    CandidateScorer(ClusterState cluster, ReplicaRequest request, Set<String> cachingWorkers) {
        this.cluster = cluster;
        this.request = request;
        this.cachingWorkers = cachingWorkers;
        model = request.model();
        nowNanos = cluster.getNanos();
    }

    @Nullable
    Candidate evaluateWorker(WorkerState worker, boolean mayLoad) {
        if (!worker.isSchedulable() || (worker.getSharedSlots() <= 0 && !hasOwnReplica(worker))) {
            return null;
        }
        Replica existing = null;
        Replica predecessor = null;
        for (int index = 0; index < worker.replicas.size(); index++) {
            Replica replica = worker.replicas.get(index);
            if (replica.model != model) {
                continue;
            }
            boolean succeeds = request.mode() == ReplicaRequest.Mode.SUCCEED || replica.retiring;
            if (!replica.digest.equals(request.digest()) && succeeds) {
                predecessor = replica;
            } else if (replica.retiring
                    || replica.replicaClass.getNumber()
                            >= request.replicaClass().getNumber()) {
                return null;
            } else {
                existing = replica;
            }
        }
        boolean inheritsReserve = request.isPinned() && predecessor != null && predecessor.isPinned();
        if (inheritsReserve && request.mode() != ReplicaRequest.Mode.SUCCEED) {
            return null;
        }
        double cost = inheritsReserve ? computeInheritanceCost() : computeSlotCost(worker);
        if (Double.isInfinite(cost)) {
            return null;
        }
        double packingCost = inheritsReserve ? 0 : computePackingCost(worker);
        cost += packingCost;
        if (existing != null) {
            // A critical reserve and waiting demand take what is ready, wherever it is.
            double bonus = !existing.isReady() ? 0 : model.isCritical() || !request.isPinned() ? BLOCKING_COST : 20;
            return new Candidate(worker, existing, List.of(), inheritsReserve, cost - bonus);
        }
        Backoff backoff = worker.backoffsByModel.get(model.name);
        if (!mayLoad || (backoff != null && backoff.isWaiting(nowNanos))) {
            return null;
        }
        int loadCount = worker.countLoads();
        VictimSelector.Selection victims =
                request.isStandby() && loadCount > 0 ? null : VictimSelector.selectVictims(worker, request, nowNanos);
        if (victims == null) {
            return null;
        }
        cost += LOAD_COST + victims.cost() + loadCount;
        // Slots that the largest model cannot use are worth taking, however few they are.
        cost += packingCost < 0 ? 0 : computeShortfallCost(worker);
        cost += backoff == null || backoff.isExpired(nowNanos) ? 0 : RECENT_FAILURE_COST;
        if (cachingWorkers.contains(worker.id)) {
            cost -= model.isCritical() && request.isPinned() ? CRITICAL_CACHE_BONUS : CACHE_BONUS;
        }
        return new Candidate(worker, null, victims.replicas(), inheritsReserve, cost);
    }

    /** Demand that gets only part of a worker's slots needs further loads, each with its own victims. */
    private double computeShortfallCost(WorkerState worker) {
        if (request.replicaClass() != ReplicaClass.ELASTIC) {
            return 0;
        }
        int slotCount = worker.spec.getSlotCount();
        double usableSlots = Math.min(slotCount, model.requiredSlots - model.suppliedSlots);
        return LOAD_COST * Math.max(0, usableSlots - worker.estimateSharedSlots(model)) / slotCount;
    }

    private boolean hasOwnReplica(WorkerState worker) {
        return request.mode() == ReplicaRequest.Mode.SUCCEED
                && worker.replicas.stream().anyMatch(replica -> replica.model == model && replica.isPinned());
    }

    /** A canary should have slots of its own, so that it gets requests. Later successors keep the packing as it is. */
    private double computeInheritanceCost() {
        return model.rollout.isCanaryPending() ? MISSING_SLOTS_COST : 0;
    }

    private double computeSlotCost(WorkerState worker) {
        int sharedSlots = worker.getSharedSlots();
        double availableSlots = worker.estimateSharedSlots(model);
        if (sharedSlots <= 0 || (request.replicaClass() == ReplicaClass.ELASTIC && availableSlots < 0.05)) {
            return Double.POSITIVE_INFINITY;
        }
        double cost = CONTENTION_COST * (1 - availableSlots / worker.spec.getSlotCount());
        double unreservedSlots = worker.getUnreservedSlots() + SLOT_TOLERANCE;
        if (!request.isPinned()) {
            // A critical standby replica is there to be promoted, which takes a whole slot.
            return cost + (model.isCritical() && unreservedSlots < 1 ? MISSING_SLOTS_COST : 0);
        }
        if (worker.isMakingRoom()) {
            return Double.POSITIVE_INFINITY;
        }
        double slots = request.reservedSlots();
        if (slots > unreservedSlots) {
            if (request.mode() == ReplicaRequest.Mode.SUCCEED && slots <= worker.spec.getSlotCount()) {
                return Double.POSITIVE_INFINITY;
            }
            cost += MISSING_SLOTS_COST * (1 + (slots - unreservedSlots) / slots);
        }
        if (model.isCritical() && slots > 0) {
            cost += unreservedSlots < 1 ? SHARE_REDUCTION_COST : 0;
            if (slots >= sharedSlots) {
                // The other replicas would be left without a slot.
                for (Replica other : worker.replicas) {
                    if (other.model != model && other.getExclusiveSlots() == 0) {
                        cost += other.isPinned() ? LAST_SHARED_SLOT_COST : 0;
                    }
                }
                cost += slots < worker.spec.getSlotCount() ? LAST_SHARED_SLOT_COST / 2 : 0;
            }
        }
        return cost;
    }

    /**
     * Penalizes taking the last room for a larger or a critical model, and rewards workers on which the largest model
     * does not fit anyway, because nothing else would use their shared slots.
     */
    private double computePackingCost(WorkerState worker) {
        long freeBytes = worker.spec.getMemoryBytes();
        int freeCount = worker.spec.getMaxModels();
        double cost = 0;
        for (int index = 0; index < worker.replicas.size(); index++) {
            Replica other = worker.replicas.get(index);
            if (other.model != model && isBinding(other)) {
                freeBytes -= other.memoryBytes;
                freeCount--;
                cost += OCCUPANCY_COST;
            }
        }
        double weight = 1;
        for (int index = 0; index < cluster.protectedModels.size(); index++) {
            ModelState other = cluster.protectedModels.get(index);
            long bytes = other.getMemoryBytes();
            boolean larger = bytes > model.getMemoryBytes();
            if (other == model
                    || !(larger || other.isCritical())
                    || bytes > worker.spec.getMemoryBytes()
                    || holdsBindingReplica(worker, other)) {
                continue;
            }
            boolean largest = index == 0 && larger;
            if (freeCount < 1 || freeBytes < bytes) {
                cost -= largest ? IDLE_SLOTS_BONUS : 0;
            } else if (!request.isStandby() && (freeCount < 2 || freeBytes - model.getMemoryBytes() < bytes)) {
                cost += BLOCKING_COST * (largest ? 1 : 0.05 * weight);
                weight /= 2;
            }
        }
        return cost;
    }

    /** Returns whether {@code other} would outlast the requested replica in a contest for memory. */
    private boolean isBinding(Replica other) {
        return other.isPinned() || (!request.isPinned() && !other.isStandby());
    }

    private boolean holdsBindingReplica(WorkerState worker, ModelState other) {
        for (int index = 0; index < worker.replicas.size(); index++) {
            if (worker.replicas.get(index).model == other && isBinding(worker.replicas.get(index))) {
                return true;
            }
        }
        return false;
    }
}
