package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica as the {@link SlotScheduler} sees it: its reserve, its attempts and its measured service time. */
public final class SlotReplica<P> {
    private static final int SERVICE_SAMPLE_WINDOW = 8;

    final String model;
    ReplicaVersion version;
    final ReplicaExecutor<P> executor;
    final Runnable onDrained;
    final SlotUsage usage;
    final GatewayQueues gatewayQueues = new GatewayQueues();
    final ArrayDeque<Attempt<P>> queue = new ArrayDeque<>(4);

    /** The running and the suspended batches, oldest first. */
    final List<Batch<P>> batches = new ArrayList<>(2);

    final BitSet exclusiveSlots = new BitSet();

    /** How many slots that are not its own run its batches. */
    int heldSharedCount;

    /** The worker's replicas of the same model, this one included. */
    List<SlotReplica<P>> modelReplicas = List.of();

    Priority priority;
    boolean accepting;
    boolean draining;

    /** Orders the replicas by their age. */
    long sequence;

    /** Whether the scheduler visits it. */
    boolean active;

    long expiredNanosAtDeactivation;
    long chargedUntilAtDeactivation;

    /** Whether it has ever had an attempt with a lowered priority. */
    boolean hadLoweredAttempt;

    /** How many batches it can hold, if they call other models. */
    int maxBatchCount = 1;

    /** The mean time for which a batch waits for other models. */
    private long callNanos;

    private long serviceNanos;
    private double meanBatchSize = 1;
    private int sampleCount;

    SlotReplica(
            String model,
            String digest,
            Priority priority,
            ReplicaExecutor<P> executor,
            Runnable onDrained,
            SlotUsage usage) {
        this.model = model;
        version = ReplicaVersion.newBuilder().setDigest(digest).build();
        this.priority = priority;
        this.executor = executor;
        this.onDrained = onDrained;
        this.usage = usage;
    }

    /** Returns the mean time for which a batch holds its slots. */
    public long getServiceNanos() {
        return serviceNanos;
    }

    public int getExclusiveSlotCount() {
        return exclusiveSlots.cardinality();
    }

    public double getReservedShare() {
        return usage.getShare();
    }

    double getMeanBatchSize() {
        return meanBatchSize;
    }

    /** Sets an estimate, which the first measurement replaces. */
    void setWarmUpNanos(long nanos) {
        serviceNanos = nanos;
    }

    void recordServiceTime(long nanos, long batchCallNanos, int batchSize) {
        // One pause of the worker must not look like a slow model.
        long sampleNanos = sampleCount == 0 ? nanos : Math.min(nanos, 4 * serviceNanos + 1_000_000);
        sampleCount = Math.min(sampleCount + 1, SERVICE_SAMPLE_WINDOW);
        serviceNanos += (sampleNanos - serviceNanos) / sampleCount;
        callNanos += (batchCallNanos - callNanos) / sampleCount;
        meanBatchSize += (batchSize - meanBatchSize) / sampleCount;
    }

    /** Returns whether its own batches leave its process no capacity for another, whichever slots are idle. */
    boolean isFull() {
        return !batches.isEmpty() && !executor.canStartBatch();
    }

    /** Returns when a full replica is expected to start the attempt that follows {@code queuedCount} others. */
    long estimateVacancyNanos(int queuedCount) {
        return (serviceNanos + callNanos) * (queuedCount / executor.getMaxBatchSize() + 1) / batches.size();
    }

    /** Assumes the worst for a batch above the mean size: that joining requests gains nothing. */
    long estimateServiceNanos(int batchSize) {
        return (long) ((double) serviceNanos * Math.max(1, batchSize / meanBatchSize));
    }

    /** Returns the size of the largest batch that {@code attempt} can be in, if that starts at {@code startNanos}. */
    private int computeMaxBatchSize(Attempt<P> attempt, long startNanos) {
        double serviceCount = (double) attempt.getBatchLimitNanos(startNanos) / (double) Math.max(1, serviceNanos);
        return serviceCount < 1 ? 1 : Math.clamp((long) (serviceCount * meanBatchSize), 1, executor.getMaxBatchSize());
    }

    /**
     * Returns whether the deadline of {@code first} allows only a small batch, whose time would do the same to the attempts
     * behind it. Small batches lengthen the queue, so the throughput would stay low for as long as the load lasts.
     */
    boolean causesSmallBatches(Attempt<P> first, long nowNanos) {
        if (queue.size() < 2 || executor.getMaxBatchSize() == 1) {
            return false;
        }
        int ownSize = computeMaxBatchSize(first, nowNanos);
        int fullSize = Math.min(queue.size(), computeMaxBatchSize(queue.getLast(), nowNanos));
        if (ownSize >= fullSize) {
            return false;
        }
        Attempt<P> next = queue.stream().skip(ownSize).findFirst().orElseThrow();
        return computeMaxBatchSize(next, nowNanos + estimateServiceNanos(ownSize)) < fullSize
                && first.canShareBatch(next)
                && executor.canJoin(first.input, next.input, ownSize + 1);
    }

    /** Returns the sum, over all slots, of the time that {@code attemptCount} queued attempts are expected to take. */
    long estimateSlotNanos(int attemptCount) {
        return (long) ((double) serviceNanos * executor.getSlotsPerBatch() * attemptCount / meanBatchSize);
    }

    /** An overdue batch is expected to take as long again as it is overdue. */
    long estimateRemainingNanos(Batch<P> batch, long nowNanos) {
        return batch.isCancelled() ? 1 : Math.max(1, Math.abs(serviceNanos - batch.getRunNanos(nowNanos)));
    }

    /** Returns the oldest suspended batch. It goes before the queue, which bounds the number of such batches. */
    @Nullable
    Batch<P> findSuspendedBatch(boolean sharedSlot) {
        for (int index = 0; index < batches.size(); index++) {
            if (batches.get(index).isSuspended()
                    && (sharedSlot || !batches.get(index).isLowered())) {
                return batches.get(index);
            }
        }
        return null;
    }

    /** Returns the queued attempt that begins the next batch, on a set of slots that may include a shared one. */
    @Nullable
    Attempt<P> findQueuedAttempt(boolean sharedSlot) {
        if (!queue.isEmpty()) {
            for (Attempt<P> attempt : queue) {
                if (sharedSlot ? attempt.acceptsSharedSlot() : !attempt.isLowered()) {
                    return attempt;
                }
            }
        }
        return null;
    }

    boolean isWaitingForSlot(boolean sharedSlot) {
        return findSuspendedBatch(sharedSlot) != null || findQueuedAttempt(sharedSlot) != null;
    }

    /** Returns the highest priority of the work that holds or awaits a shared slot, if all of it is lowered. */
    @Nullable
    Priority findLoweredPriority() {
        if (!hadLoweredAttempt) {
            return null;
        }
        List<Attempt<P>> competing = new ArrayList<>(queue);
        for (Batch<P> batch : batches) {
            // A preemption must not change the rank, or two replicas would preempt each other without end.
            if (!batch.awaitsCalls() && !batch.isRunningOn(exclusiveSlots)) {
                competing.add(batch.attempts.getFirst());
            }
        }
        if (competing.isEmpty() || !competing.stream().allMatch(Attempt::isLowered)) {
            return null;
        }
        return competing.stream().allMatch(attempt -> attempt.dispatch.getLoweredPriority() == Priority.BULK)
                ? Priority.BULK
                : Priority.STANDARD;
    }

    boolean isWaitingForSharedSlot() {
        return isWaitingForSlot(true);
    }

    /** Inserts {@code attempt} behind the queued attempts of its own rank and of lower ones. */
    void enqueueAttempt(Attempt<P> attempt) {
        int overtakenCount = queue.size() - countQueuedUpTo(attempt.dispatch.getRank());
        for (int index = 0; index < overtakenCount; index++) {
            queue.addFirst(queue.removeLast());
        }
        queue.add(attempt);
        for (int index = 0; index < overtakenCount; index++) {
            queue.add(queue.removeFirst());
        }
    }

    /** Returns the number of queued attempts that one of {@code rank} would not overtake. */
    int countQueuedUpTo(int rank) {
        int count = queue.size();
        if (count > 0 && queue.getLast().dispatch.getRank() > rank) {
            for (Attempt<P> attempt : queue) {
                count -= attempt.dispatch.getRank() > rank ? 1 : 0;
            }
        }
        return count;
    }

    /** Returns the number of queued and suspended attempts. */
    int countWaiting() {
        int waitingCount = queue.size();
        for (int index = 0; index < batches.size(); index++) {
            Batch<P> batch = batches.get(index);
            waitingCount += batch.isSuspended() ? batch.attempts.size() : 0;
        }
        return waitingCount;
    }

    /** Returns the slot time that the suspended batches are expected to need. */
    long estimateSuspendedNanos(long nowNanos) {
        long totalNanos = 0;
        for (int index = 0; index < batches.size(); index++) {
            Batch<P> batch = batches.get(index);
            totalNanos += batch.isSuspended() ? estimateRemainingNanos(batch, nowNanos) : 0;
        }
        return totalNanos * executor.getSlotsPerBatch();
    }

    /** Returns the queued attempts, and those of the batches. */
    List<Attempt<P>> listAttempts() {
        List<Attempt<P>> attempts = new ArrayList<>(queue);
        batches.forEach(batch -> attempts.addAll(batch.attempts));
        return attempts;
    }

    /** Returns whether it has no work, and borrows no share. The credit of a share of its own can be added afterwards. */
    boolean isIdle() {
        boolean idle = queue.isEmpty() && batches.isEmpty() && !draining && !executor.needsIdleSlots();
        for (int index = 0; idle && getReservedShare() == 0 && index < modelReplicas.size(); index++) {
            idle = modelReplicas.get(index).getReservedShare() == 0;
        }
        return idle;
    }

    /** Returns whether a gateway still awaits the reply to any attempt. */
    boolean hasPendingAttempts() {
        return !queue.isEmpty() || batches.stream().anyMatch(batch -> !batch.isCancelled());
    }

    /** Distinguishes the replica from another of the same digest. */
    public void setVersion(ReplicaVersion next) {
        version = next;
    }
}
