package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelPolicyOrBuilder;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.Revocation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request to replace the pool.
 *
 * @param models as parsed from a pool file
 * @param expectedRevision from {@code If-Match}
 * @param prune allows models to be dropped
 * @param reapprove allows revoked digests to return
 * @param backup the source of {@code models}, if that is a backup
 */
public record PoolChange(
        List<ModelPolicy> models,
        OptionalLong expectedRevision,
        boolean prune,
        boolean reapprove,
        @Nullable ReplicatedState backup) {
    /** A real runtime holds the file and its own copy of the weights while it loads, besides this much of its own. */
    private static final long RUNTIME_OVERHEAD_BYTES = 256L << 20;

    public PoolChange(List<ModelPolicy> models, OptionalLong expectedRevision, boolean prune, boolean reapprove) {
        this(models, expectedRevision, prune, reapprove, null);
    }

    /** The pool is not at the expected revision. */
    public static final class StaleRevisionException extends ChangeRefusedException {
        StaleRevisionException(String message) {
            super(message);
        }
    }

    /** Makes the checks that protect the pool from a stale file. They need neither the store nor the workers. */
    public void checkPreconditions(PolicySnapshot current, List<Revocation> revocations) {
        if (expectedRevision.isPresent() && expectedRevision.getAsLong() != current.getRevision()) {
            throw new StaleRevisionException(
                    "revision is " + expectedRevision.getAsLong() + ", but the pool is at revision "
                            + current.getRevision() + "; get the pool again and repeat the edit");
        }
        if (!prune) {
            checkDroppedModels(current);
        }
        if (!reapprove) {
            checkRevocations(current, revocations);
            RecentRevocations.checkModels(current, models);
        }
    }

    private void checkDroppedModels(PolicySnapshot current) {
        Set<String> dropped = new LinkedHashSet<>();
        current.getPolicy().getModelsList().forEach(model -> dropped.add(model.getName()));
        models.forEach(model -> dropped.remove(model.getName()));
        if (!dropped.isEmpty()) {
            throw new ChangeRefusedException("models lacks " + dropped.size() + " of the pool's models ("
                    + String.join(", ", dropped.stream().limit(10).toList()) + (dropped.size() > 10 ? ", ..." : "")
                    + "); dropping a model needs prune");
        }
    }

    /** A digest counts as revoked for the models that lost it, and for all models once none approves it. */
    private void checkRevocations(PolicySnapshot current, List<Revocation> revocations) {
        Map<String, List<Revocation>> revocationsByDigest = new HashMap<>();
        revocations.forEach(revocation -> revocationsByDigest
                .computeIfAbsent(revocation.getDigest(), _ -> new ArrayList<>())
                .add(revocation));
        Set<String> approved = indexArtifacts(current.getPolicy()).keySet();
        for (ModelPolicy model : models) {
            for (String digest : ModelSchema.listDigests(model)) {
                for (Revocation revocation : revocationsByDigest.getOrDefault(digest, List.of())) {
                    if (current.findApproval(model.getName(), digest) == null
                            && (revocation.getModel().equals(model.getName()) || !approved.contains(digest))) {
                        throw new ChangeRefusedException("models[" + model.getName() + "].approved_digests has "
                                + digest + ", which revision " + revocation.getRevision() + " revoked for "
                                + revocation.getModel() + "; approving it again needs reapprove");
                    }
                }
            }
        }
    }

    /** Returns the artifacts that {@code policy} approves, by digest. */
    public static Map<String, ApprovedArtifact> indexArtifacts(Policy policy) {
        Map<String, ApprovedArtifact> artifacts = new HashMap<>();
        policy.getModelsList()
                .forEach(model ->
                        model.getApprovedList().forEach(artifact -> artifacts.put(artifact.getDigest(), artifact)));
        return artifacts;
    }

    /** Returns the digests that must be looked up in the store. */
    public List<String> selectNewDigests(Set<String> knownDigests) {
        Set<String> seen = new HashSet<>(knownDigests);
        return models.stream()
                .flatMap(model -> ModelSchema.listDigests(model).stream())
                .filter(seen::add)
                .toList();
    }

    /** Completes the models from {@code artifacts}, which holds those that are already approved or in the store. */
    public List<ModelPolicy> resolveModels(PolicySnapshot current, Map<String, ApprovedArtifact> artifacts) {
        return models.stream()
                .map(model -> resolveModel(model, current, artifacts))
                .toList();
    }

    private static ModelPolicy resolveModel(
            ModelPolicy model, PolicySnapshot current, Map<String, ApprovedArtifact> artifacts) {
        ModelPolicy.Builder resolved =
                model.toBuilder().clearApproved().clearPreviousDigest().clearPreviousVersion();
        List<String> digests = ModelSchema.listDigests(model);
        for (String digest : digests) {
            ApprovedArtifact artifact = artifacts.get(digest);
            if (artifact == null) {
                throw new ChangeRefusedException("models[" + model.getName() + "].approved_digests has " + digest
                        + ", which is not in the store; upload it with 'modelpool push'");
            }
            resolved.addApproved(artifact);
            checkMemory(model, artifact, current);
        }
        resolved.setMemoryBytes(resolveMemory(model, artifacts.get(model.getActiveDigest())))
                .setCanaryMemoryBytes(
                        model.getCanaryDigest().isEmpty()
                                ? 0
                                : resolveMemory(model, artifacts.get(model.getCanaryDigest())));
        ModelPolicy before = current.findModel(model.getName());
        if (before != null) {
            if (before.getMemoryDerived()
                    && model.getMemoryDerived()
                    && before.getActiveDigest().equals(model.getActiveDigest())
                    && before.getRuntime().equals(model.getRuntime())) {
                // The stored value may follow another rule, and deriving it again would start a rollout.
                resolved.setMemoryBytes(before.getMemoryBytes());
            }
            String previous = before.getActiveDigest().equals(model.getActiveDigest())
                    ? before.getPreviousDigest()
                    : before.getActiveDigest();
            resolved.setPreviousDigest(digests.contains(previous) ? previous : "");
            ReplicaVersion version = getActiveVersion(before);
            version = version.equals(getActiveVersion(resolved)) ? before.getPreviousVersion() : version;
            if (digests.contains(version.getDigest())) {
                resolved.setPreviousVersion(version);
            }
        }
        return resolved.build();
    }

    private static ReplicaVersion getActiveVersion(ModelPolicyOrBuilder model) {
        return ReplicaVersion.newBuilder()
                .setDigest(model.getActiveDigest())
                .setRuntime(model.getRuntime())
                .setMemoryBytes(model.getMemoryBytes())
                .build();
    }

    /** A derived value follows only the replica's own artifact, so that approving another digest starts no rollout. */
    private static long resolveMemory(ModelPolicy model, @Nullable ApprovedArtifact artifact) {
        if (!model.getMemoryDerived()) {
            return model.getMemoryBytes();
        }
        long sizeBytes = artifact == null ? 1 : Math.max(1, artifact.getSizeBytes());
        return model.getRuntime().equals("synthetic") ? sizeBytes : 2 * sizeBytes + RUNTIME_OVERHEAD_BYTES;
    }

    private static boolean isDeployed(ModelPolicy model, String digest) {
        return digest.equals(model.getActiveDigest()) || digest.equals(model.getCanaryDigest());
    }

    /** Checks only what the change deploys. A digest that takes over from a revoked one is never refused. */
    private static void checkMemory(ModelPolicy model, ApprovedArtifact artifact, PolicySnapshot current) {
        ModelPolicy before = current.findModel(model.getName());
        boolean exempt = before != null
                && before.getApprovedList().contains(artifact)
                && (!ModelSchema.listDigests(model).containsAll(ModelSchema.listDigests(before))
                        || (isDeployed(before, artifact.getDigest())
                                && before.getMemoryBytes() == model.getMemoryBytes()));
        if (!exempt
                && isDeployed(model, artifact.getDigest())
                && !model.getMemoryDerived()
                && model.getMemoryBytes() < artifact.getSizeBytes()) {
            throw new ChangeRefusedException("models[" + model.getName() + "].memory is " + model.getMemoryBytes()
                    + " bytes; expected at least " + artifact.getSizeBytes() + " bytes, the size of "
                    + artifact.getDigest() + " (a number without a unit, such as MiB, counts bytes)");
        }
    }
}
