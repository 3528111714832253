package com.dinvale.modelpool.core.placement.reserve;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.REPACKING;
import static com.dinvale.modelpool.core.placement.state.Replica.UNPINNED;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a change of the pool or a drain may proceed. It plans the result as the {@link Reconciler} would, from
 * the same pending steps, and then discards the layout.
 */
public final class ReserveAdmission {
    private final ClusterState state;
    private final List<Step> pendingSteps;

    ReserveAdmission(ClusterState state, List<Step> pendingSteps) {
        this.state = state;
        this.pendingSteps = pendingSteps;
    }

    /** Returns the reserve that emptying the workers {@code workerIds} would break, or null if there is none. */
    public @Nullable String findBrokenReserve(Set<String> workerIds) {
        TargetLayout layout = new TargetLayout(
                state,
                pendingSteps,
                worker -> worker.isSchedulable() && !workerIds.contains(worker.getId()),
                Reserve::of);
        List<Reserve> required = state.getReservedModels().stream()
                .filter(model -> model.hasTarget()
                        && (isPlaceable(model)
                                || state.countReplicas(
                                                model,
                                                replica -> replica.isPinned()
                                                        && replica.isInService()
                                                        && workerIds.contains(replica.getWorker()
                                                                .getId()))
                                        > 0))
                .map(layout::getReserve)
                .toList();
        LayoutSearch.Failure failure =
                new ReserveRepair(state, layout).completeReserves(required, LayoutSearch.Mode.CHECK);
        return failure == null ? null : failure.formatMessage("the other live workers");
    }

    /** A reserve that already fits nowhere blocks no other change. */
    private static boolean isPlaceable(ModelState model) {
        return model.getPendingCause(Purpose.RESERVE) != PendingCause.NO_CAPACITY;
    }

    /** Returns the raised reserve among {@code models} that would not fit beside the others, or null if there is none. */
    public @Nullable String findUnplaceableReserve(List<ModelPolicy> models) {
        Map<String, Reserve> reserves = new HashMap<>();
        List<Reserve> required = new ArrayList<>();
        Set<String> raisedNames = new HashSet<>();
        for (ModelPolicy policy : models) {
            if (ModelState.getReserveReplicas(policy) == 0) {
                continue;
            }
            ModelState model = state.findModel(policy.getName());
            Reserve reserve = createReserve(policy, model);
            reserves.put(policy.getName(), reserve);
            boolean raised = model == null || exceedsReserve(reserve, Reserve.of(model));
            if (raised) {
                raisedNames.add(policy.getName());
            }
            if (model == null || raised || isPlaceable(model)) {
                required.add(reserve);
            }
        }
        if (raisedNames.isEmpty()) {
            return null;
        }
        TargetLayout layout = new TargetLayout(state, pendingSteps, _ -> true, model -> reserves.get(model.getName()));
        required.forEach(reserve -> mergeExcess(layout, reserve));
        LayoutSearch.Failure failure =
                new ReserveRepair(state, layout).completeReserves(required, LayoutSearch.Mode.CHECK);
        // The search may have withdrawn the merges.
        for (Reserve reserve : required) {
            if (!mergeExcess(layout, reserve) && raisedNames.contains(reserve.name())) {
                return "models[" + reserve.name() + "].max_replicas is " + reserve.maxReplicas()
                        + ", but beside the other reserves, its reserved slots cannot be moved to so few workers";
            }
        }
        // The reconciler continues a search in later rounds. Only a critical reserve would preempt if that fails too.
        return failure == null || (failure.exhausted() && !failure.reserve().critical())
                ? null
                : failure.formatMessage("beside the other reserves, the live workers");
    }

    /**
     * A new version is the matter of its rollout, and a runtime that no worker allows is shown by {@code describe}. Placed
     * replicas keep their size, because a rollout to less memory takes time, and may halt.
     */
    private static Reserve createReserve(ModelPolicy policy, @Nullable ModelState model) {
        if (model == null || !model.hasTarget()) {
            ReplicaVersion version = ReplicaVersion.newBuilder()
                    .setDigest(policy.getActiveDigest())
                    .setMemoryBytes(policy.getMemoryBytes())
                    .build();
            return Reserve.of(policy, version, version);
        }
        ReplicaVersion version = model.getRollout().getReserveVersion();
        boolean shrinks =
                policy.getMemoryBytes() < Math.min(model.getPolicy().getMemoryBytes(), version.getMemoryBytes());
        return Reserve.of(
                policy,
                shrinks
                        ? version.toBuilder()
                                .setMemoryBytes(policy.getMemoryBytes())
                                .build()
                        : version,
                model.getRollout().getTargetVersion());
    }

    private static boolean exceedsReserve(Reserve next, Reserve previous) {
        return next.replicaCount() > previous.replicaCount()
                || next.slots() > previous.slots()
                || !previous.workerSelector()
                        .entrySet()
                        .containsAll(next.workerSelector().entrySet())
                || next.maxReplicas() < previous.maxReplicas()
                || (next.critical()
                        && (!previous.critical()
                                || next.shape().threadCount() > previous.shape().threadCount()));
    }

    /** Brings the model down to {@code max_replicas} as the {@link ReserveBalancer} would. Returns false if it cannot. */
    private boolean mergeExcess(TargetLayout layout, Reserve reserve) {
        if (layout.getEntries(reserve).size() <= reserve.maxReplicas()) {
            return true;
        }
        LayoutSearch search = new LayoutSearch(state, layout, LayoutSearch.Mode.COMPACT);
        for (int length = 0; length <= REPACKING.maxChainLength(); length++) {
            for (Entry entry : layout.listBySlots(reserve)) {
                if (entry.slots != UNPINNED
                        && layout.getEntries(reserve).size() > reserve.maxReplicas()
                        && !search.mergeEntry(entry, length)
                        && search.isExhausted()) {
                    layout.revokeSlots(entry, UNPINNED);
                }
            }
        }
        return layout.getEntries(reserve).size() <= reserve.maxReplicas();
    }
}
