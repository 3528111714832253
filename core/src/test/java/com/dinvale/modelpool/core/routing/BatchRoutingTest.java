package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static java.util.Collections.nCopies;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways in front of replicas whose batches take 20 ms, whatever their size. */
class BatchRoutingTest {
    private final VirtualPool pool = new VirtualPool(2, true, 1);

    private void addModel(Priority priority, int maxBatchSize, int threadCount, int workerCount, int slotCount) {
        pool.addModel("model", priority, 500);
        pool.changeModel("model", model -> model.setMaxBatchSize(maxBatchSize).setThreads(threadCount));
        for (int index = 0; index < workerCount; index++) {
            pool.addWorker(slotCount)
                    .addReplica("model", priority == Priority.CRITICAL ? slotCount : 0, 0, () -> 20 * MILLISECOND);
        }
        pool.clock.advanceBy(MILLISECOND);
    }

    private VirtualTraffic sendTraffic(double rate) {
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", rate, 1, 0, 1);
        pool.clock.advanceBy(4 * SECOND);
        return traffic;
    }

    @ParameterizedTest
    @CsvSource({
        "STANDARD, 16, 1, 1, 1",
        "STANDARD, 8, 1, 40, 1",
        "BULK, 16, 2, 3, 4",
        "STANDARD, 1, 4, 6, 8",
        "CRITICAL, 16, 1, 3, 2",
        "CRITICAL, 1, 4, 6, 8"
    })
    void overloadFillsBatchesAndKeepsDeadlines(
            Priority priority, int maxBatchSize, int threadCount, int workerCount, int slotCount) {
        addModel(priority, maxBatchSize, threadCount, workerCount, slotCount);
        double capacity = 50.0 * maxBatchSize * workerCount * slotCount / threadCount;

        VirtualTraffic traffic = sendTraffic(1.5 * capacity);

        assertThat(traffic.getGoodput(2, 4)).isGreaterThan(0.95 * capacity);
        assertThat(traffic.selectRequests(1, 3.5))
                .extracting(Request::getStatus)
                .containsOnly("OK", "NO_CAPACITY");
    }

    @ParameterizedTest
    @CsvSource({"STANDARD", "CRITICAL"})
    void shortDeadlineDoesNotCollapseTheBatchesOfAnOverload(Priority priority) {
        addModel(priority, 32, 1, 8, 1);
        pool.changeModel("model", model -> model.setDeadlineNanos(150 * MILLISECOND));
        pool.workers.forEach(worker -> worker.processes.getFirst().rowNanos = MILLISECOND);
        double capacity = 8 * 32 / 0.051;

        assertThat(sendTraffic(2 * capacity).getGoodput(2, 4)).isGreaterThan(0.85 * capacity);
    }

    @ParameterizedTest
    @CsvSource({"STANDARD", "BULK", "CRITICAL"})
    void loadThatOnlyBatchesCanServeIsAdmitted(Priority priority) {
        addModel(priority, 16, 1, 4, 2);

        VirtualTraffic traffic = sendTraffic(0.7 * 50 * 16 * 8);

        assertThat(traffic.getLatencyMillis(0.999, 1, 3.5)).isLessThan(80);
    }

    @Test
    void everySoundRequestHasItsOwnResultAmongCrashesAndCancellations() {
        for (int seed = 0; seed < 40; seed++) {
            VirtualPool seeded = new VirtualPool(2, true, seed);
            seeded.addModel("model", seed % 2 == 0 ? Priority.STANDARD : Priority.BULK, 2000);
            seeded.changeModel("model", model -> model.setMaxBatchSize(16));
            // With one slot, no request runs beside one that crashes, unless they share a batch.
            for (int count = 1 + seeded.random.nextInt(4); count > 0; count--) {
                seeded.addWorker(1).addReplica("model", 0, 0, () -> 5 * MILLISECOND);
            }
            seeded.clock.advanceBy(MILLISECOND);
            List<Request> sound = new ArrayList<>();
            for (int burst = 0; burst < 20; burst++) {
                for (int count = seeded.random.nextInt(30); count > 0; count--) {
                    Request request = seeded.sendRequest(seeded.random.nextInt(2), "model");
                    request.crashes = count == 7 && seeded.random.nextInt(3) == 0;
                    if (seeded.random.nextInt(8) == 0 && request.call != null) {
                        seeded.clock.schedule(seeded.random.nextLong(10 * MILLISECOND), request.call::cancel);
                    } else if (!request.crashes) {
                        sound.add(request);
                    }
                }
                seeded.clock.advanceBy(seeded.random.nextLong(200 * MILLISECOND));
            }
            seeded.clock.advanceBy(3 * SECOND);

            assertThat(sound)
                    .as("seed %d", seed)
                    .extracting(request -> request.getStatus() + " " + request.replyCount)
                    .containsOnly("OK 1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsOfDifferentKeysOrTenantsNeverShareABatch(boolean sameKey) {
        addModel(Priority.BULK, 16, 1, 1, 1);
        // Until its first admission, a tenant that a header names is ranked together with the other unknown ones.
        for (int index = 0; sameKey && index < 3; index++) {
            pool.nextCaller = new Caller("backend", "acme", "key-" + index, false);
            pool.sendRequest(0, "model");
            pool.clock.advanceBy(5 * SECOND);
        }
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < 13; index++) {
            String name = "key-" + index % 3;
            pool.nextCaller = new Caller(sameKey ? "backend" : name, "acme", sameKey ? name : "acme", false);
            requests.add(pool.sendRequest(0, "model"));
        }
        pool.clock.advanceBy(SECOND);

        assertThat(requests.stream()
                        .collect(groupingBy(
                                request -> request.lastStartNanos,
                                TreeMap::new,
                                mapping(
                                        request -> sameKey ? request.caller.tenant() : request.caller.keyName(),
                                        toList())))
                        .values())
                .containsExactly(List.of("key-0"), nCopies(4, "key-1"), nCopies(4, "key-2"), nCopies(4, "key-0"));
    }

    @Test
    void refusalOnAnIdlePoolDoesNotMentionAShare() {
        pool.addModel("model", Priority.CRITICAL, 500);
        pool.nextCaller = new Caller("key", "acme", "acme", false);
        Request request = pool.sendRequest(0, "model");

        assertThat(request.getStatus()).isEqualTo("NO_CAPACITY");
        assertThat(request.failure.message()).endsWith("has no ready replica");
    }

    @Test
    void requestsThatCannotBeJoinedGetNoDeeperQueue() {
        addModel(Priority.STANDARD, 32, 1, 20, 1);
        pool.workers.forEach(worker -> worker.processes.getFirst().joinable = false);

        VirtualTraffic traffic = sendTraffic(2000);

        long[] latencies = traffic.listResultNanos(2, 3.5);
        assertThat(traffic.getGoodput(2, 4)).isGreaterThan(950);
        assertThat(latencies[latencies.length - 1]).isLessThan(200 * MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "true, 3", "false, 1", "false, 3"})
    void requestThatCrashesOrNeverEndsFailsNoOtherOfItsBatch(boolean crashes, int workerCount) {
        addModel(Priority.STANDARD, 16, 1, workerCount, crashes ? 1 : 2);
        sendTraffic(300).rate = 0;
        pool.clock.advanceBy(SECOND);

        List<Request> requests = IntStream.range(0, 20)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        Request bad = requests.get(12);
        bad.crashes = crashes;
        bad.serviceNanos = crashes ? 0 : 1000 * SECOND;
        pool.clock.advanceBy(SECOND);

        assertThat(bad.getStatus()).isIn("MODEL_FAILED", "DEADLINE");
        assertThat(requests).filteredOn(request -> request.executionCount > 1).hasSizeGreaterThan(1);
        assertThat(requests).filteredOn(request -> !request.hasResult()).containsExactly(bad);
    }
}
