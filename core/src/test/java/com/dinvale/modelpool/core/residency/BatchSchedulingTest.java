package com.dinvale.modelpool.core.residency;

import static com.dinvale.modelpool.core.residency.FakeWorker.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.ReplicaFailure;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The slot scheduler with batches of several requests, and with batches on several slots. */
class BatchSchedulingTest {
    private static FakeWorker.FakeProcess loadModel(
            FakeWorker worker, String name, int exclusiveSlots, double share, long serviceMillis) {
        worker.loadModel(name, exclusiveSlots, share);
        FakeWorker.FakeProcess process = worker.processes.getLast();
        process.serviceNanos = serviceMillis * MILLI;
        worker.sendDispatch(name);
        worker.clock.advanceBy((serviceMillis + 2000) * MILLI);
        worker.batches.clear();
        return process;
    }

    private static List<Long> sendDispatches(FakeWorker worker, String name, int count) {
        return LongStream.range(0, count)
                .mapToObj(_ -> worker.sendDispatch(name))
                .toList();
    }

    private static Completed getCompleted(FakeWorker worker, long attemptId) {
        assertThat(worker.getOutcome(attemptId)).isEqualTo("OK");
        return worker.replies.get(attemptId).getCompleted();
    }

    @Test
    void idleSlotStartsOneRequestAndTheQueueFormsTheNextBatches() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        loadModel(worker, "model", 0, 0, 10).maxBatchSize = 4;

        List<Long> ids = sendDispatches(worker, "model", 7);
        worker.clock.advanceBy(30 * MILLI);

        assertThat(worker.batches).containsExactly(ids.subList(0, 1), ids.subList(1, 5), ids.subList(5, 7));
        assertThat(ids).map(worker::getOutcome).containsOnly("OK");
        assertThat(worker.unreleasedPayloads).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"4, OK BUSY PENDING BUSY CANCELLED, 1", "2, OK BUSY CANCELLED BUSY BUSY, 0"})
    void splitAnswersAllRequestsButTheRunningOne(int cancelledIndex, String expectedOutcomes, int expectedBusyCount) {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        FakeWorker.FakeProcess process = loadModel(worker, "model", 0, 0, 10);
        process.maxBatchSize = 8;
        worker.sendDispatch("model");
        List<Long> ids = sendDispatches(worker, "model", 5);
        worker.clock.advanceBy(12 * MILLI);
        worker.sendCancel(ids.get(cancelledIndex));

        process.splitLastBatch(1, 2);
        worker.clock.advanceBy(MILLI);

        assertThat(ids).map(worker::getOutcome).containsExactly(expectedOutcomes.split(" "));
        assertThat(process.executions).filteredOn(each -> !each.hasEnded()).hasSize(expectedBusyCount);
        worker.clock.advanceBy(10 * MILLI);
        assertThat(ids).map(worker::getOutcome).doesNotContain("PENDING");
        assertThat(worker.unreleasedPayloads).isEmpty();
    }

    @Test
    void requestsThatCannotBeJoinedKeepTheirOrder() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        FakeWorker.FakeProcess process = loadModel(worker, "model", 0, 0, 10);
        process.maxBatchSize = 4;
        process.joinable = (first, other) -> first % 2 == other % 2;

        List<Long> ids = sendDispatches(worker, "model", 5);
        worker.clock.advanceBy(30 * MILLI);

        assertThat(worker.batches)
                .containsExactly(List.of(ids.get(0)), List.of(ids.get(1), ids.get(3)), List.of(ids.get(2), ids.get(4)));
    }

    @Test
    void batchGrowsOnlyWhileItFitsEveryDeadline() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        loadModel(worker, "model", 0, 0, 10).maxBatchSize = 8;
        worker.sendDispatch("model");

        long urgent = worker.sendDispatch("model", DispatchMode.QUEUE, 45 * MILLI, 45 * MILLI);
        List<Long> others = sendDispatches(worker, "model", 4);
        worker.clock.advanceBy(40 * MILLI);

        assertThat(worker.batches).endsWith(List.of(urgent, others.getFirst()), others.subList(1, 4));
        assertThat(worker.getOutcome(urgent)).isEqualTo("OK");
    }

    /** The slow request raises the estimate to 25 ms. Half of the urgent timeout allows three requests, and the 61 ms left two. */
    @Test
    void batchFitsWhatIsLeftOfADeadlineAfterALongWait() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        FakeWorker.FakeProcess process = loadModel(worker, "model", 0, 0, 10);
        process.maxBatchSize = 8;
        process.serviceNanos = 140 * MILLI;
        worker.sendDispatch("model");
        worker.clock.advanceBy(MILLI);
        process.serviceNanos = 10 * MILLI;

        long urgent = worker.sendDispatch("model", DispatchMode.QUEUE, 200 * MILLI, 200 * MILLI);
        List<Long> others = sendDispatches(worker, "model", 4);
        worker.clock.advanceBy(200 * MILLI);

        assertThat(worker.batches).endsWith(List.of(urgent, others.getFirst()), others.subList(1, 4));
        assertThat(worker.getOutcome(urgent)).isEqualTo("OK");
    }

    @Test
    void cancelledExpiredAndInvalidRequestsLeaveTheOthersTheirResults() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        FakeWorker.FakeProcess process = loadModel(worker, "model", 0, 0, 10);
        process.maxBatchSize = 4;
        worker.sendDispatch("model");
        List<Long> ids = sendDispatches(worker, "model", 3);
        long expiring = worker.sendDispatch("model", DispatchMode.QUEUE, 90 * MILLI, 90 * MILLI);
        process.invalidInputs.add(ids.get(1));
        process.serviceNanos = 100 * MILLI;

        worker.clock.advanceBy(15 * MILLI);
        worker.sendCancel(ids.getFirst());
        worker.clock.advanceBy(100 * MILLI);

        assertThat(worker.batches.getLast()).hasSize(4);
        assertThat(ids).map(worker::getOutcome).containsExactly("CANCELLED", "INVALID_INPUT", "OK");
        assertThat(worker.getOutcome(expiring)).isEqualTo("EXPIRED");
        assertThat(getCompleted(worker, ids.getLast()).getServiceNanos()).isEqualTo(100 * MILLI);
        assertThat(worker.unreleasedPayloads).isEmpty();
    }

    @Test
    void batchStopsWithItsLastRequest() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        loadModel(worker, "model", 0, 0, 100).maxBatchSize = 4;
        List<Long> ids = sendDispatches(worker, "model", 3);
        worker.clock.advanceBy(110 * MILLI);

        worker.sendCancel(ids.get(1));
        worker.clock.advanceBy(MILLI);
        assertThat(worker.core.getSlots().countBusySlots()).isEqualTo(1);
        worker.sendCancel(ids.get(2));
        worker.clock.advanceBy(MILLI);

        assertThat(worker.core.getSlots().countBusySlots()).isZero();
    }

    @Test
    void crashFailsEveryRequestOfTheBatch() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        FakeWorker.FakeProcess process = loadModel(worker, "model", 0, 0, 10);
        process.maxBatchSize = 4;
        List<Long> ids = sendDispatches(worker, "model", 4);
        worker.clock.advanceBy(15 * MILLI);

        process.events.onFailed(ReplicaFailure.Kind.CRASHED, "injected");

        assertThat(ids).map(worker::getOutcome).containsExactly("OK", "MODEL_FAILED", "MODEL_FAILED", "MODEL_FAILED");
    }

    @Test
    void batchOnSeveralSlotsIsPreemptedAndResumesAsAWhole() {
        FakeWorker worker = new FakeWorker(4, 2, 2);
        loadModel(worker, "bulk", 0, 0, 100).slotsPerBatch = 4;
        loadModel(worker, "standard", 0, 0, 10);
        long wide = worker.sendDispatch("bulk");
        assertThat(worker.core.getSlots().countBusySlots()).isEqualTo(4);
        worker.clock.advanceBy(30 * MILLI);

        long narrow = worker.sendDispatch("standard");
        assertThat(worker.core.getSlots().countBusySlots()).isEqualTo(1);
        worker.clock.advanceBy(80 * MILLI);

        assertThat(getCompleted(worker, narrow).getQueueNanos()).isZero();
        assertThat(getCompleted(worker, wide).getServiceNanos()).isEqualTo(100 * MILLI);
        assertThat(getCompleted(worker, wide).getPreemptedNanos()).isEqualTo(10 * MILLI);
    }

    @Test
    void batchOnSeveralSlotsNeverTakesAnotherModelsExclusiveSlot() {
        FakeWorker worker = new FakeWorker(4, 2, 2);
        loadModel(worker, "critical", 2, 0, 10).slotsPerBatch = 2;
        loadModel(worker, "bulk", 0, 0, 100).slotsPerBatch = 4;
        long bulk = worker.sendDispatch("bulk");
        assertThat(worker.core.getSlots().countBusySlots()).isEqualTo(2);

        long critical = worker.sendDispatch("critical", DispatchMode.START_EXCLUSIVE, 100 * MILLI);
        worker.clock.advanceBy(100 * MILLI);

        assertThat(getCompleted(worker, critical).getQueueNanos()).isZero();
        assertThat(getCompleted(worker, bulk).getPreemptedNanos()).isZero();
    }

    @Test
    void refusalTellsWhenEnoughSlotsAreFree() {
        FakeWorker worker = new FakeWorker(3, 2, 2);
        loadModel(worker, "critical", 1, 0, 40);
        loadModel(worker, "bulk", 0, 0, 10).slotsPerBatch = 2;
        sendDispatches(worker, "critical", 2);
        worker.clock.advanceBy(10 * MILLI);

        long refused = worker.sendDispatch("bulk", DispatchMode.START_ANY, 1000 * MILLI);

        assertThat(worker.replies.get(refused).getRefused().getFreeInNanos()).isEqualTo(30 * MILLI);
    }

    @Test
    void shortRequestsAndBatchesOnSeveralSlotsBothGetTheirReservedShares() {
        FakeWorker worker = new FakeWorker(4, 2, 2);
        loadModel(worker, "narrow", 0, 3, 7);
        loadModel(worker, "wide", 0, 1, 20).slotsPerBatch = 4;
        worker.starts.clear();

        for (int tick = 0; tick < 20_000; tick++) {
            worker.sendDispatch("narrow");
            worker.sendDispatch("wide");
            worker.clock.advanceBy(MILLI);
        }

        long wideCount = worker.starts.stream()
                .filter(start -> start.model().equals("wide"))
                .count();
        assertThat(wideCount * 20 * 4 / 20_000.0).isGreaterThan(0.95);
        assertThat((worker.starts.size() - wideCount) * 7 / 20_000.0).isGreaterThan(2.85);
    }

    @Test
    void everyResultOfABatchReportsItsWaitForACpu() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        FakeWorker.FakeProcess process = loadModel(worker, "model", 0, 0, 10);
        process.maxBatchSize = 2;
        process.cpuWaitNanos = 3 * MILLI;

        List<Long> ids = sendDispatches(worker, "model", 3);
        worker.clock.advanceBy(20 * MILLI);

        assertThat(ids).map(id -> getCompleted(worker, id).getCpuWaitNanos()).containsOnly(3 * MILLI);
    }
}
