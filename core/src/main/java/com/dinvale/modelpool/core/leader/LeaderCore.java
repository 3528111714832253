package com.dinvale.modelpool.core.leader;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.AppliedRevision;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ModelRoutings;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.WorkerAddress;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.core.placement.Planner;
import com.dinvale.modelpool.core.rollout.RolloutCommands;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import com.dinvale.modelpool.core.transfer.Tracker;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * What one leader term does with workers, without I/O: it places replicas, gives fetches their sources, and tells the
 * gateways which workers to dial and which models to refuse. Confined to the scheduler's thread.
 */
public final class LeaderCore implements AutoCloseable {
    /** Workers that start together share one message and one log entry. */
    private static final long DIRECTORY_PERIOD_NANOS = 100_000_000;
    /** A revision has reached the connected workers after this many of those periods, and no gateway has relayed it yet. */
    private static final int DISTRIBUTION_PERIOD_COUNT = 5;

    /** Gateways forget a list of blocked models after three of these periods. */
    private static final long REPEAT_PERIOD_NANOS = 1_000_000_000;
    /** Bounds the state where every restart brings a new worker id. */
    private static final long LOST_WORKER_RETENTION_NANOS = 3_600_000_000_000L;

    /** Every node receives every revision, so the rollouts that progress within this period share one. */
    private static final long PROGRESS_PERIOD_NANOS = 200_000_000;
    /** The first {@code ModelSchema.VERSION} whose gateways read {@code ModelPolicy.rollout}. */
    private static final int ROLLOUT_SCHEMA_VERSION = 2;

    private final Scheduler scheduler;
    private final LeaderHost host;
    private final long initialRevision;
    private final Planner planner;
    private final Tracker tracker;
    private final WorkerRegistry registry;
    private final Set<String> gatewayIds = new LinkedHashSet<>();
    private final List<Scheduler.Timer> timers;

    /** The policy's revision at the end of each recent directory period, oldest first. */
    private final Queue<Long> recentRevisions = new ArrayDeque<>();

    private long revision;
    private long reportedRevision;
    private BlockedModels blockedModels = BlockedModels.getDefaultInstance();
    private boolean committing;
    private long nextCommitNanos;
    private boolean revisionRequested;

    /** Workers would ignore an assignment that is planned meanwhile. */
    private boolean revisionPending;

    /** {@code knownWorkers} is the replicated worker directory. */
    public LeaderCore(
            Scheduler scheduler,
            RandomGenerator random,
            long term,
            PolicySnapshot policy,
            List<WorkerAddress> knownWorkers,
            LeaderHost host) {
        this.scheduler = scheduler;
        this.host = host;
        nextCommitNanos = scheduler.getNanos();
        initialRevision = policy.getRevision();
        revision = initialRevision;
        reportedRevision = initialRevision;
        planner = new Planner(scheduler, host::getReceiveLagNanos, term, host::sendAssignment);
        planner.setDirectorySize(knownWorkers.size());
        planner.applyPolicy(policy);
        tracker = new Tracker(scheduler, random);
        registry = new WorkerRegistry(knownWorkers);
        timers = List.of(
                scheduler.scheduleRepeating(Planner.ROUND_NANOS, () -> host.runRound(this::runRound)),
                scheduler.scheduleRepeating(DIRECTORY_PERIOD_NANOS, this::publishDirectory),
                scheduler.scheduleRepeating(REPEAT_PERIOD_NANOS, this::runMaintenance),
                scheduler.schedule(LOST_WORKER_RETENTION_NANOS, registry::removeAbsentWorkers));
    }

    /** Removes the workers of earlier terms that have not connected in this one, so that no gateway dials them. */
    public void removeAbsentWorkers() {
        registry.removeAbsentWorkers();
    }

    public Planner getPlanner() {
        return planner;
    }

    /** Receives each committed policy, with any unmigrated rollout records, once it has been sent to the nodes. */
    public void applyPolicy(PolicySnapshot policy) {
        revision = policy.getRevision();
        revisionPending &= revision <= initialRevision;
        if (RolloutCommands.getLastEditedRevision(policy.getSettings()) > initialRevision) {
            // The loads of an acknowledged change must not wait for the worker directory.
            planner.stopAwaitingDirectory();
        }
        planner.applyPolicy(policy);
        publishRoutings();
    }

    /** An earlier session of the node must have been closed. */
    public void onSessionOpened(NodeHello hello) {
        String id = hello.getNodeId();
        if (hello.hasWorker()) {
            registry.addWorker(hello);
            tracker.addWorker(
                    id,
                    hello.getWorker().getArtifactAddress(),
                    hello.getWorker().getZone(),
                    planner.getWorkers().connectWorker(id, hello.getWorker())::isResponsive,
                    reply -> host.sendMessage(
                            id, ControllerMessage.newBuilder().setTracker(reply).build()));
        } else {
            gatewayIds.add(id);

            // A gateway of release 0.4.0 reads no record, and may hold an outdated routing of any model.
            ControllerMessage.Builder message = createRoutingMessage(planner.getRollouts()
                    .listRoutings(hello.getGateway().getPoolSchemaVersion() < ROLLOUT_SCHEMA_VERSION));
            message.getModelRoutingsBuilder().setLinkedWorkersRequested(planner.isDiscovering());
            host.sendMessage(id, message.build());
            host.sendMessage(
                    id,
                    ControllerMessage.newBuilder()
                            .setWorkerDirectory(registry.createDirectory())
                            .build());
        }
    }

    /** Receives every message after the hello, heartbeats included. */
    public void onMessage(String nodeId, NodeMessage message) {
        if (message.hasLinkProbeReport()) {
            planner.getWorkers().getImpairments().applyReport(nodeId, message.getLinkProbeReport());
        } else if (message.hasDemandReport()) {
            planner.onDemandReport(nodeId, message.getDemandReport());
        } else if (gatewayIds.contains(nodeId)) {
            planner.getRollouts().recordGatewayMessage(nodeId);
        } else {
            planner.getWorkers().applyMessage(nodeId, message);
        }
        if (!revisionRequested && planner.getWorkers().showsLaterTerm(message.getWorkerReport())) {
            // A deposed leader cannot commit, so it stays behind.
            revisionRequested = true;
            revisionPending = true;
            host.commitRevision();
        }
        if (message.hasTracker()) {
            tracker.onRequest(nodeId, message.getTracker());
        }
        if (!revisionPending) {
            planner.planColdStarts();
        }
    }

    public void onSessionClosed(String nodeId) {
        gatewayIds.remove(nodeId);

        tracker.removeWorker(nodeId);
        planner.getWorkers().disconnectWorker(nodeId);
    }

    /** Forgets a lost worker. Its session is closed too, so that it says hello again if it returns. */
    public void removeWorker(String workerId) {
        host.closeSession(workerId);
        tracker.removeWorker(workerId);
        planner.getWorkers().removeWorker(workerId);
        registry.removeWorker(workerId);
    }

    private void runRound() {
        if (revisionPending) {
            return;
        }
        planner.planRound();
        planner.getWorkers()
                .getImpairments()
                .takeProbedWorkers()
                .ifPresent(
                        workers -> sendToGateways(ControllerMessage.newBuilder().setProbedWorkers(workers)));
        publishRoutings();
        commitProposals();
        BlockedModels next = planner.listBlockedModels();
        if (!next.equals(blockedModels)) {
            blockedModels = next;
            publishBlockedModels();
        }
    }

    /** One commit at a time, so that rollouts never fill the queue of the operators' changes. */
    private void commitProposals() {
        if (committing || scheduler.getNanos() - nextCommitNanos < 0) {
            return;
        }
        List<RolloutProposal> proposals = planner.getRollouts().takeProposals();
        if (!proposals.isEmpty() || host.hasUnmigratedRollouts()) {
            committing = true;
            nextCommitNanos = scheduler.getNanos() + PROGRESS_PERIOD_NANOS;
            host.commitRollouts(proposals, () -> committing = false);
        }
    }

    private void publishRoutings() {
        List<ModelRouting> routings = planner.getRollouts().takeChangedRoutings();
        if (!routings.isEmpty()) {
            sendToGateways(createRoutingMessage(routings));
        }
    }

    private static ControllerMessage.Builder createRoutingMessage(List<ModelRouting> routings) {
        return ControllerMessage.newBuilder()
                .setModelRoutings(ModelRoutings.newBuilder().addAllModels(routings));
    }

    private void runMaintenance() {
        if (revisionPending) {
            host.commitRevision();
        }
        planner.createInspector().listLostWorkers(LOST_WORKER_RETENTION_NANOS).forEach(this::removeWorker);
        if (blockedModels.getModelsCount() > 0) {
            publishBlockedModels();
        }
    }

    private void publishBlockedModels() {
        sendToGateways(ControllerMessage.newBuilder().setBlockedModels(blockedModels));
    }

    private void publishDirectory() {
        WorkerDirectory changes = registry.takeChanges();
        if (changes != null) {
            sendToGateways(ControllerMessage.newBuilder().setWorkerDirectory(changes));
            host.commitWorkerChanges(changes);
        }
        recentRevisions.add(revision);
        if (recentRevisions.size() > DISTRIBUTION_PERIOD_COUNT) {
            publishAppliedRevision(recentRevisions.remove());
        }
    }

    /** Tells the gateways which workers need {@code distributed} relayed. They must have the current directory. */
    private void publishAppliedRevision(long distributed) {
        if (distributed > reportedRevision && !registry.isEmpty()) {
            reportedRevision = distributed;
            sendToGateways(ControllerMessage.newBuilder()
                    .setAppliedRevision(AppliedRevision.newBuilder()
                            .setRevision(distributed)
                            .addAllLaggingWorkerIds(registry.selectIds(
                                    id -> !planner.getWorkers().hasAppliedRevision(id, distributed)))));
        }
    }

    private void sendToGateways(ControllerMessage.Builder builder) {
        ControllerMessage message = builder.build();
        List.copyOf(gatewayIds).forEach(id -> host.sendMessage(id, message));
    }

    @Override
    public void close() {
        timers.forEach(Scheduler.Timer::cancel);
    }
}
