package com.dinvale.modelpool.controller.placement;

import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.ModelView;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The planner's metrics, across terms. The event loop records, and one scraping thread at a time reads. */
public final class PlacementMetrics implements MeterBinder {
    private static final String PREFIX = "modelpool.controller.placement.";
    private static final long MAX_WINDOW_NANOS = 60_000_000_000L;

    private final LongAdder roundCount = new LongAdder();
    private final LongAdder roundNanos = new LongAdder();
    private final Map<PlacementEvent.Kind, Long> eventCounts = new ConcurrentHashMap<>();
    private final Map<String, MultiGauge> gaugesByName = new HashMap<>();
    private volatile ClusterInspector.Summary summary = ClusterInspector.Summary.EMPTY;
    private volatile long maxRoundNanos;
    private long windowMaxNanos;
    private long windowStartNanos;

    void recordRound(long startNanos, long durationNanos) {
        roundCount.increment();
        roundNanos.add(durationNanos);
        windowMaxNanos = Math.max(windowMaxNanos, durationNanos);
        boolean windowEnded = Math.abs(startNanos - windowStartNanos) >= MAX_WINDOW_NANOS;
        if (windowEnded || windowMaxNanos > maxRoundNanos) {
            maxRoundNanos = windowMaxNanos;
        }
        if (windowEnded) {
            windowStartNanos = startNanos;
            windowMaxNanos = 0;
        }
    }

    void addEvents(PlacementEvent.Kind kind, long count) {
        eventCounts.merge(kind, count, Long::sum);
    }

    ClusterInspector.Summary getSummary() {
        return summary;
    }

    void setSummary(ClusterInspector.Summary next) {
        summary = next;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        if (gaugesByName.isEmpty()) {
            bindFixedMeters(registry);
        }
        ClusterInspector.Summary current = summary;
        setRows(
                registry,
                "workers",
                "Workers that the leader knows",
                current.workersByState().entrySet().stream()
                        .map(entry -> MultiGauge.Row.of(Tags.of("state", entry.getKey()), entry.getValue())));
        setRows(
                registry,
                "replicas",
                "Replicas on workers that are not lost",
                current.replicasByKind().entrySet().stream()
                        .map(entry -> MultiGauge.Row.of(
                                Tags.of(
                                        "class",
                                        entry.getKey().replicaClass(),
                                        "state",
                                        entry.getKey().state()),
                                entry.getValue())));
        // An autoscaler would take 0 for an idle pool, so an unknown slot count has no sample.
        boolean known = !current.equals(ClusterInspector.Summary.EMPTY);
        setRows(
                registry,
                "needed.slots",
                "For each model, its reserve or the slots that its demand within the quota keeps busy, whichever is more",
                known ? Stream.of(MultiGauge.Row.of(Tags.empty(), current.neededSlots())) : Stream.empty());
        setRows(
                registry,
                "live.slots",
                "Slots of the workers that are responsive and not cordoned",
                known ? Stream.of(MultiGauge.Row.of(Tags.empty(), current.liveSlots())) : Stream.empty());
        List<ModelView> models = current.models();
        setModelRows(
                registry,
                "reserve.missing.replicas",
                "Pinned replicas that are not ready",
                models,
                model -> model.reserve().replicas() - model.reserve().readyReplicas());
        setModelRows(
                registry,
                "reserve.missing.slots",
                "Reserved slots that are not on a ready replica",
                models,
                model -> Math.rint(
                                100 * (model.reserve().slots() - model.reserve().readySlots()))
                        / 100);
        setModelRows(
                registry,
                "rollout.stopped",
                "1 while a rollout or a held canary is halted, blocked or failed",
                models,
                model -> model.rollout().reason().isEmpty()
                                && (model.canary() == null
                                        || model.canary().reason().isEmpty())
                        ? 0
                        : 1);
    }

    private void bindFixedMeters(MeterRegistry registry) {
        FunctionTimer.builder(
                        PREFIX + "round",
                        this,
                        metrics -> metrics.roundCount.sum(),
                        metrics -> metrics.roundNanos.doubleValue(),
                        TimeUnit.NANOSECONDS)
                .description("Planning rounds")
                .register(registry);
        Gauge.builder(PREFIX + "longest.round", () -> maxRoundNanos / 1e9)
                .baseUnit("seconds")
                .description("The longest planning round of the last one to two minutes")
                .register(registry);
        Gauge.builder(PREFIX + "prefetch.pending", () -> summary.pendingPrefetchBytes())
                .baseUnit("bytes")
                .description("Artifact bytes that remain to be put on disks ahead of demand")
                .register(registry);

        for (PlacementEvent.Kind kind : PlacementEvent.Kind.values()) {
            FunctionCounter.builder(
                            PREFIX + "events",
                            eventCounts,
                            counts -> counts.getOrDefault(kind, 0L).doubleValue())
                    .tag("kind", EventLog.formatKeyword(kind))
                    .description("Loads, evictions, failures and the other placement events")
                    .register(registry);
        }
    }

    private void setModelRows(
            MeterRegistry registry,
            String name,
            String description,
            List<ModelView> models,
            ToDoubleFunction<ModelView> value) {
        setRows(
                registry,
                name,
                description,
                models.stream()
                        .map(model -> MultiGauge.Row.of(
                                Tags.of("model", model.name()), Math.max(0, value.applyAsDouble(model)))));
    }

    private void setRows(MeterRegistry registry, String name, String description, Stream<MultiGauge.Row<Number>> rows) {
        gaugesByName
                .computeIfAbsent(
                        name,
                        unused -> MultiGauge.builder(PREFIX + name)
                                .description(description)
                                .register(registry))
                .register(rows.toList(), true);
    }
}
