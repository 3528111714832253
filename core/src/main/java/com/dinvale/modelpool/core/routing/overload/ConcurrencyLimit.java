package com.dinvale.modelpool.core.routing.overload;

import com.dinvale.modelpool.core.routing.state.DurationEstimator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Limits one gateway's attempts of one rank on one machine. The limit falls while the pressure is above the rank's
 * target, and rises while it is below. Without pressure there is no limit.
 */
final class ConcurrencyLimit {
    /** In one period, the logarithm of the limit changes by this times the error. */
    private static final double GAIN = 0.5;

    /** The growth accelerates while the pressure stays below half of the target, up to this factor. */
    private static final double MAX_ACCELERATION = 4;

    /** A limit that has neither fallen nor been reached for this many periods is removed. */
    private static final double MAX_UNUSED_PERIODS = 12;

    /** The models whose calls wait for this limit. They take turns. */
    final SequencedSet<CpuClaim> waitingClaims = new LinkedHashSet<>();

    final DurationEstimator responseTime = new DurationEstimator();
    final double target;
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

    ConcurrencyLimit(double target) {
        this.target = target;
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

    /** {@code pressure} has held for {@code periods}. A new limit starts at {@code initialLimit}. */
    void applyPressure(double pressure, double periods, int initialLimit) {
        double step = GAIN * (1 - pressure / target) * periods;
        lowPressurePeriods = 2 * pressure > target ? 0 : lowPressurePeriods + (hasCapacity() ? 0 : periods);
        if (pressure > target) {
            // Further below the attempts in flight, it would shed no sooner, and would only take longer to recover.
            double minLimit = Math.clamp(inFlightCount / 2.0, 1, limit);
            limit = Math.max(minLimit, (isActive() ? limit : initialLimit) * Math.exp(step));
            unusedPeriods = 0;
        } else if (!hasCapacity()) {
            step *= Math.clamp(lowPressurePeriods, 1, MAX_ACCELERATION);
            // The added part makes the limits of competing gateways converge.
            limit = (Math.max(floor, limit) + step) * Math.exp(step);
            unusedPeriods = 0;
        } else {
            unusedPeriods += periods;
            limit = unusedPeriods > MAX_UNUSED_PERIODS ? Double.POSITIVE_INFINITY : limit;
        }
    }
}
