package com.dinvale.modelpool.bench.run;

import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.bench.history.HistoryEvent.StoreRead;
import com.dinvale.modelpool.launcher.ClusterManifest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Adds up what the store sends after the warm-up, from its metrics, across restarts of the store. */
final class StoreSampler {
    private static final Pattern SERIES = Pattern.compile(
            "(?m)^modelpool_store_(?:\\w*bytes_total\\{[^}]*digest=\"([^\"]+)\"[^}]*}|sent_bytes_total(?:\\{[^}]*})?) (\\S+)$");
    private static final String TOTAL = "";
    private static final int INTERVAL_SECONDS = 5;

    private final RunContext context;
    private final HttpClient http;
    private final HttpRequest request;
    private final Map<String, Long> sentBytes = new TreeMap<>();
    private Map<String, Long> counters = Map.of();

    StoreSampler(RunContext context, ClusterManifest manifest) {
        this.context = context;
        Path authorityFile = manifest.findAuthorityFile();
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        http = (authorityFile == null
                        ? builder
                        : builder.sslContext(TrustedAuthorities.createClientContext(authorityFile)))
                .build();
        request = HttpRequest.newBuilder(URI.create(manifest.store() + "/metrics"))
                .header("Authorization", "Bearer " + manifest.readAdminToken())
                .timeout(Duration.ofSeconds(2))
                .build();
    }

    void runSampling() throws InterruptedException {
        for (int second = 0; ; second += INTERVAL_SECONDS) {
            context.getClock().sleepUntil(context.getClock().convertScenarioTime(second));
            readCounters();
            if (second == 0) {
                sentBytes.clear();
            }
        }
    }

    private void readCounters() throws InterruptedException {
        Map<String, Long> current = new HashMap<>();
        try {
            for (Matcher matcher = SERIES.matcher(http.send(request, HttpResponse.BodyHandlers.ofString())
                            .body());
                    matcher.find(); ) {
                current.put(Objects.requireNonNullElse(matcher.group(1), TOTAL), (long)
                        Double.parseDouble(matcher.group(2)));
            }
        } catch (IOException e) {
            // The store has a fault; the next sample catches up.
            return;
        }
        current.forEach((key, value) -> {
            long previous = counters.getOrDefault(key, 0L);
            sentBytes.merge(key, value >= previous ? value - previous : value, Long::sum);
        });
        counters = current;
    }

    /** Records the totals. Call it after {@link #runSampling} has stopped. */
    void recordTotals() throws InterruptedException {
        readCounters();
        http.shutdownNow();
        Long totalBytes = sentBytes.remove(TOTAL);
        sentBytes.values().removeIf(bytes -> bytes == 0);
        context.getHistory()
                .addEvent(new StoreRead(
                        totalBytes != null
                                ? totalBytes
                                : sentBytes.values().stream()
                                        .mapToLong(Long::longValue)
                                        .sum(),
                        sentBytes));
    }
}
