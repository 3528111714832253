package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.Eviction;
import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Matches elastic replicas to demand: out at once, in slowly. It also replaces unpinned replicas that must go. */
final class ElasticPlanner {
    /** The supply of a model whose replicas have not changed depends only on its neighbours' demand. */
    private static final long SUPPLY_REFRESH_NANOS = 250_000_000;

    private static final long HEADROOM_CHECK_NANOS = 1_000_000_000;
    private static final double MAX_HEADROOM_FACTOR = 4;
    private static final double SCALE_IN_MARGIN = 1.2;
    private static final long DEFAULT_SERVICE_NANOS = 50_000_000;
    private static final long MIN_RETIRING_NANOS = 300_000_000;

    private final ClusterState cluster;
    private final Placer placer;
    private final ColdStarts coldStarts;
    private final long[] typicalServiceNanos = {DEFAULT_SERVICE_NANOS, DEFAULT_SERVICE_NANOS, DEFAULT_SERVICE_NANOS};
    private int incompleteCount;

    ElasticPlanner(ClusterState cluster, Placer placer, ColdStarts coldStarts) {
        this.cluster = cluster;
        this.coldStarts = coldStarts;
        this.placer = placer;
    }

    /** Square-root staffing: the headroom that keeps queueing rare shrinks, relative to the load, as the load grows. */
    static double addHeadroom(double busySlots) {
        return 1.15 * busySlots + Math.sqrt(busySlots);
    }

    void planDemand() {
        long nowNanos = cluster.getNanos();
        List<ModelState> active = new ArrayList<>();
        incompleteCount = 0;
        for (ModelState model : cluster.models) {
            incompleteCount += model.elasticIncomplete ? 1 : 0;
            if (model.elasticChanged
                    || model.peakSlots > 0
                    || model.demand.wasRequestedWithin(DemandEstimator.IDLE_NANOS, nowNanos)) {
                estimateDemand(model);
                boolean lacking = model.suppliedSlots < model.requiredSlots && nowNanos - model.elasticRetryNanos >= 0;
                if (model.elasticChanged || lacking || nowNanos - model.supplyNanos >= SUPPLY_REFRESH_NANOS) {
                    model.elasticChanged = false;
                    model.supplyNanos = nowNanos;
                    active.add(model);
                }
            }
        }
        List<ModelState> growing = new ArrayList<>();
        for (ModelState model : active) {
            if (model.rollout.getTargetDigest().isEmpty()) {
                model.peakSlots = 0;
                model.suppliedSlots = 0;
            } else {
                retireReplicas(model);
                estimateSupply(model);
                adjustHeadroom(model);
                scaleIn(model);
                model.elasticIncomplete &= model.suppliedSlots < model.requiredSlots;
                model.unplacedSinceNanos = model.unplaced ? model.unplacedSinceNanos : nowNanos;
                model.unplaced = model.replicas.isEmpty() && model.requiredSlots > 0;
                if (model.suppliedSlots < model.requiredSlots && nowNanos - model.elasticRetryNanos >= 0) {
                    growing.add(model);
                }
            }
        }
        growing.sort(Comparator.comparingInt((ModelState model) -> -model.getPriorityRank())
                .thenComparingDouble(model -> -model.computePressure()));
        for (ModelState model : growing) {
            boolean cold = model.replicas.isEmpty() && !model.isCritical();
            if (!placer.isExhausted() && (!cold || coldStarts.hasPermit())) {
                scaleOut(model);
                if (cold && !model.replicas.isEmpty()) {
                    coldStarts.takePermit();
                }
            }
        }
    }

    private void estimateDemand(ModelState model) {
        double rate = Math.min(model.demand.estimateRate(cluster.getNanos()), model.policy.getQuotaRate());
        model.busySlots = rate * estimateServiceNanos(model) / 1e9;
        model.requiredSlots = model.headroomFactor * addHeadroom(model.busySlots);
        model.peakSlots = Math.max(model.peakSlots, model.requiredSlots);
        model.recentBusySlots.raiseRate(model.busySlots, cluster.getNanos());
        double sharedSlots = model.busySlots - (model.isCritical() ? model.getReserveSlots() : 0);
        model.sharedSlotsPerReplica = Math.max(0, sharedSlots) / Math.max(1, model.replicas.size());
    }

    /** A model that has never been loaded is assumed to be like the recently active ones of its priority. */
    private long estimateServiceNanos(ModelState model) {
        int rank = model.getPriorityRank();
        if (model.serviceNanos == 0) {
            return typicalServiceNanos[rank];
        }
        typicalServiceNanos[rank] += (model.serviceNanos - typicalServiceNanos[rank]) / 64;
        return model.serviceNanos;
    }

    private static double estimateSlots(Replica replica) {
        double sharedSlots = replica.worker.estimateSharedSlots(replica.model);
        return replica.getExclusiveSlots() + Math.max(replica.getReservedShare(), sharedSlots);
    }

    private void estimateSupply(ModelState model) {
        long silenceLimit = ReservePlanner.getSilenceLimit(model);
        model.suppliedSlots = 0;
        model.residentSlots = 0;
        for (Replica replica : model.replicas) {
            // The reserve replaces its own replicas, so a pinned one counts until it is gone.
            if (replica.worker.silentNanos < silenceLimit && (replica.isPinned() || !replica.retiring)) {
                double slots = estimateSlots(replica);
                model.residentSlots += slots;
                model.suppliedSlots += replica.isStandby() ? 0 : slots;
            }
        }
    }

    /** Raises the headroom while requests fail although the estimate is met, and lowers it slowly otherwise. */
    private void adjustHeadroom(ModelState model) {
        DemandEstimator demand = model.demand;
        boolean steady = model.suppliedSlots >= model.requiredSlots
                && model.replicas.stream()
                        .allMatch(replica -> replica.isStandby()
                                || (replica.isServing()
                                        && cluster.getNanos() - replica.readyNanos > HEADROOM_CHECK_NANOS));
        // Failures that loads cause must not set off more loads.
        long periodNanos = (cluster.loadingHeavily ? 15 : 1) * HEADROOM_CHECK_NANOS;
        if (steady && cluster.getNanos() - model.headroomCheckNanos < periodNanos) {
            return;
        }
        boolean shortfall = steady && demand.shortfallCount >= 3 && demand.shortfallCount > 0.005 * demand.offeredCount;
        // The failures of one period come from a fault or a stall as often as from too few replicas.
        if (shortfall && model.shortfallSeen) {
            double metFactor = model.suppliedSlots / Math.max(1e-9, addHeadroom(model.busySlots));
            model.headroomFactor = Math.min(MAX_HEADROOM_FACTOR, 1.2 * Math.max(model.headroomFactor, metFactor));
        } else if (steady && !shortfall) {
            model.headroomFactor = Math.max(1, 0.95 * model.headroomFactor);
        }
        model.shortfallSeen = shortfall;
        model.headroomCheckNanos = cluster.getNanos();
        demand.shortfallCount = 0;
        demand.offeredCount = 0;
    }

    private void scaleOut(ModelState model) {
        // A tenth more than is required, so that noise in the rate does not add replicas one by one.
        double targetSlots = 1.1 * model.requiredSlots;
        int expectedCount = (int) Math.min(cluster.workers.size(), Math.ceil(targetSlots - model.suppliedSlots));
        String digest = model.rollout.getSafeDigest();
        int loadLimit = model.getMaxReplicas() - model.countReplicas(replica -> !replica.retiring);
        // Promotions need no scan of the workers, and most requests for an idle model need only one.
        addReplicas(model, targetSlots, placer.startSearch(createRequest(model, digest, "demand"), expectedCount, 0));
        if (model.suppliedSlots < model.requiredSlots && !placer.isInterrupted()) {
            addReplicas(
                    model,
                    targetSlots,
                    placer.startSearch(createRequest(model, digest, "demand"), expectedCount, loadLimit));
        }
        model.elasticIncomplete = model.suppliedSlots < model.requiredSlots && !placer.isInterrupted();
        if (model.elasticIncomplete) {
            model.elasticRetryNanos = placer.computeRetryNanos(model, incompleteCount);
        }
    }

    private static ReplicaRequest createRequest(ModelState model, String digest, String cause) {
        return new ReplicaRequest(model, digest, ReplicaClass.ELASTIC, 0, ReplicaRequest.Mode.PROMOTE_OR_LOAD, cause);
    }

    private static void addReplicas(ModelState model, double targetSlots, Placer.Search search) {
        while (model.suppliedSlots < targetSlots) {
            Replica replica = search.placeReplica(0);
            if (replica == null) {
                break;
            }
            model.suppliedSlots += estimateSlots(replica);
        }
        model.residentSlots = Math.max(model.residentSlots, model.suppliedSlots);
    }

    /** Demotes the replicas that the peak of the last period did not need. They stay loaded until they are displaced. */
    private void scaleIn(ModelState model) {
        if (cluster.getNanos() - model.scaleInNanos < DemandEstimator.IDLE_NANOS && model.busySlots > 0) {
            return;
        }
        double keptSlots = model.busySlots == 0 ? 0 : SCALE_IN_MARGIN * model.peakSlots;
        model.scaleInNanos = cluster.getNanos();
        model.peakSlots = model.requiredSlots;
        List<Replica> elastic = model.selectReplicas(replica -> replica.replicaClass == ReplicaClass.ELASTIC
                && !replica.retiring
                && replica.worker.isAssignable()
                && !replica.isCanary());
        elastic.sort(Comparator.comparingDouble(ElasticPlanner::estimateSlots));
        for (Replica replica : elastic) {
            double slots = estimateSlots(replica);
            // A standby replica yields at once, so a slow load would be displaced by the next and never finish.
            if (replica.isReady() && (keptSlots == 0 || model.suppliedSlots - slots >= keptSlots)) {
                model.suppliedSlots -= slots;
                cluster.assignReplica(replica, ReplicaClass.STANDBY, 0);
            }
        }
    }

    /** Replaces unpinned replicas that are outdated or on a worker that they must leave, and enforces max_replicas. */
    private void retireReplicas(ModelState model) {
        boolean canaryPending = model.rollout.isCanaryPending();
        if (canaryPending && model.getReserveReplicas() == 0) {
            startCanary(model);
        }
        if (model.replicas.size() > model.getMaxReplicas() && !canaryPending) {
            evictExcess(model);
        }
        List<Replica> obsolete = model.selectReplicas(replica ->
                !replica.isPinned() && (replica.isLeaving() || (!canaryPending && model.isOutdated(replica))));
        if (obsolete.isEmpty()) {
            return;
        }
        model.elasticChanged = true;
        long nowNanos = cluster.getNanos();
        boolean halted = model.rollout.getPhase() == Rollout.Phase.HALTED;
        int batchSize = Math.ceilDiv(model.replicas.size(), 5) - model.countReplicas(replica -> replica.retiring);
        boolean loading = model.replicas.stream()
                .anyMatch(replica -> (!replica.isReady() && !replica.isStandby() && replica.worker.isResponsive())
                        || (replica.isReady()
                                && !replica.retiring
                                && nowNanos - replica.readyNanos < Replica.HANDOVER_NANOS));
        boolean failing = model.isFailingToLoad();
        boolean otherServes = model.replicas.stream()
                .anyMatch(replica ->
                        replica.isServing() && !replica.isLeaving() && !(halted && model.isOutdated(replica)));
        for (Replica replica : obsolete) {
            if (!replica.retiring && (replica.isLeaving() || halted || batchSize-- > 0)) {
                replica.startRetiring(nowNanos);
            }
            boolean unneeded =
                    !replica.isReady() || model.busySlots == 0 || (halted && otherServes && model.isOutdated(replica));
            // Without a successor, the last replica of a busy model stays, unless it is in its successor's way.
            boolean replaced = !loading
                    && !failing
                    && nowNanos - replica.retiringSinceNanos >= MIN_RETIRING_NANOS
                    && (otherServes || model.isOutdated(replica) || replica.worker.getSharedSlots() <= 0);
            if (replica.retiring && replica.worker.isAssignable() && (unneeded || replaced)) {
                String message = model.isOutdated(replica)
                        ? "by " + model.rollout.getTargetDigest()
                        : "its worker has no slot for it or is being emptied";
                cluster.evictReplica(replica, Eviction.Cause.REPLACED, message);
            }
        }
    }

    /** A model without a reserve proves a new digest on one elastic replica. */
    private void startCanary(ModelState model) {
        model.elasticChanged = true;
        if (model.replicas.stream().allMatch(model::isOutdated) && cluster.getNanos() - model.elasticRetryNanos >= 0) {
            ReplicaRequest request = new ReplicaRequest(
                    model, model.rollout.activeDigest, ReplicaClass.ELASTIC, 0, ReplicaRequest.Mode.SUCCEED, "rollout");
            model.rollout.blocked = placer.startSearch(request, 1, 1).placeReplica(0) == null
                    && !model.isFailingToLoad()
                    && !placer.isInterrupted();
            if (model.rollout.blocked) {
                model.elasticRetryNanos = placer.computeRetryNanos(model, incompleteCount);
            }
        }
    }

    private void evictExcess(ModelState model) {
        int excessCount = model.countReplicas(
                        replica -> replica.isServing() && !replica.isLeaving() && !model.isOutdated(replica))
                - model.getMaxReplicas();
        model.selectReplicas(replica -> !replica.isPinned() && replica.worker.isAssignable()).stream()
                .sorted(Comparator.comparing(replica -> !replica.isStandby()))
                .limit(Math.max(0, excessCount))
                .forEach(replica -> cluster.evictReplica(
                        replica, Eviction.Cause.SCALED_IN, "max_replicas is " + model.getMaxReplicas()));
    }
}
