package com.dinvale.modelpool.controller.console;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The traffic of one interval. Rates are per second. The times are those of the results, and null without any.
 *
 * @param serviceMillis the mean time in the model
 * @param failureRates the requests without a result, by reason
 */
record TrafficPoint(
        double offeredRate,
        double resultRate,
        @Nullable Double p50Millis,
        @Nullable Double p99Millis,
        @Nullable Double serviceMillis,
        Map<String, Double> failureRates) {

    /** {@code row} has the columns of {@link TrafficCounts}. */
    static TrafficPoint convertRow(long[] row, long seconds) {
        Map<String, Double> failureRates = new LinkedHashMap<>();
        for (int index = 0; index < TrafficCounts.REASONS.size(); index++) {
            long count = row[TrafficCounts.FIRST_FAILURE_COUNT + index];
            if (count > 0) {
                failureRates.put(TrafficCounts.REASONS.get(index).name(), computeRate(count, seconds));
            }
        }
        return new TrafficPoint(
                computeRate(row[TrafficCounts.OFFERED_COUNT], seconds),
                computeRate(row[TrafficCounts.RESULT_COUNT], seconds),
                findMillis(row, TrafficCounts.P50_MICROS),
                findMillis(row, TrafficCounts.P99_MICROS),
                findMillis(row, TrafficCounts.SERVICE_MICROS),
                failureRates);
    }

    private static double computeRate(long count, long seconds) {
        return Math.rint(1000.0 * (double) count / (double) seconds) / 1000;
    }

    private static @Nullable Double findMillis(long[] row, int column) {
        return row[TrafficCounts.RESULT_COUNT] == 0 ? null : (double) row[column] / 1000;
    }
}
