package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    void occupySlots(Batch<P> batch, BitSet slotIndexes) {
        for (int index = slotIndexes.nextSetBit(0); index >= 0; index = slotIndexes.nextSetBit(index + 1)) {
            updateSlot(slots.get(index), slots.get(index).owner, batch);
        }
    }

    private void updateSlot(Slot<P> slot, @Nullable SlotReplica<P> owner, @Nullable Batch<P> occupant) {
        addHeldSharedCount(slot, -1);
        slot.owner = owner;
        slot.occupant = occupant;
        addHeldSharedCount(slot, 1);
    }

    private void addHeldSharedCount(Slot<P> slot, int change) {
        if (slot.occupant != null && slot.occupant.replica != slot.owner) {
            slot.occupant.replica.heldSharedCount += change;
        }
    }

    /** Has no effect unless {@code batch} is running. */
    void vacateSlotsOf(Batch<P> batch) {
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            if (batch.equals(slot.occupant)) {
                updateSlot(slot, slot.owner, null);
            }
        }
    }

    /** Releases slots of {@code replica}, or claims the shared ones that are expected to be free first. */
    void setExclusiveCount(SlotReplica<P> replica, int exclusiveCount) {
        while (replica.getExclusiveSlotCount() > exclusiveCount) {
            int index = replica.exclusiveSlots.length() - 1;
            updateSlot(slots.get(index), null, slots.get(index).occupant);
            replica.exclusiveSlots.clear(index);
            sharedCount++;
        }
        while (replica.getExclusiveSlotCount() < exclusiveCount) {
            Slot<P> slot = selectSlotToClaim();
            updateSlot(slot, replica, slot.occupant);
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
