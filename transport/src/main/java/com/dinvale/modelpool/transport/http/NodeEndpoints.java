package com.dinvale.modelpool.transport.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Health and {@code /metrics}, which every node serves. Any other path is answered with 404. */
public final class NodeEndpoints implements HttpHandler {
    private static final ProcessHandle PROCESS = ProcessHandle.current();

    /** One thread, so that no number of scrapes takes more than one CPU. */
    public static final Executor SCRAPE_EXECUTOR = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("metrics").daemon().factory());

    private static final int MAX_WAITING_SCRAPES = 64;

    private final Semaphore scrapePermits = new Semaphore(MAX_WAITING_SCRAPES);
    private final Security security;
    private final BooleanSupplier readiness;
    private final MeterBinder meters;
    private @Nullable PrometheusMeterRegistry registry;

    /**
     * @param readiness called on the server's event loop
     * @param meters called before each scrape, off the event loop, so it may register meters for new models. Meters read
     *     the node's plain counters; the request path never calls Micrometer.
     */
    public NodeEndpoints(Security security, BooleanSupplier readiness, MeterBinder meters) {
        this.security = security;
        this.readiness = readiness;
        this.meters = meters;
    }

    @Override
    public CompletableFuture<FullHttpResponse> handleCall(HttpCall call) {
        String path = call.uri().rawPath();
        if (path.equals("/metrics") && (security.getCredentials() == null || call.peerRole() != null)) {
            if (!scrapePermits.tryAcquire()) {
                return CompletableFuture.completedFuture(
                        HttpReply.createError(503, MAX_WAITING_SCRAPES + " scrapes are waiting already"));
            }
            return CompletableFuture.supplyAsync(this::scrapeMetrics, SCRAPE_EXECUTOR)
                    .whenComplete((response, error) -> scrapePermits.release());
        }
        return CompletableFuture.completedFuture(
                switch (path) {
                    case "/v2/health/live" -> HttpReply.createJson(200, "{\"live\":true}");
                    case "/v2/health/ready", "/health" -> {
                        boolean ready = readiness.getAsBoolean();
                        yield HttpReply.createJson(ready ? 200 : 503, "{\"live\":true,\"ready\":" + ready + "}");
                    }
                    case "/metrics" ->
                        HttpReply.createError(401, "/metrics needs a client certificate from the cluster's authority");
                    default -> HttpReply.createError(404, "no endpoint for " + call.method() + " " + path);
                });
    }

    private static double readCpuSeconds(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
    }

    /** The registry is created by the first scrape, which keeps it out of a node's start-up. */
    private synchronized FullHttpResponse scrapeMetrics() {
        if (registry == null) {
            registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
            new JvmMemoryMetrics().bindTo(registry);
            new JvmThreadMetrics().bindTo(registry);
            new FileDescriptorMetrics().bindTo(registry);
            FunctionCounter.builder("process.cpu.seconds", PROCESS, NodeEndpoints::readCpuSeconds)
                    .description("User and system CPU time of this process")
                    .register(registry);
            TlsCredentials credentials = security.getCredentials();
            if (credentials != null) {
                Gauge.builder(
                                "modelpool.tls.certificate.expiry.timestamp.seconds",
                                () -> credentials.getExpiry().getEpochSecond())
                        .description("When this node's certificate expires")
                        .register(registry);
            }
        }
        meters.bindTo(registry);
        return HttpReply.createResponse(
                200,
                "text/plain; version=0.0.4; charset=utf-8",
                registry.scrape().getBytes(UTF_8));
    }
}
