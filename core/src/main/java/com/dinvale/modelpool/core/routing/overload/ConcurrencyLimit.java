package com.dinvale.modelpool.core.routing.overload;

import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.MILLISECOND;
import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.SECOND;

import com.dinvale.modelpool.core.routing.state.DurationEstimator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits one gateway's attempts of one rank on one machine. The limit falls while the pressure is above the rank's
 * target, and rises while it is below. Without pressure there is no limit.
 *
 * <p>The first pressure lowers it at once. One that recurs does so only as it lasts, because the backlog after a stall of
 * the machine ends by itself, and a limit that followed each would never recover (journal/shedding-beside-idle-cpus.md).
 */
final class ConcurrencyLimit {
    /** In one period, the logarithm of the limit changes by this times the error. */
    private static final double GAIN = 0.5;

    /** The growth accelerates while the pressure stays below half of the target, up to this factor. */
    private static final double MAX_ACCELERATION = 4;

    /** For this long after a pressure has ended, the next one is taken for another burst until it has lasted. */
    private static final long BURST_MEMORY_NANOS = 5 * SECOND;

    /** In such a burst a limit first falls no faster than it can rise. That bound grows by the factor e in this time. */
    private static final long BURST_RAMP_NANOS = 100 * MILLISECOND;

    /** The pressure crosses the target several times while a shortage begins, so none recurs within this time. */
    private static final long ONSET_NANOS = SECOND;

    /** A limit that has neither fallen nor been reached for this many periods is removed. */
    private static final double MAX_UNUSED_PERIODS = 12;

    /** The models whose calls wait for this limit. They take turns. */
    final SequencedSet<CpuClaim> waitingClaims = new LinkedHashSet<>();

    final DurationEstimator responseTime = new DurationEstimator();
    final double target;
    private final boolean toleratesBursts;
    int inFlightCount;

    /** This many attempts are allowed at any pressure. */
    double floor = 1;

    /** The part of the last period in which no higher rank had waiting calls. */
    double openShare = 1;

    private double limit = Double.POSITIVE_INFINITY;

    /** The periods at the limit since the pressure was last above half of the target. */
    private double lowPressurePeriods;

    /** The periods since the limit last fell or was reached. */
    private double unusedPeriods;

    private boolean aboveTarget;

    /** When the pressure was last at most half of the target. An overload creeps up from there, and a stall does not. */
    private long lowPressureNanos;

    /** When the pressure last crossed the target. */
    private long crossingNanos;

    /** When it first did so after {@link #BURST_MEMORY_NANOS} below the target. */
    private long onsetNanos;

    /** {@code toleratesBursts} is false for critical ranks, whose requests would expire while a pressure proves to last. */
    ConcurrencyLimit(double target, boolean toleratesBursts, long nowNanos) {
        this.target = target;
        this.toleratesBursts = toleratesBursts;
        crossingNanos = nowNanos - BURST_MEMORY_NANOS;
        onsetNanos = crossingNanos;
        lowPressureNanos = crossingNanos;
    }

    boolean isActive() {
        return limit != Double.POSITIVE_INFINITY;
    }

    /** Returns 0 if there is none. */
    int getLimit() {
        return isActive() ? (int) Math.max(floor, limit) : 0;
    }

    boolean hasCapacity() {
        return inFlightCount + 1 <= Math.max(floor, limit);
    }

    void removeLimit() {
        limit = Double.POSITIVE_INFINITY;
        openShare = 1;
    }

    /** Returns how long it takes until {@code attemptCount} more attempts have been sent. */
    double estimateWaitNanos(double attemptCount, long defaultResponseNanos) {
        long responseNanos = responseTime.getMeanNanos() == 0 ? defaultResponseNanos : responseTime.getMeanNanos();
        double queueNanos = isActive()
                ? Math.max(0, inFlightCount + attemptCount - getLimit()) * (double) responseNanos / getLimit()
                : 0;
        return (queueNanos + (1 - openShare) * (double) responseNanos) / (openShare * openShare);
    }

    /** Returns the pressure's distance from the target as a share of it, which is negative above it. */
    private double computeError(double pressure, long nowNanos) {
        if (aboveTarget != (pressure > target)) {
            aboveTarget = !aboveTarget;
            onsetNanos = aboveTarget && nowNanos - crossingNanos >= BURST_MEMORY_NANOS ? nowNanos : onsetNanos;
            crossingNanos = nowNanos;
        }
        lowPressureNanos = 2 * pressure > target ? lowPressureNanos : nowNanos;
        double error = 1 - pressure / target;
        return toleratesBursts && crossingNanos - onsetNanos > ONSET_NANOS
                ? Math.max(error, -Math.exp((double) (nowNanos - lowPressureNanos) / BURST_RAMP_NANOS))
                : error;
    }

    /**
     * {@code pressure} has held for {@code periods}. A new limit starts at {@code initialLimit}, and one that rises gains
     * {@code spareAttemptCount} more in each period.
     */
    void applyPressure(double pressure, double periods, int initialLimit, double spareAttemptCount, long nowNanos) {
        double step = GAIN * computeError(pressure, nowNanos) * periods;
        lowPressurePeriods = 2 * pressure > target ? 0 : lowPressurePeriods + (hasCapacity() ? 0 : periods);
        if (pressure > target) {
            // Further below the attempts in flight, it would shed no sooner, and would only take longer to recover.
            double minLimit = Math.clamp(inFlightCount / 2.0, 1, limit);
            limit = Math.max(minLimit, (isActive() ? limit : initialLimit) * Math.exp(step));
            unusedPeriods = 0;
        } else if (!hasCapacity()) {
            step *= Math.clamp(lowPressurePeriods, 1, MAX_ACCELERATION);
            // The added part makes the limits of competing gateways converge.
            limit = (Math.max(floor, limit) + step) * Math.exp(step) + spareAttemptCount * periods;
            unusedPeriods = 0;
        } else {
            unusedPeriods += periods;
            limit = unusedPeriods > MAX_UNUSED_PERIODS ? Double.POSITIVE_INFINITY : limit;
        }
    }
}
