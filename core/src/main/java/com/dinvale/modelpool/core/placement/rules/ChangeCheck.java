package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.PlacementThresholds;
import com.dinvale.modelpool.core.placement.state.Purpose;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks that the reserves that a change of the pool raises can be placed, with the search that the planner uses. */
public final class ChangeCheck {
    private ChangeCheck() {}

    /** Returns the raised reserve among {@code models} that would not fit beside the others, or null if there is none. */
    public static @Nullable String findUnplaceableReserve(ClusterState state, List<ModelPolicy> models) {
        Map<String, Reserve> reserves = new HashMap<>();
        List<Reserve> required = new ArrayList<>();
        Set<String> raisedNames = new HashSet<>();
        for (ModelPolicy policy : models) {
            ModelState model = state.findModel(policy.getName());
            // A new version is the matter of its rollout, and a runtime that no worker allows is shown by describe.
            ReplicaVersion version = model != null && model.hasTarget()
                    ? model.getRollout().getSafeVersion()
                    : ReplicaVersion.newBuilder()
                            .setDigest(policy.getActiveDigest())
                            .setMemoryBytes(policy.getMemoryBytes())
                            .build();
            Reserve reserve = Reserve.of(
                    policy,
                    version.toBuilder()
                            .setMemoryBytes(Math.min(version.getMemoryBytes(), policy.getMemoryBytes()))
                            .build());
            // Placed replicas keep their size, because a rollout to less memory takes time, and may halt.
            reserves.put(policy.getName(), reserve);
            boolean raised = exceedsReserve(
                    reserve, Reserve.of(model == null ? ModelPolicy.getDefaultInstance() : model.getPolicy(), version));
            if (raised) {
                raisedNames.add(policy.getName());
            }
            if (model == null || raised || model.getPendingCause(Purpose.RESERVE) != PendingCause.NO_CAPACITY) {
                required.add(reserve);
            }
        }
        if (raisedNames.isEmpty()) {
            return null;
        }
        required.sort(Comparator.comparing((Reserve reserve) -> !reserve.critical())
                .thenComparingLong(reserve -> -reserve.version().getMemoryBytes()));
        TrialLayout layout = new TrialLayout(state, Repacker::isUsable, model -> reserves.get(model.getName()));
        for (Reserve reserve : required) {
            if (!mergeExcess(state, layout, reserve) && raisedNames.contains(reserve.name())) {
                return "models[" + reserve.name() + "].max_replicas is " + reserve.maxReplicas()
                        + ", but beside the other reserves, its reserved slots cannot be moved to so few workers";
            }
        }
        LayoutSearch.Failure failure = LayoutSearch.completeReserves(state, layout, required, LayoutSearch.Mode.CHECK);
        return failure == null || failure.exhausted()
                ? null
                : failure.formatMessage("beside the other reserves, the live workers");
    }

    private static boolean exceedsReserve(Reserve next, Reserve previous) {
        return next.replicaCount() > previous.replicaCount()
                || next.slots() > previous.slots()
                || (next.replicaCount() > 0 && next.maxReplicas() < previous.maxReplicas())
                || (next.critical() && !previous.critical());
    }

    /** Brings the model down to {@code max_replicas} by the moves that the {@link Rebalancer} makes. Returns false if there are none. */
    private static boolean mergeExcess(ClusterState state, TrialLayout layout, Reserve reserve) {
        LayoutSearch search = new LayoutSearch(state, layout, LayoutSearch.Mode.COMPACT);
        for (int length = 0; length <= PlacementThresholds.REPACKING.maxChainLength(); length++) {
            for (TrialLayout.Entry entry : layout.listBySlots(reserve)) {
                if (entry.slots == TrialLayout.UNPINNED
                        || layout.getEntries(reserve).size() <= reserve.maxReplicas()) {
                    continue;
                }
                if (!search.mergeEntry(entry, length) && search.isExhausted()) {
                    layout.revokeSlots(entry, TrialLayout.UNPINNED, false);
                }
            }
        }
        return layout.getEntries(reserve).size() <= reserve.maxReplicas();
    }
}
