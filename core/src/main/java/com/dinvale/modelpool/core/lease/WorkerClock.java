package com.dinvale.modelpool.core.lease;

/**
 * Compares the clock of one worker process with the gateway's. A hypervisor can stop every clock of a gateway, whose lease
 * then seems to last; the worker's clock, which each result carries, shows the time that has passed.
 */
final class WorkerClock {
    /** Identifies the worker's process; 0 if unknown. */
    final long processStartNanos;

    private final Sample current = new Sample();

    /** From before the start of the lease, or from the first message. */
    private final Sample baseline = new Sample();

    /** Becomes the baseline once a lease has started after it. */
    private final Sample nextBaseline = new Sample();

    /** The worker's clock minus the gateway's, at {@code workerNanos}. A delayed message understates it. */
    private static final class Sample {
        long offsetNanos;
        long workerNanos;
        long receivedNanos;

        /** Returns how far the offset can have drifted by {@code otherWorkerNanos}. */
        long getDriftNanos(long otherWorkerNanos) {
            return (long) (2 * LeaseTiming.MAX_CLOCK_DRIFT * Math.abs(otherWorkerNanos - workerNanos));
        }

        void copyFrom(Sample other) {
            offsetNanos = other.offsetNanos;
            workerNanos = other.workerNanos;
            receivedNanos = other.receivedNanos;
        }
    }

    WorkerClock(long processStartNanos) {
        this.processStartNanos = processStartNanos;
    }

    /** Ends {@code lease} if a message with the worker's time {@code workerNanos} shows that it has run out. */
    void checkLease(ApprovalLease lease, long workerNanos, long nowNanos) {
        long offsetNanos = workerNanos - nowNanos;
        // Samples from before an early end would show the same stop again.
        boolean first = current.receivedNanos <= lease.getEndedNanos();
        current.offsetNanos =
                first ? offsetNanos : Math.max(offsetNanos, current.offsetNanos - current.getDriftNanos(workerNanos));
        current.workerNanos = workerNanos;
        current.receivedNanos = nowNanos;
        if (first || nextBaseline.receivedNanos < lease.getExpiryNanos() - LeaseTiming.LEASE_NANOS) {
            baseline.copyFrom(first ? current : nextBaseline);
            nextBaseline.copyFrom(current);
        }
        long stoppedNanos = offsetNanos - baseline.offsetNanos - baseline.getDriftNanos(workerNanos);
        if (nowNanos + stoppedNanos >= lease.getExpiryNanos() && lease.isValid(nowNanos)) {
            lease.endLease(nowNanos);
        }
    }
}
