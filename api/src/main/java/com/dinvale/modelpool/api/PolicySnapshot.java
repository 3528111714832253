package com.dinvale.modelpool.api;

import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ClientKey;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyExcerpt;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable {@link Policy}, whose models and keys stay serialized until they are used. Only the methods that say so cost
 * more in a larger pool. A worker's snapshot has only the models of an excerpt. Thread-safe.
 */
public final class PolicySnapshot {
    /** Release 0.4.0 allows this many keys, and expects all of them in each update. */
    public static final int MAX_REPEATED_KEYS = 1000;

    /** Release 0.4.0 allows this many models, and cannot apply the log entries of a much larger pool. */
    public static final int MAX_COMPATIBLE_MODELS = 20_000;

    /** So many take about a millisecond. */
    private static final int MAX_SMALL_UPDATE_MODELS = 256;

    /** The terms of the models' index, beside the digests. */
    private static final String RESERVED = "reserved";

    private static final String SUPERVISED = "supervised";

    /** The state of a node that has not received a policy. */
    public static final PolicySnapshot NONE = new PolicySnapshot(
            Policy.getDefaultInstance(),
            0,
            new MessageTable<>(
                    new MessageTable.Schema<>(ModelPolicy.parser(), ModelPolicy::getName, PolicySnapshot::listTerms)),
            new MessageTable<>(new MessageTable.Schema<>(
                    ClientKey.parser(), ClientKey::getName, key -> List.of(key.getKeySha256()))),
            RevokedIds.NONE);

    /** {@code head} lacks its models, which {@code models} has as a serialized {@link Policy}. */
    public record SplitUpdate(PolicyUpdate head, ByteString models) {}

    private final Policy settings;
    private final int gatewayCount;
    private final MessageTable<ModelPolicy> models;
    private final MessageTable<ClientKey> keys;
    private final RevokedIds revokedIds;
    private volatile @Nullable WeakReference<ModelChanges> lastChanges;

    /** Indexes every model. Derive a snapshot from a related one instead where there is one. */
    public PolicySnapshot(Policy policy) {
        this(
                extractSettings(policy),
                policy.getGatewaysCount(),
                NONE.models.changeMessages(policy.getModelsList(), List.of()),
                NONE.keys.changeMessages(policy.getClientKeysList(), List.of()),
                RevokedIds.NONE.appendIds(policy.getRevokedDigestIdsList()));
    }

    private PolicySnapshot(
            Policy settings,
            int gatewayCount,
            MessageTable<ModelPolicy> models,
            MessageTable<ClientKey> keys,
            RevokedIds revokedIds) {
        this.settings = settings;
        this.gatewayCount = gatewayCount;
        this.models = models;
        this.keys = keys;
        this.revokedIds = revokedIds;
    }

    private static Policy extractSettings(Policy policy) {
        return policy.toBuilder()
                .clearModels()
                .clearClientKeys()
                .clearRevokedDigestIds()
                .build();
    }

    private static List<String> listTerms(ModelPolicy model) {
        List<String> terms = new ArrayList<>();
        listArtifacts(model).forEach(artifact -> terms.add(artifact.getDigest()));
        if (hasReserve(model)) {
            terms.add(RESERVED);
        }
        if (isSupervised(model)) {
            terms.add(SUPERVISED);
        }
        return terms;
    }

    /**
     * Returns every stored file that {@code model} refers to, each once and without a nested one: its approved artifacts, and
     * then their environments. Deletions, revocations and restores all rely on this list.
     */
    public static List<ApprovedArtifact> listArtifacts(ModelPolicy model) {
        if (model.getApprovedCount() == 1 && !model.getApproved(0).hasEnvironment()) {
            return model.getApprovedList();
        }
        Map<String, ApprovedArtifact> artifacts = new LinkedHashMap<>();
        for (ApprovedArtifact artifact : model.getApprovedList()) {
            artifacts.put(
                    artifact.getDigest(),
                    artifact.hasEnvironment()
                            ? artifact.toBuilder().clearEnvironment().build()
                            : artifact);
        }
        for (ApprovedArtifact artifact : model.getApprovedList()) {
            if (artifact.hasEnvironment()) {
                artifacts.putIfAbsent(artifact.getEnvironment().getDigest(), artifact.getEnvironment());
            }
        }
        return List.copyOf(artifacts.values());
    }

    public static boolean hasReserve(ModelPolicy model) {
        return model.getReserveReplicas() > 0 || model.getReserveSlots() > 0;
    }

    /** Whether the leader has work to do for {@code model} even if it gets no request. */
    public static boolean isSupervised(ModelPolicy model) {
        return hasReserve(model)
                || model.getPriority() == Priority.CRITICAL
                || model.getStandbyReplicas() > 0
                || !model.getCanaryDigest().isEmpty()
                || (model.hasRollout()
                        && (model.getRollout().getActive().getStage() != Stage.COMPLETE
                                || model.getRollout().getOutgoingCount() > 0));
    }

    /** Returns the policy without its models, client keys and revoked digest ids. */
    public Policy getSettings() {
        return settings;
    }

    /** Returns the whole policy, which parses every model. */
    public Policy toPolicy() {
        return createHead().toBuilder()
                .addAllModels(listModels())
                .addAllClientKeys(listKeys())
                .build();
    }

    /** Serializes the whole policy without parsing a model. */
    public void writePolicy(CodedOutputStream output) throws IOException {
        writePolicy(createHead(), output);
    }

    /** As {@link #writePolicy(CodedOutputStream)}, as the field {@code fieldNumber} of another message. */
    public void writeField(int fieldNumber, CodedOutputStream output) throws IOException {
        Policy head = createHead();
        output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt64NoTag(head.getSerializedSize() + models.getByteCount() + keys.getByteCount());
        writePolicy(head, output);
    }

    private Policy createHead() {
        Policy.Builder head = settings.toBuilder();
        streamRevokedIds().forEach(head::addRevokedDigestIds);
        return head.build();
    }

    private void writePolicy(Policy head, CodedOutputStream output) throws IOException {
        head.writeTo(output);
        models.listMessages().writeField(Policy.MODELS_FIELD_NUMBER, output);
        keys.listMessages().writeField(Policy.CLIENT_KEYS_FIELD_NUMBER, output);
    }

    /** Reads a serialized {@link Policy}, with one parsed model in memory at a time. */
    public static PolicySnapshot readPolicy(CodedInputStream input) throws IOException {
        UnknownFieldSet.Builder otherFields = UnknownFieldSet.newBuilder();
        PolicySnapshot tables = NONE.readModels(input, otherFields);
        PolicySnapshot rest =
                new PolicySnapshot(Policy.parseFrom(otherFields.build().toByteString()));
        return new PolicySnapshot(rest.settings, rest.gatewayCount, tables.models, rest.keys, rest.revokedIds);
    }

    private PolicySnapshot readModels(CodedInputStream input, UnknownFieldSet.Builder otherFields) throws IOException {
        MessageTable<ModelPolicy> next = models;
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == Policy.MODELS_FIELD_NUMBER) {
                next = next.changeMessages(List.of(ModelPolicy.parseFrom(input.readByteArray())), List.of());
            } else {
                otherFields.mergeFieldFrom(tag, input);
            }
        }
        return new PolicySnapshot(settings, gatewayCount, next, keys, revokedIds);
    }

    /** Returns the serialized size without the revoked ids, which have a limit of their own. */
    public long getSizeBytes() {
        return settings.getSerializedSize() + models.getByteCount() + keys.getByteCount();
    }

    public long getRevision() {
        return settings.getRevision();
    }

    /** Returns the number of registered gateways, which an excerpt keeps although it does not list them. */
    public int getGatewayCount() {
        return gatewayCount;
    }

    public @Nullable ModelPolicy findModel(String name) {
        return models.findByName(name);
    }

    public boolean hasModel(String name) {
        return models.hasName(name);
    }

    public int getModelCount() {
        return models.getCount();
    }

    /** Returns all models in the order of their addition. The call sorts them, and the list parses one whenever it is read. */
    public List<ModelPolicy> listModels() {
        return models.listMessages();
    }

    /** As {@link #listModels}, without parsing a model. */
    public List<String> listModelNames() {
        return models.listMessages().listNames();
    }

    /** Returns the first {@code limit} models by name, of those whose name passes {@code filter}. Visits every name. */
    public List<ModelPolicy> listModelPage(Predicate<String> filter, int limit) {
        return models.listPage(filter, limit);
    }

    /** As {@link #listModelPage}, without parsing a model. */
    public List<String> listModelNamePage(Predicate<String> filter, int limit) {
        return models.listPage(filter, limit).listNames();
    }

    /** Returns the models for which {@link #hasReserve} holds, without visiting the others. */
    public List<ModelPolicy> listReservedModels() {
        return models.listByTerm(RESERVED);
    }

    /** Returns the models for which {@link #isSupervised} holds, without visiting the others. */
    public List<ModelPolicy> listSupervisedModels() {
        return models.listByTerm(SUPERVISED);
    }

    /** Returns the approval of {@code digest} for the model, or null if it is not approved. */
    public @Nullable ApprovedArtifact findApproval(String modelName, String digest) {
        return findApproval(findModel(modelName), digest);
    }

    private static @Nullable ApprovedArtifact findApproval(@Nullable ModelPolicy model, String digest) {
        for (int index = 0; model != null && index < model.getApprovedCount(); index++) {
            if (model.getApproved(index).getDigest().equals(digest)) {
                return model.getApproved(index);
            }
        }
        return null;
    }

    /** Returns one of the models that approve {@code digest}, or null if none does. */
    public @Nullable ModelPolicy findApprovingModel(String digest) {
        return models.findByTerm(digest, model -> findApproval(model, digest) != null);
    }

    /** Returns the entry of {@code digest} in {@link #listArtifacts} of any model, or null if no model refers to it. */
    public @Nullable ApprovedArtifact findArtifact(String digest) {
        return findArtifact(models.findByTerm(digest, model -> findArtifact(model, digest) != null), digest);
    }

    /** Returns the entry of {@code digest} in {@link #listArtifacts} of {@code model}, or null. */
    public static @Nullable ApprovedArtifact findArtifact(@Nullable ModelPolicy model, String digest) {
        for (ApprovedArtifact artifact : model == null ? List.<ApprovedArtifact>of() : listArtifacts(model)) {
            if (artifact.getDigest().equals(digest)) {
                return artifact;
            }
        }
        return null;
    }

    /** Also lists the models that have {@code digest} as an environment. */
    public List<String> listApprovingModels(String digest) {
        return models.listByTerm(digest).stream().map(ModelPolicy::getName).toList();
    }

    public @Nullable ClientKey findKey(String name) {
        return keys.findByName(name);
    }

    public @Nullable ClientKey findKeyByHash(ByteString keySha256) {
        return keys.findByTerm(keySha256, key -> key.getKeySha256().equals(keySha256));
    }

    public int getKeyCount() {
        return keys.getCount();
    }

    /** As {@link #listModels}. */
    public List<ClientKey> listKeys() {
        return keys.listMessages();
    }

    /** As {@link #listModelPage}. */
    public List<ClientKey> listKeyPage(Predicate<String> filter, int limit) {
        return keys.listPage(filter, limit);
    }

    /** Returns one of {@code ids} that is in {@code Policy.revoked_digest_ids}. */
    public OptionalLong findRevokedId(Set<Long> ids) {
        return revokedIds.findAny(ids);
    }

    /** Returns {@code Policy.revoked_digest_ids}. */
    public LongStream streamRevokedIds() {
        return revokedIds.streamIds(0);
    }

    /**
     * Returns how the models of this snapshot differ from those of {@code base}. If one snapshot was derived from the
     * other, in any number of steps, the cost follows the number of changed models. While a caller holds the result, a
     * repeated call costs nothing.
     */
    public ModelChanges compareModels(PolicySnapshot base) {
        WeakReference<ModelChanges> reference = lastChanges;
        ModelChanges changes = reference == null ? null : reference.get();
        if (changes == null || !changes.hasBase(base.models)) {
            changes = new ModelChanges(base.models, models);
            lastChanges = new WeakReference<>(changes);
        }
        return changes;
    }

    /** Returns at least the names of {@link #compareModels}, or null if that would cost more than {@code limit} of them. */
    public @Nullable Set<String> findChangedNames(PolicySnapshot base, int limit) {
        return models.findUnsharedNames(base.models, limit);
    }

    /** The cost is as for {@link #compareModels}. */
    public boolean hasSameKeys(PolicySnapshot other) {
        return keys.getCount() == other.keys.getCount()
                && keys.listChanged(other.keys).isEmpty();
    }

    /** Returns this snapshot, at the same revision, with {@code changed} added or replaced and without {@code removedNames}. */
    public PolicySnapshot changeModels(Collection<ModelPolicy> changed, Collection<String> removedNames) {
        return new PolicySnapshot(
                settings, gatewayCount, models.changeMessages(changed, removedNames), keys, revokedIds);
    }

    /** As {@link #changeModels}. */
    public PolicySnapshot changeKeys(Collection<ClientKey> changed, Collection<String> removedNames) {
        return new PolicySnapshot(
                settings, gatewayCount, models, keys.changeMessages(changed, removedNames), revokedIds);
    }

    /** Returns this snapshot with {@code next} for {@link #getSettings}. */
    public PolicySnapshot replaceSettings(Policy.Builder next) {
        if (next.getModelsCount() + next.getClientKeysCount() + next.getRevokedDigestIdsCount() > 0) {
            throw new IllegalArgumentException("next has models, client keys or revoked ids; expected only settings");
        }
        return new PolicySnapshot(next.build(), next.getGatewaysCount(), models, keys, revokedIds);
    }

    /** Creates the update that turns {@code base} into this snapshot; from {@link #NONE}, a whole snapshot. */
    public PolicyUpdate createUpdate(PolicySnapshot base) {
        return createUpdate(
                base, base.getKeyCount() <= MAX_REPEATED_KEYS && base.getModelCount() <= MAX_COMPATIBLE_MODELS);
    }

    /** As the other overload. Only a receiver of release 0.4.0 needs {@code repeatsKeys}, which adds the unchanged keys. */
    public PolicyUpdate createUpdate(PolicySnapshot base, boolean repeatsKeys) {
        ModelChanges changes = compareModels(base);
        PolicyUpdate.Builder update = createUpdateHead(base, changes, repeatsKeys);
        update.getPolicyBuilder().addAllModels(changes.changed());
        return update.build();
    }

    /** Whether the update from {@code base} has more models than an event loop should encode or apply. */
    public boolean hasLargeUpdate(PolicySnapshot base) {
        return findChangedNames(base, MAX_SMALL_UPDATE_MODELS) == null;
    }

    /** As {@link #createUpdate}, without parsing a model. */
    public SplitUpdate createSplitUpdate(PolicySnapshot base) {
        ModelChanges changes = compareModels(base);
        return new SplitUpdate(
                createUpdateHead(base, changes, false).build(), changes.encodeChanged(Policy.MODELS_FIELD_NUMBER));
    }

    /** As {@link #applyUpdate}, for the two parts of a {@link SplitUpdate}. */
    public PolicySnapshot applySplitUpdate(PolicyUpdate head, CodedInputStream encodedModels) throws IOException {
        PolicySnapshot next = applyUpdate(head);
        return next.getRevision() == getRevision()
                ? this
                : next.readModels(encodedModels, UnknownFieldSet.newBuilder());
    }

    private PolicyUpdate.Builder createUpdateHead(PolicySnapshot base, ModelChanges changes, boolean repeatsKeys) {
        Policy.Builder policy = settings.toBuilder().addAllRevokedDigestIds(revokedIds.listAddedIds(base.revokedIds));
        PolicyUpdate.Builder update = PolicyUpdate.newBuilder()
                .setBaseRevision(base.getRevision())
                .addAllRemovedModels(changes.listRemovedNames());
        if (!repeatsKeys && base.getKeyCount() > 0) {
            policy.addAllClientKeys(keys.listChanged(base.keys));
            update.setRetainsKeys(true)
                    .addAllRemovedKeys(keys.listRemoved(base.keys).listNames());
        } else {
            policy.addAllClientKeys(listKeys());
        }
        if (settings.getTenantsCount() > 0 && settings.getTenantsList().equals(base.settings.getTenantsList())) {
            policy.clearTenants();
            update.setRetainsTenants(true);
        }
        return update.setPolicy(policy);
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
        return new PolicySnapshot(
                applySettings(update),
                next.getGatewaysCount(),
                models.changeMessages(next.getModelsList(), update.getRemovedModelsList()),
                applyKeys(update),
                revokedIds.appendIds(next.getRevokedDigestIdsList()));
    }

    /** Most revisions change no setting, and then share the lists of their predecessor. */
    private Policy applySettings(PolicyUpdate update) {
        Policy next = extractSettings(update.getPolicy());
        Policy.Builder shared = settings.toBuilder().setRevision(next.getRevision());
        if (next.hasProgressRevisions()) {
            shared.setProgressRevisions(next.getProgressRevisions());
        }
        Policy unchanged = shared.build();
        if (!update.getRetainsTenants()) {
            return unchanged.equals(next) ? unchanged : next;
        }
        return shared.clearTenants().build().equals(next)
                ? unchanged
                : next.toBuilder().addAllTenants(settings.getTenantsList()).build();
    }

    private MessageTable<ClientKey> applyKeys(PolicyUpdate update) {
        List<ClientKey> listed = update.getPolicy().getClientKeysList();
        MessageTable<ClientKey> next = keys.changeMessages(listed, update.getRemovedKeysList());
        return update.getRetainsKeys() || next.getCount() == listed.size()
                ? next
                : NONE.keys.changeMessages(listed, List.of());
    }

    /** Returns the update that only raises the revision. */
    public PolicyUpdate createEmptyUpdate() {
        return replaceSettings(settings.toBuilder().setRevision(getRevision() + 1))
                .createUpdate(this);
    }

    /** Creates the excerpt for a worker that has, or is about to load, replicas of {@code modelNames}. */
    public PolicyExcerpt createExcerpt(Collection<String> modelNames) {
        PolicyExcerpt.Builder excerpt = PolicyExcerpt.newBuilder().setGatewayCount(gatewayCount);
        Policy.Builder part =
                Policy.newBuilder().setClusterId(settings.getClusterId()).setRevision(getRevision());
        if (settings.getLineageCount() > 0) {
            part.addLineage(settings.getLineageList().getLast());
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

    /** As {@link #createExcerpt}, from a gateway. Unlike a leader, that has not checked the worker's version, so the worker does. */
    public PolicyExcerpt createRelayedExcerpt(Collection<String> modelNames) {
        PolicyExcerpt.Builder excerpt = createExcerpt(modelNames).toBuilder().setHasWholeLineage(true);
        excerpt.getPolicyBuilder().clearLineage().addAllLineage(settings.getLineageList());
        return excerpt.build();
    }

    /** Returns false if the lineage of {@code excerpt} shows that it is of another history than this snapshot. */
    private boolean isContinuedBy(PolicyExcerpt excerpt) {
        return !excerpt.getHasWholeLineage()
                || PolicyLineage.includesVersion(excerpt.getPolicy(), PolicyLineage.getVersion(settings));
    }

    /**
     * Returns the snapshot of {@code excerpt}. Returns this snapshot if the excerpt is older, belongs to another cluster or history,
     * is a difference from another revision, or is complete and does not name each of {@code requiredModels}, whose approval
     * would then be unknown. Other models than those stay only until the next revision, which does not update them.
     */
    public PolicySnapshot applyExcerpt(PolicyExcerpt excerpt, Set<String> requiredModels) {
        Policy next = excerpt.getPolicy();
        if (next.getRevision() < getRevision() || isForeign(next) || !isContinuedBy(excerpt)) {
            return this;
        }
        MessageTable<ModelPolicy> nextModels;
        if (excerpt.getBaseRevision() == 0) {
            nextModels = NONE.models.changeMessages(next.getModelsList(), List.of());
            Set<String> absentNames = Set.copyOf(excerpt.getAbsentModelsList());
            if (!requiredModels.stream().allMatch(name -> nextModels.hasName(name) || absentNames.contains(name))) {
                return this;
            }
        } else if (excerpt.getBaseRevision() == getRevision()) {
            nextModels = (next.getRevision() == getRevision() ? models : models.retainNames(requiredModels))
                    .changeMessages(next.getModelsList(), excerpt.getAbsentModelsList());
        } else {
            return this;
        }
        return new PolicySnapshot(extractSettings(next), excerpt.getGatewayCount(), nextModels, keys, revokedIds);
    }

    private boolean isForeign(Policy other) {
        return getRevision() != 0 && !other.getClusterId().equals(settings.getClusterId());
    }
}
