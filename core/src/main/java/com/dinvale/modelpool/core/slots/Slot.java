package com.dinvale.modelpool.core.slots;

import org.jspecify.annotations.Nullable;

/** One execution slot of a worker. It is exclusive if it has an owner, and otherwise shared. */
final class Slot<P> {
    /** A running attempt and its replica. */
    record Occupant<P>(SlotReplica<P> replica, Attempt<P> attempt) {}

    final int index;

    @Nullable
    SlotReplica<P> owner;

    @Nullable
    Occupant<P> occupant;

    Slot(int index) {
        this.index = index;
    }

    boolean isUsableBy(SlotReplica<P> replica, boolean includeShared) {
        return owner == replica || (owner == null && includeShared);
    }

    long getFreeInNanos(long nowNanos) {
        return occupant == null ? 0 : occupant.replica().estimateRemainingNanos(occupant.attempt(), nowNanos);
    }
}
