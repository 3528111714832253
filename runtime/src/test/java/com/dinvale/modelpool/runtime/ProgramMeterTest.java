package com.dinvale.modelpool.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.runtime.ProgramMeter.Shares;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProgramMeterTest {
    private final Map<Integer, String> schedstats = new HashMap<>();
    private long nowNanos;
    private long treeCpuNanos;
    private final ProgramMeter meter = new ProgramMeter(() -> nowNanos, id -> schedstats.getOrDefault(id, ""));

    private Shares sampleAfter(long slotCount, long nanos) {
        meter.setHeldSlotCount(slotCount);
        nowNanos += nanos;
        meter.sampleThreads(List.of(1, 2), treeCpuNanos);
        return meter.getShares();
    }

    @Test
    void sharesAreThoseOfTheSlotTimeSinceThePreviousSample() {
        schedstats.put(1, "9000 9000 1\n");
        assertThat(sampleAfter(0, 1000)).isEqualTo(Shares.NONE);

        schedstats.put(1, "9400 9100 2\n");
        schedstats.put(2, "600 400 1\n");
        assertThat(sampleAfter(2, 1000)).isEqualTo(new Shares(0.5, 0.25));

        // Thread 1 has exited.
        schedstats.remove(1);
        schedstats.put(2, "700 400 2\n");
        assertThat(sampleAfter(1, 1000)).isEqualTo(new Shares(0.1, 0));
    }

    @Test
    void threadsThatHaveExitedAreAssumedToHaveWaitedLikeTheSampledOnes() {
        schedstats.put(1, "45000000 150000000 1\n");
        treeCpuNanos = 245_000_000;

        assertThat(sampleAfter(1, 1_000_000_000)).isEqualTo(new Shares(0.245, 0.75));
    }

    @Test
    void lagOfTheProcessesCpuTimeIsNotTakenForThreadsThatHaveExited() {
        schedstats.put(1, "19000000 0 1\n");
        treeCpuNanos = 10_000_000;
        sampleAfter(1, 100_000_000);

        schedstats.put(1, "20000000 0 2\n");
        treeCpuNanos = 20_000_000;
        assertThat(sampleAfter(1, 100_000_000)).isEqualTo(new Shares(0.01, 0));
    }
}
