package com.dinvale.modelpool.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.dinvale.modelpool.runtime.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelCpuMeterTest {
    private static final long MILLISECOND = 1_000_000;

    @TempDir
    private Path root;

    private long nowNanos;

    private void writeFile(String name, String text) throws IOException {
        Files.createDirectories(root.resolve(name).getParent());
        Files.writeString(root.resolve(name), text);
    }

    /** The worker has CPU 1, which has had {@code ticks} in all. CPU 0 has always been idle. */
    private void writeCounters(int ticks, int idleTicks, int stolenTicks, int throttledCount, int loopMillis)
            throws IOException {
        writeFile(
                "proc/stat",
                "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 %d 0 0 0 0 0 0\ncpu1 %d 0 0 %d 0 0 0 %d 0 0\nintr 1\n"
                        .formatted(ticks, ticks - idleTicks - stolenTicks, idleTicks, stolenTicks));
        writeFile("sys/fs/cgroup/pod/cpu.stat", "nr_periods 7\nnr_throttled " + throttledCount + "\n");
        writeFile("proc/thread-self/schedstat", "0 " + loopMillis * MILLISECOND + " 3\n");
    }

    @ParameterizedTest
    @CsvSource({"30, 0, 0, 100, 0.3", "30, 40, 0, 100, 0.3", "30, 0, 1, 100, 0", "30, 0, 0, 980, 0.02"})
    void idleShareExcludesThrottlingAndABusyLoop(
            int idleTicks, int stolenTicks, int throttledCount, int loopMillis, double expectedShare)
            throws IOException {
        writeFile("proc/self/cgroup", "4:memory:/other\n0::/pod/container\n");
        writeCounters(0, 0, 0, 0, 0);
        KernelCpuMeter meter = new KernelCpuMeter(root, () -> BitSet.valueOf(new long[] {2}), () -> nowNanos);
        assertThat(meter.measureIdleShare()).isZero();

        nowNanos += 1000 * MILLISECOND;
        writeCounters(100, idleTicks, stolenTicks, throttledCount, loopMillis);

        assertThat(meter.measureIdleShare()).isCloseTo(expectedShare, within(1e-6));
    }

    @Test
    void missingCountersShowNoIdleTime() {
        KernelCpuMeter meter = new KernelCpuMeter(root, BitSet::new, () -> nowNanos);

        assertThat(meter.measureIdleShare()).isZero();
        assertThat(meter.readLoopBusyNanos()).isZero();
    }

    @Test
    void countersOfThisKernelAreRead() {
        KernelCpuMeter meter = new KernelCpuMeter(Path.of("/"), Linux::getAffinity, System::nanoTime);
        meter.measureIdleShare();

        assertThat(meter.measureIdleShare()).isLessThanOrEqualTo(1);
        assertThat(meter.readLoopBusyNanos()).isPositive();
    }
}
