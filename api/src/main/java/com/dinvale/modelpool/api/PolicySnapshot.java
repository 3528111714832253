package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable {@link Policy}, indexed by model name. A worker's has only the models of an excerpt. */
public final class PolicySnapshot {
    /** The state of a node that has not received a policy. */
    public static final PolicySnapshot NONE = new PolicySnapshot(Policy.getDefaultInstance());

    private final Policy policy;
    private final int gatewayCount;
    private final ModelIndex models;

    /** Indexes every model. Derive a snapshot from a related one instead where there is one. */
    public PolicySnapshot(Policy policy) {
        this(policy, policy.getGatewaysCount(), ModelIndex.indexModels(policy.getModelsList()));
    }

    private PolicySnapshot(Policy policy, int gatewayCount, ModelIndex models) {
        this.gatewayCount = gatewayCount;
        this.policy = policy;
        this.models = models;
    }

    public Policy getPolicy() {
        return policy;
    }

    public long getRevision() {
        return policy.getRevision();
    }

    /** Returns the number of registered gateways, which an excerpt keeps although it does not list them. */
    public int getGatewayCount() {
        return gatewayCount;
    }

    public @Nullable ModelPolicy findModel(String name) {
        return models.findModel(name);
    }

    public boolean hasModel(String name) {
        return findModel(name) != null;
    }

    public int getModelCount() {
        return policy.getModelsCount();
    }

    public List<ModelPolicy> listModels() {
        return policy.getModelsList();
    }

    public static boolean hasReserve(ModelPolicy model) {
        return model.getReserveReplicas() > 0 || model.getReserveSlots() > 0;
    }

    public List<ModelPolicy> listReservedModels() {
        return listModels().stream().filter(PolicySnapshot::hasReserve).toList();
    }

    /** Returns the approval of {@code digest} for the model, or null if it is not approved. */
    public @Nullable ApprovedArtifact findApproval(String modelName, String digest) {
        ModelPolicy model = findModel(modelName);
        for (int index = 0; model != null && index < model.getApprovedCount(); index++) {
            if (model.getApproved(index).getDigest().equals(digest)) {
                return model.getApproved(index);
            }
        }
        return null;
    }

    /**
     * Returns how the models of this snapshot differ from those of {@code base}. If one snapshot was derived from the
     * other, in any number of steps, the cost follows the number of changed models.
     */
    public ModelChanges compareModels(PolicySnapshot base) {
        return models.compareModels(base.models);
    }

    /** Returns this snapshot, at the same revision, with {@code changed} added or replaced and without {@code removedNames}. */
    public PolicySnapshot changeModels(Collection<ModelPolicy> changed, Collection<String> removedNames) {
        return combineParts(policy.toBuilder(), models.changeModels(changed, removedNames));
    }

    /** Returns a snapshot with the models of this one, and with every other field of {@code settings}. */
    public PolicySnapshot replaceSettings(Policy.Builder settings) {
        return combineParts(settings, models);
    }

    private static PolicySnapshot combineParts(Policy.Builder settings, ModelIndex models) {
        Policy policy = settings.clearModels().addAllModels(models.getModels()).build();
        return new PolicySnapshot(policy, policy.getGatewaysCount(), models);
    }

    /** Creates the update that turns {@code base} into this snapshot; from {@link #NONE}, a whole snapshot. */
    public PolicyUpdate createUpdate(PolicySnapshot base) {
        ModelChanges changes = compareModels(base);
        return PolicyUpdate.newBuilder()
                .setBaseRevision(base.getRevision())
                .setPolicy(policy.toBuilder()
                        .clearModels()
                        .addAllModels(changes.changed())
                        .clearRevokedDigestIds()
                        .addAllRevokedDigestIds(RevokedIds.listAddedIds(base.policy, policy)))
                .addAllRemovedModels(changes.listRemovedNames())
                .build();
    }

    /**
     * Returns the snapshot after {@code update}. Returns this snapshot if the update is not newer, belongs to another
     * cluster, or is a difference from another revision; its sender then sees the unchanged revision.
     */
    public PolicySnapshot applyUpdate(PolicyUpdate update) {
        Policy next = update.getPolicy();
        if (next.getRevision() <= getRevision() || isForeign(next)) {
            return this;
        }
        if (update.getBaseRevision() == 0) {
            return new PolicySnapshot(next);
        }
        if (update.getBaseRevision() != getRevision()) {
            return this;
        }
        return combineParts(
                next.toBuilder()
                        .clearRevokedDigestIds()
                        .addAllRevokedDigestIds(RevokedIds.appendIds(policy, next.getRevokedDigestIdsList())),
                models.changeModels(next.getModelsList(), update.getRemovedModelsList()));
    }

    /** Creates the excerpt for a worker that has, or is about to load, replicas of {@code modelNames}. */
    public PolicyExcerpt createExcerpt(Collection<String> modelNames) {
        PolicyExcerpt.Builder excerpt = PolicyExcerpt.newBuilder().setGatewayCount(gatewayCount);
        Policy.Builder part =
                Policy.newBuilder().setClusterId(policy.getClusterId()).setRevision(getRevision());
        if (policy.getLineageCount() > 0) {
            part.addLineage(policy.getLineageList().getLast());
        }
        for (String name : modelNames) {
            ModelPolicy model = findModel(name);
            if (model != null) {
                part.addModels(model);
            } else {
                excerpt.addAbsentModels(name);
            }
        }
        return excerpt.setPolicy(part).build();
    }

    /**
     * Returns the snapshot of {@code excerpt}. Returns this snapshot if the excerpt is older, belongs to another cluster,
     * or does not name each of {@code requiredModels}, whose approval would then be unknown.
     */
    public PolicySnapshot applyExcerpt(PolicyExcerpt excerpt, Collection<String> requiredModels) {
        PolicySnapshot next = new PolicySnapshot(
                excerpt.getPolicy(),
                excerpt.getGatewayCount(),
                ModelIndex.indexModels(excerpt.getPolicy().getModelsList()));
        for (String name : requiredModels) {
            if (next.findModel(name) == null && !excerpt.getAbsentModelsList().contains(name)) {
                return this;
            }
        }
        return next.getRevision() < getRevision() || isForeign(next.policy) ? this : next;
    }

    /** Returns the approval of {@code digest} for any model, or null if none approves it. */
    public @Nullable ApprovedArtifact findArtifact(String digest) {
        List<String> names = listApprovingModels(digest);
        return names.isEmpty() ? null : findApproval(names.getFirst(), digest);
    }

    public List<String> listApprovingModels(String digest) {
        return models.listApprovingModels(digest);
    }

    private boolean isForeign(Policy other) {
        return getRevision() != 0 && !other.getClusterId().equals(policy.getClusterId());
    }

    /** Returns the update that only raises the revision. */
    public PolicyUpdate createEmptyUpdate() {
        return replaceSettings(policy.toBuilder().setRevision(getRevision() + 1))
                .createUpdate(this);
    }
}
