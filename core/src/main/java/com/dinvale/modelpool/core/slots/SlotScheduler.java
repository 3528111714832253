package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a worker's execution slots to attempts. An exclusive slot starts only its owner's attempts. The shared ones
 * go to the replicas in their {@link SlotOrder}: an attempt that is outranked is suspended, and resumes on the next slot
 * that its replica gets.
 */
public final class SlotScheduler<P> {
    private static final double SHARE_TOLERANCE = 1e-6;

    private final Scheduler scheduler;
    private final SlotLimits limits = SlotLimits.DEFAULT;
    private final SlotTable<P> table;
    private final List<Slot<P>> slots;
    private final List<SlotReplica<P>> replicas = new ArrayList<>();
    private final SlotOrder<P> order;
    private final WaitEstimator<P> estimator;
    private final CoalescingTimer expiryTimer;

    /** Runs only while replicas compete, because their ranks change with time. */
    private final CoalescingTimer quantumTimer;

    private long chargedUntilNanos;
    private long queueBytes;
    private long preemptionCount;

    public SlotScheduler(Scheduler scheduler, int slotCount) {
        this.scheduler = scheduler;
        table = new SlotTable<>(scheduler, slotCount);
        slots = table.getSlots();
        order = new SlotOrder<>(scheduler, limits, slots);
        estimator = new WaitEstimator<>(scheduler, limits, table, order, replicas);
        expiryTimer = new CoalescingTimer(scheduler, this::stopExpiredAttempts);
        quantumTimer = new CoalescingTimer(scheduler, this::assignSlots);
        chargedUntilNanos = scheduler.getNanos();
    }

    /** Returns the number of queued and suspended attempts. */
    public int getQueueLength() {
        return replicas.stream().mapToInt(SlotReplica::countWaiting).sum();
    }

    public int countBusySlots() {
        return (int) slots.stream().filter(slot -> slot.occupant != null).count();
    }

    public long getPreemptionCount() {
        return preemptionCount;
    }

    WaitEstimator<P> getEstimator() {
        return estimator;
    }

    /** Adds a replica that accepts nothing yet. {@code onDrained} runs when it is draining and has no attempt left. */
    public SlotReplica<P> addReplica(
            String model, String digest, Priority priority, ReplicaExecutor<P> executor, Runnable onDrained) {
        SlotReplica<P> replica = new SlotReplica<>(model, digest, priority, executor, onDrained, new SlotUsage(limits));
        replicas.add(replica);
        return replica;
    }

    /** Returns the slots that are neither exclusive nor part of a guaranteed share. */
    public double getUnreservedSlots() {
        return table.getSharedCount()
                - replicas.stream().mapToDouble(SlotReplica::getReservedShare).sum();
    }

    /** Returns whether the reserves may grow by {@code addedSlots}. */
    public boolean canReserve(double addedSlots) {
        return addedSlots <= getUnreservedSlots() + SHARE_TOLERANCE;
    }

    /** Sets a reserve that {@link #canReserve} has allowed. A claimed slot's attempt runs until the owner needs it. */
    public void setReserve(SlotReplica<P> replica, int exclusiveSlotCount, double reservedShare) {
        chargeSlotTime();
        replica.usage.setShare(reservedShare);
        if (exclusiveSlotCount == replica.getExclusiveSlotCount()) {
            return;
        }
        table.setExclusiveCount(replica, exclusiveSlotCount);
        replica.executor.setExclusiveSlots((BitSet) replica.exclusiveSlots.clone());
    }

    public void setPriority(SlotReplica<P> replica, Priority priority) {
        replica.priority = priority;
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

    /** Refuses the replica's attempts, and stops those that have started. */
    public void refuseAttempts(SlotReplica<P> replica, Refused.Cause cause) {
        listAttempts(replica).forEach(attempt -> stopAttempt(replica, attempt, cause));
    }

    /** Removes a replica whose process is being stopped. Its started attempts fail with {@code errorMessage}. */
    public void removeReplica(SlotReplica<P> replica, String errorMessage) {
        drainReplica(replica);
        replica.draining = false;
        replicas.remove(replica);
        for (Attempt<P> attempt : listAttempts(replica)) {
            if (attempt.getState() == Attempt.State.QUEUED) {
                stopAttempt(replica, attempt, Refused.Cause.NOT_READY);
            } else {
                endAttempt(replica, attempt);
                attempt.failWithProcess(errorMessage);
            }
        }
    }

    /** Must follow every batch of changes to replicas or reserves. Starts what can start, and reports drained replicas. */
    public void applyChanges() {
        for (SlotReplica<P> replica : replicas) {
            if (table.countUsableSlots(replica) == 0) {
                refuseWaiting(replica);
            }
        }
        assignSlots();
        List.copyOf(replicas).forEach(this::checkDrained);
    }

    /** Every slot is exclusive to other replicas, so the gateways should try another worker. */
    private void refuseWaiting(SlotReplica<P> replica) {
        listAttempts(replica).stream()
                .filter(attempt -> attempt.getState() != Attempt.State.RUNNING)
                .forEach(attempt -> stopAttempt(replica, attempt, Refused.Cause.BUSY));
    }

    private void checkDrained(SlotReplica<P> replica) {
        if (replica.draining && !replica.hasPendingAttempts()) {
            replica.draining = false;
            replica.onDrained.run();
            // Removing the replica frees the slots of its cancelled attempts.
            assignSlots();
        }
    }

    private List<Attempt<P>> listAttempts(SlotReplica<P> replica) {
        return Stream.concat(replica.queue.stream(), replica.started.stream()).toList();
    }

    @Nullable
    SlotReplica<P> findAcceptingReplica(String model, String digest, String runtime, long memoryBytes) {
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            if (replica.accepting
                    && replica.model.equals(model)
                    && RolloutRecords.matchesVersion(digest, runtime, memoryBytes, replica.version)) {
                return replica;
            }
        }
        return null;
    }

    /** Starts, queues or refuses an attempt for an accepting replica. */
    void submitAttempt(SlotReplica<P> replica, Attempt<P> attempt) {
        if (attempt.isExpired(attempt.arrivalNanos)) {
            attempt.refuse(Refused.Cause.EXPIRED, 0);
            return;
        }
        if (attempt.isOutputBackedUp()) {
            attempt.refuse(Refused.Cause.BUSY, 0);
            return;
        }
        // Waiting attempts whose rank has risen since the last event go first.
        assignSlots();
        Slot<P> slot = order.findAvailableSlot(replica, attempt.acceptsSharedSlot());
        if (attempt.dispatch.getMaxWaitNanos() < 0
                && slot != null
                && slot.occupant != null
                && replica.usage.getClaim() != SlotUsage.Claim.BORROWED) {
            // The two may have to take turns, for which the attempt has no time.
            slot = null;
        }
        // A slot can have become available since then, by the clock alone. It belongs to the waiting attempts too.
        if (slot != null && replica.findNextAttempt(slot.owner == null) == null) {
            occupySlot(slot, replica, attempt);
            attempt.onAccepted(0);
        } else if (table.countUsableSlots(replica) == 0) {
            attempt.refuse(Refused.Cause.BUSY, limits.maxQueueNanos());
        } else {
            enqueueOrRefuse(replica, attempt);
        }
        assignSlots();
    }

    private void enqueueOrRefuse(SlotReplica<P> replica, Attempt<P> attempt) {
        long waitNanos = Math.max(1, estimator.estimateWaitNanos(replica, attempt.acceptsSharedSlot()));
        if ((attempt.dispatch.getMode() == DispatchMode.QUEUE || waitNanos <= attempt.dispatch.getMaxWaitNanos())
                && hasQueueCapacity(replica, attempt, waitNanos)) {
            replica.queue.add(attempt);
            queueBytes += attempt.inputBytes;
            expiryTimer.scheduleBy(attempt.getExpiryNanos());
            attempt.onAccepted(waitNanos);
        } else {
            attempt.refuse(Refused.Cause.BUSY, waitNanos);
        }
    }

    private boolean hasQueueCapacity(SlotReplica<P> replica, Attempt<P> attempt, long waitNanos) {
        int length = replica.queue.size();
        int usableSlotCount = table.countUsableSlots(replica);
        // A replica's first attempt is exempt from the byte limit, so that one model cannot take another's queue.
        return length == 0
                || (queueBytes + attempt.inputBytes <= limits.maxQueueBytes()
                        && length < limits.maxQueuePerSlot() * usableSlotCount
                        && (length < limits.minQueuePerSlot() * usableSlotCount
                                || waitNanos <= limits.maxQueueNanos()));
    }

    private void dequeueAttempt(SlotReplica<P> replica, Attempt<P> attempt) {
        replica.queue.remove(attempt);
        queueBytes -= attempt.inputBytes;
    }

    void cancelAttempt(SlotReplica<P> replica, Attempt<P> attempt) {
        stopAttempt(replica, attempt, Refused.Cause.CANCELLED);
        checkDrained(replica);
    }

    private void stopAttempt(SlotReplica<P> replica, Attempt<P> attempt, Refused.Cause cause) {
        if (attempt.getState() == Attempt.State.ENDED || attempt.isCancelled()) {
            return;
        }
        if (attempt.getState() == Attempt.State.QUEUED) {
            chargeSlotTime();
            dequeueAttempt(replica, attempt);
            attempt.refuse(cause, 0);
            attempt.end(scheduler.getNanos());
        } else {
            attempt.cancel();
            attempt.refuse(cause, 0);
        }
    }

    private void stopExpiredAttempts() {
        long nowNanos = scheduler.getNanos();
        for (SlotReplica<P> replica : List.copyOf(replicas)) {
            for (Attempt<P> attempt : listAttempts(replica)) {
                if (attempt.isExpired(nowNanos)) {
                    stopAttempt(replica, attempt, Refused.Cause.EXPIRED);
                } else {
                    expiryTimer.scheduleBy(attempt.getExpiryNanos());
                }
            }
            checkDrained(replica);
        }
    }

    /** Must precede every change of who holds or awaits a shared slot. */
    private void chargeSlotTime() {
        long elapsedNanos = scheduler.getNanos() - chargedUntilNanos;
        chargedUntilNanos += elapsedNanos;
        for (int index = 0; elapsedNanos > 0 && index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            replica.usage.charge(elapsedNanos, table.countSharedSlotsOf(replica), replica.isWaitingForSharedSlot());
            chargeModel(replica, elapsedNanos);
        }
        for (int index = 0; elapsedNanos > 0 && index < replicas.size(); index++) {
            discardExpiredSlotTime(replicas.get(index));
        }
    }

    private void chargeModel(SlotReplica<P> replica, long elapsedNanos) {
        double share = 0;
        int slotCount = 0;
        for (int index = 0; replica.getReservedShare() == 0 && index < replicas.size(); index++) {
            SlotReplica<P> other = replicas.get(index);
            if (other.model.equals(replica.model)) {
                share += other.getReservedShare();
                slotCount += table.countSharedSlotsOf(other);
            }
        }
        replica.usage.chargeModel(elapsedNanos, share, slotCount);
    }

    private void discardExpiredSlotTime(SlotReplica<P> replica) {
        long expiredNanos = replica.usage.getExpiredNanos();
        for (int index = 0; expiredNanos > 0 && index < replicas.size(); index++) {
            if (replicas.get(index).priority == replica.priority) {
                replicas.get(index).usage.discardSlotTime(expiredNanos);
            }
        }
    }

    /** Gives every waiting attempt the slot that it is entitled to. Ranks do not change meanwhile, so this ends. */
    private void assignSlots() {
        chargeSlotTime();
        while (assignNextSlot()) {}
        boolean contended = false;
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            contended |= table.countSharedSlotsOf(replica) < table.getSharedCount() && replica.isWaitingForSharedSlot();
            if (replica.executor.needsIdleSlots()) {
                replica.executor.setIdleSlots(findIdleSlots(replica));
            }
        }
        if (contended) {
            quantumTimer.scheduleBy(scheduler.getNanos() + limits.quantumNanos());
        } else {
            quantumTimer.cancel();
        }
    }

    private BitSet findIdleSlots(SlotReplica<P> replica) {
        BitSet indexes = new BitSet();
        slots.forEach(slot -> indexes.set(slot.index, slot.occupant == null && slot.isUsableBy(replica, true)));
        return indexes;
    }

    /** Serves the highest-ranked replica that has a waiting attempt and an available slot. Returns false if none has. */
    private boolean assignNextSlot() {
        SlotReplica<P> replica = null;
        Slot<P> slot = null;
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> candidate = replicas.get(index);
            if (candidate.countWaiting() > 0 && (replica == null || order.precedes(candidate, replica))) {
                Slot<P> available = order.findAvailableSlot(candidate, candidate.isWaitingForSharedSlot());
                if (available != null) {
                    replica = candidate;
                    slot = available;
                }
            }
        }
        if (replica == null || slot == null) {
            return false;
        }
        Attempt<P> attempt = Objects.requireNonNull(replica.findNextAttempt(slot.owner == null));
        if (attempt.getState() == Attempt.State.QUEUED) {
            dequeueAttempt(replica, attempt);
            boolean expired = attempt.isExpired(scheduler.getNanos());
            if (expired || attempt.isOutputBackedUp()) {
                attempt.refuse(expired ? Refused.Cause.EXPIRED : Refused.Cause.BUSY, 0);
                attempt.end(scheduler.getNanos());
                return true;
            }
        }
        occupySlot(slot, replica, attempt);
        return true;
    }

    private void occupySlot(Slot<P> slot, SlotReplica<P> replica, Attempt<P> attempt) {
        long nowNanos = scheduler.getNanos();
        Slot.Occupant<P> preempted = slot.occupant;
        if (preempted != null) {
            preemptionCount++;
            preempted.attempt().suspend(nowNanos);
            if (table.countUsableSlots(preempted.replica()) == 0) {
                refuseWaiting(preempted.replica());
            }
        }
        slot.occupant = new Slot.Occupant<>(replica, attempt);
        if (attempt.getState() == Attempt.State.SUSPENDED) {
            attempt.resume(slot.index, nowNanos);
            return;
        }
        replica.started.add(attempt);
        attempt.start(
                replica.executor.execute(
                        slot.index,
                        attempt.input,
                        (status, errorMessage, output) ->
                                finishAttempt(replica, attempt, status, errorMessage, output)),
                nowNanos);
        expiryTimer.scheduleBy(attempt.getExpiryNanos());
    }

    private void finishAttempt(
            SlotReplica<P> replica,
            Attempt<P> attempt,
            Completed.Status status,
            String errorMessage,
            @Nullable P output) {
        // An attempt that removeReplica has failed has ended already.
        if (attempt.getState() != Attempt.State.ENDED) {
            endAttempt(replica, attempt);
            long runNanos = attempt.getRunNanos(scheduler.getNanos());
            // A stopped attempt would have taken longer still, so it can only raise the estimate.
            if (attempt.isCancelled() ? runNanos > replica.getServiceNanos() : status == Completed.Status.OK) {
                replica.recordServiceTime(runNanos);
            }
            assignSlots();
        }
        attempt.complete(status, errorMessage, output);
        checkDrained(replica);
    }

    private void endAttempt(SlotReplica<P> replica, Attempt<P> attempt) {
        chargeSlotTime();
        attempt.end(scheduler.getNanos());
        replica.started.remove(attempt);
        table.vacateSlotOf(attempt);
    }
}
