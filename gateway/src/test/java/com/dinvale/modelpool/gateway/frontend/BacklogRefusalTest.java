package com.dinvale.modelpool.gateway.frontend;

import static com.dinvale.modelpool.gateway.frontend.RawGrpcClient.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogRefusalTest {
    /** Returns the trailers of a critical call that has waited in its socket for {@code waitMillis}. */
    private static Map<String, String> sendDelayedCall(FrontendFixture fixture, RawGrpcClient client, int waitMillis)
            throws IOException, InterruptedException {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        fixture.loop.execute(() -> {
            paused.complete(null);
            resumed.join();
        });
        paused.join();
        int streamId;
        try {
            streamId = client.sendInference(createRequest("critical", new byte[1]));
            Thread.sleep(waitMillis);
        } finally {
            resumed.complete(null);
        }
        return client.readResponse(streamId).trailers();
    }

    @ParameterizedTest
    @CsvSource({"false, NO_CAPACITY", "true, POLICY_STALE"})
    void shedCriticalCallFailsOverOnlyFromAnImpairedGateway(boolean impaired, String expectedReason)
            throws IOException, InterruptedException {
        try (FrontendFixture fixture = new FrontendFixture();
                RawGrpcClient client = new RawGrpcClient(fixture.frontend.getGrpcPort())) {
            fixture.setDeadline(Duration.ofMillis(200));
            fixture.impaired = impaired;
            client.callMethod("ModelInfer", createRequest("critical", new byte[1]));

            Map<String, String> trailers = Map.of();
            for (int waitMillis = 60; waitMillis < 4000 && fixture.state.shedCount.sum() == 0; waitMillis *= 2) {
                trailers = sendDelayedCall(fixture, client, waitMillis);
            }

            assertThat(fixture.state.shedCount.sum()).isOne();
            assertThat(trailers).containsEntry("modelpool-reason", expectedReason);
            fixture.waitUntilIdle();
        }
    }
}
