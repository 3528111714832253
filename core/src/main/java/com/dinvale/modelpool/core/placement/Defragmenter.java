package com.dinvale.modelpool.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Makes room for pinned replicas of one model where smaller pinned replicas are scattered over every worker. It only
 * marks those as retiring; each stays until its successor is ready elsewhere.
 */
final class Defragmenter {
    private static final int MAX_MISS_COUNT = 8;

    private final ClusterState cluster;
    private final ModelState model;
    private final List<PinnedRoom> destinations = new ArrayList<>();
    private final Set<PinnedRoom> usedDestinations = new HashSet<>();

    Defragmenter(ClusterState cluster, ModelState model) {
        this.cluster = cluster;
        this.model = model;
    }

    /** Starts to make room on up to {@code workerCount} workers, as far as others can take the obstacles. */
    void retireObstacles(int workerCount) {
        if (cluster.workers.stream().anyMatch(WorkerState::isMakingRoom)) {
            return;
        }
        List<PinnedRoom> rooms = cluster.workers.stream()
                .filter(WorkerState::isSchedulable)
                .map(PinnedRoom::new)
                .filter(room -> !room.canHold(model))
                .sorted(Comparator.comparingLong(room -> -room.getFreeBytes()))
                .toList();
        rooms.reversed().stream().filter(room -> !room.isFull()).forEach(destinations::add);
        int remainingCount = workerCount;
        int missCount = 0;
        for (PinnedRoom room : rooms) {
            if (remainingCount > 0
                    && missCount < MAX_MISS_COUNT
                    && !room.holdsModel(model)
                    && !usedDestinations.contains(room)) {
                List<Replica> obstacles = selectObstacles(room);
                obstacles.forEach(replica -> replica.startRetiring(cluster.getNanos()));
                remainingCount -= obstacles.isEmpty() ? 0 : 1;
                missCount += obstacles.isEmpty() ? 1 : 0;
            }
        }
    }

    /** Returns the replicas whose move would let the model fit; none if that is impossible. */
    private List<Replica> selectObstacles(PinnedRoom room) {
        List<Replica> movable = room.worker.replicas.stream()
                .filter(replica ->
                        replica.isPinned() && replica.isReady() && replica.memoryBytes < model.getMemoryBytes())
                .sorted(Comparator.comparing(replica -> replica.model.isCritical()))
                .toList();
        List<Replica> obstacles = new ArrayList<>();
        destinations.remove(room);
        for (Replica replica : movable) {
            if (room.canHold(model)) {
                break;
            }
            destinations.stream()
                    .filter(other ->
                            other.canHold(replica.model) && other.worker.getSharedSlots() > replica.getExclusiveSlots())
                    .findFirst()
                    .ifPresent(other -> {
                        usedDestinations.add(other);
                        other.addModel(replica.model);
                        room.removeModel(replica.model);
                        obstacles.add(replica);
                    });
        }
        return room.canHold(model) ? obstacles : List.of();
    }
}
