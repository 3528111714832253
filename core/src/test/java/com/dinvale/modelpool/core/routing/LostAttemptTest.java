package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.routing.VirtualPool.Link;
import com.dinvale.modelpool.core.routing.VirtualPool.Request;
import com.dinvale.modelpool.core.routing.VirtualPool.Worker;
import org.junit.jupiter.api.Test;

class LostAttemptTest {
    @Test
    void onlyTheLostAttemptIsRepeatedAndItsWorkerStaysConnected() {
        VirtualPool pool = new VirtualPool(1, false, 1);
        pool.addModel("model", Priority.STANDARD, 5000);
        Worker worker = pool.addWorker(2);
        worker.addReplica("model", 0, 0, () -> 20 * MILLISECOND);
        Link link = worker.links.getFirst();
        pool.clock.advanceBy(MILLISECOND);
        Request other = pool.sendRequest(0, "model");
        Request lost = pool.sendRequest(0, "model");
        pool.addWorker(2).addReplica("model", 0, 0, () -> 20 * MILLISECOND);
        pool.clock.advanceBy(2 * MILLISECOND);
        long attemptId = link.lastAttemptId;

        link.connection.onAttemptLost(attemptId);
        link.connection.onAttemptLost(attemptId);
        pool.clock.advanceBy(SECOND);

        assertThat(lost.getStatus()).isEqualTo("OK");
        assertThat(lost.executionCount).isEqualTo(2);
        assertThat(lost.replyCount).isEqualTo(1);
        assertThat(other.getStatus()).isEqualTo("OK");
        assertThat(other.executionCount).isEqualTo(1);
        assertThat(link.closed).isFalse();
    }
}
