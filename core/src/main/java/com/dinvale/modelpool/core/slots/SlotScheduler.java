package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a worker's execution slots to attempts. An exclusive slot runs only its owner's attempts. The shared ones
 * go to the replicas in their {@link FairOrder}. Running attempts are never preempted.
 */
public final class SlotScheduler<P> {
    /** A replica may queue this many attempts per usable slot, however long they take. */
    static final int MIN_QUEUE_PER_SLOT = 2;

    /** Beyond that, it queues only what it is expected to start within this time. */
    static final long MAX_QUEUE_NANOS = 250_000_000;

    static final int MAX_QUEUE_PER_SLOT = 32;
    static final long MAX_QUEUE_BYTES = 16 << 20;
    private static final long EXPIRY_SWEEP_NANOS = 50_000_000;
    private static final double SHARE_TOLERANCE = 1e-6;

    private final Scheduler scheduler;
    private final SlotTable<P> table;
    private final List<Slot<P>> slots;
    private final List<SlotReplica<P>> replicas = new ArrayList<>();
    private final FairOrder<P> order;
    private int queueLength;
    private long queueBytes;
    private Scheduler.@Nullable Timer sweepTimer;
    private long sweepNanos;

    public SlotScheduler(Scheduler scheduler, int slotCount) {
        this.scheduler = scheduler;
        table = new SlotTable<>(scheduler, slotCount);
        slots = table.getSlots();
        order = new FairOrder<>(scheduler, replicas);
    }

    public int getQueueLength() {
        return queueLength;
    }

    public int countBusySlots() {
        return (int) slots.stream().filter(slot -> slot.attempt != null).count();
    }

    /** Adds a replica that accepts nothing yet. {@code onDrained} runs when it is draining and has no attempt left. */
    public SlotReplica<P> addReplica(
            String model, String digest, Priority priority, ReplicaExecutor<P> executor, Runnable onDrained) {
        SlotReplica<P> replica = new SlotReplica<>(model, digest, priority, executor, onDrained, scheduler.getNanos());
        replicas.add(replica);
        return replica;
    }

    /** Returns the slots that are neither exclusive nor part of a guaranteed share. */
    public double getUnreservedSlots() {
        return table.getSharedCount()
                - replicas.stream()
                        .mapToDouble(replica -> replica.reservedShare)
                        .sum();
    }

    /** Returns whether the reserves may grow by {@code addedSlots}. */
    public boolean canReserve(double addedSlots) {
        return addedSlots <= getUnreservedSlots() + SHARE_TOLERANCE;
    }

    /** Sets a reserve that {@link #canReserve} has allowed. A claimed slot first finishes its running attempt. */
    public void setReserve(SlotReplica<P> replica, int exclusiveSlotCount, double reservedShare) {
        replica.isWithinReserve(scheduler.getNanos());
        replica.reservedShare = reservedShare;
        if (exclusiveSlotCount == replica.getExclusiveSlotCount()) {
            return;
        }
        table.setExclusiveCount(replica, exclusiveSlotCount);
        replica.executor.setExclusiveSlots((BitSet) replica.exclusiveSlots.clone());
    }

    public void setPriority(SlotReplica<P> replica, Priority priority) {
        if (replica.priority != priority) {
            replica.priority = priority;
            replica.virtualNanos = 0;
        }
    }

    public void startServing(SlotReplica<P> replica, long warmUpNanos) {
        replica.setWarmUpNanos(warmUpNanos);
        replica.accepting = true;
        replica.draining = false;
    }

    /** Releases the replica's reserve and refuses new attempts. It finishes those that it has. */
    public void drainReplica(SlotReplica<P> replica) {
        replica.accepting = false;
        replica.draining = true;
        setReserve(replica, 0, 0);
    }

    /** Refuses the replica's queued attempts. */
    public void refuseQueued(SlotReplica<P> replica, Refused.Cause cause) {
        while (!replica.queue.isEmpty()) {
            dequeueAttempt(replica.queue.element()).refuse(cause, 0);
        }
    }

    /** Removes a replica whose process is being stopped. Its running attempts fail with {@code errorMessage}. */
    public void removeReplica(SlotReplica<P> replica, String errorMessage) {
        drainReplica(replica);
        replica.draining = false;
        replicas.remove(replica);
        refuseQueued(replica, Refused.Cause.NOT_READY);
        for (Slot<P> slot : slots) {
            Attempt<P> attempt = slot.attempt;
            if (attempt != null && attempt.replica == replica) {
                slot.attempt = null;
                attempt.complete(Completed.Status.MODEL_FAILED, errorMessage, null);
            }
        }
    }

    /** Must follow every batch of changes to replicas or reserves. Starts what can start, and reports drained replicas. */
    public void applyChanges() {
        for (SlotReplica<P> replica : replicas) {
            if (table.countUsableSlots(replica) == 0) {
                refuseQueued(replica, Refused.Cause.BUSY);
            }
        }
        // Exclusive slots first, so that their owners take no shared slot that they do not need.
        slots.stream().filter(slot -> slot.owner != null).forEach(this::fillSlot);
        slots.forEach(this::fillSlot);
        List.copyOf(replicas).forEach(this::checkDrained);
    }

    private void checkDrained(SlotReplica<P> replica) {
        if (replica.draining && replica.runningCount == 0 && replica.queue.isEmpty()) {
            replica.draining = false;
            replica.onDrained.run();
        }
    }

    @Nullable
    SlotReplica<P> findAcceptingReplica(String model, String digest) {
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            if (replica.accepting && replica.model.equals(model) && replica.digest.equals(digest)) {
                return replica;
            }
        }
        return null;
    }

    /** Starts, queues or refuses an attempt for an accepting replica. */
    void submitAttempt(Attempt<P> attempt) {
        SlotReplica<P> replica = attempt.replica;
        DispatchMode mode = attempt.dispatch.getMode();
        if (attempt.isExpired(attempt.arrivalNanos)) {
            attempt.refuse(Refused.Cause.EXPIRED, 0);
            return;
        }
        boolean includeShared = mode != DispatchMode.START_EXCLUSIVE;
        Slot<P> selected = table.findIdleSlot(replica, includeShared);
        if (selected != null) {
            startAttempt(selected, attempt);
            attempt.onAccepted(0);
            return;
        }
        if (table.countUsableSlots(replica) == 0) {
            attempt.refuse(Refused.Cause.BUSY, MAX_QUEUE_NANOS);
            return;
        }
        long waitNanos = Math.max(1, estimateWaitNanos(replica, includeShared));
        if ((mode == DispatchMode.QUEUE || waitNanos <= attempt.dispatch.getMaxWaitNanos())
                && hasQueueCapacity(attempt, waitNanos)) {
            enqueueAttempt(attempt);
            attempt.onAccepted(waitNanos);
        } else {
            attempt.refuse(Refused.Cause.BUSY, waitNanos);
        }
    }

    /** Returns how long the replica's next attempt is expected to wait for a slot; 0 if one is idle. */
    long estimateWaitNanos(SlotReplica<P> replica, boolean includeShared) {
        long precedingNanos = 0;
        for (int index = 0; queueLength > 0 && index < replicas.size(); index++) {
            SlotReplica<P> other = replicas.get(index);
            precedingNanos += order.countPreceding(other, replica) * other.getServiceNanos();
        }
        long firstNanos = MAX_QUEUE_NANOS + replica.getServiceNanos();
        long secondNanos = Long.MAX_VALUE;
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            if (slot.isUsableBy(replica, includeShared)) {
                long freeInNanos = slot.getFreeInNanos(scheduler.getNanos())
                        + (slot.owner == null ? precedingNanos / table.getSharedCount() : 0);
                secondNanos = Math.min(secondNanos, Math.max(firstNanos, freeInNanos));
                firstNanos = Math.min(firstNanos, freeInNanos);
            }
        }
        int queuedCount = replica.queue.size();
        if (queuedCount == 0) {
            return firstNanos;
        }
        // The head of the queue takes the first slot; the next attempt gets the second, or the first again.
        return Math.min(secondNanos, firstNanos + replica.getServiceNanos())
                + (queuedCount - 1) * replica.getServiceNanos() / Math.max(1, table.countUsableSlots(replica));
    }

    /** Returns the attempts that occupy the replica's usable slots or are queued ahead of its next attempt. */
    int countBacklog(SlotReplica<P> replica) {
        int backlog = replica.queue.size();
        for (int index = 0; index < slots.size(); index++) {
            Slot<P> slot = slots.get(index);
            backlog += slot.attempt != null && slot.isUsableBy(replica, true) ? 1 : 0;
        }
        for (int index = 0; queueLength > 0 && index < replicas.size(); index++) {
            backlog += order.countPreceding(replicas.get(index), replica);
        }
        return backlog;
    }

    /** Passes the owner of each exclusive slot that has been idle for a whole service time to {@code consumer}. */
    void visitIdleExclusiveSlots(Consumer<SlotReplica<P>> consumer) {
        long nowNanos = scheduler.getNanos();
        for (Slot<P> slot : slots) {
            SlotReplica<P> owner = slot.owner;
            if (owner != null
                    && owner.accepting
                    && slot.attempt == null
                    && nowNanos - slot.idleSinceNanos >= owner.getServiceNanos()) {
                slot.idleSinceNanos = nowNanos;
                consumer.accept(owner);
            }
        }
    }

    private boolean hasQueueCapacity(Attempt<P> attempt, long waitNanos) {
        int length = attempt.replica.queue.size();
        int usableSlotCount = table.countUsableSlots(attempt.replica);
        // A replica's first attempt is exempt from the byte limit, so that one model cannot take another's queue.
        return length == 0
                || (queueBytes + attempt.inputBytes <= MAX_QUEUE_BYTES
                        && length < MAX_QUEUE_PER_SLOT * usableSlotCount
                        && (length < MIN_QUEUE_PER_SLOT * usableSlotCount || waitNanos <= MAX_QUEUE_NANOS));
    }

    private void enqueueAttempt(Attempt<P> attempt) {
        attempt.replica.queue.add(attempt);
        queueLength++;
        queueBytes += attempt.inputBytes;
        scheduleSweep(attempt);
    }

    private Attempt<P> dequeueAttempt(Attempt<P> attempt) {
        attempt.replica.queue.remove(attempt);
        queueLength--;
        queueBytes -= attempt.inputBytes;
        return attempt;
    }

    /** Refuses an attempt that has not started. A running attempt finishes. */
    void cancelAttempt(Attempt<P> attempt) {
        if (!attempt.started) {
            dequeueAttempt(attempt).refuse(Refused.Cause.CANCELLED, 0);
            checkDrained(attempt.replica);
        }
    }

    /** Ensures a sweep soon after the attempt's deadline. Few attempts wait that long, so one timer serves them all. */
    private void scheduleSweep(Attempt<P> attempt) {
        long nowNanos = scheduler.getNanos();
        long delayNanos = Math.max(EXPIRY_SWEEP_NANOS, attempt.dispatch.getDeadlineNanos() - nowNanos);
        if (sweepTimer == null || sweepNanos - nowNanos - EXPIRY_SWEEP_NANOS > delayNanos) {
            if (sweepTimer != null) {
                sweepTimer.cancel();
            }
            sweepNanos = nowNanos + delayNanos;
            sweepTimer = scheduler.schedule(delayNanos, this::refuseExpired);
        }
    }

    private void refuseExpired() {
        sweepTimer = null;
        if (queueLength == 0) {
            return;
        }
        long nowNanos = scheduler.getNanos();
        for (SlotReplica<P> replica : List.copyOf(replicas)) {
            for (Attempt<P> attempt : List.copyOf(replica.queue)) {
                if (attempt.isExpired(nowNanos)) {
                    dequeueAttempt(attempt).refuse(Refused.Cause.EXPIRED, 0);
                } else {
                    scheduleSweep(attempt);
                }
            }
            checkDrained(replica);
        }
    }

    private void fillSlot(Slot<P> slot) {
        while (slot.attempt == null && queueLength > 0) {
            SlotReplica<P> replica = slot.owner != null ? slot.owner : order.selectReplica();
            if (replica == null || replica.queue.isEmpty()) {
                return;
            }
            Attempt<P> attempt = dequeueAttempt(replica.queue.element());
            if (attempt.isExpired(scheduler.getNanos())) {
                attempt.refuse(Refused.Cause.EXPIRED, 0);
                checkDrained(replica);
            } else {
                startAttempt(slot, attempt);
            }
        }
    }

    private void startAttempt(Slot<P> slot, Attempt<P> attempt) {
        SlotReplica<P> replica = attempt.replica;
        attempt.started = true;
        attempt.startNanos = scheduler.getNanos();
        replica.runningCount++;
        slot.attempt = attempt;
        slot.shared = slot.owner == null;
        if (slot.shared) {
            order.chargeStart(slot, replica);
        }
        replica.executor.execute(
                slot.index,
                attempt.input,
                (status, errorMessage, output) -> finishAttempt(slot, attempt, status, errorMessage, output));
    }

    private void finishAttempt(
            Slot<P> slot, Attempt<P> attempt, Completed.Status status, String errorMessage, @Nullable P output) {
        if (attempt.equals(slot.attempt)) {
            SlotReplica<P> replica = attempt.replica;
            long serviceNanos = scheduler.getNanos() - attempt.startNanos;
            if (slot.shared) {
                order.chargeFinish(slot, replica, serviceNanos);
            }
            if (status == Completed.Status.OK) {
                replica.recordServiceTime(serviceNanos);
            }
            replica.runningCount--;
            slot.attempt = null;
            slot.idleSinceNanos = scheduler.getNanos();
            fillSlot(slot);
        }
        // An attempt that removeReplica has failed ignores this result.
        attempt.complete(status, errorMessage, output);
        checkDrained(attempt.replica);
    }
}
