package com.dinvale.modelpool.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.PauseAwareScheduler;
import com.dinvale.modelpool.api.Scheduler;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    /** The timeout is due at 100, and its thread does not run until {@code resumeNanos}. */
    @ParameterizedTest
    @CsvSource({"90, 100, 1", "110, 110, 1", "140, 180, 2", "5000, 5100, 2"})
    void timeoutThatFallsInAPauseIsExtendedOnce(long resumeNanos, long expectedNanos, int expectedWakeCount) {
        AtomicInteger wakeCount = new AtomicInteger();
        AtomicInteger runCount = new AtomicInteger();
        Scheduler pausedThread = new Scheduler() {
            @Override
            public long getNanos() {
                return runTime.getNanos();
            }

            @Override
            public Timer schedule(long delayNanos, Runnable task) {
                wakeCount.incrementAndGet();
                return runTime.schedule(Math.max(delayNanos, resumeNanos - getNanos()), task);
            }
        };
        new PauseAwareScheduler(pausedThread, 10).schedule(100, runCount::incrementAndGet);
        runTime.advanceBy(expectedNanos - 1);
        assertThat(runCount).hasValue(0);
        runTime.advanceBy(1);
        assertThat(runCount).hasValue(1);
        runTime.advanceBy(10_000);
        assertThat(wakeCount).hasValue(expectedWakeCount);
    }
}
