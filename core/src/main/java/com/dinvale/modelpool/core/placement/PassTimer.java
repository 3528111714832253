package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

/** Spaces the passes of background planning, so that they take a fixed share of the thread however large the pool is. */
final class PassTimer {

    private final long minPauseNanos;
    private long beginNanos;
    private long durationNanos;
    private boolean changed;
    private boolean ended = true;

    /** A pause lasts at least {@code minPauseNanos}. */
    PassTimer(long minPauseNanos, long nowNanos) {
        this.minPauseNanos = minPauseNanos;
        beginNanos = nowNanos - minPauseNanos;
    }

    /** Returns whether a pass is under way, or the pause after the last one is over. */
    boolean isDue(long nowNanos) {
        long factor = changed ? WORK.pauseFactor() : (long) WORK.pauseFactor() * WORK.pauseFactor();
        return !ended || nowNanos - beginNanos >= Math.max(minPauseNanos, factor * durationNanos);
    }

    /** Records the part of a pass that ran in one round. {@code foundWork} says that it has planned an action, or left one for the next pass. */
    void recordPart(long partBeginNanos, long partEndNanos, boolean foundWork, boolean last) {
        if (ended) {
            durationNanos = 0;
            changed = false;
        }
        beginNanos = partBeginNanos;
        durationNanos += partEndNanos - partBeginNanos;
        changed |= foundWork;
        ended = last;
    }

    /** The next pass probably has work, so it follows as soon as after one that had some. */
    void markChanged() {
        changed = true;
    }
}
