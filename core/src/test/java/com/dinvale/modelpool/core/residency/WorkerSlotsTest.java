package com.dinvale.modelpool.core.residency;

import static com.dinvale.modelpool.core.residency.FakeWorker.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.api.proto.WorkerMessage.BodyCase;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerSlotsTest {
    private static final long TIMEOUT_NANOS = 1000 * MILLI;

    /** Keeps every model's queue filled for 10 s. */
    private static void saturateWorker(FakeWorker worker, String... models) {
        worker.clock.scheduleRepeating(2 * MILLI, () -> List.of(models).forEach(worker::sendDispatch));
        worker.clock.advanceBy(10_000 * MILLI);
    }

    private static long countStarts(FakeWorker worker, String model) {
        return worker.starts.stream()
                .filter(start -> start.model().equals(model))
                .count();
    }

    @Test
    void idleExclusiveSlotIsNeverLent() {
        FakeWorker worker = new FakeWorker(2, 3, 3);
        worker.loadModel("critical", 1, 0);
        worker.loadModel("standard", 0, 0);
        saturateWorker(worker, "standard");

        assertThat(worker.starts).hasSize(1000).allMatch(start -> start.slotIndex() == 1);
        worker.sendDispatch("critical", DispatchMode.START_EXCLUSIVE, TIMEOUT_NANOS);
        assertThat(worker.messages.getLast().hasStarted()).isTrue();
    }

    @Test
    void startModesStartAtOnceOrSayWhenASlotIsFree() {
        FakeWorker worker = new FakeWorker(2, 3, 3);
        worker.loadModel("critical", 1, 0);
        worker.sendDispatch("critical", DispatchMode.START_ANY, TIMEOUT_NANOS);
        worker.clock.advanceBy(4 * MILLI);

        long exclusiveOnly = worker.sendDispatch("critical", DispatchMode.START_EXCLUSIVE, TIMEOUT_NANOS);
        worker.sendDispatch("critical", DispatchMode.START_ANY, TIMEOUT_NANOS);
        long third = worker.sendDispatch("critical", DispatchMode.START_ANY, TIMEOUT_NANOS);

        assertThat(worker.starts).extracting(FakeWorker.Start::slotIndex).containsExactly(0, 1);
        assertThat(worker.messages).filteredOn(WorkerMessage::hasStarted).hasSize(2);
        assertThat(List.of(exclusiveOnly, third)).allSatisfy(attemptId -> {
            assertThat(worker.getOutcome(attemptId)).isEqualTo("BUSY");
            assertThat(worker.replies.get(attemptId).getRefused().getFreeInNanos())
                    .isEqualTo(6 * MILLI);
        });
    }

    @Test
    void onlyATimelyResultReplacesTheStartNotice() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("critical", 1, 0);
        worker.startNoticeDelayNanos = (int) (15 * MILLI);
        FakeWorker.FakeProcess process = worker.processes.getFirst();
        LongFunction<List<BodyCase>> listReplies = attemptId -> {
            worker.messages.clear();
            worker.clock.advanceBy(30 * MILLI);
            assertThat(worker.getOutcome(attemptId)).isNotEqualTo("PENDING");
            return worker.messages.stream().map(WorkerMessage::getBodyCase).toList();
        };

        assertThat(listReplies.apply(worker.sendDispatch("critical", DispatchMode.START_ANY, TIMEOUT_NANOS)))
                .containsExactly(BodyCase.COMPLETED);
        assertThat(listReplies.apply(worker.sendDispatch("critical", DispatchMode.START_ANY, 5 * MILLI)))
                .containsExactly(BodyCase.STARTED, BodyCase.REFUSED);
        process.invalidInputs.add(worker.lastAttemptId + 1);
        assertThat(listReplies.apply(worker.sendDispatch("critical", DispatchMode.START_ANY, TIMEOUT_NANOS)))
                .containsExactly(BodyCase.STARTED, BodyCase.COMPLETED);
        process.serviceNanos = 20 * MILLI;
        assertThat(listReplies.apply(worker.sendDispatch("critical", DispatchMode.START_ANY, TIMEOUT_NANOS)))
                .containsExactly(BodyCase.STARTED, BodyCase.COMPLETED);
        assertThat(worker.messages.getFirst().getStarted().getDelayNanos()).isEqualTo(15 * MILLI);
    }

    @Test
    void reserveComesBeforeCriticalOverflowAndThatBeforeStandard() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("bulk", 0, 0.25);
        worker.loadModel("critical", 0, 0);
        worker.loadModel("standard", 0, 0);
        saturateWorker(worker, "bulk", "critical", "standard");

        assertThat(countStarts(worker, "bulk")).isBetween(250L, 260L);
        assertThat(countStarts(worker, "standard")).isZero();
        // One attempt may be suspended at the end.
        assertThat(worker.starts).hasSizeBetween(1000, 1001);
    }

    @Test
    void equalModelsGetEqualSlotTimeBeforeBulk() {
        FakeWorker worker = new FakeWorker(2, 3, 3);
        worker.loadModel("slow", 0, 0);
        worker.processes.getLast().serviceNanos = 40 * MILLI;
        worker.loadModel("fast", 0, 0);
        worker.loadModel("bulk", 0, 0);
        saturateWorker(worker, "slow", "fast", "bulk");

        assertThat(countStarts(worker, "slow")).isBetween(245L, 255L);
        assertThat(countStarts(worker, "fast")).isBetween(980L, 1020L);
        assertThat(countStarts(worker, "bulk")).isZero();
        assertThat(worker.core.listReplicas().getFirst().getServiceNanos()).isEqualTo(40 * MILLI);
    }

    @Test
    void queueIsBoundedInTime() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("standard", 0, 0);
        long[] attemptIds = LongStream.generate(() -> worker.sendDispatch("standard"))
                .limit(100)
                .toArray();

        assertThat(worker.core.getSlots().getQueueLength()).isEqualTo(25);
        assertThat(worker.getOutcome(attemptIds[26])).isEqualTo("BUSY");
    }

    @ParameterizedTest
    @CsvSource({"1, 32", "4194304, 4"})
    void queueOfShortRequestsIsBoundedInLengthAndBytes(int payloadBytes, int expectedLength) {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("standard", 0, 0);
        worker.processes.getLast().serviceNanos = MILLI;
        worker.sendDispatch("standard");
        worker.clock.advanceBy(2 * MILLI);
        worker.payloadBytes = payloadBytes;
        LongStream.range(0, 100).forEach(_ -> worker.sendDispatch("standard"));

        assertThat(worker.core.getSlots().getQueueLength()).isEqualTo(expectedLength);
    }

    @Test
    void onePauseDoesNotMakeAModelLookSlow() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("standard", 0, 0);
        for (int count = 0; count < 9; count++) {
            worker.processes.getLast().serviceNanos = (count < 8 ? 10 : 5000) * MILLI;
            worker.sendDispatch("standard");
            worker.clock.advanceBy(6000 * MILLI);
        }

        assertThat(worker.core.listReplicas().getFirst().getServiceNanos()).isLessThan(15 * MILLI);
    }

    @Test
    void modelThatHadTheWorkerToItselfIsNotStarvedByASecond() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("standard", 0, 0);
        worker.loadModel("second", 0, 0);
        saturateWorker(worker, "standard");
        worker.starts.clear();
        saturateWorker(worker, "second");

        assertThat(countStarts(worker, "standard")).isBetween(480L, 500L);
    }

    @Test
    void equalModelsPreemptEachOtherAtMostOncePerQuantum() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        for (String model : List.of("standard", "second")) {
            worker.loadModel(model, 0, 0);
            worker.processes.getLast().serviceNanos = 500 * MILLI;
        }
        saturateWorker(worker, "standard", "second");

        assertThat(worker.core.getSlots().getPreemptionCount()).isBetween(1L, 200L);
    }

    @Test
    void expiredAndCancelledAttemptsAreRefusedWhileTheSlotIsBlocked() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("standard", 0, 0);
        worker.processes.getLast().serviceNanos = 10_000 * MILLI;
        worker.processes.getLast().ignoresCancellation = true;
        long running = worker.sendDispatch("standard");
        long late = worker.sendDispatch("standard", DispatchMode.QUEUE, 0);
        long expiring = worker.sendDispatch("standard", DispatchMode.QUEUE, 100 * MILLI);
        long cancelled = worker.sendDispatch("standard");
        worker.sendCancel(cancelled);
        worker.sendCancel(running);
        worker.clock.advanceBy(150 * MILLI);

        assertThat(LongStream.of(running, late, expiring, cancelled).mapToObj(worker::getOutcome))
                .containsExactly("CANCELLED", "EXPIRED", "EXPIRED", "CANCELLED");
        worker.clock.advanceBy(20_000 * MILLI);
        assertThat(worker.starts).hasSize(1);
        assertThat(worker.unreleasedPayloads).isEmpty();
    }

    @Test
    void queuedAttemptsOfAClosedLinkNeverStart() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        worker.loadModel("standard", 0, 0);
        worker.sendDispatch("standard");
        worker.sendDispatch("standard");
        worker.session.close();
        worker.clock.advanceBy(TIMEOUT_NANOS);

        assertThat(worker.starts).hasSize(1);
        assertThat(worker.unreleasedPayloads).isEmpty();
    }

    @Test
    void attemptsDoNotStartWhileTheirLinkIsBackedUp() {
        FakeWorker sender = new FakeWorker(1, 1, 1);
        sender.loadModel("bulk", 0, 0);
        long runningId = sender.sendDispatch("bulk");
        long queuedId = sender.sendDispatch("bulk");

        sender.backedUp = true;
        long newId = sender.sendDispatch("bulk");
        sender.clock.advanceBy(100 * FakeWorker.MILLI);

        assertThat(Stream.of(runningId, queuedId, newId).map(sender::getOutcome))
                .containsExactly("OK", "BUSY", "BUSY");
        assertThat(sender.unreleasedPayloads).isEmpty();
    }
}
