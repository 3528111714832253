package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.COSTS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides whether a worker can take the replica of one {@link ReplicaRequest}, and at what cost. */
final class CandidateScorer {
    /**
     * One way to satisfy the request.
     *
     * @param existing the replica to promote; null for a load
     * @param victims all replicas that must be evicted first
     *
     */
    record Candidate(Occupancy occupancy, @Nullable Replica existing, List<Replica> victims, double cost) {}

    private final ClusterState state;
    private final ReplicaRequest request;
    private final ModelState model;
    private final VictimSelector victims;
    private final ZoneSupply zones;
    private final Set<WorkerState> holders;
    private final Predicate<WorkerState> eligible;

    CandidateScorer(
            ClusterState state,
            ReplicaRequest request,
            VictimSelector victims,
            ZoneSupply zones,
            Predicate<WorkerState> eligible) {
        this.zones = zones;
        this.eligible = eligible;
        this.state = state;
        this.request = request;
        this.victims = victims;
        model = request.model();
        holders = state.getArtifacts().getHolders(request.version().getDigest());
    }

    /** Returns null if the worker cannot take the replica. {@code suppliedSlots} is what the model has so far. */
    @Nullable
    Candidate evaluateWorker(Occupancy occupancy, boolean mayLoad, double suppliedSlots) {
        if (!occupancy.getWorker().isSchedulable()
                || !eligible.test(occupancy.getWorker())
                || !occupancy.getWorker().isSelectedBy(model)
                || !occupancy.getWorker().allowsRuntime(request.version())) {
            return null;
        }
        Replica existing = null;

        for (Replica replica : occupancy.getReplicas(model.getName())) {
            if (replica.getModel() != model) {
                continue;
            }
            boolean sameVersion = replica.getVersion().equals(request.version());
            if (!sameVersion && !model.isHeldCanary() && !replica.isInService()) {
                // A canary is neither promoted in place of the proven version, nor keeps it off its worker.
                continue;
            }
            if (!sameVersion && (request.purpose() == Purpose.ROLLOUT || replica.isRetiring())) {
                continue;
            }
            if (replica.isRetiring()
                    || replica.getReplicaClass().getNumber()
                            >= request.replicaClass().getNumber()) {
                return null;
            } else {
                existing = replica;
            }
        }
        double cost = existing == null && !mayLoad ? Double.POSITIVE_INFINITY : computeSlotCost(request, occupancy);
        if (Double.isInfinite(cost)) {
            return null;
        }
        // Less than a fetch, because a surge must not wait for one. DemandRules.localizeDemand corrects the rest later.
        cost += !request.isStandby() && zones.hasShare(occupancy.getWorker()) ? COSTS.zone() / 2 : 0;
        ReplicaVersion version = existing == null ? request.version() : existing.getVersion();
        cost += state.getLoadFailures().computeCost(model, version, occupancy.getWorker(), state.getNanos());
        if (existing != null) {
            cost -= existing.isReady() ? COSTS.load() : 0;
            cost -= hasStrandedSlots(state, request, occupancy) ? COSTS.strandedSlots() : 0;
            return new Candidate(occupancy, existing, List.of(), cost);
        }
        VictimSelector.Selection selection = victims.selectVictims(occupancy, suppliedSlots);
        if (selection == null) {
            return null;
        }
        cost += COSTS.load() + selection.cost() + (holders.contains(occupancy.getWorker()) ? 0 : COSTS.fetch());
        boolean shared = model.sharesProcess(request.version(), occupancy.getWorker());
        cost += request.isStandby() || shared || occupancy.getWorker().hasSpareProcess() ? 0 : COSTS.processStart();
        // Otherwise all cold starts would go to the fullest workers, and displace one another there.
        boolean packs =
                !shared && (request.coldStart() == null || selection.replicas().isEmpty());
        if (packs && hasStrandedSlots(state, request, occupancy)) {
            cost -= COSTS.strandedSlots();
        } else if (request.replicaClass() == ReplicaClass.ELASTIC) {
            // Demand that gets only part of a worker's slots needs further loads, each with its own victims.
            int slotCount = occupancy.getWorker().getSpec().getSlotCount();
            double usableSlots = Math.min(slotCount, model.getSlots().getRequiredSlots() - suppliedSlots);
            cost += COSTS.load() * Math.max(0, usableSlots - occupancy.estimateSharedSlots(model)) / slotCount;
        }
        return new Candidate(occupancy, null, selection.replicas(), cost);
    }

    /** Returns the part of the cost that depends on neither evictions nor the disk; infinite if no slot is usable. */
    static double computeFitCost(ClusterState state, ReplicaRequest request, Occupancy occupancy) {
        return computeSlotCost(request, occupancy)
                - (hasStrandedSlots(state, request, occupancy) ? COSTS.strandedSlots() : 0);
    }

    private static double computeSlotCost(ReplicaRequest request, Occupancy occupancy) {
        ModelState model = request.model();
        double availableSlots = occupancy.estimateSharedSlots(model);
        if (occupancy.getSharedSlots() <= 0
                || (request.replicaClass() == ReplicaClass.ELASTIC && availableSlots < DEMAND.minSlots())) {
            return Double.POSITIVE_INFINITY;
        }
        double cost = COSTS.contention()
                * (1 - availableSlots / occupancy.getWorker().getSpec().getSlotCount());
        double otherCost = COSTS.occupancy() * occupancy.countOtherNeededReplicas(model);
        cost += otherCost * COSTS.fetch() / (otherCost + COSTS.fetch() - COSTS.occupancy());

        // A critical standby replica is there to be promoted, which takes a whole slot.
        return cost + (model.isCritical() && occupancy.limitReserve(model, 1) < 1 ? COSTS.missingReserve() : 0);
    }

    /** Returns whether the largest model does not fit on the worker, so that only a smaller one can use its slots. */
    private static boolean hasStrandedSlots(ClusterState state, ReplicaRequest request, Occupancy occupancy) {
        ModelState largest = state.findLargestModel();
        return largest != null
                && largest.getMemoryBytes() > request.version().getMemoryBytes()
                && largest.getMemoryBytes() <= occupancy.getWorker().getSpec().getMemoryBytes()
                && !occupancy.canFit(largest, other -> other.getModel() != request.model() && !other.isStandby());
    }
}
