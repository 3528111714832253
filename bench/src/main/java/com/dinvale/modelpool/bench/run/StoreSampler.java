package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.HistoryEvent.StoreRead;
import com.dinvale.modelpool.launcher.ClusterManifest;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Adds up what the store sends after the warm-up, from its metrics, across restarts of the store. */
final class StoreSampler {
    private static final Pattern SERIES =
            Pattern.compile("(?m)^modelpool_store_sent_bytes_total\\{[^}]*digest=\"([^\"]+)\"[^}]*} (\\S+)$");
    private static final int INTERVAL_SECONDS = 5;

    private final RunContext context;
    private final Address store;
    private final MetricsClient client;
    private final Map<String, Long> sentBytes = new TreeMap<>();
    private Map<String, Long> counters = Map.of();
    private boolean sampled;

    StoreSampler(RunContext context, ClusterManifest manifest) {
        this.context = context;
        Path authorityFile = manifest.findAuthorityFile();
        store = manifest.selectNodes(NodeRole.STORE).getFirst().parseHttpAddress();
        client = new MetricsClient(
                authorityFile == null ? null : authorityFile.resolveSibling(NodeRole.MONITOR.getLabel()));
    }

    void runSampling() throws InterruptedException {
        for (int second = 0; ; second += INTERVAL_SECONDS) {
            context.getClock().sleepUntil(context.getClock().convertScenarioTime(second));
            client.fetchMetrics(store).ifPresent(this::addCounters);
        }
    }

    private void addCounters(String metrics) {
        Map<String, Long> current = new HashMap<>();
        SERIES.matcher(metrics)
                .results()
                .forEach(series -> current.put(series.group(1), (long) Double.parseDouble(series.group(2))));
        current.forEach((digest, bytes) -> {
            long previous = counters.getOrDefault(digest, 0L);
            if (sampled && bytes != previous) {
                sentBytes.merge(digest, bytes > previous ? bytes - previous : bytes, Long::sum);
            }
        });
        counters = current;
        sampled = true;
    }

    /** Records the totals. Call it after {@link #runSampling} has stopped. */
    void recordTotals() {
        client.fetchMetrics(store).ifPresent(this::addCounters);
        client.close();
        if (!sampled) {
            context.recordError("the store at " + store + " never answered GET /metrics");
        }
        context.getHistory()
                .addEvent(new StoreRead(
                        sentBytes.values().stream().mapToLong(Long::longValue).sum(), sentBytes));
    }
}
