package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This machine's cores and memory. */
public final class Machine {
    public static final double DENSE_SIZE_SCALE = 1.0 / 256;

    /** A worker's models take memory, and its cache takes disk and page cache, up to a few times that. */
    private static final int FOOTPRINT_FACTOR = 3;

    private Machine() {}

    /** Returns the value after {@code key} and its colon in a file of /proc; empty if there is none. */
    static String readProcField(Path file, String key) {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith(key))
                    .findFirst()
                    .map(line -> line.substring(line.indexOf(':') + 1).strip())
                    .orElse("");
        } catch (IOException e) {
            return "";
        }
    }

    static long readProcBytes(Path file, String key) {
        return 1024 * Long.parseLong("0" + readProcField(file, key).replace(" kB", ""));
    }

    public static long readAvailableMemory() {
        long limit = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        return Math.min(limit, readProcBytes(Path.of("/proc/meminfo"), "MemAvailable:"));
    }

    public static int countCores() {
        return Runtime.getRuntime().availableProcessors();
    }

    public static String describeHardware() {
        return countCores() + " cores of " + readProcField(Path.of("/proc/cpuinfo"), "model name") + ", "
                + (readProcBytes(Path.of("/proc/meminfo"), "MemTotal:") >> 30) + " GiB, Java "
                + Runtime.version().feature();
    }

    /** Returns how many execution slots can have a core of their own beside the other roles. */
    public static int countBurnSlots(int gateways) {
        return countCores() - gateways - 4;
    }

    static boolean fitsRealSizes(Pool pool, Path directory) {
        double bytes = FOOTPRINT_FACTOR * pool.workers() * pool.workerMemoryMib() * (1 << 20);
        return bytes
                <= (double) Math.min(readAvailableMemory(), directory.toFile().getUsableSpace());
    }

    static List<Integer> listAllowedCpus() {
        List<Integer> cpus = new ArrayList<>();
        for (String range : readProcField(Path.of("/proc/self/status"), "Cpus_allowed_list:")
                .split(",", -1)) {
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(cpus::add);
        }
        return cpus;
    }

    /** Moves every thread of this process to the CPU list {@code cpus}, unless it is null. */
    static void pinProcess(@Nullable String cpus) {
        try {
            // taskset fails if a thread exits while it runs.
            for (int attempt = 0; cpus != null && attempt < 5; attempt++) {
                Process process = new ProcessBuilder(
                                "taskset",
                                "--all-tasks",
                                "--pid",
                                "--cpu-list",
                                cpus,
                                Long.toString(ProcessHandle.current().pid()))
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start();
                if (process.onExit().join().exitValue() == 0) {
                    return;
                }
            }
        } catch (IOException e) {
            throw new OperationFailedException("cannot run taskset: " + e.getMessage(), e);
        }
        if (cpus != null) {
            throw new OperationFailedException("taskset could not move the generator to CPUs " + cpus);
        }
    }
}
