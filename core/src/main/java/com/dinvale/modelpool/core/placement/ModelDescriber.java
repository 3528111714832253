package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.List;
import java.util.Locale;

/** Creates the {@link ModelView} of one model. */
final class ModelDescriber {
    /** Less than this share of the offered rate is the decayed remainder of earlier refusals. */
    private static final double MIN_REFUSAL_RATIO = 0.001;

    private record Limit(String name, String explanation) {}

    private ModelDescriber() {}

    static ModelView describeModel(ModelState model, long nowNanos) {
        DemandEstimator demand = model.demand;
        ModelView.Traffic traffic = new ModelView.Traffic(
                roundValue(demand.offered.getRate(nowNanos)),
                model.policy.getQuotaRate(),
                roundValue(demand.quotaRefusals.getRate(nowNanos)),
                roundValue(demand.capacityRefusals.getRate(nowNanos)),
                roundValue(demand.loadingRefusals.getRate(nowNanos)),
                roundValue(demand.fallbacks.getRate(nowNanos)),
                roundValue(model.serviceNanos / 1e6),
                roundValue(model.requiredSlots),
                roundValue(model.suppliedSlots));
        List<Replica> pinned = model.selectReplicas(replica -> replica.isPinned() && replica.isServing());
        ModelView.Replicas replicas = new ModelView.Replicas(
                countDesired(model),
                model.countReplicas(Replica::isServing),
                model.countReplicas(replica -> !replica.isReady()),
                pinned.size(),
                model.countReplicas(replica -> replica.replicaClass == ReplicaClass.ELASTIC && replica.isServing()),
                model.countReplicas(replica -> replica.isStandby() && replica.isServing()));
        Limit limit = findLimit(model, traffic, replicas, nowNanos);
        PlacementEvent failure = model.lastFailure;
        return new ModelView(
                model.name,
                EventLog.formatKeyword(model.policy.getPriority()),
                limit.name(),
                limit.explanation(),
                replicas,
                new ModelView.Reserve(
                        model.getReserveReplicas(),
                        pinned.size(),
                        model.getReserveSlots(),
                        roundValue(ReservePlanner.sumSlots(pinned))),
                traffic,
                describeRollout(model),
                model.policy.getApprovedList().stream()
                        .map(ApprovedArtifact::getDigest)
                        .map(digest -> new ModelView.DigestReplicas(
                                digest,
                                model.countReplicas(replica -> replica.digest.equals(digest) && replica.isServing()),
                                model.countReplicas(replica -> replica.digest.equals(digest) && !replica.isReady())))
                        .toList(),
                failure == null
                        ? null
                        : new ModelView.Failure(
                                failure.worker(),
                                failure.digest(),
                                failure.cause(),
                                failure.message(),
                                (nowNanos - failure.nanos()) / 1_000_000_000));
    }

    private static double roundValue(double value) {
        return Math.rint(value * 1000) / 1000;
    }

    private static int countDesired(ModelState model) {
        int count = model.countReplicas(replica -> !replica.isStandby() && !replica.isLeaving());
        if (model.requiredSlots > model.suppliedSlots) {
            count = model.suppliedSlots > 0
                    ? (int) Math.ceil(count * model.requiredSlots / model.suppliedSlots)
                    : (int) Math.ceil(model.requiredSlots);
        }
        return Math.max(model.getReserveReplicas(), Math.min(count, model.getMaxReplicas()));
    }

    private static ModelView.RolloutState describeRollout(ModelState model) {
        Rollout rollout = model.rollout;
        boolean firstLoad = rollout.getPhase() == Rollout.Phase.CANARY && !rollout.isCanaryPending();
        String reason = rollout.blocked && rollout.getHaltReason().isEmpty()
                ? "no worker has room for a new replica, and dropping an old one first would break the reserve"
                : rollout.getHaltReason();
        return new ModelView.RolloutState(
                EventLog.formatKeyword(firstLoad ? Rollout.Phase.COMPLETE : rollout.getPhase()),
                rollout.activeDigest,
                rollout.blocked,
                reason);
    }

    private static Limit findLimit(
            ModelState model, ModelView.Traffic traffic, ModelView.Replicas replicas, long nowNanos) {
        if (model.rollout.getTargetDigest().isEmpty()) {
            return new Limit("no_digest", "no digest is approved, so every request is refused with NO_CAPACITY");
        }
        if (replicas.ready() == 0 && model.isFailingToLoad()) {
            return new Limit("load_failures", "no replica is ready, and its loads keep failing");
        }
        double shortfallRate = traffic.capacityRefusalRate() + traffic.loadingRefusalRate() + traffic.fallbackRate();
        if (Math.max(shortfallRate, traffic.quotaRefusalRate()) <= MIN_REFUSAL_RATIO * traffic.offeredRate()
                || !model.demand.wasRequestedWithin(DemandEstimator.IDLE_NANOS, nowNanos)) {
            return new Limit("none", "no request is being refused");
        }
        if (traffic.quotaRefusalRate() >= shortfallRate) {
            return new Limit(
                    "quota",
                    String.format(
                            Locale.ROOT,
                            "%.1f requests/s are refused with QUOTA_EXCEEDED; %.1f/s are offered and quota.rate is %.1f",
                            traffic.quotaRefusalRate(),
                            traffic.offeredRate(),
                            traffic.quotaRate()));
        }
        String shortfall = String.format(Locale.ROOT, "%.1f requests/s get no result; ", shortfallRate);
        if (replicas.loading() > 0) {
            return new Limit("loading", shortfall + replicas.loading() + " replicas are loading");
        }
        if (model.isFailingToLoad()) {
            return new Limit("load_failures", shortfall + "the loads of further replicas keep failing");
        }
        if (model.replicas.size() >= model.getMaxReplicas()) {
            return new Limit("max_replicas", shortfall + "max_replicas is " + model.getMaxReplicas());
        }
        return new Limit(
                "capacity",
                shortfall
                        + String.format(
                                Locale.ROOT,
                                "the demand needs %.1f slots and its replicas can get %.1f",
                                traffic.requiredSlots(),
                                traffic.suppliedSlots())
                        + (model.elasticIncomplete ? "; no other worker has room" : ""));
    }
}
