package com.dinvale.modelpool.gateway.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Exposes the router's counters. Those of all models can exceed the heap, so they follow the node's other metrics in
 * chunks, each of which is created when its predecessor has been sent.
 */
public final class RoutingMetrics implements MeterBinder {
    private static final int CHUNK_BYTES = 16 << 10;
    private static final Comparator<ModelSummary> BY_NAME = Comparator.comparing(ModelSummary::model);

    private final NodeLoop loop;
    private final Router<?> router;
    private volatile Function<String, ReplyCounts> replyCounts = _ -> ReplyCounts.NONE;

    // Confined to the scrape thread. All scrapes in progress share them.
    private final StringBuilder text = new StringBuilder();
    private List<ModelSummary> sortedModels = List.of();

    public RoutingMetrics(NodeLoop loop, Router<?> router) {
        this.loop = loop;
        this.router = router;
    }

    /** {@code source} finds the counts of a model by its name, on any thread. */
    public void setReplyCounts(Function<String, ReplyCounts> source) {
        replyCounts = source;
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

    /** The position of one scrape. It is a name, not an index, because a later scrape may replace the list of models. */
    private final class Scrape implements StreamedResponse.ChunkSource {
        private int metricIndex;
        private @Nullable ModelSummary lastModel;

        @Override
        public CompletableFuture<byte[]> readChunk() {
            return CompletableFuture.supplyAsync(this::createChunk, NodeEndpoints.SCRAPE_EXECUTOR);
        }

        private byte[] createChunk() {
            if (metricIndex == 0 && lastModel == null) {
                sortedModels = loop.callAndWait(router::summarizeModels).stream()
                        .sorted(BY_NAME)
                        .toList();
            }
            text.setLength(0);
            while (text.length() < CHUNK_BYTES && metricIndex < ModelMetric.ALL.size()) {
                continueMetric(ModelMetric.ALL.get(metricIndex));
            }
            return text.toString().getBytes(UTF_8);
        }

        private void continueMetric(ModelMetric metric) {
            int index = 0;
            if (lastModel == null) {
                metric.appendHeader(text);
            } else {
                index = Math.abs(Collections.binarySearch(sortedModels, lastModel, BY_NAME) + 1);
            }
            for (ModelSummary model : sortedModels.subList(index, sortedModels.size())) {
                metric.appendSeries(text, model, replyCounts.apply(model.model()));
                if (text.length() >= CHUNK_BYTES) {
                    lastModel = model;
                    return;
                }
            }
            metricIndex++;
            lastModel = null;
        }
    }
}
