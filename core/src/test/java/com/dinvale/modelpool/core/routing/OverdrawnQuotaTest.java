package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.DIGEST;
import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Critical requests that a gateway admits beyond its share of the quota. */
class OverdrawnQuotaTest {
    private final VirtualPool pool = new VirtualPool(4, true, 1);

    /** Adds workers with one exclusive and one shared slot, and as many with two shared slots. */
    private void startPool() {
        pool.addModel("model", Priority.CRITICAL, 180);
        pool.addModel("bulk", Priority.BULK, 2000);
        for (int index = 0; index < 20; index++) {
            VirtualPool.Worker worker = pool.addWorker(2);
            worker.addReplica("model", index % 2, 0, () -> 30 * MILLISECOND);
            worker.addReplica("bulk", 0, 0, () -> 100 * MILLISECOND);
        }
        pool.clock.advanceBy(MILLISECOND);
        pool.gateways.forEach(gateway -> gateway.overdrawnModel = "model");
    }

    private int countSharedExecutions() {
        return pool.workers.stream()
                .mapToInt(worker -> worker.processes.getFirst().sharedExecutionCount)
                .sum();
    }

    @Test
    void floodFillsTheExclusiveSlotsAndTakesNoSharedOne() {
        startPool();
        VirtualTraffic flood = new VirtualTraffic(pool, "model", 1200, 1, 0, 1, 2, 3);
        VirtualTraffic bulk = new VirtualTraffic(pool, "bulk", 400, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(8 * SECOND);

        assertThat(countSharedExecutions()).isZero();
        assertThat(flood.getGoodput(1, 7)).isBetween(0.95 * 333, 335.0);
        assertThat(flood.selectRequests(1, 7)).extracting(Request::getStatus).containsOnly("OK", "QUOTA_EXCEEDED");
        assertThat(bulk.getGoodput(2, 7)).isGreaterThan(0.97 * 300);
    }

    @Test
    void burstWaitsForTheExclusiveSlotsWithinItsDeadline() {
        pool.addModel("model", Priority.CRITICAL, 50);
        pool.addWorker(2).addReplica("model", 1, 0, () -> MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        pool.gateways.getFirst().overdrawnModel = "model";

        List<Request> burst =
                Stream.generate(() -> pool.sendRequest(0, "model")).limit(8).toList();
        pool.clock.advanceBy(SECOND);

        assertThat(burst).extracting(Request::getStatus).containsOnly("OK");
        assertThat(countSharedExecutions()).isZero();
    }

    @Test
    void floodLeavesTheRequestsWithATokenTheirDeadline() {
        pool.addModel("model", Priority.CRITICAL, 180);
        for (int index = 0; index < 4; index++) {
            pool.addWorker(1).addReplica("model", 1, 0, () -> 30 * MILLISECOND);
        }
        pool.clock.advanceBy(MILLISECOND);
        pool.gateways.getFirst().overdrawnModel = "model";
        VirtualTraffic flood = new VirtualTraffic(pool, "model", 400, 1, 0);
        VirtualTraffic covered = new VirtualTraffic(pool, "model", 30, 1, 1);
        pool.clock.advanceBy(21 * SECOND);

        assertThat(flood.getGoodput(1, 20)).isGreaterThan(80);
        assertThat(covered.getSuccessRatio(1, 20)).isGreaterThan(0.99);
    }

    @Test
    void hedgesRetriesAndVersionedRequestsTakeNoSharedSlotEither() {
        startPool();
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 120, 1, 0, 1, 2, 3);
        pool.clock.scheduleRepeating(20 * MILLISECOND, () -> pool.sendRequest(0, "model", DIGEST, Long.MAX_VALUE));
        pool.clock.advanceBy(SECOND);
        pool.workers.get(1).kill();
        pool.workers.get(3).setPaused(true);
        pool.workers.get(5).processes.getFirst().status = Completed.Status.MODEL_FAILED;
        pool.clock.advanceBy(3 * SECOND);

        assertThat(pool.countAttempts("model", AttemptEvent.HEDGED)).isPositive();
        assertThat(pool.countAttempts("model", AttemptEvent.RETRIED)).isPositive();
        assertThat(countSharedExecutions()).isZero();
        assertThat(traffic.getSuccessRatio(0, 3.5)).isGreaterThan(0.9);
    }

    @Test
    void modelWithoutAnExclusiveSlotIsRefused() {
        pool.addModel("model", Priority.CRITICAL, 180);
        pool.addWorker(2).addReplica("model", 0, 0, () -> 30 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);
        pool.gateways.getFirst().overdrawnModel = "model";

        assertThat(pool.sendRequest(0, "model").getStatus()).isEqualTo("QUOTA_EXCEEDED");
    }
}
