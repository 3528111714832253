package com.dinvale.modelpool.worker;

import com.dinvale.modelpool.core.slots.CpuMeter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the kernel's counters whether the worker has CPU time to spare: its CPUs are idle for a part of the time,
 * its cgroup is not throttled, and its event loop is idle too. Confined to that loop.
 */
final class KernelCpuMeter implements CpuMeter {
    private static final String THROTTLED_PREFIX = "nr_throttled ";

    private final CounterFile statFile;
    private final CounterFile schedstatFile;
    private final Supplier<BitSet> affinity;
    private final LongSupplier clock;

    /** The statistics of the worker's cgroup and of its ancestors. */
    private final List<CounterFile> cgroupFiles;

    private @Nullable Counters previous;

    private record Counters(
            long nanos, BitSet cpus, long totalTicks, long idleTicks, long throttledCount, long loopBusyNanos) {}

    /** {@code root} has the directories {@code proc} and {@code sys}. */
    KernelCpuMeter(Path root, Supplier<BitSet> affinity, LongSupplier clock) {
        statFile = new CounterFile(root.resolve("proc/stat"));
        schedstatFile = new CounterFile(root.resolve("proc/thread-self/schedstat"));
        this.affinity = affinity;
        this.clock = clock;
        cgroupFiles = listCgroupFiles(root);
    }

    /** A line of the process's list is {@code ID:CONTROLLERS:PATH}, without controllers in version 2. */
    private static List<CounterFile> listCgroupFiles(Path root) {
        Path mounts = root.resolve("sys/fs/cgroup");
        try {
            return Files.readAllLines(root.resolve("proc/self/cgroup")).stream()
                    .map(line -> line.split(":/?", 3))
                    .filter(fields ->
                            fields[1].isEmpty() || List.of(fields[1].split(",")).contains("cpu"))
                    .flatMap(fields -> Stream.iterate(
                            mounts.resolve(fields[1]).resolve(fields[2]),
                            directory -> directory.startsWith(mounts),
                            Path::getParent))
                    .map(directory -> directory.resolve("cpu.stat"))
                    .filter(Files::isReadable)
                    .map(CounterFile::new)
                    .toList();
        } catch (IOException e) {
            return List.of();
        }
    }

    @Override
    public int countCpus() {
        return Runtime.getRuntime().availableProcessors();
    }

    /** Returns 0 if a counter cannot be read. */
    @Override
    public double measureIdleShare() {
        Counters before = previous;
        Counters after;
        try {
            after = readCounters();
        } catch (IOException e) {
            return 0;
        }
        previous = after;
        if (before == null || !before.cpus.equals(after.cpus) || before.throttledCount != after.throttledCount) {
            return 0;
        }
        return Math.min(
                (double) (after.idleTicks - before.idleTicks)
                        / (double) Math.max(1, after.totalTicks - before.totalTicks),
                1
                        - (double) (after.loopBusyNanos - before.loopBusyNanos)
                                / (double) Math.max(1, after.nanos - before.nanos));
    }

    private Counters readCounters() throws IOException {
        BitSet cpus = affinity.get();
        long totalTicks = 0;
        long idleTicks = 0;
        statFile.readContents();
        // After the total, each CPU has a line: cpuN user nice system idle iowait irq softirq steal.
        while (statFile.skipLine() && statFile.skipPrefix("cpu")) {
            if (cpus.get((int) statFile.parseNumber())) {
                for (int index = 1; index <= 8; index++) {
                    long ticks = statFile.parseNumber();
                    totalTicks += ticks;
                    idleTicks += index == 4 || index == 5 ? ticks : 0;
                }
            }
        }
        long throttledCount = 0;
        for (CounterFile file : cgroupFiles) {
            file.readContents();
            do {
                throttledCount += file.skipPrefix(THROTTLED_PREFIX) ? file.parseNumber() : 0;
            } while (file.skipLine());
        }
        return new Counters(clock.getAsLong(), cpus, totalTicks, idleTicks, throttledCount, readLoopBusyNanos());
    }

    /** Returns 0 on a kernel without scheduler statistics. */
    @Override
    public long readLoopBusyNanos() {
        try {
            schedstatFile.readContents();
            // The thread's time on a CPU, and its time in a run queue.
            return schedstatFile.parseNumber() + schedstatFile.parseNumber();
        } catch (IOException e) {
            return 0;
        }
    }
}
