package com.dinvale.modelpool.proxy;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.client.ModelPoolClient;
import com.dinvale.modelpool.client.routing.BufferBudget;
import com.dinvale.modelpool.client.routing.Connector;
import com.dinvale.modelpool.client.routing.GatewayCounts;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import com.dinvale.modelpool.client.routing.RouterSettings;
import com.dinvale.modelpool.client.routing.TlsContexts;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.RunningNode;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.ConnectionDrain;
import com.dinvale.modelpool.transport.http.ListenerDrain;
import com.dinvale.modelpool.transport.http.ServerConnection;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The inference protocol in front of a {@link GatewayRouter}. One thread accepts connections and runs their handshakes;
 * each then moves to the thread of critical models or to that of the others.
 */
public final class ProxyNode implements RunningNode {
    private static final Logger LOG = LoggerFactory.getLogger(ProxyNode.class);
    private static final int MAX_CONNECTIONS_PER_PORT = 8192;
    private static final Duration SWEEP_PERIOD = Duration.ofMillis(250);
    /** Requests that were sent before the caller saw the drain arrive within this time. */
    private static final Duration DRAIN_GRACE = Duration.ofMillis(500);

    /** Three eighths of the heap in {@code proxy.options}. */
    private static final long REQUEST_HEAP_BYTES = 96 << 20;

    private final ProxySettings settings;
    private final List<NodeLoop> loops;
    private final NodeLoop acceptLoop;
    private final ProxyContext context;
    private final Set<CallerChannel> connections = ConcurrentHashMap.newKeySet();
    private final Transport.Listener httpListener;
    private final Transport.Listener grpcListener;
    private int loggedReadyCount = -1;
    private volatile boolean draining;

    /** Returns once the proxy listens on both ports, which it opens only after its warm-up. */
    public static ProxyNode start(ProxySettings settings) {
        return start(settings, System::nanoTime);
    }

    /** See {@link RouterSettings#detectorClock}. */
    static ProxyNode start(ProxySettings settings, LongSupplier detectorClock) {
        List<NodeLoop> loops = Stream.concat(
                        Stream.of("proxy-accept", "proxy-critical", "proxy-shared"),
                        Collections.nCopies(settings.bulkThreadCount(), "proxy-bulk").stream())
                .map(name ->
                        new NodeLoop(name, name.equals("proxy-critical") ? Thread.MAX_PRIORITY : Thread.NORM_PRIORITY))
                .toList();
        try {
            return new ProxyNode(settings, loops, detectorClock);
        } catch (RuntimeException e) {
            loops.forEach(NodeLoop::close);
            throw e;
        }
    }

    private ProxyNode(ProxySettings settings, List<NodeLoop> loops, LongSupplier detectorClock) {
        this.settings = settings;
        this.loops = loops;
        acceptLoop = loops.getFirst();
        InetSocketAddress listenAddress =
                new InetSocketAddress(settings.grpcAddress().host(), 0);
        settings.security().checkListener(listenAddress);
        BufferBudget budget = new BufferBudget(settings.bufferLimitBytes());
        Path authorityFile = settings.authorityFile();
        GatewayRouter router = new GatewayRouter(
                new RouterSettings(
                        settings.gatewayAddresses(),
                        settings.zone(),
                        new Connector(
                                EpollSocketChannel.class,
                                authorityFile == null ? null : TlsContexts.trustAuthorityFile(authorityFile)),
                        budget,
                        settings.discovery(),
                        /* retryOverloads= */ false,
                        /* enforceModelDeadlines= */ true,
                        detectorClock),
                loops.get(1).getEventLoop(),
                loops.get(2).getEventLoop(),
                loops.stream().skip(3).map(NodeLoop::getEventLoop).toList());
        context = new ProxyContext(
                router,
                budget,
                new RequestHeapBudget(REQUEST_HEAP_BYTES),
                new ReplySpool(settings.bufferLimitBytes()),
                new LocalEndpoints(router, settings.security(), () -> !draining, new ProxyMetrics(router, budget)),
                !settings.allowAnonymous() && !listenAddress.getAddress().isLoopbackAddress(),
                () -> draining,
                new LongAdder(),
                new AtomicInteger());
        router.awaitFirstConnection();
        if (settings.warmUpLimit().isPositive()) {
            warmUp();
        }
        Transport transport = new Transport(acceptLoop, settings.security());
        httpListener = listen(transport, settings.httpAddress(), TlsCredentials.Usage.HTTP_SERVER);
        grpcListener = listen(transport, settings.grpcAddress(), TlsCredentials.Usage.GRPC_SERVER);
        acceptLoop.execute(() -> acceptLoop.scheduleRepeating(SWEEP_PERIOD.toNanos(), this::sweepConnections));
        LOG.info("proxy serves REST on port {} and gRPC on port {}", getHttpPort(), getGrpcPort());
    }

    /** The Java client's warm-up, sent through the proxy, compiles the path between a caller and a gateway. */
    private void warmUp() {
        Address loopback = new Address(InetAddress.getLoopbackAddress().getHostAddress(), 0);
        try (Transport.Listener listener =
                listen(new Transport(acceptLoop, Security.LOOPBACK), loopback, TlsCredentials.Usage.GRPC_SERVER)) {
            ModelPoolClient.builder(List.of(new Address(loopback.host(), listener.getPort())))
                    .setDiscovery(false)
                    .setWarmupLimit(settings.warmUpLimit())
                    .build()
                    .close();
        }
    }

    private Transport.Listener listen(Transport transport, Address address, TlsCredentials.Usage usage) {
        return transport.listen(address, usage, MAX_CONNECTIONS_PER_PORT, (Channel channel) -> {
            CallerChannel caller = new CallerChannel(context, channel, usage == TlsCredentials.Usage.GRPC_SERVER);
            caller.connection.install();
            connections.add(caller);
            channel.closeFuture().addListener(closed -> {
                connections.remove(caller);
                caller.execute(caller.connection::closeRequests);
            });
        });
    }

    private void sweepConnections() {
        visitConnections(connection -> {
            if (draining) {
                connection.retireConnection(/* serverExits= */ true);
            }
            connection.checkTimeouts(
                    System.nanoTime(), /* idleTimeoutNanos= */ Long.MAX_VALUE, OpenRequest.TRANSFER_TIMEOUT.toNanos());
        });
        context.router().countGateways(/* critical= */ true).thenAcceptAsync(this::logReadyCount, acceptLoop);
    }

    private void logReadyCount(GatewayCounts counts) {
        if (counts.readyCount() == loggedReadyCount || draining) {
            return;
        }
        loggedReadyCount = counts.readyCount();
        if (counts.readyCount() > 0) {
            LOG.info("{} of {} gateways are ready", counts.readyCount(), counts.knownCount());
        } else {
            context.router().describeGateways().thenAccept(errors -> LOG.warn("no gateway is ready: {}", errors));
        }
    }

    private void visitConnections(Consumer<ServerConnection> visitor) {
        connections.forEach(caller -> caller.execute(() -> visitor.accept(caller.connection)));
    }

    public int getHttpPort() {
        return httpListener.getPort();
    }

    public int getGrpcPort() {
        return grpcListener.getPort();
    }

    /** Frees the ports at once for a successor. Calls that outlast the drain timeout get the proxy's fallback. */
    @Override
    public void drainAndStop() {
        LOG.info("draining");
        ListenerDrain.closeListeners(List.of(httpListener.channel(), grpcListener.channel()));
        draining = true;
        acceptLoop.execute(this::sweepConnections);
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, DRAIN_GRACE.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        ConnectionDrain drain =
                new ConnectionDrain(context.openCallCount()::intValue, connections::size, settings.drainTimeout());
        drain.awaitCalls();
        context.router().close();
        drain.awaitConnections(() -> visitConnections(ServerConnection::closeForShutdown));
        loops.forEach(NodeLoop::close);
    }
}
