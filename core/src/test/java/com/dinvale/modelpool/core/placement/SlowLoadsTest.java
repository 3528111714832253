package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Open bugs that come from the duration of loads and from the CPU time that they take. */
class SlowLoadsTest {
    private static final String JOURNAL = "bug-loads-delay-recovery.md";

    private final SimulatedPool pool = new SimulatedPool(1);

    @Test
    @ExpectedFailure(journal = JOURNAL, message = "seconds until the reserve is whole")
    void reserveIsWholeWithinFiveSecondsWhenStartsShareFewCpus() {
        pool.addWorkers(400, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel("critical", Priority.CRITICAL, 512, 30, 160, 160));
        pool.waitUntilSettled();
        pool.startRate = 100 / 14.0;
        pool.listHolders("critical").subList(0, 40).forEach(SimulatedWorker::kill);
        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied("critical")))
                .as("seconds until the reserve is whole")
                .isLessThan(5);
    }

    @Test
    @ExpectedFailure(journal = JOURNAL, message = "seconds until the surge is served")
    void surgeOnEmptyDisksIsServedWithinTwentySeconds() {
        pool.addWorkers(20, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel("large", Priority.BULK, 2048, 100, 0, 0));
        pool.waitUntilSettled();
        // A copy of 2 GiB takes 46 CPU seconds, on two CPUs.
        pool.loadNanosPerByte = 23e9 / (2048L << 20);
        pool.ratesByModel.put("large", 200.0);
        assertThat(pool.advanceUntil(() -> pool.countReachableSlots("large") >= 20))
                .as("seconds until the surge is served")
                .isLessThan(20);
    }
}
