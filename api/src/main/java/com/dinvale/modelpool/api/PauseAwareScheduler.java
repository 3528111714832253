package com.dinvale.modelpool.api;

/**
 * The rule of {@link PauseAwareClock} for a thread that sleeps until its timeout is due, so that it needs no periodic
 * wake-up. A timer that fires over {@code toleranceNanos} late shows a pause, during which the awaited reply may have
 * arrived unread. The timeout is then extended once by that lateness, and by at most its own length.
 */
public final class PauseAwareScheduler implements Scheduler {
    private final Scheduler realScheduler;
    private final long toleranceNanos;

    public PauseAwareScheduler(Scheduler realScheduler, long toleranceNanos) {
        this.realScheduler = realScheduler;
        this.toleranceNanos = toleranceNanos;
    }

    @Override
    public long getNanos() {
        return realScheduler.getNanos();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return new Timeout(delayNanos, task);
    }

    private final class Timeout implements Timer, Runnable {
        private final long delayNanos;
        private final long dueNanos;
        private final Runnable task;
        private Timer realTimer;

        Timeout(long delayNanos, Runnable task) {
            this.delayNanos = delayNanos;
            this.task = task;
            dueNanos = getNanos() + delayNanos;
            realTimer = realScheduler.schedule(delayNanos, this);
        }

        @Override
        public void run() {
            long latenessNanos = getNanos() - dueNanos;
            if (latenessNanos > toleranceNanos) {
                realTimer = realScheduler.schedule(Math.min(latenessNanos, delayNanos), task);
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
