package com.dinvale.modelpool.api;

/** Reschedules a task after each run, also after one that throws. */
final class RepeatingTimer implements Scheduler.Timer {
    private final Scheduler scheduler;
    private final long periodNanos;
    private final Runnable task;
    private Scheduler.Timer next;
    private boolean cancelled;

    RepeatingTimer(Scheduler scheduler, long periodNanos, Runnable task) {
        this.scheduler = scheduler;
        this.periodNanos = periodNanos;
        this.task = task;
        next = scheduler.schedule(periodNanos, this::runTask);
    }

    private void runTask() {
        try {
            task.run();
        } finally {
            if (!cancelled) {
                next = scheduler.schedule(periodNanos, this::runTask);
            }
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
        next.cancel();
    }
}
