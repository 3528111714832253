package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.WORK;

import com.dinvale.modelpool.api.PauseAwareClock;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ReplicaListing;
import com.dinvale.modelpool.api.Scheduler;
import com.dinvale.modelpool.api.proto.Assignment;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.DemandReport;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ReplicaState;
import com.dinvale.modelpool.api.proto.WorkerSpec;
import com.dinvale.modelpool.core.placement.reserve.Reconciler;
import com.dinvale.modelpool.core.placement.rules.BlockRules;
import com.dinvale.modelpool.core.placement.rules.CatalogRules;
import com.dinvale.modelpool.core.placement.rules.DemandRules;
import com.dinvale.modelpool.core.placement.rules.PrefetchPlan;
import com.dinvale.modelpool.core.placement.rules.PrefetchRules;
import com.dinvale.modelpool.core.placement.rules.Rule;
import com.dinvale.modelpool.core.placement.rules.StandbyRules;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.ModelTracker;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.RolloutTracker;
import com.dinvale.modelpool.core.placement.state.StateWriter;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import com.dinvale.modelpool.core.placement.state.WorkerTracker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides where replicas live, for one leader term. The package {@code state} learns residency from the workers and
 * demand from the gateways; the package {@code reserve} owns the pinned replicas, and {@code rules} has the functions from that state to the actions for all others; this class decides
 * when each runs. The owner calls {@link #planRound} every {@link #ROUND_NANOS}. Confined to the scheduler's thread.
 */
public final class Planner {
    public static final long ROUND_NANOS = WORK.roundNanos();
    /** A model is planned in every round for this long after a change, and the pool is not settled. */
    private static final long SETTLE_NANOS = 2 * LIVENESS.propagationNanos();

    private final PauseAwareClock livenessClock;
    private final ClusterState state;
    private final EventLog events;
    private final StateWriter writer;
    private final WorkerTracker workers;
    private final ModelTracker models;
    private final RolloutTracker rollouts;
    private final Reconciler reconciler;
    private final ColdStartQueue coldStarts;
    private final CatalogRules catalog;
    private final PassTimer standbyTimer;
    private final PassTimer prefetchTimer;
    private final long startNanos;
    private PrefetchPlan prefetchPlan = PrefetchPlan.EMPTY;
    private @Nullable PrefetchRules prefetchPass;
    private boolean discovering = true;
    private boolean planned;
    private long lastDiscoveryNanos;
    private int directorySize;
    private int expectedWorkerCount;
    private long membershipVersion;

    /**
     * {@code output} sends an assignment to the worker with that id, after the policy that it relies on.
     * {@code receiveLagNanos} is the time for which no message has been read.
     */
    public Planner(
            Scheduler scheduler, LongSupplier receiveLagNanos, long term, BiConsumer<String, Assignment> output) {
        livenessClock = new PauseAwareClock(() -> scheduler.getNanos() - receiveLagNanos.getAsLong(), 2 * ROUND_NANOS);
        state = new ClusterState(scheduler);
        events = new EventLog(scheduler);
        writer = new StateWriter(state, events, term, output);
        workers = new WorkerTracker(state, writer, events, livenessClock, term);
        models = new ModelTracker(state);
        rollouts = new RolloutTracker(state, writer, events, term);
        reconciler = new Reconciler(state, writer::applyActions);
        coldStarts = new ColdStartQueue(state, writer, models);
        catalog = new CatalogRules(state);
        startNanos = livenessClock.getNanos();
        standbyTimer = new PassTimer(0, scheduler.getNanos());
        prefetchTimer = new PassTimer(WORK.retryNanos(), scheduler.getNanos());
    }

    /** {@code workerCount} is the size of the worker directory at the start of the term. */
    public void setDirectorySize(int workerCount) {
        directorySize = workerCount;
        expectedWorkerCount = workerCount;
    }

    /** Planning no longer waits for workers that keep joining. */
    public void stopAwaitingDirectory() {
        expectedWorkerCount = 0;
    }

    /** Takes the time since the pool last changed under an earlier leader, which may have failed before it planned that. */
    public void setInheritedChangeAge(long ageNanos) {
        if (ageNanos < LIVENESS.maxDiscoveryNanos()) {
            stopAwaitingDirectory();
        }
    }

    public EventLog getEvents() {
        return events;
    }

    /** Returns a view that is valid until the next round. */
    public ClusterInspector createInspector() {
        return new ClusterInspector(
                state, prefetchPlan.addPendingCopy(catalog.getWaitingBytes()), reconciler.createAdmission());
    }

    /** The first call must precede the first report. */
    public void applyPolicy(PolicySnapshot policy) {
        PolicySnapshot previous = state.getPolicy();
        List<ModelState> changedModels = writer.applyPolicy(policy);
        rollouts.applyPolicy(policy, changedModels);
        boolean large = ClusterState.hasLargeCatalog(policy);
        if (large && ClusterState.hasLargeCatalog(previous)) {
            catalog.requestVisit(policy.compareModels(previous).listNames());
        } else {
            catalog.requestVisitOfAll();
        }
        if (!large || changedModels.stream().anyMatch(model -> PolicySnapshot.hasReserve(model.getPolicy()))) {
            standbyTimer.markChanged();
            prefetchTimer.markChanged();
        }
    }

    /** Returns the source of proposed records and of routings. */
    public RolloutTracker getRollouts() {
        return rollouts;
    }

    /** Returns the receiver of the workers' sessions and messages. */
    public WorkerTracker getWorkers() {
        return workers;
    }

    public void onDemandReport(String gatewayId, DemandReport report) {
        for (ModelDemand demand : report.getModelsList()) {
            ModelState model = models.applyDemand(gatewayId, demand, report.getIntervalNanos());
            if (model != null && demand.getUnserved()) {
                models.updateDemand(model);
                models.updateSupply(model);
                coldStarts.offerModel(model);
            }
        }
        workers.applyGatewayReport(gatewayId, report);
        rollouts.recordGatewayMessage(gatewayId);
        rollouts.recordReportInterval(report.getIntervalNanos());
    }

    /** Starts the loads that requests wait for. The owner calls this after each message, so that they need no round. */
    public void planColdStarts() {
        coldStarts.planFirstModels(discovering);
    }

    /** Loads a replica of the model unless it has one, as a waiting request would. */
    public void requestReplica(String modelName) {
        models.applyDemand(
                "",
                ModelDemand.newBuilder().setModel(modelName).setWaitingCount(1).build(),
                0);
    }

    /** Returns the workers that can take replicas. */
    public List<WorkerSpec> getLiveWorkers() {
        return state.getOccupancies().stream()
                .map(Occupancy::getWorker)
                .filter(WorkerState::acceptsReplicas)
                .map(WorkerState::getSpec)
                .toList();
    }

    /** Returns whether workers may still be on their way to this leader. */
    public boolean isDiscovering() {
        return discovering;
    }

    /** Returns the models whose requests the gateways should refuse. */
    public BlockedModels listBlockedModels() {
        return BlockRules.listBlockedModels(state);
    }

    /** Returns how many models the next round visits, apart from those whose periodic turn it is. */
    int countDirtyModels() {
        return state.getDirtyModels().size();
    }

    int countModelStates() {
        return state.getModels().size();
    }

    public void planRound() {
        workers.updateLiveness();
        long termNanos = livenessClock.getNanos() - startNanos;
        lastDiscoveryNanos = discovering ? state.getNanos() : lastDiscoveryNanos;
        discovering = discovering && !isDiscoveryComplete(termNanos);
        // Where no gateway lists the missing workers, surplus loads for a few of them are cancelled when they report.
        int knownCount = state.getOccupancies().size() + state.getLateWorkers().getWorkerCount();
        writer.startRound();
        rollouts.checkGateways();
        if (discovering
                && (termNanos < LIVENESS.discoveryNanos()
                        || (workers.isJoining()
                                && termNanos < LIVENESS.maxDiscoveryNanos()
                                && knownCount < LIVENESS.minDiscoveredShare() * expectedWorkerCount))) {
            // A gateway's word that it has no replica needs no complete view.
            coldStarts.planAllModels(true);
            writer.flushUrgentChanges();
            return;
        }
        List<ModelState> dueModels = selectDueModels();
        planned = true;
        dueModels.forEach(rollouts::updateRollout);
        boolean periodic = state.getRound().index() % WORK.getRoundsPerPass() == 0;
        reconciler.planRound(dueModels, !discovering, periodic);
        planDemand(dueModels);
        dueModels.forEach(rollouts::updateRouting);
        Predicate<ModelState> unchanged = model -> state.getNanos() - model.getChangedNanos() >= SETTLE_NANOS;
        dueModels.forEach(models::deactivateIdleModel);
        state.getDirtyModels().stream().filter(unchanged).toList().forEach(models::cleanSettledModel);
        boolean background = !discovering && state.getRemainingLoadCount() > 0;
        if (background && periodic && standbyTimer.isDue(state.getNanos())) {
            planStandby();
        } else if (background && !periodic && prefetchTimer.isDue(state.getNanos())) {
            planPrefetches();
        } else if (background) {
            planCatalog();
        }
        writer.finishRound();
    }

    /**
     * Ends when the gateways confirm that the missing workers are gone. Otherwise it ends when workers have stopped joining,
     * and either every reserve has been found or the rest had time to join.
     */
    private boolean isDiscoveryComplete(long termNanos) {
        if (workers.accountsForDirectory(directorySize)
                && state.getLateWorkers().isEmpty()) {
            return true;
        }
        if (!state.getLateWorkers().isEmpty()) {
            return false;
        }
        if (workers.isJoining()) {
            return termNanos >= LIVENESS.maxDiscoveryNanos();
        }
        Collection<ModelState> reserved = state.getReservedModels();
        return termNanos >= LIVENESS.discoveryNanos()
                || state.getPolicy().getModelCount() == 0
                || (!reserved.isEmpty()
                        && reserved.stream().allMatch(model -> state.isReserveSatisfied(model, _ -> true)));
    }

    /** Returns the active models that have changed or wait for something, and of the others a different few in each round. */
    private List<ModelState> selectDueModels() {
        long nowNanos = state.getNanos();
        List<ModelState> due = new ArrayList<>();
        Set<ModelState> periodic = new HashSet<>(state.takePeriodicModels());
        for (ModelState model : state.getDirtyModels()) {
            models.updateDemand(model);
            if (periodic.contains(model)
                    || !planned
                    || (hasTurn(model)
                            && (nowNanos - model.getChangedNanos() < SETTLE_NANOS
                                    || model.getRollout().isReplacing()))
                    || model.getPendingCause(Purpose.RESERVE) == PendingCause.DEFERRED
                    || DemandRules.canGrow(model, nowNanos)) {
                due.add(model);
            }
        }
        return due;
    }

    /** Some of thousands of replicas change in every round, and planning their model visits them all. */
    private boolean hasTurn(ModelState model) {
        return state.getRound().isTurnOf(state.getReplicas(model).size());
    }

    private void applyRules(List<Rule> rules, ModelState model) {
        rules.forEach(rule -> writer.applyActions(rule.planActions(state, model)));
    }

    private void planDemand(List<ModelState> dueModels) {
        for (ModelState model : dueModels) {
            applyRules(DemandRules.REPLACEMENT_RULES, model);
            models.updateSupply(model);
            List<Action> demotions = DemandRules.scaleIn(state, model);
            if (!demotions.isEmpty()) {
                writer.applyActions(demotions);
                models.updateSupply(model);
            }
            coldStarts.offerModel(model);
        }
        coldStarts.planAllModels(discovering);
        for (ModelState model : DemandRules.listGrowingModels(state)) {
            writer.applyActions(DemandRules.scaleOut(state, model));
            models.updateSupply(model);
        }
        if (!discovering) {
            dueModels.forEach(model -> writer.applyActions(DemandRules.localizeDemand(state, model)));
        }
    }

    private void planPrefetches() {
        long beginNanos = state.getNanos();
        if (prefetchPass == null) {
            prefetchPass = new PrefetchRules(state);
        }
        List<Action> actions = prefetchPass.planNextGoals();
        writer.applyActions(actions);
        PrefetchPlan finished = prefetchPass.findPlan();
        // Pending copies without an action wait only for the budget.
        boolean pending = finished != null && finished.pendingCopies() > 0;
        prefetchTimer.recordPart(beginNanos, state.getNanos(), pending || !actions.isEmpty(), finished != null);
        if (finished != null) {
            prefetchPlan = finished;
            prefetchPass = null;
        }
    }

    private void planCatalog() {
        if (membershipVersion != workers.getMembershipVersion()) {
            membershipVersion = workers.getMembershipVersion();
            catalog.requestVisitOfAll();
        }
        catalog.planNextModels(action -> writer.applyActions(List.of(action)));
    }

    private void planStandby() {
        long beginNanos = state.getNanos();
        boolean acted = false;
        List<ModelState> candidates = new ArrayList<>(state.listPassModels());
        candidates.sort(Comparator.comparingInt(state::getSequence));
        for (StandbyRules.Group group : StandbyRules.listGroups(state, candidates)) {
            // The models of a group have one size, so a few without capacity show that the rest have none either.
            int missCount = 0;
            for (int index = 0; index < group.models().size() && missCount < LOADS.failureCount(); index++) {
                List<Action> actions =
                        StandbyRules.loadStandby(state, group.models().get(index), group.loadLimit());
                missCount += actions.isEmpty() ? 1 : 0;
                acted |= !actions.isEmpty();
                writer.applyActions(actions);
            }
        }
        standbyTimer.recordPart(beginNanos, state.getNanos(), acted, true);
    }

    /** Returns whether no load or eviction is planned or under way, and the gateways have a link to every worker. */
    public boolean isSettled() {
        return !discovering
                && state.getNanos() - lastDiscoveryNanos >= SETTLE_NANOS
                && !writer.hasUnsentChanges()
                && reconciler.isIdle()
                && state.getNanos() - state.getChangedNanos() >= SETTLE_NANOS
                && state.getOccupancies().stream().allMatch(Planner::isSettled)
                && state.getDirtyModels().stream().noneMatch(Planner::hasPlannedLoad);
    }

    private static boolean isSettled(Occupancy occupancy) {
        WorkerState worker = occupancy.getWorker();
        ReplicaListing reported = worker.findReportedReplicas();
        return worker.isLost()
                || (reported != null
                        && !worker.isAwaitingReport()
                        && !worker.isLinkMissing()
                        && reported.listAllReplicas().stream()
                                .allMatch(replica -> replica.getState() == ReplicaState.READY));
    }

    private static boolean hasPlannedLoad(ModelState model) {
        return (model.getRollout().isReplacing() && model.getPendingCause(Purpose.ROLLOUT) != PendingCause.NO_CAPACITY)
                || Stream.of(Purpose.RESERVE, Purpose.DEMAND)
                        .map(model::getPendingCause)
                        .anyMatch(cause -> cause == PendingCause.DEFERRED || cause == PendingCause.FAILING);
    }
}
