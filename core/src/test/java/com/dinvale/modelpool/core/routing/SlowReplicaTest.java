package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.VirtualPool.ModelProcess;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A tenth of the workers is slow. */
class SlowReplicaTest {
    private static final int SLOW_SECOND = 3;

    private final VirtualPool pool = new VirtualPool(4, true, 1);
    private final List<ModelProcess> processes = new ArrayList<>();

    /** Returns at {@link #SLOW_SECOND}. The traffic keeps 56% of the exclusive slots busy. */
    private VirtualTraffic startReceipts(double sigma) {
        pool.addModel("model", Priority.CRITICAL, 180);
        for (int index = 0; index < 80; index++) {
            processes.add(pool.addWorker(2)
                    .addReplica("model", 1, 0, DispatchComparison.createServiceTimes(pool, 30, sigma)));
        }
        pool.clock.advanceBy(MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 1500, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(SLOW_SECOND * SECOND);
        return traffic;
    }

    private List<ModelProcess> selectVictims() {
        return IntStream.range(0, processes.size() / 10)
                .mapToObj(index -> processes.get(10 * index))
                .toList();
    }

    private void checkTraffic(VirtualTraffic traffic, double minSuccessRatio) {
        pool.clock.advanceBy(21 * SECOND);
        assertThat(traffic.getSuccessRatio(SLOW_SECOND, 23)).isGreaterThanOrEqualTo(minSuccessRatio);
        assertThat(traffic.getSuccessRatio(SLOW_SECOND + 2, 23)).isGreaterThanOrEqualTo(0.9999);
        assertThat(traffic.getLatencyMillis(0.99, SLOW_SECOND + 2, SLOW_SECOND + 6))
                .isLessThan(45);
        assertThat(traffic.getLatencyMillis(0.998, 13, 23)).isLessThan(45);
    }

    @ParameterizedTest
    @ValueSource(doubles = {2, 3, 10})
    void workersShortOfCpuTimeAreAvoided(double slowdown) {
        VirtualTraffic traffic = startReceipts(0);
        for (ModelProcess process : selectVictims()) {
            process.slowdown = slowdown;
            process.cpuShare = 1 / slowdown;
        }
        checkTraffic(traffic, 1);
    }

    /** Their CPU time keeps up with the clock, so only a comparison with their peers reveals them. */
    @ParameterizedTest
    @CsvSource({"2, 1", "3, 1", "10, 0.998"})
    void workersWithSlowProcessorsAreAvoided(double slowdown, double minSuccessRatio) {
        VirtualTraffic traffic = startReceipts(0);
        selectVictims().forEach(process -> process.slowdown = slowdown);
        checkTraffic(traffic, minSuccessRatio);
    }

    @Test
    @ExpectedFailure(journal = "errors-without-a-cause.md", message = "sequential requests of the faster replica")
    void sequentialRequestsMoveToAFasterReplica() {
        pool.addModel("model", Priority.STANDARD, 5000);
        for (int index = 0; index < 2; index++) {
            processes.add(pool.addWorker(2).addReplica("model", 0, 0, () -> 200 * MILLISECOND));
        }
        pool.clock.advanceBy(10 * MILLISECOND);
        pool.sendRequest(0, "model");
        int usedIndex = pool.workers.getFirst().links.getFirst().dispatchCount > 0 ? 0 : 1;

        // The replica is slow from its first request on, so the gateway has no earlier time to compare with.
        processes.get(usedIndex).slowdown = 2.2;
        pool.clock.advanceBy(500 * MILLISECOND);
        for (int index = 0; index < 40; index++) {
            VirtualPool.Request request = pool.sendRequest(0, "model");
            while (request.replyCount == 0) {
                pool.clock.advanceBy(MILLISECOND);
            }
        }

        assertThat(processes.get(1 - usedIndex).executionCount)
                .as("sequential requests of the faster replica")
                .isGreaterThan(20);
    }

    @ParameterizedTest
    @CsvSource({"50, 100", "90, 100", "27, 40"})
    void workersThatAreStoppedPeriodicallyAreAvoided(long stoppedMillis, long periodMillis) {
        VirtualTraffic traffic = startReceipts(0);
        for (int index = 0; index < processes.size(); index += 10) {
            VirtualPool.Worker worker = pool.workers.get(index);
            pool.clock.scheduleRepeating(periodMillis * MILLISECOND + index * 1000L, () -> {
                worker.setPaused(true);
                pool.clock.schedule(stoppedMillis * MILLISECOND, () -> worker.setPaused(false));
            });
        }
        checkTraffic(traffic, 0.9999);
    }

    @Test
    void workersThatStallAreNotTriedAgainForSeconds() {
        startReceipts(0);
        for (ModelProcess process : selectVictims()) {
            process.slowdown = 3;
            process.cpuShare = 1 / 3.0;
        }
        pool.clock.advanceBy(SECOND);
        long hedgedCount = pool.countAttempts("model", AttemptEvent.HEDGED);
        pool.clock.advanceBy(3 * SECOND);

        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED) - hedgedCount)
                .isLessThan(hedgedCount / 2);
    }

    @Test
    void recoveredWorkersAreUsedAgain() {
        startReceipts(0);
        selectVictims().forEach(process -> process.slowdown = 3);
        pool.clock.advanceBy(5 * SECOND);
        selectVictims().forEach(process -> process.slowdown = 1);
        pool.clock.advanceBy(15 * SECOND);
        processes.forEach(process -> process.executionCount = 0);
        long hedgedCount = pool.countAttempts("model", AttemptEvent.HEDGED);
        pool.clock.advanceBy(2 * SECOND);

        assertThat(selectVictims().stream()
                        .mapToInt(process -> process.executionCount)
                        .sum())
                .isGreaterThan(150);
        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED)).isEqualTo(hedgedCount);
    }

    @Test
    void varyingRequestSizesMakeNoReplicaSlow() {
        VirtualTraffic traffic = startReceipts(0.4);
        pool.clock.advanceBy(10 * SECOND);

        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED)).isLessThan(traffic.requests.size() / 200);
        assertThat(processes.stream()
                        .mapToInt(process -> process.sharedExecutionCount)
                        .sum())
                .isLessThan(traffic.requests.size() / 65);
    }

    @ParameterizedTest
    @ValueSource(doubles = {200, 1000})
    void bulkModelUsesSlowWorkersOnlyWhenItNeedsThem(double rate) {
        pool.addModel("bulk", Priority.BULK, 2000);
        IntStream.range(0, 40)
                .forEach(_ -> processes.add(pool.addWorker(2).addReplica("bulk", 0, 0, () -> 100 * MILLISECOND)));
        IntStream.range(0, 8).forEach(index -> processes.get(5 * index).slowdown = 2);
        VirtualTraffic traffic = new VirtualTraffic(pool, "bulk", rate, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(22 * SECOND);

        assertThat(traffic.getGoodput(5, 20)).isGreaterThan(0.95 * Math.min(rate, 720));
        if (rate < 720) {
            assertThat(traffic.getLatencyMillis(0.95, 10, 20)).isLessThan(110);
        }
    }

    @Test
    @ExpectedFailure(journal = "slow-processor-loses-requests.md", message = "success after the slowdown")
    void suddenlySlowProcessorsLoseNoRequest() {
        VirtualTraffic traffic = startReceipts(0);
        selectVictims().forEach(process -> process.slowdown = 10);
        pool.clock.advanceBy(3 * SECOND);

        assertThat(traffic.getSuccessRatio(SLOW_SECOND, SLOW_SECOND + 2))
                .as("success after the slowdown")
                .isEqualTo(1);
    }
}
