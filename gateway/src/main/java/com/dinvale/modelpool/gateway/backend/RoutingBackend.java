package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.transport.NodeLoop;
import com.dinvale.modelpool.transport.PollCoalescer;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects a {@link Router} to the front ends and the workers. Confined to the gateway's loop. */
public final class RoutingBackend implements InferenceBackend, AutoCloseable {
    private static final long REACHABILITY_PERIOD_NANOS = 250_000_000;

    private final Scheduler.Timer reachabilityTimer;
    private final Router<ByteBuf> router;
    private final NodeLoop loop;
    private final WorkerLinks links;
    private final DegradedPeriod degradedPeriod;
    private final PollCoalescer pollCoalescer;
    private boolean warmedUp;
    private boolean stopping;

    /** {@code leader} gets the reports of unreachable workers. The owner of {@code router} closes it. */
    public RoutingBackend(Transport transport, Router<ByteBuf> router, Consumer<DemandReport> leader) {
        this.router = router;
        loop = transport.getLoop();
        links = new WorkerLinks(transport, router);
        pollCoalescer = new PollCoalescer(loop, router::getActiveCallCount);
        degradedPeriod = new DegradedPeriod(REACHABILITY_PERIOD_NANOS, loop.getNanos());
        reachabilityTimer = transport.getLoop().scheduleRepeating(REACHABILITY_PERIOD_NANOS, () -> {
            degradedPeriod.recordSample(!warmedUp || isImpaired(), loop.getNanos());
            List<String> workerIds = links.listUnreachableWorkers();
            if (!workerIds.isEmpty()) {
                leader.accept(DemandReport.newBuilder()
                        .addAllUnreachableWorkerIds(workerIds)
                        .build());
            }
        });
    }

    public void applyDirectory(WorkerDirectory changes) {
        links.applyDirectory(changes);
    }

    public boolean isMissingWorkers() {
        return links.isMissingWorkers();
    }

    public int getAnsweringWorkerCount() {
        return links.getAnsweringCount();
    }

    public Router<ByteBuf> getRouter() {
        return router;
    }

    /** Readiness waits for this. */
    public void markWarmedUp() {
        warmedUp = true;
    }

    /** Ends readiness. Calls are still admitted until the router drains. */
    public void markStopping() {
        stopping = true;
    }

    @Override
    public @Nullable CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call) {
        pollCoalescer.recordCall();
        loop.startEvent();
        try {
            return router.startCall(call);
        } finally {
            loop.endEvent();
        }
    }

    @Override
    public void setCallLoops(CallLoops callLoops) {
        links.setCallLoops(callLoops);
    }

    @Override
    public boolean isReady() {
        return warmedUp && !stopping && !router.isDraining() && router.hasLease() && links.hasFinishedFirstDial();
    }

    @Override
    public PolicySnapshot getPolicy() {
        return router.getPolicy();
    }

    @Override
    public boolean hasLease() {
        return router.hasLease();
    }

    @Override
    public boolean isImpaired() {
        return !router.hasLease() || router.isImpaired();
    }

    @Override
    public boolean wasDegradedSince(long sinceNanos) {
        return degradedPeriod.wasDegradedSince(sinceNanos, loop.getNanos());
    }

    @Override
    public void recordRefusal(String modelName, Caller caller, Reason reason) {
        router.recordRefusal(modelName, caller, reason);
    }

    @Override
    public boolean isModelReady(String modelName, String digest) {
        return router.isModelReady(modelName, digest);
    }

    @Override
    public @Nullable ModelSignature findSignature(String modelName, String digest) {
        return router.findSignature(modelName, digest);
    }

    @Override
    public Runnable awaitSignature(String modelName, String digest, Consumer<@Nullable Failure> onEnded) {
        return router.awaitSignature(modelName, digest, onEnded);
    }

    /** Closes the links to workers. */
    @Override
    public void close() {
        reachabilityTimer.cancel();
        links.close();
    }
}
