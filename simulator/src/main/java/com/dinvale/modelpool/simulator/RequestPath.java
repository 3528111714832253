package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.proto.*;
import com.dinvale.modelpool.core.lease.GatewayCoordinator;
import com.dinvale.modelpool.core.quota.TokenCallback;
import com.dinvale.modelpool.core.routing.*;
import com.dinvale.modelpool.core.routing.CallHandle;
import com.dinvale.modelpool.core.routing.CallTrace;
import com.dinvale.modelpool.core.slots.DispatchEndpoint;
import java.util.*;

/** The production {@link Router} of one gateway process, with modelled links to the workers. */
final class RequestPath implements RouterHost<String> {
    private static final long DIAL_INTERVAL_NANOS = 250 * World.MILLISECOND;

    private final World world;
    private final NodeProcess process;
    private final GatewayCoordinator coordinator;
    private final ControlLink leaderLink;
    private final Router<String> router;
    private final Map<String, WorkerLink> links = new HashMap<>();

    /** {@code workerIds} is the gateway's live view of the worker directory. */
    RequestPath(NodeProcess process, GatewayCoordinator coordinator, ControlLink leaderLink, Set<String> workerIds) {
        this.process = process;
        this.coordinator = coordinator;
        this.leaderLink = leaderLink;
        world = process.node.world;
        router = new Router<>(process, world.random, this, RoutingOptions.createDefault(process.node.id));
        process.scheduleRepeating(DIAL_INTERVAL_NANOS, () -> dialWorkers(workerIds));
    }

    void applyPolicy(PolicySnapshot policy) {
        router.applyPolicy(policy);
    }

    void startRequest(String modelName) {
        ModelPolicy model = coordinator.getPolicy().findModel(modelName);
        PromiseChecker.Request request =
                world.checker.startRequest(process, modelName, model == null ? 0 : model.getDeadlineNanos());
        long arrivalNanos = process.getNanos();
        router.startCall(new InferenceCall<>() {
            @Override
            public String getModelName() {
                return modelName;
            }

            @Override
            public String getModelVersion() {
                return "";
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
                call.submitInputs(request.input);
            }

            @Override
            public void onResult(String digest, String outputs, CallTrace trace) {
                request.recordResult(digest, outputs);
            }

            @Override
            public void onFailure(Failure failure, CallTrace trace) {
                request.recordReply();
                if (failure.reason().getOutcome() == Outcome.FALLBACK) {
                    request.recordFallback(failure.message());
                }
            }
        });
    }

    @Override
    public boolean hasLease() {
        return coordinator.hasLease();
    }

    @Override
    public void acquireToken(ModelPolicy model, boolean duplicate, TokenCallback call) {
        coordinator.getQuotas().acquireToken(model.getName(), new TokenCallback() {
            @Override
            public void onTokenGranted() {
                world.checker.recordAdmission(model.getName());
                call.onTokenGranted();
            }

            @Override
            public void onQuotaOverdrawn() {
                world.checker.recordAdmission(model.getName());
                call.onQuotaOverdrawn();
            }

            @Override
            public void onTokenDenied(long retryAfterNanos) {
                call.onTokenDenied(retryAfterNanos);
            }
        });
    }

    @Override
    public void reportDemand(DemandReport report) {
        leaderLink.sendMessage(NodeMessage.newBuilder().setDemandReport(report));
    }

    @Override
    public int getPayloadBytes(String payload) {
        return payload.length();
    }

    @Override
    public void releasePayload(String payload) {}

    private void dialWorkers(Set<String> workerIds) {
        for (WorkerNode worker : world.workers) {
            WorkerLink link = links.get(worker.id);
            if (!world.network.canConnect(process.node, worker)) {
                continue;
            }
            if (link != null && link.workerProcess.isKilled()) {
                link.close();
                link.connection.onClosed();
            } else if (link == null && workerIds.contains(worker.id) && worker.getProcess() != null) {
                links.put(worker.id, new WorkerLink(worker));
            }
        }
    }

    private final class WorkerLink implements WorkerChannel<String> {
        private final NodeProcess workerProcess;
        private final Network.Stream upstream;
        private final WorkerConnection<String> connection;

        /** The worker's end of the link, once it has accepted it. */
        private final List<DispatchEndpoint<String>.Session> sessions = new ArrayList<>(1);

        WorkerLink(WorkerNode worker) {
            workerProcess = Objects.requireNonNull(worker.getProcess());
            upstream = world.network.new Stream(process, workerProcess);
            Network.Stream downstream = world.network.new Stream(workerProcess, process);
            upstream.sendMessage(() -> sessions.add(Objects.requireNonNull(worker.getCore())
                    .getEndpoint()
                    .openSession((message, payload) ->
                            downstream.sendMessage(() -> receiveMessage(message, payload == null ? "" : payload)))));
            connection = router.connectWorker(worker.id, this);
        }

        private void receiveMessage(WorkerMessage message, String payload) {
            connection.onMessage(message, payload);
        }

        @Override
        public void send(GatewayMessage message) {
            upstream.sendMessage(() -> sessions.getFirst().onMessage(message, null));
        }

        @Override
        public void send(GatewayMessage message, String payload) {
            upstream.sendMessage(() -> sessions.getFirst().onMessage(message, payload));
        }

        @Override
        public void close() {
            if (links.remove(workerProcess.node.id, this)) {
                upstream.sendMessage(() -> sessions.getFirst().close());
            }
        }
    }
}
