package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.proto.Priority;

/**
 * How much a worker's requests suffer from waiting for a CPU. A request's pressure is that wait as a share of its slack,
 * which is its model's deadline less its own cost. Time in which a model blocks is cost, so it causes no pressure.
 * Gateways limit their attempts by the pressure that the replies report (journal/overload-control.md).
 */
public final class CpuPressure {
    /** Above this, requests have begun to suffer, and the work of the lowest rank yields. */
    public static final double NOTICEABLE = 0.03;

    /** How long a sample holds, unless its request took longer. */
    private static final long SAMPLE_LIFETIME_NANOS = 250_000_000;

    /** A model that needs nearly its whole deadline must not shed all other work for the shortest wait. */
    private static final int MIN_SLACK_DIVISOR = 4;

    private static final int HARMLESS_SLACK_DIVISOR = 8;

    /** More periods than the process starts of a surge saturate the CPUs for. */
    private static final int SUSTAINED_PERIOD_COUNT = 10;

    /** By priority rank. Only the latest sample counts, so that a stall leaves no trace; gateways take medians. */
    private final double[] pressures = new double[SlotOrder.PRIORITY_COUNT];

    private final long[] expiryNanos = new long[SlotOrder.PRIORITY_COUNT];
    private int sampleCount;
    private int delayedCount;

    /** Rises in each period with a shortage and falls in each other one, between 0 and {@link #SUSTAINED_PERIOD_COUNT}. */
    private int shortagePeriodCount;

    void recordRequest(Priority priority, long deadlineNanos, ExecutionTime time, long nowNanos) {
        long costNanos = time.cpuNanos() + time.blockedNanos();
        long slackNanos = Math.max(1, Math.max(deadlineNanos - costNanos, deadlineNanos / MIN_SLACK_DIVISOR));
        // Sharing a CPU slows all computation evenly, whereas a typical wait for a wake-up stands for far longer ones.
        long harmlessNanos = Math.min(time.cpuNanos() / 2, slackNanos / HARMLESS_SLACK_DIVISOR);
        int rank = SlotOrder.getPriorityRank(priority);
        pressures[rank] = (double) Math.max(0, time.cpuWaitNanos() - harmlessNanos) / (double) slackNanos;
        expiryNanos[rank] = nowNanos + Math.max(SAMPLE_LIFETIME_NANOS, costNanos + time.cpuWaitNanos());
        sampleCount++;
        // With long deadlines, the CPUs are saturated long before any request suffers.
        delayedCount += pressures[rank] > NOTICEABLE || time.cpuWaitNanos() > costNanos / 2 ? 1 : 0;
    }

    /** Returns the highest pressure among the requests of {@code priority} and those that outrank them. */
    float getPressure(Priority priority, long nowNanos) {
        double pressure = 0;
        for (int rank = SlotOrder.getPriorityRank(priority); rank >= 0; rank--) {
            pressure = Math.max(pressure, expiryNanos[rank] - nowNanos > 0 ? pressures[rank] : 0);
        }
        return (float) pressure;
    }

    /** Returns whether most requests since the previous call have waited for a CPU, so that more work would gain nothing. */
    public boolean takeShortage() {
        boolean shortage = 2 * delayedCount > sampleCount;
        sampleCount = 0;
        delayedCount = 0;
        return shortage;
    }

    /**
     * Ends a period, and returns whether it had a shortage that has lasted. Loads cause short ones themselves, and delaying
     * the remaining loads for those would only delay the capacity that they add.
     */
    public boolean takeSustainedShortage() {
        boolean shortage = takeShortage();
        shortagePeriodCount = Math.clamp(shortagePeriodCount + (shortage ? 1 : -1), 0, SUSTAINED_PERIOD_COUNT);
        return shortage && shortagePeriodCount == SUSTAINED_PERIOD_COUNT;
    }
}
