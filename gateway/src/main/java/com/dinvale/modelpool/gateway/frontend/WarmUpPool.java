package com.dinvale.modelpool.gateway.frontend;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.dinvale.modelpool.api.Address;
import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Completed;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.DispatchMode;
import com.dinvale.modelpool.api.proto.GatewayMember;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.ProbeReply;
import com.dinvale.modelpool.api.proto.Refused;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.Started;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.api.tensor.Tensor;
import com.dinvale.modelpool.api.tensor.TensorBatch;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.RouterHost;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.gateway.backend.ByteBufPayloads;
import com.dinvale.modelpool.gateway.backend.RoutingBackend;
import com.dinvale.modelpool.transport.EventClock;
import com.dinvale.modelpool.transport.Transport;
import com.dinvale.modelpool.transport.link.Link;
import com.dinvale.modelpool.transport.link.LinkListener;
import com.dinvale.modelpool.transport.link.LinkProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Stands in for the rest of a pool during the warm-up: a fixed policy, and workers on loopback that run no model. */
final class WarmUpPool implements RouterHost<ByteBuf>, ByteBufPayloads {
    static final String CRITICAL_MODEL = "warm-up-critical";
    static final String SHARED_MODEL = "warm-up-shared";
    /** Its quota refuses nearly every request. */
    static final String REFUSED_MODEL = "warm-up-refused";

    private static final String DIGEST = Digests.formatDigest(new byte[32]);
    private static final int WORKER_COUNT = 4;
    private static final int SLOT_COUNT = 16;
    private static final long SERVICE_NANOS = 1_000_000;

    private final Scheduler scheduler;
    private final RoutingBackend backend;
    private final ByteBuf outputs;
    private final WarmUpQuota quota;
    private final PolicySnapshot policy = new PolicySnapshot(Policy.newBuilder()
            .setClusterId("warm-up")
            .setRevision(1)
            .addModels(createModel(CRITICAL_MODEL)
                    .setPriority(Priority.CRITICAL)
                    .setReserveSlots(WORKER_COUNT * SLOT_COUNT / 2.0))
            .addModels(createModel(SHARED_MODEL))
            .addModels(createModel(REFUSED_MODEL).setQuotaRate(20).setQuotaBurst(4))
            .addAllGateways(WarmUpQuota.GATEWAY_IDS.stream()
                    .map(id -> GatewayMember.newBuilder().setId(id).build())
                    .toList())
            .build());

    /** The workers' listeners close with the loop of {@code transport}. */
    WarmUpPool(Transport transport, RoutingOptions options) {
        scheduler = new EventClock(transport.getLoop());
        quota = new WarmUpQuota(scheduler, policy);
        List<Tensor> tensors =
                List.of(Tensor.createBytes("output", Digests.getHex(DIGEST).getBytes(US_ASCII)));
        ByteBuffer encoded = ByteBuffer.allocate(TensorBatch.getEncodedSize(tensors));
        TensorBatch.encodeTensors(tensors, encoded);
        outputs = Unpooled.wrappedBuffer(encoded.flip());
        WorkerDirectory.Builder directory = WorkerDirectory.newBuilder();
        for (int index = 0; index < WORKER_COUNT; index++) {
            String workerId = "warm-up-" + index;
            int port = LinkProtocol.createDispatch()
                    .listen(transport, WarmUp.LOOPBACK, () -> new Worker(workerId))
                    .getPort();
            directory.addAdded(WorkerAddress.newBuilder()
                    .setWorkerId(workerId)
                    .setLinkAddress(new Address(WarmUp.LOOPBACK.host(), port).toString()));
        }
        backend =
                new RoutingBackend(transport, new Router<>(scheduler, new SplittableRandom(), this, options), _ -> {});
        backend.getRouter().applyPolicy(policy);
        backend.applyDirectory(directory.build());
        backend.markWarmedUp();
    }

    private static ModelPolicy.Builder createModel(String name) {
        return ModelPolicy.newBuilder()
                .setName(name)
                .addApproved(ApprovedArtifact.newBuilder().setDigest(DIGEST))
                .setActiveDigest(DIGEST)
                .setDeadlineNanos(2_000_000_000L)
                .setFallback("none")
                .setQuotaRate(1e6)
                .setQuotaBurst(1e6);
    }

    RoutingBackend getBackend() {
        return backend;
    }

    void close() {
        backend.close();
        backend.getRouter().close();
    }

    @Override
    public boolean hasLease() {
        return true;
    }

    @Override
    public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback callback) {
        if (model.getName().equals(REFUSED_MODEL)) {
            quota.acquireToken(REFUSED_MODEL, callback);
        } else {
            callback.onTokenGranted();
        }
    }

    @Override
    public void reportDemand(DemandReport report) {}

    /** Completes every dispatch at once, except that it refuses some as busy. */
    private final class Worker implements LinkListener<GatewayMessage, WorkerMessage> {
        private final String workerId;
        private @Nullable Link<WorkerMessage> link;

        Worker(String workerId) {
            this.workerId = workerId;
        }

        @Override
        public void onOpened(Link<WorkerMessage> opened) {
            link = opened;
            ReplicaTable.Builder table = ReplicaTable.newBuilder()
                    .setReadsParameters(true)
                    .setWorkerId(workerId)
                    .setPolicyRevision(1)
                    .setSlotCount(SLOT_COUNT);
            for (ModelPolicy model : policy.listModels()) {
                table.addReplicas(ReplicaStatus.newBuilder()
                        .setModel(model.getName())
                        .setDigest(DIGEST)
                        .setState(ReplicaState.READY)
                        .setServiceNanos(SERVICE_NANOS)
                        .setExclusiveSlots(model.getPriority() == Priority.CRITICAL ? SLOT_COUNT / 2 : 0));
            }
            sendMessage(WorkerMessage.newBuilder().setReplicaTable(table), Unpooled.EMPTY_BUFFER);
        }

        @Override
        public void onMessage(GatewayMessage message, ByteBuf payload) {
            if (message.hasProbe()) {
                sendMessage(
                        WorkerMessage.newBuilder()
                                .setProbeReply(ProbeReply.newBuilder()
                                        .setProbeId(message.getProbe().getProbeId())
                                        .setHealthy(true)),
                        Unpooled.EMPTY_BUFFER);
            } else if (message.hasDispatch()) {
                answerDispatch(message.getDispatch());
            }
        }

        private void answerDispatch(Dispatch dispatch) {
            long attemptId = dispatch.getAttemptId();
            if (dispatch.getMode() != DispatchMode.QUEUE) {
                if (attemptId % 16 == 0) {
                    sendMessage(
                            WorkerMessage.newBuilder()
                                    .setRefused(Refused.newBuilder()
                                            .setAttemptId(attemptId)
                                            .setFreeInNanos(SERVICE_NANOS / 10)),
                            Unpooled.EMPTY_BUFFER);
                    return;
                }
                sendMessage(
                        WorkerMessage.newBuilder()
                                .setStarted(Started.newBuilder().setAttemptId(attemptId)),
                        Unpooled.EMPTY_BUFFER);
            }
            sendMessage(
                    WorkerMessage.newBuilder()
                            .setCompleted(Completed.newBuilder()
                                    .setAttemptId(attemptId)
                                    .setServiceNanos(SERVICE_NANOS)
                                    .setQueueNanos(attemptId % 2)
                                    .setBacklog((int) (attemptId % 2))),
                    outputs.retainedDuplicate());
        }

        private void sendMessage(WorkerMessage.Builder message, ByteBuf payload) {
            Objects.requireNonNull(link)
                    .send(message.setClockNanos(scheduler.getNanos()).build(), payload);
        }

        @Override
        public void onClosed(String cause) {}
    }
}
