package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One model near or beyond its capacity, with round trips of 4 ms. One message in 100 is 10 ms later on average. */
class NoisyNetworkTest {
    private VirtualPool pool;
    private double capacity;

    private void startPool(int gatewayCount, Priority priority, long deadlineMillis) {
        pool = new VirtualPool(gatewayCount, true, 1);
        pool.oneWayNanos = () -> (long) (MILLISECOND
                * (1.5
                        + 0.5 * pool.random.nextExponential()
                        + (pool.random.nextInt(100) == 0 ? 10 * pool.random.nextExponential() : 0)));
        pool.addModel("model", priority, deadlineMillis);
    }

    private void addReplicas(int replicaCount, int slotCount, double serviceMillis) {
        int exclusiveCount = pool.policy.findModel("model").getPriority() == Priority.CRITICAL ? slotCount : 0;
        for (int index = 0; index < replicaCount; index++) {
            pool.addWorker(slotCount)
                    .addReplica(
                            "model",
                            exclusiveCount,
                            0,
                            DispatchComparison.createServiceTimes(pool, serviceMillis, 0.2));
        }
        capacity = replicaCount * slotCount * 1000 / serviceMillis;
        pool.clock.advanceBy(100 * MILLISECOND);
    }

    /** Returns 2 s after {@code seconds}, when every request until then has its reply. */
    private VirtualTraffic runTraffic(double utilization, int burstSize, int seconds) {
        int[] gatewayIndexes = IntStream.range(0, pool.gateways.size()).toArray();
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", utilization * capacity, burstSize, gatewayIndexes);
        pool.clock.advanceBy((seconds + 2) * SECOND);
        return traffic;
    }

    @Test
    void nearlySaturatedCriticalModelWastesFewAttempts() {
        startPool(16, Priority.CRITICAL, 180);
        addReplicas(60, 1, 30);
        VirtualTraffic traffic = runTraffic(0.9, 5, 40);

        assertThat((double) pool.countAttempts("model", AttemptEvent.SENT) / traffic.requests.size())
                .isLessThan(3.05);
    }

    @Test
    void lateMessagesAreRarelyReportedAsFailedWorkers() {
        startPool(4, Priority.CRITICAL, 180);
        addReplicas(60, 1, 30);
        runTraffic(0.6, 3, 8);

        assertThat(pool.gateways.stream()
                        .flatMap(gateway -> gateway.reports.stream())
                        .mapToInt(DemandReport::getEjectionsCount)
                        .sum())
                .isLessThan(5);
    }

    @Test
    void surgeAtSeveralGatewaysIsRefusedInsteadOfTimingOut() {
        startPool(4, Priority.BULK, 2000);
        addReplicas(20, 2, 100);
        VirtualTraffic traffic = runTraffic(10, 1, 5);

        assertThat(traffic.selectRequests(0, 5)
                        .filter(request -> request.getStatus().equals("DEADLINE"))
                        .count())
                .isLessThan(400);
    }

    @Test
    void burstsOfAModelWithAShortDeadlineAreNoSustainedOverload() {
        startPool(4, Priority.STANDARD, 100);
        addReplicas(2, 2, 4);

        assertThat(runTraffic(0.7, 8, 60).getSuccessRatio(0, 60)).isGreaterThan(0.9992);
    }

    @Test
    void replicasWithManySlotsQueueEnoughToKeepThemBusy() {
        startPool(4, Priority.BULK, 2000);
        addReplicas(20, 16, 100);

        assertThat(runTraffic(1.1, 1, 5).getGoodput(2, 5) / capacity).isGreaterThan(0.999);
    }

    @Test
    void oneLoadAmongManyReplicasDoesNotAllowAStandingQueue() {
        startPool(4, Priority.BULK, 4000);
        addReplicas(20, 2, 100);
        VirtualPool.Worker loading = pool.addWorker(2);
        pool.clock.scheduleRepeating(SECOND, () -> {
            loading.table.clearReplicas();
            loading.publishTable();
            loading.startLoad("model");
        });
        long[] latencyNanos = runTraffic(2, 1, 12).listResultNanos(8, 10);

        assertThat(latencyNanos[latencyNanos.length / 2] / MILLISECOND).isLessThan(400);
    }

    /** No worker fails, so every hedge is needless. One message in 20 is 20 ms late on average. */
    @Test
    @ExpectedFailure(journal = "needless-hedges-miss-deadlines.md", message = "hedges without a failure")
    void veryNoisyNetworkCausesFewHedges() {
        pool = new VirtualPool(4, true, 1);
        pool.oneWayNanos =
                () -> 150_000 + (long) (pool.random.nextInt(20) == 0 ? 20e6 * pool.random.nextExponential() : 0);
        pool.addModel("model", Priority.CRITICAL, 180);
        for (int index = 0; index < 32; index++) {
            pool.addWorker(1).addReplica("model", 1, 0, () -> (pool.random.nextInt(100) < 15 ? 120 : 30) * MILLISECOND);
        }
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 650, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(61 * SECOND);

        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED))
                .as("hedges without a failure")
                .isLessThan(traffic.requests.size() / 20);
    }
}
