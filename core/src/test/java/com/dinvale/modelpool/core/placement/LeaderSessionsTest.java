package com.dinvale.modelpool.core.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.AppliedRevision;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the leader concludes from the messages of workers, and from their absence. */
class LeaderSessionsTest {

    private static final long SECOND = 1_000_000_000;

    private final SimulatedPool pool = new SimulatedPool(1);

    @BeforeEach
    void startPool() {
        pool.addWorkers(4, SimulatedPool.createSpec(2, 3072, 3));
        pool.advanceSeconds(5);
    }

    @Test
    void gatewaysLearnWhichWorkersLackARevisionBeforeTheyRelayIt() {
        pool.addGateways(1);
        pool.advanceSeconds(1);
        List<ControllerMessage> messages = new ArrayList<>();
        pool.gatewayMessageListener = messages::add;
        requireNonNull(pool.workersById.get("worker-2")).pause(10 * SECOND);

        pool.updatePolicy(_ -> {});
        pool.advanceSeconds(0.7);

        assertThat(messages)
                .filteredOn(ControllerMessage::hasAppliedRevision)
                .extracting(ControllerMessage::getAppliedRevision)
                .containsExactly(AppliedRevision.newBuilder()
                        .setRevision(pool.policy.getRevision())
                        .addLaggingWorkerIds("worker-2")
                        .build());
    }

    @Test
    void workersAreNotSilentWhileTheLeaderReadsNoMessages() {
        long stallNanos = pool.scheduler.getNanos();
        pool.receiveLagNanos = () -> pool.scheduler.getNanos() - stallNanos;
        pool.workersById.values().forEach(worker -> worker.pause(20 * SECOND));

        pool.advanceSeconds(5);
        assertThat(pool.planner.createInspector().createSummary().workersByState())
                .containsEntry("live", 4);

        pool.receiveLagNanos = () -> 0;
        pool.advanceSeconds(3);
        assertThat(pool.planner.createInspector().createSummary().workersByState())
                .containsEntry("lost", 4);
    }
}
