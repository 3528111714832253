package com.dinvale.modelpool.core.rollout;

import static com.dinvale.modelpool.core.rollout.RolloutRecords.NO_VERSION;
import static com.dinvale.modelpool.core.rollout.RolloutRecords.createProgress;
import static com.dinvale.modelpool.core.rollout.RolloutRecords.findLastProven;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What an operator's change of a model does to its {@link RolloutRecord}. Both are committed in one revision. */
public final class RecordChanges {
    private static final int MAX_FAILED_VERSIONS = 8;
    private static final int MAX_PROVEN_VERSIONS = 8;

    private RecordChanges() {}

    /**
     * Returns {@code next} with the record and the definitions that follow from replacing {@code current} with it. The record that {@code next}
     * comes with, from a backup, counts only for a model that is new, or for another version than the active one that has
     * halted, or that is yet to pass its checks while the change revokes all that served.
     *
     * @param undo the operator has called the change an undo
     */
    public static ModelPolicy updateRecord(@Nullable ModelPolicy current, ModelPolicy next, boolean undo) {
        RolloutRecord restored = RolloutRecords.getRecord(next);
        RolloutRecord before = current == null ? restored : RolloutRecords.getRecord(current);
        Stage stage = restored.getActive().getStage();
        boolean wouldSkipChecks = (stage == Stage.UNCHECKED || stage == Stage.CANARY)
                && restored.hasStable()
                && RolloutRecords.listServing(before).stream()
                        .noneMatch(version -> ModelSchema.listDigests(next).contains(version.getDigest()));
        if ((stage == Stage.HALTED || wouldSkipChecks)
                && RolloutRecords.matchesPolicy(restored, next)
                && !RolloutRecords.matchesPolicy(before, next)) {
            List<ReplicaVersion> outgoing = RolloutRecords.listServing(before).stream()
                    .filter(version -> !version.equals(restored.getStable()))
                    .toList();
            before = restored.toBuilder()
                    .clearOutgoing()
                    .addAllOutgoing(outgoing)
                    .build();
        }
        DefinitionChanges changes = new DefinitionChanges(current == null ? next : current, next);
        VersionDefinition canary = changes.resolveCanary();
        before = changes.resizeCanary(changes.resizeActiveVersion(before), canary);
        RolloutRecord record = applyPolicy(before, next, canary.getVersion(), undo);
        ModelPolicy updated = RolloutRecords.replaceRecord(
                next.toBuilder()
                        .clearInactiveVersions()
                        .clearDigestDefinitions()
                        .build(),
                record);
        return updated.toBuilder()
                .addAllDigestDefinitions(DigestDefinitions.listDefinitions(current, next, updated))
                .addAllInactiveVersions(changes.listInactive(record, canary).stream()
                        .filter(definition -> !VersionDefinitions.followsFromEntry(updated, definition))
                        .toList())
                .build();
    }

    /** As the other overload, for release 0.4.0, whose canary has the runtime and memory of {@code policy}. */
    static RolloutRecord applyPolicy(RolloutRecord before, ModelPolicy policy, boolean undo) {
        return applyPolicy(before, policy, RolloutRecords.createVersion(policy, policy.getCanaryDigest()), undo);
    }

    /** Returns {@code before} after a change to {@code policy}. A change of neither version nor approvals has no effect. */
    private static RolloutRecord applyPolicy(
            RolloutRecord before, ModelPolicy policy, ReplicaVersion canary, boolean undo) {
        List<String> digests = ModelSchema.listDigests(policy);
        Predicate<ReplicaVersion> approved = version -> digests.contains(version.getDigest());
        RolloutRecord.Builder next = retainProven(before, approved)
                .clearReference()
                .clearOutgoing()
                .addAllOutgoing(
                        before.getOutgoingList().stream().filter(approved).toList());
        if (!RolloutRecords.matchesPolicy(before, policy)) {
            next = startRollout(
                    next.build(),
                    RolloutRecords.getActiveVersion(policy),
                    RolloutRecords.listServing(before).stream().filter(approved).toList(),
                    undo);
        } else if (before.hasStable() && !approved.test(before.getStable())) {
            replaceStable(next);
        }
        if (!next.hasStable() && !policy.getActiveDigest().isEmpty()) {
            // Without another stable version, the active one is what the next rollout falls back on.
            ProvenVersion known = findLastProven(next.build(), next.getActive().getVersion()::equals);
            addProven(next, policy, known != null && known.getUnconfirmed() && next.getProvenCount() > 1);
        }
        if (canary.equals(NO_VERSION)) {
            next.clearCanary();
        } else if (!canary.equals(before.getCanary().getVersion())) {
            next.setCanary(createProgress(canary, Stage.UNCHECKED));
        }
        return retainFailures(before, next, approved).build();
    }

    /** Makes the active version of {@code policy} the latest proven one. It is {@code unconfirmed} without a result. */
    public static void addProven(RolloutRecord.Builder record, ModelPolicy policy, boolean unconfirmed) {
        ReplicaVersion active = RolloutRecords.getActiveVersion(policy);
        List<ProvenVersion> others =
                retainProven(record.build(), other -> !other.equals(active)).getProvenList();
        record.clearProven().addAllProven(others);
        if (others.size() >= MAX_PROVEN_VERSIONS) {
            // A revocation needs another digest, however often the memory of this one has changed.
            record.removeProven(others.indexOf(others.stream()
                    .limit(others.size() - 1)
                    .filter(other -> other.getVersion().getDigest().equals(active.getDigest()))
                    .findFirst()
                    .orElse(others.getFirst())));
        }
        record.addProvenBuilder()
                .setVersion(active)
                .setMemoryDerived(policy.getMemoryDerived())
                .setUnconfirmed(unconfirmed);
    }

    /** Returns {@code record} with only the proven versions that pass {@code filter}. */
    public static RolloutRecord.Builder retainProven(RolloutRecord record, Predicate<ReplicaVersion> filter) {
        return record.toBuilder()
                .clearProven()
                .addAllProven(record.getProvenList().stream()
                        .filter(proven -> filter.test(proven.getVersion()))
                        .toList());
    }

    /** A version that has failed must not pass its next rollout for lack of requests. */
    private static RolloutRecord.Builder retainFailures(
            RolloutRecord before, RolloutRecord.Builder next, Predicate<ReplicaVersion> approved) {
        Set<ReplicaVersion> failed = new LinkedHashSet<>(before.getFailedList());
        for (VersionProgress progress : List.of(before.getActive(), before.getCanary())) {
            if (progress.getResultRequired()) {
                failed.add(progress.getVersion());
            }
        }
        if (failed.remove(next.getActive().getVersion()) && next.hasStable()) {
            next.getActiveBuilder().setResultRequired(true);
        }
        if (failed.remove(next.getCanary().getVersion())) {
            next.getCanaryBuilder().setResultRequired(true);
        }
        return next.clearFailed()
                .addAllFailed(failed.stream()
                        .skip(Math.max(0, failed.size() - MAX_FAILED_VERSIONS))
                        .filter(approved)
                        .toList());
    }

    /** {@code serving} are the approved versions that served before the change. */
    private static RolloutRecord.Builder startRollout(
            RolloutRecord before, ReplicaVersion version, List<ReplicaVersion> serving, boolean undo) {
        ReplicaVersion previous = before.getActive().getVersion();
        boolean sameDigest = previous.getDigest().equals(version.getDigest());
        boolean proven = findLastProven(before, version::equals) != null;
        Predicate<ReplicaVersion> undone = other -> undo
                && proven
                && (sameDigest ? other.equals(previous) : other.getDigest().equals(previous.getDigest()));
        ProvenVersion lastProven = findLastProven(before, _ -> true);
        ReplicaVersion settled = RolloutRecords.getSettledVersion(before);
        ReplicaVersion earlier =
                serving.contains(settled) ? settled : lastProven != null ? lastProven.getVersion() : NO_VERSION;
        ReplicaVersion stable =
                earlier.equals(version) || (proven && (undo || serving.isEmpty())) ? NO_VERSION : earlier;
        // After a revocation of all that served, there is nothing beside which a canary stage could run.
        boolean needsCanaryStage = !stable.equals(NO_VERSION) && !serving.isEmpty() && !serving.contains(version);
        RolloutRecord.Builder next = retainProven(before, undone.negate())
                .setActive(createProgress(version, needsCanaryStage ? Stage.UNCHECKED : Stage.ROLLING))
                .setUndone(undo || (proven && stable.equals(NO_VERSION)))
                .setPreviousHalted(
                        sameDigest
                                ? before.getPreviousHalted()
                                : before.getActive().getStage() == Stage.HALTED)
                .clearOutgoing()
                .addAllOutgoing(serving.stream()
                        .filter(other -> !other.equals(version) && !other.equals(stable))
                        .toList());
        return stable.equals(NO_VERSION) ? next.clearStable() : next.setStable(stable);
    }

    /** The stable version has been revoked. */
    private static void replaceStable(RolloutRecord.Builder record) {
        ReplicaVersion version = record.getActive().getVersion();
        ProvenVersion earlier = findLastProven(record.build(), _ -> true);
        if (record.getActive().getStage() == Stage.COMPLETE) {
            record.clearStable();
        } else if (earlier == null || earlier.getVersion().equals(version)) {
            record.clearStable().setActive(createProgress(version, Stage.ROLLING));
        } else {
            record.setStable(earlier.getVersion());
            if (record.getActive().getIncompatible()) {
                // Revoking the version that serves is how an operator accepts a new signature.
                record.setActive(createProgress(version, Stage.ROLLING));
            }
        }
    }
}
