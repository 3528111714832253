package com.dinvale.modelpool.core.placement.reserve;

import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;

/**
 * One change of a pinned replica that the {@link TargetLayout} has booked. {@link Replica#UNPINNED} as {@code oldSlots}
 * pins or loads the replica, and as {@code newSlots} releases it.
 *
 * @param minimum what the model's confirmed replicas must hold after a step that releases something
 * @param preempts the step takes part of a reserve for a critical one
 */
record Step(Entry entry, double oldSlots, double newSlots, Shortfall minimum, boolean preempts, Cause cause) {

    enum Cause {
        /** Restores a reserve in capacity that is free now. */
        FREE_CAPACITY,
        /** Adds a successor in a rollout. */
        ROLLOUT,
        /** Belongs to a chain of moves, during which a model has a surplus on purpose. */
        MOVE,
        /** As {@link #MOVE}, but a critical reserve waits for the chain. */
        CRITICAL_MOVE
    }

    Reserve getReserve() {
        return entry.reserve;
    }

    boolean isRelease() {
        return newSlots < oldSlots;
    }

    boolean addsReplica() {
        return oldSlots == Replica.UNPINNED;
    }

    double getAddedSlots() {
        return newSlots - Math.max(0, oldSlots);
    }

    boolean isMove() {
        return cause == Cause.MOVE || cause == Cause.CRITICAL_MOVE;
    }

    boolean servesCriticalReserve() {
        return cause == Cause.CRITICAL_MOVE || (cause == Cause.FREE_CAPACITY && entry.reserve.critical());
    }
}
