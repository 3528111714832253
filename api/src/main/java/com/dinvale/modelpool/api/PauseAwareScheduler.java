package com.dinvale.modelpool.api;

/** Timeouts on a {@link PauseAwareClock}. It wakes its thread every {@code periodNanos} only while a timeout is pending. */
public final class PauseAwareScheduler implements Scheduler {
    private final Scheduler realScheduler;
    private final PauseAwareClock clock;
    private final long periodNanos;
    private int pendingCount;
    private boolean tickScheduled;

    public PauseAwareScheduler(Scheduler realScheduler, long periodNanos) {
        this.realScheduler = realScheduler;
        this.periodNanos = periodNanos;
        clock = new PauseAwareClock(realScheduler::getNanos, periodNanos);
    }

    @Override
    public long getNanos() {
        return clock.getNanos();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        pendingCount++;
        scheduleTick();
        return new Timeout(delayNanos, task);
    }

    private void scheduleTick() {
        if (!tickScheduled && pendingCount > 0) {
            tickScheduled = true;
            realScheduler.schedule(periodNanos, () -> {
                long _ = clock.getNanos();
                tickScheduled = false;
                scheduleTick();
            });
        }
    }

    private final class Timeout implements Timer, Runnable {
        private final long dueNanos;
        private final Runnable task;
        private Timer realTimer;
        private boolean ended;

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
                ended = true;
                pendingCount--;
                task.run();
            }
        }

        @Override
        public void cancel() {
            if (!ended) {
                ended = true;
                pendingCount--;
                realTimer.cancel();
            }
        }
    }
}
