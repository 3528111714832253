package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SLOT_TOLERANCE;

import java.util.List;

/**
 * What a model lacks for one {@link Purpose}. A search places replicas until neither value is positive.
 *
 * @param slots reserved slots for pinned replicas, and shared slots for the others
 */
public record Shortfall(int replicaCount, double slots) {
    public static Shortfall computeForReserve(ModelState model, List<Replica> pinned) {
        return new Shortfall(
                model.getReserveReplicas() - pinned.size(), model.getReserveSlots() - Replica.sumReservedSlots(pinned));
    }

    public boolean isCovered() {
        return replicaCount <= 0 && slots <= SLOT_TOLERANCE;
    }

    public Shortfall subtractReplica(double replicaSlots) {
        return new Shortfall(replicaCount - 1, slots - replicaSlots);
    }

    /** Returns a pinned replica's even part of the missing slots, and at least its even part of the whole reserve. */
    public double computeSlotsPerReplica(ModelState model) {
        double missingPart = Math.max(0, slots) / Math.max(1, replicaCount);
        double evenPart = model.getEvenReserveSlots();
        return model.isCritical()
                ? Math.max(
                        model.getShape().roundUpSlots(missingPart - SLOT_TOLERANCE),
                        model.getShape().roundDownSlots(evenPart))
                : Math.max(missingPart, evenPart);
    }
}
