package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.RolloutFixture.FIRST;
import static com.dinvale.modelpool.core.placement.RolloutFixture.MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.SimulatedGateway.Reply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A canary of 0%, as {@code import} holds for the requests that name an earlier version. */
class NamedCanaryTest {
    private final RolloutFixture fixture = new RolloutFixture(1);
    private final SimulatedPool pool = fixture.pool;

    @Test
    void canaryScalesWithTheRequestsThatNameIt() {
        fixture.startModel(8, 3, 0, 5);
        fixture.holdCanary("named", 0);
        pool.advanceSeconds(5);

        fixture.requestedVersion = "named";
        fixture.rate = 200;
        pool.advanceSeconds(15);

        List<Reply> replies = fixture.collectReplies(5);
        assertThat(replies).filteredOn(Reply::isSuccess).hasSizeGreaterThan(replies.size() * 98 / 100);
    }

    @Test
    void canaryWithTheStableVersionYieldsItsWorkerToTheReserve() {
        fixture.startModel(3, 3, 2, 20);
        pool.unloadableDigests.add("b");
        fixture.editModel(
                "deploy",
                model -> model.addApproved(ApprovedArtifact.newBuilder().setDigest("b"))
                        .setActiveDigest("b")
                        .setCanaryDigest(FIRST));
        fixture.waitForPhase("halted");
        pool.advanceSeconds(5);

        pool.workersById.values().stream()
                .filter(worker -> worker.listReady(MODEL).stream()
                        .anyMatch(replica -> replica.getReplicaClass() == ReplicaClass.PINNED))
                .findFirst()
                .orElseThrow()
                .kill();
        pool.advanceSeconds(20);

        assertThat(pool.isReserveSatisfied(MODEL)).isTrue();
    }
}
