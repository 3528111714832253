package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.ROLLOUT;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Obstacle;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Rollout;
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
            ReserveRules::addMissingReplicas,
            ReserveRules::addMissingSlots,
            ReserveRules::defragmentWorkers,
            ReserveRules::addReplicasForSlots,
            ReserveRules::promoteForSuspectWorkers,
            ReserveRules::takeOverSlots,
            ReserveRules::loadSuccessors);

    private ReserveRules() {}

    /** Returns the pinned replicas that need not move, on workers that have been silent for less than the limit. */
    private static List<Replica> selectRetained(ClusterState state, ModelState model, long silenceLimitNanos) {
        return state.selectReplicas(
                model,
                replica -> replica.isPinned()
                        && replica.getWorker().getSilentNanos() < silenceLimitNanos
                        && !state.isLeaving(replica));
    }

    private static List<Replica> selectRetained(ClusterState state, ModelState model) {
        return selectRetained(state, model, state.getSilenceLimitNanos(model));
    }

    /** Returns an even part of what the pinned replicas lack, and at least the even part of the whole reserve. */
    private static double computeSlotsPerReplica(ModelState model, int pinnedCount, double pinnedSlots) {
        double missingSlots = Math.max(0, model.getReserveSlots() - pinnedSlots);
        double slots = missingSlots / Math.max(1, model.getReserveReplicas() - pinnedCount);
        double evenSlots = model.getEvenReserveSlots();
        return model.isCritical()
                ? Math.max(Math.ceil(slots - SLOT_TOLERANCE), Math.floor(evenSlots))
                : Math.max(slots, evenSlots);
    }

    private static List<Action> addMissingReplicas(ClusterState state, ModelState model) {
        List<Replica> pinned = selectRetained(state, model);
        if (pinned.size() < model.getReserveReplicas()) {
            return addReplicas(state, model, pinned, model.getReserveReplicas(), true);
        }
        return model.isReserveSatisfied(pinned.size(), Replica.sumReservedSlots(pinned))
                ? WorkerSearch.clearObstacle(model, Purpose.RESERVE)
                : List.of();
    }

    /** Replicas beyond reserve.replicas are pinned only for the slots that they bring. */
    private static List<Action> addReplicasForSlots(ClusterState state, ModelState model) {
        List<Replica> pinned = selectRetained(state, model);
        if (pinned.size() < model.getReserveReplicas()
                || model.isReserveSatisfied(pinned.size(), Replica.sumReservedSlots(pinned))) {
            return List.of();
        }
        long workerCount = state.getOccupancies().stream()
                .filter(occupancy -> occupancy.getWorker().isSchedulable()
                        && (model.isCritical() ? occupancy.getSharedSlots() : occupancy.getUnreservedSlots())
                                > DEMAND.minSlots() / 5
                        && !occupancy.hasReplica(replica -> replica.getModel() == model && replica.isPinned()))
                .count();
        return addReplicas(
                state, model, pinned, (int) Math.min(model.getMaxReplicas(), pinned.size() + workerCount), true);
    }

    /** Pinning a replica that exists costs nothing, so a critical model does not wait for a silent worker with it. */
    private static List<Action> promoteForSuspectWorkers(ClusterState state, ModelState model) {
        List<Replica> pinned = selectRetained(state, model, LIVENESS.suspectNanos());
        return model.isCritical() && pinned.size() < model.getReserveReplicas()
                ? addReplicas(state, model, pinned, model.getReserveReplicas(), false)
                : List.of();
    }

    /** Adds to {@code pinned} until it satisfies the reserve or has {@code maxCount} replicas. */
    private static List<Action> addReplicas(
            ClusterState state, ModelState model, List<Replica> pinned, int maxCount, boolean mayLoad) {
        if (mayLoad && model.getRetryAgeNanos(Purpose.RESERVE, state.getNanos()) < 0) {
            return List.of();
        }
        int count = pinned.size();
        double slots = Replica.sumReservedSlots(pinned);
        double slotsPerReplica = computeSlotsPerReplica(model, count, slots);
        WorkerSearch search = new WorkerSearch(
                state,
                new ReplicaRequest(model, ReplicaClass.PINNED, slotsPerReplica, Purpose.RESERVE),
                mayLoad ? maxCount - count : 0);
        while (count < maxCount
                && !model.isReserveSatisfied(count, slots)
                && search.placeReplica(Math.min(slotsPerReplica, computeSlotsPerReplica(model, count, slots)))) {
            count++;
            slots += search.getLastReservedSlots();
        }
        boolean satisfied = pinned.size() < model.getReserveReplicas()
                ? count >= model.getReserveReplicas()
                : model.isReserveSatisfied(count, slots);
        return mayLoad ? search.finishSearch(satisfied) : search.getActions();
    }

    private static List<Action> addMissingSlots(ClusterState state, ModelState model) {
        List<Replica> pinned = selectRetained(state, model);
        return pinned.size() < model.getReserveReplicas() && model.getObstacle(Purpose.RESERVE) == Obstacle.DEFERRED
                ? List.of()
                : addSlots(state, model, pinned, model.getReserveSlots() - Replica.sumReservedSlots(pinned));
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
                .forEach(replica -> spareSlots.put(replica, countSpareSlots(state, replica)));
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

    /** Another model's pinned replica keeps one shared slot. */
    private static double countSpareSlots(ClusterState state, Replica replica) {
        ModelState model = replica.getModel();
        Occupancy occupancy = state.getOccupancy(replica.getWorker());
        boolean shared = model.isCritical()
                && occupancy.hasReplica(other -> other.getModel() != model
                        && other.isPinned()
                        && !other.getModel().isCritical());
        return occupancy.limitReserve(model, occupancy.getSharedSlots() - (shared ? 1 : 0));
    }

    /** Follows a search of this round that found no capacity. */
    private static List<Action> defragmentWorkers(ClusterState state, ModelState model) {
        if (model.getObstacle(Purpose.RESERVE) != Obstacle.NO_CAPACITY
                || !model.wasSearchedSince(Purpose.RESERVE, state.getRoundStartNanos())) {
            return List.of();
        }
        int missingCount =
                model.getReserveReplicas() - selectRetained(state, model).size();
        // If this model's replicas were moving for another model, their successors fit nowhere after all.
        List<Replica> retiring = state.selectReplicas(model, replica -> replica.isPinned() && replica.isRetiring());
        return (missingCount <= 0 || !retiring.isEmpty()
                        ? retiring
                        : Defragmenter.selectMigrations(state, model, missingCount))
                .stream()
                        .<Action>map(replica -> new Action.Retire(replica, retiring.isEmpty()))
                        .toList();
    }

    /** Lets the successors reserve what one outdated replica holds, where only its slots keep it from being released. */
    private static List<Action> takeOverSlots(ClusterState state, ModelState model) {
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
        if (model.getReserveReplicas() == 0 || model.getRetryAgeNanos(Purpose.ROLLOUT, state.getNanos()) < 0) {
            return List.of();
        }
        int outdatedCount = 0;
        int currentCount = 0;
        int pendingCount = 0;
        double currentSlots = 0;
        double largestSlots = 0;
        for (Replica replica : selectRetained(state, model)) {
            if (replica.isOutdated()) {
                outdatedCount++;
                largestSlots = Math.max(largestSlots, replica.getReservedSlots());
            } else {
                Replica predecessor = state.findPinnedSibling(replica);
                currentCount++;
                currentSlots += replica.getReservedSlots() + (predecessor == null ? 0 : predecessor.getReservedSlots());
                pendingCount += replica.isEstablished(state.getNanos()) ? 0 : 1;
            }
        }
        Rollout rollout = model.getRollout();
        double share = rollout.getPhase() == Rollout.Phase.CANARY ? ROLLOUT.canaryShare() : ROLLOUT.batchShare();
        int count = (int) Math.min(Math.ceil(share * model.getReserveReplicas() - SLOT_TOLERANCE), outdatedCount)
                - pendingCount;
        if (count <= 0 || model.isReserveSatisfied(currentCount, currentSlots)) {
            return WorkerSearch.clearObstacle(model, Purpose.ROLLOUT);
        }
        double slots = Math.min(largestSlots, computeSlotsPerReplica(model, currentCount, currentSlots));
        WorkerSearch search = new WorkerSearch(
                state,
                new ReplicaRequest(model, rollout.getTargetVersion(), ReplicaClass.PINNED, slots, Purpose.ROLLOUT),
                count);
        int placedCount = 0;
        while (placedCount < count
                && !model.isReserveSatisfied(currentCount + placedCount, currentSlots + placedCount * slots)
                && search.placeReplica(slots)) {
            placedCount++;
        }
        return search.finishSearch(placedCount + pendingCount > 0);
    }
}
