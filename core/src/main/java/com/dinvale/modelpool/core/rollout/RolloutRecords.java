package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ModelRouting;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaStatus;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.VersionProgress;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a model's {@link RolloutRecord}. The leader and the gateways take the versions that serve from nowhere else. */
public final class RolloutRecords {
    /** The version of a model that has nothing to load. */
    public static final ReplicaVersion NO_VERSION = ReplicaVersion.getDefaultInstance();

    /** Of two routings of a model, the greater one applies. */
    public static final Comparator<ModelRouting> ROUTING_ORDER = Comparator.comparingLong(
                    ModelRouting::getPolicyRevision)
            .thenComparingLong(ModelRouting::getTerm)
            .thenComparingLong(ModelRouting::getSequence);

    private RolloutRecords() {}

    /** Returns the summary that marks a change of the pool as the undo of the model's rollout. */
    public static String formatUndoSummary(String modelName) {
        return "rollout undo " + modelName;
    }

    /** Returns the record of {@code policy}. Without a stored one, the active version is stable and no other serves. */
    public static RolloutRecord getRecord(ModelPolicy policy) {
        return policy.hasRollout() ? policy.getRollout() : createFirstRecord(policy, Stage.ROLLING);
    }

    /**
     * Returns {@code policy} with {@code record}. The record of a first version is not stored, so that a model's first
     * load needs no revision, and a model without a rollout no bytes.
     */
    public static ModelPolicy replaceRecord(ModelPolicy policy, RolloutRecord record) {
        boolean first = record.equals(createFirstRecord(policy, Stage.ROLLING))
                || record.equals(createFirstRecord(policy, Stage.COMPLETE));
        return (first ? policy.toBuilder().clearRollout() : policy.toBuilder().setRollout(record)).build();
    }

    private static RolloutRecord createFirstRecord(ModelPolicy policy, Stage stage) {
        ReplicaVersion active = getActiveVersion(policy);
        RolloutRecord.Builder record = RolloutRecord.newBuilder().setActive(createProgress(active, stage));
        if (!active.equals(NO_VERSION)) {
            record.addProvenBuilder().setVersion(active).setMemoryDerived(policy.getMemoryDerived());
        }
        if (!policy.getCanaryDigest().isEmpty()) {
            record.setCanary(createProgress(createVersion(policy, policy.getCanaryDigest()), Stage.UNCHECKED));
        }
        return record.build();
    }

    public static VersionProgress createProgress(ReplicaVersion version, Stage stage) {
        return VersionProgress.newBuilder().setVersion(version).setStage(stage).build();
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

    public static ReplicaVersion getActiveVersion(ModelPolicy policy) {
        return createVersion(policy, policy.getActiveDigest());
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

    /** Returns whether {@code record} is about the active version of {@code policy}. */
    public static boolean matchesPolicy(RolloutRecord record, ModelPolicy policy) {
        return record.getActive().getVersion().equals(getActiveVersion(policy));
    }

    /** Returns whether a worker may have a replica of any version but the active one. */
    public static boolean hasVersionChoice(ModelPolicy policy) {
        return policy.getApprovedCount() > 1 || policy.hasPreviousVersion() || policy.hasRollout();
    }

    /** Returns whether the active version has yet to pass its canary stage beside the stable one. */
    public static boolean isInCanaryStage(RolloutRecord record) {
        Stage stage = record.getActive().getStage();
        return stage == Stage.UNCHECKED || stage == Stage.CANARY;
    }

    /** Returns whether the stable version of a halted rollout is being compared with the proven version before it. */
    public static boolean hasReference(RolloutRecord record) {
        return record.hasReference()
                && record.getActive().getStage() == Stage.HALTED
                && record.getReference().equals(findRollback(record, record.getStable()));
    }

    /** Returns the versions that may answer any request and count toward the reserve, the stable one first. */
    public static List<ReplicaVersion> listServing(RolloutRecord record) {
        ReplicaVersion rolling = record.getActive().getStage() == Stage.ROLLING
                ? record.getActive().getVersion()
                : NO_VERSION;
        return Stream.concat(Stream.of(getSettledVersion(record), rolling), record.getOutgoingList().stream())
                .filter(version -> !version.equals(NO_VERSION))
                .distinct()
                .toList();
    }

    /** Returns the version that serves if the rollout goes no further, or {@link #NO_VERSION} if every version is revoked. */
    public static ReplicaVersion getSettledVersion(RolloutRecord record) {
        return record.hasStable() && record.getActive().getStage() != Stage.COMPLETE
                ? record.getStable()
                : record.getActive().getVersion();
    }

    /** Returns the routing that follows from the record of {@code policy}, without its position in the order. */
    public static ModelRouting.Builder createRouting(ModelPolicy policy) {
        RolloutRecord record = getRecord(policy);
        ReplicaVersion active = record.getActive().getVersion();
        Stage stage = record.getActive().getStage();
        ModelRouting.Builder routing =
                ModelRouting.newBuilder().setModel(policy.getName()).addAllServing(listServing(record));
        if (record.hasStable()
                && (stage == Stage.CANARY || routing.getServingList().contains(active))) {
            routing.setCandidate(active);
        }
        if (hasReference(record)) {
            routing.setCandidate(record.getReference());
        }
        if (record.getCanary().getStage() == Stage.CANARY) {
            routing.setCanary(record.getCanary().getVersion());
        }
        return stage == Stage.HALTED ? routing.setStoppedDigest(active.getDigest()) : routing;
    }

    public static @Nullable ProvenVersion findLastProven(RolloutRecord record, Predicate<ReplicaVersion> filter) {
        return record.getProvenList().reversed().stream()
                .filter(proven -> filter.test(proven.getVersion()))
                .findFirst()
                .orElse(null);
    }

    /** Returns the proven version before {@code version} if that has yet to give a result, and otherwise null. */
    public static @Nullable ReplicaVersion findRollback(RolloutRecord record, ReplicaVersion version) {
        ReplicaVersion earlier = null;
        for (ProvenVersion proven : record.getProvenList()) {
            if (proven.getVersion().equals(version)) {
                return proven.getUnconfirmed() ? earlier : null;
            }
            earlier = proven.getVersion().equals(record.getActive().getVersion()) ? earlier : proven.getVersion();
        }
        return null;
    }

    /** Returns the digest that is active after an undo; empty if there is none to return to. */
    public static String getUndoDigest(ModelPolicy policy) {
        RolloutRecord record = getRecord(policy);
        VersionDefinition target = VersionDefinitions.findUndoTarget(policy);
        if (target != null) {
            return target.getVersion().getDigest();
        }
        // A previous digest that is not known to have served gets a canary stage, like any new one.
        return record.getUndone()
                ? policy.getActiveDigest()
                : record.getPreviousHalted() ? "" : policy.getPreviousDigest();
    }
}
