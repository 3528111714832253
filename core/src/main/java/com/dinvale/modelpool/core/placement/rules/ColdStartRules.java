package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.DemandEstimator;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import com.dinvale.modelpool.core.placement.state.WorkerState;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Loads one replica for each model whose requests no replica answers (journal/cold-starts.md). A model that must wait, for
 * the load budget or for a victim, does so only if its turn is expected in time; otherwise its requests are refused at once.
 *
 * <p>An instance is one pass over such models, in the order of their turns.
 */
public final class ColdStartRules {
    private final ClusterState state;
    private final boolean discovering;
    private int queuedCount;

    /** The smallest request of this pass that waits. The same search for a larger one would end the same way. */
    private @Nullable ReplicaRequest waitingRequest;

    /** The expected time between two victims; 0 unless a model waits for one. */
    private long victimGapNanos;

    /** While {@code discovering}, workers with capacity or with the model's replicas may still be on their way. */
    public ColdStartRules(ClusterState state, boolean discovering) {
        this.state = state;
        this.discovering = discovering;
    }

    /** Returns whether the model has no replica, and only its requests give it one. */
    static boolean isCold(ClusterState state, ModelState model) {
        return !model.isCritical()
                && !model.isHeldCanary()
                && model.getReserveReplicas() == 0
                && state.getReplicas(model).isEmpty()
                && state.getLateWorkers().getTotals(model).slotCount() == 0;
    }

    /** The model's demand and supply must be up to date. */
    public static boolean needsReplica(ClusterState state, ModelState model) {
        long nowNanos = state.getNanos();
        if (isCold(state, model)) {
            return DemandRules.canGrow(model, nowNanos);
        }
        // A stall that is shorter than a load is waited for.
        long stallNanos = Math.max(LIVENESS.suspectNanos(), model.getLoadNanos());
        if (model.getDemand().getUnservedNanos(nowNanos) < stallNanos
                || model.isCritical()
                || model.isHeldCanary()
                || model.getSlots().getRate() == 0
                || model.isSearchDelayed(Purpose.DEMAND, nowNanos)
                || state.getReplicas(model).size() >= model.getMaxReplicas()
                || state.isGatewayIsolated(model.getDemand().getUnservedGatewayId())) {
            return false;
        }
        // If a second replica does not answer either, the fault is probably the gateway's.
        List<Replica> others = state.selectReplicas(
                model, replica -> replica.isInService() && replica.getWorker().isResponsive());
        return others.isEmpty()
                || (others.size() == 1
                        && others.getFirst().isReady()
                        && nowNanos - others.getFirst().getReadyNanos() >= stallNanos);
    }

    /**
     * Returns the load, if there is one, and then the outcome, which is {@link PendingCause#DEFERRED} while the model
     * waits. It has done so since {@code sinceNanos}, and {@code admitted} says that an earlier pass has let it.
     */
    public List<Action> planModel(ModelState model, long sinceNanos, boolean admitted) {
        long slackNanos = Math.max(0, model.getPolicy().getDeadlineNanos() - model.getLoadNanos());
        long limitNanos = sinceNanos + (long) (slackNanos * LOADS.maxQueueSlackShare());
        ReplicaRequest request =
                createRequest(model, new ReplicaRequest.ColdStart(sinceNanos, limitNanos, !model.hasLightDemand()));
        if (!mustWait(request)) {
            WorkerSearch search = searchWorkers(request);
            // A scan takes one position from the busy models at most, and then reuses it.
            if (isStuck(search) && model.hasLightDemand() && search.getVictims().getRecentlyLoadedCount() == 0) {
                search =
                        searchWorkers(createRequest(model, new ReplicaRequest.ColdStart(sinceNanos, limitNanos, true)));
            }
            boolean stuck = isStuck(search);
            boolean awaitsVictim = stuck
                    && state.getNanos() - limitNanos < 0
                    && search.getVictims().isVictimExpected();
            if (awaitsVictim) {
                victimGapNanos = (state.estimateLoadNanos(model) + LIVENESS.propagationNanos())
                        / Math.max(1, search.getVictims().getRecentlyLoadedCount());
            }
            boolean placed = !search.getActions().isEmpty();
            if (placed || !(awaitsVictim || search.isDeferred() || (stuck && discovering))) {
                return search.finishSearch(placed);
            }
            waitingRequest = model.getPolicy().getWorkerSelectorCount() == 0 ? request : waitingRequest;
        }
        // The wait is only an estimate. A busy model gets more of the slack, so that it is admitted to the queue.
        boolean busy = model.getDemand().getRate(DemandEstimator.Rate.OFFERED, state.getNanos()) >= 1;
        double share = busy ? LOADS.busyQueueSlackShare() : LOADS.queueSlackShare();
        long waitNanos = Math.max(state.estimateStartWaitNanos(queuedCount), queuedCount * victimGapNanos);
        boolean queued = admitted || discovering || waitNanos <= slackNanos * share;
        queuedCount += queued ? 1 : 0;
        return List.of(new Action.SetPendingCause(
                model, Purpose.DEMAND, queued ? PendingCause.DEFERRED : PendingCause.OVERLOADED));
    }

    private static boolean isStuck(WorkerSearch search) {
        return search.getActions().isEmpty() && !search.isFailing() && !search.isDeferred();
    }

    private static ReplicaRequest createRequest(ModelState model, ReplicaRequest.ColdStart coldStart) {
        return new ReplicaRequest(
                model, model.getRollout().getSafeVersion(), ReplicaClass.ELASTIC, Purpose.DEMAND, coldStart);
    }

    private boolean mustWait(ReplicaRequest request) {
        return waitingRequest != null
                && request.version().getMemoryBytes()
                        >= waitingRequest.version().getMemoryBytes()
                && request.version()
                        .getRuntime()
                        .equals(waitingRequest.version().getRuntime())
                && (request.model().hasLightDemand() || !waitingRequest.model().hasLightDemand());
    }

    private WorkerSearch searchWorkers(ReplicaRequest request) {
        ModelState model = request.model();
        String gatewayId = model.getDemand().getUnservedGatewayId();
        Predicate<WorkerState> eligible = isCold(state, model)
                ? _ -> true
                : worker -> worker.isReachableFrom(gatewayId)
                        && state.getOccupancy(worker)
                                .getReplicas(model.getName())
                                .isEmpty();
        int loadLimit = Math.min(1, model.getMaxReplicas());
        WorkerSearch search = new WorkerSearch(state, request, loadLimit, eligible);
        search.placeReplicas(new Shortfall(1, 0), 1);
        return search;
    }
}
