package com.dinvale.modelpool.core.placement;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.MILLISECOND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.pool.WorkerLabels;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.DemandEstimator;
import com.dinvale.modelpool.core.placement.state.DigestStatistics;
import com.dinvale.modelpool.core.placement.state.EventLog;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Occupancy;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.PlacementEvent;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Rollout;
import com.dinvale.modelpool.core.placement.state.SlotEstimate;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the {@link ModelView} of one model. */
final class ModelDescriber {
    private static final int SAMPLE_COUNT = 200;

    private record Limit(String name, String explanation) {}

    private final ClusterState state;
    private final ModelState model;
    private final long nowNanos;

    ModelDescriber(ClusterState state, ModelState model) {
        this.state = state;
        this.model = model;
        nowNanos = state.getNanos();
    }

    ModelView describeModel(ModelView.Surge surge, boolean withSamples) {
        SlotEstimate slots = model.getSlots();
        ModelView.Traffic traffic = new ModelView.Traffic(
                getRate(DemandEstimator.Rate.OFFERED),
                model.getPolicy().getQuotaRate(),
                getRate(DemandEstimator.Rate.QUOTA_REFUSALS),
                getRate(DemandEstimator.Rate.CAPACITY_REFUSALS),
                getRate(DemandEstimator.Rate.LOADING_REFUSALS),
                getRate(DemandEstimator.Rate.FALLBACKS),
                roundValue((double) slots.getServiceNanos() / MILLISECOND),
                roundValue(slots.getRequiredSlots()),
                roundValue(slots.getSuppliedSlots()));
        List<Replica> pinned = state.selectReplicas(
                model, replica -> replica.isPinned() && replica.isServing() && replica.isInService());
        ModelView.Replicas replicas = new ModelView.Replicas(
                countDesired(),
                countReplicas(Replica::isServing),
                countReplicas(replica -> !replica.isReady()),
                pinned.size(),
                countReplicas(replica -> replica.getReplicaClass() == ReplicaClass.ELASTIC && replica.isServing()),
                countReplicas(replica -> replica.isStandby() && replica.isServing()));
        Limit limit = findLimit(traffic, replicas);
        List<Double> percentiles =
                withSamples ? slots.getServiceTimes().computeMillis(DoubleStream.of(0.5, 0.9, 0.99, 1)) : List.of();
        return new ModelView(
                model.getName(),
                EventLog.formatKeyword(model.getPolicy().getPriority()),
                limit.name(),
                limit.explanation(),
                replicas,
                new ModelView.Reserve(
                        model.getReserveReplicas(),
                        pinned.size(),
                        model.getReserveSlots(),
                        roundValue(Replica.sumReservedSlots(pinned))),
                traffic,
                new ModelView.Execution(
                        model.getShape().threadCount(),
                        model.getShape().maxBatchSize(),
                        roundValue(slots.getMeanBatchSize()),
                        countReplicas(replica -> replica.isReady()
                                && replica.getThreadCount() != model.getShape().threadCount())),
                percentiles.isEmpty()
                        ? null
                        : new ModelView.ServiceTime(
                                percentiles.get(0), percentiles.get(1), percentiles.get(2), percentiles.get(3)),
                model.getPeakMemoryBytes(),
                withSamples
                        ? slots.getServiceTimes()
                                .computeMillis(IntStream.range(0, SAMPLE_COUNT)
                                        .mapToDouble(index -> (index + 0.5) / SAMPLE_COUNT))
                        : List.of(),
                surge,
                describeRollout(),
                describeCanary(),
                model.getPolicy().getApprovedList().stream()
                        .map(artifact -> describeDigest(artifact.getDigest()))
                        .toList(),
                describeFailure());
    }

    private double getRate(DemandEstimator.Rate rate) {
        return roundValue(model.getDemand().getRate(rate, nowNanos));
    }

    private static double roundValue(double value) {
        return Math.rint(value * 1000) / 1000;
    }

    /** Includes the replicas of a held canary. */
    private int countReplicas(Predicate<Replica> filter) {
        ModelState canary = state.findHeldCanary(model.getName());
        return state.countReplicas(model, filter) + (canary == null ? 0 : state.countReplicas(canary, filter));
    }

    private int countDesired() {
        SlotEstimate slots = model.getSlots();
        double count = countReplicas(replica -> !replica.isStandby() && !state.mustMigrate(replica));
        if (slots.isBelowTarget()) {
            count = slots.getRequiredSlots() * (slots.getSuppliedSlots() > 0 ? count / slots.getSuppliedSlots() : 1);
        }
        return Math.max(model.getReserveReplicas(), Math.min((int) Math.ceil(count), model.getMaxReplicas()));
    }

    private ModelView.DigestState describeDigest(String digest) {
        DigestStatistics statistics = model.getStatistics(digest);
        List<Double> latencies = statistics.latencies().computeMillis(DoubleStream.of(0.5, 0.99));
        return new ModelView.DigestState(
                digest,
                ModelVersions.listLabels(model.getPolicy(), digest),
                countReplicas(replica -> replica.getDigest().equals(digest) && replica.isServing()),
                countReplicas(replica -> replica.getDigest().equals(digest) && !replica.isReady()),
                statistics.resultCount(),
                statistics.failureCount(),
                statistics.invalidCount(),
                latencies.isEmpty() ? null : latencies.getFirst(),
                latencies.isEmpty() ? null : latencies.getLast());
    }

    private ModelView.@Nullable Failure describeFailure() {
        PlacementEvent failure = model.findLastFailure();
        return failure == null
                ? null
                : new ModelView.Failure(
                        failure.worker(),
                        failure.digest(),
                        failure.cause(),
                        failure.message(),
                        (nowNanos - failure.nanos()) / SECOND);
    }

    private ModelView.RolloutState describeRollout() {
        Rollout rollout = model.getRollout();
        String phase = rollout.formatPhase();
        String reason = rollout.getHaltReason();
        boolean blocked = model.getPendingCause(Purpose.ROLLOUT) == PendingCause.NO_CAPACITY;
        PlacementEvent failure = model.findLastFailure();
        String missingWorker = describeMissingWorker();
        if (!model.hasTarget()) {
            phase = "failed";
            reason = "no digest is approved";
        } else if (missingWorker != null) {
            blocked = true;
            reason = missingWorker;
        } else if (!rollout.isInCanaryStage()
                && state.countReplicas(model, Replica::isServing) == 0
                && model.isFailingToLoad(nowNanos)
                && failure != null) {
            phase = "failed";
            reason = "no replica is ready, and its loads keep failing; the last with: " + failure.message();
        } else if (rollout.isRollingBack()) {
            reason = (reason.isEmpty() ? "its first requests have failed" : reason)
                    + "; it serves until enough replicas of "
                    + rollout.getTargetVersion().getDigest() + " are ready";
        } else if (rollout.hasReference()) {
            reason += "; the stable version has rejected every request, so a share of them goes to "
                    + rollout.getTargetVersion().getDigest();
        } else if (blocked && reason.isEmpty()) {
            reason = "no worker has room for a new replica, and dropping an old one first would break the reserve";
        } else if (rollout.getPhase() == Rollout.Phase.LOADING
                && state.getReplicas(model).isEmpty()) {
            blocked = Stream.of(Purpose.RESERVE, Purpose.ROLLOUT, Purpose.DEMAND)
                    .anyMatch(purpose -> model.getPendingCause(purpose) == PendingCause.NO_CAPACITY);
            reason = blocked ? "no worker has room for a replica" : "";
            boolean needed =
                    model.getReserveReplicas() > 0 || (model.getSlots().isBelowTarget() && model.getMaxReplicas() > 0);
            phase = needed ? phase : "unloaded";
        } else if (rollout.getPhase() != Rollout.Phase.COMPLETE && rollout.getPhase() != Rollout.Phase.HALTED) {
            reason = describeWait(rollout);
        }
        return new ModelView.RolloutState(phase, rollout.getVersion().getDigest(), blocked, reason);
    }

    private String describeWait(Rollout rollout) {
        PlacementEvent failure = model.findLastFailure();
        if (rollout.needsStableReplica()) {
            return "the stable digest " + rollout.getSafeVersion().getDigest()
                    + " must load for a check of the new signature, or be revoked";
        }
        if (failure != null && model.getBackoffs().isFailing(rollout.getVersion(), nowNanos)) {
            return "the loads of the new version keep failing; the last with: " + failure.message();
        }
        int loadingCount = state.countReplicas(model, replica -> !replica.isReady());
        return loadingCount > 0 ? loadingCount + " replicas are loading" : rollout.getWaitReason();
    }

    /** Returns why no worker may run the model; null if one may, or if there are no workers. */
    private @Nullable String describeMissingWorker() {
        ReplicaVersion version = model.getRollout().getTargetVersion();
        boolean selected = false;
        for (Occupancy occupancy : state.getOccupancies()) {
            if (occupancy.getWorker().isSelectedBy(model)) {
                if (occupancy.getWorker().allowsRuntime(version)) {
                    return null;
                }
                selected = true;
            }
        }
        Map<String, String> selector = model.getPolicy().getWorkerSelectorMap();
        String workers =
                selector.isEmpty() ? "no worker" : "no worker with the labels " + WorkerLabels.formatLabels(selector);
        return selected
                ? workers + " was started with --allow-process-runtime"
                : state.getOccupancies().isEmpty() ? null : "there is " + workers + ", which worker_selector requires";
    }

    private ModelView.@Nullable Canary describeCanary() {
        ModelState canary = state.findHeldCanary(model.getName());
        if (canary == null) {
            return null;
        }
        Rollout rollout = canary.getRollout();
        boolean blocked = canary.getPendingCause(Purpose.DEMAND) == PendingCause.NO_CAPACITY
                && state.getReplicas(canary).isEmpty();
        return new ModelView.Canary(
                rollout.getVersion().getDigest(),
                canary.getPolicy().getCanaryPercent(),
                EventLog.formatKeyword(rollout.getPhase()),
                blocked,
                blocked ? "no worker has room for a replica" : rollout.getHaltReason());
    }

    private Limit findLimit(ModelView.Traffic traffic, ModelView.Replicas replicas) {
        boolean failing =
                model.isFailingToLoad(nowNanos) || model.getPendingCause(Purpose.DEMAND) == PendingCause.FAILING;
        if (!model.hasTarget()) {
            return new Limit("no_digest", "no digest is approved, so every request is refused with NO_CAPACITY");
        }
        String missingWorker = replicas.ready() == 0 ? describeMissingWorker() : null;
        if (missingWorker != null) {
            return new Limit("capacity", missingWorker);
        }
        if (replicas.ready() == 0 && failing) {
            return new Limit("load_failures", "no replica is ready, and its loads keep failing");
        }
        double shortfallRate = traffic.capacityRefusalRate() + traffic.loadingRefusalRate() + traffic.fallbackRate();
        // Less than a thousandth of the offered rate is the decayed remainder of earlier refusals.
        if (Math.max(shortfallRate, traffic.quotaRefusalRate()) <= traffic.offeredRate() / 1000
                || model.getDemand().isIdle(nowNanos)) {
            int excludedCount = countReplicas(replica -> !replica.getWorker().isSelectedBy(model));
            return new Limit(
                    "none",
                    "no request is being refused"
                            + (excludedCount == 0
                                    ? ""
                                    : ", but " + excludedCount
                                            + " replicas are on workers that worker_selector excludes, until a selected worker has loaded a replacement"));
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
        if (failing) {
            return new Limit("load_failures", shortfall + "the loads of further replicas keep failing");
        }
        if (state.getReplicas(model).size() >= model.getMaxReplicas()) {
            return new Limit("max_replicas", shortfall + "max_replicas is " + model.getMaxReplicas());
        }
        return new Limit(
                "capacity",
                String.format(
                        Locale.ROOT,
                        "%sthe demand needs %.1f slots and its replicas can get %.1f%s",
                        shortfall,
                        traffic.requiredSlots(),
                        traffic.suppliedSlots(),
                        model.getPendingCause(Purpose.DEMAND) == PendingCause.NO_CAPACITY
                                ? "; no other worker has room"
                                : ""));
    }
}
