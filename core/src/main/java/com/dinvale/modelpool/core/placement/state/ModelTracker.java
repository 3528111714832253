package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Derives each model's demand and supply from the gateways' reports and the model's replicas. */
public final class ModelTracker {
    private final ClusterState state;

    public ModelTracker(ClusterState state) {
        this.state = state;
    }

    /** Returns the model, or null if the policy has none of that name. */
    public @Nullable ModelState applyDemand(String gatewayId, ModelDemand demand, long intervalNanos) {
        long nowNanos = state.getNanos();
        ModelState model = state.openModel(demand.getModel());
        if (model == null) {
            return null;
        }
        model.getDemand().recordDemand(gatewayId, demand, intervalNanos, nowNanos);
        // The announcement of a cold request decides the zone of the first replica.
        int requestCount = intervalNanos == 0 ? demand.getWaitingCount() : demand.getOfferedCount();
        model.getZoneDemand().recordRequests(state.getGatewayZone(gatewayId), requestCount, nowNanos);
        model.getSlots().recordDemand(demand, nowNanos);
        state.markDirty(model);
        ModelState canary = state.findHeldCanary(demand.getModel());
        if (canary != null) {
            model.getHistory().recordOffers(demand, nowNanos);
            canary.getSlots().recordDemand(demand, nowNanos);
            state.markDirty(canary);
        }
        for (DigestOutcomes outcomes : demand.getDigestsList()) {
            model.recordOutcomes(outcomes, canary, intervalNanos, nowNanos);
            ModelState owner = state.findOwner(demand.getModel(), outcomes.getDigest());
            if (outcomes.getStarvedCount() > 0 && owner != null && isStarvedByOtherModels(owner)) {
                owner.getRollout().recordContention();
            }
        }
        return model;
    }

    /** Returns whether other models leave less than a slot to each ready replica of the model's new version. */
    private boolean isStarvedByOtherModels(ModelState model) {
        List<Replica> ready = state.selectReplicas(model, replica -> replica.isReady() && !replica.isOutdated());
        return !ready.isEmpty() && ready.stream().allMatch(replica -> state.estimateSlots(replica) < 1);
    }

    /**
     * A held canary gets the requests that name it and its percentage of the others, and keeps one replica without any. So
     * does a check of the signature.
     */
    public void updateDemand(ModelState model) {
        long nowNanos = state.getNanos();
        ModelPolicy policy = model.getPolicy();
        double rate = Math.min(model.getDemand().estimateRate(nowNanos), policy.getQuotaRate());
        double namedShare = model.getHistory().computeNamedCanaryShare(nowNanos);
        if (model.isHeldCanary()) {
            double share = namedShare + (1 - namedShare) * policy.getCanaryPercent() / 100;
            rate = Math.max(rate * share, DemandEstimator.MIN_RATE);
        } else if (model.getRollout().needsStableReplica()) {
            rate = Math.max(rate, DemandEstimator.MIN_RATE);
        } else if (namedShare > 0 && !model.getHistory().isCanaryInService()) {
            rate = Math.max(rate * (1 - namedShare), Math.min(rate, DemandEstimator.MIN_RATE));
        }
        double previousSlots = model.getSlots().getSharedSlotsPerReplica();
        model.getSlots()
                .updateDemand(
                        model.hasTarget() ? rate : 0,
                        model.getShape(),
                        model.isCritical() ? model.getReserveSlots() : 0,
                        state.getReplicas(model).size(),
                        nowNanos);
        if (model.getSlots().getSharedSlotsPerReplica() != previousSlots) {
            state.getReplicas(model).forEach(state::updateTotals);
        }
    }

    /** Spares the next rounds a visit of the model, unless it lacks slots, waits for loads or may have to be blocked. */
    public void cleanSettledModel(ModelState model) {
        List<Replica> replicas = state.getReplicas(model);
        boolean ready = replicas.isEmpty();
        for (int index = 0; !ready && index < replicas.size(); index++) {
            ready = replicas.get(index).isReady() && replicas.get(index).isInService();
        }
        if (ready
                && !model.hasPendingCause()
                && !model.getSlots().isBelowTarget()
                && !model.getRollout().isReplacing()
                && !model.isFailingToLoad(state.getNanos())) {
            state.markClean(model);
        }
    }

    /** Takes the model out of planning if it is idle. It must have been planned since its last change. */
    public void deactivateIdleModel(ModelState model) {
        if (isIdle(model)) {
            state.deactivateModel(model);
        }
    }

    /** Returns whether planning would do nothing for the model until a request, a report or the policy changes it. */
    private boolean isIdle(ModelState model) {
        long nowNanos = state.getNanos();
        Rollout rollout = model.getRollout();
        List<Replica> replicas = state.getReplicas(model);
        return model.getReserveReplicas() == 0
                && model.getSlots().getRate() == 0
                && model.getDemand().isIdle(nowNanos)
                // The gateways have to be told that a model without a replica cannot load.
                && !(replicas.isEmpty()
                        && model.isFailingToLoad(nowNanos)
                        && model.getDemand().wasRequestedWithin(LOADS.failureExpiryNanos(), nowNanos))
                && (rollout.hasEnded()
                        || (rollout.getPhase() == Rollout.Phase.HALTED && !rollout.isRollingBack())
                        || (replicas.isEmpty() && !RolloutRecords.hasVersionChoice(model.getPolicy())))
                && replicas.size() <= model.getMaxReplicas()
                && replicas.stream()
                        .allMatch(replica -> replica.isStandby()
                                && replica.isServing()
                                && !replica.isOutdated()
                                && !state.mustMigrate(replica));
    }

    public void updateSupply(ModelState model) {
        long nowNanos = state.getNanos();
        long silenceLimitNanos = state.getSilenceLimitNanos(model);
        List<Replica> replicas = state.getReplicas(model);
        double suppliedSlots = state.getLateWorkers().getTotals(model).slotCount();
        double residentSlots = 0;
        boolean steady = true;
        for (Replica replica : replicas) {
            // The reserve replaces its own replicas, so a pinned one counts until it is gone.
            if (replica.getWorker().getSilentNanos() < silenceLimitNanos
                    && !replica.isInCanaryStage()
                    && (replica.isPinned() || !replica.isRetiring())) {
                double slots = state.estimateSlots(replica);
                residentSlots += slots;
                suppliedSlots += replica.isStandby() ? 0 : slots;
            }
            steady &= replica.isStandby() || (replica.isServing() && nowNanos - replica.getReadyNanos() > SECOND);
        }
        model.getSlots().updateSupply(suppliedSlots, residentSlots / Math.max(1, replicas.size()), steady, nowNanos);
    }
}
