package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ControllerState;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.policy.BackupMerge;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import com.dinvale.modelpool.core.rollout.RolloutRecords;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * The content of a backup file. Its {@code cluster_id} and {@code revision} are only for people to read.
 *
 * @param epoch of the group that the backup was taken from
 */
record Backup(long epoch, ReplicatedState state) {
    Map<String, Object> formatTree() {
        byte[] bytes = state.toMessage().toBuilder().clearWorkers().build().toByteArray();
        Map<String, Object> tree = new LinkedHashMap<>();
        tree.put("format_version", ReplicatedState.FORMAT_VERSION);
        tree.put("cluster_id", state.policy().getSettings().getClusterId());
        tree.put("epoch", epoch);
        tree.put("revision", state.policy().getRevision());
        tree.put("checksum", computeChecksum(bytes));
        tree.put("state", Base64.getEncoder().encodeToString(bytes));
        return tree;
    }

    static Backup parseTree(JsonNode tree) {
        if (tree.path("format_version").asInt(0) != ReplicatedState.FORMAT_VERSION) {
            throw new InvalidInputException("the backup's format_version is not " + ReplicatedState.FORMAT_VERSION
                    + "; expected a file from 'modelpool snapshot save'");
        }
        try {
            byte[] bytes = Base64.getDecoder().decode(tree.path("state").stringValue(""));
            if (!computeChecksum(bytes).equals(tree.path("checksum").stringValue(""))) {
                throw new InvalidInputException("the backup's state does not match its checksum");
            }
            return new Backup(
                    tree.path("epoch").asLong(0), ReplicatedState.parseState(ControllerState.parseFrom(bytes)));
        } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
            throw new InvalidInputException("the backup's state is malformed: " + e.getMessage(), e);
        }
    }

    /** Returns the models to apply to {@code current}. Throws if the backup itself proves that it needs {@code reapprove}. */
    List<ModelPolicy> selectModels(ReplicatedState current, boolean reapprove) {
        List<ModelPolicy> models = state.migratedPolicy().listModels();
        new PoolChange(models, OptionalLong.empty(), true, reapprove)
                .checkPreconditions(current.policy(), BackupMerge.listRevocations(current, state));
        return models;
    }

    /** Keeps the digests that serve approved, so that a restore without {@code prune} replaces them without an outage. */
    static PoolChange retainServingDigests(PoolChange change, ReplicatedState current) {
        return change.backup() == null || change.prune()
                ? change
                : change.withModels(change.models().stream()
                        .map(model -> retainServingDigests(model, current.migratedPolicy()))
                        .toList());
    }

    private static ModelPolicy retainServingDigests(ModelPolicy model, PolicySnapshot current) {
        ModelPolicy before = current.findModel(model.getName());
        if (before == null || model.getActiveDigest().isEmpty()) {
            return model;
        }
        List<String> servingDigests = RolloutRecords.listServing(RolloutRecords.getRecord(before)).stream()
                .map(ReplicaVersion::getDigest)
                .toList();
        List<String> restoredDigests = ModelSchema.listDigests(model);
        List<ApprovedArtifact> retained = before.getApprovedList().stream()
                .filter(artifact -> servingDigests.contains(artifact.getDigest())
                        && !restoredDigests.contains(artifact.getDigest()))
                .limit(Math.max(0, ModelSchema.MAX_DIGESTS - restoredDigests.size()))
                .toList();
        return retained.isEmpty()
                ? model
                : model.toBuilder().addAllApproved(retained).build();
    }

    private static String computeChecksum(byte[] bytes) {
        return Digests.formatDigest(Digests.createSha256().digest(bytes));
    }
}
