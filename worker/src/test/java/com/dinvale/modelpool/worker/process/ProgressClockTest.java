package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.worker.process.SchedulerSample.Counters;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A thread is a function from the time to its counters. */
class ProgressClockTest {
    private static final long TICK_NANOS = 1000;
    private static final int TIMEOUT_TICKS = 100;
    private static final int MAX_TICKS = 10_000;
    private static final LongFunction<Counters> BLOCKED = createThread(false, false);
    private static final LongFunction<Counters> STARVED = createThread(true, false);
    private static final LongFunction<Counters> SPINNING = createThread(true, true);

    private long nowNanos;
    private int sampleCount;
    private Predicate<ProgressClock.Timeout> tickCounter = ProgressClock.Timeout::countTick;

    private static LongFunction<Counters> createThread(boolean runnable, boolean running) {
        return nanos -> new Counters(false, runnable, running ? nanos : 1, 0, 1);
    }

    /** Returns the number of ticks until the timeout expires, or {@code maxTicks}. */
    private int runTicks(LongFunction<Counters> operationThread, LongFunction<Counters> otherThread, int maxTicks) {
        ProgressClock clock = new ProgressClock(() -> {
            sampleCount++;
            return CompletableFuture.completedFuture(new SchedulerSample(
                    nowNanos, Map.of(1, operationThread.apply(nowNanos), 2, otherThread.apply(nowNanos))));
        });
        ProgressClock.Timeout timeout = clock.createTimeout(TIMEOUT_TICKS * TICK_NANOS, threadId -> threadId == 1);
        int tickCount = 0;
        do {
            nowNanos += TICK_NANOS;
            clock.beginTick(TICK_NANOS);
            tickCount++;
        } while (!tickCounter.test(timeout) && tickCount < maxTicks);
        return tickCount;
    }

    @Test
    void shortOperationCausesNoSample() {
        runTicks(SPINNING, BLOCKED, TIMEOUT_TICKS / 10);
        assertThat(sampleCount).isZero();
    }

    @Test
    void deadlockedOperationExpiresAlsoInABusyProcess() {
        assertThat(runTicks(BLOCKED, BLOCKED, MAX_TICKS)).isBetween(100, 103);
        assertThat(runTicks(BLOCKED, SPINNING, MAX_TICKS)).isBetween(100, 103);
    }

    @Test
    void spinningOperationExpiresBesideAStarvedThread() {
        assertThat(runTicks(SPINNING, STARVED, MAX_TICKS)).isBetween(100, 103);
        assertThat(runTicks(STARVED, nanos -> new Counters(true, true, nanos, 0, 1), MAX_TICKS))
                .isBetween(100, 103);
    }

    @Test
    void operationThatIsStarvedOrBlockedOnAStarvedThreadDoesNotExpire() {
        assertThat(runTicks(STARVED, SPINNING, MAX_TICKS)).isEqualTo(MAX_TICKS);
        assertThat(runTicks(BLOCKED, STARVED, MAX_TICKS)).isEqualTo(MAX_TICKS);
    }

    @Test
    void runQueueWaitsBetweenSleepsDoNotCount() {
        assertThat(runTicks(nanos -> new Counters(false, false, 1, nanos * 9 / 10, nanos), BLOCKED, MAX_TICKS))
                .isBetween(910, 913);
    }

    @Test
    void threadsOfAProgramThatTakeTurnsEachGetTheWholeTimeout() {
        LongFunction<Counters> halfBusy = nanos -> new Counters(true, false, nanos / 2, 0, nanos);

        assertThat(runTicks(halfBusy, halfBusy, MAX_TICKS)).isBetween(190, 193);
    }

    @Test
    void starvedThreadExtendsABoundedTimeoutOnlyByItsFactor() {
        tickCounter = timeout -> timeout.countTick(4);

        assertThat(runTicks(BLOCKED, STARVED, MAX_TICKS)).isEqualTo(401);
    }
}
