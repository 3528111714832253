package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.Replica;
import java.util.ArrayList;
import java.util.List;

/** What a worker could still take if only its pinned replicas stayed. Trial moves change this copy, not the worker. */
final class PinnedCapacity {
    private final Occupancy occupancy;
    private final List<ModelState> models = new ArrayList<>();

    PinnedCapacity(Occupancy occupancy) {
        this.occupancy = occupancy;
        occupancy.getReplicas().stream().filter(Replica::isPinned).forEach(replica -> addModel(replica.getModel()));
    }

    Occupancy getOccupancy() {
        return occupancy;
    }

    long getFreeBytes() {
        long bytes = occupancy.getWorker().getSpec().getMemoryBytes();
        for (ModelState model : models) {
            bytes -= model.getMemoryBytes();
        }
        return bytes;
    }

    void addModel(ModelState model) {
        models.add(model);
    }

    void removeModel(ModelState model) {
        models.remove(model);
    }

    boolean holdsModel(ModelState model) {
        return models.contains(model);
    }

    boolean isFull() {
        return models.size() >= occupancy.getWorker().getSpec().getMaxModels() || occupancy.getSharedSlots() <= 0;
    }

    boolean canHold(ModelState model) {
        return occupancy.getWorker().allowsRuntime(model.getRollout().getSafeVersion())
                && !isFull()
                && !holdsModel(model)
                && getFreeBytes() >= model.getMemoryBytes();
    }
}
