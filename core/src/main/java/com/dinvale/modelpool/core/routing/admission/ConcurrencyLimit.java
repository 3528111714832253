package com.dinvale.modelpool.core.routing.admission;

import com.dinvale.modelpool.core.routing.state.ModelContext;
import com.dinvale.modelpool.core.routing.state.RecentMedian;
import com.dinvale.modelpool.core.slots.CpuPressure;

/**
 * Limits the attempts in flight to what the workers' CPUs can finish. There is one rule: the limit falls while the median
 * {@link CpuPressure} in the replies is above a target, and rises while it is below. The targets order the shedding:
 * work with a lower one holds the pressure there, so work with a higher one is not limited until the former is gone.
 * Without pressure there is no limit. journal/overload-control.md has the measurements.
 */
final class ConcurrencyLimit {
    private static final double BULK_TARGET = CpuPressure.NOTICEABLE;
    private static final double STANDARD_TARGET = 0.06;
    private static final double CRITICAL_TARGET = 0.1;
    private static final double RESERVE_TARGET = 0.15;

    /** High, because the wait may have a cause that no limit removes, and these requests may still be in time. */
    private static final double CRITICAL_RESERVE_TARGET = 0.35;

    /** Below this, a wait is the noise of an idle host. */
    private static final double IDLE_PRESSURE = BULK_TARGET / 16;

    /** In one period, the logarithm of the limit changes by this times the error. */
    private static final double GAIN = 0.5;

    /** The period is the response time, after which a change shows, but at least this. */
    private static final long MIN_PERIOD_NANOS = 150_000_000;

    /** The peak and the used slots fade over this many periods, and a limit expires after as many without an attempt. */
    private static final int MEMORY_PERIODS = 8;

    private final ModelContext model;
    private final RecentMedian pressure = new RecentMedian();
    private double limit = Double.POSITIVE_INFINITY;
    private double peakInFlightCount;

    /** The slots that the cost of the recent results amounts to. Time that an attempt waits uses no reserve. */
    private double usedSlots;

    /** 1 without pressure, 0 at the target, and negative above it. */
    private double error = 1;

    private long sampleNanos;

    ConcurrencyLimit(ModelContext model) {
        this.model = model;
        sampleNanos = model.gateway.scheduler.getNanos();
    }

    /** Returns 0 if there is none. */
    int getLimit() {
        return isActive() ? (int) limit : 0;
    }

    boolean isActive() {
        return limit != Double.POSITIVE_INFINITY;
    }

    /** Returns how long the last of {@code callCount} calls waits for the limit, which may fall meanwhile. */
    long estimateWaitNanos(int callCount) {
        return (long)
                ((1 - Math.min(0, error)) * callCount * (double) model.responseTime.getMeanNanos() / Math.floor(limit));
    }

    boolean allowsAttempt(int inFlightCount, long nowNanos) {
        if (inFlightCount == 0 && nowNanos - sampleNanos > MEMORY_PERIODS * getPeriodNanos()) {
            limit = Double.POSITIVE_INFINITY;
        }
        return inFlightCount + 1 <= limit;
    }

    /** {@code inFlightCount} includes the attempt whose reply has reported {@code reportedPressure} and {@code costNanos}. */
    void recordReply(double reportedPressure, long costNanos, int inFlightCount, long nowNanos) {
        double periods = Math.min(1, (double) (nowNanos - sampleNanos) / (double) getPeriodNanos());
        double memoryNanos = (double) MEMORY_PERIODS * (double) getPeriodNanos();
        usedSlots = usedSlots * Math.exp((double) (sampleNanos - nowNanos) / memoryNanos)
                + (double) costNanos / memoryNanos;
        sampleNanos = nowNanos;
        peakInFlightCount = Math.max(inFlightCount, peakInFlightCount * (1 - periods / MEMORY_PERIODS));
        pressure.addSample(reportedPressure);
        error = 1 - pressure.getMedian() / selectTarget();
        // With few replies, a change shows in the median later than in the response time.
        double step = GAIN * error * Math.min(periods, 1.0 / RecentMedian.SAMPLE_COUNT);
        if (error < 0) {
            limit = Math.max(1, Math.min(limit, peakInFlightCount) * Math.exp(step));
        } else if (limit > 2 * peakInFlightCount) {
            limit = Double.POSITIVE_INFINITY;
        } else if (Math.max(pressure.getMedian(), reportedPressure) < IDLE_PRESSURE) {
            // The CPUs have returned, so the limit doubles in each response time.
            limit++;
        } else {
            // The added part makes the limits of competing models and gateways converge.
            limit = (limit + step) * Math.exp(step);
        }
    }

    private long getPeriodNanos() {
        return Math.max(MIN_PERIOD_NANOS, model.responseTime.getMeanNanos());
    }

    private double selectTarget() {
        if (usedSlots * model.gateway.getGatewayCount() <= model.getPolicy().getReserveSlots()) {
            return model.isCritical() ? CRITICAL_RESERVE_TARGET : RESERVE_TARGET;
        }
        return switch (model.getPolicy().getPriority()) {
            case CRITICAL -> CRITICAL_TARGET;
            case BULK -> BULK_TARGET;
            default -> STANDARD_TARGET;
        };
    }
}
