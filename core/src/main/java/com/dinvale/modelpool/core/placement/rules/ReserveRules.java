package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.LateWorkers;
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
import java.util.OptionalDouble;
import java.util.Set;

/** Restores each model's pinned replicas and reserved slots, and loads their successors in a rollout. */
public final class ReserveRules {
    /** In the order in which they apply. */
    public static final List<Rule> RULES = List.of(
            ReserveRules::addEvenSlots,
            ReserveRules::addMissingReplicas,
            ReserveRules::addMissingSlots,
            ReserveRules::addReplicasForSlots,
            ReserveRules::unpinForReserve,
            ReserveRules::promoteForSuspectWorkers,
            ReserveRules::addSlotsToSuccessors);

    /** These follow the {@link #RULES} of all models. */
    public static final List<Rule> SUCCESSOR_RULES = List.of(ReserveRules::loadSuccessors);

    private ReserveRules() {}

    /** Returns whether the replica is pinned and need not move, and its worker has been silent for less than the limit. */
    private static boolean isRetained(ClusterState state, Replica replica, long silenceLimitNanos) {
        return replica.isPinned()
                && replica.getWorker().getSilentNanos() < silenceLimitNanos
                && !state.mustMigrate(replica);
    }

    /** Returns the retained replicas that count toward the reserve. */
    private static List<Replica> selectRetained(ClusterState state, ModelState model, long silenceLimitNanos) {
        return state.selectReplicas(
                model, replica -> isRetained(state, replica, silenceLimitNanos) && replica.isInService());
    }

    private static List<Replica> selectRetained(ClusterState state, ModelState model) {
        return selectRetained(state, model, state.getSilenceLimitNanos(model));
    }

    private static Shortfall computeShortfall(ClusterState state, ModelState model) {
        return computeShortfall(state, model, selectRetained(state, model));
    }

    private static Shortfall computeShortfall(ClusterState state, ModelState model, List<Replica> retained) {
        Shortfall reported = Shortfall.computeForReserve(model, retained);
        LateWorkers.Totals late = state.getLateWorkers().getTotals(model);
        return new Shortfall(reported.replicaCount() - late.pinnedCount(), reported.slots() - late.reservedSlots());
    }

    private static WorkerSearch startSearch(ClusterState state, ModelState model, Shortfall shortfall, int loadLimit) {
        double slots = shortfall.computeSlotsPerReplica(model);
        return new WorkerSearch(
                state, new ReplicaRequest(model, ReplicaClass.PINNED, slots, Purpose.RESERVE), loadLimit);
    }

    /** Ready replicas get their part of the missing slots before new ones, which cannot use them until they have loaded. */
    private static List<Action> addEvenSlots(ClusterState state, ModelState model) {
        List<Replica> ready = selectRetained(state, model);
        Shortfall shortfall = computeShortfall(state, model, ready);
        if (shortfall.replicaCount() <= 0) {
            return List.of();
        }
        ready.removeIf(replica -> !replica.isReady());
        double slots = Math.min(
                shortfall.slots(), ready.size() * model.getEvenReserveSlots() - Replica.sumReservedSlots(ready));
        return addSlots(state, model, ready, model.isCritical() ? Math.floor(slots + SLOT_TOLERANCE) : slots);
    }

    private static List<Action> addMissingReplicas(ClusterState state, ModelState model) {
        Shortfall shortfall = computeShortfall(state, model);
        if (shortfall.isCovered()) {
            return WorkerSearch.clearPendingCause(model, Purpose.RESERVE);
        }
        int count = shortfall.replicaCount();
        if (count <= 0 || model.isSearchDelayed(Purpose.RESERVE, state.getNanos())) {
            return List.of();
        }
        WorkerSearch search = startSearch(state, model, shortfall, count);
        return search.finishSearch(search.placeReplicas(shortfall, count).replicaCount() == 0);
    }

    /** Replicas beyond reserve.replicas are pinned only for the slots that they bring. */
    private static List<Action> addReplicasForSlots(ClusterState state, ModelState model) {
        Shortfall shortfall = computeShortfall(state, model);
        if (shortfall.replicaCount() > 0
                || shortfall.isCovered()
                || model.isSearchDelayed(Purpose.RESERVE, state.getNanos())) {
            return List.of();
        }
        long workerCount = state.getOccupancies().stream()
                .filter(occupancy -> occupancy.getWorker().isSchedulable()
                        && (model.isCritical() ? occupancy.getSharedSlots() : occupancy.getUnreservedSlots())
                                > DEMAND.minSlots()
                        && !occupancy.hasReplica(replica -> replica.getModel() == model && replica.isPinned()))
                .count();
        int count = (int)
                Math.min(model.getMaxReplicas() - selectRetained(state, model).size(), workerCount);
        WorkerSearch search = startSearch(state, model, shortfall, count);
        return search.finishSearch(search.placeReplicas(shortfall, count).isCovered());
    }

    /** Pinning a replica that exists costs nothing, so a critical model does not wait for a silent worker with it. */
    private static List<Action> promoteForSuspectWorkers(ClusterState state, ModelState model) {
        Shortfall shortfall = computeShortfall(state, model, selectRetained(state, model, LIVENESS.suspectNanos()));
        if (!model.isCritical() || shortfall.replicaCount() <= 0) {
            return List.of();
        }
        WorkerSearch search = startSearch(state, model, shortfall, 0);
        search.placeReplicas(shortfall, shortfall.replicaCount());
        return search.getActions();
    }

    private static List<Action> addMissingSlots(ClusterState state, ModelState model) {
        List<Replica> pinned = selectRetained(state, model);
        Shortfall shortfall = computeShortfall(state, model, pinned);
        return shortfall.replicaCount() > 0 && model.getPendingCause(Purpose.RESERVE) == PendingCause.DEFERRED
                ? List.of()
                : addSlots(state, model, pinned, shortfall.slots());
    }

    /**
     * Spreads {@code slots} over the replicas in {@code pinned}, as far as their workers have them. A share grows by at
     * least a replica's even part, so that the loss of a few workers does not change every other one.
     */
    private static List<Action> addSlots(ClusterState state, ModelState model, List<Replica> pinned, double slots) {
        if (slots <= SLOT_TOLERANCE) {
            return List.of();
        }
        Map<Replica, Double> spareSlots = new LinkedHashMap<>();
        Set<WorkerState> workers = new HashSet<>();
        pinned.stream()
                .filter(replica -> replica.getWorker().isAssignable() && workers.add(replica.getWorker()))
                .sorted(Comparator.comparingDouble(Replica::getReservedSlots))
                .forEach(replica -> spareSlots.put(
                        replica, state.getOccupancy(replica.getWorker()).limitReserve(model, slots)));
        Map<Replica, Double> slotsByReplica = new LinkedHashMap<>();
        double missingSlots = slots;
        spareSlots.values().removeIf(spare -> spare <= SLOT_TOLERANCE);
        while (missingSlots > SLOT_TOLERANCE && !spareSlots.isEmpty()) {
            double step =
                    model.isCritical() ? 1 : Math.max(missingSlots / spareSlots.size(), model.getEvenReserveSlots());
            for (Map.Entry<Replica, Double> entry : spareSlots.entrySet()) {
                Replica replica = entry.getKey();
                if (missingSlots > SLOT_TOLERANCE) {
                    double added = Math.min(Math.min(step, missingSlots), entry.getValue());
                    slotsByReplica.put(
                            replica, slotsByReplica.getOrDefault(replica, replica.getReservedSlots()) + added);
                    entry.setValue(entry.getValue() - added);
                    missingSlots -= added;
                }
            }
            spareSlots.values().removeIf(spare -> spare <= SLOT_TOLERANCE);
        }
        return ReleaseRules.assignSlots(slotsByReplica);
    }

    /** A replica that is not in service gives up the memory or the slots that the proven version lacks for its reserve. */
    private static List<Action> unpinForReserve(ClusterState state, ModelState model) {
        if (model.getPendingCause(Purpose.RESERVE) != PendingCause.NO_CAPACITY) {
            return List.of();
        }
        Shortfall shortfall = computeShortfall(state, model);
        boolean mayLoad = selectRetained(state, model).size() < model.getMaxReplicas();
        for (Replica canary : state.selectReplicas(model, replica -> replica.isPinned() && !replica.isInService())) {
            boolean holdsMissingSlots = shortfall.slots() > SLOT_TOLERANCE && canary.getReservedSlots() > 0;
            boolean needed = state.findPinnedSibling(canary) != null
                    ? holdsMissingSlots
                    : mayLoad
                            && (holdsMissingSlots || shortfall.replicaCount() > 0)
                            && canary.getWorker()
                                    .allowsRuntime(model.getRollout().getSafeVersion())
                            && state.getOccupancy(canary.getWorker()).canFit(model, Replica::isPinned);
            if ((needed || !canary.isOnTrial() || state.mustMigrate(canary))
                    && canary.getWorker().isAssignable()) {
                return List.of(
                        new Action.Assign(canary, ReplicaClass.ELASTIC, 0),
                        new Action.SetPendingCause(model, Purpose.RESERVE, PendingCause.DEFERRED));
            }
        }
        return List.of();
    }

    /** Lets the successors reserve what one outdated replica holds, where only its slots keep it from being released. */
    private static List<Action> addSlotsToSuccessors(ClusterState state, ModelState model) {
        List<Replica> retained = selectRetained(state, model, LIVENESS.suspectNanos());
        if (retained.size() <= model.getReserveReplicas()
                || !retained.stream().allMatch(replica -> replica.isEstablished(state.getNanos()))) {
            return List.of();
        }
        double spareSlots = Replica.sumReservedSlots(retained) - model.getReserveSlots();
        OptionalDouble heldSlots = retained.stream()
                .filter(Replica::isOutdated)
                .mapToDouble(Replica::getReservedSlots)
                .min();
        retained.removeIf(Replica::isOutdated);
        return heldSlots.isEmpty() ? List.of() : addSlots(state, model, retained, heldSlots.getAsDouble() - spareSlots);
    }

    /** Loads the next batch of the target version. Without a reserve, {@link DemandRules} loads the canary. */
    private static List<Action> loadSuccessors(ClusterState state, ModelState model) {
        if (model.getReserveReplicas() == 0
                || model.isSearchDelayed(Purpose.ROLLOUT, state.getNanos())
                || (model.getRollout().isOnTrial()
                        && model.getPendingCause(Purpose.RESERVE) == PendingCause.DEFERRED)) {
            return List.of();
        }
        int outdatedCount = 0;
        int pendingCount = 0;
        Shortfall shortfall = Shortfall.computeForReserve(model, List.of());
        double largestSlots = 0;
        long silenceLimitNanos = state.getSilenceLimitNanos(model);
        for (Replica replica : state.selectReplicas(model, other -> isRetained(state, other, silenceLimitNanos))) {
            if (replica.isOutdated()) {
                outdatedCount++;
                largestSlots = Math.max(largestSlots, replica.getReservedSlots());
            } else {
                Replica predecessor = state.findPinnedSibling(replica);
                shortfall = shortfall.subtractReplica(
                        replica.getReservedSlots() + (predecessor == null ? 0 : predecessor.getReservedSlots()));
                pendingCount += replica.isEstablished(state.getNanos()) ? 0 : 1;
            }
        }
        Rollout rollout = model.getRollout();
        int batchCount = (int) Math.ceil(ROLLOUT.batchShare() * model.getReserveReplicas() - SLOT_TOLERANCE);
        int count = (rollout.isOnTrial() && rollout.getPhase() == Rollout.Phase.CANARY
                        ? model.getCanaryCount()
                        : Math.min(batchCount, rollout.isOnTrial() ? 0 : outdatedCount))
                - pendingCount;
        if (count <= 0 || shortfall.isCovered()) {
            return WorkerSearch.clearPendingCause(model, Purpose.ROLLOUT);
        }
        if (rollout.isGrowing()
                && state.getModels().stream()
                        .anyMatch(other -> other.getPendingCause(Purpose.RESERVE) == PendingCause.DEFERRED)) {
            return List.of();
        }
        double slots = Math.min(largestSlots, shortfall.computeSlotsPerReplica(model));
        WorkerSearch search = new WorkerSearch(
                state,
                new ReplicaRequest(model, rollout.getTargetVersion(), ReplicaClass.PINNED, slots, Purpose.ROLLOUT),
                count);
        boolean placed = !search.placeReplicas(shortfall, count).equals(shortfall);
        return search.finishSearch(placed || pendingCount > 0);
    }
}
