package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A critical model of 30 ms on workers that share their hosts' processors. */
class SharedProcessorsTest {
    private final VirtualPool pool = new VirtualPool(2, true, 1);

    @BeforeEach
    void addModel() {
        pool.addModel("model", Priority.CRITICAL, 180);
    }

    private SharedProcessors addHost(int workerCount, int processorCount) {
        SharedProcessors processors = new SharedProcessors(pool.clock, processorCount);
        String machineId = "host-" + pool.workers.size();
        for (int index = 0; index < workerCount; index++) {
            pool.addWorker(2, machineId).addReplica("model", 1, 0, () -> 30 * MILLISECOND).processors = processors;
        }
        pool.setReserveSlots("model", pool.workers.size());
        pool.clock.advanceBy(MILLISECOND);
        return processors;
    }

    @Test
    void hedgesDoNotOverloadProcessorsThatAllReplicasShare() {
        addHost(20, 5);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 120, 1, 0, 1);
        pool.clock.advanceBy(121 * SECOND);

        assertThat(traffic.getSuccessRatio(0, 120)).isEqualTo(1);
    }

    @Test
    void batchThatExceedsTheProcessorsOfAQuietPoolIsNotHedgedPastItsDeadline() {
        addHost(20, 5);
        for (int count = 0; count < 2000; count++) {
            pool.sendRequest(0, "model");
            pool.clock.advanceBy(20 * MILLISECOND);
        }
        List<VirtualPool.Request> batch = IntStream.range(0, 22)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        pool.clock.advanceBy(SECOND);

        assertThat(batch).extracting(VirtualPool.Request::getStatus).containsOnly("OK");
    }

    @Test
    void repliesThatWaitForAProcessorCauseNoOverload() {
        SharedProcessors processors = addHost(20, 5);
        pool.oneWayNanos = () -> 150_000
                + (long) (processors.getLoad() > 1 ? 2e6 * processors.getLoad() * pool.random.nextExponential() : 0);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 110, 1, 0, 1);
        pool.clock.advanceBy(301 * SECOND);

        assertThat(traffic.getSuccessRatio(0, 300)).isGreaterThan(0.9997);
    }

    @ParameterizedTest
    @CsvSource({"4, 30", "4, 100", "40, 1000"})
    void requestsLeaveOneOfTwoHostsThatLosesItsProcessors(int workerCount, int rate) {
        addHost(workerCount, 2 * workerCount);
        SharedProcessors starved = addHost(workerCount, 2 * workerCount);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", rate, 1, 0, 1);
        for (int round = 0; round < 10; round++) {
            pool.clock.advanceBy(18 * SECOND);
            starved.processorCount = 0.02 * workerCount;
            pool.clock.advanceBy(SECOND);
            starved.processorCount = 2 * workerCount;
            pool.clock.advanceBy(SECOND);
        }

        assertThat(traffic.getSuccessRatio(0, 199)).isGreaterThan(0.9999);
    }

    @Test
    void requestsLeaveAPausedWorkerWhileTheOthersAreShortOfProcessors() {
        addHost(20, 5);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 110, 1, 0, 1);
        for (int round = 0; round < 242; round++) {
            VirtualPool.Worker worker = pool.workers.get(round % pool.workers.size());
            worker.setPaused(true);
            pool.clock.advanceBy(SECOND / 2);
            worker.setPaused(false);
        }

        assertThat(traffic.getSuccessRatio(0, 120)).isGreaterThan(0.999);
    }

    @Test
    void requestsBeyondTheWithheldProcessorsAreRefusedInsteadOfTimingOut() {
        SharedProcessors processors = addHost(20, 8);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 120, 1, 0, 1);
        pool.clock.advanceBy(5 * SECOND);
        processors.processorCount = 3;
        pool.clock.advanceBy(11 * SECOND);

        assertThat(traffic.selectRequests(5, 15)
                        .filter(request -> request.getStatus().equals("DEADLINE"))
                        .count())
                .as("admitted requests without a result")
                .isLessThan(traffic.selectRequests(5, 15).count() / 100);
    }

    @Test
    void processorsThatAreTooFewForACriticalModelStillProduceResults() {
        SharedProcessors processors = addHost(20, 8);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 120, 1, 0, 1);
        pool.clock.advanceBy(5 * SECOND);
        processors.processorCount = 3;
        pool.clock.advanceBy(11 * SECOND);

        assertThat(traffic.getGoodput(5, 15)).isGreaterThan(0.85 * 3 / 0.03);
    }

    @Test
    void inputsThatBlockWithoutComputingDoNotLimitOtherRequests() {
        addHost(20, 40);
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 100, 1, 0);
        pool.clock.advanceBy(2 * SECOND);
        traffic.rate = 0;
        pool.clock.advanceBy(SECOND);
        pool.workers.forEach(worker -> worker.processes.getFirst().hangs = true);
        for (int count = 0; count < 30; count++) {
            pool.sendRequest(0, "model");
            pool.clock.advanceBy(10 * MILLISECOND);
        }
        pool.clock.advanceBy(200 * MILLISECOND);
        pool.workers.forEach(worker -> worker.processes.getFirst().hangs = false);
        List<VirtualPool.Request> batch = IntStream.range(0, 20)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        pool.clock.advanceBy(SECOND);

        assertThat(batch.stream().filter(VirtualPool.Request::hasResult).count())
                .isEqualTo(20);
    }
}
