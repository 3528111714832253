package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.COSTS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.rules.ReplicaRequest;
import com.dinvale.modelpool.core.placement.rules.VictimSelector;
import com.dinvale.modelpool.core.placement.rules.WorkerSampler;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Rollout;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Books pinned replicas of one model on the cheapest workers that have the capacity now (journal/placement-packing.md). */
final class FreeCapacitySearch {
    /**
     * One worker for a replica.
     *
     * @param loads false if the worker has the replica, which is then only pinned
     * @param inheritsSlots the replica is loaded beside its predecessor, and gets its slots when it is ready
     */
    private record Candidate(Entry entry, boolean loads, boolean inheritsSlots, List<Replica> victims, double cost) {}

    private static final class Zone {
        private final PriorityQueue<Candidate> candidates =
                new PriorityQueue<>(Comparator.comparingDouble(Candidate::cost));
        private int replicaCount;

        double getCost() {
            return candidates.isEmpty()
                    ? Double.POSITIVE_INFINITY
                    : candidates.element().cost() + replicaCount * COSTS.zone();
        }
    }

    private final ClusterState state;
    private final TargetLayout layout;
    private final ModelState model;
    private final Reserve reserve;
    private final boolean rollout;
    private final ReplicaVersion version;
    private final double slotsPerReplica;
    private final VictimSelector victims;
    private final Set<WorkerState> holders;
    private final Map<String, Zone> zones = new LinkedHashMap<>();
    private final Set<Node> rankedNodes = new HashSet<>();
    private int remainingLoadCount;
    private boolean deferred;
    private boolean failing;

    /**
     * @param purpose {@link Purpose#ROLLOUT} places the target version, which may be loaded beside its predecessor
     * @param peers the entries with which the new ones are spread over the zones
     */
    FreeCapacitySearch(
            ClusterState state,
            TargetLayout layout,
            ModelState model,
            Purpose purpose,
            double slotsPerReplica,
            List<Entry> peers) {
        this.state = state;
        this.layout = layout;
        this.model = model;
        this.slotsPerReplica = slotsPerReplica;
        reserve = layout.getReserve(model);
        rollout = purpose == Purpose.ROLLOUT;
        version = rollout ? reserve.targetVersion() : reserve.version();
        victims = new VictimSelector(state, new ReplicaRequest(model, version, ReplicaClass.PINNED, purpose));
        holders = state.getArtifacts().getHolders(version.getDigest());
        peers.forEach(entry -> getZone(entry).replicaCount++);
        for (Replica replica : state.selectReplicas(model, replica -> !replica.isPinned())) {
            rankWorker(replica.getWorker());
        }
    }

    /** Lets the search load up to {@code loadCount} replicas. Without this call, it only pins those that exist. */
    void allowLoads(int loadCount) {
        long nowNanos = state.getNanos();
        failing = model.getBackoffs().isFailing(version, nowNanos);
        boolean loading = failing
                && state.countReplicas(
                                        model,
                                        replica -> !replica.isReady()
                                                && replica.getVersion().equals(version))
                                + layout.getAllEntries(reserve).stream()
                                        .filter(entry -> entry.findReplica() == null)
                                        .count()
                        > 0;
        remainingLoadCount =
                !failing ? loadCount : loading || model.getBackoffs().isDelayed(version, nowNanos) ? 0 : 1;
        deferred = remainingLoadCount > 0 && !model.isCritical() && !state.hasSearchTime();
        if (remainingLoadCount > 0 && !deferred) {
            WorkerSampler.sampleWorkers(
                    state, model, version, Math.max(WORK.sampleSize(), loadCount), this::rankWorker);
        }
    }

    /** Returns why the search has placed less than it was asked for. */
    PendingCause getPendingCause() {
        return deferred ? PendingCause.DEFERRED : failing ? PendingCause.FAILING : PendingCause.NO_CAPACITY;
    }

    private Zone getZone(Entry entry) {
        return zones.computeIfAbsent(entry.getZone(), _ -> new Zone());
    }

    /** Returns whether the worker counts toward the size of the sample. */
    private boolean rankWorker(WorkerState worker) {
        Node node = layout.findNode(worker);
        Candidate candidate = node == null || rankedNodes.contains(node) ? null : evaluateNode(node);
        if (candidate == null) {
            return false;
        }
        if (candidate.loads() && worker.getBackoffs().isDelayed(model.getName(), state.getNanos())) {
            failing = true;
            return false;
        }
        rankedNodes.add(node);
        getZone(candidate.entry()).candidates.add(candidate);
        // A critical replica without its slots would wait for a move, so such a worker does not fill the sample.
        return !reserve.critical()
                || candidate.inheritsSlots()
                || candidate.entry().computeCapacity().spareSlots() >= Math.min(1, slotsPerReplica);
    }

    /** Books up to {@code maxCount} replicas until they cover {@code shortfall}, and returns the rest of it. */
    Shortfall placeReplicas(Shortfall shortfall, int maxCount) {
        Shortfall remaining = shortfall;
        for (int count = 0; count < maxCount && !remaining.isCovered(); count++) {
            Candidate candidate = takeCheapestCandidate(!rollout && remaining.replicaCount() <= 0);
            if (candidate == null) {
                break;
            }
            double slots = Math.min(slotsPerReplica, remaining.computeSlotsPerReplica(model));
            double ownSlots = candidate.inheritsSlots()
                    ? 0
                    : Math.min(slots, candidate.entry().computeCapacity().spareSlots());
            candidate.victims().forEach(victims::recordEviction);
            remainingLoadCount -= candidate.loads() ? 1 : 0;
            getZone(candidate.entry()).replicaCount++;
            layout.setSlots(candidate.entry(), ownSlots);
            remaining = remaining.subtractReplica(candidate.inheritsSlots() ? slots : ownSlots);
        }
        return remaining;
    }

    /** {@code needsSlots} skips the workers on which the replica could reserve nothing. */
    private @Nullable Candidate takeCheapestCandidate(boolean needsSlots) {
        while (true) {
            Zone zone = zones.values().stream()
                    .min(Comparator.comparingDouble(Zone::getCost))
                    .orElse(null);
            Candidate ranked = zone == null ? null : zone.candidates.poll();
            if (zone == null || ranked == null) {
                return null;
            }
            if (needsSlots && ranked.entry().computeCapacity().spareSlots() <= SLOT_TOLERANCE) {
                continue;
            }
            // Earlier evictions may have made this worker's victims more valuable.
            Candidate current = evaluateNode(ranked.entry().node);
            if (current != null && current.cost() > ranked.cost() + 1) {
                zone.candidates.add(current);
            } else if (current != null) {
                return current;
            }
        }
    }

    private @Nullable Candidate evaluateNode(Node node) {
        if (!node.isAvailable()
                || !reserve.allowsWorker(node.getWorker())
                || !node.getWorker().allowsRuntime(version)
                || node.findByVersion(reserve, version) != null) {
            return null;
        }
        boolean inheritsSlots = rollout && node.findCountedEntry(reserve) != null;
        Replica existing = findUnpinnedReplica(node);
        if ((!inheritsSlots && node.findEntry(reserve, entry -> !entry.isExpendable()) != null)
                || (existing == null ? remainingLoadCount <= 0 : existing.isRetiring())) {
            return null;
        }
        ReplicaVersion placed = existing == null ? version : existing.getVersion();
        Entry.Role role = rollout && model.getRollout().isInCanaryStage()
                ? Entry.Role.EXPENDABLE
                : inheritsSlots ? Entry.Role.SUCCESSOR : Entry.Role.COUNTED;
        Entry entry = new Entry(node, reserve, placed, ModelState.getArtifact(model.getPolicy(), placed), role);
        Node.Capacity capacity = entry.computeCapacity();
        // A canary should have slots of its own, so that it gets requests. Later successors keep the packing as it is.
        double cost = !inheritsSlots
                ? computeFitCost(node, capacity)
                : model.getRollout().getPhase() == Rollout.Phase.CANARY ? COSTS.missingReserve() : 0;
        if (!capacity.fitsReplica() || Double.isInfinite(cost)) {
            return null;
        }
        cost += state.getLoadFailures().computeCost(model, placed, node.getWorker(), state.getNanos());
        if (existing != null) {
            return new Candidate(
                    entry, false, inheritsSlots, List.of(), cost - (existing.isReady() ? COSTS.load() : 0));
        }
        List<ReplicaVersion> bookedLoads = node.entries.stream()
                .filter(other -> other.findReplica() == null)
                .map(other -> other.version)
                .toList();
        VictimSelector.Selection selection = victims.selectVictims(node.occupancy, 0, bookedLoads);
        if (selection == null) {
            return null;
        }
        cost += COSTS.load() + selection.cost() + (holders.contains(node.getWorker()) ? 0 : COSTS.fetch());
        return new Candidate(entry, true, inheritsSlots, selection.replicas(), cost);
    }

    /** A reserve pins any version in service rather than load one, but never a canary. */
    private @Nullable Replica findUnpinnedReplica(Node node) {
        Replica sameVersion = node.occupancy.findReplica(
                model.getName(),
                replica -> replica.getModel() == model && replica.getVersion().equals(version));
        return sameVersion != null || rollout
                ? sameVersion
                : node.occupancy.findReplica(
                        model.getName(),
                        replica -> replica.getModel() == model && replica.isInService() && !replica.isRetiring());
    }

    /** Returns the part of the cost that depends on neither evictions nor the disk; infinite if no slot is usable. */
    private double computeFitCost(Node node, Node.Capacity capacity) {
        int slotCount = node.getWorker().getSpec().getSlotCount();
        double missingSlots = slotsPerReplica - capacity.spareSlots();
        if (capacity.sharedSlots() <= 0 || (rollout && missingSlots > SLOT_TOLERANCE && slotsPerReplica <= slotCount)) {
            return Double.POSITIVE_INFINITY;
        }
        double availableSlots = Math.min(capacity.sharedSlots(), node.occupancy.estimateSharedSlots(model));
        double cost = COSTS.contention() * (1 - availableSlots / slotCount) + COSTS.occupancy() * node.entries.size();
        cost -= hasStrandedSlots(node, capacity) ? COSTS.strandedSlots() : 0;
        cost += missingSlots > SLOT_TOLERANCE ? COSTS.missingReserve() * (1 + missingSlots / slotsPerReplica) : 0;
        if (reserve.critical() && slotsPerReplica > 0) {
            cost += capacity.spareSlots() < 1 ? COSTS.reducedShare() : 0;
            cost += slotsPerReplica >= capacity.sharedSlots() && slotsPerReplica < slotCount
                    ? COSTS.lastSharedSlot()
                    : 0;
        }
        return cost;
    }

    /** Returns whether the largest model does not fit on the worker, so that only a smaller one can use its slots. */
    private boolean hasStrandedSlots(Node node, Node.Capacity capacity) {
        ModelState largest = state.findLargestModel();
        if (largest == null || node.findCountedEntry(layout.getReserve(largest)) != null) {
            return false;
        }
        long largestBytes = largest.getMemoryBytes();
        return largestBytes > version.getMemoryBytes()
                && largestBytes <= node.getWorker().getSpec().getMemoryBytes()
                && largestBytes > capacity.freeBytes();
    }
}
