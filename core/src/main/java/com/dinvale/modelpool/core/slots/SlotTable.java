package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** A worker's execution slots, and which replicas own them. */
final class SlotTable<P> {
    private final Scheduler scheduler;
    private final List<Slot<P>> slots = new ArrayList<>();
    private int sharedCount;

    SlotTable(Scheduler scheduler, int slotCount) {
        this.scheduler = scheduler;
        sharedCount = slotCount;
        for (int index = 0; index < slotCount; index++) {
            slots.add(new Slot<>(index));
        }
    }

    List<Slot<P>> getSlots() {
        return slots;
    }

    int getSharedCount() {
        return sharedCount;
    }

    int countUsableSlots(SlotReplica<P> replica) {
        int count = sharedCount + replica.getExclusiveSlotCount();
        return count > 0
                ? count
                : (int) slots.stream()
                        .filter(slot -> slot.isUsableBy(replica, true))
                        .count();
    }

    /** Returns how many slots that are not its own run batches of {@code replica}. */
    int countSharedSlotsOf(SlotReplica<P> replica) {
        int slotCount = 0;
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            slotCount += slot.occupant != null && slot.occupant.replica == replica && slot.owner != replica ? 1 : 0;
        }
        return slotCount;
    }

    /** Returns how many slots a batch of {@code replica} gets. */
    int countSlotsPerBatch(SlotReplica<P> replica, boolean includeShared) {
        int slotCount = replica.executor.getSlotsPerBatch();
        return slotCount == 1
                ? 1
                : Math.clamp(includeShared ? countUsableSlots(replica) : replica.getExclusiveSlotCount(), 1, slotCount);
    }

    /** Returns how many attempts of {@code replica} can run at once. */
    int countConcurrentAttempts(SlotReplica<P> replica) {
        return countUsableSlots(replica) / countSlotsPerBatch(replica, true) * replica.executor.getMaxBatchSize();
    }

    /** Has no effect unless {@code batch} is running. */
    void vacateSlotsOf(Batch<P> batch) {
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            if (batch.equals(slot.occupant)) {
                slot.occupant = null;
            }
        }
    }

    /** Releases slots of {@code replica}, or claims the shared ones that are expected to be free first. */
    void setExclusiveCount(SlotReplica<P> replica, int exclusiveCount) {
        while (replica.getExclusiveSlotCount() > exclusiveCount) {
            int index = replica.exclusiveSlots.length() - 1;
            slots.get(index).owner = null;
            replica.exclusiveSlots.clear(index);
            sharedCount++;
        }
        while (replica.getExclusiveSlotCount() < exclusiveCount) {
            Slot<P> slot = selectSlotToClaim();
            slot.owner = replica;
            replica.exclusiveSlots.set(slot.index);
            sharedCount--;
        }
        slots.forEach(slot -> slot.lendable = sharedCount == 0);
    }

    private Slot<P> selectSlotToClaim() {
        long nowNanos = scheduler.getNanos();
        Slot<P> selected = null;
        for (Slot<P> slot : slots) {
            if (slot.owner == null
                    && (selected == null || slot.getFreeInNanos(nowNanos) < selected.getFreeInNanos(nowNanos))) {
                selected = slot;
            }
        }
        if (selected == null) {
            throw new IllegalStateException("all " + slots.size() + " slots are exclusive");
        }
        return selected;
    }
}
