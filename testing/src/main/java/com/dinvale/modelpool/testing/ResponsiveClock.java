package com.dinvale.modelpool.testing;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A clock for failure detectors that advances by 1 ms only after each registered event loop has run a task. A server on such
 * a loop is therefore never found silent because the machine has not scheduled it. Thread-safe.
 */
public final class ResponsiveClock implements AutoCloseable {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("responsive-clock").daemon().factory());
    private final Set<Executor> loops = new HashSet<>();
    /** The loops that have not run since the last tick. */
    private final Set<Executor> pendingLoops = new HashSet<>();

    private volatile long nowNanos;

    public ResponsiveClock() {
        timer.scheduleWithFixedDelay(this::advanceTime, TICK_NANOS, TICK_NANOS, TimeUnit.NANOSECONDS);
    }

    public long getNanos() {
        return nowNanos;
    }

    public synchronized void addLoop(Executor loop) {
        loops.add(loop);
    }

    /** Must precede a deliberate pause of {@code loop}, and its shutdown. */
    public synchronized void removeLoop(Executor loop) {
        loops.remove(loop);
        pendingLoops.remove(loop);
    }

    private synchronized void advanceTime() {
        if (pendingLoops.isEmpty()) {
            nowNanos = getNanos() + TICK_NANOS;
            pendingLoops.addAll(loops);
            loops.forEach(loop -> loop.execute(() -> recordRun(loop)));
        }
    }

    private synchronized void recordRun(Executor loop) {
        pendingLoops.remove(loop);
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
