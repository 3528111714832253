package com.dinvale.modelpool.core.capacity;

import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.InvalidInputException;

/**
 * What a critical model's reserve must sustain.
 *
 * @param rate requests per second
 * @param failureShare the share of the model's replicas that fail at once
 * @param maxUtilization the limit on the busy share of the surviving slots, as a margin for errors in the other values
 * @param batchSize the requests that arrive together; the batches are Poisson arrivals
 */
public record ReserveGoal(
        double rate,
        ServiceTimes serviceTimes,
        long budgetNanos,
        double failureShare,
        int slotsPerReplica,
        long roundTripNanos,
        double maxUtilization,
        int batchSize) {
    static final int MAX_BUSY_SLOTS = 100_000;

    public ReserveGoal {
        require(rate > 0 && Double.isFinite(rate), "rate is " + rate + "; expected a number above 0");
        require(
                failureShare >= 0 && failureShare <= 0.9,
                "failure share is " + failureShare + "; expected 0 to 0.9, such as 0.1 for 10%");
        require(
                slotsPerReplica >= 1 && slotsPerReplica <= 1024,
                "slots per replica is " + slotsPerReplica + "; expected 1 to 1024");
        require(
                maxUtilization >= 0.1 && maxUtilization <= 1,
                "max utilization is " + maxUtilization + "; expected 0.1 to 1");
        require(batchSize >= 1 && batchSize <= 10_000, "batch size is " + batchSize + "; expected 1 to 10000");
        long serviceP99Nanos = (long) serviceTimes.getPercentileNanos(99);
        require(
                budgetNanos > serviceP99Nanos + 2.0 * roundTripNanos,
                "p99 budget " + Durations.formatNanos(budgetNanos) + " must exceed the p99 of the service time, "
                        + Durations.formatNanos(serviceP99Nanos) + ", plus two round trips of "
                        + Durations.formatNanos(roundTripNanos));
        require(
                rate * (serviceTimes.getMeanNanos() + (double) roundTripNanos) / 1e9 <= MAX_BUSY_SLOTS,
                "rate " + rate + " would keep more than " + MAX_BUSY_SLOTS + " slots busy");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new InvalidInputException(message);
        }
    }
}
