package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.core.routing.VirtualPool.Worker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnlistedReplicaTest {
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 2"})
    void longComputationOnAReplicaThatLeftItsTableIsHedgedOnlyIfItsWorkerPauses(
            boolean paused, int expectedExecutionCount) {
        VirtualPool pool = new VirtualPool(1, true, 1);
        pool.addModel("model", Priority.CRITICAL, 1000);
        long[] serviceNanos = {20 * MILLISECOND};
        Worker worker = pool.addWorker(1);
        worker.addReplica("model", 1, 0, () -> serviceNanos[0]);
        pool.clock.advanceBy(MILLISECOND);
        serviceNanos[0] = 200 * MILLISECOND;
        Request request = pool.sendRequest(0, "model");
        pool.addWorker(1).addReplica("model", 1, 0, () -> 20 * MILLISECOND);
        pool.clock.advanceBy(2 * MILLISECOND);

        worker.table.clearReplicas();
        worker.publishTable();
        pool.clock.advanceBy(2 * MILLISECOND);
        worker.setPaused(paused);
        pool.clock.advanceBy(SECOND);

        assertThat(request.getStatus()).isEqualTo("OK");
        assertThat(request.executionCount).isEqualTo(expectedExecutionCount);
    }
}
