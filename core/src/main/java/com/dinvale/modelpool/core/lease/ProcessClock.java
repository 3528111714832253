package com.dinvale.modelpool.core.lease;

import com.dinvale.modelpool.api.Scheduler;

/** A scheduler whose clock starts at one day, so that 0 is earlier than every timeout and can stand for "never". */
final class ProcessClock implements Scheduler {
    private static final long START_NANOS = 86_400_000_000_000L;

    private final Scheduler scheduler;
    private final long offsetNanos;

    ProcessClock(Scheduler scheduler) {
        this.scheduler = scheduler;
        offsetNanos = START_NANOS - scheduler.getNanos();
    }

    @Override
    public long getNanos() {
        return scheduler.getNanos() + offsetNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return scheduler.schedule(delayNanos, task);
    }
}
