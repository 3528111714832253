package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import com.dinvale.modelpool.core.placement.SimulatedWorker.Behavior;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Faults of a replica, a disk or a gateway that the leader does not react to. */
class UndetectedFaultTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    @Test
    @ExpectedFailure(journal = "broken-replica-never-restarted.md", message = "results after two minutes of failures")
    void replicaThatFailsEveryRequestIsRestartedOnTheOnlyWorker() {
        fixture.startModel(1, 3, 0, 5);
        int loadCount = pool.loadCount;
        pool.behaviors = _ -> pool.loadCount == loadCount ? Behavior.FAILING : Behavior.GOOD;
        assertThat(fixture.collectReplies(2)).anyMatch(reply -> reply.status().equals("MODEL_FAILED"));

        pool.advanceSeconds(120);

        assertThat(fixture.collectReplies(10).stream().filter(Reply::isSuccess).count())
                .as("results after two minutes of failures")
                .isPositive();
    }

    @Test
    @ExpectedFailure(journal = "suspended-gateway-hides-rollout.md", message = "phase beside a suspended gateway")
    void rolloutWaitsForAServingGatewayWhoseShareIsSuspended() {
        fixture.startModel(4, 3, 2, 0);
        fixture.behaviorsByDigest.put("b", Behavior.FAILING);
        fixture.startRollout("b");
        SimulatedGateway gateway = pool.gateways.getFirst();

        gateway.leaderUnreachable = true;
        pool.updatePolicy(policy -> policy.getGatewaysBuilder(0).setQuotaSuspended(true));
        pool.scheduler.scheduleRepeating(50_000_000, () -> gateway.sendRequest(MODEL, _ -> {}));
        pool.advanceSeconds(30);

        assertThat(fixture.getRollout().phase())
                .as("phase beside a suspended gateway")
                .isIn("canary", "halted");
    }

    @Test
    @ExpectedFailure(journal = "stalled-disk-fails-cold-starts.md", message = "late failures of cold starts")
    void coldStartsAvoidAWorkerWhoseDiskHasStalled() {
        assertThat(countLateFailures(false)).as("failures without the fault").isZero();

        assertThat(countLateFailures(true)).as("late failures of cold starts").isZero();
    }

    /** Requests another model every 4 s, and counts the failures of those that are sent after 40 s. */
    private static long countLateFailures(boolean stalled) {
        SimulatedPool coldPool = new SimulatedPool(1);
        coldPool.loadNanos = 500_000_000;
        coldPool.addGateways(1);
        coldPool.addWorkers(2, SimulatedPool.createSpec(2, 3072, 3));
        List<String> names =
                IntStream.range(0, 20).mapToObj(index -> "model-" + index).toList();
        coldPool.addModels(names.stream()
                .map(name -> coldPool.createModel(name, Priority.STANDARD, 1, 5, 0, 0)
                        .setDeadlineNanos(10_000_000_000L))
                .toArray(ModelPolicy.Builder[]::new));
        coldPool.waitUntilSettled();
        if (stalled) {
            coldPool.stalledDiskWorkers.add(
                    coldPool.workersById.keySet().iterator().next());
        }
        List<Reply> replies = new ArrayList<>();
        for (String name : names) {
            coldPool.gateways.getFirst().sendRequest(name, replies::add);
            coldPool.advanceSeconds(4);
        }
        coldPool.advanceSeconds(10);
        assertThat(replies).hasSameSizeAs(names);
        return replies.stream()
                .filter(reply -> !reply.isSuccess() && names.indexOf(reply.model()) >= 10)
                .count();
    }
}
