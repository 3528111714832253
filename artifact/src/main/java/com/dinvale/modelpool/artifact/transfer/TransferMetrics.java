package com.dinvale.modelpool.artifact.transfer;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.ToDoubleFunction;

/** Counters that the transfer loop writes and a scrape reads. */
final class TransferMetrics {
    long storeBytes;
    long peerBytes;
    long sentBytes;
    long cacheHitCount;
    long corruptFileCount;
    long corruptChunkCount;
    long sourceFailureCount;
    long rerouteCount;
    long fetchCount;
    long fetchNanos;
    long failedFetchCount;

    void bindTo(MeterRegistry registry) {
        addCounter(
                registry,
                "received.bytes",
                "Artifact bytes received",
                metrics -> (double) metrics.storeBytes,
                "source",
                "store");
        addCounter(
                registry,
                "received.bytes",
                "Artifact bytes received",
                metrics -> (double) metrics.peerBytes,
                "source",
                "peer");
        addCounter(registry, "sent.bytes", "Artifact bytes sent to peers", metrics -> (double) metrics.sentBytes);
        addCounter(registry, "cache.hits", "Artifacts found on disk", metrics -> (double) metrics.cacheHitCount);
        addCounter(registry, "corrupt.files", "Cached files that failed verification", metrics ->
                (double) metrics.corruptFileCount);
        addCounter(registry, "corrupt.chunks", "Received chunks that failed verification", metrics ->
                (double) metrics.corruptChunkCount);
        addCounter(registry, "source.failures", "Failed reads from a peer or the store", metrics ->
                (double) metrics.sourceFailureCount);
        addCounter(registry, "reroutes", "Fetches that moved to a much faster source", metrics ->
                (double) metrics.rerouteCount);
        addCounter(registry, "fetches", "Completed fetches", metrics -> (double) metrics.fetchCount);
        addCounter(registry, "fetch.seconds", "Time that completed fetches took", metrics -> metrics.fetchNanos / 1e9);
        addCounter(registry, "fetch.failures", "Failed fetches", metrics -> (double) metrics.failedFetchCount);
    }

    private void addCounter(
            MeterRegistry registry,
            String name,
            String description,
            ToDoubleFunction<TransferMetrics> value,
            String... tags) {
        FunctionCounter.builder("modelpool.worker.artifact." + name, this, value)
                .description(description)
                .tags(tags)
                .register(registry);
    }
}
