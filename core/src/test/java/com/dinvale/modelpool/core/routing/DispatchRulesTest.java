package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.VirtualPool.Link;
import com.dinvale.modelpool.core.routing.VirtualPool.Worker;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rules for rare sequences of messages, which the tests of whole workloads do not show. */
class DispatchRulesTest {
    private final VirtualPool pool = new VirtualPool(1, true, 1);

    /** Returns the link to a worker whose table lists a replica that it no longer has. */
    private Link addStaleReplica() {
        Worker worker = pool.addWorker(1);
        worker.table
                .addReplicasBuilder()
                .setModel("model")
                .setDigest(VirtualPool.DIGEST)
                .setState(ReplicaState.READY)
                .setServiceNanos(MILLISECOND);
        worker.publishTable();
        pool.clock.advanceBy(MILLISECOND);
        return worker.links.getFirst();
    }

    @Test
    void attemptThatCouldNotBeHedgedIsMonitoredAgainAfterALateStartNotice() {
        pool.addModel("model", Priority.CRITICAL, 2000);
        Worker stalled = pool.addWorker(70);
        stalled.addReplica("model", 70, 0, () -> 600 * MILLISECOND).setPaused(true);
        pool.clock.advanceBy(MILLISECOND);
        stalled.setPaused(true);
        List<VirtualPool.Request> requests = IntStream.range(0, 70)
                .mapToObj(_ -> pool.sendRequest(0, "model"))
                .toList();
        pool.addWorker(70).addReplica("model", 70, 0, () -> 600 * MILLISECOND);
        pool.clock.advanceBy(20 * MILLISECOND);
        assertThat(pool.countAttempts("model", AttemptEvent.BUDGET_EXHAUSTED)).isPositive();

        stalled.setPaused(false);
        pool.clock.advanceBy(2 * SECOND);

        assertThat(requests).allMatch(VirtualPool.Request::hasResult);
    }

    @Test
    void acceptedWaitDoublesWithEachRefusalWhileNoQueueIsKnown() {
        pool.addModel("model", Priority.CRITICAL, 180);
        pool.addModel("other", Priority.CRITICAL, 180);
        pool.addWorker(1).addReplica("other", 1, 0, () -> MILLISECOND);
        List<Link> links =
                IntStream.range(0, 3).mapToObj(_ -> addStaleReplica()).toList();
        // Measures the round trip of 0.3 ms.
        pool.sendRequest(0, "other");
        pool.clock.advanceBy(10 * MILLISECOND);

        pool.sendRequest(0, "model");
        pool.clock.advanceBy(2 * MILLISECOND);

        assertThat(links)
                .extracting(link -> link.lastMaxWaitNanos)
                .containsExactlyInAnyOrder(300_000L, 600_000L, 1_200_000L);
    }

    @Test
    void replicaThatIsNotReadyIsTriedOncePerReportInterval() {
        pool.addModel("model", Priority.CRITICAL, 180);
        Link link = addStaleReplica();

        pool.sendRequest(0, "model");
        pool.clock.advanceBy(SECOND);

        assertThat(link.dispatchCount).isEqualTo(4);
    }

    @Test
    void reportedWaitIncludesTheQueuesOfModelsThatGoFirst() {
        pool.addModel("model", Priority.STANDARD, 1000);
        pool.addModel("other", Priority.CRITICAL, 1000);
        Worker worker = pool.addWorker(1);
        worker.addReplica("model", 0, 0, () -> MILLISECOND);
        worker.addReplica("other", 0, 0, () -> 50 * MILLISECOND);
        pool.clock.advanceBy(MILLISECOND);

        IntStream.range(0, 3).forEach(_ -> pool.sendRequest(0, "other"));
        pool.sendRequest(0, "model");
        pool.clock.advanceBy(MILLISECOND);

        assertThat(worker.links.getFirst().lastFreeInNanos).isEqualTo(150 * MILLISECOND);
    }
}
