package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.HistoryEvent.CpuSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.ResourcesSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.RoleResources;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.Posix;
import com.dinvale.modelpool.launcher.ProcessGroups;
import com.dinvale.modelpool.launcher.ProcessStat;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Samples the CPU time, memory, threads and file descriptors of this host's nodes. Reading a process's PSS walks its page
 * tables, so during the load only a subset of the workers is measured.
 */
public final class ResourceSampler {
    private static final int RESOURCE_INTERVAL_SECONDS = 10;
    private static final int MAX_SAMPLED_WORKERS = 16;
    private static final long MILLIS_PER_TICK = 10;

    private final RunContext context;
    private final boolean generatesLoad;
    private final Supplier<List<ClusterNode>> nodes;
    private final Map<String, Long> counters = new HashMap<>();

    public ResourceSampler(RunContext context, Supplier<List<ClusterNode>> nodes, boolean generatesLoad) {
        this.generatesLoad = generatesLoad;
        this.context = context;
        this.nodes = nodes;
    }

    /** Samples on each second of the scenario. */
    public void runCpuSampling() throws InterruptedException {
        RunClock clock = context.getClock();
        for (int second = 0; ; second++) {
            clock.sleepUntil(clock.convertScenarioTime(second));
            Map<String, Long> millis = new HashMap<>();
            if (generatesLoad) {
                millis.put("generator", readCpuMillis(ProcessHandle.current().pid()));
            }
            nodes.get()
                    .forEach(node -> millis.merge(
                            node.hasRole(NodeRole.WORKER) ? node.role() : node.id(),
                            readCpuMillis(node.pid()),
                            Long::sum));
            ProcessGroups groups = new ProcessGroups();
            for (ClusterNode node : nodes.get()) {
                if (node.hasRole(NodeRole.WORKER)) {
                    // A child that has exited stays in its worker's total, however short its life was.
                    long ticks = groups.sumCpuTicks(node.pid()) - groups.getOwnCpuTicks(node.pid());
                    String counter = "children of " + node.pid();
                    millis.merge(
                            "model",
                            MILLIS_PER_TICK
                                    * takeIncrease(counter, Math.max(ticks, counters.getOrDefault(counter, 0L))),
                            Long::sum);
                }
            }
            context.getHistory()
                    .addEvent(new CpuSampled(clock.convertScenarioTime(second), millis, measureContention()));
        }
    }

    private Map<String, Long> measureContention() {
        Map<String, Long> millis = new HashMap<>();
        // The first line of /proc/stat: user, nice, system, idle, iowait, irq, softirq and steal time.
        long[] ticks = readNumbers("/proc/stat");
        millis.put(
                "machine",
                MILLIS_PER_TICK
                        * takeIncrease("machine", Arrays.stream(ticks).limit(7).sum() - ticks[3] - ticks[4]));
        millis.put("stolen", MILLIS_PER_TICK * takeIncrease("stolen", ticks[7]));
        if (generatesLoad) {
            millis.put(
                    "generator", readLongestWaitMillis(ProcessHandle.current().pid(), "load-"));
        }
        nodes.get().stream()
                .filter(node -> node.hasRole(NodeRole.GATEWAY))
                .forEach(node -> millis.put(node.id(), readLongestWaitMillis(node.pid(), "")));
        measureBusyCpus(millis);
        return millis;
    }

    /** Adds, for each role, the mean time for which the CPUs that it may use were busy with any process. */
    private void measureBusyCpus(Map<String, Long> millis) {
        Map<Integer, Long> busyTicks = new HashMap<>();
        try {
            for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
                if (line.matches("cpu\\d.*")) {
                    String name = line.substring(0, line.indexOf(' '));
                    long[] ticks = parseNumbers(line);
                    busyTicks.put(
                            Integer.valueOf(name.substring("cpu".length())),
                            takeIncrease(name, Arrays.stream(ticks).limit(8).sum() - ticks[3] - ticks[4]));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read /proc/stat: " + ErrorMessages.describeError(e), e);
        }
        Map<String, BitSet> cpusByRole = new HashMap<>();
        if (generatesLoad) {
            cpusByRole.put(
                    "generator", Posix.getAffinity(ProcessHandle.current().pid()));
        }
        nodes.get()
                .forEach(node -> cpusByRole
                        .computeIfAbsent(node.role(), role -> new BitSet())
                        .or(Posix.getAffinity(node.pid())));
        cpusByRole.forEach((role, cpus) -> millis.put(
                "busy:" + role,
                Math.round(MILLIS_PER_TICK
                        * cpus.stream()
                                .mapToLong(cpu -> busyTicks.getOrDefault(cpu, 0L))
                                .average()
                                .orElse(0))));
    }

    private long readLongestWaitMillis(long pid, String threadPrefix) {
        return listEntries("/proc/" + pid + "/task").stream()
                .map(thread -> "/proc/" + pid + "/task/" + thread)
                .filter(task -> {
                    String name = readFirstLine(task + "/comm");
                    return name.startsWith(threadPrefix) && !name.contains("Compiler");
                })
                .mapToLong(task -> {
                    long[] nanos = readNumbers(task + "/schedstat");
                    return nanos.length < 2 ? 0 : takeIncrease(task, nanos[1]) / 1_000_000;
                })
                .max()
                .orElse(0);
    }

    private long takeIncrease(String counter, long value) {
        return value - Objects.requireNonNullElse(counters.put(counter, value), 0L);
    }

    /** Returns an empty line if the process or thread has exited. */
    private static String readFirstLine(String file) {
        try (BufferedReader reader = Files.newBufferedReader(Path.of(file), StandardCharsets.ISO_8859_1)) {
            return Objects.requireNonNullElse(reader.readLine(), "");
        } catch (IOException e) {
            return "";
        }
    }

    private static long[] readNumbers(String file) {
        return parseNumbers(readFirstLine(file));
    }

    private static long[] parseNumbers(String line) {
        return Arrays.stream(line.split(" "))
                .filter(word -> !word.isEmpty() && Character.isDigit(word.charAt(0)))
                .mapToLong(Long::parseLong)
                .toArray();
    }

    private long readCpuMillis(long pid) {
        return ProcessStat.read(pid)
                .map(stat -> MILLIS_PER_TICK * takeIncrease(Long.toString(pid), stat.cpuTicks()))
                .orElse(0L);
    }

    public void runResourceSampling() throws InterruptedException {
        for (int second = 1; ; second += RESOURCE_INTERVAL_SECONDS) {
            context.getClock().sleepUntil(context.getClock().convertScenarioTime(second + 0.5));
            sampleResources(false);
        }
    }

    public void sampleResources(boolean complete) {
        long atMicros = context.getClock().readMicros();
        Map<String, RoleResources> byRole = new TreeMap<>();
        for (String role :
                nodes.get().stream().map(ClusterNode::role).distinct().toList()) {
            boolean workers = role.equals(NodeRole.WORKER.getLabel());
            List<Long> pids = nodes.get().stream()
                    .filter(node -> node.role().equals(role) && ProcessStat.isAlive(node.pid()))
                    .map(ClusterNode::pid)
                    .toList();
            List<Long> measured = complete || !workers
                    ? pids
                    : IntStream.range(0, pids.size())
                            .filter(index -> index % Math.ceilDiv(pids.size(), MAX_SAMPLED_WORKERS) == 0)
                            .mapToObj(pids::get)
                            .toList();
            if (!measured.isEmpty()) {
                byRole.put(role, measureProcesses(pids.size(), measured.size(), measured));
                if (workers) {
                    byRole.put(
                            "model",
                            measureProcesses(
                                    pids.size(),
                                    measured.size(),
                                    measured.stream()
                                            .flatMap(pid -> listChildren(pid).stream())
                                            .toList()));
                }
            }
        }
        context.getHistory().addEvent(new ResourcesSampled(atMicros, complete, byRole));
    }

    private static RoleResources measureProcesses(int nodeCount, int measuredCount, List<Long> pids) {
        return new RoleResources(
                nodeCount,
                computeMean(
                        pids,
                        measuredCount,
                        pid -> (double) Machine.readProcBytes(Path.of("/proc/" + pid + "/smaps_rollup"), "Pss:")
                                / (1 << 20)),
                computeMean(
                        pids,
                        measuredCount,
                        pid -> ProcessStat.read(pid)
                                .map(ProcessStat::threadCount)
                                .orElse(0)),
                computeMean(
                        pids,
                        measuredCount,
                        pid -> listEntries("/proc/" + pid + "/fd").size()));
    }

    private static double computeMean(List<Long> pids, int count, ToDoubleFunction<Long> measure) {
        return Math.rint(10 * pids.stream().mapToDouble(measure).sum() / count) / 10;
    }

    private static List<String> listEntries(String directory) {
        String[] names = new File(directory).list();
        return names == null ? List.of() : List.of(names);
    }

    private static List<Long> listChildren(long pid) {
        return listEntries("/proc/" + pid + "/task").stream()
                .flatMap(thread -> Arrays.stream(readNumbers("/proc/" + pid + "/task/" + thread + "/children"))
                        .boxed())
                .toList();
    }
}
