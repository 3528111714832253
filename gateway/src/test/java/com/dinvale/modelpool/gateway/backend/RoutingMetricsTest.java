package com.dinvale.modelpool.gateway.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.PoolFile;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RoutingMetricsTest {
    @AutoClose
    private final NodeLoop loop = new NodeLoop("metrics-test");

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

    private void applyModels(Router<String> router, int revision, IntStream modelIndexes) {
        Policy.Builder policy = Policy.newBuilder().setRevision(revision);
        modelIndexes.forEach(index -> policy.addModelsBuilder()
                .setName("model-" + index)
                .setQuotaRate(1)
                .setQuotaBurst(1)
                .setDeadlineNanos(1_000_000_000));
        loop.execute(() -> router.applyPolicy(new PolicySnapshot(policy.build())));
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

    @Test
    void largestPoolIsScrapedInSmallChunksWhileItChanges() {
        Router<String> router = loop.callAndWait(
                () -> new Router<>(loop, new Random(1), new IdleHost(), RoutingOptions.createDefault("gateway")));
        HttpHandler endpoints = new RoutingMetrics(loop, router)
                .extendEndpoints(new NodeEndpoints(Security.LOOPBACK, () -> true, _ -> {}));
        applyModels(router, 1, IntStream.range(0, PoolFile.MAX_MODELS));
        StreamedResponse.ChunkSource scrape = startScrape(endpoints);
        List<String> resultSeries = new ArrayList<>();
        int chunkCount = 0;
        for (byte[] chunk = scrape.readChunk().join();
                chunk.length > 0;
                chunk = scrape.readChunk().join()) {
            assertThat(chunk.length).isLessThan(32 << 10);
            new String(chunk, UTF_8)
                    .lines()
                    .filter(line -> line.contains("\"OK\""))
                    .forEach(resultSeries::add);
            if (++chunkCount == 10) {
                applyModels(router, 2, IntStream.range(2, PoolFile.MAX_MODELS));
                startScrape(endpoints).readChunk().join();
            }
        }
        assertThat(resultSeries)
                .hasSize(PoolFile.MAX_MODELS)
                .contains("modelpool_gateway_requests_total{model=\"model-7\",outcome=\"result\",reason=\"OK\"} 0.0");
        assertThat(Set.copyOf(resultSeries)).hasSize(PoolFile.MAX_MODELS);
    }
}
