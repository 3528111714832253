package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.history.Attempt;
import java.util.Arrays;

/** Accumulates the parts of the results' latencies, by latency. */
final class TimeBreakdown {
    /** A bucket is 1.1% wide. */
    private static final int BUCKETS_PER_OCTAVE = 64;

    private static final int BUCKET_COUNT = 28 * BUCKETS_PER_OCTAVE;
    private static final int PART_COUNT = 5;

    private final long[] counts = new long[BUCKET_COUNT];
    private final long[][] sumsMicros = new long[BUCKET_COUNT][PART_COUNT];

    void addResult(Attempt attempt) {
        long latencyMicros = Math.max(1, attempt.endMicros - attempt.scheduledMicros);
        int bucket =
                Math.min(BUCKET_COUNT - 1, (int) (BUCKETS_PER_OCTAVE * Math.log((double) latencyMicros) / Math.log(2)));
        counts[bucket]++;
        long[] sums = sumsMicros[bucket];
        sums[0] += attempt.sentMicros - attempt.scheduledMicros;
        sums[1] += attempt.endMicros
                - attempt.sentMicros
                - attempt.gatewayMicros
                - attempt.queueMicros
                - attempt.modelMicros;
        sums[2] += attempt.gatewayMicros;
        sums[3] += attempt.queueMicros;
        sums[4] += attempt.modelMicros;
    }

    /** Returns the mean parts of the results between two percentiles of the latency; zeros if there is no result. */
    Report.TimeParts computeMeans(double fromPercentile, double toPercentile) {
        double totalCount = (double) Arrays.stream(counts).sum();
        double fromRank = totalCount * fromPercentile / 100;
        double toRank = totalCount * toPercentile / 100;
        double[] meansMs = new double[PART_COUNT];
        double rank = 0;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            double count = (double) counts[bucket];
            double includedCount = Math.min(toRank, rank + count) - Math.max(fromRank, rank);
            for (int part = 0; part < PART_COUNT && includedCount > 0; part++) {
                meansMs[part] += (double) sumsMicros[bucket][part] / count * includedCount / (toRank - fromRank) / 1000;
            }
            rank += count;
        }
        Arrays.setAll(meansMs, part -> Reports.roundFigure(meansMs[part]));
        return new Report.TimeParts(meansMs[0], meansMs[1], meansMs[2], meansMs[3], meansMs[4]);
    }
}
