package com.dinvale.modelpool.cli.deploy;

import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.ModelVersions;
import com.dinvale.modelpool.api.proto.ApprovedArtifact;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.cli.admin.RolloutState;
import com.dinvale.modelpool.cli.deploy.TritonConfig.VersionedStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One edit of a model's entry by {@code deploy} or {@code import}: its approvals, labels, active version, canary and batching. */
final class VersionChange {
    /**
     * A version in the store.
     *
     * @param sourceDigest of its files, before they were packed again for another environment
     * @param environment empty for none
     */
    record PushedVersion(
            String sourceDigest,
            String digest,
            String environment,
            @Nullable String label) {
        String formatSource() {
            return label + "=" + sourceDigest;
        }
    }

    /**
     * What the command has pushed.
     *
     * @param versions as in {@link Deployment}
     * @param maxBatchSize as in {@link Deployment}
     * @param repositoryEnvironment the digest of the environment among the model's files; empty if there is none
     * @param environmentOption the digest that {@code --environment} names; empty without that option
     * @param steps those of an ensemble that name a version
     */
    record Source(
            String runtime,
            List<PushedVersion> versions,
            @Nullable Integer maxBatchSize,
            String repositoryEnvironment,
            String environmentOption,
            List<VersionedStep> steps) {}

    private final ModelPolicy current;
    private final Source source;
    private final Function<String, RolloutState> fetcher;
    private final LongSupplier revocationCounter;
    private final RolloutState rollout;
    private final ImportRecord record;
    private final PushedVersion first;
    private final @Nullable PushedVersion second;
    private final List<String> notes = new ArrayList<>();
    private ModelPolicy.Builder edited;

    VersionChange(
            ModelPolicy current,
            Source source,
            Function<String, RolloutState> fetcher,
            LongSupplier revocationCounter) {
        this.current = current;
        this.source = source;
        this.fetcher = fetcher;
        this.revocationCounter = revocationCounter;
        rollout = fetcher.apply(current.getName());
        record = new ImportRecord(rollout.getImportRecord());
        first = source.versions().getFirst();
        second = source.versions().size() > 1 ? source.versions().get(1) : null;
        edited = current.toBuilder();
    }

    /** Returns what the operator should know about the edit. */
    List<String> getNotes() {
        return notes;
    }

    /** Returns whether the edit replaces the active version of a model whose versions an ensemble names. */
    boolean replacesEnsembleStep() {
        return isActivating()
                && !current.getActiveDigest().isEmpty()
                && !record.listEnsembles().isEmpty();
    }

    private boolean isActivating() {
        return !edited.getActiveDigest().equals(current.getActiveDigest());
    }

    /** Returns the entry in which the first version is active. */
    ModelPolicy.Builder deployVersions() {
        if (current.getApprovedCount() == 0) {
            record.replaceValue(ImportRecord.Key.CREATED_BY, "deploy");
        }
        activateFirstVersion();
        holdCanary(false);
        return finishEdit();
    }

    /** Returns the entry with what has changed in the repository since the last import. */
    ModelPolicy.Builder importVersions(boolean reapprove) {
        boolean recorded = record.findValue(ImportRecord.Key.ACTIVE_SOURCE) != null;
        boolean activeChanged = record.replaceValue(ImportRecord.Key.ACTIVE_SOURCE, first.formatSource());
        activeChanged |= record.replaceValue(ImportRecord.Key.ENVIRONMENT, source.repositoryEnvironment());
        if (!source.environmentOption().isEmpty()) {
            activeChanged |= record.replaceValue(ImportRecord.Key.ENVIRONMENT_OPTION, source.environmentOption());
        }
        boolean canaryChanged =
                record.replaceValue(ImportRecord.Key.CANARY_SOURCE, second == null ? "" : second.formatSource());
        // Without a record, the label shows that an earlier release has imported this version.
        if (!recorded && !needsFirstImport(first, current.getActiveDigest())) {
            activeChanged = false;
            canaryChanged = second != null && needsFirstImport(second, current.getCanaryDigest());
            record.replaceValue(ImportRecord.Key.HELD_DIGEST, second == null ? "" : second.digest());
        }
        List<String> approved = ModelSchema.listDigests(current);
        activeChanged |= approved.isEmpty() || (reapprove && !approved.contains(first.digest()));
        canaryChanged |= reapprove && second != null && !approved.contains(second.digest());
        if (activeChanged) {
            activateFirstVersion();
        } else if (!first.digest().equals(current.getActiveDigest())) {
            notes.add("version " + first.label()
                    + (recorded || isCreatedByDeploy() ? " is unchanged" : " was imported before the upgrade")
                    + ", so the version that was activated afterwards stays; 'modelpool deploy' activates it again");
        }
        if (activeChanged || canaryChanged) {
            holdCanary(true);
        }
        return finishEdit();
    }

    /**
     * Returns whether {@code version} is new, or replaces {@code servingDigest}. This release packs some files differently, so
     * another digest is no reason to bring back a version that an operator has replaced.
     */
    private boolean needsFirstImport(PushedVersion version, String servingDigest) {
        String labeled = current.getVersionLabelsMap().get(Objects.requireNonNullElse(version.label(), ""));
        return labeled == null
                || (!labeled.equals(version.digest()) && (labeled.equals(servingDigest) || isCreatedByDeploy()));
    }

    private boolean isCreatedByDeploy() {
        return !record.getValue(ImportRecord.Key.CREATED_BY).isEmpty();
    }

    private void activateFirstVersion() {
        edited = rollout.activateDigest(current, first.digest()).setRuntime(source.runtime());
        approveVersion(first);
    }

    private void approveVersion(PushedVersion version) {
        if (!ModelSchema.listDigests(edited.build()).contains(version.digest())) {
            ApprovedArtifact.Builder approval = edited.addApprovedBuilder().setDigest(version.digest());
            if (!version.environment().isEmpty()) {
                approval.getEnvironmentBuilder().setDigest(version.environment());
            }
        }
        if (version.label() != null) {
            edited.putVersionLabels(version.label(), version.digest());
        } else if (!edited.getVersionLabelsMap().containsValue(version.digest())) {
            edited.putVersionLabels(Long.toString(selectNumber()), version.digest());
        }
    }

    /** Skips the numbers of revoked versions, so that a request for one of them does not get this version. */
    private long selectNumber() {
        long highest = Math.max(rollout.getHighestNumber(), ModelVersions.getHighestNumber(edited));
        // The count covers a model that was deleted, or has had versions without a label.
        return Math.max(highest + 1, edited.getApprovedCount() + revocationCounter.getAsLong());
    }

    /**
     * Holds the version that a serving ensemble names, or else the second one.
     *
     * @param releases if there is neither, the canary that an earlier command has held ends
     */
    private void holdCanary(boolean releases) {
        if (second != null) {
            approveVersion(second);
        }
        String named = findNamedDigest();
        String digest = named != null ? named : second != null ? second.digest() : "";
        if (second != null
                && !second.digest().equals(digest)
                && !second.digest().equals(edited.getActiveDigest())) {
            notes.add("version " + second.label() + " is not served yet, because an ensemble names another;"
                    + " repeat the command once the ensemble's new version serves");
            record.replaceValue(ImportRecord.Key.CANARY_SOURCE, "");
        }
        if (!digest.isEmpty()) {
            if (!digest.equals(edited.getCanaryDigest())) {
                edited.setCanaryDigest(digest).setCanaryPercent(0);
            }
            record.replaceValue(ImportRecord.Key.HELD_DIGEST, digest);
        } else if (releases) {
            if (edited.getCanaryDigest().equals(record.getValue(ImportRecord.Key.HELD_DIGEST))
                    && edited.getCanaryPercent() == 0) {
                edited.clearCanaryDigest();
            }
            record.replaceValue(ImportRecord.Key.HELD_DIGEST, "");
        }
    }

    /** Returns the digest that serves now, that an ensemble names, and that is not active after the edit; null if there is none. */
    private @Nullable String findNamedDigest() {
        Map<String, String> ensemblesByDigest = EnsembleVersions.findNamedDigests(
                edited.build(), rollout.getStableDigest(), record.listEnsembles(), fetcher);
        ensemblesByDigest
                .keySet()
                .retainAll(List.of(rollout.getStableDigest(), rollout.getTargetDigest(), current.getCanaryDigest()));
        ensemblesByDigest.remove(edited.getActiveDigest());
        if (ensemblesByDigest.isEmpty()) {
            return null;
        }
        String digest = ensemblesByDigest.keySet().iterator().next();
        List<String> descriptions = ensemblesByDigest.entrySet().stream()
                .map(entry -> "the ensemble '" + entry.getValue() + "' names version "
                        + String.join(", ", ModelVersions.listLabels(edited.build(), entry.getKey())))
                .toList();
        boolean canaryInUse = current.getCanaryPercent() > 0
                && !Set.of(digest, edited.getActiveDigest()).contains(current.getCanaryDigest());
        if (descriptions.size() > 1 || canaryInUse) {
            throw new OperationFailedException(String.join(", and ", descriptions)
                    + ", but only one version can serve beside the active one; "
                    + (canaryInUse ? "end the canary with 'modelpool rollout abort'" : "change an ensemble")
                    + " first. Nothing has changed");
        }
        if (!digest.equals(current.getCanaryDigest())) {
            notes.add(descriptions.getFirst() + ", which stays loaded as a canary of 0%");
        }
        return digest;
    }

    /** Applies a changed {@code configuredSize}. An unchanged one only limits the size of a version that is activated. */
    private void applyMaxBatchSize(int configuredSize) {
        boolean recorded = record.findValue(ImportRecord.Key.MAX_BATCH_SIZE) != null;
        boolean changed = record.replaceValue(ImportRecord.Key.MAX_BATCH_SIZE, Integer.toString(configuredSize));
        if (current.getApprovedCount() == 0 || (recorded && changed)) {
            edited.setMaxBatchSize(configuredSize);
        } else if (!recorded || isActivating()) {
            // A lower size may be an operator's edit. After a halt, only the entry has the size of the last import.
            int previousSize =
                    rollout.hasDefinition(first.digest()) ? edited.getMaxBatchSize() : current.getMaxBatchSize();
            edited.setMaxBatchSize(Math.min(configuredSize, previousSize));
            if (previousSize < configuredSize) {
                notes.add("batching stays " + (previousSize == 0 ? "off" : "at " + previousSize)
                        + ", as in the pool, although config.pbtxt allows a max_batch_size of " + configuredSize
                        + "; set batching in the pool file to raise it");
            }
        }
    }

    private ModelPolicy.Builder finishEdit() {
        Integer maxBatchSize = source.maxBatchSize();
        // The configuration says nothing about another version, which an operator may have activated.
        if (maxBatchSize != null && edited.getActiveDigest().equals(first.digest())) {
            applyMaxBatchSize(maxBatchSize);
        }
        List<String> retainedDigests = new ArrayList<>(rollout.listProvenDigests());
        retainedDigests.addAll(List.of(rollout.getStableDigest(), edited.getActiveDigest(), edited.getCanaryDigest()));
        source.versions().forEach(version -> retainedDigests.add(version.digest()));
        source.versions()
                .forEach(version -> record.putSteps(version.digest(), source.steps(), Set.copyOf(retainedDigests)));
        if (!source.environmentOption().isEmpty()) {
            record.removeRepositoryEnvironment(source.environmentOption());
        } else if (!source.repositoryEnvironment().isEmpty()) {
            record.addRepositoryEnvironment(
                    source.repositoryEnvironment(),
                    current.getApprovedList().stream()
                            .filter(artifact -> retainedDigests.contains(artifact.getDigest()))
                            .map(artifact -> artifact.getEnvironment().getDigest())
                            .toList());
        }
        return edited.setImportRecord(record.formatText());
    }
}
