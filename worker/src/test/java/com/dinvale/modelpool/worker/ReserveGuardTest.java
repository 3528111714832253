package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReserveGuardTest {
    @ParameterizedTest
    @CsvSource({
        "0, 1.75, 2, 0.075, 0, true",
        "0, 1.75, 0, 2, 2, true",
        "0, 0.25, 2, 1.725, 0, false",
        "1, 0, 2, 1, 0, true",
        "1, 0.5, 1, 0.45, 1, true",
        "0, 0, 2, 2, 0, false"
    })
    void transfersGetWhatTheServingReservesOfATwoCpuWorkerLeave(
            int exclusiveSlots,
            double share,
            int busySlots,
            double spareCpus,
            double idleCpus,
            boolean protectedWorker) {
        ReserveGuard guard = ReserveGuard.evaluate(2, 2, exclusiveSlots, share, busySlots);
        assertThat(guard.spareCpus()).isCloseTo(spareCpus, within(1e-9));
        assertThat(guard.idleCpus()).isEqualTo(idleCpus);
        assertThat(guard.protectedWorker()).isEqualTo(protectedWorker);
    }
}
