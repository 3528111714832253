package com.dinvale.modelpool.gateway.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.routing.ModelSummary;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exposes the router's counters. Those of the models have up to 4.5 MB, so they follow the node's other metrics in
 * chunks, each of which is created when its predecessor has been sent.
 */
public final class RoutingMetrics implements MeterBinder {
    private static final int CHUNK_BYTES = 16 << 10;
    private static final Comparator<Row> BY_NAME =
            Comparator.comparing(row -> row.model().model());

    private final NodeLoop loop;
    private final Router<?> router;
    private volatile Supplier<Map<String, ReplyCounts>> recentReplies = Map::of;

    // Confined to the scrape thread. All scrapes in progress share them.
    private final StringBuilder text = new StringBuilder();
    private final ModelSelection selection = new ModelSelection();
    private List<Row> sortedRows = List.of();

    /** One value of the label {@code model}, and the metrics that have it. */
    private record Row(ModelSummary model, ReplyCounts replies, List<ModelMetric> metrics) {}

    public RoutingMetrics(NodeLoop loop, Router<?> router) {
        this.loop = loop;
        this.router = router;
    }

    /** {@code source} returns the replies since its previous call, by model, on any thread. */
    public void setReplyCounts(Supplier<Map<String, ReplyCounts>> source) {
        recentReplies = source;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        Gauge.builder("modelpool_gateway_connected_workers", () -> loop.callAndWait(router::countConnectedWorkers))
                .description("Workers with an open link")
                .register(registry);
        Gauge.builder(
                        "modelpool_gateway_reply_timeout_seconds",
                        () -> loop.callAndWait(router::getReplyTimeoutNanos) / 1e9)
                .description("Time after which a worker's start notice is overdue")
                .register(registry);
    }

    /** Returns a handler that adds the models' series to the {@code /metrics} of {@code endpoints}. */
    public HttpHandler extendEndpoints(NodeEndpoints endpoints) {
        return call -> endpoints
                .handleCall(call)
                .thenApply(response -> call.uri().rawPath().equals("/metrics")
                                && response.status().equals(HttpResponseStatus.OK)
                        ? new StreamedResponse(response, new Scrape())
                        : response);
    }

    private List<Row> selectRows() {
        PolicySnapshot policy = router.getPolicy();
        List<ModelSelection.Choice> choices = selection.selectModels(policy, recentReplies.get());
        Map<String, ModelSummary> summaries = new HashMap<>();
        loop.callAndWait(() -> router.summarizeModels(
                        choices.stream().map(ModelSelection.Choice::name).toList()))
                .forEach(summary -> summaries.put(summary.model(), summary));
        List<Row> rows = new ArrayList<>();
        ReplyCounts otherReplies = selection.getOtherReplies();
        if (choices.size() < policy.getModelCount() || otherReplies.countReplies() > 0) {
            ModelPolicy other = ModelPolicy.newBuilder()
                    .setName(ModelSelection.OTHER_MODELS)
                    .build();
            rows.add(new Row(router.summarizeUnusedModel(other), otherReplies, ModelMetric.REPLIES));
        }
        for (ModelSelection.Choice choice : choices) {
            rows.add(new Row(
                    Objects.requireNonNullElseGet(
                            summaries.get(choice.name()),
                            () -> router.summarizeUnusedModel(Objects.requireNonNull(policy.findModel(choice.name())))),
                    choice.replies(),
                    choice.brief() ? List.of(ModelMetric.BRIEF) : ModelMetric.ALL));
        }
        return rows;
    }

    /** The position of one scrape. It is a name, not an index, because a later scrape may replace the list of models. */
    private final class Scrape implements StreamedResponse.ChunkSource {
        private int metricIndex;
        private @Nullable Row lastRow;

        @Override
        public CompletableFuture<byte[]> readChunk() {
            return CompletableFuture.supplyAsync(this::createChunk, NodeEndpoints.SCRAPE_EXECUTOR);
        }

        private byte[] createChunk() {
            if (metricIndex == 0 && lastRow == null) {
                sortedRows = selectRows();
            }
            text.setLength(0);
            while (text.length() < CHUNK_BYTES && metricIndex < ModelMetric.ALL.size()) {
                continueMetric(ModelMetric.ALL.get(metricIndex));
            }
            return text.toString().getBytes(UTF_8);
        }

        private void continueMetric(ModelMetric metric) {
            int index = 0;
            if (lastRow == null) {
                metric.appendHeader(text);
            } else {
                index = Math.abs(Collections.binarySearch(sortedRows, lastRow, BY_NAME) + 1);
            }
            for (Row row : sortedRows.subList(index, sortedRows.size())) {
                if (row.metrics().contains(metric)) {
                    metric.appendSeries(text, row.model(), row.replies());
                }
                if (text.length() >= CHUNK_BYTES) {
                    lastRow = row;
                    return;
                }
            }
            metricIndex++;
            lastRow = null;
        }
    }
}
