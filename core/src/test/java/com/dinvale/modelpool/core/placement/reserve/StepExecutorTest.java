package com.dinvale.modelpool.core.placement.reserve;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.VirtualScheduler;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.StateWriter;
import com.dinvale.modelpool.core.placement.state.WorkerTracker;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A release that was planned while its reserve was incomplete. */
class StepExecutorTest {
    @ParameterizedTest
    @CsvSource({"2, 0, 0", "2, 0.5, 0", "3, 0, 1", "3, 0.5, 1"})
    void releaseKeepsAReplicaCountThatHasBecomeComplete(int readyCount, double reserveSlots, int expectedActionCount) {
        VirtualScheduler scheduler = new VirtualScheduler();
        ClusterState state = new ClusterState(scheduler);
        EventLog events = new EventLog(scheduler);
        StateWriter writer = new StateWriter(state, events, 1, (_, _) -> {});
        WorkerTracker workers =
                new WorkerTracker(state, writer, events, new PauseAwareClock(scheduler::getNanos, 1), 1);
        Policy.Builder policy = Policy.newBuilder();
        policy.addModelsBuilder()
                .setName("model")
                .setActiveDigest("a")
                .setMemoryBytes(1)
                .setReserveReplicas(2)
                .setReserveSlots(reserveSlots)
                .addApprovedBuilder()
                .setDigest("a");
        writer.applyPolicy(new PolicySnapshot(policy.build()));
        NodeMessage.Builder report = NodeMessage.newBuilder();
        report.getWorkerReportBuilder()
                .addReplicasBuilder()
                .setModel("model")
                .setDigest("a")
                .setMemoryBytes(1)
                .setReplicaClass(ReplicaClass.PINNED)
                .setState(ReplicaState.READY);
        for (int index = 0; index < readyCount; index++) {
            workers.connectWorker(
                    "worker-" + index, WorkerSpec.newBuilder().setSlotCount(1).build());
            workers.applyMessage("worker-" + index, report.build());
        }
        scheduler.advanceBy(1_000_000_000);
        Entry entry = new TargetLayout(state, List.of(), _ -> true, Reserve::of)
                .getNodes()
                .getFirst()
                .entries
                .getFirst();
        List<Action> actions = new ArrayList<>();

        new StepExecutor(state, actions::addAll)
                .applyDueSteps(
                        List.of(new Step(entry, 0, Replica.UNPINNED, new Shortfall(1, 0), false, Step.Cause.MOVE)));

        assertThat(actions).hasSize(expectedActionCount);
    }
}
