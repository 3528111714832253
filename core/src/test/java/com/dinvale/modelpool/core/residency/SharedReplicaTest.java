package com.dinvale.modelpool.core.residency;

import static com.dinvale.modelpool.core.residency.FakeWorker.LOAD_NANOS;
import static com.dinvale.modelpool.core.residency.FakeWorker.MILLI;
import static com.dinvale.modelpool.core.residency.FakeWorker.SERVICE_NANOS;
import static com.dinvale.modelpool.core.residency.FakeWorker.createDesired;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedReplicaTest {
    private static List<String> listProcesses(FakeWorker worker) {
        return worker.listLiveProcesses().stream()
                .map(process -> process.model + " " + (process.shared ? process.initialPriority : "own"))
                .toList();
    }

    @Test
    void countsSharedReplicasAgainstMemoryButNotAgainstMaxModels() {
        FakeWorker worker = new FakeWorker(2, 4, 1);
        for (String name : List.of("s1-shared", "s2", "s3-shared", "c4-shared", "s5-shared", "s6-shared")) {
            worker.loadModel(name, 0, 0);
        }
        assertThat(listProcesses(worker))
                .containsExactly("s1-shared STANDARD", "s2 own", "s3-shared STANDARD", "s5-shared STANDARD");
        assertThat(worker.core.listReplicas())
                .extracting(ReplicaStatus::getShared)
                .containsExactly(true, false, true, true);
        assertThat(worker.failures.getFirst().getMessage()).contains("limit of 1 models");
        assertThat(worker.failures.getLast().getModel()).isEqualTo("s6-shared");
    }

    @Test
    void reloadsInterruptedReplicasWithoutTheLeader() {
        FakeWorker worker = new FakeWorker(2, 8, 1);
        worker.loadModel("s1-shared", 0, 0);
        worker.loadModel("s2-shared", 0, 0);
        worker.leaderConnected = false;
        long attemptId = worker.sendDispatch("s1-shared");
        worker.processes.get(0).events.onInterrupted(true);
        worker.processes.get(1).events.onInterrupted(false);
        assertThat(worker.getOutcome(attemptId)).isEqualTo("NOT_READY");
        worker.clock.advanceBy(2 * LOAD_NANOS);
        assertThat(listProcesses(worker)).containsExactly("s1-shared own", "s2-shared STANDARD");
        assertThat(worker.core.listReplicas())
                .extracting(ReplicaStatus::getQuarantined)
                .containsExactly(true, false);
        attemptId = worker.sendDispatch("s1-shared");
        worker.clock.advanceBy(SERVICE_NANOS);
        assertThat(worker.getOutcome(attemptId)).isEqualTo("OK");
        assertThat(worker.core.getReservedBytes()).isEqualTo(2 * FakeWorker.MODEL_BYTES);
    }

    @Test
    void reportsAQuarantinedReplicaForWhichThereIsNoProcess() {
        FakeWorker worker = new FakeWorker(2, 8, 1);
        worker.loadModel("s1-shared", 0, 0);
        worker.loadModel("s2", 0, 0);
        worker.processes.getFirst().events.onInterrupted(true);
        worker.clock.advanceBy(LOAD_NANOS);
        assertThat(worker.listReplicas()).containsExactly("s2 READY");
        assertThat(worker.failures).singleElement().matches(failure -> failure.getQuarantined());
    }

    @Test
    void restartsAnAwaitedReplicaBeforeTheStandbyOnes() {
        FakeWorker worker = new FakeWorker(2, 20, 1);
        for (int index = 0; index < 10; index++) {
            worker.approveModel(index + "-shared");
            worker.applyAssignment(List.of(), createDesired(index + "-shared", ReplicaClass.STANDBY, 0, 0));
        }
        worker.clock.advanceBy(LOAD_NANOS);
        List.copyOf(worker.processes).forEach(process -> process.events.onInterrupted(false));
        worker.applyAssignment(List.of(), createDesired("9-shared", ReplicaClass.ELASTIC, 0, 0));
        worker.clock.advanceBy(LOAD_NANOS + 2 * MILLI);
        assertThat(worker.listReplicas())
                .filteredOn(replica -> replica.endsWith("READY"))
                .containsExactly("0-shared READY", "1-shared READY", "9-shared READY");
        worker.clock.advanceBy(5 * LOAD_NANOS);
        assertThat(worker.listReplicas()).hasSize(10).allMatch(replica -> replica.endsWith("READY"));
    }

    @Test
    void movesAReplicaWhosePriorityHasChanged() {
        FakeWorker worker = new FakeWorker(2, 2, 1);
        worker.loadModel("s-shared", 0, 0);
        worker.setPriority("s-shared", Priority.BULK);
        assertThat(worker.listReplicas()).containsExactly("s-shared READY");
        worker.clock.advanceBy(2 * LOAD_NANOS);
        assertThat(listProcesses(worker)).containsExactly("s-shared BULK");

        // Without memory for a second instance, it cannot serve meanwhile.
        worker.loadModel("s2-shared", 0, 0);
        worker.setPriority("s-shared", Priority.CRITICAL);
        worker.clock.advanceBy(2 * LOAD_NANOS);
        assertThat(listProcesses(worker)).containsExactly("s2-shared STANDARD", "s-shared own");
        assertThat(worker.failures).isEmpty();
    }

    @Test
    void movesAReplicaThatAnotherWorkerHasQuarantined() {
        FakeWorker worker = new FakeWorker(2, 2, 1);
        worker.loadModel("s-shared", 0, 0);
        worker.applyAssignment(
                List.of(),
                createDesired("s-shared", ReplicaClass.ELASTIC, 0, 0).toBuilder()
                        .setQuarantined(true)
                        .build());
        worker.clock.advanceBy(2 * LOAD_NANOS);
        assertThat(listProcesses(worker)).containsExactly("s-shared own");
    }

    @Test
    void countsOnlyTheReservesOfReadyReplicasAgainstTransfers() {
        FakeWorker worker = new FakeWorker(2, 2, 2);
        worker.approveModel("c");
        worker.applyAssignment(List.of(), createDesired("c", ReplicaClass.PINNED, 1, 0.5));
        assertThat(worker.core.getSlots().countReadyExclusiveSlots()).isZero();
        assertThat(worker.core.getSlots().sumReadyShares()).isZero();
        worker.clock.advanceBy(LOAD_NANOS);
        assertThat(worker.core.getSlots().countReadyExclusiveSlots()).isEqualTo(1);
        assertThat(worker.core.getSlots().sumReadyShares()).isEqualTo(0.5);
    }

    @Test
    void queuesAnAttemptUntilItsProcessHasAThread() {
        FakeWorker worker = new FakeWorker(2, 2, 1);
        worker.loadModel("s-shared", 0, 0);
        FakeWorker.FakeProcess process = worker.processes.getFirst();
        process.hasThread = false;
        long attemptId = worker.sendDispatch("s-shared");
        worker.clock.advanceBy(2 * SERVICE_NANOS);
        assertThat(worker.starts).isEmpty();
        process.hasThread = true;
        process.events.onThreadAvailable();
        worker.clock.advanceBy(SERVICE_NANOS);
        assertThat(worker.getOutcome(attemptId)).isEqualTo("OK");
    }
}
