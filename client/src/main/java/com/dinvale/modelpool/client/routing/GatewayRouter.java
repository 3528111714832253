package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to a pool's gateways with failover, hedging, retry budgets and a deadline timer, without decoding their
 * bodies. The Java client and the proxy are built on it. Critical models have a shard of their own, which is a thread with
 * its connections, so that other traffic cannot delay them. Thread-safe.
 */
public final class GatewayRouter {
    private static final long FIRST_CONNECTION_SECONDS = 5;

    private final Map<String, ModelProfile> profiles = new ConcurrentHashMap<>();
    private final RouterCounters counters = new RouterCounters();
    private final EventLoopShard criticalShard;
    private final EventLoopShard sharedShard;
    private final List<EventLoopShard> bulkShards;
    private final List<EventLoopShard> shards;
    private final AtomicInteger nextBulkIndex = new AtomicInteger();

    /**
     * Starts to connect. The loops stay the caller's.
     *
     * @param bulkLoops take the large requests of the other models in turn; if empty, {@code sharedLoop} does
     */
    public GatewayRouter(
            RouterSettings settings, EventLoop criticalLoop, EventLoop sharedLoop, List<EventLoop> bulkLoops) {
        shards = Stream.concat(Stream.of(criticalLoop, sharedLoop), bulkLoops.stream())
                .map(loop -> new EventLoopShard(loop, settings, profiles, counters))
                .toList();
        criticalShard = shards.get(0);
        sharedShard = shards.get(1);
        bulkShards = bulkLoops.isEmpty() ? List.of(sharedShard) : shards.subList(2, shards.size());
        shards.forEach(shard -> shard.getLoop().execute(shard::start));
    }

    /** Blocks until a gateway has answered, all have failed, or 5 s have passed. */
    public void awaitFirstConnection() {
        CompletableFuture.allOf(
                        shards.stream().map(EventLoopShard::getFirstConnection).toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, FIRST_CONNECTION_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Returns false until a gateway has described the model, which its first call asks for. */
    public boolean isCritical(String modelName) {
        return profiles.getOrDefault(modelName, ModelProfile.UNKNOWN).critical();
    }

    /** Returns {@link GatewayRequest#NO_TIMEOUT} until a gateway has described the model. */
    public long getDeadlineNanos(String modelName) {
        ModelProfile profile = profiles.get(modelName);
        return profile == null ? GatewayRequest.NO_TIMEOUT : profile.deadlineNanos();
    }

    /** Has a gateway describe the model again if that is due. {@code fields} are those of a {@link GatewayRequest}. */
    public void refreshProfile(String modelName, List<AsciiString> fields) {
        EventLoopShard shard = getShard(isCritical(modelName));
        if (shard.getLoop().inEventLoop()) {
            shard.refreshProfile(modelName, fields);
        } else {
            shard.getLoop().execute(() -> shard.refreshProfile(modelName, fields));
        }
    }

    private EventLoopShard getShard(boolean critical) {
        return critical ? criticalShard : sharedShard;
    }

    public EventLoop getLoop(boolean critical) {
        return getShard(critical).getLoop();
    }

    public RouterCounters getCounters() {
        return counters;
    }

    public CompletableFuture<GatewayCounts> countGateways(boolean critical) {
        return CompletableFuture.supplyAsync(getShard(critical)::countGateways, getLoop(critical));
    }

    /** Names each gateway with its last error. */
    public CompletableFuture<String> describeGateways() {
        return CompletableFuture.supplyAsync(criticalShard::describeGateways, criticalShard.getLoop());
    }

    /** Creates the failure of a call that the caller itself ends. */
    public Failure createFailure(Reason reason, String modelName, String detail) {
        return RoutedCall.createFailure(
                reason,
                modelName,
                profiles.getOrDefault(modelName, ModelProfile.UNKNOWN).fallback(),
                detail);
    }

    /**
     * Starts a call, and returns the action that cancels it.
     *
     * @throws RejectedExecutionException if the loops have stopped
     */
    public Runnable startCall(GatewayRequest request, ReplyListener listener) {
        return submitCall(request, listener, /* bodyComplete= */ true)::cancel;
    }

    /**
     * Starts a large call with the head of its body, so that a gateway can refuse it before the caller has the rest
     * (journal/gateway-pressure.md).
     */
    public PartialCall startPartialCall(GatewayRequest request, ReplyListener listener) {
        return submitCall(request, listener, /* bodyComplete= */ false);
    }

    private PendingCall submitCall(GatewayRequest request, ReplyListener listener, boolean bodyComplete) {
        boolean critical = isCritical(request.modelName());
        EventLoopShard shard =
                critical || (bodyComplete && request.body().readableBytes() <= BufferBudget.MAX_SMALL_BYTES)
                        ? getShard(critical)
                        : bulkShards.get(Math.floorMod(nextBulkIndex.getAndIncrement(), bulkShards.size()));
        PendingCall pending = new PendingCall(shard, request, listener, bodyComplete);
        if (pending.shard.getLoop().inEventLoop()) {
            pending.start();
        } else {
            pending.shard.getLoop().execute(pending::start);
        }
        return pending;
    }

    /** Runs {@code task} on any thread, once every shard has run the cancellations so far. Does nothing during a shutdown. */
    public void runAfterCancellations(Runnable task) {
        AtomicInteger remainingCount = new AtomicInteger(shards.size());
        for (EventLoopShard shard : shards) {
            if (!shard.getLoop().isShuttingDown()) {
                shard.getLoop().execute(() -> {
                    if (remainingCount.decrementAndGet() == 0) {
                        task.run();
                    }
                });
            }
        }
    }

    /** Ends the calls in progress without a result, and closes the connections. */
    public void close() {
        shards.forEach(shard -> shard.getLoop().execute(shard::close));
    }

    private static final class PendingCall implements PartialCall {
        private final EventLoopShard shard;
        private final GatewayRequest request;
        private final ReplyListener listener;
        private final boolean bodyComplete;
        private @Nullable RoutedCall call;

        PendingCall(EventLoopShard shard, GatewayRequest request, ReplyListener listener, boolean bodyComplete) {
            this.bodyComplete = bodyComplete;
            this.shard = shard;
            this.request = request;
            this.listener = listener;
        }

        void start() {
            call = shard.startCall(request, listener, bodyComplete);
        }

        @Override
        public void completeBody(ByteBuf body) {
            if (shard.getLoop().isShuttingDown()) {
                body.release();
            } else {
                shard.getLoop().execute(() -> Objects.requireNonNull(call).completeBody(body));
            }
        }

        /** Cancels the call, in a task that follows the one that starts it. */
        @Override
        public void cancel() {
            if (!shard.getLoop().isShuttingDown()) {
                shard.getLoop().execute(() -> {
                    if (call != null) {
                        call.cancel();
                    }
                });
            }
        }
    }
}
