package com.dinvale.modelpool.controller.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.HistoryEntry;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.api.proto.WorkerDirectory;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.controller.admin.Commands;
import com.dinvale.modelpool.controller.admin.StateWriter;
import com.dinvale.modelpool.controller.admin.WriteMode;
import com.dinvale.modelpool.controller.service.LeaderContext;
import com.dinvale.modelpool.controller.service.LeaderService;
import com.dinvale.modelpool.controller.service.NodeSession;
import com.dinvale.modelpool.core.leader.LeaderCore;
import com.dinvale.modelpool.core.leader.LeaderHost;
import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.Planner;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.policy.ReserveCheck;
import com.dinvale.modelpool.core.rollout.RolloutCommands;
import com.dinvale.modelpool.core.rollout.RolloutProposal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the {@link LeaderCore} of one term to the leader's sessions, log, admin routes and metrics. */
public final class PlacementService implements LeaderService {
    private static final long SUMMARY_PERIOD_NANOS = 1_000_000_000;
    private static final Logger LOG = LoggerFactory.getLogger(PlacementService.class);

    private final LeaderContext context;
    private final StateWriter writer;
    private final PlacementMetrics metrics;
    private final LongSupplier receiveLagNanos;
    private final LeaderCore core;
    private final Planner planner;
    private final Scheduler.Timer summaryTimer;
    private final Map<PlacementEvent.Kind, Long> publishedEventCounts = new HashMap<>();
    private final Map<String, NodeSession> sessionsById = new HashMap<>();
    private final Map<String, Integer> schemaVersionsByGateway = new ConcurrentHashMap<>();

    /** {@code receiveLagNanos} is as {@link LeaderHost#getReceiveLagNanos}. */
    public PlacementService(
            LeaderContext context, StateWriter writer, PlacementMetrics metrics, LongSupplier receiveLagNanos) {
        this.receiveLagNanos = receiveLagNanos;
        this.context = context;
        this.writer = writer;
        this.metrics = metrics;
        core = new LeaderCore(
                context.getScheduler(),
                new SplittableRandom(),
                context.getTerm(),
                writer.getState().migratedPolicy(),
                writer.getState().message().getWorkersList(),
                new Host());
        planner = core.getPlanner();
        // The clocks of two controllers may differ, but the age only decides when planning begins.
        writer.getState().message().getHistoryList().stream()
                .filter(entry -> entry.getChangesCount() > 0)
                .mapToLong(HistoryEntry::getTimeMillis)
                .max()
                .ifPresent(millis -> planner.setInheritedChangeAge(
                        TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis() - millis)));
        summaryTimer = context.getScheduler().scheduleRepeating(SUMMARY_PERIOD_NANOS, this::publishSummary);
    }

    /** Refuses a change to {@code requested} that raises a reserve beyond the live workers' totals, or beyond what can be placed. */
    public void checkReserves(ReplicatedState state, List<ModelPolicy> requested) {
        List<ModelPolicy> models = requested.stream()
                .map(model -> ReserveCheck.discountThreads(model, state.migratedPolicy()))
                .toList();
        ReserveCheck.checkReserves(state.migratedPolicy(), models, planner.getLiveWorkers());
        String unplaceable = planner.createInspector().findUnplaceableReserve(models);
        if (unplaceable != null) {
            throw new ReserveCheck.CapacityException(unplaceable);
        }
    }

    /** Returns the ids of the live workers that have the whole artifact on disk. */
    public List<String> listHolders(String digest) {
        return planner.createInspector().listHolders(digest);
    }

    public LogService createLogService() {
        return new LogService(
                context,
                planner::getEvents,
                name -> createInspector().listReplicasOfModel(name, Integer.MAX_VALUE).stream()
                        .map(ClusterInspector.ReplicaView::worker)
                        .toList());
    }

    public ClusterInspector createInspector() {
        return planner.createInspector();
    }

    /** Returns the summary of the last second. */
    public ClusterInspector.Summary getSummary() {
        return metrics.getSummary();
    }

    /** Returns the pool schema version of each connected gateway. Any thread may call this. */
    public Map<String, Integer> getGatewaySchemaVersions() {
        return Map.copyOf(schemaVersionsByGateway);
    }

    @Override
    public void registerRoutes(AdminRoutes routes) {
        new PlacementRoutes(context, writer, core).registerRoutes(routes);
    }

    @Override
    public void onSessionOpened(NodeSession session) {
        sessionsById.put(session.getHello().getNodeId(), session);
        if (session.getHello().hasGateway()) {
            schemaVersionsByGateway.put(
                    session.getHello().getNodeId(),
                    session.getHello().getGateway().getPoolSchemaVersion());
        }
        core.onSessionOpened(session.getHello());
    }

    @Override
    public void onMessage(NodeSession session, NodeMessage message) {
        core.onMessage(session.getHello().getNodeId(), message);
    }

    @Override
    public void onHistoryAssumed() {
        core.removeAbsentWorkers();
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        if (sessionsById.remove(session.getHello().getNodeId(), session)) {
            schemaVersionsByGateway.remove(session.getHello().getNodeId());
            core.onSessionClosed(session.getHello().getNodeId());
        }
    }

    @Override
    public void onPolicy(PolicySnapshot policy) {
        core.applyPolicy(writer.getState().migratedPolicy());
    }

    private void publishSummary() {
        metrics.setSummary(
                planner.isDiscovering()
                        ? ClusterInspector.Summary.EMPTY
                        : planner.createInspector().createSummary());
        for (PlacementEvent.Kind kind : PlacementEvent.Kind.values()) {
            long count = planner.getEvents().getCount(kind);
            metrics.addEvents(kind, count - publishedEventCounts.getOrDefault(kind, 0L));
            publishedEventCounts.put(kind, count);
        }
    }

    @Override
    public void close() {
        core.close();
        summaryTimer.cancel();
        metrics.setSummary(ClusterInspector.Summary.EMPTY);
    }

    private final class Host implements LeaderHost {
        @Override
        public void sendMessage(String nodeId, ControllerMessage message) {
            useSession(nodeId, session -> session.send(message));
        }

        @Override
        public void sendAssignment(String workerId, Assignment assignment) {
            useSession(workerId, session -> session.sendAssignment(assignment));
        }

        @Override
        public void closeSession(String nodeId) {
            useSession(nodeId, NodeSession::close);
        }

        private void useSession(String nodeId, Consumer<NodeSession> action) {
            NodeSession session = sessionsById.get(nodeId);
            if (session != null) {
                action.accept(session);
            }
        }

        @Override
        public void commitWorkerChanges(WorkerDirectory changes) {
            writer.commitChange(
                    Author.SYSTEM,
                    WriteMode.PIPELINED,
                    state -> changes.getRemovedWorkerIdsCount() == 0
                                    && new HashSet<>(state.message().getWorkersList())
                                            .containsAll(changes.getAddedList())
                            ? null
                            : StateCommand.newBuilder().setWorkerChanges(changes));
        }

        @Override
        public void commitRevision() {
            writer.commitChange(
                    Author.SYSTEM,
                    state -> StateCommand.newBuilder()
                            .setPolicyUpdate(state.policy().createEmptyUpdate())
                            .setHistory(Commands.createHistoryEntry(
                                    Author.SYSTEM, "supersede a later term that a worker has seen")));
        }

        @Override
        public boolean hasUnmigratedRollouts() {
            return writer.getState().message().getRolloutsCount() > 0;
        }

        @Override
        public void commitRollouts(List<RolloutProposal> proposals, Runnable onEnded) {
            // As for an operator's change, a log that may have lost revisions must not reuse their numbers.
            writer.readVerifiedState()
                    .thenCompose(_ -> writer.commitChange(
                            Author.SYSTEM, WriteMode.PIPELINED, state -> createProgressCommand(state, proposals)))
                    .whenComplete((_, _) -> onEnded.run());
        }

        private static StateCommand.@Nullable Builder createProgressCommand(
                ReplicatedState state, List<RolloutProposal> proposals) {
            StateCommand.Builder command = state.createProgressCommand(proposals);
            String verdicts = command == null ? "" : RolloutCommands.describeVerdicts(command, state.migratedPolicy());
            return command == null || verdicts.isEmpty()
                    ? command
                    : command.setHistory(Commands.createHistoryEntry(Author.SYSTEM, verdicts));
        }

        @Override
        public long getReceiveLagNanos() {
            return receiveLagNanos.getAsLong();
        }

        @Override
        public void runRound(Runnable round) {
            long startNanos = context.getScheduler().getNanos();
            boolean wasDiscovering = planner.isDiscovering();
            round.run();
            if (wasDiscovering && !planner.isDiscovering()) {
                LOG.info(
                        "planning begins with {} workers",
                        planner.getLiveWorkers().size());
            }
            metrics.recordRound(startNanos, context.getScheduler().getNanos() - startNanos);
        }
    }
}
