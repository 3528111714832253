package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Fills free memory with standby replicas: for a quarter of each critical reserve, then for the largest models. */
final class StandbyPlanner {
    /** Models of one rank have one size, so this many without room show that the rest have none either. */
    private static final int MAX_MISSES_PER_RANK = 3;

    private final ClusterState cluster;
    private final Placer placer;

    StandbyPlanner(ClusterState cluster, Placer placer) {
        this.cluster = cluster;
        this.placer = placer;
    }

    /** Returns how many pinned replicas the pool is prepared to replace at once. */
    static int getFailoverCount(ModelState model) {
        return model.isCritical() ? Math.ceilDiv(model.getReserveReplicas(), 4) : 0;
    }

    /** Returns the rank of the model's standby replica number {@code ordinal}, from 1. A higher rank displaces a lower. */
    static long getRank(ModelState model, int ordinal) {
        return ordinal <= getFailoverCount(model) ? Long.MAX_VALUE : model.getMemoryBytes();
    }

    void planStandby() {
        int workerCount = 0;
        int loadCount = 0;
        long sharedSlots = 0;
        for (WorkerState worker : cluster.workers) {
            if (worker.isSchedulable()) {
                workerCount++;
                loadCount += worker.countLoads();
                sharedSlots += worker.getSharedSlots();
            }
        }
        Map<Long, List<ModelState>> modelsByRank = new TreeMap<>(Comparator.reverseOrder());
        for (ModelState model : cluster.models) {
            model.standbyTarget = computeTarget(model, Math.max(1, (double) sharedSlots / Math.max(1, workerCount)));
            // A reserve that is still being placed or replaced has the first claim on the room.
            if (model.standbyCount < model.standbyTarget
                    && !model.reserveIncomplete
                    && !model.rollout.isCanaryPending()) {
                modelsByRank
                        .computeIfAbsent(getRank(model, model.standbyCount + 1), unused -> new ArrayList<>())
                        .add(model);
            }
        }
        // Standby loads wait while many others run, so that they never slow down a surge or a recovery.
        int concurrency = Math.max(4, workerCount / 4);
        int remainingLoads = Math.min(concurrency - loadCount, Math.max(4, concurrency / 8));
        cluster.loadingHeavily = loadCount > Math.max(4, workerCount / 6);
        for (List<ModelState> models : modelsByRank.values()) {
            remainingLoads -= loadRank(models, remainingLoads);
        }
    }

    private int computeTarget(ModelState model, double slotsPerReplica) {
        int otherCount = model.replicas.size() - model.standbyCount;
        int limit = Math.min(model.getMaxReplicas(), cluster.workers.size()) - otherCount;
        if (model.rollout.getTargetDigest().isEmpty()) {
            return 0;
        }
        if (model.policy.hasStandbyReplicas()) {
            return Math.min(limit, model.policy.getStandbyReplicas());
        }
        double slots = ElasticPlanner.addHeadroom(model.policy.getQuotaRate() * model.serviceNanos / 1e9)
                - (model.isCritical() ? model.getReserveSlots() : 0);
        int count = (int) Math.clamp(Math.ceil(slots / slotsPerReplica), 1, cluster.workers.size() + 1);
        return Math.min(limit, Math.max(getFailoverCount(model), count - otherCount));
    }

    /** Shares {@code maxLoadCount} loads among {@code models}, those with the fewest replicas first. */
    private int loadRank(List<ModelState> models, int maxLoadCount) {
        models.sort(Comparator.comparingInt(model -> model.standbyCount));
        int loadCount = 0;
        int missCount = 0;
        for (ModelState model : models) {
            if (loadCount >= maxLoadCount || missCount >= MAX_MISSES_PER_RANK || placer.isExhausted()) {
                break;
            }
            int failoverCount = getFailoverCount(model);
            int target = model.standbyCount < failoverCount
                    ? Math.min(model.standbyTarget, failoverCount)
                    : model.standbyTarget;
            int count = Math.min(target - model.standbyCount, Math.max(1, maxLoadCount / models.size()));
            String digest = model.rollout.getSafeDigest();
            if (model.getLoadLimit(digest, cluster.getNanos()) == 0) {
                continue;
            }
            ReplicaRequest request = new ReplicaRequest(
                    model, digest, ReplicaClass.STANDBY, 0, ReplicaRequest.Mode.PROMOTE_OR_LOAD, "standby");
            Placer.Search search = placer.startSearch(request, count, count);
            int placedCount = 0;
            while (placedCount < count && search.placeReplica(0) != null) {
                placedCount++;
            }
            loadCount += placedCount;
            missCount += placedCount == 0 ? 1 : 0;
        }
        return loadCount;
    }
}
