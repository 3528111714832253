package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.core.routing.Router;
import com.dinvale.modelpool.core.routing.RouterHost;
import com.dinvale.modelpool.core.routing.RoutingOptions;
import com.dinvale.modelpool.core.routing.WorkerChannel;
import com.dinvale.modelpool.core.routing.WorkerConnection;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A production {@link Router} without quotas, linked to the workers and the planner of a {@link SimulatedPool}. */
final class SimulatedGateway implements RouterHost<String> {
    private static final long LINK_NANOS = 150_000;
    private static final long DIAL_NANOS = 250_000_000;

    /** The terminal reply to one request. {@code status} is "OK" or the reason of the failure. */
    record Reply(String model, long arrivalNanos, long latencyNanos, String status, String message, String digest) {
        boolean isSuccess() {
            return status.equals("OK");
        }
    }

    final String id;
    final Router<String> router;

    /** Packets between this gateway and these workers are dropped. */
    final Set<String> partitionedWorkers = new HashSet<>();

    /** The gateway gets the policy, as from its peers, but exchanges no message with the leader. */
    boolean leaderUnreachable;

    /** Of each packet to or from a worker. */
    long transitNanos = LINK_NANOS;

    private final SimulatedPool pool;
    private final Map<String, Link> linksByWorker = new HashMap<>();

    SimulatedGateway(SimulatedPool pool, String id) {
        this.pool = pool;
        this.id = id;
        router = new Router<>(pool.scheduler, pool.random, this, new RoutingOptions(id, pool.hedging));
        pool.scheduler.scheduleRepeating(DIAL_NANOS, this::dialWorkers);
    }

    void sendRequest(String model, Consumer<Reply> listener) {
        sendRequest(model, "", listener);
    }

    void sendRequest(String model, String version, Consumer<Reply> listener) {
        router.startCall(new Request(model, version, pool.scheduler.getNanos(), listener));
    }

    /** Sends a request whose client closes its connection after {@code timeoutNanos}. */
    void sendCancelledRequest(String model, String version, long timeoutNanos, Consumer<Reply> listener) {
        CallHandle<String> call = router.startCall(new Request(model, version, pool.scheduler.getNanos(), listener));
        if (call != null) {
            pool.scheduler.schedule(timeoutNanos, call::cancel);
        }
    }

    void receiveMessage(ControllerMessage message) {
        if (!leaderUnreachable && message.hasDemandBackoff()) {
            router.backOffDemandReports();
        } else if (!leaderUnreachable && message.hasBlockedModels()) {
            router.applyBlockedModels(message.getBlockedModels());
        } else if (!leaderUnreachable) {
            router.applyRoutings(message.getModelRoutings());
        }
    }

    private void dialWorkers() {
        DemandReport.Builder report = DemandReport.newBuilder();
        for (SimulatedWorker worker : pool.workersById.values()) {
            Link link = linksByWorker.get(worker.id);
            if (link != null && link.worker.isKilled()) {
                link.close();
                link.connection.onClosed();
            } else if (link == null && worker.isRunning() && !partitionedWorkers.contains(worker.id)) {
                linksByWorker.put(worker.id, new Link(worker));
            } else if (link == null) {
                report.addUnreachableWorkerIds(worker.id);
            }
        }
        reportDemand(report.build());
    }

    @Override
    public boolean hasLease() {
        return true;
    }

    @Override
    public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback call) {
        call.onTokenGranted();
    }

    @Override
    public void reportDemand(DemandReport report) {
        if (!leaderUnreachable) {
            NodeMessage message =
                    NodeMessage.newBuilder().setDemandReport(report).build();
            pool.scheduler.schedule(LINK_NANOS, () -> pool.deliverMessage(id, message));
        }
    }

    @Override
    public int getPayloadBytes(String payload) {
        return 0;
    }

    @Override
    public void releasePayload(String payload) {}

    private final class Request implements InferenceCall<String> {
        private final String model;
        private final String version;
        private final long arrivalNanos;
        private final Consumer<Reply> listener;

        Request(String model, String version, long arrivalNanos, Consumer<Reply> listener) {
            this.version = version;
            this.model = model;
            this.arrivalNanos = arrivalNanos;
            this.listener = listener;
        }

        @Override
        public String getModelName() {
            return model;
        }

        @Override
        public String getModelVersion() {
            return version;
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public long getTimeoutNanos() {
            return Long.MAX_VALUE;
        }

        @Override
        public void onAdmitted(CallHandle<String> call) {
            call.submitInputs("");
        }

        @Override
        public void onResult(String digest, String outputs, CallTrace trace) {
            sendReply("OK", "", digest);
        }

        @Override
        public void onFailure(Failure failure, CallTrace trace) {
            sendReply(failure.reason().name(), failure.message(), "");
        }

        private void sendReply(String status, String message, String digest) {
            listener.accept(
                    new Reply(model, arrivalNanos, pool.scheduler.getNanos() - arrivalNanos, status, message, digest));
        }
    }

    private final class Link implements WorkerChannel<String> {
        final SimulatedWorker worker;
        final WorkerConnection<String> connection;
        private final DispatchEndpoint<String>.Session session;

        Link(SimulatedWorker worker) {
            this.worker = worker;
            WorkerConnection<String> opened = router.connectWorker(worker.id, this);
            connection = opened;
            session = worker.core.getEndpoint().openSession((message, payload) -> {
                pool.listedReplicaCount += message.getReplicaTable().getReplicasCount();
                transmitPacket(() -> opened.onMessage(message, Objects.requireNonNullElse(payload, "")));
            });
        }

        private void transmitPacket(Runnable delivery) {
            if (!partitionedWorkers.contains(worker.id)) {
                pool.scheduler.schedule(transitNanos, delivery);
            }
        }

        private void sendToWorker(GatewayMessage message, @Nullable String payload) {
            transmitPacket(() -> worker.runTask(() -> session.onMessage(message, payload)));
        }

        @Override
        public void send(GatewayMessage message) {
            sendToWorker(message, null);
        }

        @Override
        public void send(GatewayMessage message, String payload) {
            sendToWorker(message, payload);
        }

        @Override
        public void close() {
            linksByWorker.remove(worker.id, this);
            pool.scheduler.schedule(LINK_NANOS, () -> worker.runTask(session::close));
        }
    }
}
