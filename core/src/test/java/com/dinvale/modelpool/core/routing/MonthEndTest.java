package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The month-end pool during its surge, at a quarter of its size: 100 workers with two slots and three replicas each. */
class MonthEndTest {
    private static final int WORKER_COUNT = 100;
    private static final int SMALL_MODEL_COUNT = 15;
    private static final int FAULT_SECOND = 3;
    private static final int END_SECOND = 20;

    private final VirtualPool pool = new VirtualPool(4, true, 1);

    private void addWorkers(int exclusiveCount) {
        int smallIndex = 0;
        for (int index = 0; index < WORKER_COUNT; index++) {
            VirtualPool.Worker worker = pool.addWorker(2);
            boolean holdsReceipts = index < 44;
            if (holdsReceipts) {
                worker.addReplica("receipt", index < exclusiveCount ? 1 : 0, 0, () -> 30 * MILLISECOND);
            }
            worker.addReplica("invoice", 0, index >= 90 ? 1.75 : 0, () -> 100 * MILLISECOND);
            for (int count = holdsReceipts ? 1 : 0; count < 2; count++) {
                double share = index >= 44 && index < 44 + SMALL_MODEL_COUNT ? 0.25 : 0;
                worker.addReplica("small-" + smallIndex++ % SMALL_MODEL_COUNT, 0, share, () -> 20 * MILLISECOND);
            }
        }
    }

    /** A killed worker's sockets can close late: journal/bugs/loads-delay-recovery.md. */
    @Test
    void receiptsAreInTimeWhenAQuarterOfTheirWorkersFallSilentAndThenExit() {
        pool.addModel("receipt", Priority.CRITICAL, 180);
        for (int index = 0; index < 160; index++) {
            pool.addWorker(2).addReplica("receipt", 1, 0, () -> 30 * MILLISECOND);
        }
        pool.clock.advanceBy(10 * MILLISECOND);
        VirtualTraffic receipts = new VirtualTraffic(pool, "receipt", 3000, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(FAULT_SECOND * SECOND);
        List<VirtualPool.Worker> failing = pool.workers.subList(0, 40);
        failing.forEach(worker -> worker.setPaused(true));
        pool.clock.advanceBy(500 * MILLISECOND);
        failing.forEach(VirtualPool.Worker::kill);
        pool.clock.advanceBy(2 * SECOND);

        assertThat(receipts.getSuccessRatio(FAULT_SECOND, FAULT_SECOND + 1)).isEqualTo(1);
    }

    /** Four workers with exclusive slots and six others pause. */
    @ParameterizedTest
    @CsvSource({"40, 0.5", "25, 0.5", "25, 3"})
    void everyModelMeetsItsGoal(int exclusiveCount, double roundTripMillis) {
        pool.oneWayNanos = () -> (long) (MILLISECOND * roundTripMillis * (0.4 + 0.1 * pool.random.nextExponential()));
        pool.addModel("receipt", Priority.CRITICAL, 180);
        pool.addModel("invoice", Priority.BULK, 2000);
        IntStream.range(0, SMALL_MODEL_COUNT)
                .forEach(index -> pool.addModel("small-" + index, Priority.STANDARD, 1000));
        addWorkers(exclusiveCount + 4);
        pool.clock.advanceBy(10 * MILLISECOND);
        VirtualTraffic receipts = new VirtualTraffic(pool, "receipt", 750, 1, 0, 1, 2, 3);
        VirtualTraffic invoices = new VirtualTraffic(pool, "invoice", 1575, 1, 0, 1, 2, 3);
        List<VirtualTraffic> smallModels = IntStream.range(0, SMALL_MODEL_COUNT)
                .mapToObj(index ->
                        new VirtualTraffic(pool, "small-" + index, 125 * Math.pow(index + 1, -1.1), 1, 0, 1, 2, 3))
                .toList();
        pool.clock.advanceBy(FAULT_SECOND * SECOND);
        IntStream.of(0, 1, 2, 3, 60, 64, 68, 72, 76, 80)
                .forEach(index -> pool.workers.get(index).setPaused(true));
        pool.clock.advanceBy((END_SECOND - FAULT_SECOND + 2) * SECOND);

        VirtualTraffic small = smallModels.getFirst();
        smallModels.subList(1, SMALL_MODEL_COUNT).forEach(other -> small.requests.addAll(other.requests));
        double invoiceBound = 10 * (180 - Math.max(exclusiveCount, 22.5) - 7.5);
        assertThat(receipts.getLatencyMillis(0.99, 1, END_SECOND)).isLessThan(32 + 5 * roundTripMillis);
        assertThat(receipts.getSuccessRatio(1, END_SECOND)).isEqualTo(1);
        assertThat(small.getLatencyMillis(0.99, 1, END_SECOND)).isLessThan(22 + 3 * roundTripMillis);
        assertThat(pool.messageCounts.get("PROBE")).isLessThan(invoices.requests.size() / 10);
        assertThat(small.getSuccessRatio(1, END_SECOND)).isEqualTo(1);
        assertThat(invoices.getGoodput(FAULT_SECOND + 2, END_SECOND)).isGreaterThan(0.96 * invoiceBound);
    }
}
