package com.dinvale.modelpool.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Makes room for pinned replicas of one model where smaller pinned replicas are scattered over every worker. It only
 * marks those as retiring; each stays until its successor is ready elsewhere.
 */
final class Defragmenter {
    /** A worker's room if only its pinned replicas stayed. */
    private static final class Room {
        final WorkerState worker;
        final List<ModelState> models = new ArrayList<>();
        long freeBytes;
        boolean source;
        boolean destination;

        Room(WorkerState worker) {
            this.worker = worker;
            freeBytes = worker.spec.getMemoryBytes();
            worker.replicas.stream().filter(Replica::isPinned).forEach(replica -> addModel(replica.model));
        }

        void addModel(ModelState model) {
            models.add(model);
            freeBytes -= model.getMemoryBytes();
        }

        void removeModel(ModelState model) {
            models.remove(model);
            freeBytes += model.getMemoryBytes();
        }

        boolean canHold(ModelState model) {
            return freeBytes >= model.getMemoryBytes()
                    && models.size() < worker.spec.getMaxModels()
                    && !models.contains(model);
        }
    }

    private Defragmenter() {}

    /** Starts to empty up to {@code workerCount} workers for {@code model}, as far as others have room. */
    static void retireObstacles(ClusterState cluster, ModelState model, int workerCount) {
        if (cluster.workers.stream().anyMatch(WorkerState::isMakingRoom)) {
            return;
        }
        List<Room> rooms = cluster.workers.stream()
                .filter(WorkerState::isSchedulable)
                .map(Room::new)
                .sorted(Comparator.comparingLong(room -> -room.freeBytes))
                .toList();
        List<Room> sources = rooms.stream()
                .filter(room -> !room.models.contains(model) && !room.canHold(model))
                .toList();
        List<Room> destinations = new ArrayList<>(rooms.reversed());
        destinations.removeIf(room -> room.canHold(model) || room.models.size() >= room.worker.spec.getMaxModels());
        int remainingCount = workerCount;
        int missCount = 0;
        for (Room room : sources) {
            if (remainingCount > 0 && missCount < 8 && !room.destination) {
                List<Replica> obstacles = selectObstacles(room, model, destinations);
                obstacles.forEach(replica -> replica.startRetiring(cluster.getNanos()));
                remainingCount -= obstacles.isEmpty() ? 0 : 1;
                missCount += obstacles.isEmpty() ? 1 : 0;
            }
        }
    }

    /** Returns the replicas whose move would let {@code model} fit; none if that is impossible. */
    private static List<Replica> selectObstacles(Room room, ModelState model, List<Room> destinations) {
        List<Replica> movable = room.worker.replicas.stream()
                .filter(replica ->
                        replica.isPinned() && replica.isReady() && replica.memoryBytes < model.getMemoryBytes())
                .sorted(Comparator.comparing(replica -> replica.model.isCritical()))
                .toList();
        List<Replica> obstacles = new ArrayList<>();
        room.source = true;
        for (Replica replica : movable) {
            if (room.canHold(model)) {
                break;
            }
            destinations.stream()
                    .filter(other -> !other.source
                            && other.canHold(replica.model)
                            && other.worker.getSharedSlots() > replica.getExclusiveSlots())
                    .findFirst()
                    .ifPresent(other -> {
                        other.destination = true;
                        other.addModel(replica.model);
                        room.removeModel(replica.model);
                        obstacles.add(replica);
                    });
        }
        return room.canHold(model) ? obstacles : List.of();
    }
}
