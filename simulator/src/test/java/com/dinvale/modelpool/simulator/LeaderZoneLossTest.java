package com.dinvale.modelpool.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class LeaderZoneLossTest {
    /** A new leader counts a worker's replicas for as long as the gateways have a link to it. */
    @Test
    void idleLinksToWorkersThatFailWithTheLeaderCloseOneSilenceTimeoutAfterItsLink() {
        LoadedPool pool = new LoadedPool(3, 30, 2, false, 1);
        pool.addModel("model", Priority.STANDARD, 20, 1000, 1, 5);
        pool.startPool();

        Objects.requireNonNull(pool.world.log.getLeader()).process.node.setPaused(true);
        pool.world.workers.subList(0, 10).forEach(worker -> worker.setPaused(true));
        pool.runFor(4.2);

        assertThat(pool.world.gateways)
                .extracting(gateway -> gateway.getRouter().countConnectedWorkers())
                .containsOnly(20);
    }
}
