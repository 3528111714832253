package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An immutable {@link Policy}, indexed by model name. A worker's has only the models of an excerpt. */
public final class PolicySnapshot {
    /** The state of a node that has not received a policy. */
    public static final PolicySnapshot NONE = new PolicySnapshot(Policy.getDefaultInstance());

    private final Policy policy;
    private final int gatewayCount;
    private final Map<String, ModelPolicy> modelsByName = new LinkedHashMap<>();

    public PolicySnapshot(Policy policy) {
        this(policy, policy.getGatewaysCount());
    }

    private PolicySnapshot(Policy policy, int gatewayCount) {
        this.gatewayCount = gatewayCount;
        this.policy = policy;
        policy.getModelsList().forEach(model -> modelsByName.put(model.getName(), model));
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
        return modelsByName.get(name);
    }

    /** Returns the approval of {@code digest} for the model, or null if it is not approved. */
    public @Nullable ApprovedArtifact findApproval(String modelName, String digest) {
        ModelPolicy model = modelsByName.get(modelName);
        for (int index = 0; model != null && index < model.getApprovedCount(); index++) {
            if (model.getApproved(index).getDigest().equals(digest)) {
                return model.getApproved(index);
            }
        }
        return null;
    }

    /** Creates the update that turns {@code base} into this snapshot; from {@link #NONE}, a whole snapshot. */
    public PolicyUpdate createUpdate(PolicySnapshot base) {
        Policy.Builder changed = policy.toBuilder()
                .clearModels()
                .clearRevokedDigestIds()
                .addAllRevokedDigestIds(RevokedIds.listAddedIds(base.policy, policy));
        policy.getModelsList().stream()
                .filter(model -> !model.equals(base.findModel(model.getName())))
                .forEach(changed::addModels);
        return PolicyUpdate.newBuilder()
                .setBaseRevision(base.getRevision())
                .setPolicy(changed)
                .addAllRemovedModels(base.modelsByName.keySet().stream()
                        .filter(name -> !modelsByName.containsKey(name))
                        .toList())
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
        Map<String, ModelPolicy> models = new LinkedHashMap<>(modelsByName);
        update.getRemovedModelsList().forEach(models::remove);
        next.getModelsList().forEach(model -> models.put(model.getName(), model));
        return new PolicySnapshot(next.toBuilder()
                .clearModels()
                .addAllModels(models.values())
                .clearRevokedDigestIds()
                .addAllRevokedDigestIds(RevokedIds.appendIds(policy, next.getRevokedDigestIdsList()))
                .build());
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
            ModelPolicy model = modelsByName.get(name);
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
        PolicySnapshot next = new PolicySnapshot(excerpt.getPolicy(), excerpt.getGatewayCount());
        for (String name : requiredModels) {
            if (next.findModel(name) == null && !excerpt.getAbsentModelsList().contains(name)) {
                return this;
            }
        }
        return next.getRevision() < getRevision() || isForeign(next.policy) ? this : next;
    }

    public List<String> listApprovingModels(String digest) {
        return policy.getModelsList().stream()
                .map(ModelPolicy::getName)
                .filter(name -> findApproval(name, digest) != null)
                .toList();
    }

    private boolean isForeign(Policy other) {
        return getRevision() != 0 && !other.getClusterId().equals(policy.getClusterId());
    }

    /** Returns the update that only raises the revision. */
    public PolicyUpdate createEmptyUpdate() {
        return new PolicySnapshot(
                        getPolicy().toBuilder().setRevision(getRevision() + 1).build())
                .createUpdate(this);
    }
}
