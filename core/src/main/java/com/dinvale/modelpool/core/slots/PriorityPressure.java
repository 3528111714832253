package com.dinvale.modelpool.core.slots;

import static com.dinvale.modelpool.core.slots.CpuPressure.INTERVAL_NANOS;
import static com.dinvale.modelpool.core.slots.CpuPressure.NOTICEABLE;

/** The {@link CpuPressure} of one priority on one worker, and its baseline. */
final class PriorityPressure {
    /** Below this, a wait is the noise of an idle host. */
    private static final double NEGLIGIBLE = NOTICEABLE / 16;

    /** A model that needs nearly its whole deadline must not shed all other work for the shortest wait. */
    private static final int MIN_SLACK_DIVISOR = 4;

    private static final int HARMLESS_SLACK_DIVISOR = 8;

    /** The baseline exceeds the mean pressure by this factor, so that the limits rise while CPUs are idle. */
    private static final double BASELINE_MARGIN = 1.25;

    /** For each interval without idle CPUs, so that a baseline ends with its cause. */
    private static final double BASELINE_DECAY = 0.93;

    private static final double MAX_BASELINE = 0.75;

    /** Of the latest request; 0 before the first. Only that one counts, so that a stall leaves no trace. */
    private long slackNanos;

    private double requestPressure;
    private long expiryNanos;
    private double baseline;
    private double intervalSum;
    private int intervalCount;
    private double mean;
    private double previousMean;

    /** Returns the request's pressure. {@code outranksOthers} says that other work could yield its CPU time to it. */
    double recordRequest(
            long deadlineNanos, ExecutionTime time, long queueNanos, boolean outranksOthers, long nowNanos) {
        long costNanos = Math.max(1, time.cpuNanos() + time.blockedNanos());
        long runNanos = costNanos + time.cpuWaitNanos();
        slackNanos = Math.max(1, Math.max(deadlineNanos - costNanos, deadlineNanos / MIN_SLACK_DIVISOR));
        // Sharing a CPU slows all computation evenly, whereas a typical wait for a wake-up stands for far longer ones.
        long harmlessNanos = Math.min(time.cpuNanos() / 2, slackNanos / HARMLESS_SLACK_DIVISOR);
        // The requests that were ahead of it in the queue have waited as much.
        requestPressure = (double) Math.max(0, time.cpuWaitNanos() - harmlessNanos)
                * (1 + (double) queueNanos / (double) runNanos)
                / (double) slackNanos;
        if (outranksOthers && queueNanos > costNanos) {
            // The model lacks slots, so it loses throughput while they wait. A quarter of its cost is noticeable.
            // The bound keeps this below the model's own target.
            requestPressure = Math.max(
                    requestPressure,
                    NOTICEABLE * Math.min(1.5, 4.0 * (double) time.cpuWaitNanos() / (double) costNanos));
        }
        expiryNanos = nowNanos + Math.max(INTERVAL_NANOS, runNanos);
        return requestPressure;
    }

    /** Returns the pressure with its baseline, or a negative number if nothing recent shows it. */
    double measurePressure(long loopDelayNanos, long nowNanos) {
        // A request passes the event loop twice. Every dispatch shows that delay, long before a request has ended.
        double loopPressure = slackNanos == 0 ? -1 : 2.0 * (double) loopDelayNanos / (double) slackNanos - NOTICEABLE;
        return slackNanos > 0 && expiryNanos - nowNanos > 0 ? Math.max(requestPressure, loopPressure) : loopPressure;
    }

    void addIntervalSample(double pressure) {
        intervalSum += Math.min(1, pressure);
        intervalCount++;
    }

    /** The baseline counts as a cost. Within it, the limits should rise, but slower than when the CPUs have returned. */
    float subtractBaseline(double pressure) {
        return pressure < NEGLIGIBLE
                ? 0
                : (float) Math.max((pressure - baseline) / (1 - baseline), Math.min(pressure, NOTICEABLE / 2));
    }

    /** Returns whether the interval's pressure was high enough to need a baseline. */
    boolean endInterval() {
        previousMean = mean;
        mean = intervalCount == 0 ? BASELINE_DECAY * mean : intervalSum / intervalCount;
        intervalSum = 0;
        intervalCount = 0;
        return mean > NOTICEABLE / 2;
    }

    /** {@code idle} says that the worker had CPU time to spare in the interval that has just ended. */
    void updateBaseline(boolean idle) {
        // The load may have changed within an interval, so that its idle time and its waits do not belong together.
        baseline = idle
                ? Math.min(MAX_BASELINE, BASELINE_MARGIN * Math.min(mean, previousMean))
                : Math.min(BASELINE_DECAY * baseline, BASELINE_MARGIN * mean);
    }

    void clearBaseline() {
        baseline = 0;
        mean = 0;
    }
}
