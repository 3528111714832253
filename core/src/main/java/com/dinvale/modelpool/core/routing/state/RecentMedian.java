package com.dinvale.modelpool.core.routing.state;

import java.util.Arrays;

/** The median of the last few samples, which begin as zeros. It follows a lasting change at once, and ignores a minority. */
public final class RecentMedian {
    public static final int SAMPLE_COUNT = 15;

    private final double[] samples = new double[SAMPLE_COUNT];
    private final double[] sortedSamples = new double[SAMPLE_COUNT];
    private int nextIndex;

    public void addSample(double value) {
        if (value != samples[nextIndex]) {
            sortedSamples[Arrays.binarySearch(sortedSamples, samples[nextIndex])] = value;
            Arrays.sort(sortedSamples);
            samples[nextIndex] = value;
        }
        nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
    }

    /** Returns the value that two thirds of the samples reach. */
    public double getLowerTercile() {
        return sortedSamples[SAMPLE_COUNT / 3];
    }

    public double getMedian() {
        return sortedSamples[SAMPLE_COUNT / 2];
    }
}
