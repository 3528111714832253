package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.api.Durations;
import com.dinvale.modelpool.gateway.backend.RoutingBackend;
import com.dinvale.modelpool.gateway.backend.RoutingMetrics;
import com.dinvale.modelpool.gateway.coordination.GatewayCoordination;
import com.dinvale.modelpool.gateway.frontend.Frontend;
import com.dinvale.modelpool.gateway.frontend.WarmUp;
import com.dinvale.modelpool.gateway.telemetry.AccessLog;
import com.dinvale.modelpool.gateway.telemetry.CallRecord;
import com.dinvale.modelpool.gateway.telemetry.CallSpans;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway: the router and the coordination with other nodes on one event loop, and I/O loops for large bodies. */
public final class GatewayNode implements RunningNode {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);

    private final NodeLoop loop;
    private final IoLoops ioLoops;
    private final GatewaySettings settings;
    private final GatewayCoordination coordination;
    private final RoutingBackend backend;
    private final Frontend frontend;
    private final @Nullable CallSpans spans;

    /** Returns once the gateway listens on all of its ports. */
    public static GatewayNode start(NodeSettings node, GatewaySettings settings) {
        return start(node, settings, Thread.ofPlatform().name("warm-up-client").daemon()::start);
    }

    static GatewayNode start(NodeSettings node, GatewaySettings settings, Executor warmUpExecutor) {
        NodeLoop loop = new NodeLoop("gateway", Thread.MAX_PRIORITY);
        IoLoops ioLoops = IoLoops.startLoops(loop, settings.criticalIoThreads(), settings.bulkIoThreads());
        try {
            return new GatewayNode(loop, ioLoops, node, settings, warmUpExecutor);
        } catch (RuntimeException e) {
            loop.close();
            ioLoops.close();
            throw e;
        }
    }

    private GatewayNode(
            NodeLoop loop, IoLoops ioLoops, NodeSettings node, GatewaySettings settings, Executor warmUpExecutor) {
        this.loop = loop;
        this.ioLoops = ioLoops;
        this.settings = settings;
        Frontend.Settings frontendSettings = new Frontend.Settings(
                node.getListenAddress(node.httpPort()),
                node.getListenAddress(settings.grpcPort()),
                settings.keyMode(),
                settings.maxConnectionAge());
        // A gateway that cannot serve must not register.
        frontendSettings.checkAddresses(node.security());
        spans = settings.exportsSpans() ? new CallSpans(Map.of()) : null;
        Transport transport = new Transport(loop, node.security(), ioLoops);
        coordination = loop.callAndWait(() -> new GatewayCoordination(
                transport, node, settings.linkPort(), settings.grpcPort(), settings.controllers(), settings.routing()));
        backend = coordination.getBackend();
        RoutingMetrics metrics = new RoutingMetrics(loop, backend.getRouter());
        Queue<MeterBinder> unboundMeters = new ConcurrentLinkedQueue<>(List.of(coordination, metrics));
        CompletableFuture<Void> classesLoaded = new CompletableFuture<>();
        warmUpExecutor.execute(() -> WarmUp.runWarmUp(
                node.security(),
                settings.routing(),
                settings.warmUpLimit(),
                classesLoaded,
                () -> loop.execute(backend::markWarmedUp)));
        // Until then even a refusal would take longer than a critical deadline, while a closed port refuses at once.
        classesLoaded.join();
        frontend = Frontend.start(
                transport,
                backend,
                frontendSettings,
                new GatewayEndpoints(
                        () -> backend.isReady() && !coordination.isEjected(),
                        new DirectoryEndpoint(
                                loop,
                                coordination::encodeDirectory,
                                metrics.extendEndpoints(new NodeEndpoints(
                                        node.security(),
                                        backend::isReady,
                                        registry -> bindMeters(unboundMeters, registry))))));
        unboundMeters.add(frontend);
        metrics.setReplyCounts(frontend::takeReplyCounts);
        frontend.setUsageMeter(coordination.getUsageMeter());
        frontend.setCallListeners(createCallListeners());
        loop.execute(() -> coordination.setPeerReturnListener(frontend::rebalanceConnections));
        LOG.info("gateway serves REST on port {} and gRPC on port {}", frontend.getHttpPort(), frontend.getGrpcPort());
    }

    private List<Consumer<CallRecord>> createCallListeners() {
        List<Consumer<CallRecord>> listeners = new ArrayList<>();
        Double accessLogRatio = settings.accessLogRatio();
        if (accessLogRatio != null) {
            listeners.add(new AccessLog(accessLogRatio));
        }
        if (spans != null) {
            listeners.add(spans);
        }
        return listeners;
    }

    /** Binds each one once, because the registry warns about a meter that it has already. */
    private static void bindMeters(Queue<MeterBinder> unboundMeters, MeterRegistry registry) {
        for (MeterBinder meters = unboundMeters.poll(); meters != null; meters = unboundMeters.poll()) {
            meters.bindTo(registry);
        }
    }

    @Override
    public void drainAndStop() {
        LOG.info(
                "unready; draining in {}",
                Durations.formatNanos(settings.drainDelay().toNanos()));
        loop.execute(backend::markStopping);
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, settings.drainDelay().toNanos(), TimeUnit.NANOSECONDS)
                .join();
        if (!frontend.drain(settings.drainTimeout(), () -> loop.execute(coordination::startDrain))) {
            LOG.warn("requests that were open after the drain timeout of {} got a fallback", settings.drainTimeout());
        }
        frontend.close();
        coordination.flushUsage();
        CompletableFuture<Void> removal = new CompletableFuture<>();
        loop.execute(() -> coordination.leavePool(() -> removal.complete(null)));
        if (spans != null) {
            spans.close();
        }
        removal.join();
        loop.execute(coordination::close);
        loop.close();
        ioLoops.close();
    }
}
