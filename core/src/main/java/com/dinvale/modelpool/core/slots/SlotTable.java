package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import java.util.ArrayList;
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
            slots.add(new Slot<>(index, scheduler.getNanos()));
        }
    }

    List<Slot<P>> getSlots() {
        return slots;
    }

    int getSharedCount() {
        return sharedCount;
    }

    int countUsableSlots(SlotReplica<P> replica) {
        return sharedCount + replica.getExclusiveSlotCount();
    }

    /** Returns an idle slot that {@code replica} may use, its own if possible. */
    @Nullable
    Slot<P> findIdleSlot(SlotReplica<P> replica, boolean includeShared) {
        Slot<P> selected = null;
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            if (slot.isUsableBy(replica, includeShared)
                    && slot.attempt == null
                    && (selected == null || (selected.owner == null && slot.owner != null))) {
                selected = slot;
            }
        }
        return selected;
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
