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
    long fetchCount;
    long fetchNanos;
    long failedFetchCount;

    void bindTo(MeterRegistry registry) {
        addCounter(registry, "received.bytes", metrics -> (double) metrics.storeBytes, "source", "store");
        addCounter(registry, "received.bytes", metrics -> (double) metrics.peerBytes, "source", "peer");
        addCounter(registry, "sent.bytes", metrics -> (double) metrics.sentBytes);
        addCounter(registry, "cache.hits", metrics -> (double) metrics.cacheHitCount);
        addCounter(registry, "corrupt.files", metrics -> (double) metrics.corruptFileCount);
        addCounter(registry, "corrupt.chunks", metrics -> (double) metrics.corruptChunkCount);
        addCounter(registry, "source.failures", metrics -> (double) metrics.sourceFailureCount);
        addCounter(registry, "fetches", metrics -> (double) metrics.fetchCount);
        addCounter(registry, "fetch.seconds", metrics -> metrics.fetchNanos / 1e9);
        addCounter(registry, "fetch.failures", metrics -> (double) metrics.failedFetchCount);
    }

    private void addCounter(
            MeterRegistry registry, String name, ToDoubleFunction<TransferMetrics> value, String... tags) {
        FunctionCounter.builder("modelpool.worker.artifact." + name, this, value)
                .tags(tags)
                .register(registry);
    }
}
