package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ReplicaFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProcessWatchdogTest {
    private static final long MEBIBYTE = 1 << 20;

    private final ProcessWatchdog watchdog = new ProcessWatchdog(MEBIBYTE);

    @ParameterizedTest
    @CsvSource({"30, 180, 2000", "30, 10000, 10000", "3000, 180, 30000"})
    void requestIsHungAfterTheLongestOfItsThreeLimits(long serviceMillis, long deadlineMillis, long hungMillis) {
        watchdog.recordServiceTime(serviceMillis * 1_000_000);

        assertThat(watchdog.checkRequest(hungMillis * 1_000_000 - 1, deadlineMillis * 1_000_000))
                .isNull();
        assertThat(watchdog.checkRequest(hungMillis * 1_000_000, deadlineMillis * 1_000_000)
                        .kind())
                .isEqualTo(ReplicaFailure.Kind.HUNG);
    }

    @Test
    void blockedOrSpinningProcessIsChargedTheWholeTickAndAStarvedOneItsCpuTime() {
        assertThat(watchdog.chargeTick(new CpuSample(0, false))).isEqualTo(ProcessWatchdog.TICK_NANOS);
        assertThat(watchdog.chargeTick(new CpuSample(900_000_000, true))).isEqualTo(ProcessWatchdog.TICK_NANOS);
        assertThat(watchdog.chargeTick(new CpuSample(910_000_000, true))).isEqualTo(10_000_000);
    }

    @Test
    void shortStopsDoNotAddUp() {
        for (int tick = 0; tick < 30; tick++) {
            assertThat(watchdog.checkSample(new ProcessSample(tick % 3 != 0, 0), 0))
                    .isNull();
        }
        assertThat(watchdog.checkSample(new ProcessSample(true, 0), 0).kind()).isEqualTo(ReplicaFailure.Kind.HUNG);
    }

    @Test
    void runtimeAndRequestsDoNotCountAgainstTheModelsMemory() {
        watchdog.setBaseResidentBytes(40 * MEBIBYTE);
        ProcessSample large = new ProcessSample(false, 106 * MEBIBYTE);

        assertThat(watchdog.checkSample(new ProcessSample(false, 105 * MEBIBYTE), 0))
                .isNull();
        assertThat(watchdog.checkSample(large, MEBIBYTE)).isNull();
        assertThat(watchdog.checkSample(large, 0).message()).isEqualTo("the model uses 66MiB, but its memory is 1MiB");
    }
}
