package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.routing.ModelStatistics;
import com.dinvale.modelpool.core.routing.ModelStatistics.AttemptEvent;
import com.dinvale.modelpool.core.routing.ModelSummary;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A metric with series by model, in Prometheus's text format. The Prometheus library needs all series of a metric
 * in memory at once; this writes them model by model. Model names and digests have no character that needs an escape.
 */
record ModelMetric(String name, String type, String help, SeriesWriter writer) {
    private static final String PREFIX = "modelpool_gateway_";
    private static final List<String> BUCKET_LABELS = Stream.concat(
                    ModelStatistics.LATENCY_BUCKET_SECONDS.stream().map(String::valueOf), Stream.of("+Inf"))
            .map(bound -> ",le=\"" + bound + "\"")
            .toList();
    private static final Map<Reason, String> REASON_LABELS = createLabels(
            Reason.class,
            reason -> ",outcome=\"" + reason.getOutcome().getHeaderValue() + "\",reason=\"" + reason + "\"");
    private static final Map<AttemptEvent, String> EVENT_LABELS =
            createLabels(AttemptEvent.class, event -> "event=\"" + event.name().toLowerCase(Locale.ROOT) + "\",");

    /** The metrics that also have the series of {@link ModelSelection#OTHER_MODELS}. */
    static final List<ModelMetric> REPLIES = List.of(
            new ModelMetric(
                    "requests_total", "counter", "Terminal replies, by outcome and reason", Series::writeReplies),
            new ModelMetric(
                    "request_duration_seconds",
                    "histogram",
                    "Time from the arrival of a request to its result",
                    Series::writeDurations));

    /** The one series that a model with a reserve has even if thousands have one. */
    static final ModelMetric BRIEF =
            createGauge("ready_replicas", "Ready, approved replicas", ModelSummary::readyReplicaCount);

    /** A counter is exported from 0, or {@code rate()} would miss its first burst. */
    static final List<ModelMetric> ALL = List.of(
            REPLIES.getFirst(),
            REPLIES.getLast(),
            new ModelMetric("attempts_total", "counter", "Dispatches to workers, by event", Series::writeAttempts),
            new ModelMetric(
                    "ejections_total",
                    "counter",
                    "Times that a replica left routing",
                    series -> series.writeValue(
                            "", "", series.model().statistics().getEjectionCount())),
            new ModelMetric(
                    "digest_replies_total", "counter", "Outcomes of executions, by digest", Series::writeDigestReplies),
            new ModelMetric(
                    "digest_duration_seconds",
                    "histogram",
                    "Time from the arrival of a request to its result, by digest",
                    Series::writeDigestDurations),
            BRIEF,
            createGauge("ejected_replicas", "Ready replicas out of routing", ModelSummary::ejectedReplicaCount),
            createGauge(
                    "concurrency_limit",
                    "Attempts in flight that the workers' CPU time allows; 0 for any number",
                    ModelSummary::concurrencyLimit),
            createGauge("batch_size", "Mean size of a recent request's batch", ModelSummary::batchSize),
            createGauge("active_requests", "Admitted requests without a reply", ModelSummary::activeCount),
            createGauge("waiting_requests", "Requests that wait for a replica", ModelSummary::waitingCount));

    interface SeriesWriter {
        void writeSeries(Series series);
    }

    private static <E extends Enum<E>> Map<E, String> createLabels(Class<E> type, Function<E, String> format) {
        Map<E, String> labels = new EnumMap<>(type);
        EnumSet.allOf(type).forEach(constant -> labels.put(constant, format.apply(constant)));
        return labels;
    }

    private static ModelMetric createGauge(String name, String help, ToIntFunction<ModelSummary> value) {
        return new ModelMetric(
                name, "gauge", help, series -> series.writeValue("", "", value.applyAsInt(series.model())));
    }

    /** Returns an upper bound on the mean size of a line of {@code model}, without a digest. */
    static int estimateLineBytes(ModelPolicy model) {
        return 88 + model.getName().length();
    }

    /** Returns an upper bound on the size of all series of {@code model}. */
    static int estimateBytes(ModelPolicy model) {
        int histogramLineCount = BUCKET_LABELS.size() + 2;
        int lineCount = REASON_LABELS.size() + histogramLineCount + EVENT_LABELS.size() + ALL.size() - 4;
        int digestLineCount = model.getApprovedCount() > 1 ? model.getApprovedCount() * (histogramLineCount + 4) : 0;
        return (lineCount + digestLineCount) * estimateLineBytes(model)
                + digestLineCount * Series.formatDigest(model.getActiveDigest()).length();
    }

    void appendHeader(StringBuilder text) {
        text.append("# HELP " + PREFIX + name + " " + help + "\n# TYPE " + PREFIX + name + " " + type + "\n");
    }

    void appendSeries(StringBuilder text, ModelSummary model, ReplyCounts replies) {
        writer.writeSeries(new Series(text, name, model, replies));
    }

    /** The series of one metric and one model. Labels are in alphabetical order, so some precede {@code model}. */
    record Series(StringBuilder text, String name, ModelSummary model, ReplyCounts replies) {
        void writeReplies() {
            writeValue(
                    "",
                    ",outcome=\"result\",reason=\"OK\"",
                    LongStream.of(replies.copyLatencyCounts()).sum());
            REASON_LABELS.forEach((reason, labels) -> writeValue("", labels, replies.getFailureCount(reason)));
        }

        void writeDurations() {
            writeHistogram("", replies.copyLatencyCounts(), replies.getLatencySumNanos());
        }

        void writeAttempts() {
            EVENT_LABELS.forEach(
                    (event, label) -> writeValue(label, "", model.statistics().getAttemptCount(event)));
        }

        void writeDigestReplies() {
            model.statistics().getTotalsByDigest().forEach((digest, totals) -> {
                String label = formatDigest(digest);
                writeValue(
                        label,
                        ",outcome=\"result\"",
                        LongStream.of(totals.copyLatencyCounts()).sum());
                writeValue(label, ",outcome=\"invalid\"", totals.getInvalidCount());
                writeValue(label, ",outcome=\"error\"", totals.getModelFailureCount());
                writeValue(label, ",outcome=\"timeout\"", totals.getTimeoutCount());
            });
        }

        void writeDigestDurations() {
            model.statistics()
                    .getTotalsByDigest()
                    .forEach((digest, totals) -> writeHistogram(
                            formatDigest(digest), totals.copyLatencyCounts(), totals.getLatencySumNanos()));
        }

        private static String formatDigest(String digest) {
            return "digest=\"" + digest + "\",";
        }

        private void writeHistogram(String firstLabels, long[] counts, long sumNanos) {
            long totalCount = 0;
            for (int index = 0; index < counts.length; index++) {
                totalCount += counts[index];
                startSample("_bucket", firstLabels, BUCKET_LABELS.get(index))
                        .append(totalCount)
                        .append('\n');
            }
            startSample("_count", firstLabels, "").append(totalCount).append('\n');
            startSample("_sum", firstLabels, "").append((double) sumNanos / 1e9).append('\n');
        }

        void writeValue(String firstLabels, String lastLabels, long value) {
            startSample("", firstLabels, lastLabels).append(value).append(".0\n");
        }

        private StringBuilder startSample(String suffix, String firstLabels, String lastLabels) {
            text.append(PREFIX).append(name).append(suffix).append('{').append(firstLabels);
            return text.append("model=\"")
                    .append(model.model())
                    .append('"')
                    .append(lastLabels)
                    .append("} ");
        }
    }
}
