package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.core.routing.ModelStatistics;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.ModelSummary;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.transport.NodeLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/**
 * Exposes the router's counters. It is a Prometheus collector, because Micrometer has no histogram over plain counters,
 * and because a removed model's series must disappear.
 */
public final class RoutingMetrics implements MeterBinder, MultiCollector {
    private static final String PREFIX = "modelpool_gateway_";
    private static final double[] BUCKET_BOUNDS = DoubleStream.concat(
                    ModelStatistics.LATENCY_BUCKET_SECONDS.stream().mapToDouble(Double::doubleValue),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final NodeLoop loop;
    private final Router<?> router;

    public RoutingMetrics(NodeLoop loop, Router<?> router) {
        this.loop = loop;
        this.router = router;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        if (registry instanceof PrometheusMeterRegistry prometheus) {
            prometheus.getPrometheusRegistry().register(this);
        }
    }

    @Override
    public MetricSnapshots collect() {
        List<ModelSummary> models = loop.callAndWait(router::summarizeModels);
        CounterSnapshot.Builder requests =
                CounterSnapshot.builder().name(PREFIX + "requests").help("Terminal replies, by outcome and reason");
        CounterSnapshot.Builder attempts =
                CounterSnapshot.builder().name(PREFIX + "attempts").help("Dispatches to workers, by event");
        CounterSnapshot.Builder ejections =
                CounterSnapshot.builder().name(PREFIX + "ejections").help("Times that a replica left routing");
        HistogramSnapshot.Builder durations = HistogramSnapshot.builder()
                .name(PREFIX + "request_duration_seconds")
                .help("Time from the arrival of a request to its result");
        CounterSnapshot.Builder digestReplies =
                CounterSnapshot.builder().name(PREFIX + "digest_replies").help("Outcomes of executions, by digest");
        HistogramSnapshot.Builder digestDurations = HistogramSnapshot.builder()
                .name(PREFIX + "digest_duration_seconds")
                .help("Time from the arrival of a request to its result, by digest");
        for (ModelSummary model : models) {
            ModelStatistics statistics = model.statistics();
            Labels labels = Labels.of("model", model.model());
            addCount(
                    requests,
                    labels.add("outcome", "result").add("reason", "OK"),
                    addDurations(durations, labels, statistics.getTotals()));
            for (Reason reason : Reason.values()) {
                addCount(
                        requests,
                        labels.add("outcome", formatName(reason.getOutcome())).add("reason", reason.name()),
                        statistics.getFailureCount(reason));
            }
            for (AttemptEvent event : AttemptEvent.values()) {
                addCount(attempts, labels.add("event", formatName(event)), statistics.getAttemptCount(event));
            }
            addCount(ejections, labels, statistics.getEjectionCount());
            statistics.getTotalsByDigest().forEach((digest, totals) -> {
                Labels digestLabels = labels.add("digest", digest);
                addCount(
                        digestReplies,
                        digestLabels.add("outcome", "result"),
                        addDurations(digestDurations, digestLabels, totals));
                addCount(digestReplies, digestLabels.add("outcome", "invalid"), totals.getInvalidCount());
                addCount(digestReplies, digestLabels.add("outcome", "error"), totals.getModelFailureCount());
                addCount(digestReplies, digestLabels.add("outcome", "timeout"), totals.getTimeoutCount());
            });
        }
        return MetricSnapshots.of(
                requests.build(),
                attempts.build(),
                ejections.build(),
                durations.build(),
                digestReplies.build(),
                digestDurations.build(),
                createGauge("ready_replicas", "Ready, approved replicas", models, ModelSummary::readyReplicaCount),
                createGauge(
                        "ejected_replicas", "Ready replicas out of routing", models, ModelSummary::ejectedReplicaCount),
                createGauge("active_requests", "Admitted requests without a reply", models, ModelSummary::activeCount),
                createGauge("waiting_requests", "Requests that wait for a replica", models, ModelSummary::waitingCount),
                createGauge(
                        "connected_workers",
                        "Workers with an open link",
                        loop.callAndWait(router::countConnectedWorkers)),
                createGauge(
                        "reply_timeout_seconds",
                        "Time after which a worker's start notice is overdue",
                        loop.callAndWait(router::getReplyTimeoutNanos) / 1e9));
    }

    /** Returns the number of results in {@code totals}. */
    private static long addDurations(
            HistogramSnapshot.Builder histogram, Labels labels, ModelStatistics.Totals totals) {
        long[] counts = totals.copyLatencyCounts();
        histogram.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(BUCKET_BOUNDS, counts))
                .sum(totals.getLatencySumNanos() / 1e9)
                .build());
        return LongStream.of(counts).sum();
    }

    /** A counter is exported from 0, or {@code rate()} would miss its first burst. */
    private static void addCount(CounterSnapshot.Builder counter, Labels labels, long count) {
        counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) count)
                .build());
    }

    private static GaugeSnapshot createGauge(
            String name, String help, List<ModelSummary> models, ToDoubleFunction<ModelSummary> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        models.forEach(model -> gauge.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(Labels.of("model", model.model()))
                .value(value.applyAsDouble(model))
                .build()));
        return gauge.build();
    }

    private static GaugeSnapshot createGauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                        .value(value)
                        .build())
                .build();
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
