package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.gateway.InferenceBackend;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.HttpHandler;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;

/** The Open Inference Protocol over gRPC and REST, on the gateway's event loop. Its methods are thread-safe. */
public final class Frontend implements MeterBinder, AutoCloseable {
    private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    private static final long DRAIN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    /** Requests that were sent before the client saw the drain arrive within this time. */
    private static final long DRAIN_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Off loopback, callers need a client key unless {@code allowAnonymous} is set. */
    public record Settings(Address httpAddress, Address grpcAddress, boolean allowAnonymous) {}

    private final FrontendState state;
    private final Transport.Listener httpListener;
    private final Transport.Listener grpcListener;
    private final Scheduler.Timer sweepTimer;

    /** Opens both ports. {@code endpoints} gets the HTTP requests that are not for a model or for server metadata. */
    public static Frontend start(
            Transport transport, InferenceBackend backend, Settings settings, HttpHandler endpoints) {
        boolean keysRequired = !settings.allowAnonymous()
                && !(isLoopback(settings.httpAddress()) && isLoopback(settings.grpcAddress()));
        return new Frontend(
                transport, new FrontendState(transport.getLoop(), backend, keysRequired), settings, endpoints);
    }

    private static boolean isLoopback(Address address) {
        InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
        return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
    }

    Frontend(Transport transport, FrontendState state, Settings settings, HttpHandler endpoints) {
        this.state = state;
        httpListener = transport.listen(
                settings.httpAddress(),
                TlsCredentials.Usage.HTTP_SERVER,
                FrontendState.MAX_REST_CONNECTIONS,
                channel -> channel.pipeline().addLast(new RestConnection(state, endpoints, channel)));
        try {
            grpcListener = transport.listen(
                    settings.grpcAddress(),
                    TlsCredentials.Usage.GRPC_SERVER,
                    FrontendState.MAX_GRPC_CONNECTIONS,
                    channel -> Http2ServerConnection.install(state, endpoints, channel));
        } catch (RuntimeException e) {
            httpListener.close();
            throw e;
        }
        sweepTimer =
                state.loop.callAndWait(() -> state.loop.scheduleRepeating(SWEEP_PERIOD_NANOS, state::sweepConnections));
    }

    public int getHttpPort() {
        return httpListener.getPort();
    }

    public int getGrpcPort() {
        return grpcListener.getPort();
    }

    /**
     * Asks clients to go elsewhere, with GOAWAY and {@code Connection: close}. The future completes once every call has
     * ended and its reply is written. The backend refuses new calls in the meantime.
     */
    public CompletableFuture<Void> drain() {
        CompletableFuture<Void> drained = new CompletableFuture<>();
        state.loop.execute(() -> {
            state.draining = true;
            grpcListener.close();
            List.copyOf(state.connections).forEach(ClientConnection::startDrain);
            state.loop.schedule(DRAIN_GRACE_NANOS, () -> pollDrain(drained));
        });
        return drained;
    }

    private void pollDrain(CompletableFuture<Void> drained) {
        if (state.openCallCount == 0) {
            drained.complete(null);
        } else {
            state.loop.schedule(DRAIN_POLL_NANOS, () -> pollDrain(drained));
        }
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        registerGauge(registry, "connections", "Open client connections", it -> it.connections.size());
        registerGauge(
                registry,
                "open_calls",
                "Inference calls from their first byte to their reply's last",
                it -> it.openCallCount);
        registerGauge(registry, "buffered_bytes", "Bytes reserved for request and reply bodies", it ->
                (double) it.budget.getReservedBytes());
        registerCounter(registry, "buffer_refusals", "Calls refused at a limit on buffers or streams", it ->
                (double) it.bufferRefusalCount);
        registerCounter(registry, "slow_clients", "Calls ended because the client sent or read too slowly", it ->
                (double) it.slowClientCount);
        registerCounter(registry, "invalid_requests", "Malformed, oversized or unauthorized requests", it ->
                (double) it.invalidRequestCount);
        registerCounter(registry, "throttled_reads", "Times that a flooding connection waited for its turn", it ->
                (double) it.readScheduler.getThrottleCount());
    }

    private void registerGauge(
            MeterRegistry registry, String name, String description, ToDoubleFunction<FrontendState> value) {
        Gauge.builder("modelpool_gateway_" + name, state, value)
                .description(description)
                .register(registry);
    }

    private void registerCounter(
            MeterRegistry registry, String name, String description, ToDoubleFunction<FrontendState> value) {
        FunctionCounter.builder("modelpool_gateway_" + name, state, value)
                .description(description)
                .register(registry);
    }

    /** Closes the ports and every connection, which cancels their calls. */
    @Override
    public void close() {
        state.loop.execute(() -> {
            httpListener.close();
            grpcListener.close();
            sweepTimer.cancel();
            List.copyOf(state.connections).forEach(connection -> connection.channel.close());
            state.codecThreads.close();
        });
    }
}
