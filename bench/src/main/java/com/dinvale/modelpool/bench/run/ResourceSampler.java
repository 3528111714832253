package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.HistoryEvent.CpuSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.ResourcesSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.RoleResources;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.launcher.ClusterNode;
import com.dinvale.modelpool.launcher.ProcessStat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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
    private final Map<Long, Long> ticksByPid = new HashMap<>();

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
            context.getHistory().addEvent(new CpuSampled(clock.convertScenarioTime(second), millis));
        }
    }

    private long readCpuMillis(long pid) {
        return ProcessStat.read(pid)
                .map(stat -> MILLIS_PER_TICK
                        * (stat.cpuTicks() - Objects.requireNonNullElse(ticksByPid.put(pid, stat.cpuTicks()), 0L)))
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
        for (NodeRole role : NodeRole.values()) {
            List<Long> pids = nodes.get().stream()
                    .filter(node -> node.hasRole(role) && ProcessStat.isAlive(node.pid()))
                    .map(ClusterNode::pid)
                    .toList();
            List<Long> measured = complete || role != NodeRole.WORKER
                    ? pids
                    : IntStream.range(0, pids.size())
                            .filter(index -> index % Math.ceilDiv(pids.size(), MAX_SAMPLED_WORKERS) == 0)
                            .mapToObj(pids::get)
                            .toList();
            if (!measured.isEmpty()) {
                byRole.put(role.getLabel(), measureProcesses(pids.size(), measured.size(), measured));
                if (role == NodeRole.WORKER) {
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
        List<Long> children = new ArrayList<>();
        for (String thread : listEntries("/proc/" + pid + "/task")) {
            try {
                Arrays.stream(Files.readString(Path.of("/proc/" + pid + "/task/" + thread + "/children"))
                                .split(" "))
                        .filter(child -> !child.isBlank())
                        .map(Long::valueOf)
                        .forEach(children::add);
            } catch (IOException e) {
                // The thread has exited, and its children have moved to another.
            }
        }
        return children;
    }
}
