package com.dinvale.modelpool.gateway;

import com.dinvale.modelpool.gateway.backend.RoutingBackend;
import com.dinvale.modelpool.gateway.backend.RoutingMetrics;
import com.dinvale.modelpool.gateway.coordination.GatewayCoordination;
import com.dinvale.modelpool.gateway.frontend.Frontend;
import com.dinvale.modelpool.gateway.frontend.Warmup;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.NodeSettings;
import com.dinvale.modelpool.transport.RunningNode;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gateway: the protocol front ends, the router and the coordination with other nodes, on one event loop. */
public final class GatewayNode implements RunningNode {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayNode.class);

    private final NodeLoop loop;
    private final GatewaySettings settings;
    private final RoutingBackend<GatewayCoordination> backend;
    private final Frontend frontend;

    /** Returns once the gateway listens on all of its ports. */
    public static GatewayNode start(NodeSettings node, GatewaySettings settings) {
        NodeLoop loop = new NodeLoop("gateway");
        try {
            return new GatewayNode(loop, node, settings);
        } catch (RuntimeException e) {
            loop.close();
            throw e;
        }
    }

    private GatewayNode(NodeLoop loop, NodeSettings node, GatewaySettings settings) {
        this.loop = loop;
        this.settings = settings;
        Transport transport = new Transport(loop, node.security());
        backend = loop.callAndWait(() -> new RoutingBackend<>(
                transport,
                settings.routing(),
                listener -> new GatewayCoordination(
                        transport, node, settings.linkPort(), settings.grpcPort(), settings.controllers(), listener)));
        Queue<MeterBinder> unboundMeters = new ConcurrentLinkedQueue<>(
                List.of(backend.getCoordination(), new RoutingMetrics(loop, backend.getRouter())));
        frontend = Frontend.start(
                transport,
                backend,
                new Frontend.Settings(
                        node.getListenAddress(node.httpPort()),
                        node.getListenAddress(settings.grpcPort()),
                        settings.allowAnonymous()),
                new GatewayEndpoints(
                        () -> backend.isReady() && !backend.getCoordination().isEjected(),
                        new NodeEndpoints(
                                node.security(), backend::isReady, registry -> bindMeters(unboundMeters, registry))));
        unboundMeters.add(frontend);
        Thread.ofPlatform()
                .name("warm-up-client")
                .daemon()
                .start(() -> Warmup.runWarmup(
                        node.security(),
                        settings.routing(),
                        settings.warmupLimit(),
                        () -> loop.execute(backend::markWarmedUp)));
        LOG.info("gateway serves REST on port {} and gRPC on port {}", frontend.getHttpPort(), frontend.getGrpcPort());
    }

    /** Binds each one once, because the registry warns about a meter that it has already. */
    private static void bindMeters(Queue<MeterBinder> unboundMeters, MeterRegistry registry) {
        for (MeterBinder meters = unboundMeters.poll(); meters != null; meters = unboundMeters.poll()) {
            meters.bindTo(registry);
        }
    }

    @Override
    public void drainAndStop() {
        LOG.info("draining");
        loop.execute(backend::startDrain);
        boolean drained = frontend.drain()
                .thenApply(done -> true)
                .completeOnTimeout(false, settings.drainTimeout().toNanos(), TimeUnit.NANOSECONDS)
                .join();
        if (!drained) {
            LOG.warn("requests were still open after the drain timeout of {}", settings.drainTimeout());
        }
        frontend.close();
        loop.execute(() -> {
            backend.close();
            backend.getCoordination().close();
        });
        loop.close();
    }
}
