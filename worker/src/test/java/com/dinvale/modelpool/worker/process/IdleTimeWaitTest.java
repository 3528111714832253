package com.dinvale.modelpool.worker.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.core.VirtualScheduler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleTimeWaitTest {
    private static final long SECOND = 1_000_000_000;

    private final VirtualScheduler scheduler = new VirtualScheduler();
    private int runCount;

    @ParameterizedTest
    @CsvSource({"4, 0, 5", "0, 0, 12.5", "2.5, 0, 12.5", "0, 0.5, 25", "4, 0.9, 50"})
    void countsIdleTimeBeyondAQuarterOfTheCpusOrATenthOfThemForTheFreeSlots(
            double idleCpus, double busyShare, double expectedSeconds) {
        IdleTimeWait wait = new IdleTimeWait(scheduler, 8, () -> (long) (idleCpus * scheduler.getNanos()));
        wait.setBusyClock(() -> (long) (busyShare * scheduler.getNanos()));
        wait.startWait(10 * SECOND, () -> runCount++);

        scheduler.advanceBy((long) ((expectedSeconds - 0.1) * SECOND));
        assertThat(runCount).isZero();
        scheduler.advanceBy(SECOND / 2);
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
