package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.check.FaultTimeline;
import com.dinvale.modelpool.bench.check.StatusView;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent.PoolChanged;
import com.dinvale.modelpool.bench.history.HistoryEvent.ReplicaStatus;
import com.dinvale.modelpool.bench.history.HistoryEvent.StatusSampled;
import com.dinvale.modelpool.bench.history.HistoryEvent.WorkerStatus;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The figures that come from a history's status samples. */
final class PlacementStatistics {
    private static final int CHANGE_WINDOW_SECONDS = 5;

    private final History history;
    private final Workload workload;
    private final FaultTimeline faults;
    private final List<PoolChanged> changes;
    private final Map<PoolChanged, Long> arrivalMicros = new HashMap<>();
    private final TreeMap<Integer, int[]> readyCountsBySecond = new TreeMap<>();
    private final int[] replicaChanges;
    private final Map<String, Set<String>> readyDigestsByWorker = new HashMap<>();
    private final Map<Model, Report.Recovery> openRecoveries = new LinkedHashMap<>();
    private final List<Report.Recovery> recoveries = new ArrayList<>();
    private long previousMicros;
    private long firstPrefetchMicros = RunClock.NEVER;
    private Report.Prefetch prefetch = new Report.Prefetch(0, 0, 0);

    PlacementStatistics(History history, FaultTimeline faults) {
        this.history = history;
        this.faults = faults;
        workload = history.getWorkload();
        changes = history.selectEvents(PoolChanged.class);
        replicaChanges = new int[Math.ceilDiv(history.countSeconds(), CHANGE_WINDOW_SECONDS)];
        StatusView.replaySamples(history, this::observeStatus);
        recoveries.addAll(openRecoveries.values());
    }

    private void observeStatus(StatusView status) {
        StatusSampled sample = status.sample();
        int second = history.findSecond(sample.receivedMicros());
        int[] counts = status.countServingReplicas(workload, faults);
        readyCountsBySecond.put(second, counts);
        for (WorkerStatus worker :
                sample.changedWorkers().stream().filter(WorkerStatus::live).toList()) {
            Set<String> digests = worker.replicas().stream()
                    .filter(ReplicaStatus::hasReadyState)
                    .map(ReplicaStatus::digest)
                    .collect(Collectors.toSet());
            Set<String> before = Objects.requireNonNullElse(readyDigestsByWorker.put(worker.id(), digests), Set.of());
            if (second >= 0 && second < history.countSeconds()) {
                replicaChanges[second / CHANGE_WINDOW_SECONDS] += digests.size()
                        + before.size()
                        - 2 * (int) digests.stream().filter(before::contains).count();
            }
        }
        for (PoolChanged change : changes) {
            if (!arrivalMicros.containsKey(change)
                    && change.acknowledgedMicros() != RunClock.NEVER
                    && sample.revision() >= change.revision()
                    && status.workers().values().stream()
                            .allMatch(worker -> worker.revision() >= change.revision()
                                    || faults.isFaulted(worker.id(), change.sentMicros(), sample.receivedMicros()))) {
                arrivalMicros.put(change, sample.receivedMicros());
            }
        }
        if (second < 0) {
            trackPrefetch(sample);
        } else {
            workload.getModels().stream()
                    .filter(model -> model.group().hasCriticalPriority())
                    .forEach(model -> trackRecovery(model, counts[model.index()], sample.receivedMicros()));
        }
        previousMicros = sample.requestedMicros();
    }

    private void trackPrefetch(StatusSampled sample) {
        boolean underWay = sample.prefetchPendingBytes() > 0 || prefetch.pendingBytes() > 0;
        if (underWay) {
            firstPrefetchMicros = Math.min(firstPrefetchMicros, sample.requestedMicros());
        }
        prefetch = new Report.Prefetch(
                underWay
                        ? Reports.roundFigure(
                                (double) (sample.receivedMicros() - firstPrefetchMicros) / RunClock.SECOND)
                        : prefetch.durationS(),
                sample.prefetchedBytes(),
                sample.prefetchPendingBytes());
    }

    Report.Prefetch getPrefetch() {
        return prefetch;
    }

    private void trackRecovery(Model model, int readyCount, long atMicros) {
        Report.Recovery open = openRecoveries.get(model);
        if (readyCount < model.group().minReplicas()) {
            long lostMicros = faults.getFaults().stream()
                    .mapToLong(fault -> fault.interval().fromMicros())
                    .filter(micros -> micros >= previousMicros && micros <= atMicros)
                    .min()
                    .orElse(previousMicros);
            openRecoveries.put(
                    model,
                    new Report.Recovery(
                            model.name(),
                            open == null ? history.convertToSeconds(lostMicros) : open.lostAtS(),
                            open == null ? readyCount : Math.min(readyCount, open.lowestCount()),
                            null));
        } else if (open != null) {
            openRecoveries.remove(model);
            recoveries.add(new Report.Recovery(
                    open.model(),
                    open.lostAtS(),
                    open.lowestCount(),
                    Reports.roundFigure(history.convertToSeconds(atMicros) - open.lostAtS())));
        }
    }

    /** Returns the ready replicas on workers without a fault, from the newest sample by the end of each second. */
    List<Integer> listReadyReplicas(String group) {
        List<Integer> series = new ArrayList<>();
        for (int second = 0; second < history.countSeconds(); second++) {
            Map.Entry<Integer, int[]> entry = readyCountsBySecond.floorEntry(second);
            series.add(
                    entry == null
                            ? 0
                            : workload.selectModels(group).stream()
                                    .mapToInt(model -> entry.getValue()[model.index()])
                                    .sum());
        }
        return series;
    }

    Report.Placement createPlacement() {
        return new Report.Placement(
                recoveries,
                GroupStatistics.boxCounts(replicaChanges),
                readyCountsBySecond.isEmpty()
                        ? 0
                        : Arrays.stream(readyCountsBySecond.lastEntry().getValue())
                                .sum());
    }

    List<Report.Change> listChanges() {
        return changes.stream()
                .map(change -> new Report.Change(
                        history.convertToSeconds(change.sentMicros()),
                        change.description(),
                        change.revision(),
                        computeDelayMs(change, change.acknowledgedMicros()),
                        computeDelayMs(change, arrivalMicros.getOrDefault(change, RunClock.NEVER))))
                .toList();
    }

    private static @Nullable Double computeDelayMs(PoolChanged change, long micros) {
        return micros == RunClock.NEVER ? null : (double) (micros - change.sentMicros()) / 1000;
    }
}
