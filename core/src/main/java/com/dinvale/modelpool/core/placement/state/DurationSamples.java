package com.dinvale.modelpool.core.placement.state;

import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;

/** The latest durations that the gateways have sampled. */
public final class DurationSamples {
    private static final int CAPACITY = 2048;

    /** A ring buffer, which grows up to its capacity. */
    private int[] micros = {};

    private long count;

    void addSamples(List<Integer> sampleMicros) {
        for (int sample : sampleMicros) {
            int index = (int) (count++ % CAPACITY);
            if (index == micros.length) {
                micros = Arrays.copyOf(micros, Math.max(1, 2 * index));
            }
            micros[index] = sample;
        }
    }

    long getCount() {
        return count;
    }

    /** Returns the value of each of {@code quantiles}, which are above 0; nothing without a sample. */
    public List<Double> computeMillis(DoubleStream quantiles) {
        int[] sorted = Arrays.copyOf(micros, (int) Math.min(count, CAPACITY));
        Arrays.sort(sorted);
        return sorted.length == 0
                ? List.of()
                : quantiles
                        .mapToObj(quantile -> sorted[(int) Math.ceil(quantile * sorted.length) - 1] / 1000.0)
                        .toList();
    }
}
