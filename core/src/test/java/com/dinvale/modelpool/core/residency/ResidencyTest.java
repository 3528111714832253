package com.dinvale.modelpool.core.residency;

import static com.dinvale.modelpool.core.residency.FakeWorker.LOAD_NANOS;
import static com.dinvale.modelpool.core.residency.FakeWorker.MILLI;
import static com.dinvale.modelpool.core.residency.FakeWorker.MODEL_BYTES;
import static com.dinvale.modelpool.core.residency.FakeWorker.createDesired;
import static com.dinvale.modelpool.core.residency.FakeWorker.createEviction;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ResidencyTest {
    private final FakeWorker worker = new FakeWorker(2, 3, 4);

    private void fillWorker() {
        worker.loadModel("critical", 1, 0);
        worker.loadModel("first", 0, 0);
        worker.loadModel("second", 0, 0);
        worker.approveModel("new");
    }

    private void replaceReplica(String victim) {
        worker.applyAssignment(
                List.of(createEviction(victim, Eviction.Cause.DISPLACED)),
                createDesired("new", ReplicaClass.ELASTIC, 0, 0));
    }

    @Test
    void rejectsAProgramUnlessTheOperatorAllowsIt() {
        FakeWorker worker = new FakeWorker(1, 1, 1);
        worker.approveModel("standard");

        worker.applyAssignment(
                List.of(),
                FakeWorker.createDesired("standard", ReplicaClass.PINNED, 0, 0).toBuilder()
                        .setRuntime("process")
                        .setMemoryBytes(1)
                        .build());

        assertThat(worker.failures.getFirst().getMessage()).contains("--allow-process-runtime");
        assertThat(worker.processes).isEmpty();
    }

    @Test
    void loadWaitsForTheExitOfItsOneVictim() {
        fillWorker();
        worker.exitNanos = 5000 * MILLI;
        replaceReplica("first");
        worker.clock.advanceBy(4999 * MILLI);

        assertThat(worker.listReplicas())
                .containsExactly("critical READY", "first DRAINING", "second READY", "new FETCHING");
        assertThat(worker.listLiveProcesses()).hasSize(3);
        worker.clock.advanceBy(MILLI + LOAD_NANOS);
        assertThat(worker.listReplicas()).containsExactly("critical READY", "second READY", "new READY");
    }

    @Test
    void failedLoadHoldsItsMemoryUntilTheExitAndIsReportedToTheNextLeader() {
        worker.approveModel("new");
        worker.applyAssignment(List.of(), createDesired("new", ReplicaClass.ELASTIC, 0, 0));
        worker.leaderConnected = false;
        worker.processes.getLast().events.onFailed(ReplicaFailure.Kind.LOAD_FAILED, "corrupt");

        assertThat(worker.core.getReservedBytes()).isEqualTo(MODEL_BYTES);
        worker.clock.advanceBy(LOAD_NANOS);
        assertThat(worker.core.getReservedBytes()).isZero();
        worker.leaderConnected = true;
        worker.core.onLeaderWelcome();
        assertThat(worker.report.getReplicasList()).isEmpty();
        assertThat(worker.failures).extracting(ReplicaFailure::getMessage).containsExactly("corrupt");
    }

    @Test
    void pinnedReplicaIsNeverDisplaced() {
        fillWorker();
        replaceReplica("critical");
        worker.clock.advanceBy(LOAD_NANOS);

        assertThat(worker.listReplicas()).containsExactly("critical READY", "first READY", "second READY");
        assertThat(worker.failures)
                .extracting(ReplicaFailure::getMessage)
                .containsExactly("the replica needs 100 bytes, but 0 of 300 are free");
    }

    @Test
    void rejectsWhatThePolicyOrTheSlotsForbid() {
        worker.loadModel("standard", 1, 0);
        worker.loadModel("critical", 3, 0);
        worker.applyAssignment(List.of(), createDesired("unknown", ReplicaClass.PINNED, 0, 0));

        assertThat(worker.processes).isEmpty();
        assertThat(worker.failures).hasSize(3).allMatch(failure -> failure.getKind() == ReplicaFailure.Kind.REJECTED);
    }

    @Test
    void ignoresAnAssignmentOfAnOlderTerm() {
        fillWorker();
        worker.core.applyAssignment(Assignment.newBuilder()
                .setTerm(1)
                .setSequence(1000)
                .addEvictions(createEviction("first", Eviction.Cause.SCALED_IN))
                .build());

        assertThat(worker.listReplicas()).contains("first READY");
    }

    @Test
    void evictedReplicaFinishesWhatItHasAndTakesNoMore() {
        fillWorker();
        long running = worker.sendDispatch("first");
        long queued = worker.sendDispatch("first");
        replaceReplica("first");
        long late = worker.sendDispatch("first");
        worker.clock.advanceBy(2 * LOAD_NANOS);

        assertThat(LongStream.of(running, queued, late).mapToObj(worker::getOutcome))
                .containsExactly("OK", "OK", "NOT_READY");
        assertThat(worker.listReplicas()).containsExactly("critical READY", "second READY", "new READY");
    }

    @Test
    void drainingReplicaThatIsAssignedAgainKeepsItsProcess() {
        fillWorker();
        worker.sendDispatch("first");
        worker.applyAssignment(List.of(createEviction("first", Eviction.Cause.SCALED_IN)));
        worker.applyAssignment(List.of(), createDesired("first", ReplicaClass.ELASTIC, 0, 0));
        worker.clock.advanceBy(LOAD_NANOS);

        assertThat(worker.listReplicas()).contains("first READY");
        assertThat(worker.processes).hasSize(3);
    }

    @Test
    void revokedDigestGivesNoFurtherResult() {
        fillWorker();
        long running = worker.sendDispatch("first");
        long queued = worker.sendDispatch("first");
        worker.revokeModel("first");
        long late = worker.sendDispatch("first");
        assertThat(worker.listReplicas()).contains("first DRAINING");
        worker.clock.advanceBy(LOAD_NANOS);

        assertThat(LongStream.of(running, queued, late).mapToObj(worker::getOutcome))
                .containsOnly("NOT_APPROVED");
        assertThat(worker.listReplicas()).containsExactly("critical READY", "second READY");
    }

    @Test
    void terminatingWorkerServesButLoadsNothing() {
        worker.loadModel("first", 0, 0);
        worker.core.startTermination();
        long attemptId = worker.sendDispatch("first");
        worker.loadModel("second", 0, 0);

        assertThat(worker.report.getTerminating()).isTrue();
        assertThat(worker.getOutcome(attemptId)).isEqualTo("OK");
        assertThat(worker.listReplicas()).containsExactly("first READY");
    }

    @Test
    void pinnedReplicaDoesNotWaitForTheLongRequestsOfItsVictim() {
        fillWorker();
        worker.processes.forEach(process -> process.serviceNanos = 4000 * MILLI);
        long running = worker.sendDispatch("first");
        long queued = worker.sendDispatch("first");
        long unrelated = worker.sendDispatch("second");
        worker.applyAssignment(
                List.of(
                        createEviction("first", Eviction.Cause.DISPLACED),
                        createEviction("second", Eviction.Cause.SCALED_IN)),
                createDesired("new", ReplicaClass.PINNED, 0, 0));
        worker.clock.advanceBy(260 * MILLI + LOAD_NANOS);
        assertThat(worker.listReplicas()).containsExactly("critical READY", "second DRAINING", "new READY");
        worker.clock.advanceBy(5000 * MILLI);
        assertThat(LongStream.of(running, queued, unrelated).mapToObj(worker::getOutcome))
                .containsExactly("NOT_READY", "NOT_READY", "OK");
    }
}
