package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import java.util.Arrays;
import java.util.List;

/** Tells what a replica's next attempt would wait for. An attempt that it would preempt does not count. */
final class WaitEstimator<P> {
    private final Scheduler scheduler;
    private final SlotLimits limits;
    private final SlotTable<P> table;
    private final SlotOrder<P> order;
    private final List<SlotReplica<P>> replicas;

    /** Scratch space: when each usable slot is expected to be free. */
    private final long[] freeInNanosBySlot;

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
        freeInNanosBySlot = new long[table.getSlots().size()];
    }

    /** Returns how long the replica's next attempt of {@code rank} is expected to wait for its slots; 0 if they are available. */
    long estimateWaitNanos(SlotReplica<P> replica, boolean includeShared, int rank) {
        long nowNanos = scheduler.getNanos();
        long precedingNanos = replica.estimateSuspendedNanos(nowNanos);
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> other = replicas.get(index);
            int precedingCount = countPreceding(other, replica);
            if (precedingCount > 0) {
                int suspendedCount = other.countWaiting() - other.queue.size();
                precedingNanos += other.estimateSuspendedNanos(nowNanos)
                        + other.estimateSlotNanos(Math.max(0, precedingCount - suspendedCount));
            }
        }
        int usableCount = 0;
        List<Slot<P>> slots = table.getSlots();
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            if (slot.isUsableBy(replica, includeShared)) {
                freeInNanosBySlot[usableCount++] = order.isAvailable(slot, replica)
                        ? 0
                        : slot.getFreeInNanos(nowNanos)
                                + (slot.owner == null ? precedingNanos / table.getSharedCount() : 0);
            }
        }
        Arrays.sort(freeInNanosBySlot, 0, usableCount);
        int width = table.countSlotsPerBatch(replica, includeShared);
        long firstNanos = Math.min(
                usableCount < width ? Long.MAX_VALUE : freeInNanosBySlot[width - 1],
                limits.maxQueueNanos() + replica.getServiceNanos());
        int batchSize = replica.executor.getMaxBatchSize();
        int queuedCount = replica.countQueuedUpTo(rank);
        if (firstNanos == 0 && replica.isFull()) {
            return replica.estimateVacancyNanos(queuedCount);
        }
        if (queuedCount < batchSize || firstNanos == 0) {
            return firstNanos;
        }
        // The head of the queue takes the first slots; the next batch gets the second set, or the first again.
        long secondNanos = usableCount < 2 * width ? Long.MAX_VALUE : freeInNanosBySlot[2 * width - 1];
        return Math.min(secondNanos, firstNanos + replica.getServiceNanos())
                + replica.estimateSlotNanos(queuedCount - batchSize) / Math.max(1, table.countUsableSlots(replica));
    }

    /**
     * Returns the attempts that keep the replica from its usable slots or wait ahead of its next attempt. Other replicas'
     * work counts as the attempts that this replica would run in its stead.
     */
    int countBacklog(SlotReplica<P> replica) {
        int backlog = replica.queue.size();
        for (int index = 0; index < replica.batches.size(); index++) {
            Batch<P> batch = replica.batches.get(index);
            backlog += batch.awaitsCalls() ? 0 : batch.attempts.size();
        }
        if (replica.isFull()) {
            backlog = Math.max(
                    backlog,
                    replica.queue.size() + table.countUsableSlots(replica) / replica.executor.getSlotsPerBatch());
        }
        double foreignSlots = 0;
        List<Slot<P>> slots = table.getSlots();
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            boolean foreign = slot.occupant != null && slot.occupant.replica != replica;
            foreignSlots += foreign && slot.isUsableBy(replica, true) && !order.isAvailable(slot, replica) ? 1 : 0;
        }
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> other = replicas.get(index);
            foreignSlots +=
                    countPreceding(other, replica) * other.executor.getSlotsPerBatch() / other.getMeanBatchSize();
        }
        return backlog
                + (int) Math.round(foreignSlots * replica.getMeanBatchSize() / replica.executor.getSlotsPerBatch());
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
