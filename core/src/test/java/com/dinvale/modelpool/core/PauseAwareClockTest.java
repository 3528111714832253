package com.dinvale.modelpool.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.PauseAwareScheduler;
import com.dinvale.modelpool.api.Scheduler;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PauseAwareClockTest {
    private final VirtualScheduler runTime = new VirtualScheduler();
    private long injectedPauseNanos;
    private final PauseAwareClock clock = new PauseAwareClock(() -> runTime.getNanos() + injectedPauseNanos, 10);
    private final PauseAwareScheduler timeouts = new PauseAwareScheduler(runTime, 10);

    @Test
    void followsRealTimeWithoutPauses() {
        runTime.scheduleRepeating(10, clock::getNanos);
        runTime.advanceBy(1_005);
        assertThat(clock.getNanos()).isEqualTo(1_005);
        assertThat(clock.getPausedNanos()).isZero();
    }

    @Test
    void pauseCountsForAtMostTwoPeriodsEvenBeforeTheNextTick() {
        runTime.scheduleRepeating(10, clock::getNanos);
        runTime.advanceBy(100);
        injectedPauseNanos = 5_000;
        assertThat(clock.takeElapsedNanos()).isEqualTo(20);
        assertThat(clock.getNanos()).isEqualTo(120);
        assertThat(clock.getPausedNanos()).isEqualTo(4_980);
    }

    @Test
    void timeoutRunsOnceUnlessCancelled() {
        AtomicInteger runCount = new AtomicInteger();
        timeouts.schedule(100, runCount::incrementAndGet);
        timeouts.schedule(100, runCount::incrementAndGet).cancel();
        runTime.advanceBy(99);
        assertThat(runCount).hasValue(0);
        runTime.advanceBy(1_000);
        assertThat(runCount).hasValue(1);
    }

    @Test
    void timeoutThatFallsInAPauseWaitsForItsRemainder() {
        AtomicInteger runCount = new AtomicInteger();
        PauseAwareScheduler sparseClock = new PauseAwareScheduler(
                new Scheduler() {
                    @Override
                    public long getNanos() {
                        return runTime.getNanos();
                    }

                    @Override
                    public Timer schedule(long delayNanos, Runnable task) {
                        long dueNanos = getNanos() + delayNanos;
                        boolean paused = dueNanos > 30 && dueNanos < 5_000;
                        return runTime.schedule(paused ? 5_000 - getNanos() : delayNanos, task);
                    }
                },
                10);
        sparseClock.schedule(100, runCount::incrementAndGet);
        runTime.advanceBy(5_049);
        assertThat(runCount).hasValue(0);
        runTime.advanceBy(1);
        assertThat(runCount).hasValue(1);
    }

    @Test
    void schedulerWithoutPendingTimeoutsDoesNotWakeItsThread() {
        AtomicInteger wakeCount = new AtomicInteger();
        PauseAwareScheduler counted = new PauseAwareScheduler(
                new Scheduler() {
                    @Override
                    public long getNanos() {
                        return runTime.getNanos();
                    }

                    @Override
                    public Timer schedule(long delayNanos, Runnable task) {
                        wakeCount.incrementAndGet();
                        return runTime.schedule(delayNanos, task);
                    }
                },
                10);
        Scheduler.Timer expired = counted.schedule(30, () -> {});
        Scheduler.Timer cancelled = counted.schedule(1_000, () -> {});
        runTime.advanceBy(50);
        expired.cancel();
        cancelled.cancel();
        cancelled.cancel();
        wakeCount.set(0);
        runTime.advanceBy(10_000);
        assertThat(wakeCount).hasValue(0);

        AtomicInteger runCount = new AtomicInteger();
        counted.schedule(100, runCount::incrementAndGet);
        runTime.advanceBy(100);
        assertThat(runCount).hasValue(1);
    }
}
