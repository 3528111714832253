package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pools with more gateways than should share a worker. */
class SubsetTest {
    private static final int GATEWAY_COUNT = 20;
    private static final int WORKER_COUNT = 300;

    /** Two slots on each worker, and 100 ms for each request. */
    private static final double CAPACITY = WORKER_COUNT * 20;

    private final VirtualPool pool = new VirtualPool(GATEWAY_COUNT, true, 1);

    @Test
    void evenOverloadFillsThePoolFromSubsets() {
        VirtualTraffic traffic = runTraffic(1.05 * CAPACITY, GATEWAY_COUNT);

        assertThat(traffic.getGoodput(2, 4)).isGreaterThan(0.98 * CAPACITY);
        assertThat(countUsedWorkers(0)).isLessThan(WORKER_COUNT / 2);
        assertThat(pool.countAttempts("bulk", AttemptEvent.REFUSED)).isLessThan(traffic.requests.size() / 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void fewBusyGatewaysUseTheWholePool(int busyCount) {
        assertThat(runTraffic(1.05 * CAPACITY, busyCount).getGoodput(2, 4)).isGreaterThan(0.97 * CAPACITY);
    }

    @Test
    void subsetShrinksAfterTheDemand() {
        VirtualTraffic traffic = runTraffic(0.8 * CAPACITY, 1);
        traffic.rate = CAPACITY / GATEWAY_COUNT / 2;
        pool.clock.advanceBy(5 * SECOND);
        pool.workers.forEach(worker -> worker.links.getFirst().dispatchCount = 0);

        pool.clock.advanceBy(5 * SECOND);

        assertThat(countUsedWorkers(0)).isLessThan(WORKER_COUNT / 3L);
        assertThat(traffic.getSuccessRatio(0, 13)).isEqualTo(1);
    }

    @Test
    void everyGatewayReachesAModelWithOneReplica() {
        pool.addModel("rare", Priority.STANDARD, 1000);
        pool.addWorker(1).addReplica("rare", 0, 0, () -> MILLISECOND);
        pool.clock.advanceBy(SECOND);

        var requests = IntStream.range(0, GATEWAY_COUNT)
                .mapToObj(index -> pool.sendRequest(index, "rare"))
                .toList();
        pool.clock.advanceBy(SECOND);

        assertThat(requests).allMatch(VirtualPool.Request::hasResult);
    }

    @Test
    void everyGatewayReachesTheOneReplicaWithAReserve() {
        pool.addModel("busy", Priority.STANDARD, 2000);
        pool.addModel("bulk", Priority.BULK, 1000);
        for (int index = 0; index < 100; index++) {
            VirtualPool.Worker worker = pool.addWorker(1);
            worker.addReplica("busy", 0, 0, () -> 100 * MILLISECOND);
            worker.addReplica("bulk", 0, index == 0 ? 0.9 : 0, () -> 5 * MILLISECOND);
        }
        int[] gatewayIndexes = IntStream.range(0, GATEWAY_COUNT).toArray();
        new VirtualTraffic(pool, "busy", 2000, 1, gatewayIndexes);
        VirtualTraffic bulk = new VirtualTraffic(pool, "bulk", 100, 1, gatewayIndexes);
        pool.clock.advanceBy(10 * SECOND);

        assertThat(bulk.getSuccessRatio(1, 9)).isGreaterThan(0.99);
    }

    @Test
    void fewGatewaysRelayAPolicyToTheSameWorker() {
        VirtualPool.Worker worker = pool.addWorker(1);
        worker.stalePolicy = pool.policy;
        pool.addModel("model", Priority.STANDARD, 1000);
        pool.clock.advanceBy(5 * SECOND);

        assertThat(worker.relayedPolicies).hasSizeBetween(1, 3);
    }

    @Test
    void tablesOfAllWorkersShareTheirStrings() throws Exception {
        pool.addModel("model", Priority.STANDARD, 1000);
        VirtualPool.Worker worker = pool.addWorker(1);
        worker.addReplica("model", 0, 0, () -> MILLISECOND);
        ReplicaTable received = ReplicaTable.parseFrom(worker.table.build().toByteArray());

        ReplicaTable retained = worker.links.getFirst().connection.deduplicateTable(received);

        assertThat(retained).isEqualTo(received);
        assertThat(retained.getReplicas(0).getDigest())
                .isSameAs(worker.links
                        .getFirst()
                        .connection
                        .deduplicateTable(ReplicaTable.parseFrom(received.toByteArray()))
                        .getReplicas(0)
                        .getDigest());
    }

    @Test
    void idleProbeRateDoesNotGrowWithThePool() {
        VirtualPool large = new VirtualPool(1, true, 1);
        IntStream.range(0, 4000).forEach(_ -> large.addWorker(1));
        large.clock.advanceBy(60 * SECOND);
        large.messageCounts.clear();

        large.clock.advanceBy(120 * SECOND);

        assertThat(large.messageCounts.get("PROBE")).isBetween(4000L, 120 * 105L);
    }

    /** Runs for 4 s, at the first {@code busyCount} gateways. */
    private VirtualTraffic runTraffic(double rate, int busyCount) {
        pool.addModel("bulk", Priority.BULK, 2000);
        for (int index = 0; index < WORKER_COUNT; index++) {
            pool.addWorker(2).addReplica("bulk", 0, 0, () -> 100 * MILLISECOND);
        }
        VirtualTraffic traffic = new VirtualTraffic(
                pool, "bulk", rate, 1, IntStream.range(0, busyCount).toArray());
        pool.clock.advanceBy(4 * SECOND);
        return traffic;
    }

    private long countUsedWorkers(int gatewayIndex) {
        return pool.workers.stream()
                .filter(worker -> worker.links.get(gatewayIndex).dispatchCount > 0)
                .count();
    }
}
