package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Frees capacity for the pinned replicas of one model where smaller pinned replicas are scattered over every worker. It
 * only marks those as retiring; each stays until its successor is ready elsewhere.
 */
final class Defragmenter {
    private Defragmenter() {}

    /** Returns the replicas to move off up to {@code workerCount} workers; none while earlier moves are under way. */
    static List<Replica> selectMigrations(ClusterState state, ModelState model, int workerCount) {
        if (state.getOccupancies().stream()
                .anyMatch(occupancy -> occupancy.hasReplica(replica -> replica.isPinned() && replica.isRetiring()))) {
            return List.of();
        }
        List<PinnedCapacity> sources = state.getOccupancies().stream()
                .filter(occupancy -> occupancy.getWorker().isSchedulable())
                .map(PinnedCapacity::new)
                .filter(capacity -> !capacity.canHold(model))
                .sorted(Comparator.comparingLong(capacity -> -capacity.getFreeBytes()))
                .toList();
        SequencedSet<PinnedCapacity> destinations = new LinkedHashSet<>(sources.reversed());
        destinations.removeIf(PinnedCapacity::isFull);
        Set<PinnedCapacity> usedDestinations = new HashSet<>();
        List<Replica> migrations = new ArrayList<>();
        int freedCount = 0;
        int missCount = 0;
        for (PinnedCapacity source : sources) {
            if (freedCount < workerCount
                    && missCount < WORK.defragmentationMissCount()
                    && !source.holdsModel(model)
                    && !usedDestinations.contains(source)) {
                destinations.remove(source);
                if (migrations.addAll(freeWorker(model, source, destinations, usedDestinations))) {
                    freedCount++;
                } else {
                    missCount++;
                }
            }
        }
        return migrations;
    }

    /** Returns the replicas whose move would let the model fit on {@code source}; none if that is impossible. */
    private static List<Replica> freeWorker(
            ModelState model, PinnedCapacity source, Set<PinnedCapacity> destinations, Set<PinnedCapacity> used) {
        List<Replica> movable = source.getOccupancy().getReplicas().stream()
                .filter(replica ->
                        replica.isPinned() && replica.isReady() && replica.getMemoryBytes() < model.getMemoryBytes())
                .toList();
        List<Replica> moved = new ArrayList<>();
        for (Replica replica : movable) {
            destinations.stream()
                    .filter(other -> !source.canHold(model)
                            && other.canHold(replica.getModel())
                            && other.getOccupancy().getSharedSlots() > replica.getExclusiveSlots())
                    .findFirst()
                    .ifPresent(other -> {
                        used.add(other);
                        other.addModel(replica.getModel());
                        source.removeModel(replica.getModel());
                        moved.add(replica);
                    });
        }
        return source.canHold(model) ? moved : List.of();
    }
}
