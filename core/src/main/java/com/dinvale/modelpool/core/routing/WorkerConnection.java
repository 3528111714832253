package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.DeltaRequest;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Ejection;
import com.dinvale.modelpool.api.proto.GatewayMessage;
import com.dinvale.modelpool.api.proto.LinkedWorker;
import com.dinvale.modelpool.api.proto.ModelRouting;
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
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The router's end of one open link to a worker. It keeps the routes' replicas equal to the worker's replica table. A pool
 * may have tens of thousands of replicas in shared processes, so those stay entries of the table until a request opens a route.
 */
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
    private final ReplicaListing listing = new ReplicaListing();
    private final Map<String, ModelRouting> routingsByModel = new HashMap<>();
    private final Map<String, List<LoadTracker>> loadTrackersByModel = new HashMap<>();
    private final Map<String, List<ReadyReplica>> replicasByModel = new HashMap<>();
    private final Map<Long, ReadyReplica> replicasByProbeId = new LinkedHashMap<>();

    /** The last table without its lists. */
    private @Nullable ReplicaTable table;

    private int exclusiveSlotCount;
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
        relay = new PolicyRelay(context, session, listing);
        linkProbe = new LinkProbe(
                workerId,
                context,
                session,
                () -> replicasByProbeId.values().forEach(ready -> ready.replica.health.markSuspect()));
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
            if (message.getReplicaTable().getOffersDeltas()) {
                session.sendMessage(GatewayMessage.newBuilder().setDeltaRequest(DeltaRequest.getDefaultInstance()));
            }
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
            ReadyReplica ready = replicasByProbeId.get(message.getProbeReply().getProbeId());
            if (ready != null) {
                ready.replica.health.onProbeReply(message.getProbeReply().getHealthy());
            }
        } else if (message.hasReplicaTable()) {
            applyTable(deduplicateTable(message.getReplicaTable()));
            relay.checkTable(getOwnTable());
        } else if (message.hasReplicaCrash()) {
            recordCrash(message.getReplicaCrash());
        }
    }

    private void markRoutable() {
        routable = true;
        updateModels(listing.getModels());
    }

    private void recordCrash(ReplicaCrash crash) {
        ModelRoute<P> route = routes.findRoute(crash.getModel());
        // The crash of an unproven version counts against that version, and not against the inputs.
        boolean unproven = replicasByModel.getOrDefault(crash.getModel(), List.of()).stream()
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
            updateModels(listing.getModels());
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

    void expediteIdleCheck() {
        session.expediteIdleCheck();
    }

    /** Describes the worker for a new leader, unless its table has not arrived. Replicas without a route are left out. */
    void addLinkedWorker(DemandReport.Builder report) {
        ReplicaTable own = getOwnTable();
        if (own == null) {
            return;
        }
        LinkedWorker.Builder worker =
                report.addLinkedWorkersBuilder().setWorkerId(workerId).setSlotCount(own.getSlotCount());
        for (ReplicaStatus status : listing.listAllReplicas()) {
            ModelRoute<P> route = routes.findRoute(status.getModel());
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
        Set<String> listed = listing.getModels();
        boolean fewChanges = changedModels.size() < listed.size();
        updateModels((fewChanges ? changedModels : listed)
                .stream()
                        .filter((fewChanges ? listed : changedModels)::contains)
                        .toList());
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
            ModelRoute<P> route =
                    status.getShared() ? routes.findRoute(status.getModel()) : routes.openRoute(status.getModel());
            ApprovedArtifact approval =
                    route == null ? null : context.getPolicy().findApproval(status.getModel(), status.getDigest());
            if (route != null && approval != null) {
                shared.setModel(route.model.name).setDigest(approval.getDigest());
            }
            if (status.hasSignature()) {
                shared.setSignature(routes.internSignature(status.getSignature()));
            }
            result.addReplicas(shared.setRuntime(status.getRuntime().intern()));
        }
        return result.build();
    }

    private void applyTable(ReplicaTable received) {
        ReplicaTable previous = Objects.requireNonNullElse(table, ReplicaTable.getDefaultInstance());
        int previousExclusiveCount = exclusiveSlotCount;
        table = received.toBuilder()
                .clearReplicas()
                .clearRoutings()
                .clearDelta()
                .build();
        Set<String> changedModels = new LinkedHashSet<>();
        listing.applyUpdate(received.getReplicasList(), received.hasDelta() ? received.getDelta() : null)
                .forEach((model, replaced) -> {
                    changedModels.add(model);
                    exclusiveSlotCount += sumExclusiveSlots(listing.getReplicas(model)) - sumExclusiveSlots(replaced);
                    if (listing.getReplicas(model).isEmpty()) {
                        routingsByModel.remove(model);
                    }
                });
        for (ModelRouting routing : received.getRoutingsList()) {
            if (!routing.equals(routingsByModel.put(routing.getModel(), routing))) {
                changedModels.add(routing.getModel());
            }
        }
        if (exclusiveSlotCount != previousExclusiveCount
                || received.getSlotCount() != previous.getSlotCount()
                || !received.getClusterId().equals(previous.getClusterId())) {
            changedModels.addAll(listing.getModels());
        }
        updateModels(changedModels);
    }

    private static int sumExclusiveSlots(List<ReplicaStatus> statuses) {
        return statuses.stream().mapToInt(ReplicaStatus::getExclusiveSlots).sum();
    }

    boolean listsModel(String modelName) {
        return !listing.getReplicas(modelName).isEmpty();
    }

    /** Must follow the creation of the model's route, and its removal for idleness. */
    void onRouteChanged(String modelName) {
        if (listsModel(modelName)) {
            updateModel(modelName);
        }
    }

    private void updateModels(Collection<String> modelNames) {
        boolean own = getOwnTable() != null;
        for (String name : modelNames) {
            ModelRouting routing = routingsByModel.get(name);
            if (own && routing != null) {
                routes.applyRouting(routing);
            }
            if (own && listing.getReplicas(name).stream().anyMatch(status -> !status.getShared())) {
                routes.openRoute(name);
            }
            updateModel(name);
        }
    }

    /** Makes the model's routable replicas those that the worker has ready and this gateway's policy approves. */
    private void updateModel(String name) {
        ReplicaTable own = getOwnTable();
        ModelRoute<P> route = routes.findRoute(name);
        List<ReadyReplica> obsolete = new ArrayList<>(replicasByModel.getOrDefault(name, List.of()));
        List<ReadyReplica> replicas = new ArrayList<>(1);
        List<LoadTracker> loadTrackers = new ArrayList<>(0);
        if (own != null && route != null && routable) {
            int sharedCount = Math.max(0, own.getSlotCount() - exclusiveSlotCount);
            for (ReplicaStatus status : listing.getReplicas(name)) {
                if (!route.model.isApproved(status.getDigest())) {
                    continue;
                }
                if (status.getState() == ReplicaState.READY) {
                    replicas.add(takeReplica(obsolete, route, status, Replica.Slots.fromStatus(status, sharedCount)));
                } else if (status.getState() != ReplicaState.DRAINING) {
                    loadTrackers.addAll(route.listLoadTrackers(RolloutRecords.getVersion(status)));
                }
            }
        }
        loadTrackers.forEach(LoadTracker::addLoad);
        loadTrackersByModel.getOrDefault(name, List.of()).forEach(LoadTracker::removeLoad);
        loadTrackersByModel.compute(name, (_, _) -> loadTrackers.isEmpty() ? null : loadTrackers);
        replicasByModel.compute(name, (_, _) -> replicas.isEmpty() ? null : replicas);
        for (ReadyReplica ready : obsolete) {
            replicasByProbeId.remove(ready.probeId);
            ready.route.removeReplica(ready.replica);
        }
        if (route != null && !replicas.isEmpty()) {
            route.onReplicasChanged();
        }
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
        replicasByProbeId.put(added.probeId, added);
        route.addReplica(added.replica, session, status.getShared());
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
                replicasByProbeId
                        .values()
                        .forEach(ready -> ready.replica.health.markUnresponsive("the worker did not answer a probe"));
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
