package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;

import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ArtifactState;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.DemandEstimator;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.PendingCause;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the models without a ready replica for which requests would wait until their deadline. */
public final class ColdStartRules {
    private ColdStartRules() {}

    /**
     * Keeps the models that could not start in time from joining the queue for the load budget, so that their requests
     * are refused at once and not at their deadline. {@code growingModels} are in the order in which they get the budget.
     */
    public static List<Action> limitQueue(ClusterState state, List<ModelState> growingModels) {
        List<Action> actions = new ArrayList<>();
        long nowNanos = state.getNanos();
        int queuedCount = 0;
        for (ModelState model : growingModels) {
            if (model.getPendingCause(Purpose.DEMAND) == PendingCause.DEFERRED
                    && state.getReplicas(model).isEmpty()) {
                // The wait is only an estimate. A busy model gets more of the slack, so that it is admitted to the
                // queue.
                boolean busy = model.getDemand().getRate(DemandEstimator.Rate.OFFERED, nowNanos) >= 1;
                double share = busy ? LOADS.busyQueueSlackShare() : LOADS.queueSlackShare();
                if (model.getPendingNanos(Purpose.DEMAND, nowNanos)
                                <= nowNanos - state.getRound().startNanos()
                        && state.estimateStartWaitNanos(queuedCount) > getSlackNanos(model) * share) {
                    actions.add(new Action.SetPendingCause(model, Purpose.DEMAND, PendingCause.OVERLOADED));
                } else {
                    queuedCount++;
                }
            }
        }
        return actions;
    }

    /** Returns for how long a request can wait before the model's load must start. */
    private static long getSlackNanos(ModelState model) {
        return Math.max(0, model.getPolicy().getDeadlineNanos() - model.getLoadNanos());
    }

    /** Returns whether the model's requests were admitted to wait for its first replica, and can wait longer. */
    static boolean isQueued(ClusterState state, ModelState model) {
        return state.getReplicas(model).isEmpty()
                && model.getPendingCause(Purpose.DEMAND) == PendingCause.DEFERRED
                && model.getPendingNanos(Purpose.DEMAND, state.getNanos())
                        < getSlackNanos(model) * LOADS.maxQueueSlackShare();
    }

    /** Returns the models whose requests the gateways should refuse. */
    public static BlockedModels listBlockedModels(ClusterState state) {
        BlockedModels.Builder blocked = BlockedModels.newBuilder();
        for (ModelState model : state.getDirtyModels()) {
            BlockedModel.Cause cause = findCause(state, model);
            if (cause != null) {
                blocked.addModelsBuilder().setModel(model.getName()).setCause(cause);
            }
        }
        return blocked.build();
    }

    private static BlockedModel.@Nullable Cause findCause(ClusterState state, ModelState model) {
        long nowNanos = state.getNanos();
        if (model.isHeldCanary()
                || !model.getDemand().wasRequestedWithin(LOADS.failureExpiryNanos(), nowNanos)
                || state.getReplicas(model).stream().anyMatch(replica -> replica.isReady() && replica.isInService())) {
            return null;
        }
        ReplicaVersion version = model.getRollout().getSafeVersion();
        if (state.countReplicas(model, Replica::isInService) > 0) {
            ArtifactState artifacts = state.getArtifacts();
            return artifacts.isStoreDown(nowNanos)
                            && artifacts.getHolders(version.getDigest()).isEmpty()
                    ? BlockedModel.Cause.STORE_DOWN
                    : model.getBackoffs().isFailing(version, nowNanos) ? BlockedModel.Cause.LOADS_FAIL : null;
        }
        if (model.getBackoffs().isDelayed(version, nowNanos)) {
            return BlockedModel.Cause.LOADS_FAIL;
        }
        // An older outcome says little, so the next request waits for a new search.
        return !model.isSearchDelayed(Purpose.DEMAND, nowNanos)
                ? null
                : switch (model.getPendingCause(Purpose.DEMAND)) {
                    case NONE, DEFERRED -> null;
                    case OVERLOADED -> BlockedModel.Cause.TOO_MANY_LOADS;
                    case FAILING -> BlockedModel.Cause.LOADS_FAIL;
                    case NO_CAPACITY -> BlockedModel.Cause.NO_CAPACITY;
                };
    }
}
