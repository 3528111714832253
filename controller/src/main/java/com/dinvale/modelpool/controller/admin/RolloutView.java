package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/rollouts/MODEL}.
 *
 * @param previousDigest the digest that is active after an undo; empty if there is none to return to
 * @param undoVersion its runtime and memory, if it is proven
 * @param takeoverVersion the proven version that should follow a revocation of the active digest
 */
record RolloutView(
        long revision,
        String model,
        String activeDigest,
        String previousDigest,
        @Nullable Version undoVersion,
        @Nullable Version takeoverVersion) {
    record Version(String digest, String runtime, long memoryBytes, boolean memoryDerived) {}

    static RolloutView createView(ReplicatedState state, ModelPolicy model) {
        RolloutRecord record = RolloutRecords.getRecord(model);
        return new RolloutView(
                state.policy().getRevision(),
                model.getName(),
                model.getActiveDigest(),
                RolloutRecords.getUndoDigest(model),
                convertVersion(RolloutRecords.findUndoTarget(record)),
                convertVersion(RolloutRecords.findTakeover(record)));
    }

    private static @Nullable Version convertVersion(@Nullable ProvenVersion proven) {
        return proven == null
                ? null
                : new Version(
                        proven.getVersion().getDigest(),
                        proven.getVersion().getRuntime(),
                        proven.getVersion().getMemoryBytes(),
                        proven.getMemoryDerived());
    }
}
