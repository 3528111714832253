package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.api.OperationFailedException;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;

/**
 * Finds the interval in which a model was admitted furthest beyond {@code rate x T + burst}. A client knows only that an
 * admission lies between the attempt's send and its reply, so an interval counts the attempts that lie wholly inside it.
 * Every interval is considered, in O(n log n).
 */
final class AdmissionBound {
    private static final double MIN_BURST = 10;
    /** An end time and the rank of a send time share one long, which sorts by end time. */
    private static final int RANK_BITS = 26;

    private final long[] stepMicros;
    private final double[] stepRates;
    /** Tokens issued before each step, which include every rise of the burst. */
    private final double[] stepTokens;

    private long[] sentMicros = new long[16];
    private long[] endMicros = new long[16];
    private int count;

    record Excess(double requestCount, long endMicros) {}

    /** At any time, the rate is the highest of the quotas that a gateway may still or already have. */
    AdmissionBound(List<PolicyTimeline.Version> versions) {
        TreeSet<Long> times = new TreeSet<>();
        versions.forEach(version -> times.addAll(
                List.of(version.fromMicros(), version.replacedMicros() + PolicyTimeline.PROPAGATION_MICROS)));
        stepMicros = times.stream().mapToLong(Long::longValue).toArray();
        stepRates = times.stream()
                .mapToDouble(time -> versions.stream()
                        .filter(version -> version.fromMicros() <= time
                                && time < version.replacedMicros() + PolicyTimeline.PROPAGATION_MICROS)
                        .mapToDouble(version -> version.policy().quotaRps())
                        .max()
                        .orElse(0))
                .toArray();
        stepTokens = new double[stepMicros.length];
        for (int step = 1; step < stepMicros.length; step++) {
            stepTokens[step] = stepTokens[step - 1]
                    + stepRates[step - 1] * (double) (stepMicros[step] - stepMicros[step - 1]) / 1e6
                    + Math.max(0, computeBurst(step) - computeBurst(step - 1));
        }
    }

    private double computeBurst(int step) {
        return Math.max(MIN_BURST, Math.ceil(stepRates[step] / 4));
    }

    private int findStep(long micros) {
        int index = Arrays.binarySearch(stepMicros, micros);
        return Math.max(0, index >= 0 ? index : -index - 2);
    }

    private double computeTokens(long micros) {
        int step = findStep(micros);
        return stepTokens[step] + stepRates[step] * (double) (micros - stepMicros[step]) / 1e6;
    }

    void addAdmission(long sent, long end) {
        if (count == sentMicros.length) {
            sentMicros = Arrays.copyOf(sentMicros, 2 * count);
            endMicros = Arrays.copyOf(endMicros, 2 * count);
        }
        sentMicros[count] = sent;
        endMicros[count++] = end;
    }

    /** Returns the largest number of admissions beyond the bound; negative if the bound was never reached. */
    Excess findLargestExcess() {
        Excess largest = new Excess(Double.NEGATIVE_INFINITY, 0);
        if (count == 0 || stepMicros.length == 0) {
            return largest;
        }
        if (count > 1 << RANK_BITS) {
            throw new OperationFailedException(
                    "one model has " + count + " admissions; the checker's limit is " + (1 << RANK_BITS));
        }
        long[] starts = Arrays.copyOf(sentMicros, count);
        Arrays.parallelSort(starts);
        long[] order = new long[count];
        Arrays.parallelSetAll(
                order,
                index -> (endMicros[index] - starts[0]) << RANK_BITS | Arrays.binarySearch(starts, sentMicros[index]));
        Arrays.parallelSort(order);
        // A segment tree over the interval's start. Each node holds its number of admissions, and the maximum over its
        // starts of: admissions in the node from that start on + tokens issued before it - burst.
        int leafCount = Integer.highestOneBit(2 * count - 1);
        int[] sums = new int[2 * leafCount];
        double[] maxima = new double[2 * leafCount];
        Arrays.fill(maxima, Double.NEGATIVE_INFINITY);
        for (long entry : order) {
            int rank = (int) (entry & ((1 << RANK_BITS) - 1));
            long end = (entry >> RANK_BITS) + starts[0];
            int node = leafCount + rank;
            sums[node]++;
            maxima[node] = sums[node] + computeTokens(starts[rank]) - computeBurst(findStep(starts[rank]));
            for (node /= 2; node > 0; node /= 2) {
                sums[node]++;
                maxima[node] = Math.max(maxima[2 * node] + sums[2 * node + 1], maxima[2 * node + 1]);
            }
            double excess = maxima[1] - computeTokens(end);
            if (excess > largest.requestCount) {
                largest = new Excess(excess, end);
            }
        }
        return largest;
    }
}
