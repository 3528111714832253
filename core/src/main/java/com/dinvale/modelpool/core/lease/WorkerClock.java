package com.dinvale.modelpool.core.lease;

/**
 * Compares the clock of one worker process with the gateway's. A hypervisor can stop every clock of a gateway, whose lease
 * then seems to last; the worker's clock, which each result carries, shows the time that has passed.
 */
final class WorkerClock {
    /** Identifies the worker's process; 0 if unknown. */
    final long processStartNanos;

    private final OffsetBound current = new OffsetBound();

    /** From before the start of the lease, or from the first message. */
    private final OffsetBound baseline = new OffsetBound();

    /** Becomes the baseline once a lease has started after it. */
    private final OffsetBound nextBaseline = new OffsetBound();

    /** A lower bound on the worker's clock minus the gateway's. */
    private static final class OffsetBound {
        long offsetNanos;
        long sampleNanos;

        long getOffsetNanos(long nowNanos) {
            return offsetNanos - (long) (2 * LeaseTiming.MAX_CLOCK_DRIFT * (nowNanos - sampleNanos));
        }

        void setSample(long newOffsetNanos, long newSampleNanos) {
            offsetNanos = newOffsetNanos;
            sampleNanos = newSampleNanos;
        }
    }

    WorkerClock(long processStartNanos) {
        this.processStartNanos = processStartNanos;
    }

    /** Ends {@code lease} if a message with the worker's time {@code workerNanos} shows that it has run out. */
    void checkLease(ApprovalLease lease, long workerNanos, long nowNanos) {
        long offsetNanos = workerNanos - nowNanos;
        // Samples from before an early end would show the same stop again.
        if (current.sampleNanos <= lease.getEndedNanos()) {
            current.setSample(offsetNanos, nowNanos);
            baseline.setSample(offsetNanos, nowNanos);
            nextBaseline.setSample(offsetNanos, nowNanos);
        }
        current.setSample(Math.max(offsetNanos, current.getOffsetNanos(nowNanos)), nowNanos);
        if (nextBaseline.sampleNanos < lease.getExpiryNanos() - LeaseTiming.LEASE_NANOS) {
            baseline.setSample(nextBaseline.offsetNanos, nextBaseline.sampleNanos);
            nextBaseline.setSample(current.offsetNanos, nowNanos);
        }
        if (workerNanos - baseline.getOffsetNanos(nowNanos) >= lease.getExpiryNanos() && lease.isValid(nowNanos)) {
            lease.endLease(nowNanos);
        }
    }
}
