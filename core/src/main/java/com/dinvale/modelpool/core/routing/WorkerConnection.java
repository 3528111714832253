package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Ejection;
import com.dinvale.modelpool.api.proto.LinkedWorker;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ModelSignature;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaCrash;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaTable;
import com.dinvale.modelpool.api.proto.WorkerMessage;
import com.dinvale.modelpool.core.WorkerClockListener;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.routing.admission.LoadTracker;
import com.dinvale.modelpool.core.routing.health.ReplicaHealth;
import com.dinvale.modelpool.core.routing.overload.MachineLimiter;
import com.dinvale.modelpool.core.routing.overload.MachineLimiters;
import com.dinvale.modelpool.core.routing.selection.Replica;
import com.dinvale.modelpool.core.routing.selection.WorkerUse;
import com.dinvale.modelpool.core.routing.state.RoutingContext;
import com.dinvale.modelpool.core.routing.state.VersionRoles;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The router's end of one open link to a worker. It keeps the routes' replicas equal to the worker's replica table. */
public final class WorkerConnection<P> {
    private final String workerId;
    private final WorkerUse workerUse = new WorkerUse();
    private final RoutingContext context;
    private final RouterHost<P> host;
    private final DemandReporter demand;
    private final RouteTable<P> routes;
    private final Set<WorkerConnection<P>> connections;
    private final WorkerSession<P> session;
    private final PolicyRelay relay;
    private final LinkProbe linkProbe;
    private List<LoadTracker> loadTrackers = List.of();
    private List<ReadyReplica> replicas = List.of();
    private @Nullable ReplicaTable table;
    private final MachineLimiters machines;

    /** Null until the first table. */
    private @Nullable MachineLimiter machine;

    private WorkerClockListener clockListener = (_, _) -> false;

    /** The worker's clock can check the lease. Until then, its results could follow the end of the lease unnoticed. */
    private boolean routable;

    /** The connection is one of {@code connections} until it closes.  */
    WorkerConnection(
            String workerId,
            WorkerChannel<P> channel,
            ModelRoute.Shared<P> shared,
            RouteTable<P> routes,
            Set<WorkerConnection<P>> connections) {
        this.workerId = workerId;
        this.routes = routes;
        this.connections = connections;
        context = shared.context();
        host = shared.host();
        demand = shared.demand();
        machines = shared.machines();
        session = new WorkerSession<>(context, channel, connections::size, this::onClosed);
        relay = new PolicyRelay(context, session);
        linkProbe = new LinkProbe(
                workerId, context, session, () -> replicas.forEach(ready -> ready.replica.health.markSuspect()));
        connections.add(this);
        host.onLinkOpened(linkProbe);
    }

    /** {@code payload} is read only from a {@code Completed} or a {@code ChildCall}, and only during this call. */
    public void onMessage(WorkerMessage message, P payload) {
        if (!connections.contains(this)) {
            return;
        }
        if (table == null && message.hasReplicaTable()) {
            clockListener =
                    host.createClockListener(workerId, message.getReplicaTable().getStartNanos(), this::markRoutable);
            String machineId = message.getReplicaTable().getMachineId();
            machine = machines.addLink(machineId.isEmpty() ? workerId : machineId);
        }
        if (machine != null) {
            machine.recordPressures(workerId, message, context.scheduler.getNanos());
        }
        if (clockListener.checkLease(message.getClockNanos(), session.measureRoundTripNanos(message))) {
            // Each worker that is first heard after the next renewal would end that lease too.
            List.copyOf(connections).forEach(WorkerConnection::startLivenessCheck);
        }
        host.onWorkerMessage();
        linkProbe.onMessage(message);
        session.onMessage(message, payload);
        if (message.hasProbeReply()) {
            for (ReadyReplica ready : replicas) {
                if (ready.probeId == message.getProbeReply().getProbeId()) {
                    ready.replica.health.onProbeReply(message.getProbeReply().getHealthy());
                }
            }
        } else if (message.hasReplicaTable()) {
            table = deduplicateTable(message.getReplicaTable());
            updateReplicas();
            relay.checkTable(getOwnTable());
        } else if (message.hasReplicaCrash()) {
            recordCrash(message.getReplicaCrash());
        }
    }

    private void markRoutable() {
        routable = true;
        updateReplicas();
    }

    private void recordCrash(ReplicaCrash crash) {
        ModelRoute<P> route = routes.findRoute(crash.getModel());
        // The crash of an unproven version counts against that version, and not against the inputs.
        boolean unproven = replicas.stream()
                .anyMatch(ready -> ready.route.equals(route)
                        && ready.replica.digest.equals(crash.getDigest())
                        && ready.route.replicas.isUnproven(ready.replica));
        if (route != null && route.model.isApproved(crash.getDigest()) && !unproven) {
            route.quarantine.recordCrash(
                    crash,
                    route.model.getPolicy().getApprovedList().stream()
                            .map(ApprovedArtifact::getDigest)
                            .anyMatch(
                                    digest -> !digest.equals(crash.getDigest()) && route.replicas.hasReplica(digest)));
        }
    }

    /** The payload link that carried an attempt has closed, but the main link has not. The attempt is retried. */
    public void onAttemptLost(long attemptId) {
        session.onAttemptLost(attemptId);
    }

    /** The link has closed. Its attempts are retried elsewhere. */
    public void onClosed() {
        if (connections.remove(this)) {
            table = null;
            relay.checkTable(null);
            updateReplicas();
            session.close();
            if (machine != null) {
                machines.removeLink(machine);
            }
        }
    }

    /** Closes the link unless the worker answers a probe. */
    public void startLivenessCheck() {
        session.startLivenessCheck();
    }

    /** Describes the worker for a new leader, unless its table has not arrived. */
    void addLinkedWorker(DemandReport.Builder report) {
        ReplicaTable own = getOwnTable();
        if (own == null) {
            return;
        }
        LinkedWorker.Builder worker =
                report.addLinkedWorkersBuilder().setWorkerId(workerId).setSlotCount(own.getSlotCount());
        for (ReplicaStatus status : own.getReplicasList()) {
            ModelRoute<P> route = routes.openRoute(status.getModel());
            if (route != null
                    && status.getState() != ReplicaState.DRAINING
                    && route.model.getRoles().getRole(RolloutRecords.getVersion(status)) == VersionRoles.Role.SERVING) {
                worker.addReplicasBuilder()
                        .setModel(status.getModel())
                        .setPinned(status.getReplicaClass() == ReplicaClass.PINNED)
                        .setReservedSlots(status.getExclusiveSlots() + status.getReservedShare());
            }
        }
    }

    /** Whether the routes have the replicas of the worker's table. */
    boolean hasTable() {
        return table != null && routable;
    }

    /** {@code changedModels} are those whose approved digests the new policy has changed. */
    void onPolicy(Set<String> changedModels) {
        if (table != null
                && !changedModels.isEmpty()
                && table.getReplicasList().stream().anyMatch(status -> changedModels.contains(status.getModel()))) {
            updateReplicas();
        }
        relay.checkTable(getOwnTable());
    }

    void confirmRevision(long revision, Predicate<String> workerFilter) {
        if (workerFilter.test(workerId)) {
            relay.confirmRevision(revision);
            relay.checkTable(getOwnTable());
        }
    }

    /** Returns the worker's table, or null if there is none or its policy is another cluster's. */
    private @Nullable ReplicaTable getOwnTable() {
        String clusterId = table == null ? "" : table.getClusterId();
        return clusterId.isEmpty()
                        || clusterId.equals(context.getPolicy().getSettings().getClusterId())
                ? table
                : null;
    }

    /**
     * Returns {@code received} with the names, digests and signatures that the gateway already holds. Thousands of tables
     * arrive in a surge, and a young collection copies what each one retains (journal/gateway-subsets.md).
     */
    ReplicaTable deduplicateTable(ReplicaTable received) {
        ReplicaTable.Builder result =
                received.toBuilder().setWorkerId(workerId).clearMachineId().clearReplicas();
        for (ReplicaStatus status : received.getReplicasList()) {
            ReplicaStatus.Builder shared = status.toBuilder();
            ModelRoute<P> route = routes.openRoute(status.getModel());
            ApprovedArtifact approval = context.getPolicy().findApproval(status.getModel(), status.getDigest());
            if (route != null && approval != null) {
                shared.setModel(route.model.name).setDigest(approval.getDigest());
                ModelSignature signature = route.signatures.get(status.getDigest());
                if (status.hasSignature() && status.getSignature().equals(signature)) {
                    shared.setSignature(signature);
                }
            }
            result.addReplicas(shared);
        }
        return result.build();
    }

    /** Makes the routable replicas those that the worker has ready and this gateway's policy approves. */
    private void updateReplicas() {
        ReplicaTable own = Objects.requireNonNullElse(getOwnTable(), ReplicaTable.getDefaultInstance());
        for (ModelRouting routing : own.getRoutingsList()) {
            ModelRoute<P> route = routes.openRoute(routing.getModel());
            if (route != null) {
                route.applyRouting(routing);
            }
        }
        List<ReplicaStatus> statuses = routable ? own.getReplicasList() : List.of();
        int sharedCount = Math.max(
                0,
                own.getSlotCount()
                        - statuses.stream()
                                .mapToInt(ReplicaStatus::getExclusiveSlots)
                                .sum());
        List<LoadTracker> previousLoads = loadTrackers;
        List<ReadyReplica> obsolete = new ArrayList<>(replicas);
        loadTrackers = new ArrayList<>(0);
        replicas = new ArrayList<>(statuses.size());
        for (ReplicaStatus status : statuses) {
            ModelRoute<P> route = routes.openRoute(status.getModel());
            if (route == null || !route.model.isApproved(status.getDigest())) {
                continue;
            }
            if (status.getState() == ReplicaState.READY) {
                replicas.add(takeReplica(obsolete, route, status, Replica.Slots.fromStatus(status, sharedCount)));
            } else if (status.getState() != ReplicaState.DRAINING) {
                loadTrackers.addAll(route.listLoadTrackers(RolloutRecords.getVersion(status)));
            }
        }
        loadTrackers.forEach(LoadTracker::addLoad);
        previousLoads.forEach(LoadTracker::removeLoad);
        obsolete.forEach(ready -> ready.route.removeReplica(ready.replica));
        replicas.forEach(ready -> ready.route.dispatchWaitingCalls());
    }

    /** Removes the replica that matches {@code status} from {@code known} and returns it, or adds a new one. */
    private ReadyReplica takeReplica(
            List<ReadyReplica> known, ModelRoute<P> route, ReplicaStatus status, Replica.Slots slots) {
        for (int index = 0; index < known.size(); index++) {
            Replica replica = known.get(index).replica;
            if (replica.model == route.model
                    && replica.version.equals(RolloutRecords.getVersion(status))
                    && replica.slots.equals(slots)) {
                return known.remove(index);
            }
        }
        ReadyReplica added = new ReadyReplica(route, status, slots);
        route.addReplica(added.replica, session);
        return added;
    }

    private final class ReadyReplica implements ReplicaHealth.Listener {
        final ModelRoute<P> route;
        final Replica replica;

        /** One id for all probes, so that a late reply to any of them counts. */
        final long probeId = session.createId();

        ReadyReplica(ModelRoute<P> route, ReplicaStatus status, Replica.Slots slots) {
            this.route = route;
            ReplicaHealth health = new ReplicaHealth(route.model, route.recordReadyReplica(status), this);
            replica = new Replica(
                    route.model,
                    workerId,
                    Objects.requireNonNull(table).getZone(),
                    RolloutRecords.getVersion(status),
                    slots,
                    health,
                    Objects.requireNonNull(machine),
                    workerUse);
        }

        @Override
        public void sendProbe() {
            session.sendProbe(replica, probeId, 0);
        }

        @Override
        public void onProbeOverdue(long sentNanos) {
            if (session.isSilentSince(sentNanos)) {
                replicas.forEach(ready -> ready.replica.health.markUnresponsive("the worker did not answer a probe"));
                session.startLivenessCheck();
            } else {
                replica.health.markUnresponsive("the model process did not answer a probe");
            }
        }

        @Override
        public void onHealthChanged() {
            if (replica.health.isSuspect()) {
                host.onWorkerSuspected(workerId);
            }
            if (route.replicas.onHealthChanged(replica)) {
                route.statistics.recordEjection();
            }
        }

        @Override
        public void onFault(String cause) {
            demand.addEjection(Ejection.newBuilder()
                    .setWorkerId(workerId)
                    .setModel(route.model.name)
                    .setCause(cause)
                    .build());
        }
    }
}
