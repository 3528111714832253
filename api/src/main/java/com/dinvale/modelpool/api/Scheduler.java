package com.dinvale.modelpool.api;

/**
 * The monotonic clock and timers of one thread. A state machine gets all of its time from here, so it runs unchanged on
 * an event loop and in simulation. Tasks run on that thread, never during the call that submits them.
 */
public interface Scheduler {
    long getNanos();

    Timer schedule(long delayNanos, Runnable task);

    /** Runs {@code task} every {@code periodNanos}, counted from the end of the previous run. */
    default Timer scheduleRepeating(long periodNanos, Runnable task) {
        return new RepeatingTimer(this, periodNanos, task);
    }

    /** A scheduled task. */
    interface Timer {
        /** Prevents further runs; has no effect if there are none. */
        void cancel();
    }
}
