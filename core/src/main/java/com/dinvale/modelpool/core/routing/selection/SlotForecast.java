package com.dinvale.modelpool.core.routing.selection;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * When busy replicas will next free a slot, for requests that overtake a worker's queue, whose length then says nothing. A
 * slot that has just ended one of this gateway's attempts starts a queued one, and so is free one execution later. Each
 * gateway sees other completions, so no two aim at the same slot.
 */
final class SlotForecast {
    private record Entry(Replica replica, long freeNanos) {}

    private final Deque<Entry> entries = new ArrayDeque<>(0);

    void recordBusySlot(Replica replica, long nowNanos, long executionNanos) {
        dropEntriesBefore(nowNanos);
        entries.add(new Entry(replica, nowNanos + executionNanos));
    }

    /** Returns the replica that first frees a slot after {@code fromNanos}. */
    @Nullable
    Replica findReplica(long fromNanos) {
        dropEntriesBefore(fromNanos);
        Entry first = entries.peek();
        return first == null ? null : first.replica;
    }

    /** An attempt has been sent to {@code replica}, or it is unusable. */
    void claimSlot(Replica replica) {
        if (!entries.isEmpty() && entries.element().replica.equals(replica)) {
            entries.remove();
        }
    }

    private void dropEntriesBefore(long timeNanos) {
        while (!entries.isEmpty() && entries.element().freeNanos - timeNanos < 0) {
            entries.remove();
        }
    }
}
