package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.DispatchComparison.END_SECOND;
import static com.dinvale.modelpool.core.routing.DispatchComparison.FAULT_SECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.MILLISECOND;
import static com.dinvale.modelpool.core.routing.VirtualPool.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DispatchTest {
    private final VirtualPool pool = new VirtualPool(4, true, 1);

    @Test
    void criticalTailStaysAtComputeTimeBesideBusySharedSlotsAndAFailure() {
        DispatchComparison.Workload workload = new DispatchComparison.Workload();
        workload.scale = 0.5;
        workload.gatewayIndexes = new int[] {0, 0, 0, 1, 2, 3};

        DispatchComparison.Run run = DispatchComparison.runWorkload(workload, 1);

        assertThat(run.getCriticalP99(2, END_SECOND)).isLessThan(35);
        assertThat(run.getCriticalP99(FAULT_SECOND - 0.1, FAULT_SECOND + 0.9)).isLessThan(70);
        assertThat(run.critical().getFirst().getSuccessRatio(2, END_SECOND)).isEqualTo(1);
        assertThat(run.bulk().getGoodput(FAULT_SECOND + 2, END_SECOND))
                .isGreaterThan(0.97 * DispatchComparison.BULK_BOUND * workload.scale);
        assertThat(run.getSmallSuccessRatio()).isGreaterThan(0.99);
    }

    /** A share that goes unused builds up credit, so even the smaller one takes both slots when the surge begins. */
    @ParameterizedTest
    @CsvSource({"1.9, 200", "1.3, 600"})
    void smallModelAvoidsWorkersWhoseSlotsAnotherModelHasReserved(double bulkShare, double maxP99Millis) {
        pool.addModel("bulk", Priority.BULK, 2000);
        pool.addModel("small", Priority.STANDARD, 1000);
        for (int index = 0; index < 12; index++) {
            VirtualPool.Worker worker = pool.addWorker(2);
            worker.addReplica("bulk", 0, index < 3 ? bulkShare : 0, () -> 100 * MILLISECOND);
            if (index < 6) {
                worker.addReplica("small", 0, index == 5 ? 0.5 : 0, () -> 20 * MILLISECOND);
            }
        }
        VirtualTraffic small = new VirtualTraffic(pool, "small", 60, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(2 * SECOND);

        VirtualTraffic bulk = new VirtualTraffic(pool, "bulk", 400, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(12 * SECOND);

        assertThat(small.getSuccessRatio(2, 12)).isEqualTo(1);
        assertThat(small.getLatencyMillis(0.99, 2, 12)).isLessThan(maxP99Millis);
        assertThat(bulk.getGoodput(3, 12)).isGreaterThan(0.97 * (240 - 12));
    }

    @Test
    void criticalOverflowUsesSharedSlots() {
        pool.addModel("model", Priority.CRITICAL, 180);
        for (int index = 0; index < 4; index++) {
            pool.addWorker(8).addReplica("model", index % 2, 0, () -> 30 * MILLISECOND);
        }

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 600, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(5 * SECOND);

        assertThat(traffic.getLatencyMillis(0.99, 1, 4)).isLessThan(40);
    }

    @Test
    void overloadedCriticalModelRefusesAndAnswersTheRestInTime() {
        pool.addModel("model", Priority.CRITICAL, 180);
        for (int index = 0; index < 30; index++) {
            pool.addWorker(1).addReplica("model", 1, 0, () -> 30 * MILLISECOND);
        }

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 2000, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(6 * SECOND);

        assertThat(traffic.getGoodput(1, 5)).isGreaterThan(950);
        assertThat(traffic.selectRequests(1, 5)
                        .filter(request -> request.getStatus().equals("DEADLINE"))
                        .count())
                .isLessThan(20);
        assertThat(pool.countAttempts("model", ModelStatistics.AttemptEvent.SENT))
                .isLessThan(4L * 6000);
    }

    @Test
    void newDigestOfARolloutGetsTraffic() {
        pool.addModel("model", Priority.CRITICAL, 180);
        pool.changePolicy(policy -> policy.setModels(
                0,
                policy.getModels(0).toBuilder()
                        .addApproved(ApprovedArtifact.newBuilder().setDigest("sha256:b"))
                        .setActiveDigest("sha256:b")
                        .setRollout(RolloutRecord.newBuilder()
                                .setStable(ReplicaVersion.newBuilder().setDigest(VirtualPool.DIGEST))
                                .setActive(RolloutRecords.createProgress(
                                        ReplicaVersion.newBuilder()
                                                .setDigest("sha256:b")
                                                .build(),
                                        VersionProgress.Stage.ROLLING)))));
        for (int index = 0; index < 40; index++) {
            pool.addWorker(2).addReplica("model", 1, 0, () -> 30 * MILLISECOND);
        }
        VirtualPool.ModelProcess canary =
                pool.addWorker(2).addReplica("model", "sha256:b", 0, 0, () -> 30 * MILLISECOND);

        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 200, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(5 * SECOND);

        assertThat(canary.executionCount).isBetween(20, traffic.requests.size() / 10);
    }

    @Test
    void manyGatewaysRarelyCollideWhenTheyOverflow() {
        DispatchComparison.Workload workload = new DispatchComparison.Workload();
        workload.scale = 0.5;
        workload.roundTripMillis = 6;
        workload.burstSize = 3;
        workload.gatewayIndexes = IntStream.range(0, 40).toArray();
        DispatchComparison.Run run = DispatchComparison.runWorkload(workload, 1);

        assertThat(run.getAttemptsPerRequest(ModelStatistics.AttemptEvent.SENT)).isLessThan(1.3);
    }

    @Test
    void refusalTellsThatEverySlotOfTheReplicaIsBusy() {
        pool.addModel("model", Priority.CRITICAL, 180);
        IntStream.range(0, 4).forEach(_ -> pool.addWorker(16).addReplica("model", 16, 0, () -> 30 * MILLISECOND));
        VirtualTraffic traffic = new VirtualTraffic(pool, "model", 1900, 8, 0, 1, 2, 3);
        pool.clock.advanceBy(6 * SECOND);

        assertThat((double) pool.countAttempts("model", ModelStatistics.AttemptEvent.SENT) / traffic.requests.size())
                .isLessThan(3.7);
    }

    @Test
    void modelWithinItsReserveIsServedAlthoughItsOtherReplicasAreOutranked() {
        pool.addModel("busy", Priority.STANDARD, 2000);
        pool.addModel("bulk", Priority.BULK, 1000);
        for (int index = 0; index < 30; index++) {
            VirtualPool.Worker worker = pool.addWorker(2);
            worker.addReplica("busy", 0, 0, () -> 100 * MILLISECOND);
            worker.addReplica("bulk", 0, index == 0 ? 1 : 0, () -> 5 * MILLISECOND);
        }
        new VirtualTraffic(pool, "busy", 900, 1, 0, 1, 2, 3);
        VirtualTraffic bulk = new VirtualTraffic(pool, "bulk", 180, 1, 0, 1, 2, 3);
        pool.clock.advanceBy(20 * SECOND);

        assertThat(bulk.getSuccessRatio(0.1, 19)).isEqualTo(1);
    }
}
