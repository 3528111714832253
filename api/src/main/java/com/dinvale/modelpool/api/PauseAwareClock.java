package com.dinvale.modelpool.api;

/**
 * A scheduler for failure detectors, whose clock stands still while its thread does not run. A peer's silence therefore
 * counts only for time in which its messages could have been read. Leases and deadlines must use the real scheduler.
 *
 * <p>The clock reads itself every {@code periodNanos}, and advances by at most two periods between readings. A timeout
 * should span several periods.
 */
public final class PauseAwareClock implements Scheduler, AutoCloseable {
    private final Scheduler realScheduler;
    private final long maxStepNanos;
    private final Timer tickTimer;
    private long lastRealNanos;
    private long pausedNanos;

    public PauseAwareClock(Scheduler realScheduler, long periodNanos) {
        this.realScheduler = realScheduler;
        maxStepNanos = 2 * periodNanos;
        lastRealNanos = realScheduler.getNanos();
        tickTimer = realScheduler.scheduleRepeating(periodNanos, this::updatePausedTime);
    }

    private void updatePausedTime() {
        long realNanos = realScheduler.getNanos();
        pausedNanos += Math.max(0, realNanos - lastRealNanos - maxStepNanos);
        lastRealNanos = realNanos;
    }

    @Override
    public long getNanos() {
        updatePausedTime();
        return lastRealNanos - pausedNanos;
    }

    /** Returns the total time for which the clock has stood still, including a pause that has only just ended. */
    public long getPausedNanos() {
        updatePausedTime();
        return pausedNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return new Timeout(delayNanos, task);
    }

    /** Stops the periodic readings. */
    @Override
    public void close() {
        tickTimer.cancel();
    }

    private final class Timeout implements Timer, Runnable {
        private final long dueNanos;
        private final Runnable task;
        private Timer realTimer;

        Timeout(long delayNanos, Runnable task) {
            this.task = task;
            dueNanos = getNanos() + delayNanos;
            realTimer = realScheduler.schedule(delayNanos, this);
        }

        @Override
        public void run() {
            long remainingNanos = dueNanos - getNanos();
            if (remainingNanos > 0) {
                realTimer = realScheduler.schedule(remainingNanos, this);
            } else {
                task.run();
            }
        }

        @Override
        public void cancel() {
            realTimer.cancel();
        }
    }
}
