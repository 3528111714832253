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

    /** The running and the suspended attempts, oldest first. */
    final List<Attempt<P>> started = new ArrayList<>(2);

    final BitSet exclusiveSlots = new BitSet();
    Priority priority;
    boolean accepting;
    boolean draining;

    private long serviceNanos;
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

    public long getServiceNanos() {
        return serviceNanos;
    }

    public int getExclusiveSlotCount() {
        return exclusiveSlots.cardinality();
    }

    public double getReservedShare() {
        return usage.getShare();
    }

    /** Sets an estimate, which the first measurement replaces. */
    void setWarmUpNanos(long nanos) {
        serviceNanos = nanos;
    }

    void recordServiceTime(long nanos) {
        // One pause of the worker must not look like a slow model.
        long sampleNanos = sampleCount == 0 ? nanos : Math.min(nanos, 4 * serviceNanos + 1_000_000);
        sampleCount = Math.min(sampleCount + 1, SERVICE_SAMPLE_WINDOW);
        serviceNanos += (sampleNanos - serviceNanos) / sampleCount;
    }

    /** An overdue attempt is expected to take as long again as it is overdue. */
    long estimateRemainingNanos(Attempt<P> attempt, long nowNanos) {
        return attempt.isCancelled() ? 1 : Math.max(1, Math.abs(serviceNanos - attempt.getRunNanos(nowNanos)));
    }

    /** Returns the attempt that gets the replica's next slot. Suspended ones go first, which bounds their number. */
    @Nullable
    Attempt<P> findNextAttempt(boolean sharedSlot) {
        for (int index = 0; index < started.size(); index++) {
            if (started.get(index).getState() == Attempt.State.SUSPENDED) {
                return started.get(index);
            }
        }
        if (!queue.isEmpty()) {
            for (Attempt<P> attempt : queue) {
                if (!sharedSlot || attempt.acceptsSharedSlot()) {
                    return attempt;
                }
            }
        }
        return null;
    }

    boolean isWaitingForSharedSlot() {
        return findNextAttempt(true) != null;
    }

    /** Returns the number of queued and suspended attempts. */
    int countWaiting() {
        int waitingCount = queue.size();
        for (int index = 0; index < started.size(); index++) {
            waitingCount += started.get(index).getState() == Attempt.State.SUSPENDED ? 1 : 0;
        }
        return waitingCount;
    }

    /** Returns the slot time that the suspended attempts are expected to need. */
    long estimateSuspendedNanos(long nowNanos) {
        long totalNanos = 0;
        for (int index = 0; index < started.size(); index++) {
            Attempt<P> attempt = started.get(index);
            totalNanos += attempt.getState() == Attempt.State.SUSPENDED ? estimateRemainingNanos(attempt, nowNanos) : 0;
        }
        return totalNanos;
    }

    /** Returns whether a gateway still awaits the reply to any attempt. */
    boolean hasPendingAttempts() {
        return !queue.isEmpty() || started.stream().anyMatch(attempt -> !attempt.isCancelled());
    }

    /** Distinguishes the replica from another of the same digest. */
    public void setVersion(ReplicaVersion next) {
        version = next;
    }
}
