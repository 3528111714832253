package com.dinvale.modelpool.controller.console;

import com.dinvale.modelpool.api.InvalidInputException;

/** The two ranges of history. Time is counted in steps of {@link #STEP_SECONDS} from the start of the leader's term. */
enum Resolution {
    FIVE_MINUTES(1),
    HOUR(12);

    static final int STEP_SECONDS = 5;
    static final int POINT_COUNT = 60;

    private final int stepsPerInterval;

    Resolution(int stepsPerInterval) {
        this.stepsPerInterval = stepsPerInterval;
    }

    static Resolution parseRange(long rangeSeconds) {
        for (Resolution resolution : values()) {
            if (rangeSeconds == (long) resolution.getIntervalSeconds() * POINT_COUNT) {
                return resolution;
            }
        }
        throw new InvalidInputException(
                "query parameter 'range_seconds' is " + rangeSeconds + "; expected 300 or 3600");
    }

    int getIntervalSeconds() {
        return stepsPerInterval * STEP_SECONDS;
    }

    /** Returns the index of the interval that contains {@code step}. */
    long getIndex(long step) {
        return step / stepsPerInterval;
    }

    /** Returns the index of the oldest interval that is kept while {@code step} is in progress. */
    long getFirstIndex(long step) {
        return Math.max(0, getEndIndex(step) - POINT_COUNT);
    }

    /** Returns the index after the last interval that has a complete step before {@code step}. */
    long getEndIndex(long step) {
        return Math.ceilDiv(step, stepsPerInterval);
    }

    /** Returns the seconds of the interval {@code index} that precede {@code step}. */
    long getElapsedSeconds(long index, long step) {
        return Math.min(stepsPerInterval, step - index * stepsPerInterval) * STEP_SECONDS;
    }
}
