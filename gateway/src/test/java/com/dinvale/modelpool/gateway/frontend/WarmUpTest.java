package com.dinvale.modelpool.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.transport.CertificateAuthority;
import com.dinvale.modelpool.transport.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
    private static final RoutingOptions OPTIONS = RoutingOptions.createDefault("gateway");

    private final CompletableFuture<Void> loaded = new CompletableFuture<>();
    private final AtomicInteger readyCount = new AtomicInteger();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void getsResultsThroughTheRouterAndItsLinks(boolean tls, @TempDir Path directory) {
        new CertificateAuthority(directory.resolve("authority"))
                .issueCertificate(
                        NodeRole.GATEWAY, List.of("gateway.invalid"), Duration.ofDays(1), directory.resolve("gateway"));
        Security security = tls ? new Security(directory.resolve("gateway"), false) : Security.LOOPBACK;
        var readyCountWhenLoaded = loaded.thenApply(_ -> readyCount.get());
        // About 2,500 of the requests are for models that serve.
        assertThat(WarmUp.runWarmUp(
                        security, OPTIONS, Duration.ofMinutes(2), 1100, loaded, readyCount::incrementAndGet))
                .isGreaterThan(500);
        assertThat(readyCountWhenLoaded).isCompletedWithValue(0);
        assertThat(readyCount).hasValue(1);
    }

    @Test
    void reportsReadinessOnceAtTheTimeLimitAndContinues() {
        assertThat(WarmUp.runWarmUp(
                        Security.LOOPBACK, OPTIONS, Duration.ofNanos(1), 100, loaded, readyCount::incrementAndGet))
                .isGreaterThan(50);
        assertThat(readyCount).hasValue(1);
    }
}
