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
 * Assigns a worker's execution slots to attempts. An exclusive slot runs only its owner's attempts. A free shared slot
 * goes to a replica within its reserve, then by priority, and within either to the replica that has had the least.
 * Running attempts are never preempted.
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
    private static final int RESERVE_RANK = 0;

    private final Scheduler scheduler;
    private final List<Slot> slots = new ArrayList<>();
    private final List<SlotReplica<P>> replicas = new ArrayList<>();
    private final long[] virtualNanosByRank = new long[4];
    private int sharedSlotCount;
    private int queueLength;
    private long queueBytes;
    private Scheduler.@Nullable Timer sweepTimer;
    private long sweepNanos;

    public SlotScheduler(Scheduler scheduler, int slotCount) {
        this.scheduler = scheduler;
        sharedSlotCount = slotCount;
        for (int index = 0; index < slotCount; index++) {
            slots.add(new Slot(index));
        }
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
        return sharedSlotCount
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
        while (replica.getExclusiveSlotCount() > exclusiveSlotCount) {
            setOwner(slots.get(replica.exclusiveSlots.length() - 1), null);
        }
        while (replica.getExclusiveSlotCount() < exclusiveSlotCount) {
            setOwner(selectSlotToClaim(), replica);
        }
        replica.executor.setExclusiveSlots((BitSet) replica.exclusiveSlots.clone());
    }

    private Slot selectSlotToClaim() {
        Slot selected = null;
        for (Slot slot : slots) {
            if (slot.owner == null && (selected == null || slot.getFreeInNanos() < selected.getFreeInNanos())) {
                selected = slot;
            }
        }
        if (selected == null) {
            throw new IllegalStateException("all " + slots.size() + " slots are exclusive");
        }
        return selected;
    }

    private void setOwner(Slot slot, @Nullable SlotReplica<P> owner) {
        if (slot.owner != null) {
            slot.owner.exclusiveSlots.clear(slot.index);
            sharedSlotCount++;
        }
        slot.owner = owner;
        if (owner != null) {
            owner.exclusiveSlots.set(slot.index);
            sharedSlotCount--;
        }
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
        for (Slot slot : slots) {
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
            if (countUsableSlots(replica) == 0) {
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
        Slot selected = null;
        for (int index = 0; index < slots.size(); index++) {
            Slot slot = slots.get(index);
            boolean usable = slot.owner == replica || (slot.owner == null && mode != DispatchMode.START_EXCLUSIVE);
            if (usable
                    && slot.attempt == null
                    && (selected == null || (selected.owner == null && slot.owner != null))) {
                selected = slot;
            }
        }
        if (selected != null) {
            startAttempt(selected, attempt);
            attempt.onAccepted(0);
            return;
        }
        if (countUsableSlots(replica) == 0) {
            attempt.refuse(Refused.Cause.BUSY, MAX_QUEUE_NANOS);
            return;
        }
        long waitNanos = Math.max(1, estimateWaitNanos(replica, mode != DispatchMode.START_EXCLUSIVE));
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
            precedingNanos += countPreceding(other, replica) * other.getServiceNanos();
        }
        long firstNanos = MAX_QUEUE_NANOS + replica.getServiceNanos();
        long secondNanos = Long.MAX_VALUE;
        for (int index = 0; index < slots.size(); index++) {
            Slot slot = slots.get(index);
            if (slot.owner == replica || (slot.owner == null && includeShared)) {
                long freeInNanos = slot.getFreeInNanos() + (slot.owner == null ? precedingNanos / sharedSlotCount : 0);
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
                + (queuedCount - 1) * replica.getServiceNanos() / Math.max(1, countUsableSlots(replica));
    }

    /** Returns the attempts that occupy the replica's usable slots or are queued ahead of its next attempt. */
    int countBacklog(SlotReplica<P> replica) {
        int backlog = replica.queue.size();
        for (int index = 0; index < slots.size(); index++) {
            Slot slot = slots.get(index);
            backlog += slot.attempt != null && (slot.owner == replica || slot.owner == null) ? 1 : 0;
        }
        for (int index = 0; queueLength > 0 && index < replicas.size(); index++) {
            backlog += countPreceding(replicas.get(index), replica);
        }
        return backlog;
    }

    /** Returns how many queued attempts of {@code other} get a shared slot before the next one of {@code replica}. */
    private int countPreceding(SlotReplica<P> other, SlotReplica<P> replica) {
        if (other == replica || other.queue.isEmpty()) {
            return 0;
        }
        int rankDifference = getRank(other) - getRank(replica);
        return rankDifference < 0
                ? other.queue.size()
                : rankDifference == 0 ? Math.min(other.queue.size(), replica.queue.size() + 1) : 0;
    }

    /** Passes the owner of each exclusive slot that has been idle for a whole service time to {@code consumer}. */
    void visitIdleExclusiveSlots(Consumer<SlotReplica<P>> consumer) {
        long nowNanos = scheduler.getNanos();
        for (Slot slot : slots) {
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

    private int countUsableSlots(SlotReplica<P> replica) {
        return sharedSlotCount + replica.getExclusiveSlotCount();
    }

    private boolean hasQueueCapacity(Attempt<P> attempt, long waitNanos) {
        int length = attempt.replica.queue.size();
        int usableSlotCount = countUsableSlots(attempt.replica);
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

    private void fillSlot(Slot slot) {
        while (slot.attempt == null && queueLength > 0) {
            SlotReplica<P> replica = slot.owner != null ? slot.owner : selectReplica();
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

    private @Nullable SlotReplica<P> selectReplica() {
        SlotReplica<P> selected = null;
        int selectedRank = Integer.MAX_VALUE;
        long selectedOrder = 0;
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            if (replica.queue.isEmpty()) {
                continue;
            }
            int rank = getRank(replica);
            long order = rank == RESERVE_RANK
                    ? replica.queue.element().arrivalNanos
                    : Math.max(replica.virtualNanos, virtualNanosByRank[rank]);
            if (rank < selectedRank
                    || (rank == selectedRank
                            && (order < selectedOrder
                                    || (order == selectedOrder
                                            && selected != null
                                            && replica.virtualNanos < selected.virtualNanos)))) {
                selected = replica;
                selectedRank = rank;
                selectedOrder = order;
            }
        }
        return selected;
    }

    private int getRank(SlotReplica<P> replica) {
        if (replica.isWithinReserve(scheduler.getNanos())) {
            return RESERVE_RANK;
        }
        return switch (replica.priority) {
            case CRITICAL -> 1;
            case BULK -> 3;
            default -> 2;
        };
    }

    private void startAttempt(Slot slot, Attempt<P> attempt) {
        SlotReplica<P> replica = attempt.replica;
        attempt.started = true;
        attempt.startNanos = scheduler.getNanos();
        replica.runningCount++;
        slot.attempt = attempt;
        slot.shared = slot.owner == null;
        if (slot.shared) {
            int rank = getRank(replica);
            slot.reserved = rank == RESERVE_RANK;
            if (!slot.reserved) {
                // Start-time fair queueing: an idle replica does not save up slot time.
                replica.virtualNanos = Math.max(replica.virtualNanos, virtualNanosByRank[rank]);
                virtualNanosByRank[rank] = replica.virtualNanos;
            }
            slot.chargedNanos = replica.getServiceNanos();
            replica.chargeSlotTime(slot.reserved, slot.chargedNanos);
        }
        replica.executor.execute(
                slot.index,
                attempt.input,
                (status, errorMessage, output) -> finishAttempt(slot, attempt, status, errorMessage, output));
    }

    private void finishAttempt(
            Slot slot, Attempt<P> attempt, Completed.Status status, String errorMessage, @Nullable P output) {
        if (attempt.equals(slot.attempt)) {
            SlotReplica<P> replica = attempt.replica;
            long serviceNanos = scheduler.getNanos() - attempt.startNanos;
            if (slot.shared) {
                // The cap keeps a pause of the worker from costing the replica its turn for as long again.
                replica.chargeSlotTime(
                        slot.reserved, Math.min(serviceNanos, 4 * slot.chargedNanos + 1_000_000) - slot.chargedNanos);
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

    private final class Slot {
        final int index;

        @Nullable
        SlotReplica<P> owner;

        @Nullable
        Attempt<P> attempt;

        // How the running attempt was charged when it started.
        boolean shared;
        boolean reserved;
        long chargedNanos;

        long idleSinceNanos = scheduler.getNanos();

        Slot(int index) {
            this.index = index;
        }

        /** An overdue attempt is expected to take as long again as it is overdue. */
        long getFreeInNanos() {
            return attempt == null
                    ? 0
                    : Math.max(
                            1, Math.abs(attempt.startNanos + attempt.replica.getServiceNanos() - scheduler.getNanos()));
        }
    }
}
