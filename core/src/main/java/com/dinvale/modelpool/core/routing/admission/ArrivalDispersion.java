package com.dinvale.modelpool.core.routing.admission;

/** How unevenly requests have arrived, from the squared coefficient of variation of the intervals between them. */
final class ArrivalDispersion {
    /** The coefficient is 1 for independent arrivals, and about twice the size of a batch for batches. */
    private static final double MAX_COEFFICIENT_WITHOUT_BURSTS = 2;

    private static final double DEVIATION_COUNT = 2;

    private long startNanos;
    private long lastNanos;
    private double intervalCount;
    private double squareSum;

    void restart(long nowNanos) {
        startNanos = nowNanos;
        lastNanos = nowNanos;
        intervalCount = 0;
        squareSum = 0;
    }

    void recordArrival(long nowNanos) {
        double intervalNanos = (double) (nowNanos - lastNanos);
        squareSum += intervalNanos * intervalNanos;
        intervalCount++;
        lastNanos = nowNanos;
    }

    /** Returns the number of waiting requests that the bursts since the restart explain without an overload. */
    double estimateBurstBacklog() {
        double totalNanos = Math.max(1, (double) (lastNanos - startNanos));
        double coefficient = intervalCount * squareSum / (totalNanos * totalNanos) - 1;
        return DEVIATION_COUNT * Math.sqrt(Math.max(0, coefficient - MAX_COEFFICIENT_WITHOUT_BURSTS) * intervalCount);
    }
}
