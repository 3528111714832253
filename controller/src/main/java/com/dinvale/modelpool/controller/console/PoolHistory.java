package com.dinvale.modelpool.controller.console;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.placement.state.EventLog;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.stream.Stream;

/** The traffic and the capacity of the last hour of one leader's term. Confined to one thread. */
final class PoolHistory {
    /** Critical models first, then those with the most failures, then the busiest. */
    private static final Comparator<Entry> MOST_NOTABLE_FIRST = Comparator.comparing((Entry entry) -> !entry.critical())
            .thenComparingLong(entry -> -entry.series().getRecentCounts().getFailureCount())
            .thenComparingLong(entry -> -entry.series().getRecentCounts().getOfferedCount())
            .thenComparing(Entry::name);

    /** A model with the traffic of the last complete step. */
    record ModelTraffic(String name, String priority, double deadlineMillis, double quotaRate, TrafficPoint recent) {}

    /** The first models of {@code modelCount}. */
    record Ranking(int modelCount, List<ModelTraffic> models) {}

    /** The times of a list of points: the first interval begins at {@code startUnixMs}. */
    record TimeAxis(long startUnixMs, int intervalSeconds, long endUnixMs) {}

    private record Entry(String name, boolean critical, TrafficSeries series) {}

    private final long originUnixMillis;
    private final Map<String, TrafficSeries> seriesByModel = new HashMap<>();
    private final TrafficSeries poolSeries = new TrafficSeries();
    private final TrafficSeries idleSeries = new TrafficSeries();
    private final CapacitySeries capacity = new CapacitySeries();

    /** The step that is in progress. */
    private long step;

    PoolHistory(long originUnixMillis) {
        this.originUnixMillis = originUnixMillis;
    }

    void addReport(DemandReport report) {
        for (ModelDemand demand : report.getModelsList()) {
            seriesByModel
                    .computeIfAbsent(demand.getModel(), _ -> new TrafficSeries())
                    .getCurrentCounts()
                    .addDemand(demand);
        }
    }

    /** Ends the steps before {@code nextStep}, in which the workers were as in {@code workers}. */
    void endSteps(long nextStep, List<WorkerUtilization> workers) {
        for (; step < nextStep; step++) {
            seriesByModel.values().removeIf(series -> {
                poolSeries.getCurrentCounts().addCounts(series.getCurrentCounts());
                series.endStep(step);
                return series.isExpired(step + 1);
            });
            poolSeries.endStep(step);
            capacity.addSample(step, workers);
        }
    }

    TimeAxis createTimeAxis(Resolution resolution) {
        return new TimeAxis(
                originUnixMillis + 1000 * resolution.getFirstIndex(step) * resolution.getIntervalSeconds(),
                resolution.getIntervalSeconds(),
                originUnixMillis + 1000 * step * Resolution.STEP_SECONDS);
    }

    List<TrafficPoint> listPoolPoints(Resolution resolution) {
        return poolSeries.listPoints(resolution, step);
    }

    TrafficPoint createRecentPoolPoint() {
        return poolSeries.createRecentPoint();
    }

    List<TrafficPoint> listModelPoints(String name, Resolution resolution) {
        return getSeries(name).listPoints(resolution, step);
    }

    CapacitySeries.Point sumRecentCapacity() {
        return capacity.sumRecentPoints();
    }

    Map<String, List<CapacitySeries.Point>> listCapacityByZone(Resolution resolution) {
        return capacity.listPointsByZone(resolution, step);
    }

    /** Returns the names of the models that had a request without a result in the last complete step. */
    Stream<String> streamFailingModels() {
        return seriesByModel.entrySet().stream()
                .filter(entry -> entry.getValue().getRecentCounts().getFailureCount() > 0)
                .map(Map.Entry::getKey);
    }

    /** Reads from {@code policy} only the models that it returns. */
    Ranking rankModels(Stream<String> names, int limit, PolicySnapshot policy, Set<String> criticalNames) {
        PriorityQueue<Entry> selected = new PriorityQueue<>(MOST_NOTABLE_FIRST.reversed());
        int modelCount = 0;
        for (var iterator = names.iterator(); iterator.hasNext(); modelCount++) {
            String name = iterator.next();
            Entry entry = new Entry(name, criticalNames.contains(name), getSeries(name));
            if (selected.size() < limit) {
                selected.add(entry);
            } else if (limit > 0 && MOST_NOTABLE_FIRST.compare(entry, selected.element()) < 0) {
                selected.remove();
                selected.add(entry);
            }
        }
        return new Ranking(
                modelCount,
                selected.stream()
                        .sorted(MOST_NOTABLE_FIRST)
                        .map(entry -> policy.findModel(entry.name()))
                        .filter(Objects::nonNull)
                        .map(this::describeModel)
                        .toList());
    }

    ModelTraffic describeModel(ModelPolicy model) {
        return new ModelTraffic(
                model.getName(),
                EventLog.formatKeyword(model.getPriority()),
                (double) model.getDeadlineNanos() / 1e6,
                model.getQuotaRate(),
                getSeries(model.getName()).createRecentPoint());
    }

    int countTrackedModels() {
        return seriesByModel.size();
    }

    private TrafficSeries getSeries(String name) {
        return seriesByModel.getOrDefault(name, idleSeries);
    }
}
