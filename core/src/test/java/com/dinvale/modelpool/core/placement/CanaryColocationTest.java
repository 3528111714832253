package com.dinvale.modelpool.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A canary that misses every deadline, on the worker of the only stable replica. */
class CanaryColocationTest {
    @Test
    @ExpectedFailure(journal = "slow-canary-on-same-worker.md", message = "failures beside a canary on one worker")
    void requestOfASlowCanaryIsRepeatedOnTheSameWorker() {
        assertThat(countFailures(2, 1)).as("failures with two workers").isZero();

        assertThat(countFailures(1, 2))
                .as("failures beside a canary on one worker")
                .isZero();
    }

    private static long countFailures(int workerCount, int maxModels) {
        RolloutFixture fixture = new RolloutFixture(1);
        SimulatedPool pool = fixture.pool;
        pool.addGateways(2);
        pool.addWorkers(workerCount, SimulatedPool.createSpec(8, 3072, maxModels));
        pool.addModels(pool.createModel(RolloutFixture.MODEL, Priority.STANDARD, 512, 30, 0, 0)
                .setRuntime("onnx")
                .setDeadlineNanos(20 * RolloutFixture.DEADLINE_NANOS));
        fixture.rate = 2;
        fixture.waitForPhase("complete");
        pool.advanceSeconds(8);
        fixture.replies.clear();
        fixture.behaviorsByDigest.put("b", SimulatedWorker.Behavior.BLOCKING);

        fixture.startRollout("b");
        fixture.waitForPhase("halted");
        pool.advanceSeconds(5);

        return fixture.replies.stream().filter(reply -> !reply.isSuccess()).count();
    }
}
