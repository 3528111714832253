package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import java.util.List;

/** Tells what a replica's next attempt would wait for. An attempt that it would preempt does not count. */
final class WaitEstimator<P> {
    private final Scheduler scheduler;
    private final SlotLimits limits;
    private final SlotTable<P> table;
    private final SlotOrder<P> order;
    private final List<SlotReplica<P>> replicas;

    /** {@code replicas} is the scheduler's live list. */
    WaitEstimator(
            Scheduler scheduler,
            SlotLimits limits,
            SlotTable<P> table,
            SlotOrder<P> order,
            List<SlotReplica<P>> replicas) {
        this.scheduler = scheduler;
        this.limits = limits;
        this.table = table;
        this.order = order;
        this.replicas = replicas;
    }

    /** Returns how long the replica's next attempt is expected to wait for a slot; 0 if one is available. */
    long estimateWaitNanos(SlotReplica<P> replica, boolean includeShared) {
        long nowNanos = scheduler.getNanos();
        long precedingNanos = replica.estimateSuspendedNanos(nowNanos);
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> other = replicas.get(index);
            int precedingCount = countPreceding(other, replica);
            if (precedingCount > 0) {
                int suspendedCount = other.countWaiting() - other.queue.size();
                precedingNanos += other.estimateSuspendedNanos(nowNanos)
                        + Math.max(0, precedingCount - suspendedCount) * other.getServiceNanos();
            }
        }
        long firstNanos = Long.MAX_VALUE;
        long secondNanos = Long.MAX_VALUE;
        List<Slot<P>> slots = table.getSlots();
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            if (slot.isUsableBy(replica, includeShared)) {
                long freeInNanos = order.isAvailable(slot, replica)
                        ? 0
                        : slot.getFreeInNanos(nowNanos)
                                + (slot.owner == null ? precedingNanos / table.getSharedCount() : 0);
                secondNanos = Math.min(secondNanos, Math.max(firstNanos, freeInNanos));
                firstNanos = Math.min(firstNanos, freeInNanos);
            }
        }
        firstNanos = Math.min(firstNanos, limits.maxQueueNanos() + replica.getServiceNanos());
        int queuedCount = replica.queue.size();
        if (queuedCount == 0 || firstNanos == 0) {
            return firstNanos;
        }
        // The head of the queue takes the first slot; the next attempt gets the second, or the first again.
        return Math.min(secondNanos, firstNanos + replica.getServiceNanos())
                + (queuedCount - 1) * replica.getServiceNanos() / Math.max(1, table.countUsableSlots(replica));
    }

    /** Returns the attempts that keep the replica from its usable slots or wait ahead of its next attempt. */
    int countBacklog(SlotReplica<P> replica) {
        int backlog = replica.countWaiting();
        List<Slot<P>> slots = table.getSlots();
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            backlog += slot.isUsableBy(replica, true) && !order.isAvailable(slot, replica) ? 1 : 0;
        }
        for (int index = 0; index < replicas.size(); index++) {
            backlog += countPreceding(replicas.get(index), replica);
        }
        return backlog;
    }

    /** Returns how many waiting attempts of {@code other} get a shared slot before the next one of {@code replica}. */
    private int countPreceding(SlotReplica<P> other, SlotReplica<P> replica) {
        if (other == replica || !other.isWaitingForSharedSlot()) {
            return 0;
        }
        int rankDifference = order.getRank(other) - order.getRank(replica);
        return rankDifference < 0
                ? other.countWaiting()
                : rankDifference == 0 ? Math.min(other.countWaiting(), replica.countWaiting() + 1) : 0;
    }
}
