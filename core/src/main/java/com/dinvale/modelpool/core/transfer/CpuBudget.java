package com.dinvale.modelpool.core.transfer;

import java.util.function.LongSupplier;

/**
 * Limits the transfer thread to the CPU time that a worker's reserves are not using. Priorities cannot do that: with an
 * equal one the thread takes half of a busy slot, and with a lower one unreserved requests starve it
 * (journal/transfer-pacing.md). {@link #setShares} may be called from any thread; the rest is confined to that thread.
 */
public final class CpuBudget {
    /** A fully reserved worker still makes progress, at about 10 MB/s. */
    static final double MIN_SHARE = 0.02;

    /** The limit on both credit and debt. It covers the chunks in flight, and lets a small artifact pass at once. */
    static final long BURST_NANOS = 50_000_000;

    /** The share may rise during a wait. */
    private static final long MAX_WAIT_NANOS = 100_000_000;

    /** The time in which the least share earns one burst. */
    private static final long PROGRESS_PERIOD_NANOS = (long) (BURST_NANOS / MIN_SHARE);

    private final LongSupplier threadCpuNanos;
    private volatile double share = 1;
    private volatile double prefetchShare = 1;
    private boolean metering;
    private long sampleNanos;
    private long sampleCpuNanos;
    private double creditNanos;
    private long periodStartNanos;

    /** The CPU time in this period that followed a permission to continue. */
    private long permittedCpuNanos;

    public CpuBudget(LongSupplier threadCpuNanos) {
        this.threadCpuNanos = threadCpuNanos;
    }

    /**
     * A value of 1 or more means no limit.
     *
     * @param spareCpus what the reserves are not using
     * @param idleCpus what no request is using, which is the limit for prefetches
     */
    public void setShares(double spareCpus, double idleCpus) {
        share = Math.max(MIN_SHARE, spareCpus);
        prefetchShare = Math.clamp(idleCpus, MIN_SHARE, share);
    }

    public boolean isLimited() {
        return share < 1;
    }

    /** Returns how long to wait before asking again, or 0 if a transfer of {@code priority} may continue. */
    public long getWaitNanos(FetchPriority priority, long nowNanos) {
        double currentShare = priority == FetchPriority.PREFETCH ? prefetchShare : share;
        if (currentShare >= 1 || priority == FetchPriority.CRITICAL) {
            metering &= currentShare < 1;
            return 0;
        }
        long cpuNanos = threadCpuNanos.getAsLong();
        if (metering) {
            permittedCpuNanos += creditNanos >= 0 ? cpuNanos - sampleCpuNanos : 0;
            double earnedNanos = currentShare * (nowNanos - sampleNanos) - (cpuNanos - sampleCpuNanos);
            creditNanos = Math.clamp(creditNanos + earnedNanos, -BURST_NANOS, BURST_NANOS);
        }
        if (!metering || nowNanos - periodStartNanos >= PROGRESS_PERIOD_NANOS) {
            // Timers and connections are charged too, and may alone exceed a small share. Transfers must still
            // progress.
            if (metering && creditNanos < 0 && permittedCpuNanos < BURST_NANOS / 2) {
                creditNanos = (double) (BURST_NANOS - permittedCpuNanos);
            }
            periodStartNanos = nowNanos;
            permittedCpuNanos = 0;
        }
        metering = true;
        sampleNanos = nowNanos;
        sampleCpuNanos = cpuNanos;
        return creditNanos >= 0 ? 0 : Math.clamp((long) (-creditNanos / currentShare), 1_000_000, MAX_WAIT_NANOS);
    }
}
