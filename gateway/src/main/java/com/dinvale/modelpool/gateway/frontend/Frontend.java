package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.gateway.backend.InferenceBackend;
import com.dinvale.modelpool.gateway.backend.ReplyCounts;
import com.dinvale.modelpool.gateway.telemetry.CallRecord;
import com.dinvale.modelpool.gateway.telemetry.UsageMeter;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.ConnectionDrain;
import com.dinvale.modelpool.transport.http.HttpHandler;
import com.dinvale.modelpool.transport.http.ListenerDrain;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * The Open Inference Protocol over gRPC and REST. The backend is called on the transport's loop, large bodies are read
 * on its I/O loops, and handshakes run on loops of their own. Its methods are thread-safe.
 */
public final class Frontend implements MeterBinder, AutoCloseable {
    private static final Duration DRAIN_POLL_PERIOD = Duration.ofMillis(20);

    /** How long the connections may take to close. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    /** After {@code maxConnectionAge}, unless that is zero, a client is asked to reconnect. */
    public record Settings(Address httpAddress, Address grpcAddress, KeyMode keyMode, Duration maxConnectionAge) {
        /** Fails if the ports could not be opened now. */
        public void checkAddresses(Security security) {
            ClientListener.checkAddress(security, httpAddress);
            ClientListener.checkAddress(security, grpcAddress);
        }
    }

    final List<HandshakeQueue> handshakeQueues;
    private final FrontendState state;
    private final ClientListener httpListener;
    private final ClientListener grpcListener;
    private final Scheduler.Timer sweepTimer;

    /** Opens both ports. {@code endpoints} gets the HTTP requests that are not for a model or for server metadata. */
    public static Frontend start(
            Transport transport, InferenceBackend backend, Settings settings, HttpHandler endpoints) {
        return new Frontend(
                transport,
                new FrontendState(transport, backend, settings.keyMode(), settings.maxConnectionAge()),
                settings,
                endpoints);
    }

    Frontend(Transport transport, FrontendState state, Settings settings, HttpHandler endpoints) {
        this.state = state;
        Security security = transport.getSecurity();
        int handshakeLoopCount = security.getCredentials() == null
                ? 1
                : Math.ceilDiv(transport.getIoLoops().getBulkLoops().size(), 2);
        handshakeQueues = Stream.generate(() -> new HandshakeQueue(state, new NodeLoop("client-accept")))
                .limit(handshakeLoopCount)
                .toList();
        try {
            httpListener = new ClientListener(
                    state,
                    security,
                    new ClientListener.Port(
                            settings.httpAddress(),
                            TlsCredentials.Usage.HTTP_SERVER,
                            state.restConnectionCount,
                            FrontendState.MAX_REST_CONNECTIONS,
                            accepted -> FrontendService.install(accepted, endpoints, /* http2= */ false)),
                    handshakeQueues);
            grpcListener = new ClientListener(
                    state,
                    security,
                    new ClientListener.Port(
                            settings.grpcAddress(),
                            TlsCredentials.Usage.GRPC_SERVER,
                            state.grpcConnectionCount,
                            FrontendState.MAX_GRPC_CONNECTIONS,
                            accepted -> FrontendService.install(accepted, endpoints, /* http2= */ true)),
                    handshakeQueues);
        } catch (RuntimeException e) {
            handshakeQueues.forEach(queue -> queue.loop.close());
            throw e;
        }
        NodeLoop loop = transport.getLoop();
        loop.execute(() -> state.backend.setCallLoops(state.callLoops));
        sweepTimer = loop.callAndWait(() -> loop.scheduleRepeating(state.tuning.sweepPeriodNanos(), state::startSweep));
    }

    public int getHttpPort() {
        return httpListener.getPortNumber();
    }

    public int getGrpcPort() {
        return grpcListener.getPortNumber();
    }

    /** Each of {@code listeners} gets every inference call at its terminal reply, on the call's event loop. */
    public void setCallListeners(List<Consumer<CallRecord>> listeners) {
        state.callListeners = List.copyOf(listeners);
    }

    public void setUsageMeter(UsageMeter usage) {
        state.usage = usage;
    }

    /** Returns the replies since the previous call, by model. Any thread may call this. */
    public Map<String, ReplyCounts> takeReplyCounts() {
        return state.accounts.takeReplyCounts();
    }

    /** Asks the present clients to reconnect soon, because a load balancer now has another gateway to choose. */
    public void rebalanceConnections() {
        state.connections.forEach(connection -> connection.execute(connection::retireSoon));
    }

    /**
     * Closes the ports, asks clients to go elsewhere with GOAWAY and {@code Connection: close}, and blocks until every
     * reply has arrived. {@code stopAdmission} runs once the requests in transit have arrived. Calls that are open
     * after {@code timeout} get a fallback, and the result is then false.
     */
    public boolean drain(Duration timeout, Runnable stopAdmission) {
        // First, so that a client that is asked to reconnect is refused at once.
        ListenerDrain.closeListeners(List.of(httpListener.getChannel(), grpcListener.getChannel()));
        state.draining = true;
        state.connections.forEach(connection -> connection.execute(connection::retire));
        waitUntil(() -> false, Duration.ofNanos(state.tuning.drainGraceNanos()));
        stopAdmission.run();
        ConnectionDrain drain = new ConnectionDrain(state::countOpenCalls, state.connections::size, timeout);
        boolean finished = drain.awaitCalls();

        drain.awaitConnections(
                () -> state.connections.forEach(connection -> connection.execute(connection::closeForShutdown)));
        return finished;
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        long startNanos = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            LockSupport.parkNanos(DRAIN_POLL_PERIOD.toNanos());
        }
        return true;
    }

    @Override
    public void bindTo(MeterRegistry registry) {
        registerGauge(registry, "connections", "Open client connections", it -> it.connections.size());
        registerGauge(
                registry,
                "call_threads_active",
                "1 while small calls are spread over several threads, because one would be saturated",
                it -> it.callLoops.isActive() ? 1 : 0);
        registerGauge(
                registry,
                "open_calls",
                "Inference calls from their first byte to their reply's last",
                FrontendState::countOpenCalls);
        registerGauge(registry, "buffered_bytes", "Bytes reserved for request and reply bodies", it ->
                (double) it.budget.getReservedBytes());
        registerCounter(
                registry,
                "buffer_refusals",
                "Calls refused at a limit on buffers or streams",
                state.bufferRefusalCount);
        registerCounter(
                registry,
                "backlog_refusals",
                "Calls refused because they had waited too long for this gateway to read them",
                state.shedCount);
        registerCounter(
                registry,
                "slow_clients",
                "Calls ended because the client sent or read too slowly",
                state.slowClientCount);
        registerCounter(
                registry,
                "invalid_requests",
                "Malformed, oversized or unauthorized requests",
                state.invalidRequestCount);
        registerCounter(
                registry,
                "throttled_reads",
                "Times that a flooding connection waited for its turn",
                state.throttleCount);
        registerCounter(registry, "handshakes", "TLS handshakes with clients that were started", state.handshakeCount);
        registerCounter(
                registry,
                "abandoned_handshakes",
                "Client connections that closed while they waited for a TLS handshake",
                state.abandonedHandshakeCount);
    }

    private void registerGauge(
            MeterRegistry registry, String name, String description, ToDoubleFunction<FrontendState> value) {
        Gauge.builder("modelpool_gateway_" + name, state, value)
                .description(description)
                .register(registry);
    }

    private static void registerCounter(MeterRegistry registry, String name, String description, LongAdder count) {
        FunctionCounter.builder("modelpool_gateway_" + name, count, LongAdder::doubleValue)
                .description(description)
                .register(registry);
    }

    /** Closes the ports and every connection, which cancels their calls. Must not be called on an event loop. */
    @Override
    public void close() {
        state.routingLoop.loop.execute(sweepTimer::cancel);
        handshakeQueues.forEach(queue -> queue.loop.close());
        state.connections.forEach(connection -> connection.execute(connection.channel::close));
        waitUntil(state.connections::isEmpty, CLOSE_TIMEOUT);
        state.callLoops.close();
        state.codecThreads.close();
    }
}
