package com.dinvale.modelpool.worker;

import static com.dinvale.modelpool.worker.WorkerFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.proto.ReplicaFailure;
import com.dinvale.modelpool.runtime.Linux;
import com.dinvale.modelpool.runtime.ProcessTree;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The watchdog's timeouts, with ticks of a chosen length. */
class WatchdogTest extends ProgramFixture {
    private static final long TICK_NANOS = 500_000_000;

    @ParameterizedTest
    @CsvSource({"290, 0", "601, 1"})
    void detachedRequestKillsItsReplicaAfterFiveToTenMinutes(int elapsedSeconds, int expectedFailureCount)
            throws IOException {
        loadProgram("");
        sendCommand("sleep 1004");
        waitForDescendants("1004");
        worker.sendCancel(worker.getLastMessageId());
        waitUntil("the request to be detached", () -> worker.countBusySlots() == 0);

        worker.runOnLoop(processes ->
                processes.checkProcesses(Duration.ofSeconds(elapsedSeconds).toNanos()));

        assertHangs(expectedFailureCount);
    }

    @ParameterizedTest
    @CsvSource({"5, 2, 0", "1, 3, 1"})
    void shortStopsDoNotAddUp(int stopCount, int ticksPerStop, int expectedFailureCount) throws IOException {
        worker.loadModel(worker.createModel("model", "{\"compute_ms\": 1}"));
        long pid = worker.listProcesses().getFirst().pid();

        worker.runOnLoop(processes -> {
            for (int stopIndex = 0; stopIndex < stopCount; stopIndex++) {
                setStopped(pid, true);
                for (int tickIndex = 0; tickIndex < ticksPerStop; tickIndex++) {
                    processes.checkProcesses(TICK_NANOS);
                }
                setStopped(pid, false);
                processes.checkProcesses(TICK_NANOS);
            }
        });

        assertHangs(expectedFailureCount);
    }

    private static void setStopped(long pid, boolean stopped) {
        Linux.sendSignal(pid, stopped ? Linux.SIGSTOP : Linux.SIGCONT);
        waitUntil("the signal to arrive", () -> ProcessTree.isStopped(ProcessTree.readFile(pid, "status")) == stopped);
    }

    private void assertHangs(int expectedCount) {
        assertThat(worker.isReady("model")).isEqualTo(expectedCount == 0);
        waitUntil("the report", () -> worker.failures.size() == expectedCount);
        assertThat(worker.failures).allMatch(failure -> failure.getKind() == ReplicaFailure.Kind.HUNG);
    }
}
