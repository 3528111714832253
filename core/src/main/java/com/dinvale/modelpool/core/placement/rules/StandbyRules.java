package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.api.proto.ReplicaClass;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import com.dinvale.modelpool.core.placement.state.Rollout;
import com.dinvale.modelpool.core.placement.state.Shortfall;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Fills free memory with standby replicas: for a part of each critical reserve, then for the largest models. */
public final class StandbyRules {
    /** The models whose next standby replica has one rank, those with the fewest first. They have one size, and each may start {@code loadLimit} loads. */
    public record Group(List<ModelState> models, int loadLimit) {}

    private StandbyRules() {}

    /** Returns those of {@code candidates} that lack standby replicas, from the highest rank to the lowest. */
    public static List<Group> listGroups(ClusterState state, List<ModelState> candidates) {
        Map<Long, List<ModelState>> modelsByRank = new TreeMap<>(Comparator.reverseOrder());
        Map<ModelState, Integer> counts = new HashMap<>();
        for (ModelState model : candidates) {
            int count = state.countReplicas(model, Replica::isStandby);
            if (count < computeTarget(state, model, count)
                    && model.getRollout().getPhase() != Rollout.Phase.CANARY
                    && !model.getBackoffs().isDelayed(model.getRollout().getSafeVersion(), state.getNanos())) {
                counts.put(model, count);
                modelsByRank
                        .computeIfAbsent(ReplicaTargets.getStandbyRank(model, count + 1), _ -> new ArrayList<>())
                        .add(model);
            }
        }
        modelsByRank
                .values()
                .forEach(models -> models.sort(Comparator.comparing(model -> counts.getOrDefault(model, 0))));
        return modelsByRank.values().stream()
                .map(models ->
                        new Group(models, Math.max(1, state.getOccupancies().size() / models.size())))
                .toList();
    }

    /** Returns the target up to which the model's next standby replicas have one rank. */
    private static int computeTarget(ClusterState state, ModelState model, int standbyCount) {
        int otherCount = state.getReplicas(model).size() - standbyCount;
        int failoverCount = model.isCritical() ? ReplicaTargets.countFailoverReplicas(model) : 0;
        int target = model.getPolicy().hasStandbyReplicas()
                ? model.getPolicy().getStandbyReplicas()
                : Math.max(failoverCount, ReplicaTargets.countQuotaReplicas(state, model) - otherCount);
        int limit = model.hasTarget()
                ? Math.min(model.getMaxReplicas(), state.getOccupancies().size()) - otherCount
                : 0;
        return Math.min(Math.min(target, limit), standbyCount < failoverCount ? failoverCount : Integer.MAX_VALUE);
    }

    public static List<Action> loadStandby(ClusterState state, ModelState model, int loadLimit) {
        int standbyCount = state.countReplicas(model, Replica::isStandby);
        int count = Math.min(loadLimit, computeTarget(state, model, standbyCount) - standbyCount);
        WorkerSearch search =
                new WorkerSearch(state, new ReplicaRequest(model, ReplicaClass.STANDBY, Purpose.STANDBY), count);
        search.placeReplicas(new Shortfall(count, 0), count);
        return search.getActions();
    }
}
