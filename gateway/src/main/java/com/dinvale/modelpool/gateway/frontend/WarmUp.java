package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.transport.IoLoops;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.Security;
import com.dinvale.modelpool.transport.TlsCredentials;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.http.NodeEndpoints;
import io.netty.handler.codec.http2.Http2Exception;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.SocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the request path. A temporary front end, router and set of links, on loops of their own, serve
 * loopback traffic that never reaches the pool (journal/gateway-warm-up.md). What is left at the time limit runs slowly
 * while the gateway serves, because live traffic does not compile the refusals that the first overload needs.
 */
public final class WarmUp {
    static final Address LOOPBACK = new Address("127.0.0.1", 0);
    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    /** Each batch has one REST request, so this is above the 5,000 calls after which HotSpot's C2 compiles a method. */
    private static final int BATCH_COUNT = 12_000;

    /** These have every kind of request. */
    private static final int LOADING_BATCH_COUNT = 50;

    /** New connections take paths that compiled code must not treat as impossible. */
    private static final int BATCHES_PER_CONNECTION = 250;

    /** One batch in this many has a large request on each protocol, which takes several reads and another loop. */
    private static final int LARGE_BATCH_INTERVAL = 10;

    /** After the time limit, each batch is followed by a pause of this many times its duration. */
    private static final int PAUSE_FACTOR = 4;

    private static final long MAX_PAUSE_NANOS = 100_000_000;
    private static final Duration MAX_BACKGROUND_TIME = Duration.ofMinutes(1);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final int LARGE_ELEMENT_BYTES = 100 << 10;
    private static final List<String> MODELS =
            List.of(WarmUpPool.CRITICAL_MODEL, WarmUpPool.SHARED_MODEL, WarmUpPool.REFUSED_MODEL);

    private final List<byte[]> grpcMessages = new ArrayList<>();
    private final List<byte[]> restRequests = new ArrayList<>();
    private final List<byte[]> largeGrpcMessages = new ArrayList<>();
    private final List<byte[]> largeRestRequests = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private final int maxBatchCount;
    private final long endNanos;
    private final CompletableFuture<Void> loaded;
    private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
    private int batchCount;
    private int resultCount;

    private WarmUp(Duration timeLimit, int maxBatchCount, CompletableFuture<Void> loaded) {
        this.loaded = loaded;
        this.maxBatchCount = maxBatchCount;
        endNanos = System.nanoTime() + timeLimit.plus(MAX_BACKGROUND_TIME).toNanos();
        for (String model : MODELS) {
            largeGrpcMessages.add(WarmUpClient.createGrpcMessage(model, LARGE_ELEMENT_BYTES, false));
            largeRestRequests.add(WarmUpClient.createRestRequest(model, LARGE_ELEMENT_BYTES, true));
            for (int variant = 0; variant < 4; variant++) {
                int elementBytes = variant < 2 ? 2048 : 60;
                grpcMessages.add(WarmUpClient.createGrpcMessage(model, elementBytes, variant % 2 == 0));
                restRequests.add(WarmUpClient.createRestRequest(model, elementBytes, variant % 2 == 0));
            }
        }
    }

    /**
     * Calls {@code onReady} once, after {@code timeLimit} at most, and blocks for up to a minute more. Completes
     * {@code loaded} by then, as soon as the classes of the request path are loaded. Returns the number of results. A failure
     * is only logged.
     */
    public static int runWarmUp(
            Security security,
            RoutingOptions options,
            Duration timeLimit,
            CompletableFuture<Void> loaded,
            Runnable onReady) {
        return runWarmUp(security, options, timeLimit, BATCH_COUNT, loaded, onReady);
    }

    static int runWarmUp(
            Security security,
            RoutingOptions options,
            Duration timeLimit,
            int maxBatchCount,
            CompletableFuture<Void> loaded,
            Runnable onReady) {
        if (!timeLimit.isPositive()) {
            loaded.complete(null);
            onReady.run();
            return 0;
        }
        long startNanos = System.nanoTime();
        WarmUp warmUp = new WarmUp(timeLimit, maxBatchCount, loaded);
        CompletableFuture<Void> reported = warmUp.ready
                .completeOnTimeout(true, timeLimit.toNanos(), TimeUnit.NANOSECONDS)
                .thenRun(() -> loaded.complete(null))
                .thenRun(onReady);
        try (NodeLoop loop = new NodeLoop("warm-up", Thread.MIN_PRIORITY);
                IoLoops ioLoops = IoLoops.startLoops(loop, 0, 1)) {
            WarmUpPool pool = loop.callAndWait(() -> new WarmUpPool(new Transport(loop, Security.LOOPBACK), options));
            try (Frontend frontend = Frontend.start(
                    new Transport(loop, security, ioLoops),
                    pool.getBackend(),
                    new Frontend.Settings(LOOPBACK, LOOPBACK, KeyMode.OPTIONAL, Duration.ZERO),
                    new NodeEndpoints(security, () -> true, registry -> {}))) {
                warmUp.sendTraffic(createSocketFactory(security), frontend);
            } finally {
                loop.execute(pool::close);
            }
        } catch (IOException | Http2Exception | RuntimeException e) {
            LOG.warn("the warm-up ended early, so the first requests may be slow", e);
        }
        warmUp.ready.complete(true);
        reported.join();
        LOG.info(
                "warmed up with {} results in {} ms", warmUp.resultCount, (System.nanoTime() - startNanos) / 1_000_000);
        return warmUp.resultCount;
    }

    private static SocketFactory createSocketFactory(Security security) {
        TlsCredentials credentials = security.getCredentials();
        return credentials == null
                ? SocketFactory.getDefault()
                : TrustedAuthorities.createClientContext(
                                credentials.getDirectory().resolve(TlsCredentials.AUTHORITY_FILE))
                        .getSocketFactory();
    }

    private boolean isFinished() {
        return batchCount >= maxBatchCount || System.nanoTime() - endNanos > 0;
    }

    private byte[] drawRequest(List<byte[]> requests) {
        return requests.get(random.nextInt(requests.size()));
    }

    private void sendTraffic(SocketFactory sockets, Frontend frontend) throws IOException, Http2Exception {
        while (!isFinished()) {
            try (WarmUpClient client = new WarmUpClient(sockets, frontend, READ_TIMEOUT)) {
                do {
                    long batchStartNanos = System.nanoTime();
                    for (int count = 1 + random.nextInt(4); count > 0; count--) {
                        client.addGrpcCall(drawRequest(grpcMessages));
                    }
                    boolean large = batchCount % LARGE_BATCH_INTERVAL == 0;
                    if (large) {
                        client.addGrpcCall(drawRequest(largeGrpcMessages));
                    }
                    if (batchCount % 100 == 0) {
                        client.addCancelledCall(grpcMessages.getFirst());
                    }
                    resultCount += client.exchangeBatch(drawRequest(large ? largeRestRequests : restRequests));
                    if (batchCount == LOADING_BATCH_COUNT) {
                        loaded.complete(null);
                    }
                    if (ready.isDone()) {
                        LockSupport.parkNanos(
                                Math.min(PAUSE_FACTOR * (System.nanoTime() - batchStartNanos), MAX_PAUSE_NANOS));
                    }
                } while (++batchCount % BATCHES_PER_CONNECTION != 0 && !isFinished());
            }
        }
    }
}
