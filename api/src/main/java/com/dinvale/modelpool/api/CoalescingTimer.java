package com.dinvale.modelpool.api;

import org.jspecify.annotations.Nullable;

/** One timer for many due times. It runs its task at the earliest of them, and then forgets the others. */
public final class CoalescingTimer {
    private final Scheduler scheduler;
    private final Runnable task;
    private Scheduler.@Nullable Timer timer;
    private long dueNanos;

    public CoalescingTimer(Scheduler scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = task;
    }

    public void scheduleBy(long latestNanos) {
        if (timer == null || latestNanos - dueNanos < 0) {
            cancel();
            dueNanos = latestNanos;
            timer = scheduler.schedule(Math.max(0, latestNanos - scheduler.getNanos()), this::runTask);
        }
    }

    public void cancel() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void runTask() {
        timer = null;
        task.run();
    }
}
