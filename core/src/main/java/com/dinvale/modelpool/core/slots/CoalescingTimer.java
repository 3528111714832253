package com.dinvale.modelpool.core.slots;

import com.dinvale.modelpool.api.Scheduler;
import org.jspecify.annotations.Nullable;

/** One timer for many due times. It runs its task at the earliest of them, and then forgets the others. */
final class CoalescingTimer {
    private final Scheduler scheduler;
    private final Runnable task;
    private Scheduler.@Nullable Timer timer;
    private long dueNanos;

    CoalescingTimer(Scheduler scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = task;
    }

    void scheduleBy(long latestNanos) {
        if (timer == null || latestNanos - dueNanos < 0) {
            cancel();
            dueNanos = latestNanos;
            timer = scheduler.schedule(Math.max(0, latestNanos - scheduler.getNanos()), this::runTask);
        }
    }

    void cancel() {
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
