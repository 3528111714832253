package com.dinvale.modelpool.controller.console;

import com.dinvale.modelpool.api.LatencyHistogram;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The requests of one interval, summed over the gateways. */
@SuppressWarnings("EnumOrdinal")
final class TrafficCounts {
    static final List<Reason> REASONS = List.of(Reason.values());

    // The columns of a row.
    static final int OFFERED_COUNT = 0;
    static final int RESULT_COUNT = 1;
    static final int P50_MICROS = 2;
    static final int P99_MICROS = 3;
    static final int SERVICE_MICROS = 4;
    static final int FIRST_FAILURE_COUNT = 5;
    static final int COLUMN_COUNT = FIRST_FAILURE_COUNT + REASONS.size();

    private static final Map<String, Reason> REASONS_BY_NAME =
            REASONS.stream().collect(Collectors.toUnmodifiableMap(Reason::name, reason -> reason));
    private static final long[] NO_FAILURES = {};

    private final LatencyHistogram latencies = new LatencyHistogram();
    private long offeredCount;
    private long failureCount;

    /** Each report's mean service time, multiplied by its results. */
    private double serviceSumNanos;

    /** By the ordinal of the reason; it ends after the last reason that has occurred. */
    private long[] failureCounts = NO_FAILURES;

    void addDemand(ModelDemand demand) {
        offeredCount += demand.getOfferedCount();
        long earlierCount = latencies.getCount();
        for (int index = 0; index < demand.getLatencyCountsCount(); index++) {
            latencies.addEntry(demand.getLatencyCounts(index));
        }
        serviceSumNanos += (double) demand.getServiceNanos() * (double) (latencies.getCount() - earlierCount);
        addFailures(Reason.QUOTA_EXCEEDED.ordinal(), demand.getQuotaRefusalCount());
        addFailures(Reason.NO_CAPACITY.ordinal(), demand.getCapacityRefusalCount());
        addFailures(Reason.MODEL_LOADING.ordinal(), demand.getLoadingRefusalCount());
        if (demand.getFailureCountsCount() > 0) {
            demand.getFailureCountsMap().forEach((name, count) -> {
                // A newer gateway may know more reasons.
                Reason reason = REASONS_BY_NAME.get(name);
                if (reason != null) {
                    addFailures(reason.ordinal(), count);
                }
            });
        }
    }

    void addCounts(TrafficCounts other) {
        offeredCount += other.offeredCount;
        serviceSumNanos += other.serviceSumNanos;
        other.latencies.forEachEntry(latencies::addEntry);
        for (int ordinal = 0; ordinal < other.failureCounts.length; ordinal++) {
            addFailures(ordinal, other.failureCounts[ordinal]);
        }
    }

    private void addFailures(int ordinal, long count) {
        if (count > 0) {
            if (ordinal >= failureCounts.length) {
                failureCounts = Arrays.copyOf(failureCounts, ordinal + 1);
            }
            failureCounts[ordinal] += count;
            failureCount += count;
        }
    }

    long getOfferedCount() {
        return offeredCount;
    }

    long getFailureCount() {
        return failureCount;
    }

    boolean isEmpty() {
        return offeredCount == 0 && failureCount == 0 && latencies.getCount() == 0;
    }

    long[] createRow() {
        long[] row = new long[COLUMN_COUNT];
        row[OFFERED_COUNT] = offeredCount;
        row[RESULT_COUNT] = latencies.getCount();
        row[P50_MICROS] = latencies.computeQuantileMicros(0.5);
        row[P99_MICROS] = latencies.computeQuantileMicros(0.99);
        row[SERVICE_MICROS] = Math.round(serviceSumNanos / 1000 / (double) Math.max(1, latencies.getCount()));
        System.arraycopy(failureCounts, 0, row, FIRST_FAILURE_COUNT, failureCounts.length);
        return row;
    }

    void clear() {
        latencies.clear();
        offeredCount = 0;
        failureCount = 0;
        serviceSumNanos = 0;
        Arrays.fill(failureCounts, 0);
    }
}
