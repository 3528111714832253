package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Open bugs that come from the duration of loads and from the CPU time that they take. */
class SlowLoadsTest {
    private static final String JOURNAL = "loads-delay-recovery.md";

    private final SimulatedPool pool = new SimulatedPool(1);

    private double measureReserveRecoverySeconds() {
        pool.addWorkers(400, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel("critical", Priority.CRITICAL, 512, 30, 160, 160));
        pool.waitUntilSettled();
        pool.advanceSeconds(15);
        pool.startRate = 100 / 14.0;
        pool.listHolders("critical").subList(0, 40).forEach(SimulatedWorker::kill);
        return pool.advanceUntil(() -> pool.isReserveSatisfied("critical"));
    }

    private double measureSurgeSeconds(int standbyCount) {
        pool.addWorkers(20, SimulatedPool.createSpec(2, 3072, 3));
        pool.addModels(pool.createModel("large", Priority.BULK, 2048, 100, 0, 0).setStandbyReplicas(standbyCount));
        pool.waitUntilSettled();
        // A copy of 2 GiB takes 46 CPU seconds, on two CPUs.
        pool.loadNanosPerByte = 23e9 / (2048L << 20);
        pool.ratesByModel.put("large", 200.0);
        return pool.advanceUntil(() -> pool.countReachableSlots("large") >= 20);
    }

    @Test
    void reserveWaitsOnlyForItsStartsAndOneLoad() {
        assertThat(measureReserveRecoverySeconds()).isLessThan(40 / pool.startRate + pool.loadNanos / 1e9 + 1);
    }

    @Test
    void surgeOfAModelWithAKnownServiceTimeWaitsForOneLoad() {
        double fetchSeconds = (2048L << 20) / SimulatedPool.LINK_BYTES_PER_NANO / 1e9;
        assertThat(measureSurgeSeconds(1)).isLessThan(fetchSeconds + 23 + pool.loadNanos / 1e9 + 1);
    }

    @Test
    void reserveIsSatisfiedWithinFiveSecondsWhenStartsShareFewCpus() {
        pool.hasSpareProcesses = true;

        assertThat(measureReserveRecoverySeconds())
                .as("seconds until the reserve is satisfied")
                .isLessThan(5);
    }

    @Test
    @ExpectedFailure(journal = JOURNAL, message = "seconds until the surge is served")
    void surgeOnEmptyDisksIsServedWithinTwentySeconds() {
        assertThat(measureSurgeSeconds(0))
                .as("seconds until the surge is served")
                .isLessThan(20);
    }

    @Test
    @ExpectedFailure(journal = JOURNAL, message = "share of the small models' requests with a result")
    void smallModelsAreServedWhileLoadsSlowTheirWorkers() {
        LedgerPool ledger = new LedgerPool(1, 0.25, 15);
        ledger.prefetch = false;
        ledger.smallModels.forEach(model -> model.setDeadlineNanos(1_000_000_000));
        ledger.pool.addGateways(2);
        ledger.applyModels();
        SimulatedClient client =
                new SimulatedClient(ledger.pool, ledger.pool.drawZipfRates(ledger.listSmallNames(), 375, 1.1));
        ledger.pool.advanceSeconds(20);
        client.replies.clear();

        ledger.pool.loadingSlowdown = 5;
        ledger.pool.loadNanosPerByte = 23e9 / (2048L << 20);
        ledger.pool.ratesByModel.put(LedgerPool.INVOICE, 1250.0);
        ledger.pool.advanceSeconds(15);

        assertThat(client.computeSuccessRatio())
                .as("share of the small models' requests with a result")
                .isEqualTo(1);
    }
}
