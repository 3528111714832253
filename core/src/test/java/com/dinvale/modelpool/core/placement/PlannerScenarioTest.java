package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.LedgerPool.INVOICE;
import static com.dinvale.modelpool.core.placement.LedgerPool.RECEIPT;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The packing and the reaction times that the benchmark scenarios need, at their sizes, in virtual time. */
class PlannerScenarioTest {
    private static final long PAUSE_NANOS = 45_000_000_000L;

    private static LedgerPool createLedger(double scale) {
        return new LedgerPool(1, scale, (int) Math.ceil(60 * scale));
    }

    /** Kills half of {@code count} workers that hold a receipt replica, and pauses the rest. */
    private static void failReceiptWorkers(SimulatedPool pool, int count) {
        List<SimulatedWorker> holders = pool.listHolders(RECEIPT);
        holders.subList(0, count / 2).forEach(SimulatedWorker::kill);
        holders.subList(count / 2, count).forEach(worker -> worker.pause(PAUSE_NANOS));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.025, 0.1, 1})
    void coldSurgeReachesEverySharedSlot(double scale) {
        LedgerPool ledger = createLedger(scale);
        ledger.smallModels.forEach(model -> model.setStandbyReplicas(15));
        SimulatedPool pool = ledger.start(500, 1.1);
        pool.waitUntilSettled();
        assertThat(pool.listReady(INVOICE)).hasSizeLessThanOrEqualTo(ledger.scaleCount(50) + 2);

        pool.ratesByModel.put(INVOICE, 6000 * scale);
        pool.advanceSeconds(0.2);
        assertThat(pool.describeModel(INVOICE).replicas().loading()).isGreaterThanOrEqualTo(scale < 1 ? 1 : 300);
        pool.advanceSeconds(2.8);
        failReceiptWorkers(pool, ledger.scaleCount(40));
        pool.advanceSeconds(5);

        assertThat(pool.isReserveSatisfied(RECEIPT)).isTrue();
        assertThat(pool.countReachableSlots(INVOICE)).isGreaterThanOrEqualTo((int) (0.99 * 560 * scale));
        pool.advanceSeconds(50);
        pool.waitUntilSettled();
        assertThat(pool.listPinned(RECEIPT)).hasSize(ledger.scaleCount(160));
        assertThat(pool.rejections).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 1})
    void standbyReplicasServeTheSurgeAndReplaceTheReserveWithinOneSecond(double scale) {
        LedgerPool ledger = createLedger(scale);
        ledger.receipt.clearStandbyReplicas();
        ledger.invoice.clearStandbyReplicas();
        ledger.smallModels.forEach(ModelPolicy.Builder::clearStandbyReplicas);
        SimulatedPool pool = ledger.start(500, 1.1);
        pool.waitUntilSettled();
        assertThat(pool.countReachableSlots(INVOICE)).isGreaterThanOrEqualTo((int) (0.98 * 640 * scale));

        pool.ratesByModel.put(INVOICE, 6000 * scale);
        pool.advanceSeconds(3);
        List<SimulatedWorker> pinned = pool.listHolders(RECEIPT).stream()
                .filter(worker -> worker.getSharedSlots() == 1)
                .toList();
        pinned.subList(0, ledger.scaleCount(40)).forEach(worker -> worker.pause(PAUSE_NANOS));

        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied(RECEIPT))).isLessThanOrEqualTo(1);
        pool.advanceSeconds(10);
        assertThat(pool.countReachableSlots(INVOICE)).isGreaterThanOrEqualTo((int) (0.99 * 560 * scale));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 1})
    void modelThatDoesNotFitBesideReceiptsGetsEveryOtherWorker(double scale) {
        LedgerPool ledger = createLedger(scale);
        ledger.invoice.mergeFrom(ledger.pool
                .createModel(INVOICE, Priority.BULK, 2816, 250, 0, 0)
                .clearApproved()
                .setQuotaRate(2400 * scale)
                .build());
        ledger.smallModels.forEach(model -> model.setStandbyReplicas(4));
        SimulatedPool pool = ledger.start(200, 1.1);

        pool.ratesByModel.put(INVOICE, 4800 * scale);
        pool.advanceSeconds(8);
        assertThat(pool.listReady(INVOICE)).hasSize(ledger.scaleCount(240));
        assertThat(pool.isReserveSatisfied(RECEIPT)).isTrue();

        pool.listHolders(RECEIPT).subList(0, ledger.scaleCount(40)).forEach(SimulatedWorker::kill);
        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied(RECEIPT))).isLessThanOrEqualTo(5);
        pool.waitUntilSettled();
        assertThat(pool.listReady(INVOICE)).hasSize(ledger.scaleCount(200));
        assertThat(ledger.listSmallNames()).allMatch(pool::isReserveSatisfied);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 1})
    void restartedWorkersAreRefilledInOneLoadTime(double scale) {
        LedgerPool ledger = createLedger(scale);
        ledger.invoice.setReserveReplicas(ledger.scaleCount(400));
        SimulatedPool pool = ledger.start(6000, 1.1);

        pool.listHolders(INVOICE).subList(0, ledger.scaleCount(100)).forEach(worker -> pool.restartWorker(worker, 1));
        pool.advanceSeconds(4.6);

        assertThat(List.of(RECEIPT, INVOICE)).allMatch(pool::isReserveSatisfied);
        assertThat(ledger.listSmallNames()).allMatch(pool::isReserveSatisfied);
        pool.waitUntilSettled();
        assertThat(pool.rejections).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.025, 0.1, 1})
    void rolloutOnNearlyFullWorkersEndsWithinTwentySecondsDespitePauses(double scale) {
        LedgerPool ledger = createLedger(scale);
        ledger.invoice.setReserveReplicas(ledger.scaleCount(300));
        SimulatedPool pool = ledger.start(4000, 1.1);

        pool.startRollout(RECEIPT, "receipt.1");
        pool.advanceSeconds(1);
        pool.listHolders(RECEIPT).subList(0, ledger.scaleCount(40)).forEach(worker -> worker.pause(25_000_000_000L));
        assertThat(pool.advanceUntil(() -> pool.isReserveSatisfied(RECEIPT))).isLessThanOrEqualTo(5.1);
        double seconds = pool.advanceUntil(() -> {
            assertThat(pool.isReserveSatisfied(RECEIPT)).isTrue();
            return pool.countReady(RECEIPT, "receipt.0") == 0;
        });

        assertThat(seconds).isLessThanOrEqualTo(11);
        pool.revokePrevious(RECEIPT);
        pool.advanceSeconds(20);
        pool.waitUntilSettled();
        assertThat(pool.listPinned(RECEIPT)).hasSize(ledger.scaleCount(160));
        assertThat(pool.sumReservedSlots(RECEIPT)).isEqualTo(160 * scale);
    }

    @Test
    void slowMachinesGetEveryLoadAndReplacementAtOnce() {
        SurgeRun run = new SurgeRun(1, 2, 1500);

        assertThat(run.loads)
                .filteredOn(load -> load.model().equals(INVOICE))
                .hasSizeGreaterThan(80)
                .allMatch(load -> load.nanos() - run.surgeNanos <= 200_000_000);
        assertThat(run.loads)
                .filteredOn(load -> load.model().equals(RECEIPT))
                .hasSize(10)
                .allMatch(load ->
                        load.nanos() - run.faultNanos <= 1_350_000_000 && run.cachingWorkerIds.contains(load.worker()));
    }

    @Test
    void longTailLoadsOnDemandAndLeavesCapacityForTheSurge() {
        LedgerPool ledger = new LedgerPool(1, 1, 2000);
        ledger.smallModels.forEach(
                model -> model.setReserveReplicas(0).setReserveSlots(0).setMemoryBytes(128 << 20));
        ledger.pool.loadNanos = 2_050_000_000;
        SimulatedPool pool = ledger.start(500, 1.5);
        pool.advanceSeconds(30);

        pool.ratesByModel.put(INVOICE, 3000.0);
        pool.advanceSeconds(6);
        assertThat(pool.countReachableSlots(INVOICE)).isGreaterThanOrEqualTo(360);
        assertThat(pool.listReady(INVOICE)).hasSizeLessThan(250);
        pool.setZipfRates(ledger.listSmallNames(), 1500, 1.5);
        pool.advanceSeconds(3);

        pool.ratesByModel.forEach((model, rate) -> {
            if (rate > 10 && !model.equals(RECEIPT)) {
                assertThat((double) pool.countReachableSlots(model))
                        .as(model)
                        .isGreaterThan(rate * (double) pool.getServiceNanos(model) / 1e9);
            }
        });
        assertThat(pool.rejections).isEmpty();
    }

    @Test
    void largeReserveIsPlacedOverSeveralRoundsBeforeAnyOther() {
        LedgerPool ledger = new LedgerPool(1, 7, 10);
        ledger.applyModels();

        List<PlacementEvent> loads = ledger.pool.listEvents().stream()
                .filter(event -> event.kind() == PlacementEvent.Kind.LOAD)
                .toList();
        assertThat(loads.subList(0, 1120)).allMatch(event -> event.model().equals(RECEIPT));
        assertThat(loads.stream()
                        .collect(Collectors.groupingBy(PlacementEvent::nanos, Collectors.counting()))
                        .values())
                .allMatch(count -> count <= 1000);
        assertThat(ledger.pool.listPinned(RECEIPT)).hasSize(1120).allMatch(replica -> replica.getExclusiveSlots() == 1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {500, 3000, 6000})
    void steadyDemandChangesUnderOnePercentOfReplicas(double invoiceRate) {
        LedgerPool ledger = createLedger(1);
        ledger.smallModels.forEach(model -> model.setStandbyReplicas(15));
        SimulatedPool pool = ledger.start(invoiceRate, 1.1);
        pool.waitUntilSettled();

        for (int window = 0; window < 12; window++) {
            int changeCount = pool.loadCount + pool.evictionCount;
            pool.advanceSeconds(5);
            assertThat(pool.loadCount + pool.evictionCount - changeCount).isLessThan(12);
        }
    }
}
