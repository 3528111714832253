package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Priority;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which replica gets a shared slot, and which running batch gives one up. Replicas rank by their {@link
 * SlotUsage.Claim}, then by priority, then by their recent slot time.
 */
final class SlotOrder<P> {
    static final int PRIORITY_COUNT = 3;

    private final Scheduler scheduler;
    private final SlotLimits limits;
    private final SlotTable<P> table;

    SlotOrder(Scheduler scheduler, SlotLimits limits, SlotTable<P> table) {
        this.scheduler = scheduler;
        this.limits = limits;
        this.table = table;
    }

    /** Returns whether {@code first} gets an idle shared slot before {@code second}. */
    boolean precedes(SlotReplica<P> first, SlotReplica<P> second) {
        return precedesBy(first, second, 0);
    }

    private boolean precedesBy(SlotReplica<P> first, SlotReplica<P> second, long marginNanos) {
        int rankDifference = getRank(first) - getRank(second);
        return rankDifference < 0
                || (rankDifference == 0 && first.usage.getOrderNanos() + marginNanos < second.usage.getOrderNanos());
    }

    /** Returns the rank of a replica's claim and priority; 0 is the highest. */
    int getRank(SlotReplica<P> replica) {
        return switch (replica.findLoweredPriority() == null
                ? replica.usage.getClaim()
                : SlotUsage.Claim.BEYOND_RESERVE) {
            case OVERDUE -> 0;
            case WITHIN_RESERVE -> 1 + getPriorityRank(replica);
            case BORROWED -> 1 + PRIORITY_COUNT + getPriorityRank(replica);
            case BEYOND_RESERVE -> 1 + 2 * PRIORITY_COUNT + getPriorityRank(replica);
        };
    }

    private static int getPriorityRank(SlotReplica<?> replica) {
        return getPriorityRank(Objects.requireNonNullElse(replica.findLoweredPriority(), replica.priority));
    }

    static int getPriorityRank(Priority priority) {
        return switch (priority) {
            case CRITICAL -> 0;
            case BULK -> 2;
            default -> 1;
        };
    }

    /** Returns whether a batch of {@code replica} could take {@code slot}, which it may use, at once. */
    boolean isAvailable(Slot<P> slot, SlotReplica<P> replica) {
        Batch<P> occupant = slot.occupant;
        if (occupant == null) {
            return true;
        }
        return occupant.replica != replica
                && (slot.owner == replica
                        || (slot.owner == null
                                && precedesBy(replica, occupant.replica, limits.quantumNanos())
                                && (getPriorityRank(replica) < getPriorityRank(occupant.replica)
                                        // Short batches never end together, so they would starve one on several slots.
                                        || replica.executor.getSlotsPerBatch() > 1
                                        || !isAboutToFinish(occupant))));
    }

    /** Preempting a short batch would multiply its latency, and spare the other less than a quantum. */
    private boolean isAboutToFinish(Batch<P> occupant) {
        return Math.max(occupant.replica.getServiceNanos(), occupant.getRunNanos(scheduler.getNanos()))
                < limits.quantumNanos();
    }

    /**
     * Returns the best available slots for one batch, or null if there are too few: the replica's own, then idle ones,
     * then those of the lowest-ranked batches.
     */
    @Nullable
    BitSet findAvailableSlots(SlotReplica<P> replica, boolean includeShared, boolean includeExclusive) {
        List<Slot<P>> slots = table.getSlots();
        BitSet slotIndexes = new BitSet();
        int slotCount = table.countSlotsPerBatch(replica, includeShared);
        for (int count = includeExclusive ? slotCount : Math.clamp(table.getSharedCount(), 1, slotCount);
                count > 0;
                count--) {
            Slot<P> selected = null;
            for (int index = 0; index < slots.size(); index++) {
                Slot<P> slot = slots.get(index);
                if (!slotIndexes.get(index)
                        && slot.isUsableBy(replica, includeShared)
                        && (includeExclusive || slot.owner == null)
                        && isAvailable(slot, replica)
                        && (selected == null || isPreferable(slot, selected))) {
                    selected = slot;
                }
            }
            if (selected == null) {
                return null;
            }
            slotIndexes.set(selected.index);
        }
        return slotIndexes;
    }

    private boolean isPreferable(Slot<P> slot, Slot<P> other) {
        if (slot.owner != other.owner) {
            return slot.owner != null;
        }
        if (slot.occupant == null || other.occupant == null) {
            return other.occupant != null;
        }
        return slot.occupant.replica == other.occupant.replica
                ? slot.occupant.getArrivalNanos() - other.occupant.getArrivalNanos() > 0
                : precedes(other.occupant.replica, slot.occupant.replica);
    }
}
