package com.dinvale.modelpool.core.placement.rules;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;

import com.dinvale.modelpool.api.proto.BlockedModel;
import com.dinvale.modelpool.api.proto.BlockedModels;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.placement.state.ArtifactState;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import com.dinvale.modelpool.core.placement.state.Purpose;
import com.dinvale.modelpool.core.placement.state.Replica;
import org.jspecify.annotations.Nullable;

/** Finds the models without a ready replica for which requests would wait until their deadline. */
public final class BlockRules {
    private BlockRules() {}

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
