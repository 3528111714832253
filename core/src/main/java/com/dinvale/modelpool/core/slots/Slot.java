package com.dinvale.modelpool.core.slots;

import org.jspecify.annotations.Nullable;

/** One execution slot of a worker. It is exclusive if it has an owner, and otherwise shared. */
final class Slot<P> {
    final int index;

    @Nullable
    SlotReplica<P> owner;

    @Nullable
    Attempt<P> attempt;

    // How the running attempt was charged when it started.
    boolean shared;
    boolean reserved;
    long chargedNanos;

    long idleSinceNanos;

    Slot(int index, long nowNanos) {
        this.index = index;
        idleSinceNanos = nowNanos;
    }

    boolean isUsableBy(SlotReplica<P> replica, boolean includeShared) {
        return owner == replica || (owner == null && includeShared);
    }

    /** An overdue attempt is expected to take as long again as it is overdue. */
    long getFreeInNanos(long nowNanos) {
        return attempt == null
                ? 0
                : Math.max(1, Math.abs(attempt.startNanos + attempt.replica.getServiceNanos() - nowNanos));
    }
}
