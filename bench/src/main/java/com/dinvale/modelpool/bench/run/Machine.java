package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.scenario.Scenario.Pool;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** This machine's cores and memory, and how a run divides them. */
public final class Machine {
    public static final double DENSE_SIZE_SCALE = 1.0 / 256;
    private static final String GENERATOR = "generator";
    private static final int MIN_CORES_TO_PIN = 12;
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

    /** Returns CPU lists by node id, role or {@code generator}; empty if the machine is too small to divide. */
    static Map<String, String> divideCpus(Workload workload, boolean burn) {
        Deque<Integer> cpus = new ArrayDeque<>();
        for (String range : readProcField(Path.of("/proc/self/status"), "Cpus_allowed_list:")
                .split(",", -1)) {
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(cpus::add);
        }
        Pool pool = workload.getScenario().pool();
        int slotCount = pool.workers() * pool.workerSlots();
        boolean coresPerWorker = burn && slotCount <= countBurnSlots(pool.gateways());
        Map<String, String> sets = new HashMap<>();
        if (!coresPerWorker && (cpus.size() < MIN_CORES_TO_PIN || cpus.size() < 3 * pool.gateways())) {
            return sets;
        }
        boolean roomy = !coresPerWorker && cpus.size() >= 7 * pool.gateways();
        sets.put(GENERATOR, takeCpus(cpus, roomy ? 3 : 2));
        sets.put(NodeRole.CONTROLLER.getLabel(), takeCpus(cpus, 2));
        // One further core, which all gateways share, takes their compiler and collector threads.
        String sharedCpu = roomy ? "," + takeCpus(cpus, 1) : "";
        workload.listNodeIds(NodeRole.GATEWAY).forEach(id -> sets.put(id, takeCpus(cpus, 1) + sharedCpu));
        if (coresPerWorker) {
            workload.listNodeIds(NodeRole.WORKER).forEach(id -> sets.put(id, takeCpus(cpus, pool.workerSlots())));
        }
        String rest = cpus.isEmpty()
                ? Objects.requireNonNull(sets.get(NodeRole.CONTROLLER.getLabel()))
                : takeCpus(cpus, cpus.size());
        sets.put(NodeRole.WORKER.getLabel(), rest);
        sets.put(NodeRole.STORE.getLabel(), rest);
        return sets;
    }

    private static String takeCpus(Deque<Integer> cpus, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> cpus.remove().toString())
                .collect(Collectors.joining(","));
    }

    /** Moves every thread of this process to the generator's CPUs, if {@code sets} has any. */
    static void pinGenerator(Map<String, String> sets) {
        String cpus = sets.get(GENERATOR);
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
