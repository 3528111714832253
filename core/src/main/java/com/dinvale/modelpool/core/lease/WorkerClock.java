package com.dinvale.modelpool.core.lease;

/**
 * Compares the clock of one worker process with the gateway's. A hypervisor can stop every clock of a gateway, whose lease
 * then seems to last; the worker's clock, which each result carries, shows the time that has passed.
 */
final class WorkerClock {
    /** Identifies the worker's process; 0 if unknown. */
    final long processStartNanos;

    /** The gateway's time at the first message. This clock cannot check a lease that has started earlier. */
    final long firstContactNanos;

    private final Sample current = new Sample();

    /** From before the start of the lease, or from the first message until the next renewal. */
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

    WorkerClock(long processStartNanos, long firstContactNanos) {
        this.processStartNanos = processStartNanos;
        this.firstContactNanos = firstContactNanos;
    }

    /** Ends {@code lease} and returns true if a message with the worker's time {@code workerNanos} shows that it has run out. */
    boolean checkLease(ApprovalLease lease, long workerNanos, long maxDelayNanos, long nowNanos) {
        long offsetNanos = workerNanos - nowNanos;
        boolean first = current.receivedNanos == 0;
        // A fall of the offset beyond maxDelayNanos is a stop of the worker's clock, which would hide one of the
        // gateway's.
        long fallNanos = first ? 0 : current.offsetNanos - current.getDriftNanos(workerNanos) - offsetNanos;
        current.offsetNanos = offsetNanos + Math.max(0, Math.min(fallNanos, maxDelayNanos));
        current.workerNanos = workerNanos;
        current.receivedNanos = nowNanos;
        if (first || nextBaseline.receivedNanos < lease.getStartNanos()) {
            baseline.copyFrom(first ? current : nextBaseline);
            nextBaseline.copyFrom(current);
        }
        long stoppedNanos = offsetNanos - baseline.offsetNanos - baseline.getDriftNanos(workerNanos);
        boolean ended = nowNanos + stoppedNanos >= lease.getExpiryNanos() && lease.isValid(nowNanos);
        if (ended) {
            lease.endLease(nowNanos);
        }
        // A sample from before an early end would show the same stop again.
        if (nextBaseline.receivedNanos <= lease.getEndedNanos()) {
            nextBaseline.copyFrom(current);
        }
        return ended;
    }
}
