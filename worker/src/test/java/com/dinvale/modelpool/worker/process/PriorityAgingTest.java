package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.VirtualScheduler;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PriorityAgingTest {
    private static final long MILLI = 1_000_000;
    private static final long DEADLINE_NANOS = 120 * MILLI;

    private final VirtualScheduler clock = new VirtualScheduler();
    private final Map<Integer, Integer> stepsByThreadId = new HashMap<>();
    private final PriorityAging aging = new PriorityAging(clock, stepsByThreadId::put);

    @Test
    void olderRequestOutranksANewerOneUpToTheLastStep() {
        aging.recordCpuWait(30 * MILLI);
        aging.startAging(1, DEADLINE_NANOS);
        clock.advanceBy(25 * MILLI);
        aging.startAging(2, DEADLINE_NANOS);

        clock.advanceBy(12 * MILLI);
        assertThat(stepsByThreadId).isEqualTo(Map.of(1, 3, 2, 1));

        clock.advanceBy(1000 * MILLI);
        assertThat(stepsByThreadId).isEqualTo(Map.of(1, CpuRank.MAX_AGING_STEP, 2, CpuRank.MAX_AGING_STEP));
    }

    @Test
    void onlyARaisedThreadNeedsItsPriorityRestoredAndNoneIsRaisedLater() {
        aging.recordCpuWait(30 * MILLI);
        aging.startAging(1, DEADLINE_NANOS);
        clock.advanceBy(15 * MILLI);
        aging.startAging(2, DEADLINE_NANOS);
        aging.startAging(3, DEADLINE_NANOS);

        assertThat(aging.stopAging(1)).isTrue();
        assertThat(aging.stopAging(2)).isFalse();
        aging.close();
        clock.advanceBy(1000 * MILLI);

        assertThat(stepsByThreadId).isEqualTo(Map.of(1, 1));
    }

    @Test
    void agingOutlastsOneRequestWithoutAWaitAndEndsAfterMany() {
        aging.recordCpuWait(30 * MILLI);
        aging.recordCpuWait(0);
        aging.startAging(1, DEADLINE_NANOS);
        for (int count = 0; count < 10; count++) {
            aging.recordCpuWait(MILLI);
        }
        aging.startAging(2, DEADLINE_NANOS);

        clock.advanceBy(1000 * MILLI);

        assertThat(stepsByThreadId).containsOnlyKeys(1);
    }
}
