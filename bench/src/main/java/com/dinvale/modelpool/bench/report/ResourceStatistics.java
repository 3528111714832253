package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.ArtifactPushed;
import com.dinvale.modelpool.bench.history.HistoryEvent.CpuSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.ProxyCounted;
import com.dinvale.modelpool.bench.history.HistoryEvent.ResourcesSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.RoleResources;
import com.dinvale.modelpool.bench.history.HistoryEvent.StatusSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.StoreRead;
import com.dinvale.modelpool.bench.history.RunClock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The figures on CPU, memory, the store, the proxies and the zones. */
final class ResourceStatistics {
    private static final long MERGE_WINDOW_MICROS = 10 * RunClock.SECOND;

    private ResourceStatistics() {}

    static Report.Cpu computeCpu(History history, long attemptCount) {
        int seconds = history.countSeconds();
        TreeMap<Long, String> leaders = new TreeMap<>();
        history.selectEvents(StatusSampled.class)
                .forEach(sample -> leaders.put(sample.receivedMicros(), sample.leader()));
        Map<String, double[]> cores = new TreeMap<>();
        for (CpuSampled sample : history.selectEvents(CpuSampled.class)) {
            int second = history.findSecond(sample.atMicros() - RunClock.SECOND / 2);
            Map.Entry<Long, String> leader = leaders.floorEntry(sample.atMicros());
            if (second >= 0 && second < seconds) {
                sample.cpuMillisByNode().forEach((node, millis) -> {
                    cores.computeIfAbsent(node.replaceFirst("-\\d+$", ""), role -> new double[seconds])[second] +=
                            (double) millis / 1000;
                    if (leader != null && leader.getValue().equals(node)) {
                        cores.computeIfAbsent("leader", role -> new double[seconds])[second] += (double) millis / 1000;
                    }
                });
            }
        }
        Map<String, Double> means = new TreeMap<>();
        Map<String, List<Double>> series = new TreeMap<>();
        cores.forEach((role, values) -> {
            means.put(role, Reports.roundFigure(Arrays.stream(values).sum() / seconds));
            series.put(
                    role,
                    Arrays.stream(values).map(Reports::roundFigure).boxed().toList());
        });
        double microsPerCore = attemptCount == 0 ? 0 : 1e6 * seconds / (double) attemptCount;
        return new Report.Cpu(
                Reports.roundFigure(means.getOrDefault("gateway", 0.0) * microsPerCore),
                Reports.roundFigure(means.getOrDefault("generator", 0.0) * microsPerCore),
                means.getOrDefault("leader", 0.0),
                Collections.max(series.getOrDefault("leader", List.of(0.0))),
                means,
                series,
                computeContention(history));
    }

    private static Report.Contention computeContention(History history) {
        List<List<Double>> series = Stream.<List<Double>>generate(
                        () -> new ArrayList<>(Collections.nCopies(history.countSeconds(), 0.0)))
                .limit(4)
                .toList();
        Report.Contention contention =
                new Report.Contention(series.get(0), series.get(1), series.get(2), series.get(3));
        for (CpuSampled sample : history.selectEvents(CpuSampled.class)) {
            int second = history.findSecond(sample.atMicros() - RunClock.SECOND / 2);
            if (second >= 0 && second < history.countSeconds()) {
                Objects.requireNonNullElse(sample.contentionMillis(), Map.<String, Long>of())
                        .forEach((key, millis) -> {
                            double seconds = (double) millis / 1000;
                            if (key.equals("machine") || key.equals("stolen")) {
                                List<Double> cores =
                                        key.equals("machine") ? contention.machineCores() : contention.stolenCores();
                                cores.set(second, cores.get(second) + seconds);
                            } else if (!key.startsWith("busy:")) {
                                List<Double> waits =
                                        key.equals("generator") ? contention.generatorWait() : contention.gatewayWait();
                                waits.set(second, Math.max(waits.get(second), seconds));
                            }
                        });
            }
        }
        return contention;
    }

    /** Joins the hosts' samples that were taken at about the same time. */
    static Report.Memory computeMemory(History history) {
        Map<List<Long>, Report.Resources> merged = new LinkedHashMap<>();
        for (ResourcesSampled sample : history.selectEvents(ResourcesSampled.class)) {
            long window = sample.complete()
                    ? Long.MAX_VALUE
                    : Math.floorDiv(sample.atMicros() - history.getStartMicros(), MERGE_WINDOW_MICROS);
            Report.Resources resources = merged.computeIfAbsent(
                    List.of(window),
                    key -> new Report.Resources(
                            history.convertToSeconds(sample.atMicros()), sample.complete(), new TreeMap<>()));
            sample.byRole()
                    .forEach((role, value) -> resources.byRole().merge(role, value, ResourceStatistics::mergeMeans));
        }
        List<Report.Resources> samples = merged.values().stream()
                .sorted(Comparator.comparingDouble(Report.Resources::atS))
                .toList();
        return new Report.Memory(
                Math.rint(samples.stream()
                        .mapToDouble(sample -> sample.byRole().values().stream()
                                .mapToDouble(role -> role.nodeCount() * role.pssMib())
                                .sum())
                        .max()
                        .orElse(0)),
                samples);
    }

    private static RoleResources mergeMeans(RoleResources first, RoleResources second) {
        int count = first.nodeCount() + second.nodeCount();
        double weight = (double) second.nodeCount() / count;
        return new RoleResources(
                count,
                first.pssMib() + weight * (second.pssMib() - first.pssMib()),
                first.threadCount() + weight * (second.threadCount() - first.threadCount()),
                first.descriptorCount() + weight * (second.descriptorCount() - first.descriptorCount()));
    }

    static Map<String, Long> sumProxyCounts(History history) {
        Map<String, Long> counts = new TreeMap<>();
        history.selectEvents(ProxyCounted.class)
                .forEach(proxy -> proxy.counts().forEach((name, count) -> counts.merge(name, count, Long::sum)));
        return counts;
    }

    static List<Report.Crossing> listCrossings(History history) {
        List<Map<String, Long>> samples = history.selectEvents(HistoryEvent.ZoneBytesCounted.class).stream()
                .map(HistoryEvent.ZoneBytesCounted::bytes)
                .toList();
        List<Report.Crossing> crossings = new ArrayList<>();
        for (String hop : List.of("proxy", "dispatch", "artifact")) {
            if (samples.size() == 3 && samples.getLast().containsKey(hop)) {
                Map<String, Long> first = hop.equals("artifact") ? Map.of() : samples.getFirst();
                ToLongFunction<Map<String, Long>> total =
                        sample -> sample.getOrDefault(hop, 0L) - first.getOrDefault(hop, 0L);
                ToLongFunction<Map<String, Long>> crossed = sample -> total.applyAsLong(sample)
                        - sample.getOrDefault(hop + "_local", 0L)
                        + first.getOrDefault(hop + "_local", 0L);
                crossings.add(new Report.Crossing(
                        hop,
                        total.applyAsLong(samples.getLast()),
                        crossed.applyAsLong(samples.getLast()),
                        Reports.roundFigure((double) crossed.applyAsLong(samples.get(1))
                                / (double) Math.max(1, total.applyAsLong(samples.get(1))))));
            }
        }
        return crossings;
    }

    static Report.Store computeStore(History history) {
        Map<String, Double> copies = new TreeMap<>();
        List<StoreRead> reads = history.selectEvents(StoreRead.class);
        for (ArtifactPushed artifact : history.selectEvents(ArtifactPushed.class)) {
            long bytes = reads.stream()
                    .mapToLong(read -> read.bytesByDigest().getOrDefault(artifact.digest(), 0L))
                    .sum();
            if (bytes > 0) {
                copies.put(
                        history.getWorkload().getModels().get(artifact.model()).name() + "." + artifact.generation(),
                        Reports.roundFigure((double) bytes / (double) artifact.sizeBytes()));
            }
        }
        return new Report.Store(
                reads.stream().mapToLong(StoreRead::totalBytes).sum(),
                copies.values().stream().max(Double::compare).orElse(0.0),
                copies);
    }
}
