package com.dinvale.modelpool.core.slots;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuPressureTest {
    private static final long MILLISECOND = 1_000_000;

    private final CpuPressure pressure = new CpuPressure();

    /** Returns whether each period ended in a sustained shortage. Its one request waits {@code waitMillis} for a CPU. */
    private List<Boolean> runPeriods(int periodCount, long waitMillis) {
        List<Boolean> shortages = new ArrayList<>();
        for (int index = 0; index < periodCount; index++) {
            ExecutionTime time = new ExecutionTime(MILLISECOND, 30 * MILLISECOND, waitMillis * MILLISECOND);
            pressure.recordRequest(Priority.CRITICAL, 180 * MILLISECOND, time, 0);
            shortages.add(pressure.takeSustainedShortage());
        }
        return shortages;
    }

    @Test
    void shortagesOfAFewPeriodsAreNotSustained() {
        for (int round = 0; round < 5; round++) {
            assertThat(runPeriods(6, 20)).containsOnly(false);
            assertThat(runPeriods(6, 0)).containsOnly(false);
        }
    }

    @Test
    void sustainedShortageIsReportedInEachOfItsLaterPeriods() {
        assertThat(runPeriods(9, 20)).containsOnly(false);
        assertThat(runPeriods(30, 20)).containsOnly(true);
        assertThat(runPeriods(1, 0)).containsOnly(false);
        assertThat(runPeriods(5, 20)).containsOnly(true);
    }
}
