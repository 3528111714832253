package com.dinvale.modelpool.core.residency;

import static com.dinvale.modelpool.core.residency.FakeWorker.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.Cancel;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.api.proto.Progress;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreemptionTest {
    private static final long TIMEOUT_NANOS = 1_000_000 * MILLI;

    private static void loadModel(FakeWorker worker, String name, double share, long serviceMillis) {
        worker.loadModel(name, 0, share);
        worker.processes.getLast().serviceNanos = serviceMillis * MILLI;
        sendDispatch(worker, name);
        worker.clock.advanceBy((serviceMillis + 2000) * MILLI);
    }

    private static long sendDispatch(FakeWorker worker, String name) {
        return worker.sendDispatch(name, DispatchMode.QUEUE, TIMEOUT_NANOS);
    }

    private static Completed getCompleted(FakeWorker worker, long attemptId) {
        assertThat(worker.getOutcome(attemptId)).isEqualTo("OK");
        return worker.replies.get(attemptId).getCompleted();
    }

    private static Progress probeAttempt(FakeWorker worker, String name, long attemptId) {
        worker.session.onMessage(
                GatewayMessage.newBuilder()
                        .setProbe(Probe.newBuilder()
                                .setModel(name)
                                .setDigest(FakeWorker.DIGEST)
                                .setAttemptId(attemptId))
                        .build(),
                null);
        worker.clock.advanceBy(MILLI);
        return worker.messages.getLast().getProbeReply().getProgress();
    }

    @ParameterizedTest
    @CsvSource({
        "bulk, 0, standard, 0",
        "bulk, 0.5, standard, 0.25",
        "standard, 0, critical, 0",
        "standard, 0, bulk, 0.25",
        "critical, 0, standard, 0.25",
        "standard, 0, second, 0"
    })
    void outrankingRequestStartsAtOnceAndTheOtherLosesNoWork(
            String longModel, double longShare, String shortModel, double shortShare) {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        loadModel(worker, longModel, longShare, 5000);
        loadModel(worker, shortModel, shortShare, 20);
        long preempted = sendDispatch(worker, longModel);
        worker.clock.advanceBy(300 * MILLI);

        long preempting = worker.sendDispatch(shortModel, DispatchMode.START_ANY, TIMEOUT_NANOS);

        assertThat(worker.messages.getLast().getStarted().getAttemptId()).isEqualTo(preempting);
        assertThat(probeAttempt(worker, longModel, preempted))
                .extracting(Progress::getRunNanos, Progress::getCpuNanos, Progress::getWaiting)
                .containsExactly(300 * MILLI, 300 * MILLI, true);
        worker.clock.advanceBy(4719 * MILLI);
        assertThat(getCompleted(worker, preempting))
                .extracting(Completed::getQueueNanos, Completed::getBacklog, Completed::getFreeInNanos)
                .containsExactly(0L, 0, 0L);
        assertThat(getCompleted(worker, preempted))
                .extracting(Completed::getServiceNanos, Completed::getQueueNanos, Completed::getPreemptedNanos)
                .containsExactly(5000 * MILLI, 20 * MILLI, 20 * MILLI);
    }

    @ParameterizedTest
    @CsvSource({"critical, standard", "standard, bulk", "standard, second"})
    void shortRequestIsNotPreemptedByAReserveOfEqualOrLowerPriority(String running, String reserved) {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        loadModel(worker, running, 0, 30);
        loadModel(worker, reserved, 0.5, 100);
        long first = sendDispatch(worker, running);
        worker.clock.advanceBy(10 * MILLI);
        long second = sendDispatch(worker, reserved);
        worker.clock.advanceBy(200 * MILLI);

        assertThat(getCompleted(worker, first).getQueueNanos()).isZero();
        assertThat(getCompleted(worker, second).getQueueNanos()).isEqualTo(20 * MILLI);
    }

    @Test
    void modelThatUsesIdleSlotsBeyondItsShareIsPreemptedByOneWithoutAReserve() {
        FakeWorker worker = new FakeWorker(2, 3, 3);
        loadModel(worker, "bulk", 1.75, 100);
        loadModel(worker, "standard", 0, 20);
        worker.clock.scheduleRepeating(10 * MILLI, () -> sendDispatch(worker, "bulk"));
        worker.clock.advanceBy(10_000 * MILLI);

        for (int count = 0; count < 20; count++) {
            long attemptId = sendDispatch(worker, "standard");
            worker.clock.advanceBy(113 * MILLI);
            assertThat(getCompleted(worker, attemptId).getQueueNanos()).isZero();
        }
    }

    @Test
    void ownerOfANewExclusiveSlotPreemptsAtOnceAndTheOtherResumesOnASharedOne() {
        FakeWorker worker = new FakeWorker(2, 3, 3);
        loadModel(worker, "bulk", 0, 5000);
        List<Long> bulk = List.of(sendDispatch(worker, "bulk"), sendDispatch(worker, "bulk"));
        worker.loadModel("critical", 1, 0);

        long critical = worker.sendDispatch("critical", DispatchMode.START_EXCLUSIVE, TIMEOUT_NANOS);
        worker.clock.advanceBy(10_000 * MILLI);

        assertThat(getCompleted(worker, critical).getQueueNanos()).isZero();
        assertThat(bulk.stream()
                        .map(attemptId -> getCompleted(worker, attemptId).getPreemptedNanos()))
                .containsExactlyInAnyOrder(0L, 4900 * MILLI);
    }

    @Test
    void suspendedAttemptIsRefusedWhenNoSharedSlotIsLeft() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        loadModel(worker, "bulk", 0, 5000);
        long bulk = sendDispatch(worker, "bulk");
        worker.approveModel("critical");
        worker.applyAssignment(List.of(), FakeWorker.createDesired("critical", ReplicaClass.PINNED, 1, 0));
        worker.clock.advanceBy(FakeWorker.LOAD_NANOS);

        sendDispatch(worker, "critical");

        assertThat(worker.getOutcome(bulk)).isEqualTo("BUSY");
    }

    @Test
    void cancellationAndDeadlineStopARunningAttemptAndFreeItsSlot() {
        FakeWorker worker = new FakeWorker(1, 3, 3);
        loadModel(worker, "standard", 0, 5000);
        long cancelled = sendDispatch(worker, "standard");
        long expiring = worker.sendDispatch("standard", DispatchMode.QUEUE, 300 * MILLI);
        long last = sendDispatch(worker, "standard");
        worker.clock.advanceBy(100 * MILLI);
        worker.sendCancel(cancelled);
        worker.clock.advanceBy(5200 * MILLI);

        assertThat(worker.getOutcome(cancelled)).isEqualTo("CANCELLED");
        assertThat(worker.getOutcome(expiring)).isEqualTo("EXPIRED");
        assertThat(getCompleted(worker, last).getQueueNanos()).isEqualTo(300 * MILLI);
        assertThat(worker.unreleasedPayloads).isEmpty();
    }

    /** Every model floods the worker with requests of 1 ms to 5 s, and the shares add up to as much as all slots. */
    @Property(tries = 60, seed = "1", shrinking = ShrinkingMode.OFF)
    void everyModelGetsItsShareInEveryIntervalAndNoSlotIdles(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int slotCount = random.nextInt(1, 4);
        FakeWorker worker = new FakeWorker(slotCount, 5, 5);
        List<Double> shares = new ArrayList<>();
        double unreserved = slotCount;
        for (int index = 0; index < 4; index++) {
            double share = index == 3 && random.nextBoolean() ? unreserved : unreserved * random.nextInt(4) / 4;
            unreserved -= share;
            shares.add(share);
            long[] serviceMillis = {1, 20, 45, 100, 5000};
            loadModel(worker, "csb".charAt(random.nextInt(3)) + "-" + index, share, serviceMillis[random.nextInt(5)]);
        }
        long[] slotMillis = new long[shares.size()];
        for (int millis = 1; millis <= 12_000; millis++) {
            for (FakeWorker.FakeProcess process : worker.processes) {
                for (int count = 0;
                        count < slotCount && (millis < 4 || process.serviceNanos < 20 * MILLI || millis % 10 == 0);
                        count++) {
                    sendDispatch(worker, process.model);
                }
            }
            assertThat(worker.core.getSlots().countBusySlots()).isEqualTo(slotCount);
            for (int index = 0; index < shares.size(); index++) {
                slotMillis[index] += worker.processes.get(index).executions.stream()
                        .filter(execution -> execution.isRunning())
                        .count();
                if (millis % 3000 == 0) {
                    // A model may lag by four quanta, and by two quanta of slot time for each slot.
                    assertThat((double) slotMillis[index])
                            .as("model %d of %s until %d ms", index, shares, millis)
                            .isGreaterThanOrEqualTo(shares.get(index) * (3000 - 200) - 100 * slotCount);
                    slotMillis[index] = 0;
                }
            }
            worker.clock.advanceBy(MILLI);
        }
    }

    @ParameterizedTest
    @CsvSource({"7, 7, true", "7, 8, false", "0, 0, false"})
    void probeAndCancelFindAnAttemptOnAnotherLinkOfTheirChannel(
            long dispatchChannelId, long channelId, boolean expected) {
        FakeWorker worker = new FakeWorker(1, 1, 1);
        loadModel(worker, "standard", 0, 100);
        worker.channelId = dispatchChannelId;
        long attemptId = sendDispatch(worker, "standard");
        List<WorkerMessage> messages = new ArrayList<>();
        var mainSession = worker.core.getEndpoint().openSession((message, _) -> messages.add(message));
        GatewayMessage.Builder message = GatewayMessage.newBuilder().setChannelId(channelId);

        mainSession.onMessage(
                message.setProbe(Probe.newBuilder().setAttemptId(attemptId)).build(), null);
        mainSession.onMessage(
                message.setCancel(Cancel.newBuilder().setAttemptId(attemptId)).build(), null);

        assertThat(messages.getLast().getProbeReply().hasProgress()).isEqualTo(expected);
        assertThat(worker.getOutcome(attemptId)).isEqualTo(expected ? "CANCELLED" : "PENDING");
    }

    @Test
    void newAttemptNeverPassesSuspendedOnesWhenTheClockAdvancesBetweenReads() {
        for (int leadNanos = 0; leadNanos < 40; leadNanos++) {
            FakeWorker worker = new FakeWorker(3, 2, 2);
            loadModel(worker, "long", 0, 1000);
            loadModel(worker, "short", 0, 10);
            worker.processes.getLast().serviceNanos = 40 * MILLI;
            // Leaves the long model a lead in slot time that the short one makes up within a quantum.
            for (int count = 0; count < 3; count++) {
                sendDispatch(worker, "short");
            }
            worker.clock.advanceBy(40 * MILLI);
            worker.processes.getLast().serviceNanos = 200 * MILLI;
            for (int count = 0; count < 6; count++) {
                sendDispatch(worker, count < 3 ? "long" : "short");
            }
            assertThat(worker.core.getSlots().getPreemptionCount()).isEqualTo(3);
            worker.clock.advanceBy(50 * MILLI - leadNanos);

            worker.readNanos = 1;
            long attemptId = sendDispatch(worker, "long");
            worker.readNanos = 0;
            worker.clock.advanceBy(10_000 * MILLI);

            assertThat(worker.getOutcome(attemptId)).isEqualTo("OK");
            assertThat(worker.core.getSlots().countBusySlots()).isZero();
        }
    }

    @Test
    void exceptionOfAnExecutorFailsItsReplicaAndFreesTheSlot() {
        FakeWorker worker = new FakeWorker(1, 2, 2);
        loadModel(worker, "bulk", 0, 100);
        loadModel(worker, "standard", 0, 100);
        worker.processes.getLast().failsToExecute = true;

        long preemptedId = sendDispatch(worker, "bulk");
        long failedId = sendDispatch(worker, "standard");
        worker.clock.advanceBy(200 * MILLI);

        assertThat(worker.getOutcome(failedId)).isEqualTo("MODEL_FAILED");
        assertThat(worker.getOutcome(preemptedId)).isEqualTo("OK");
        assertThat(worker.listReplicas()).containsExactly("bulk READY");
        assertThat(worker.core.getSlots().countBusySlots()).isZero();
    }
}
