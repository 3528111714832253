package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.Ejection;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.NodeMessage;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides where replicas live, for one leader term. It learns residency from the workers' reports and demand from the
 * gateways'. The owner calls {@link #planRound} every {@link #ROUND_NANOS}. Confined to the scheduler's thread.
 */
public final class Planner {
    public static final long ROUND_NANOS = 25_000_000;

    /** A longer gap between rounds is a pause of this process, which is not held against the workers. */
    private static final long PAUSE_NANOS = 150_000_000;

    private static final long STANDBY_PERIOD_NANOS = 250_000_000;
    private static final long SETTLE_NANOS = 400_000_000;

    /** A worker notices a silent leader within 2 s, and may then lose 1 s by dialling it again and 0.5 s in backoff. */
    private static final long DISCOVERY_NANOS = 3_500_000_000L;

    private static final long MAX_DISCOVERY_NANOS = 15_000_000_000L;
    private static final long JOIN_GAP_NANOS = 750_000_000;

    private final ClusterState cluster;

    private final WorkerTracker tracker;
    private final Reachability reachability;
    private final Placer placer;
    private final ColdStarts coldStarts;
    private final ReservePlanner reservePlanner;
    private final ElasticPlanner elasticPlanner;
    private final StandbyPlanner standbyPlanner;
    private final PrefetchPlanner prefetchPlanner;
    private final long startNanos;
    private long lastRoundNanos;
    private long lastStandbyNanos;
    private boolean discovering = true;

    /**
     * @param cachingWorkers returns the ids of the workers that have a digest on disk
     * @param output sends an assignment to the worker with that id, after the policy that it relies on
     */
    public Planner(
            Scheduler scheduler,
            long term,
            Function<String, Set<String>> cachingWorkers,
            BiConsumer<String, Assignment> output) {
        cluster = new ClusterState(scheduler, term, output);
        tracker = new WorkerTracker(cluster);
        placer = new Placer(cluster, cachingWorkers);
        reachability = new Reachability(cluster);
        coldStarts = new ColdStarts(cluster);
        reservePlanner = new ReservePlanner(cluster, placer);
        elasticPlanner = new ElasticPlanner(cluster, placer, coldStarts);
        standbyPlanner = new StandbyPlanner(cluster, placer);
        prefetchPlanner = new PrefetchPlanner(cluster, cachingWorkers);
        startNanos = scheduler.getNanos();
        lastRoundNanos = startNanos;
        lastStandbyNanos = startNanos;
    }

    public EventLog getEvents() {
        return cluster.events;
    }

    public ClusterInspector createInspector() {
        return new ClusterInspector(cluster);
    }

    /** The first call must precede the first report. */
    public void applyPolicy(PolicySnapshot policy) {
        cluster.applyPolicy(policy);
        cluster.assignments.flushUrgent();
    }

    public void onWorkerConnected(String workerId, WorkerSpec spec) {
        tracker.connectWorker(workerId, spec);
    }

    public void onWorkerDisconnected(String workerId) {
        WorkerState worker = cluster.workersById.get(workerId);
        if (worker != null) {
            worker.connected = false;
            worker.disconnectedNanos = cluster.getNanos();
        }
    }

    /** Receives every message of a connected worker, heartbeats included. */
    public void onWorkerMessage(String workerId, NodeMessage message) {
        WorkerState worker = cluster.workersById.get(workerId);
        if (worker != null) {
            worker.policyRevision = message.getPolicyRevision();
            tracker.recordHeartbeat(worker);
            if (message.hasWorkerReport()) {
                // The report would undo what has not been sent, so that goes first and the worker reports again.
                cluster.assignments.flushWorker(worker);
                tracker.applyReport(worker, message.getWorkerReport());
            }
            cluster.assignments.flushUrgent();
        }
    }

    public void onDemandReport(String gatewayId, DemandReport report) {
        for (ModelDemand demand : report.getModelsList()) {
            ModelState model = cluster.modelsByName.get(demand.getModel());
            if (model != null) {
                model.demand.recordDemand(gatewayId, demand, report.getIntervalNanos(), cluster.getNanos());
                demand.getDigestsList().forEach(model.rollout::recordOutcomes);
                model.recordServiceTime(demand.getServiceNanos(), cluster.loadingHeavily, cluster.getNanos());
            }
        }
        reachability.recordReport(gatewayId, report.getUnreachableWorkerIdsList());
        for (Ejection ejection : report.getEjectionsList()) {
            tracker.recordEjection(ejection.getWorkerId());
            cluster.events.addEvent(
                    PlacementEvent.Kind.EJECTION,
                    ejection.getWorkerId(),
                    ejection.getModel(),
                    "",
                    "",
                    "ejected",
                    gatewayId + ": " + ejection.getCause());
        }
    }

    /** Forgets a worker, unless it is live. */
    public void removeWorker(String workerId) {
        WorkerState worker = cluster.workersById.get(workerId);
        if (worker != null && worker.lost) {
            cluster.workersById.remove(workerId);
            cluster.workers.remove(worker);
            cluster.events.addWorkerEvent(worker, "removed", "");
        }
    }

    /** Returns the workers that can take replicas. */
    public List<WorkerSpec> getLiveWorkers() {
        return cluster.workers.stream()
                .filter(worker -> !worker.lost && !worker.isLeaving())
                .map(worker -> worker.spec)
                .toList();
    }

    /** Returns whether the planner is still waiting for workers to report what they hold. */
    public boolean isDiscovering() {
        return discovering;
    }

    public void planRound() {
        long nowNanos = cluster.getNanos();
        long gapNanos = nowNanos - lastRoundNanos;
        lastRoundNanos = nowNanos;
        reachability.updateWorkers();
        tracker.updateLiveness(gapNanos > PAUSE_NANOS ? gapNanos : 0);
        discovering = discovering && !isDiscoveryComplete(nowNanos);
        if (discovering) {
            return;
        }
        placer.startRound();
        coldStarts.startRound();
        reservePlanner.planReserves();

        elasticPlanner.planDemand();
        if (nowNanos - lastStandbyNanos >= STANDBY_PERIOD_NANOS && !placer.isExhausted()) {
            lastStandbyNanos = nowNanos;
            standbyPlanner.planStandby();
            prefetchPlanner.planPrefetches();
        }
        cluster.assignments.flushRound(cluster.workers.size());
    }

    /** Returns what the owner must send to every gateway after a round, or null. */
    public @Nullable BlockedModels pollBlockedModels() {
        return coldStarts.pollBlockedModels();
    }

    /** Ends when workers have stopped joining, and either every reserve has been found or the rest had time to join. */
    private boolean isDiscoveryComplete(long nowNanos) {
        if (nowNanos - tracker.getLastJoinNanos() < JOIN_GAP_NANOS) {
            return nowNanos - startNanos >= MAX_DISCOVERY_NANOS;
        }
        return nowNanos - startNanos >= DISCOVERY_NANOS
                || cluster.models.isEmpty()
                || (cluster.models.stream().anyMatch(model -> model.getReserveReplicas() > 0)
                        && cluster.models.stream()
                                .allMatch(model ->
                                        ReservePlanner.isWhole(model, model.selectReplicas(Replica::isPinned))));
    }

    /** Returns whether no load or eviction is planned or under way. */
    public boolean isSettled() {
        if (discovering
                || !cluster.assignments.isEmpty()
                || cluster.getNanos() - cluster.lastChangeNanos < SETTLE_NANOS) {
            return false;
        }
        for (WorkerState worker : cluster.workers) {
            if (!worker.lost && (worker.awaitedSequence != 0 || worker.drainingCount > 0 || worker.countLoads() > 0)) {
                return false;
            }
        }
        return cluster.models.stream().noneMatch(this::hasPlannedLoad);
    }

    private boolean hasPlannedLoad(ModelState model) {
        Rollout rollout = model.rollout;
        boolean rolling = rollout.isCanaryPending() || rollout.getPhase() == Rollout.Phase.ROLLING;
        boolean retrying = model.isFailingToLoad();
        return (model.reserveChanged && placer.isExhausted())
                || (rolling && !rollout.blocked)
                || (retrying && (model.reserveIncomplete || model.elasticIncomplete));
    }
}
