package com.dinvale.modelpool.core.slots;

import org.jspecify.annotations.Nullable;

/** One execution slot of a worker. It is exclusive if it has an owner, and otherwise shared. */
final class Slot<P> {
    final int index;

    @Nullable
    SlotReplica<P> owner;

    @Nullable
    Batch<P> occupant;

    /** The worker has no shared slot, so another version of the owner's model may use this one while it is idle. */
    boolean lendable;

    Slot(int index) {
        this.index = index;
    }

    boolean isUsableBy(SlotReplica<P> replica, boolean includeShared) {
        return owner == replica
                || (includeShared
                        && (owner == null
                                || (lendable
                                        && replica.getExclusiveSlotCount() == 0
                                        && owner.model.equals(replica.model))));
    }

    long getFreeInNanos(long nowNanos) {
        return occupant == null ? 0 : occupant.replica.estimateRemainingNanos(occupant, nowNanos);
    }
}
