package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.capacity.BatchedPlan;
import com.dinvale.modelpool.core.capacity.ReserveGoal;
import com.dinvale.modelpool.core.capacity.ReservePlan;
import com.dinvale.modelpool.core.capacity.ReserveSizer;
import com.dinvale.modelpool.core.capacity.ServiceTimes;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The production router and slots, with only the slots that survive a failure of a planned reserve. */
class PlannedReserveTest {
    private final VirtualPool pool = new VirtualPool(4, true, 1);
    private int batchSize = 1;

    @ParameterizedTest
    @CsvSource({"3000, 180, 300", "3000, 40, 300", "3000, 45, 3000", "300, 60, 300", "300, 180, 300", "30, 100, 300"})
    void plannedReserveHoldsItsBudget(double rate, long budgetMillis, long roundTripMicros) {
        assertBudgetHolds(rate, budgetMillis, roundTripMicros, 30 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"650, 15, 120", "3000, 15, 120", "100, 30, 100", "300, 3, 150", "300, 50, 60"})
    void plannedReserveHoldsItsBudgetForShortAndLongRequests(double rate, int longPercent, long longMillis) {
        assertBudgetHolds(
                rate,
                180,
                300,
                IntStream.range(0, 100)
                        .mapToDouble(index -> (double) ((index < longPercent ? longMillis : 30) * MILLISECOND))
                        .toArray());
    }

    @ParameterizedTest
    @CsvSource({"300, 60, 10", "300, 180, 10", "3000, 60, 32", "100, 100, 4"})
    void plannedReserveHoldsItsBudgetForBatchedArrivals(double rate, long budgetMillis, int requestCount) {
        batchSize = requestCount;
        assertBudgetHolds(rate, budgetMillis, 300, 30 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"3000, 180, 1", "3000, 120, 4", "500, 180, 2", "10000, 180, 0"})
    void plannedReserveHoldsItsBudgetWithBatching(double rate, long budgetMillis, long rowMillis) {
        NavigableMap<Integer, Double> timeFactors = new TreeMap<>();
        List.of(1, 2, 4, 8, 16, 32).forEach(size -> timeFactors.put(size, 1 + (size - 1) * (double) rowMillis / 30));
        ServiceTimes times = new ServiceTimes(new double[] {30 * MILLISECOND});
        BatchedPlan plan = BatchedPlan.planReserve(
                new ReserveGoal(rate, times, budgetMillis * MILLISECOND, 0.1, 1, 300_000, 0.95, 1), timeFactors);
        pool.addModel("model", Priority.CRITICAL, 180);
        pool.changeModel("model", model -> model.setMaxBatchSize(plan.maxBatchSize()));
        for (int index = 0; index < plan.reserve().survivingSlots(); index++) {
            pool.addWorker(1).addReplica("model", 1, 0, () -> 30 * MILLISECOND).rowNanos = rowMillis * MILLISECOND;
        }

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", rate, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(5 * SECOND);

        assertThat((double) plan.reserve().slots()).isLessThan(rate * 0.03 / 2);
        assertThat(traffic.getLatencyMillis(0.99, 1, 4.5)).as("p99 in ms").isLessThan((double) budgetMillis);
    }

    private void assertBudgetHolds(double rate, long budgetMillis, long roundTripMicros, double... samplesNanos) {
        ReservePlan plan = ReserveSizer.planReserve(new ReserveGoal(
                rate,
                new ServiceTimes(samplesNanos),
                budgetMillis * MILLISECOND,
                0.1,
                1,
                roundTripMicros * 1000,
                0.95,
                batchSize));
        pool.oneWayNanos = () -> roundTripMicros * 500;
        pool.addModel("model", Priority.CRITICAL, 180);
        for (int index = 0; index < plan.survivingSlots(); index++) {
            pool.addWorker(1)
                    .addReplica("model", 1, 0, () -> (long) samplesNanos[pool.random.nextInt(samplesNanos.length)]);
        }
        int endSecond = (int) (30_000 / rate);

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", rate, batchSize, 0, 1, 2, 3);
        pool.clock.advanceBy((endSecond + 1) * SECOND);

        assertThat(traffic.getLatencyMillis(0.99, 1, endSecond)).as("p99 in ms").isLessThan((double) budgetMillis);
    }
}
