package com.dinvale.modelpool.bench.load;

import java.util.Arrays;

/** Draws ranks from 0 by a Zipf law. */
final class Zipf {
    private final double[] cumulativeWeights;

    Zipf(int count, double exponent) {
        cumulativeWeights = new double[count];
        Arrays.setAll(cumulativeWeights, rank -> Math.pow(rank + 1, -exponent));
        Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    }

    int selectRank(double uniform) {
        int index = Arrays.binarySearch(cumulativeWeights, uniform * cumulativeWeights[cumulativeWeights.length - 1]);
        return index >= 0 ? index : -index - 1;
    }
}
