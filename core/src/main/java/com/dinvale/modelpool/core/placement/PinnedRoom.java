package com.dinvale.modelpool.core.placement;

import java.util.ArrayList;
import java.util.List;

/** What a worker could still take if only its pinned replicas stayed. Trial moves change this copy, not the worker. */
final class PinnedRoom {
    final WorkerState worker;
    private final List<ModelState> models = new ArrayList<>();
    private long freeBytes;

    PinnedRoom(WorkerState worker) {
        this.worker = worker;
        freeBytes = worker.spec.getMemoryBytes();
        worker.replicas.stream().filter(Replica::isPinned).forEach(replica -> addModel(replica.model));
    }

    long getFreeBytes() {
        return freeBytes;
    }

    void addModel(ModelState model) {
        models.add(model);
        freeBytes -= model.getMemoryBytes();
    }

    void removeModel(ModelState model) {
        models.remove(model);
        freeBytes += model.getMemoryBytes();
    }

    boolean holdsModel(ModelState model) {
        return models.contains(model);
    }

    boolean isFull() {
        return models.size() >= worker.spec.getMaxModels() || worker.getSharedSlots() <= 0;
    }

    boolean canHold(ModelState model) {
        return freeBytes >= model.getMemoryBytes() && !isFull() && !holdsModel(model);
    }
}
