package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static com.dinvale.modelpool.core.routing.state.RoutingThresholds.THRESHOLDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.VirtualPool.ModelProcess;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgingTest {
    private final VirtualPool pool = new VirtualPool(2, true, 1);
    private final List<ModelProcess> processes = new ArrayList<>();

    /** Returns after 5 s of traffic that keeps 45% of 40 exclusive slots busy. */
    private VirtualTraffic startReceipts() {
        pool.addModel("model", Priority.CRITICAL, 180);
        IntStream.range(0, 40)
                .forEach(index -> processes.add(pool.addWorker(1).addReplica("model", 1, 0, () -> 30 * MILLISECOND)));
        pool.clock.advanceBy(MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 600, 1, 0, 1);
        pool.clock.advanceBy(5 * SECOND);
        return traffic;
    }

    private int countEjected() {
        return pool.gateways.getFirst().getSummary("model").ejectedReplicaCount();
    }

    @Test
    void requestOnAPausedWorkerIsAnsweredWithinTwoServiceTimesAndDetection() {
        VirtualTraffic traffic = startReceipts();

        pool.workers.subList(0, 10).forEach(worker -> worker.setPaused(true));
        pool.clock.advanceBy(8 * SECOND);

        assertThat(traffic.getLatencyMillis(1, 4, 7)).isBetween(60.0, 70.0);
        assertThat(pool.workers.subList(0, 10))
                .allMatch(worker -> worker.links.stream().allMatch(link -> link.closed));
    }

    @Test
    void shortRequestsNeedNoStartNoticeAndStillSurviveAPausedWorker() {
        pool.addModel("model", Priority.CRITICAL, 50);
        IntStream.range(0, 8).forEach(index -> pool.addWorker(1).addReplica("model", 1, 0, () -> MILLISECOND));
        pool.clock.advanceBy(MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 2000, 1, 0, 1);
        pool.clock.advanceBy(5 * SECOND);

        assertThat(pool.messageCounts.getOrDefault("STARTED", 0L)).isLessThan(traffic.requests.size() / 100);

        pool.workers.subList(0, 2).forEach(worker -> worker.setPaused(true));
        pool.clock.advanceBy(4 * SECOND);

        assertThat(traffic.getLatencyMillis(1, 4, 8)).isBetween(4.0, 10.0);
    }

    /** Pauses {@code worker} for a fraction of the time, in stalls of 40 ms on average. */
    private void startStalls(VirtualPool.Worker worker, double fraction) {
        pool.clock.schedule((long) (pool.random.nextExponential() * 40 * MILLISECOND / fraction), () -> {
            worker.setPaused(true);
            pool.clock.schedule((long) (pool.random.nextExponential() * 40 * MILLISECOND), () -> {
                worker.setPaused(false);
                startStalls(worker, fraction);
            });
        });
    }

    @Test
    void stallsOfOtherWorkersDoNotPostponeHedgesPastTheDeadline() {
        VirtualTraffic traffic = startReceipts();
        pool.workers.subList(10, 40).forEach(worker -> startStalls(worker, 0.2));

        for (int round = 0; round < 10; round++) {
            pool.clock.advanceBy(3 * SECOND);
            pool.workers.subList(0, 10).forEach(worker -> worker.setPaused(true));
            pool.clock.advanceBy(SECOND / 4);
            pool.workers.subList(0, 10).forEach(worker -> worker.setPaused(false));
        }

        assertThat(traffic.getSuccessRatio(5, 37)).isGreaterThan(0.9995);
    }

    @Test
    void longComputationOnALiveWorkerIsNotHedged() {
        pool.addModel("model", Priority.CRITICAL, 180);
        IntStream.range(0, 40)
                .forEach(index -> pool.addWorker(1)
                        .addReplica("model", 1, 0, () -> (pool.random.nextInt(100) < 30 ? 120 : 15) * MILLISECOND));
        // A probe has to wait for the processor that computes the request.
        pool.workers.forEach(worker -> worker.processes.getFirst().probeNanos = 3 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 400, 1, 0, 1);
        pool.clock.advanceBy(3 * SECOND);
        long hedgedCount = pool.countAttempts("model", AttemptEvent.HEDGED);
        pool.clock.advanceBy(10 * SECOND);

        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED) - hedgedCount)
                .isLessThan(traffic.requests.size() / 100);
    }

    @Test
    void slowModelIsMeasuredAlthoughItsRequestsAreHedged() {
        pool.addModel("model", Priority.CRITICAL, 180);
        long[] serviceNanos = {30 * MILLISECOND};
        IntStream.range(0, 40).forEach(index -> pool.addWorker(1).addReplica("model", 1, 0, () -> serviceNanos[0]));
        pool.clock.advanceBy(MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 200, 1, 0, 1);
        pool.clock.advanceBy(3 * SECOND);

        serviceNanos[0] = 100 * MILLISECOND;
        pool.clock.advanceBy(2 * SECOND);
        long hedgedCount = pool.countAttempts("model", AttemptEvent.HEDGED);
        pool.clock.advanceBy(3 * SECOND);

        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED)).isEqualTo(hedgedCount);
        assertThat(traffic.getSuccessRatio(5, 7.5)).isEqualTo(1);
    }

    @Test
    void stoppedModelProcessIsEjectedUntilAProbePasses() {
        VirtualTraffic traffic = startReceipts();

        processes.subList(0, 10).forEach(process -> process.setPaused(true));
        pool.clock.advanceBy(3 * SECOND);
        assertThat(countEjected()).isBetween(1, 10);
        processes.forEach(process -> process.setPaused(false));
        pool.clock.advanceBy(SECOND);

        assertThat(countEjected()).isZero();
        assertThat(traffic.getLatencyMillis(1, 4, 8.5)).isLessThan(100);
        assertThat(traffic.selectRequests(4, 8.5)).allMatch(request -> request.replyCount == 1);
    }

    @Test
    void attemptsOnAKilledWorkerAreRetriedAtOnce() {
        VirtualTraffic traffic = startReceipts();

        pool.workers.subList(0, 10).forEach(VirtualPool.Worker::kill);
        pool.clock.advanceBy(2 * SECOND);

        assertThat(traffic.getLatencyMillis(1, 4, 6)).isLessThan(65);
        assertThat(pool.countAttempts("model", AttemptEvent.RETRIED)).isPositive();
    }

    @Test
    void timeoutsEjectAtMostHalfOfTheReplicas() {
        VirtualTraffic traffic = startReceipts();

        pool.workers.forEach(worker -> worker.setPaused(true));
        pool.clock.advanceBy(SECOND);
        assertThat(countEjected()).isEqualTo(20);
        pool.workers.forEach(worker -> worker.setPaused(false));
        pool.clock.advanceBy(3 * SECOND);

        assertThat(countEjected()).isZero();
        assertThat(traffic.getSuccessRatio(6.3, 8)).isEqualTo(1);
    }

    @Test
    void noisyNetworkCausesFewHedges() {
        pool.oneWayNanos = () ->
                (long) (MILLISECOND * (1 + (pool.random.nextInt(10) == 0 ? 5 * pool.random.nextExponential() : 0)));

        VirtualTraffic traffic = startReceipts();

        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED)).isLessThan(traffic.requests.size() / 40);
        assertThat(traffic.getSuccessRatio(0.1, 4.5)).isEqualTo(1);
    }

    @Test
    void failingReplicasStayWithinTheRetryBudget() {
        VirtualTraffic traffic = startReceipts();

        processes.subList(0, 10).forEach(process -> process.status = Completed.Status.MODEL_FAILED);
        pool.clock.advanceBy(3 * SECOND);
        assertThat(traffic.getSuccessRatio(5.5, 7.5)).isGreaterThan(0.98);
        processes.forEach(process -> process.status = Completed.Status.MODEL_FAILED);
        pool.clock.advanceBy(5 * SECOND);

        List<Request> requests = traffic.selectRequests(9, 12).toList();
        assertThat(requests).noneMatch(Request::hasResult);
        assertThat(requests.stream().mapToInt(request -> request.executionCount).sum())
                .isLessThan((int) (requests.size() * (1 + THRESHOLDS.retryRatio()))
                        + 2 * (THRESHOLDS.minRetryBurst() + 3 * THRESHOLDS.minRetryRate()));
    }

    @Test
    void pauseOfTheGatewayCausesNoHedge() {
        startReceipts().rate = 0;
        pool.clock.advanceBy(SECOND);
        pool.oneWayNanos = () -> 2 * MILLISECOND;
        IntStream.range(0, 100).forEach(_ -> {
            pool.sendRequest(0, "model");
            pool.clock.advanceBy(50 * MILLISECOND);
        });
        long hedgedCount = pool.countAttempts("model", AttemptEvent.HEDGED);
        pool.oneWayNanos = () -> 10 * MILLISECOND;
        Request request = pool.sendRequest(0, "model");
        pool.gateways.getFirst().setPaused(true);
        pool.clock.advanceBy(80 * MILLISECOND);
        pool.gateways.getFirst().setPaused(false);
        pool.clock.advanceBy(SECOND);

        assertThat(request.hasResult()).isTrue();
        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED)).isEqualTo(hedgedCount);
    }

    @Test
    void largeInputsGetTimeForTheirTransfer() {
        startReceipts().rate = 0;
        pool.clock.advanceBy(SECOND);
        pool.gateways.getFirst().payloadBytes = 2 << 20;
        pool.oneWayNanos = () -> 10 * MILLISECOND;
        Request request = pool.sendRequest(0, "model");
        pool.oneWayNanos = () -> 150_000;
        pool.clock.advanceBy(SECOND);

        assertThat(request.trace.attemptCount()).isEqualTo(1);
    }

    @Test
    void retryBudgetOfALargePoolGrowsBeyondItsMinimum() {
        pool.addModel("model", Priority.BULK, 2000);
        VirtualPool.Worker failing = pool.addWorker(200);
        failing.addReplica("model", 0, 0, () -> 100 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        List<Request> requests = IntStream.range(0, 100)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        pool.addWorker(200).addReplica("model", 0, 0, () -> 100 * MILLISECOND);
        pool.clock.advanceBy(10 * MILLISECOND);
        failing.kill();
        pool.clock.advanceBy(2 * SECOND);

        // The initial balance, and half a retry for each request.
        assertThat(requests).filteredOn(Request::hasResult).hasSize(THRESHOLDS.minRetryBurst() + 50);
    }

    @Test
    void everyRequestOfALightModelMayBeRetriedOnItsOnlyReplica() {
        pool.addModel("model", Priority.STANDARD, 1000);
        ModelProcess process = pool.addWorker(1).addReplica("model", 0, 0, () -> 10 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        for (int count = 0; count < 200; count++) {
            process.status = Completed.Status.MODEL_FAILED;
            Request request = pool.sendRequest(0, "model");
            pool.clock.advanceBy(MILLISECOND / 5);
            process.status = Completed.Status.OK;
            pool.clock.advanceBy(200 * MILLISECOND);

            assertThat(List.of(request.getStatus(), request.executionCount)).containsExactly("OK", 2);
        }
    }

    @Test
    void requestIsSentToFewWorkersWhenAllAreSilent() {
        startReceipts().rate = 0;
        pool.clock.advanceBy(SECOND);
        pool.workers.forEach(worker -> worker.setPaused(true));
        Request request = pool.sendRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(request.trace.attemptCount()).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"125, true", "0, false"})
    void resultInTransitIsHedgedOnlyIfItsLinkIsStalled(long bytesPerMicrosecond, boolean executedOnce) {
        VirtualPool transitPool = new VirtualPool(1, true, 1);
        transitPool.addModel("model", Priority.CRITICAL, 1000);
        for (int index = 0; index < 2; index++) {
            VirtualPool.Worker worker = transitPool.addWorker(1);
            worker.addReplica("model", 1, 0, () -> 20 * MILLISECOND);
            worker.links.getFirst().resultTransitNanos = 300 * MILLISECOND;
            worker.links.getFirst().transferredBytes = () -> transitPool.clock.getNanos() / 1000 * bytesPerMicrosecond;
        }
        transitPool.clock.advanceBy(MILLISECOND);

        VirtualPool.Request request = transitPool.sendRequest(0, "model");
        transitPool.clock.advanceBy(SECOND);

        assertThat(request.getStatus()).isEqualTo("OK");
        assertThat(request.executionCount == 1).isEqualTo(executedOnce);
    }
}
