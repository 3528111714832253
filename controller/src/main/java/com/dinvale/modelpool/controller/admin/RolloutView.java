package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.DigestDefinitions;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.dinvale.modelpool.core.rollout.VersionDefinitions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/rollouts/MODEL}.
 *
 * @param previousDigest the digest that is active after an undo; empty if there is none to return to
 * @param undoVersion its definition, if it is proven
 * @param takeoverVersion the proven version that should follow a revocation of the active digest
 * @param stableVersion the version that serves if the rollout goes no further
 * @param provenVersions the latest last
 * @param idleVersions the settings with which each approved digest starts that is not active, held or proven
 * @param highestVersionNumber the highest number that is or has been a label
 */
record RolloutView(
        long revision,
        String model,
        String activeDigest,
        String previousDigest,
        @Nullable Version undoVersion,
        @Nullable Version takeoverVersion,
        Version stableVersion,
        @Nullable Version canaryVersion,
        List<Version> provenVersions,
        List<Version> idleVersions,
        boolean halted,
        long highestVersionNumber,
        String importRecord) {
    record Version(
            String digest, String runtime, long memoryBytes, boolean memoryDerived, int maxBatchSize, int threads) {}

    static RolloutView createView(ReplicatedState state, ModelPolicy model) {
        RolloutRecord record = RolloutRecords.getRecord(model);
        boolean halted = record.getActive().getStage() == VersionProgress.Stage.HALTED;
        VersionDefinition stable = VersionDefinitions.getDefinition(model, RolloutRecords.getSettledVersion(record));
        VersionDefinition inherited = halted ? stable : VersionDefinitions.getActiveDefinition(model);
        return new RolloutView(
                state.policy().getRevision(),
                model.getName(),
                model.getActiveDigest(),
                RolloutRecords.getUndoDigest(model),
                convertNullableVersion(VersionDefinitions.findUndoTarget(model)),
                convertNullableVersion(VersionDefinitions.findTakeover(model)),
                convertVersion(stable),
                record.hasCanary()
                        ? convertVersion(VersionDefinitions.getDefinition(
                                model, record.getCanary().getVersion()))
                        : null,
                VersionDefinitions.listProven(model).stream()
                        .map(RolloutView::convertVersion)
                        .toList(),
                DigestDefinitions.listIdleDigests(model).stream()
                        .map(digest -> convertVersion(DigestDefinitions.resolveDefinition(model, digest, inherited)))
                        .toList(),
                halted,
                ModelVersions.getHighestNumber(model),
                model.getImportRecord());
    }

    private static @Nullable Version convertNullableVersion(@Nullable VersionDefinition definition) {
        return definition == null ? null : convertVersion(definition);
    }

    private static Version convertVersion(VersionDefinition definition) {
        return new Version(
                definition.getVersion().getDigest(),
                definition.getVersion().getRuntime(),
                definition.getVersion().getMemoryBytes(),
                definition.getMemoryDerived(),
                definition.getMaxBatchSize(),
                definition.getThreads());
    }
}
