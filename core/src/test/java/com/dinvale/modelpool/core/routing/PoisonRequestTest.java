package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that never end, or that crash the model. */
class PoisonRequestTest {
    private final VirtualPool pool = new VirtualPool(4, true, 1);

    /** Returns after 2 s of traffic that keeps half of the slots busy. No slot is shared. */
    private VirtualTraffic startReceipts(int replicaCount) {
        pool.addModel("model", Priority.CRITICAL, 180);
        IntStream.range(0, replicaCount)
                .forEach(_ -> pool.addWorker(1).addReplica("model", 1, 0, () -> 20 * MILLISECOND));
        pool.clock.advanceBy(MILLISECOND);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 15 * replicaCount, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(2 * SECOND);
        return traffic;
    }

    private Request sendEndlessRequest(int gatewayIndex) {
        Request request = pool.sendRequest(gatewayIndex, "model");
        request.serviceNanos = 1000 * SECOND;
        return request;
    }

    @ParameterizedTest
    @CsvSource({"4, 200", "10, 50", "10, 0"})
    void endlessRequestSentTenTimesMakesNoOtherLate(int replicaCount, long intervalMillis) {
        VirtualTraffic traffic = startReceipts(replicaCount);
        List<Request> endless = new ArrayList<>();
        for (int count = 0; count < 10; count++) {
            endless.add(sendEndlessRequest(count % 4));
            pool.clock.advanceBy(intervalMillis * MILLISECOND);
        }
        pool.clock.advanceBy(2 * SECOND);

        assertThat(endless).allMatch(request -> request.getStatus().equals("DEADLINE") && request.executionCount <= 2);
        assertThat(traffic.selectRequests(0, 3.8))
                .extracting(Request::getStatus)
                .containsOnly("OK");
    }

    @Test
    void longRequestsMayTakeEverySlotThatNoOtherNeeds() {
        startReceipts(4).rate = 0;
        pool.clock.advanceBy(SECOND);
        List<Request> requests = IntStream.range(0, 4)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        requests.forEach(request -> request.serviceNanos = 150 * MILLISECOND);
        pool.clock.advanceBy(SECOND);

        assertThat(requests).allMatch(request -> request.hasResult() && request.executionCount == 1);
    }

    @Test
    void requestThatKeepsItsReplicasFromAnsweringHoldsAtMostTwoSlots() {
        startReceipts(8).rate = 0;
        pool.clock.advanceBy(SECOND);
        pool.workers.forEach(worker -> worker.processes.getFirst().probeNanos = SECOND);
        Request request = sendEndlessRequest(0);
        int maxBusyCount = 0;
        for (int millis = 0; millis < 200; millis++) {
            pool.clock.advanceBy(MILLISECOND);
            maxBusyCount = Math.max(
                    maxBusyCount,
                    pool.workers.stream()
                            .mapToInt(worker -> worker.slots.countBusySlots())
                            .sum());
        }

        assertThat(request.executionCount).isGreaterThan(2);
        assertThat(maxBusyCount).isEqualTo(2);
    }

    @Test
    void inputThatHasCrashedTwoReplicasIsNotRunAgainForAMinute() {
        VirtualTraffic traffic = startReceipts(10);
        List<Request> retries = new ArrayList<>();
        for (int count = 0; count < 10; count++) {
            retries.add(pool.sendCrashingRequest(0, "model"));
            pool.clock.advanceBy(SECOND);
        }
        pool.clock.advanceBy(55 * SECOND);
        Request later = pool.sendCrashingRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(retries).extracting(Request::getStatus).containsOnly("MODEL_FAILED");
        assertThat(retries.stream().mapToInt(request -> request.executionCount).sum())
                .isEqualTo(2);
        assertThat(traffic.getSuccessRatio(0, 60)).isEqualTo(1);
        assertThat(later.executionCount).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"FATAL_SIGNAL, 1, 1", "FATAL_SIGNAL, 300, 1", "EXIT, 1, 2", "EXIT, 300, 2"})
    void crashesCountAcrossGatewaysAndAfterTheDeadline(ReplicaCrash.Cause cause, long delayMillis, int expectedCount) {
        startReceipts(10).rate = 0;
        pool.crashCause = cause;
        pool.crashDelayNanos = delayMillis * MILLISECOND;
        List<Request> retries = new ArrayList<>();
        for (int count = 0; count < 8; count++) {
            pool.clock.advanceBy(SECOND);
            retries.add(pool.sendCrashingRequest(count % 4, "model"));
            retries.getLast().serviceNanos = SECOND;
        }

        assertThat(retries.stream().mapToInt(request -> request.executionCount).sum())
                .isEqualTo(expectedCount);
        assertThat(retries.getLast().getStatus()).isEqualTo("MODEL_FAILED");
    }

    private void addTwoReplicas() {
        pool.addModel("model", Priority.STANDARD, 5000);
        IntStream.range(0, 2).forEach(_ -> pool.addWorker(4).addReplica("model", 0, 0, () -> 20 * MILLISECOND));
        pool.clock.advanceBy(MILLISECOND);
    }

    @Test
    void inputThatRanBesideACrashingOneIsNotQuarantined() {
        addTwoReplicas();
        List<Request> others = IntStream.range(0, 3)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        IntStream.range(0, 3).forEach(index -> others.get(index).checksum = 10L + index);
        pool.sendCrashingRequest(0, "model");
        pool.clock.advanceBy(SECOND);
        Request bystander = others.stream()
                .filter(request -> !request.hasResult())
                .findFirst()
                .orElseThrow();

        Request retry = pool.new Request("model", "", Long.MAX_VALUE);
        retry.checksum = bystander.checksum;
        pool.gateways.getFirst().router.startCall(retry);
        pool.clock.advanceBy(SECOND);

        assertThat(bystander.executionCount).isEqualTo(2);
        assertThat(retry.getStatus()).isEqualTo("OK");
    }

    @Test
    void frequentInputIsNotQuarantinedWhenItsReplicasAreKilled() {
        addTwoReplicas();
        IntStream.range(0, 8).forEach(_ -> pool.sendRequest(0, "model"));
        pool.clock.advanceBy(5 * MILLISECOND);
        pool.workers.forEach(worker -> worker.processes.getFirst().crashProcess(ReplicaCrash.Cause.EXTERNAL));
        pool.clock.advanceBy(MILLISECOND);

        Request later = pool.sendRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(later.getStatus()).isEqualTo("OK");
    }

    private void addCriticalReplicas(int replicaCount) {
        pool.addModel("model", Priority.CRITICAL, 5000);
        IntStream.range(0, replicaCount)
                .forEach(_ -> pool.addWorker(1).addReplica("model", 1, 0, () -> 20 * MILLISECOND));
        pool.clock.advanceBy(SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void inputWithSlackIsNotHedgedBeforeItsCrashIsReported(int replicaCount) {
        addCriticalReplicas(replicaCount);
        pool.crashCause = ReplicaCrash.Cause.FATAL_SIGNAL;
        pool.crashDelayNanos = 200 * MILLISECOND;
        pool.workers.forEach(worker -> worker.processes.getFirst().probeNanos = SECOND);

        Request request = pool.sendCrashingRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(request.getStatus()).isEqualTo("MODEL_FAILED");
        assertThat(request.executionCount).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"180, 60", "1000, 150", "5000, 310"})
    void hedgeWaitsOnlyForASmallPartOfTheCallersTimeout(long timeoutMillis, long expectedMillis) {
        addCriticalReplicas(2);
        pool.workers.forEach(worker -> worker.processes.getFirst().probeNanos = SECOND);

        Request request = pool.new Request("model", "", timeoutMillis * MILLISECOND);
        request.serviceNanos = SECOND;
        pool.gateways.getFirst().router.startCall(request);
        pool.clock.advanceBy(expectedMillis * MILLISECOND);

        assertThat(request.executionCount).isEqualTo(2);
    }

    @Test
    @ExpectedFailure(journal = "crashing-input.md", message = "executions of a crashing input")
    void inputThatIsHedgedBeforeItsCrashKillsOneReplica() {
        startReceipts(4).rate = 0;
        pool.clock.advanceBy(SECOND);
        pool.crashCause = ReplicaCrash.Cause.FATAL_SIGNAL;
        pool.crashDelayNanos = 50 * MILLISECOND;
        pool.workers.forEach(worker -> worker.processes.getFirst().probeNanos = SECOND);

        Request request = pool.sendCrashingRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(request.executionCount).as("executions of a crashing input").isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"4, FATAL_SIGNAL", "4, EXIT", "6, FATAL_SIGNAL"})
    void inputWhoseCrashesAreReportedLateKillsAtMostHalfOfTheReplicas(int replicaCount, ReplicaCrash.Cause cause) {
        startReceipts(replicaCount).rate = 0;
        pool.clock.advanceBy(SECOND);
        pool.crashCause = cause;
        pool.crashDelayNanos = 140 * MILLISECOND;
        pool.workers.forEach(worker -> worker.processes.getFirst().probeNanos = SECOND);

        Request request = pool.sendCrashingRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(request.executionCount).isEqualTo(replicaCount / 2);
    }
}
