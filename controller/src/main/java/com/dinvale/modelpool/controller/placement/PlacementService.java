package com.dinvale.modelpool.controller.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.ControllerMessage;
import com.dinvale.modelpool.api.proto.NodeHello;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.controller.LeaderContext;
import com.dinvale.modelpool.controller.LeaderService;
import com.dinvale.modelpool.controller.NodeSession;
import com.dinvale.modelpool.controller.admin.AdminRoutes;
import com.dinvale.modelpool.core.placement.ClusterInspector;
import com.dinvale.modelpool.core.placement.PlacementEvent;
import com.dinvale.modelpool.core.placement.Planner;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the {@link Planner} to the leader's sessions. */
public final class PlacementService implements LeaderService {
    private static final long SUMMARY_PERIOD_NANOS = 1_000_000_000;

    private static final Logger LOG = LoggerFactory.getLogger(PlacementService.class);

    private final LeaderContext context;
    private final PlacementMetrics metrics;
    private final Scheduler.Timer summaryTimer;
    private final Map<PlacementEvent.Kind, Long> publishedEventCounts = new HashMap<>();
    private final Planner planner;
    private final Scheduler.Timer roundTimer;
    private final Map<String, NodeSession> workerSessions = new HashMap<>();
    private final Set<NodeSession> gatewaySessions = new LinkedHashSet<>();
    private final WorkerDirectoryService directory;

    /** {@code cachingWorkers} returns the ids of the workers that have a digest on disk. */
    public PlacementService(
            LeaderContext context,
            Function<String, Set<String>> cachingWorkers,
            WorkerDirectoryService directory,
            PlacementMetrics metrics) {
        this.context = context;
        this.directory = directory;
        this.metrics = metrics;
        planner = new Planner(context.getScheduler(), context.getTerm(), cachingWorkers, this::sendAssignment);
        planner.applyPolicy(context.getPolicy());
        roundTimer = context.getScheduler().scheduleRepeating(Planner.ROUND_NANOS, this::runRound);
        summaryTimer = context.getScheduler().scheduleRepeating(SUMMARY_PERIOD_NANOS, this::publishSummary);
    }

    /** Returns the workers that are live and not cordoned. */
    public List<WorkerSpec> getLiveWorkers() {
        return planner.getLiveWorkers();
    }

    /** Returns whether workers may still be on their way to this leader, so that {@link #getLiveWorkers} is partial. */
    public boolean isDiscovering() {
        return planner.isDiscovering();
    }

    @Override
    public void registerRoutes(AdminRoutes routes) {
        new PlacementRoutes(context, planner, this::removeWorker).registerRoutes(routes);
    }

    @Override
    public void onSessionOpened(NodeSession session) {
        NodeHello hello = session.getHello();
        if (hello.hasWorker()) {
            workerSessions.put(hello.getNodeId(), session);
            planner.onWorkerConnected(hello.getNodeId(), hello.getWorker());

        } else if (hello.hasGateway()) {
            gatewaySessions.add(session);
        }
    }

    @Override
    public void onMessage(NodeSession session, NodeMessage message) {
        if (session.getHello().hasWorker()) {
            planner.onWorkerMessage(session.getHello().getNodeId(), message);
        } else if (message.hasDemandReport()) {
            planner.onDemandReport(session.getHello().getNodeId(), message.getDemandReport());
        }
    }

    @Override
    public void onSessionClosed(NodeSession session) {
        gatewaySessions.remove(session);
        if (workerSessions.remove(session.getHello().getNodeId(), session)) {
            planner.onWorkerDisconnected(session.getHello().getNodeId());
        }
    }

    @Override
    public void onPolicy(PolicySnapshot policy) {
        planner.applyPolicy(policy);
    }

    private void runRound() {
        long startNanos = context.getScheduler().getNanos();
        boolean wasDiscovering = planner.isDiscovering();
        planner.planRound();
        if (wasDiscovering && !planner.isDiscovering()) {
            LOG.info("planning begins with {} workers", workerSessions.size());
        }
        metrics.recordRound(startNanos, context.getScheduler().getNanos() - startNanos);
        BlockedModels blocked = planner.pollBlockedModels();
        if (blocked != null) {
            sendToGateways(
                    ControllerMessage.newBuilder().setBlockedModels(blocked).build());
        }
    }

    private void publishSummary() {
        ClusterInspector inspector = planner.createInspector();
        inspector
                .listLostWorkers(WorkerDirectoryService.LOST_WORKER_RETENTION_NANOS)
                .forEach(this::removeWorker);
        metrics.setSummary(inspector.createSummary());
        for (PlacementEvent.Kind kind : PlacementEvent.Kind.values()) {
            long count = planner.getEvents().getCount(kind);
            metrics.addEvents(kind, count - publishedEventCounts.getOrDefault(kind, 0L));
            publishedEventCounts.put(kind, count);
        }
    }

    /** A silent worker's session is closed too, so that it says hello again if it returns. */
    private void removeWorker(String workerId) {
        NodeSession session = workerSessions.remove(workerId);
        if (session != null) {
            session.close();
        }
        planner.removeWorker(workerId);
        directory.removeWorker(workerId);
    }

    private void sendToGateways(ControllerMessage message) {
        List.copyOf(gatewaySessions).forEach(session -> session.send(message));
    }

    private void sendAssignment(String workerId, Assignment assignment) {
        NodeSession session = workerSessions.get(workerId);
        if (session != null) {
            session.sendAssignment(assignment);
        }
    }

    @Override
    public void close() {
        roundTimer.cancel();
        summaryTimer.cancel();
        metrics.setSummary(ClusterInspector.Summary.EMPTY);
    }
}
