package com.dinvale.modelpool.gateway.coordination;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.dinvale.modelpool.api.Libc;
import com.dinvale.modelpool.api.Scheduler;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.LongSupplier;

/**
 * A scheduler whose clock also runs while the machine is suspended or hibernates, as a lease needs it. {@link
 * System#nanoTime} stands still then. Confined to the scheduler's thread.
 */
final class BootTimeScheduler implements Scheduler {
    private static final int CLOCK_BOOTTIME = 7;

    private final Scheduler scheduler;
    private final LongSupplier wallMillis;
    private final LongSupplier bootNanos;
    private long checkedMillis = Long.MIN_VALUE;
    private long offsetNanos = Long.MIN_VALUE;

    BootTimeScheduler(Scheduler scheduler, LongSupplier wallMillis, LongSupplier bootNanos) {
        this.scheduler = scheduler;
        this.wallMillis = wallMillis;
        this.bootNanos = bootNanos;
    }

    static BootTimeScheduler wrapScheduler(Scheduler scheduler) {
        MemorySegment function = Libc.findFunction("clock_gettime");
        MemorySegment timespec = Arena.ofAuto().allocate(JAVA_LONG, 2);
        return new BootTimeScheduler(scheduler, System::currentTimeMillis, () -> {
            Libc.callFunction(function, CLOCK_BOOTTIME, timespec.address(), 0, 0);
            return timespec.getAtIndex(JAVA_LONG, 0) * 1_000_000_000 + timespec.getAtIndex(JAVA_LONG, 1);
        });
    }

    @Override
    public long getNanos() {
        // A suspension advances the wall clock too, so one native call per millisecond is enough.
        long nowMillis = wallMillis.getAsLong();
        if (nowMillis != checkedMillis) {
            checkedMillis = nowMillis;
            offsetNanos = Math.max(offsetNanos, bootNanos.getAsLong() - scheduler.getNanos());
        }
        return scheduler.getNanos() + offsetNanos;
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        return scheduler.schedule(delayNanos, task);
    }
}
