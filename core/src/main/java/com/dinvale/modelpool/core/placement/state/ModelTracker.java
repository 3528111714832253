package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Derives each model's demand, supply and rollout phase from the gateways' reports and the model's replicas. */
public final class ModelTracker {
    private final ClusterState state;
    private final EventLog events;

    public ModelTracker(ClusterState state, EventLog events) {
        this.state = state;
        this.events = events;
    }

    public void applyDemand(String gatewayId, ModelDemand demand, long intervalNanos) {
        long nowNanos = state.getNanos();
        ModelState model = state.findModel(demand.getModel());
        if (model == null) {
            return;
        }
        model.getDemand().recordDemand(gatewayId, demand, intervalNanos, nowNanos);
        model.getSlots().recordDemand(demand, nowNanos);
        ModelState canary = state.findHeldCanary(demand.getModel());
        if (canary != null) {
            canary.getSlots().recordDemand(demand, nowNanos);
        }
        for (DigestOutcomes outcomes : demand.getDigestsList()) {
            Objects.requireNonNull(state.findOwner(demand.getModel(), outcomes.getDigest()))
                    .recordOutcomes(outcomes, nowNanos);
        }
    }

    /** A held canary gets its percentage of the rate, and keeps one replica without any. */
    public void updateDemand(ModelState model) {
        long nowNanos = state.getNanos();
        ModelPolicy policy = model.getPolicy();
        double rate = Math.min(model.getDemand().estimateRate(nowNanos), policy.getQuotaRate());
        if (model.isHeldCanary()) {
            rate = Math.max(rate * policy.getCanaryPercent() / 100, DemandEstimator.MIN_RATE);
        }
        model.getSlots()
                .updateDemand(
                        model.hasTarget() ? rate : 0,
                        model.isCritical() ? model.getReserveSlots() : 0,
                        state.getReplicas(model).size(),
                        nowNanos);
    }

    public void updateSupply(ModelState model) {
        long nowNanos = state.getNanos();
        long silenceLimitNanos = state.getSilenceLimitNanos(model);
        List<Replica> replicas = state.getReplicas(model);
        double suppliedSlots = 0;
        double residentSlots = 0;
        boolean steady = true;
        for (Replica replica : replicas) {
            // The reserve replaces its own replicas, so a pinned one counts until it is gone.
            if (replica.getWorker().getSilentNanos() < silenceLimitNanos
                    && (replica.isPinned() || !replica.isRetiring())) {
                double slots = state.estimateSlots(replica);
                residentSlots += slots;
                suppliedSlots += replica.isStandby() ? 0 : slots;
            }
            steady &= replica.isStandby() || (replica.isServing() && nowNanos - replica.getReadyNanos() > SECOND);
        }
        model.getSlots().updateSupply(suppliedSlots, residentSlots / Math.max(1, replicas.size()), steady, nowNanos);
    }

    public void updateRollout(ModelState model) {
        long nowNanos = state.getNanos();
        Rollout rollout = model.getRollout();
        Rollout.Phase before = rollout.getPhase();
        if (before == Rollout.Phase.COMPLETE) {
            return;
        }
        boolean wasReplacing = rollout.isReplacing();
        Map<ReplicaVersion, Integer> readyCounts = new LinkedHashMap<>();
        long soakNanos = -1;
        boolean loading = model.getPendingCause(Purpose.RESERVE) == PendingCause.DEFERRED;
        for (Replica replica : state.getReplicas(model)) {
            readyCounts.merge(replica.getVersion(), replica.isReady() ? 1 : 0, Integer::sum);
            if (replica.getVersion().equals(rollout.getVersion())) {
                soakNanos = Math.max(soakNanos, replica.isServing() ? nowNanos - replica.getReadyNanos() : -1);
                loading |= replica.isPinned() && !replica.isReady();
            }
        }
        model.updateRollout(
                new Rollout.Observation(
                        readyCounts, soakNanos, loading, model.getDemand().isIdle(nowNanos)),
                nowNanos);
        if (rollout.getPhase() != before) {
            model.markChanged(nowNanos);
            if (rollout.getPhase() == Rollout.Phase.HALTED) {
                model.retrySearches();
            }
            if (rollout.getPhase() == Rollout.Phase.HALTED
                    || (wasReplacing && rollout.getPhase() != Rollout.Phase.LOADING)) {
                events.addEvent(
                        PlacementEvent.Kind.ROLLOUT,
                        "",
                        model.getName(),
                        rollout.getVersion().getDigest(),
                        "",
                        EventLog.formatKeyword(rollout.getPhase()),
                        rollout.getHaltReason());
            }
        }
    }
}
