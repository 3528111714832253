package com.dinvale.modelpool.core.capacity;

/**
 * The smallest reserve that meets a {@link ReserveGoal}.
 *
 * @param slots the exclusive slots, which suffice without a failure
 * @param usableSlots the slots that all replicas can use; those beyond {@code slots} are shared ones, which they preempt
 * @param busySlots the mean number of slots that the traffic occupies
 * @param survivingSlots the usable slots that remain after the failure
 * @param p99Nanos the predicted p99 without a failure
 * @param p99AfterFailureNanos the predicted p99 until the lost replicas are replaced
 * @param hedgedLatencyNanos the latency of a request that is running on a worker when it stops
 */
public record ReservePlan(
        int slots,
        int replicas,
        int usableSlots,
        double busySlots,
        int survivingSlots,
        long p99Nanos,
        long p99AfterFailureNanos,
        long hedgedLatencyNanos) {
    /** Converts a plan whose unit is the slots of one request to single slots. */
    public ReservePlan multiplySlots(int threadCount) {
        return new ReservePlan(
                slots * threadCount,
                replicas,
                usableSlots * threadCount,
                busySlots * threadCount,
                survivingSlots * threadCount,
                p99Nanos,
                p99AfterFailureNanos,
                hedgedLatencyNanos);
    }

    ReservePlan addLatency(long nanos) {
        return new ReservePlan(
                slots,
                replicas,
                usableSlots,
                busySlots,
                survivingSlots,
                p99Nanos + nanos,
                p99AfterFailureNanos + nanos,
                hedgedLatencyNanos + nanos);
    }
}
