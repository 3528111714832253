package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link RolloutRecord} that follow from the policy alone. Every controller applies them with the change of
 * the policy, so no change of leader can separate the two.
 */
public final class RolloutRecords {
    /** The version of a model that has nothing to load. */
    public static final ReplicaVersion NO_VERSION = ReplicaVersion.getDefaultInstance();

    /** Of two routings of a model, the greater one applies. */
    public static final Comparator<ModelRouting> ROUTING_ORDER = Comparator.comparingLong(
                    ModelRouting::getPolicyRevision)
            .thenComparingLong(ModelRouting::getTerm)
            .thenComparingLong(ModelRouting::getSequence);

    private static final int MAX_FAILED_VERSIONS = 8;

    private RolloutRecords() {}

    /** Returns the summary that marks a change of the pool as the undo of the model's rollout. */
    public static String formatUndoSummary(String modelName) {
        return "rollout undo " + modelName;
    }

    /** Returns {@code digest} with the runtime and memory of {@code policy}. */
    public static ReplicaVersion createVersion(ModelPolicy policy, String digest) {
        boolean canary = digest.equals(policy.getCanaryDigest()) && policy.getCanaryMemoryBytes() > 0;
        return digest.isEmpty()
                ? NO_VERSION
                : ReplicaVersion.newBuilder()
                        .setDigest(digest)
                        .setRuntime(policy.getRuntime())
                        .setMemoryBytes(canary ? policy.getCanaryMemoryBytes() : policy.getMemoryBytes())
                        .build();
    }

    public static ReplicaVersion getVersion(ReplicaStatus status) {
        return ReplicaVersion.newBuilder()
                .setDigest(status.getDigest())
                .setRuntime(status.getRuntime())
                .setMemoryBytes(status.getMemoryBytes())
                .build();
    }

    /** Returns whether {@code reported}, whose runtime may be empty and whose memory may be 0, can be {@code version}. */
    public static boolean matchesVersion(ReplicaVersion reported, ReplicaVersion version) {
        return matchesVersion(reported.getDigest(), reported.getRuntime(), reported.getMemoryBytes(), version);
    }

    public static boolean matchesVersion(String digest, String runtime, long memoryBytes, ReplicaVersion version) {
        return digest.equals(version.getDigest())
                && (runtime.isEmpty() || runtime.equals(version.getRuntime()))
                && (memoryBytes == 0 || memoryBytes == version.getMemoryBytes());
    }

    /** Returns whether any version but the active one may be in service. */
    public static boolean hasVersionChoice(ModelPolicy policy) {
        return policy.getApprovedCount() > 1 || policy.hasPreviousVersion();
    }

    /** Returns whether the active version has yet to pass its trial beside the fallback. */
    public static boolean isOnTrial(RolloutRecord record) {
        Stage stage = record.getActive().getStage();
        return stage == Stage.UNCHECKED || stage == Stage.TRIAL;
    }

    /** Returns the versions that may answer any request and count toward the reserve, the proven one first. */
    public static List<ReplicaVersion> listServing(RolloutRecord record) {
        boolean serves = !isOnTrial(record) && record.getActive().getStage() != Stage.HALTED;
        return Stream.concat(
                        Stream.of(
                                record.getFallback(),
                                serves ? record.getActive().getVersion() : NO_VERSION),
                        record.getOutgoingList().stream())
                .filter(version -> !version.equals(NO_VERSION))
                .distinct()
                .toList();
    }

    /** Returns the version that serves whatever becomes of a rollout, or {@link #NO_VERSION}. */
    public static ReplicaVersion getSettledVersion(RolloutRecord record) {
        return record.getActive().getStage() == Stage.COMPLETE
                ? record.getActive().getVersion()
                : record.getFallback();
    }

    public static @Nullable ProvenVersion findLastProven(RolloutRecord record, Predicate<ReplicaVersion> filter) {
        return record.getProvenList().reversed().stream()
                .filter(proven -> filter.test(proven.getVersion()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the version that takes over if the active digest is revoked, or null if none is proven. */
    public static @Nullable ProvenVersion findTakeover(RolloutRecord record) {
        String digest = record.getActive().getVersion().getDigest();
        return record.getUnverifiedCount() > 0
                ? null
                : findLastProven(record, version -> !version.getDigest().equals(digest));
    }

    /** Returns the version that an undo activates, or null if none is proven or the last change was an undo. */
    public static @Nullable ProvenVersion findUndoTarget(RolloutRecord record) {
        if (record.getUndone() || record.getUnverifiedCount() > 0) {
            return null;
        }
        return findLastProven(
                record, version -> !version.equals(record.getActive().getVersion()));
    }

    /** Returns the digest that is active after an undo; empty if there is none to return to. */
    public static String getUndoDigest(RolloutRecord record, ModelPolicy policy) {
        ProvenVersion target = findUndoTarget(record);
        if (target != null) {
            return target.getVersion().getDigest();
        }
        // A previous digest that nothing ever loaded gets a trial, like any new one.
        return record.getUndone()
                ? policy.getActiveDigest()
                : record.getPreviousHalted() ? "" : policy.getPreviousDigest();
    }

    /** Returns whether {@code record} is about the active version of {@code policy}. */
    public static boolean matchesPolicy(RolloutRecord record, ModelPolicy policy) {
        return record.getActive().getVersion().equals(createVersion(policy, policy.getActiveDigest()));
    }

    /** Returns {@code before} after a change to {@code policy}. {@code undo} says that the operator called it one. */
    public static RolloutRecord applyPolicy(RolloutRecord before, ModelPolicy policy, boolean undo) {
        List<String> digests = ModelSchema.listDigests(policy);
        Predicate<ReplicaVersion> approved = version -> digests.contains(version.getDigest());
        RolloutRecord.Builder next = retainProven(before, approved)
                .clearOutgoing()
                .addAllOutgoing(
                        before.getOutgoingList().stream().filter(approved).toList());
        if (before.getUnverifiedCount() > 0) {
            applyToVerification(next, createVersion(policy, policy.getActiveDigest()), approved, undo);
        } else if (!matchesPolicy(before, policy)) {
            next = startRollout(
                    next.build(),
                    createVersion(policy, policy.getActiveDigest()),
                    listServing(before).stream().filter(approved).toList(),
                    undo);
        } else if (before.hasFallback() && !approved.test(before.getFallback())) {
            replaceFallback(next);
        }
        ReplicaVersion canary = createVersion(policy, policy.getCanaryDigest());
        if (canary.equals(NO_VERSION)) {
            next.clearCanary();
        } else if (!canary.equals(before.getCanary().getVersion())) {
            next.setCanary(createProgress(canary, Stage.UNCHECKED));
        }
        return retainFailures(before, next, approved).build();
    }

    /** A version that has failed must not pass its next rollout for lack of requests. */
    private static RolloutRecord.Builder retainFailures(
            RolloutRecord before, RolloutRecord.Builder next, Predicate<ReplicaVersion> approved) {
        Set<ReplicaVersion> failed = new LinkedHashSet<>(before.getFailedList());
        Stream.of(before.getActive(), before.getCanary())
                .filter(VersionProgress::getResultRequired)
                .forEach(progress -> failed.add(progress.getVersion()));
        if (failed.remove(next.getActive().getVersion()) && next.hasFallback()) {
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

    /** An active version that is superseded during the verification is verified too, unless it is undone. */
    private static void applyToVerification(
            RolloutRecord.Builder record, ReplicaVersion active, Predicate<ReplicaVersion> approved, boolean undo) {
        List<ReplicaVersion> unverified = new ArrayList<>(record.getUnverifiedList());
        if (!active.equals(record.getActive().getVersion())) {
            if (undo) {
                unverified.removeLast();
            }
            record.setActive(createProgress(active, Stage.UNCHECKED)).setUndone(undo);
        }
        Stream<ReplicaVersion> earlier = unverified.stream().takeWhile(version -> !version.equals(active));
        setUnverified(
                record,
                Stream.concat(earlier, Stream.of(active)).filter(approved).toList());
    }

    /** Makes the first of {@code unverified} load next. Without one, the rollout begins beside the last proven version. */
    public static RolloutRecord.Builder setUnverified(RolloutRecord.Builder record, List<ReplicaVersion> unverified) {
        record.clearUnverified().addAllUnverified(unverified);
        if (unverified.isEmpty()) {
            replaceFallback(record);
        } else {
            record.setFallback(unverified.getFirst());
        }
        return record;
    }

    static VersionProgress createProgress(ReplicaVersion version, Stage stage) {
        return VersionProgress.newBuilder().setVersion(version).setStage(stage).build();
    }

    /** Returns {@code record} with only the proven versions that pass {@code filter}. */
    public static RolloutRecord.Builder retainProven(RolloutRecord record, Predicate<ReplicaVersion> filter) {
        return record.toBuilder()
                .clearProven()
                .addAllProven(record.getProvenList().stream()
                        .filter(proven -> filter.test(proven.getVersion()))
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
        // A version that has only failed still stays in service, because the inputs may be at fault.
        ReplicaVersion settled = getSettledVersion(before);
        ReplicaVersion earlier =
                serving.contains(settled) ? settled : lastProven != null ? lastProven.getVersion() : NO_VERSION;
        ReplicaVersion fallback =
                earlier.equals(version) || (proven && (undo || serving.isEmpty())) ? NO_VERSION : earlier;
        // After a revocation of all that served, there is nothing beside which a trial could run.
        boolean trial = !fallback.equals(NO_VERSION) && !serving.isEmpty() && !serving.contains(version);
        RolloutRecord.Builder next = retainProven(before, undone.negate())
                .setActive(createProgress(version, trial ? Stage.UNCHECKED : Stage.ROLLING))
                .setUndone(undo || (proven && fallback.equals(NO_VERSION)))
                .setPreviousHalted(
                        sameDigest
                                ? before.getPreviousHalted()
                                : before.getActive().getStage() == Stage.HALTED)
                .clearOutgoing()
                .addAllOutgoing(serving.stream()
                        .filter(other -> !other.equals(version) && !other.equals(fallback))
                        .toList());
        if (!fallback.equals(NO_VERSION)) {
            return next.setFallback(fallback);
        }
        // A version that returns for good is the fallback of the next rollout, also if that starts before it has
        // loaded.
        return retainProven(next.clearFallback().build(), other -> !other.equals(version))
                .addAllProven(retainProven(before, version::equals).getProvenList());
    }

    private static void replaceFallback(RolloutRecord.Builder record) {
        ReplicaVersion version = record.getActive().getVersion();
        ProvenVersion fallback = findLastProven(record.build(), _ -> true);
        if (fallback == null || fallback.getVersion().equals(version)) {
            record.clearFallback().setActive(createProgress(version, Stage.ROLLING));
        } else {
            record.setFallback(fallback.getVersion());
            if (record.getActive().getIncompatible()) {
                // Revoking the version that serves is how an operator accepts a new signature.
                record.setActive(createProgress(version, Stage.ROLLING));
            }
        }
    }
}
