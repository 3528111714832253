package com.dinvale.modelpool.gateway.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.RouterHost;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.http.HttpCall;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import com.dinvale.modelpool.transport.http.StreamedResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RoutingMetricsTest {
    @AutoClose
    private final NodeLoop loop = new NodeLoop("metrics-test");

    private final Router<String> router = loop.callAndWait(
            () -> new Router<>(loop, new Random(1), new IdleHost(), RoutingOptions.createDefault("gateway")));
    private final Map<String, ReplyCounts> recentReplies = new ConcurrentHashMap<>();
    private final HttpHandler endpoints = createEndpoints();

    private HttpHandler createEndpoints() {
        RoutingMetrics metrics = new RoutingMetrics(loop, router);
        metrics.setReplyCounts(() -> recentReplies);
        return metrics.extendEndpoints(new NodeEndpoints(Security.LOOPBACK, () -> true, _ -> {}));
    }

    private static final class IdleHost implements RouterHost<String> {
        @Override
        public boolean hasLease() {
            return true;
        }

        @Override
        public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback callback) {}

        @Override
        public void reportDemand(DemandReport report) {}

        @Override
        public int getPayloadBytes(String payload) {
            return payload.length();
        }

        @Override
        public void releasePayload(String payload) {}
    }

    private void applyModels(int revision, IntStream modelIndexes, int reserveCount) {
        Policy.Builder policy = Policy.newBuilder().setRevision(revision);
        modelIndexes.forEach(index -> policy.addModelsBuilder()
                .setName("model-" + index)
                .setReserveReplicas(index < reserveCount ? 1 : 0)
                .setQuotaRate(1)
                .setQuotaBurst(1)
                .setDeadlineNanos(1_000_000_000));
        loop.callAndWait(() -> {
            router.applyPolicy(new PolicySnapshot(policy.build()));
            return true;
        });
    }

    private static StreamedResponse.ChunkSource startScrape(HttpHandler endpoints) {
        HttpCall call = new HttpCall(
                HttpMethod.GET,
                new QueryStringDecoder("/metrics"),
                EmptyHttpHeaders.INSTANCE,
                ByteBuffer.allocate(0),
                null);
        return ((StreamedResponse) endpoints.handleCall(call).join()).getChunks();
    }

    private static String readScrape(StreamedResponse.ChunkSource scrape) {
        StringBuilder text = new StringBuilder();
        for (byte[] chunk = scrape.readChunk().join();
                chunk.length > 0;
                chunk = scrape.readChunk().join()) {
            assertThat(chunk.length).isLessThan(32 << 10);
            text.append(new String(chunk, UTF_8));
        }
        return text.toString();
    }

    private static List<String> listResultSeries(String text) {
        return text.lines().filter(line -> line.contains("\"OK\"")).toList();
    }

    private static String formatResults(String model, int count) {
        return "modelpool_gateway_requests_total{model=\"" + model + "\",outcome=\"result\",reason=\"OK\"} " + count
                + ".0";
    }

    private void recordResults(int modelIndex, int count) {
        ReplyCounts counts = recentReplies.computeIfAbsent("model-" + modelIndex, _ -> new ReplyCounts());
        IntStream.range(0, count).forEach(_ -> counts.recordResult(1));
    }

    @Test
    void smallPoolIsScrapedInFullInSmallChunksWhileItChanges() {
        applyModels(1, IntStream.range(0, 600), 0);
        StreamedResponse.ChunkSource scrape = startScrape(endpoints);
        String firstChunk = new String(scrape.readChunk().join(), UTF_8);

        applyModels(2, IntStream.range(2, 600), 0);
        startScrape(endpoints).readChunk().join();

        assertThat(listResultSeries(firstChunk + readScrape(scrape)))
                .hasSize(600)
                .doesNotHaveDuplicates()
                .contains(formatResults("model-7", 0));
    }

    @Test
    void largePoolHasSeriesForReservesAndBusiestModelsAndAnExactSum() {
        applyModels(1, IntStream.range(0, 50_000), 3);
        IntStream.range(100, 5100).forEach(index -> recordResults(index, 1));
        recordResults(40_000, 9);
        String first = readScrape(startScrape(endpoints));

        IntStream.range(10_000, 15_000).forEach(index -> recordResults(index, 2));
        recordResults(40_000, 1);
        String second = readScrape(startScrape(endpoints));

        assertThat(second.length()).isBetween(2_000_000, 5_000_000);
        // Beside the models with one result, there are three reserves, the busiest model and the others.
        int firstOtherCount = 5000 - (listResultSeries(first).size() - 5);
        int secondOtherCount = 2 * (5000 - (listResultSeries(second).size() - 5));
        assertThat(listResultSeries(first))
                .contains(
                        formatResults("model-2", 0),
                        formatResults("model-40000", 9),
                        formatResults("(other)", firstOtherCount));
        assertThat(listResultSeries(second))
                .contains(
                        formatResults("model-2", 0),
                        formatResults("model-40000", 10),
                        formatResults("(other)", firstOtherCount + secondOtherCount));
    }

    @Test
    void eachOfThousandsOfReservesKeepsOneSeries() {
        applyModels(1, IntStream.range(0, 20_000), 8000);

        String text = readScrape(startScrape(endpoints));

        assertThat(text.length()).isLessThan(5_000_000);
        assertThat(text.lines().filter(line -> line.startsWith("modelpool_gateway_ready_replicas{")))
                .hasSize(8000);
    }
}
