package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.ArrayDeque;
import java.util.BitSet;

/** A replica as the {@link SlotScheduler} sees it: its reserve, its queue and its measured service time. */
public final class SlotReplica<P> {
    /** Unused share accumulates for at most this long. */
    private static final long CREDIT_WINDOW_NANOS = 1_000_000_000;

    private static final int SERVICE_SAMPLE_WINDOW = 8;

    final String model;
    final String digest;
    final ReplicaExecutor<P> executor;
    final Runnable onDrained;
    final ArrayDeque<Attempt<P>> queue = new ArrayDeque<>(4);
    final BitSet exclusiveSlots = new BitSet();
    Priority priority;
    double reservedShare;
    boolean accepting;
    boolean draining;
    int runningCount;

    /** Unreserved slot time received so far, on the virtual clock of its priority. */
    long virtualNanos;

    private long serviceNanos;
    private int sampleCount;
    private double creditNanos;
    private long creditUpdateNanos;

    SlotReplica(
            String model,
            String digest,
            Priority priority,
            ReplicaExecutor<P> executor,
            Runnable onDrained,
            long nowNanos) {
        this.model = model;
        this.digest = digest;
        this.priority = priority;
        this.executor = executor;
        this.onDrained = onDrained;
        creditUpdateNanos = nowNanos;
    }

    public long getServiceNanos() {
        return serviceNanos;
    }

    public int getExclusiveSlotCount() {
        return exclusiveSlots.cardinality();
    }

    public double getReservedShare() {
        return reservedShare;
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

    /** Returns whether the replica has used no more than its share of the shared slots. */
    boolean isWithinReserve(long nowNanos) {
        creditNanos = Math.min(
                creditNanos + reservedShare * (nowNanos - creditUpdateNanos), reservedShare * CREDIT_WINDOW_NANOS);
        creditUpdateNanos = nowNanos;
        return reservedShare > 0 && creditNanos >= 0;
    }

    void chargeSlotTime(boolean reserved, long nanos) {
        if (reserved) {
            creditNanos -= nanos;
        } else {
            virtualNanos += nanos;
        }
    }
}
