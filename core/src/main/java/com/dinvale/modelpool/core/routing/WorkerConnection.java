package com.dinvale.modelpool.core.routing;

import static com.dinvale.modelpool.core.routing.RoutingContext.SECOND;

import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.Cancel;
import com.dinvale.modelpool.api.proto.Dispatch;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.IdleSubscription;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.Probe;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The router's state for one open link to a worker: its replicas, its unanswered attempts and its clock. */
public final class WorkerConnection<P> {
    /** A worker that leaves a probe unanswered for this long loses its link; dialing again beats TCP's backoff. */
    static final long SILENCE_TIMEOUT_NANOS = 2 * SECOND;

    static final long IDLE_PROBE_INTERVAL_NANOS = 4 * SECOND;

    /** With many workers the interval grows, so that a gateway probes at most this many idle links per second. */
    private static final int MAX_IDLE_PROBE_RATE = 100;

    /** The clock offset may fall by 1% of the elapsed time, which covers any drift. */
    private static final int DRIFT_DIVISOR = 100;

    final String workerId;

    private final Router<P> router;
    private final RoutingContext<P> context;
    private final WorkerChannel<P> channel;
    private final Map<Long, Attempt<P>> attempts = new LinkedHashMap<>();
    private final Map<Replica<P>, Long> probeIds = new LinkedHashMap<>();
    private final List<ModelRoute<P>> loadingRoutes = new ArrayList<>(0);
    private List<Replica<P>> replicas = List.of();
    private @Nullable ReplicaTable table;
    private long nextId = 1;
    private long heardNanos;
    /** The worker's clock minus this gateway's. Each message gives a lower bound, so deadlines err toward early. */
    private long clockOffsetNanos;

    private Scheduler.Timer livenessTimer;
    private boolean awaitingLiveness;
    private boolean closed;

    WorkerConnection(Router<P> router, RoutingContext<P> context, String workerId, WorkerChannel<P> channel) {
        this.router = router;
        this.context = context;
        this.workerId = workerId;
        this.channel = channel;
        heardNanos = context.scheduler.getNanos();
        livenessTimer = scheduleIdleCheck();
    }

    /** {@code payload} is read only from a {@code Completed}, and only during this call. */
    public void onMessage(WorkerMessage message, P payload) {
        if (closed) {
            return;
        }
        long nowNanos = context.scheduler.getNanos();
        long offsetNanos = message.getClockNanos() - nowNanos;
        long decayedNanos = clockOffsetNanos - (nowNanos - heardNanos) / DRIFT_DIVISOR;
        clockOffsetNanos = table == null || offsetNanos - decayedNanos > 0 ? offsetNanos : decayedNanos;
        heardNanos = nowNanos;
        switch (message.getBodyCase()) {
            case STARTED -> {
                Attempt<P> attempt = attempts.get(message.getStarted().getAttemptId());
                if (attempt != null) {
                    attempt.onStarted(message.getStarted().getWaitNanos(), nowNanos);
                }
            }
            case REFUSED -> {
                Attempt<P> attempt = attempts.remove(message.getRefused().getAttemptId());
                if (attempt != null) {
                    attempt.onRefused(message.getRefused(), nowNanos);
                }
            }
            case COMPLETED -> {
                Attempt<P> attempt = attempts.remove(message.getCompleted().getAttemptId());
                if (attempt != null) {
                    attempt.onCompleted(message.getCompleted(), payload, nowNanos);
                }
            }
            case PROBE_REPLY -> {
                for (Replica<P> replica : replicas) {
                    if (probeIds.getOrDefault(replica, 0L)
                            == message.getProbeReply().getProbeId()) {
                        replica.onProbeReply(message.getProbeReply().getHealthy());
                    }
                }
            }
            case IDLE_TOKEN -> {
                for (Replica<P> replica : replicas) {
                    if (!replica.ejected
                            && replica.route.name.equals(message.getIdleToken().getModel())
                            && replica.digest.equals(message.getIdleToken().getDigest())) {
                        replica.route.strategy.onIdleToken(replica, nowNanos);
                    }
                }
            }
            case REPLICA_TABLE -> {
                if (table == null && context.options.dispatch() == DispatchPolicy.IDLE_TOKENS) {
                    sendMessage(GatewayMessage.newBuilder()
                            .setIdleSubscription(IdleSubscription.getDefaultInstance())
                            .build());
                }
                table = deduplicateTable(message.getReplicaTable());
                updateReplicas();
                router.onReplicaTable(this);
            }
            default -> {}
        }
    }

    /** The link has closed. Its attempts are retried elsewhere. */
    public void onClosed() {
        if (closed) {
            return;
        }
        closed = true;
        livenessTimer.cancel();
        updateReplicas();
        router.onWorkerClosed(this);
        List<Attempt<P>> lost = List.copyOf(attempts.values());
        attempts.clear();
        lost.forEach(Attempt::onWorkerLost);
    }

    @Nullable
    ReplicaTable getTable() {
        return table;
    }

    /**
     * Returns {@code received} with the names, digests and signatures that the gateway already holds. Thousands of tables
     * arrive in a surge, and a young collection copies what each one retains (journal/gateway-subsets.md).
     */
    private ReplicaTable deduplicateTable(ReplicaTable received) {
        ReplicaTable.Builder result = received.toBuilder().setWorkerId(workerId).clearReplicas();
        String clusterId = context.policy.getPolicy().getClusterId();
        if (clusterId.equals(received.getClusterId())) {
            result.setClusterId(clusterId);
        }
        for (ReplicaStatus status : received.getReplicasList()) {
            ReplicaStatus.Builder shared = status.toBuilder();
            ModelRoute<P> route = router.findRoute(status.getModel());
            ApprovedArtifact approval = context.policy.findApproval(status.getModel(), status.getDigest());
            if (route != null && approval != null) {
                shared.setModel(route.name).setDigest(approval.getDigest());
                ModelSignature signature = route.signatures.get(status.getDigest());
                if (status.hasSignature() && status.getSignature().equals(signature)) {
                    shared.setSignature(signature);
                }
            }
            result.addReplicas(shared);
        }
        return result.build();
    }

    boolean listsAnyModel(Set<String> modelNames) {
        return table != null
                && !modelNames.isEmpty()
                && table.getReplicasList().stream().anyMatch(status -> modelNames.contains(status.getModel()));
    }

    /** Whether the worker has a policy, and it is another cluster's. */
    boolean isForeign() {
        return table != null
                && !table.getClusterId().isEmpty()
                && !table.getClusterId().equals(context.policy.getPolicy().getClusterId());
    }

    /** Makes the routable replicas those that the worker has ready and this gateway's policy approves. */
    void updateReplicas() {
        List<ReplicaStatus> statuses = table == null || closed || isForeign() ? List.of() : table.getReplicasList();
        int sharedSlots = table == null ? 0 : table.getSlotCount();
        double reservedShare = 0;
        for (ReplicaStatus status : statuses) {
            sharedSlots -= status.getExclusiveSlots();
            reservedShare += status.getReservedShare();
        }
        List<ModelRoute<P>> previousLoads = List.copyOf(loadingRoutes);
        loadingRoutes.clear();
        List<Replica<P>> obsolete = new ArrayList<>(replicas);
        List<Replica<P>> current = new ArrayList<>();
        for (ReplicaStatus status : statuses) {
            ModelRoute<P> route = router.findRoute(status.getModel());
            if (route == null || context.policy.findApproval(status.getModel(), status.getDigest()) == null) {
                continue;
            }
            if (status.getState() == ReplicaState.READY) {
                Replica<P> replica = takeReplica(obsolete, route, status, Math.max(0, sharedSlots));
                replica.foreignShare = (reservedShare - status.getReservedShare()) / Math.max(1, sharedSlots);
                current.add(replica);
            } else if (status.getState() != ReplicaState.DRAINING) {
                route.loads.addLoad();
                loadingRoutes.add(route);
            }
        }
        previousLoads.forEach(route -> route.loads.removeLoad());
        replicas = current;
        for (Replica<P> replica : obsolete) {
            probeIds.remove(replica);
            replica.route.removeReplica(replica);
        }
        current.forEach(replica -> replica.route.dispatchWaitingCalls());
    }

    /** Removes the replica that matches {@code status} from {@code known} and returns it, or adds a new one. */
    private Replica<P> takeReplica(List<Replica<P>> known, ModelRoute<P> route, ReplicaStatus status, int sharedSlots) {
        for (int index = 0; index < known.size(); index++) {
            Replica<P> replica = known.get(index);
            if (replica.route == route
                    && replica.digest.equals(status.getDigest())
                    && replica.exclusiveSlots == status.getExclusiveSlots()
                    && replica.sharedSlots == sharedSlots
                    && replica.reserved == (status.getReservedShare() > 0)) {
                return known.remove(index);
            }
        }
        route.serviceTime.setPriorMean(status.getServiceNanos());
        route.loads.recordLoadTime(status.getLoadNanos());
        if (status.hasSignature()) {
            route.signatures.put(status.getDigest(), status.getSignature());
        }
        Replica<P> replica = new Replica<>(this, route, status.getDigest(), status.getExclusiveSlots(), sharedSlots);
        replica.reserved = status.getReservedShare() > 0;
        route.addReplica(replica);
        return replica;
    }

    Attempt<P> sendDispatch(Call<P> call, Target<P> target, P inputs, long nowNanos, long startByNanos) {
        Attempt<P> attempt = new Attempt<>(nextId++, call, target, nowNanos);
        attempts.put(attempt.id, attempt);
        channel.send(
                GatewayMessage.newBuilder()
                        .setDispatch(Dispatch.newBuilder()
                                .setAttemptId(attempt.id)
                                .setModel(target.replica().route.name)
                                .setDigest(target.replica().digest)
                                .setDeadlineNanos(startByNanos + clockOffsetNanos)
                                .setMode(target.mode())
                                .setMaxWaitNanos(Math.min(target.maxWaitNanos(), startByNanos - nowNanos)))
                        .build(),
                inputs);
        return attempt;
    }

    void sendCancel(long attemptId) {
        sendMessage(GatewayMessage.newBuilder()
                .setCancel(Cancel.newBuilder().setAttemptId(attemptId))
                .build());
    }

    /** A replica keeps one probe id, so that a late reply to any of its probes counts. */
    void sendProbe(Replica<P> replica) {
        sendProbe(Probe.newBuilder()
                .setProbeId(probeIds.computeIfAbsent(replica, unused -> nextId++))
                .setModel(replica.route.name)
                .setDigest(replica.digest));
    }

    private void sendProbe(Probe.Builder probe) {
        sendMessage(GatewayMessage.newBuilder().setProbe(probe).build());
    }

    void sendMessage(GatewayMessage message) {
        if (!closed) {
            channel.send(message);
        }
    }

    boolean isSilentSince(long sinceNanos) {
        return heardNanos - sinceNanos <= 0;
    }

    /** The worker has sent nothing since a probe, so none of its replicas can be relied on. */
    void markUnresponsive() {
        List<Replica<P>> affected = replicas;
        // Ejecting all first keeps the repeated attempts off this worker.
        affected.forEach(Replica::markSuspect);
        affected.forEach(replica -> replica.markUnresponsive("the worker did not answer a probe"));
        startLivenessCheck();
    }

    private Scheduler.Timer scheduleIdleCheck() {
        long sinceNanos = context.scheduler.getNanos();
        long intervalNanos = Math.max(IDLE_PROBE_INTERVAL_NANOS, context.workerCount * SECOND / MAX_IDLE_PROBE_RATE);
        return context.scheduler.schedule(intervalNanos / 2 + context.random.nextLong(intervalNanos), () -> {
            if (isSilentSince(sinceNanos)) {
                startLivenessCheck();
            } else {
                livenessTimer = scheduleIdleCheck();
            }
        });
    }

    /** Closes the link unless the worker answers a probe. Also refreshes the clock offset of an idle link. */
    public void startLivenessCheck() {
        if (awaitingLiveness || closed) {
            return;
        }
        awaitingLiveness = true;
        long sinceNanos = context.scheduler.getNanos();
        sendProbe(Probe.newBuilder().setProbeId(nextId++));
        livenessTimer.cancel();
        livenessTimer = context.scheduleTimeout(SILENCE_TIMEOUT_NANOS, () -> {
            awaitingLiveness = false;
            if (isSilentSince(sinceNanos - 1)) {
                onClosed();
                channel.close();
            } else {
                livenessTimer = scheduleIdleCheck();
            }
        });
    }
}
