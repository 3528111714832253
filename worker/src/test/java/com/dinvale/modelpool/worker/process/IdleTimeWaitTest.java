package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.VirtualScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleTimeWaitTest {
    private static final long SECOND = 1_000_000_000;

    private final VirtualScheduler scheduler = new VirtualScheduler();
    private long idleNanos;
    private int runCount;

    private void advanceSeconds(int seconds, double idleCpus) {
        for (int step = 0; step < 100 * seconds; step++) {
            idleNanos += (long) (idleCpus * SECOND / 100);
            scheduler.advanceBy(SECOND / 100);
        }
    }

    @Test
    void countsOnlyTheIdleTimeBeyondAQuarterOfTheCpus() {
        IdleTimeWait wait = new IdleTimeWait(scheduler, 8, () -> idleNanos);
        wait.setBusyClock(scheduler::getNanos);
        wait.startWait(10 * SECOND, () -> runCount++);

        advanceSeconds(60, 1.9);
        advanceSeconds(4, 4);
        assertThat(runCount).isZero();
        advanceSeconds(2, 4);
        assertThat(runCount).isEqualTo(1);
    }

    @Test
    void endsOnSaturatedCpusWhileSlotsAreFree() {
        IdleTimeWait wait = new IdleTimeWait(scheduler, 8, () -> idleNanos);
        wait.setBusyClock(() -> scheduler.getNanos() / 2);
        wait.startWait(10 * SECOND, () -> runCount++);

        advanceSeconds(30, 0);
        assertThat(runCount).isZero();
        advanceSeconds(3, 0);
        assertThat(runCount).isEqualTo(1);
    }

    @Test
    void readsTheIdleTimeOfTheGivenCpus(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("stat"), """
                cpu  9 9 9 700 9 0 0 0 0 0
                cpu0 1 2 3 100 5 0 0 0 0 0
                cpu1 1 2 3 200 5 0 0 0 0 0
                cpu2 1 2 3 400 5 0 0 0 0 0
                intr 1 2 3
                """);

        assertThat(IdleTimeWait.readIdleNanos(file, BitSet.valueOf(new long[] {0b101})))
                .isEqualTo(5 * SECOND);
    }
}
