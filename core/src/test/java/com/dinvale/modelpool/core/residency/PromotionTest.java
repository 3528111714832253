package com.dinvale.modelpool.core.residency;

import static com.dinvale.modelpool.core.residency.FakeWorker.LOAD_NANOS;
import static com.dinvale.modelpool.core.residency.FakeWorker.MILLI;
import static com.dinvale.modelpool.core.residency.FakeWorker.MODEL_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A model becomes critical on a worker that cannot raise the priority of its process. */
class PromotionTest {
    private static FakeWorker promoteModel(int replicaCapacity, boolean privileged) {
        FakeWorker worker = new FakeWorker(2, replicaCapacity, 8);
        worker.promotesProcesses = privileged;
        worker.loadModel("model", 0, 0);
        worker.setPriority("model", Priority.CRITICAL);
        worker.applyAssignment(List.of(), FakeWorker.createDesired("model", ReplicaClass.PINNED, 1, 0));
        return worker;
    }

    private static List<Priority> listPriorities(FakeWorker worker) {
        return worker.listLiveProcesses().stream()
                .map(process -> process.initialPriority)
                .toList();
    }

    @Test
    void successorTakesNewRequestsWhileThePredecessorFinishesItsOwn() {
        FakeWorker worker = promoteModel(2, false);
        worker.processes.getFirst().serviceNanos = 3 * LOAD_NANOS;
        long earlier = worker.sendDispatch("model");
        worker.clock.advanceBy(LOAD_NANOS);
        long later = worker.sendDispatch("model");
        worker.clock.advanceBy(LOAD_NANOS);

        assertThat(worker.getOutcome(later)).isEqualTo("OK");
        assertThat(worker.getOutcome(earlier)).isEqualTo("PENDING");
        assertThat(worker.core.getReservedBytes()).isEqualTo(2 * MODEL_BYTES);

        worker.clock.advanceBy(60_000 * MILLI);

        assertThat(worker.getOutcome(earlier)).isEqualTo("OK");
        assertThat(listPriorities(worker)).containsExactly(Priority.CRITICAL);
        assertThat(worker.processes).hasSize(2);
        assertThat(worker.processes.getLast().exclusiveSlots.cardinality()).isEqualTo(1);
        assertThat(worker.core.getReservedBytes()).isEqualTo(MODEL_BYTES);
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void privilegedWorkerKeepsTheProcess() {
        assertThat(promoteModel(2, true).processes).hasSize(1);
    }

    @Test
    void failedReloadLeavesTheReplicaReadyAndIsRepeated() {
        FakeWorker worker = promoteModel(2, false);

        worker.processes.getLast().events.onFailed(ReplicaFailure.Kind.FETCH_FAILED, "injected");
        worker.clock.advanceBy(1000 * MILLI);

        assertThat(worker.listReplicas()).containsExactly("model READY");
        assertThat(listPriorities(worker)).containsExactly(Priority.STANDARD);
        worker.clock.advanceBy(30_000 * MILLI);
        assertThat(listPriorities(worker)).containsExactly(Priority.CRITICAL);
    }

    @Test
    void reloadYieldsItsMemoryToAnAssignedReplica() {
        FakeWorker worker = promoteModel(2, false);

        worker.loadModel("other", 0, 0);
        worker.clock.advanceBy(worker.exitNanos);

        assertThat(worker.listReplicas()).containsExactly("model READY", "other READY");
    }

    @Test
    void revocationDuringAReloadStopsBothProcesses() {
        FakeWorker worker = promoteModel(2, false);

        worker.revokeModel("model");
        worker.clock.advanceBy(2 * LOAD_NANOS);

        assertThat(worker.listLiveProcesses()).isEmpty();
        assertThat(worker.listReplicas()).isEmpty();
        assertThat(worker.core.getReservedBytes()).isZero();
    }

    @Test
    @ExpectedFailure(journal = "priority-not-raised.md", message = "priorities on a full worker")
    void modelGetsItsPriorityOnAFullWorker() {
        FakeWorker worker = promoteModel(1, false);

        worker.clock.advanceBy(60_000 * MILLI);

        assertThat(listPriorities(worker)).as("priorities on a full worker").containsExactly(Priority.CRITICAL);
    }
}
