package com.dinvale.modelpool.client.routing;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to a pool's gateways with failover, hedging, retry budgets and a deadline timer, without decoding their
 * bodies. The Java client and the proxy are built on it. Critical models have a lane of their own, which is a thread with
 * its connections, so that other traffic cannot delay them. Thread-safe.
 */
public final class GatewayRouter {
    private static final long FIRST_CONNECTION_SECONDS = 5;

    private final Map<String, ModelProfile> profiles = new ConcurrentHashMap<>();
    private final RouterCounters counters = new RouterCounters();
    private final Lane criticalLane;
    private final Lane sharedLane;

    /** Starts to connect. The loops stay the caller's. */
    public GatewayRouter(RouterSettings settings, EventLoop criticalLoop, EventLoop sharedLoop) {
        criticalLane = new Lane(criticalLoop, settings, profiles, counters);
        sharedLane = new Lane(sharedLoop, settings, profiles, counters);
        criticalLoop.execute(criticalLane::start);
        sharedLoop.execute(sharedLane::start);
    }

    /** Blocks until a gateway has answered, all have failed, or 5 s have passed. */
    public void awaitFirstConnection() {
        CompletableFuture.allOf(criticalLane.getFirstConnection(), sharedLane.getFirstConnection())
                .completeOnTimeout(null, FIRST_CONNECTION_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    /** Returns false until a gateway has described the model, which its first call asks for. */
    public boolean isCritical(String modelName) {
        return profiles.getOrDefault(modelName, ModelProfile.UNKNOWN).critical();
    }

    private Lane getLane(boolean critical) {
        return critical ? criticalLane : sharedLane;
    }

    public EventLoop getLoop(boolean critical) {
        return getLane(critical).getLoop();
    }

    public RouterCounters getCounters() {
        return counters;
    }

    public CompletableFuture<GatewayCounts> countGateways(boolean critical) {
        return CompletableFuture.supplyAsync(getLane(critical)::countGateways, getLoop(critical));
    }

    /** Names each gateway with its last error. */
    public CompletableFuture<String> describeGateways() {
        return CompletableFuture.supplyAsync(criticalLane::describeGateways, criticalLane.getLoop());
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
        PendingCall pending = new PendingCall(getLane(isCritical(request.modelName())), request, listener);
        if (pending.lane.getLoop().inEventLoop()) {
            pending.start();
        } else {
            pending.lane.getLoop().execute(pending::start);
        }
        return pending;
    }

    /** Ends the calls in progress without a result, and closes the connections. */
    public void close() {
        criticalLane.getLoop().execute(criticalLane::close);
        sharedLane.getLoop().execute(sharedLane::close);
    }

    private static final class PendingCall implements Runnable {
        private final Lane lane;
        private final GatewayRequest request;
        private final ReplyListener listener;
        private @Nullable RoutedCall call;

        PendingCall(Lane lane, GatewayRequest request, ReplyListener listener) {
            this.lane = lane;
            this.request = request;
            this.listener = listener;
        }

        void start() {
            call = lane.startCall(request, listener);
        }

        /** Cancels the call, in a task that follows the one that starts it. */
        @Override
        public void run() {
            if (!lane.getLoop().isShuttingDown()) {
                lane.getLoop().execute(() -> {
                    if (call != null) {
                        call.cancel();
                    }
                });
            }
        }
    }
}
