package com.dinvale.modelpool.core.capacity;

import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.api.InvalidInputException;
import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/** A distribution of service times, as equally likely samples in nanoseconds. */
public final class ServiceTimes {
    /** The 99th percentile of the standard normal distribution. */
    private static final double P99_DEVIATIONS = 2.326;

    private static final int FITTED_SAMPLE_COUNT = 1000;

    private final double[] sortedNanos;

    public ServiceTimes(double[] samplesNanos) {
        sortedNanos = Arrays.stream(samplesNanos).sorted().toArray();
        if (sortedNanos.length == 0 || !(sortedNanos[0] >= 0) || !(getMeanNanos() > 0) || !(getMeanNanos() < 1e18)) {
            throw new InvalidInputException("the " + sortedNanos.length
                    + " service times must be finite and not negative, and at least one must be above 0");
        }
    }

    /** Returns a log-normal distribution with the given mean and 99th percentile, or with its longest tail. */
    public static ServiceTimes fitLogNormal(long meanNanos, long p99Nanos) {
        if (meanNanos <= 0 || p99Nanos < meanNanos) {
            throw new InvalidInputException("the mean service time is " + Durations.formatNanos(meanNanos)
                    + " and its p99 is " + Durations.formatNanos(p99Nanos) + "; expected 0 < mean <= p99");
        }
        double logRatio = Math.log((double) p99Nanos / meanNanos);
        double sigma = P99_DEVIATIONS - Math.sqrt(Math.max(0, P99_DEVIATIONS * P99_DEVIATIONS - 2 * logRatio));
        double[] samplesNanos = new double[FITTED_SAMPLE_COUNT];
        Arrays.setAll(samplesNanos, index -> {
            double deviations = computeNormalQuantile((index + 0.5) / FITTED_SAMPLE_COUNT);
            return p99Nanos * Math.exp(sigma * (deviations - P99_DEVIATIONS));
        });
        return new ServiceTimes(samplesNanos);
    }

    /** Tukey's lambda approximation, within 0.02 between the 1st and the 99th percentile. */
    private static double computeNormalQuantile(double probability) {
        return 4.91 * (Math.pow(probability, 0.14) - Math.pow(1 - probability, 0.14));
    }

    ServiceTimes multiplyBy(double factor) {
        return new ServiceTimes(
                Arrays.stream(sortedNanos).map(nanos -> nanos * factor).toArray());
    }

    public double getMeanNanos() {
        return computeMean(nanos -> nanos);
    }

    /**
     * Returns the smallest sample that more than {@code percent} of them do not exceed, or the largest one. Each sample is
     * the midpoint of a range of quantiles, so the one before it may lie below the percentile.
     */
    public double getPercentileNanos(double percent) {
        return sortedNanos[Math.clamp((long) (percent * sortedNanos.length / 100), 0, sortedNanos.length - 1)];
    }

    /** Returns the mean of {@code function} over the service times. */
    double computeMean(DoubleUnaryOperator function) {
        return Arrays.stream(sortedNanos).map(function).sum() / sortedNanos.length;
    }
}
