package com.dinvale.modelpool.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
    @Test
    void quantilesOfMergedHistogramsAreWithinOneBucket() {
        SplittableRandom random = new SplittableRandom(1);
        long[] micros = random.doubles(20_000)
                .mapToLong(value -> (long) Math.exp(4 + 14 * value))
                .toArray();
        LatencyHistogram merged = new LatencyHistogram();
        LatencyHistogram part = new LatencyHistogram();
        for (int index = 0; index < micros.length; index++) {
            part.addLatency(micros[index] * 1000);
            if (index % 100 == 99) {
                part.forEachEntry(merged::addEntry);
                part.clear();
            }
        }
        Arrays.sort(micros);
        assertThat(merged.getCount()).isEqualTo(micros.length);
        for (double quantile : new double[] {0.001, 0.5, 0.9, 0.99, 1}) {
            assertThat(merged.computeQuantileMicros(quantile))
                    .isCloseTo(micros[(int) Math.ceil(quantile * micros.length) - 1], withinPercentage(6.25));
        }
    }

    @Test
    void latenciesOutsideTheRangeAreClamped() {
        LatencyHistogram histogram = new LatencyHistogram();
        assertThat(histogram.computeQuantileMicros(0.99)).isZero();
        histogram.addLatency(-1);
        histogram.addLatency(Long.MAX_VALUE);
        assertThat(histogram.computeQuantileMicros(0.5)).isZero();
        assertThat(histogram.computeQuantileMicros(1)).isCloseTo(Integer.MAX_VALUE, withinPercentage(6.25));
    }
}
