package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.CoalescingTimer;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a worker's execution slots to batches of attempts. An exclusive slot starts only its owner's batches. The
 * shared ones go to the replicas in their {@link SlotOrder}: a batch that is outranked is suspended, and resumes on the
 * next slots that its replica gets. A batch consists of what is queued when it starts, so no attempt waits for others.
 */
public final class SlotScheduler<P> {
    private static final double SHARE_TOLERANCE = 1e-6;

    private final Scheduler scheduler;
    private final SlotLimits limits = SlotLimits.DEFAULT;
    private final SlotTable<P> table;
    private final List<Slot<P>> slots;
    private final Map<String, List<SlotReplica<P>>> replicasByModel = new HashMap<>();
    /** The replicas that every event visits, oldest first. Thousands of others may be idle, and cost nothing. */
    private final List<SlotReplica<P>> replicas = new ArrayList<>();

    private final Set<SlotReplica<P>> replicasWithShare = new LinkedHashSet<>();
    /** Those that began to drain while they were idle. They stay out of {@link #replicas}, which every event scans. */
    private final Queue<SlotReplica<P>> drainedIdleReplicas = new ArrayDeque<>();
    /** For each priority, the slot time that has expired in all. An idle replica discards its part when it returns. */
    private final long[] expiredNanosByRank = new long[SlotOrder.PRIORITY_COUNT];

    private final SlotOrder<P> order;
    private final WaitEstimator<P> estimator;
    private final CoalescingTimer expiryTimer;

    /** Runs only while replicas compete, because their ranks change with time. */
    private final CoalescingTimer quantumTimer;

    private final Batch.Listener<P> completionListener = new Batch.Listener<>() {
        @Override
        public void onCompleted(Batch<P> batch, List<RequestOutcome<P>> outcomes, ExecutionTime time) {
            finishBatch(batch, outcomes, time);
        }

        @Override
        public void onWaitChanged(Batch<P> batch) {
            chargeSlotTime();
            table.vacateSlotsOf(batch);
            assignSlots();
        }
    };

    private long chargedUntilNanos;
    private long queueBytes;
    private long preemptionCount;
    private long batchCount;
    private long addedCount;

    public SlotScheduler(Scheduler scheduler, int slotCount) {
        this.scheduler = scheduler;
        table = new SlotTable<>(scheduler, slotCount);
        slots = table.getSlots();
        order = new SlotOrder<>(scheduler, limits, table);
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

    /** Returns how many batches have started, those of one attempt included. */
    public long getBatchCount() {
        return batchCount;
    }

    /** Returns the slot time that takes as large a part of the replica as the waits of {@code batch} have. */
    long computeCallCostNanos(Batch<P> batch) {
        return batch.getCallNanos() == 0
                ? 0
                : batch.getCallNanos() * table.countUsableSlots(batch.replica) / batch.replica.maxBatchCount;
    }

    WaitEstimator<P> getEstimator() {
        return estimator;
    }

    /** Adds a replica that accepts nothing yet. {@code onDrained} runs when it is draining and has no attempt left. */
    public SlotReplica<P> addReplica(
            String model, String digest, Priority priority, ReplicaExecutor<P> executor, Runnable onDrained) {
        SlotReplica<P> replica = new SlotReplica<>(model, digest, priority, executor, onDrained, new SlotUsage(limits));
        replica.sequence = addedCount++;
        replica.chargedUntilAtDeactivation = chargedUntilNanos;
        replica.modelReplicas = replicasByModel.computeIfAbsent(model, _ -> new ArrayList<>(1));
        replica.modelReplicas.add(replica);
        activateReplica(replica);
        return replica;
    }

    private void activateReplica(SlotReplica<P> replica) {
        if (!replica.active) {
            replica.active = true;
            replica.usage.discardSlotTime(getExpiredNanos(replica) - replica.expiredNanosAtDeactivation);
            replica.usage.charge(chargedUntilNanos - replica.chargedUntilAtDeactivation, 0, false);
            int index = replicas.size();
            while (index > 0 && replicas.get(index - 1).sequence > replica.sequence) {
                index--;
            }
            replicas.add(index, replica);
        }
    }

    private long getExpiredNanos(SlotReplica<P> replica) {
        return expiredNanosByRank[SlotOrder.getPriorityRank(replica.priority)];
    }

    private void deactivateIdleReplicas() {
        int keptCount = 0;
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            if (replica.isIdle()) {
                replica.active = false;
                replica.expiredNanosAtDeactivation = getExpiredNanos(replica);
                replica.chargedUntilAtDeactivation = chargedUntilNanos;
                replica.usage.clearClaims();
            } else {
                replicas.set(keptCount++, replica);
            }
        }
        while (replicas.size() > keptCount) {
            replicas.removeLast();
        }
    }

    /** Returns the slots that are neither exclusive nor part of a guaranteed share. */
    public double getUnreservedSlots() {
        return table.getSharedCount()
                - replicasWithShare.stream()
                        .mapToDouble(SlotReplica::getReservedShare)
                        .sum();
    }

    /** Returns the exclusive slots of the replicas that accept attempts. */
    public int countReadyExclusiveSlots() {
        return (int) slots.stream()
                .filter(slot -> slot.owner != null && slot.owner.accepting)
                .count();
    }

    /** Returns the guaranteed shares of the replicas that accept attempts. */
    public double sumReadyShares() {
        return replicasWithShare.stream()
                .filter(replica -> replica.accepting)
                .mapToDouble(SlotReplica::getReservedShare)
                .sum();
    }

    /** Returns whether the reserves may grow by {@code addedSlots}. */
    public boolean canReserve(double addedSlots) {
        return addedSlots <= getUnreservedSlots() + SHARE_TOLERANCE;
    }

    /** Sets a reserve that {@link #canReserve} has allowed. A claimed slot's batch runs until the owner needs it. */
    public void setReserve(SlotReplica<P> replica, int exclusiveSlotCount, double reservedShare) {
        chargeSlotTime();
        replica.modelReplicas.forEach(this::activateReplica);
        replica.usage.setShare(reservedShare);
        if (reservedShare > 0) {
            replicasWithShare.add(replica);
        } else {
            replicasWithShare.remove(replica);
        }
        if (exclusiveSlotCount == replica.getExclusiveSlotCount()) {
            return;
        }
        table.setExclusiveCount(replica, exclusiveSlotCount);
        replica.executor.setExclusiveSlots((BitSet) replica.exclusiveSlots.clone());
    }

    public void setPriority(SlotReplica<P> replica, Priority priority) {
        if (priority != replica.priority) {
            activateReplica(replica);
            replica.priority = priority;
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
        if (replica.active || replica.getExclusiveSlotCount() > 0 || replica.getReservedShare() > 0) {
            setReserve(replica, 0, 0);
        } else {
            drainedIdleReplicas.add(replica);
        }
    }

    /** Refuses the replica's attempts, and stops those that have started. */
    public void refuseAttempts(SlotReplica<P> replica, Refused.Cause cause) {
        replica.listAttempts().forEach(attempt -> stopAttempt(replica, attempt, cause));
    }

    /** Removes a replica whose process is being stopped. Its started attempts fail with {@code errorMessage}. */
    public void removeReplica(SlotReplica<P> replica, String errorMessage) {
        drainReplica(replica);
        replica.draining = false;
        replicas.remove(replica);
        replica.modelReplicas.remove(replica);
        if (replica.modelReplicas.isEmpty()) {
            replicasByModel.remove(replica.model);
        }
        List.copyOf(replica.queue).forEach(attempt -> stopAttempt(replica, attempt, Refused.Cause.NOT_READY));
        for (Batch<P> batch : List.copyOf(replica.batches)) {
            endBatch(batch);
            batch.attempts.forEach(attempt -> attempt.failWithProcess(errorMessage));
        }
    }

    /** Must follow every series of changes to replicas or reserves. Starts what can start, and reports drained replicas. */
    public void applyChanges() {
        while (!drainedIdleReplicas.isEmpty()) {
            reportIfDrained(drainedIdleReplicas.remove());
        }
        for (SlotReplica<P> replica : replicas) {
            if (table.countUsableSlots(replica) == 0) {
                refuseWaiting(replica);
            }
        }
        assignSlots();
        List.copyOf(replicas).forEach(this::checkDrained);
        deactivateIdleReplicas();
    }

    /** Every slot is exclusive to other replicas, so the gateways should try another worker. */
    private void refuseWaiting(SlotReplica<P> replica) {
        replica.listAttempts().stream()
                .filter(attempt -> !attempt.isRunning())
                .forEach(attempt -> stopAttempt(replica, attempt, Refused.Cause.BUSY));
    }

    private void checkDrained(SlotReplica<P> replica) {
        if (reportIfDrained(replica)) {
            // Removing the replica frees the slots of its cancelled attempts.
            assignSlots();
        }
    }

    private boolean reportIfDrained(SlotReplica<P> replica) {
        boolean drained = replica.draining && !replica.hasPendingAttempts();
        if (drained) {
            replica.draining = false;
            replica.onDrained.run();
        }
        return drained;
    }

    @Nullable
    SlotReplica<P> findAcceptingReplica(String model, String digest, String runtime, long memoryBytes) {
        List<SlotReplica<P>> candidates = replicasByModel.getOrDefault(model, List.of());
        for (int index = 0; index < candidates.size(); index++) {
            SlotReplica<P> replica = candidates.get(index);
            if (replica.accepting && RolloutRecords.matchesVersion(digest, runtime, memoryBytes, replica.version)) {
                if (!replica.active) {
                    deactivateIdleReplicas();
                    activateReplica(replica);
                }
                return replica;
            }
        }
        return null;
    }

    /** Starts, queues or refuses an attempt for an accepting replica. */
    void submitAttempt(SlotReplica<P> replica, Attempt<P> attempt) {
        if (attempt.isExpired(attempt.arrivalNanos)) {
            attempt.refuseAttempt(Refused.Cause.EXPIRED, 0);
            return;
        }
        if (attempt.isOutputBackedUp()) {
            attempt.refuseAttempt(Refused.Cause.BUSY, 0);
            return;
        }
        // Waiting attempts whose rank has risen since the last event go first.
        assignSlots();
        activateReplica(replica);
        // The replica has the rank of a lowered attempt only once that is in its queue.
        replica.hadLoweredAttempt |= attempt.isLowered();
        BitSet available = replica.executor.canStartBatch() && !attempt.isLowered()
                ? order.findAvailableSlots(replica, attempt.acceptsSharedSlot(), true)
                : null;
        if (attempt.dispatch.getMaxWaitNanos() < 0
                && available != null
                && available.stream().anyMatch(index -> slots.get(index).occupant != null)
                && replica.usage.getClaim() != SlotUsage.Claim.BORROWED) {
            // The two may have to take turns, for which the attempt has no time.
            available = null;
        }
        // A slot can have become available since then, by the clock alone. It belongs to the waiting attempts too.
        if (available != null && !replica.isWaitingForSlot(hasSharedSlot(available))) {
            startBatch(replica, List.of(attempt), available);
            attempt.onAccepted(0);
        } else if ((attempt.isLowered() ? table.getSharedCount() : table.countUsableSlots(replica)) == 0) {
            attempt.refuseAttempt(Refused.Cause.BUSY, limits.maxQueueNanos());
        } else {
            enqueueOrRefuse(replica, attempt);
        }
        assignSlots();
    }

    private void enqueueOrRefuse(SlotReplica<P> replica, Attempt<P> attempt) {
        long waitNanos = Math.max(
                1, estimator.estimateWaitNanos(replica, attempt.acceptsSharedSlot(), attempt.dispatch.getRank()));
        if ((attempt.dispatch.getMode() == DispatchMode.QUEUE || waitNanos <= attempt.dispatch.getMaxWaitNanos())
                && hasQueueCapacity(replica, attempt, waitNanos)) {
            replica.enqueueAttempt(attempt);
            queueBytes += attempt.inputBytes;
            expiryTimer.scheduleBy(attempt.getExpiryNanos());
            attempt.onAccepted(waitNanos);
        } else {
            attempt.refuseAttempt(Refused.Cause.BUSY, waitNanos);
        }
    }

    private boolean hasQueueCapacity(SlotReplica<P> replica, Attempt<P> attempt, long waitNanos) {
        int length = replica.countQueuedUpTo(attempt.dispatch.getRank());
        int concurrency = table.countConcurrentAttempts(replica);
        // An attempt at the head is exempt from the byte limit, so that no model or tenant can take another's queue.
        return length == 0
                || (queueBytes + attempt.inputBytes <= limits.maxQueueBytes()
                        && length < limits.maxQueuePerSlot() * concurrency
                        && (length < limits.minQueuePerSlot() * concurrency || waitNanos <= limits.maxQueueNanos()));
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
        Batch<P> batch = attempt.batch;
        if (attempt.stopped || (batch != null && batch.hasEnded())) {
            return;
        }
        attempt.stopped = true;
        if (batch == null) {
            chargeSlotTime();
            dequeueAttempt(replica, attempt);
        } else {
            batch.cancelIfUnneeded();
        }
        attempt.refuseAttempt(cause, 0);
    }

    private void stopExpiredAttempts() {
        long nowNanos = scheduler.getNanos();
        for (SlotReplica<P> replica : List.copyOf(replicas)) {
            for (Attempt<P> attempt : replica.listAttempts()) {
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
            replica.usage.charge(elapsedNanos, replica.heldSharedCount, replica.isWaitingForSharedSlot());
            chargeModel(replica, elapsedNanos);
        }
        for (int index = 0; elapsedNanos > 0 && index < replicas.size(); index++) {
            discardExpiredSlotTime(replicas.get(index));
        }
    }

    private void chargeModel(SlotReplica<P> replica, long elapsedNanos) {
        double share = 0;
        int slotCount = 0;
        for (int index = 0; replica.getReservedShare() == 0 && index < replica.modelReplicas.size(); index++) {
            SlotReplica<P> other = replica.modelReplicas.get(index);
            share += other.getReservedShare();
            slotCount += other.heldSharedCount;
        }
        replica.usage.chargeModel(elapsedNanos, share, slotCount);
    }

    private void discardExpiredSlotTime(SlotReplica<P> replica) {
        long expiredNanos = replica.usage.getExpiredNanos();
        expiredNanosByRank[SlotOrder.getPriorityRank(replica.priority)] += Math.max(0, expiredNanos);
        for (int index = 0; expiredNanos > 0 && index < replicas.size(); index++) {
            if (replicas.get(index).priority == replica.priority) {
                replicas.get(index).usage.discardSlotTime(expiredNanos);
            }
        }
    }

    /** Gives every waiting attempt the slots that it is entitled to. Ranks do not change meanwhile, so this ends. */
    private void assignSlots() {
        chargeSlotTime();
        while (assignNextBatch()) {}
        boolean contended = false;
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> replica = replicas.get(index);
            contended |= replica.heldSharedCount < table.getSharedCount() && replica.isWaitingForSharedSlot();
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

    private boolean hasSharedSlot(BitSet slotIndexes) {
        for (int index = slotIndexes.nextSetBit(0); index >= 0; index = slotIndexes.nextSetBit(index + 1)) {
            if (slots.get(index).owner == null) {
                return true;
            }
        }
        return false;
    }

    /** Serves the highest-ranked replica that has a waiting attempt and available slots. Returns false if none has. */
    private boolean assignNextBatch() {
        SlotReplica<P> replica = null;
        BitSet slotIndexes = null;
        for (int index = 0; index < replicas.size(); index++) {
            SlotReplica<P> candidate = replicas.get(index);
            if (candidate.countWaiting() > 0
                    && (replica == null || order.precedes(candidate, replica))
                    && (candidate.executor.canStartBatch() || candidate.findSuspendedBatch(true) != null)) {
                BitSet available = order.findAvailableSlots(
                        candidate,
                        candidate.isWaitingForSharedSlot(),
                        candidate.executor.canStartBatch()
                                ? candidate.isWaitingForSlot(false)
                                : candidate.findSuspendedBatch(false) != null);
                if (available != null) {
                    replica = candidate;
                    slotIndexes = available;
                }
            }
        }
        if (replica == null || slotIndexes == null) {
            return false;
        }
        boolean sharedSlot = hasSharedSlot(slotIndexes);
        Batch<P> suspended = replica.findSuspendedBatch(sharedSlot);
        if (suspended != null) {
            preemptOccupants(slotIndexes);
            table.occupySlots(suspended, slotIndexes);
            suspended.resume(slotIndexes, scheduler.getNanos());
            return true;
        }
        Attempt<P> first = Objects.requireNonNull(replica.findQueuedAttempt(sharedSlot));
        boolean expired =
                first.isExpired(scheduler.getNanos()) || replica.causesSmallBatches(first, scheduler.getNanos());
        if (expired || first.isOutputBackedUp()) {
            stopAttempt(replica, first, expired ? Refused.Cause.EXPIRED : Refused.Cause.BUSY);
        } else {
            startBatch(replica, dequeueBatch(replica, first, sharedSlot), slotIndexes);
        }
        return true;
    }

    /** Takes {@code first}, and the queued attempts that can join it without making any of them miss its deadline. */
    private List<Attempt<P>> dequeueBatch(SlotReplica<P> replica, Attempt<P> first, boolean sharedSlot) {
        dequeueAttempt(replica, first);
        int maxSize = replica.executor.getMaxBatchSize();
        if (maxSize == 1 || replica.queue.isEmpty()) {
            return List.of(first);
        }
        long nowNanos = scheduler.getNanos();
        long remainingNanos = first.getBatchLimitNanos(nowNanos);
        List<Attempt<P>> attempts = new ArrayList<>(List.of(first));
        // Rotating the queue keeps the order of the others, and costs less than removals from its middle.
        for (int count = replica.queue.size(); count > 0; count--) {
            Attempt<P> other = replica.queue.remove();
            long joinedNanos = Math.min(remainingNanos, other.getBatchLimitNanos(nowNanos));
            if (attempts.size() < maxSize
                    && first.canShareBatch(other)
                    && replica.estimateServiceNanos(attempts.size() + 1) <= joinedNanos
                    && (!sharedSlot || other.acceptsSharedSlot())
                    && !other.isExpired(nowNanos)
                    && !other.isOutputBackedUp()
                    && replica.executor.canJoin(first.input, other.input, attempts.size() + 1)) {
                queueBytes -= other.inputBytes;
                attempts.add(other);
                remainingNanos = joinedNanos;
            } else {
                replica.queue.add(other);
            }
        }
        return attempts;
    }

    private void startBatch(SlotReplica<P> replica, List<Attempt<P>> attempts, BitSet slotIndexes) {
        preemptOccupants(slotIndexes);
        Batch<P> batch = new Batch<>(replica, attempts, slotIndexes, scheduler, completionListener);
        table.occupySlots(batch, slotIndexes);
        replica.batches.add(batch);
        batchCount++;
        for (int index = 0; index < attempts.size(); index++) {
            attempts.get(index).batch = batch;
            expiryTimer.scheduleBy(attempts.get(index).getExpiryNanos());
        }
    }

    private void preemptOccupants(BitSet slotIndexes) {
        for (int index = slotIndexes.nextSetBit(0); index >= 0; index = slotIndexes.nextSetBit(index + 1)) {
            Batch<P> preempted = slots.get(index).occupant;
            if (preempted != null) {
                preemptionCount++;
                table.vacateSlotsOf(preempted);
                preempted.suspend(scheduler.getNanos());
                if (table.countUsableSlots(preempted.replica) == 0) {
                    refuseWaiting(preempted.replica);
                } else if (preempted.isLowered() && preempted.replica.getExclusiveSlotCount() > 0) {
                    // Its thread would go on, on the CPUs of the reserve.
                    preempted.attempts.forEach(attempt -> stopAttempt(preempted.replica, attempt, Refused.Cause.BUSY));
                }
            }
        }
    }

    private void finishBatch(Batch<P> batch, List<RequestOutcome<P>> outcomes, ExecutionTime time) {
        SlotReplica<P> replica = batch.replica;
        // A batch that removeReplica has failed has ended already.
        if (!batch.hasEnded()) {
            endBatch(batch);
            replica.usage.recordExecution(time);
            long runNanos = batch.getRunNanos(scheduler.getNanos());
            // A stopped batch would have taken longer still, so it can only raise the estimate.
            if (batch.isCancelled() ? runNanos > replica.getServiceNanos() : hasResult(outcomes)) {
                replica.recordServiceTime(runNanos, batch.getCallNanos(), batch.attempts.size());
            }
            assignSlots();
        }
        for (int index = 0; index < batch.attempts.size(); index++) {
            batch.attempts.get(index).complete(outcomes.get(index), time);
        }
        checkDrained(replica);
    }

    private boolean hasResult(List<RequestOutcome<P>> outcomes) {
        for (int index = 0; index < outcomes.size(); index++) {
            if (outcomes.get(index).status() == Completed.Status.OK) {
                return true;
            }
        }
        return false;
    }

    private void endBatch(Batch<P> batch) {
        chargeSlotTime();
        batch.endBatch(scheduler.getNanos());
        batch.replica.batches.remove(batch);
        table.vacateSlotsOf(batch);
    }
}
