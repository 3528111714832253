package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.pool.TenantSchema;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelPolicyOrBuilder;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.Revocation;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A request to replace the pool, or some of its models.
 *
 * @param models as parsed from a pool file
 * @param tenants replace the pool's if {@code scope} is the whole pool, and are merged into them otherwise
 * @param expectedRevision from {@code If-Match}
 * @param prune allows models to be dropped
 * @param reapprove allows revoked digests to return
 * @param backup the source of {@code models}, if that is a backup
 * @param scope the models that {@code models} replaces
 */
public record PoolChange(
        List<ModelPolicy> models,
        List<TenantPolicy> tenants,
        OptionalLong expectedRevision,
        boolean prune,
        boolean reapprove,
        @Nullable ReplicatedState backup,
        ChangeScope scope) {

    public PoolChange(List<ModelPolicy> models, OptionalLong expectedRevision, boolean prune, boolean reapprove) {
        this(models, List.of(), expectedRevision, prune, reapprove, null, new ChangeScope.WholePool());
    }

    public PoolChange withModels(List<ModelPolicy> next) {
        return new PoolChange(next, tenants, expectedRevision, prune, reapprove, backup, scope);
    }

    /** The pool is not at the expected revision. */
    public static final class StaleRevisionException extends ChangeRefusedException {
        StaleRevisionException(String message) {
            super(message);
        }
    }

    /** As the other overload, with the revocations of {@code state}. */
    public void checkPreconditions(ReplicatedState state) {
        checkPreconditions(
                state.policy(),
                scope instanceof ChangeScope.Merge && expectedRevision.isPresent()
                        ? state.message().getRevocationsList()
                        : state.selectRevocations(models));
        if (scope instanceof ChangeScope.Merge && expectedRevision.isPresent()) {
            checkEmptyDeletions(state, expectedRevision.getAsLong());
            TenantRevisions.checkMerge(state.policy().getSettings(), tenants, expectedRevision.getAsLong());
        }
    }

    /**
     * The names of deleted models are not kept if they had no digest, or were deleted before a forced restore from the gateways. So any
     * model that the merge would create may be one.
     */
    private void checkEmptyDeletions(ReplicatedState state, long revision) {
        if (revision
                >= Math.max(
                        state.message().getLastEmptyDeletionRevision(),
                        state.message().getRecoveredRevision())) {
            return;
        }
        for (ModelPolicy model : models) {
            if (!state.policy().hasModel(model.getName())) {
                throw new StaleRevisionException("revision is " + revision + ", but models[" + model.getName()
                        + "] may have been deleted since; get the pool again and repeat the edit");
            }
        }
    }

    /** Makes the checks that protect the pool from a stale file. They need neither the store nor the workers. */
    public void checkPreconditions(PolicySnapshot current, List<Revocation> revocations) {
        expectedRevision.ifPresent(revision -> scope.checkRevision(current, revocations, revision));
        List<String> dropped = scope.listDroppedNames(current, models);
        if (!prune && !dropped.isEmpty()) {
            throw new ChangeRefusedException("models lacks " + dropped.size() + " of the pool's models ("
                    + String.join(", ", dropped.stream().limit(10).toList()) + (dropped.size() > 10 ? ", ..." : "")
                    + "); dropping a model needs prune");
        }
        long modelCount = current.getModelCount()
                - dropped.size()
                + models.stream()
                        .filter(model -> !current.hasModel(model.getName()))
                        .count();
        if (modelCount > PoolFile.MAX_MODELS) {
            throw new ChangeRefusedException(
                    "the pool would have " + modelCount + " models; the limit is " + PoolFile.MAX_MODELS);
        }
        List<String> droppedTenants = scope instanceof ChangeScope.WholePool
                ? TenantSchema.listDroppedNames(current.getSettings().getTenantsList(), tenants)
                : List.of();
        if (!prune && !droppedTenants.isEmpty()) {
            throw new ChangeRefusedException(
                    "tenants lacks " + droppedTenants.size() + " of the pool's tenants, such as '"
                            + droppedTenants.getFirst() + "'; dropping a tenant needs prune");
        }
        if (!reapprove) {
            checkRevocations(current, revocations);
            RecentRevocations.checkModels(current, models);
            models.forEach(model -> EnvironmentApprovals.checkUnchanged(model, current));
        }
    }

    /** A digest counts as revoked for the models that lost it, and for all models once none approves it. */
    private void checkRevocations(PolicySnapshot current, List<Revocation> revocations) {
        if (revocations.isEmpty()) {
            return;
        }
        Map<String, SequencedMap<String, ModelPolicy>> approvingModelsByDigest = new HashMap<>();
        for (ModelPolicy model : models) {
            for (String digest : EnvironmentApprovals.listAllDigests(model)) {
                if (!EnvironmentApprovals.isApproved(current, model.getName(), digest)) {
                    approvingModelsByDigest
                            .computeIfAbsent(digest, _ -> new LinkedHashMap<>())
                            .put(model.getName(), model);
                }
            }
        }
        Map<String, Boolean> approvedByDigest = new HashMap<>();
        for (Revocation revocation : approvingModelsByDigest.isEmpty() ? List.<Revocation>of() : revocations) {
            String digest = revocation.getDigest();
            SequencedMap<String, ModelPolicy> approving = approvingModelsByDigest.get(digest);
            if (approving != null
                    && (approving.containsKey(revocation.getModel())
                            || !approvedByDigest.computeIfAbsent(digest, _ -> current.findArtifact(digest) != null))) {
                ModelPolicy model = approving.getOrDefault(
                        revocation.getModel(), approving.firstEntry().getValue());
                // The caller's token may not be allowed to see another model's name.
                throw new ChangeRefusedException(EnvironmentApprovals.describeReference(model, digest)
                        + ", which revision " + revocation.getRevision() + " revoked for "
                        + (model.getName().equals(revocation.getModel()) ? model.getName() : "another model")
                        + "; approving it again needs reapprove");
            }
        }
    }

    /** Returns the policy after this change, at the revision of {@code current}. {@code artifacts} is as for {@link #resolveModels}. */
    public PolicySnapshot applyModels(PolicySnapshot current, Map<String, ApprovedArtifact> artifacts) {
        PolicySnapshot next =
                current.changeModels(resolveModels(current, artifacts), scope.listDroppedNames(current, models));

        return applyTenants(next);
    }

    private PolicySnapshot applyTenants(PolicySnapshot current) {
        List<TenantPolicy> before = current.getSettings().getTenantsList();
        List<TenantPolicy> after = scope instanceof ChangeScope.WholePool
                ? tenants
                : tenants.isEmpty() ? before : TenantSchema.mergeTenants(before, tenants);
        if (after.size() > TenantSchema.MAX_TENANTS) {
            throw new ChangeRefusedException(
                    "the pool would list " + after.size() + " tenants; the limit is " + TenantSchema.MAX_TENANTS);
        }
        return after.equals(before)
                ? current
                : current.replaceSettings(
                        current.getSettings().toBuilder().clearTenants().addAllTenants(after));
    }

    /** Returns the artifacts that {@code policy} approves, by digest. */
    public static Map<String, ApprovedArtifact> indexArtifacts(PolicySnapshot policy) {
        Map<String, ApprovedArtifact> artifacts = new HashMap<>();
        for (ModelPolicy model : policy.listModels()) {
            PolicySnapshot.listArtifacts(model).forEach(artifact -> artifacts.put(artifact.getDigest(), artifact));
        }
        return artifacts;
    }

    /** Returns the digests of {@code models}, each once. */
    public List<String> listDigests() {
        return models.stream()
                .flatMap(model -> ModelSchema.listDigests(model).stream())
                .distinct()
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
            resolved.addApproved(
                    EnvironmentApprovals.resolveEnvironment(model, resolved.getApprovedCount(), current, artifacts));
            checkMemory(model, artifact, current);
        }
        resolved.setMemoryBytes(resolveMemory(model, artifacts.get(model.getActiveDigest())))
                .setCanaryMemoryBytes(
                        model.getCanaryDigest().isEmpty()
                                ? 0
                                : resolveMemory(model, artifacts.get(model.getCanaryDigest())));
        ModelPolicy before = current.findModel(model.getName());
        if (before != null) {
            resolved.setRevision(before.getRevision());
            ModelVersions.deriveLabelHistory(before, resolved);
            if (model.getImportRecord().isEmpty()) {
                resolved.setImportRecord(before.getImportRecord());
            }
            LabelRevocations.recordReturnedLabels(before, model, resolved);
            if (before.getMemoryDerived()
                    && model.getMemoryDerived()
                    && before.getActiveDigest().equals(model.getActiveDigest())
                    && before.getRuntime().equals(model.getRuntime())
                    && before.getIsolation() == model.getIsolation()
                    && resolveMemory(before, artifacts.get(model.getActiveDigest())) == resolved.getMemoryBytes()) {
                // The stored value may follow another rule, and deriving it again would start a rollout.
                resolved.setMemoryBytes(before.getMemoryBytes());
            }
            String previous = before.getActiveDigest().equals(model.getActiveDigest())
                    ? before.getPreviousDigest()
                    : before.getActiveDigest();
            resolved.setPreviousDigest(digests.contains(previous) ? previous : "");
            ReplicaVersion version = getActiveVersion(before);
            boolean sameVersion = version.equals(getActiveVersion(resolved));
            if (sameVersion || !model.hasRollout()) {
                // The record follows the change when that is committed. One from a backup takes no progress back.
                resolved.clearRollout()
                        .clearInactiveVersions()
                        .addAllInactiveVersions(before.getInactiveVersionsList())
                        .clearDigestDefinitions()
                        .addAllDigestDefinitions(before.getDigestDefinitionsList());
                if (before.hasRollout()) {
                    resolved.setRollout(before.getRollout());
                }
            }
            version = sameVersion ? before.getPreviousVersion() : version;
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
        return ProcessSharing.deriveMemoryBytes(model, sizeBytes);
    }

    private static boolean isDeployed(ModelPolicy model, String digest) {
        return digest.equals(model.getActiveDigest()) || digest.equals(model.getCanaryDigest());
    }

    /** Checks only what the change deploys. A digest that takes over from a revoked one is never refused. */
    private static void checkMemory(ModelPolicy model, ApprovedArtifact artifact, PolicySnapshot current) {
        ModelPolicy before = current.findModel(model.getName());
        boolean exempt = before != null
                && current.findApproval(model.getName(), artifact.getDigest()) != null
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
