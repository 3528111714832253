package com.dinvale.modelpool.gateway.backend;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.RouterHost;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.gateway.Coordination;
import com.dinvale.modelpool.gateway.InferenceBackend;
import com.dinvale.modelpool.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Connects a {@link Router} to the front ends, the coordination and the workers. Confined to the gateway's loop. */
public final class RoutingBackend<C extends Coordination> implements InferenceBackend, AutoCloseable {
    private static final long REACHABILITY_PERIOD_NANOS = 250_000_000;

    private final Scheduler.Timer reachabilityTimer;
    private final Router<ByteBuf> router;
    private final WorkerLinks links;
    private final C coordination;
    private volatile PolicySnapshot appliedPolicy = PolicySnapshot.NONE;
    private boolean warmedUp;
    private boolean stopping;

    /** {@code coordinationFactory} gets the listener to which the coordination must report. */
    public RoutingBackend(
            Transport transport, RoutingOptions options, Function<Coordination.Listener, C> coordinationFactory) {
        router = new Router<>(transport.getLoop(), new SplittableRandom(), new Host(), options);
        links = new WorkerLinks(transport, router);
        coordination = coordinationFactory.apply(new Coordination.Listener() {
            @Override
            public void onPolicy(PolicySnapshot policy) {
                router.applyPolicy(policy);
                appliedPolicy = policy;
            }

            @Override
            public void onWorkerDirectory(WorkerDirectory changes) {
                links.applyDirectory(changes);
            }

            @Override
            public void onBlockedModels(BlockedModels blocked) {
                router.applyBlockedModels(blocked);
            }

            @Override
            public boolean isReady() {
                return RoutingBackend.this.isReady();
            }
        });
        reachabilityTimer = transport.getLoop().scheduleRepeating(REACHABILITY_PERIOD_NANOS, this::reportUnreachable);
    }

    private void reportUnreachable() {
        List<String> workerIds = links.listUnreachableWorkers();
        if (!workerIds.isEmpty()) {
            coordination.reportDemand(DemandReport.newBuilder()
                    .addAllUnreachableWorkerIds(workerIds)
                    .build());
        }
    }

    public C getCoordination() {
        return coordination;
    }

    public Router<ByteBuf> getRouter() {
        return router;
    }

    /** Readiness waits for this. */
    public void markWarmedUp() {
        warmedUp = true;
    }

    /** Ends readiness. Calls are still admitted until {@link #startDrain}. */
    public void markStopping() {
        stopping = true;
    }

    public void startDrain() {
        router.startDrain();
        coordination.startDrain();
    }

    @Override
    public @Nullable CallHandle<ByteBuf> startCall(InferenceCall<ByteBuf> call) {
        return router.startCall(call);
    }

    @Override
    public boolean isReady() {
        return warmedUp && !stopping && !router.isDraining() && coordination.hasLease() && links.hasFinishedFirstDial();
    }

    @Override
    public PolicySnapshot getPolicy() {
        return appliedPolicy;
    }

    @Override
    public boolean hasLease() {
        return coordination.hasLease();
    }

    @Override
    public void recordRefusal(String modelName, Reason reason) {
        router.recordRefusal(modelName, reason);
    }

    @Override
    public boolean isModelReady(String modelName, String digest) {
        return router.isModelReady(modelName, digest);
    }

    @Override
    public @Nullable ModelSignature findSignature(String modelName, String digest) {
        return router.findSignature(modelName, digest);
    }

    /** Closes the links to workers, but not the coordination. */
    @Override
    public void close() {
        reachabilityTimer.cancel();
        links.close();
        router.close();
    }

    private final class Host implements RouterHost<ByteBuf> {
        @Override
        public boolean hasLease() {
            return coordination.hasLease();
        }

        @Override
        public boolean isImpaired() {
            return coordination.isImpaired() || links.isMissingWorkers();
        }

        @Override
        public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback callback) {
            coordination.acquireToken(model, duplicate, callback);
        }

        @Override
        public void reportDemand(DemandReport report) {
            coordination.reportDemand(report);
        }

        @Override
        public int getPayloadBytes(ByteBuf payload) {
            return payload.readableBytes();
        }

        @Override
        public long computeChecksum(ByteBuf payload) {
            CRC32C checksum = new CRC32C();
            for (ByteBuffer buffer : payload.nioBuffers()) {
                checksum.update(buffer);
            }
            return checksum.getValue();
        }

        @Override
        public void releasePayload(ByteBuf payload) {
            payload.release();
        }
    }
}
