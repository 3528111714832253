package com.dinvale.modelpool.core.rollout;

import static com.dinvale.modelpool.core.rollout.RolloutRecords.NO_VERSION;

import com.dinvale.modelpool.api.ExecutionShape;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link VersionDefinition} of each version of a model. The model's entry defines only the active version. Every other
 * version keeps the definition that it had when it was last active or held.
 */
public final class VersionDefinitions {
    private VersionDefinitions() {}

    /** Returns {@code version} with the settings in the entry of {@code policy}. */
    static VersionDefinition createDefinition(ModelPolicy policy, ReplicaVersion version) {
        return VersionDefinition.newBuilder()
                .setVersion(version)
                .setMemoryDerived(policy.getMemoryDerived())
                .setMaxBatchSize(policy.getMaxBatchSize())
                .setThreads(policy.getThreads())
                .build();
    }

    /** Returns the definition that the entry of {@code policy} gives its active digest. */
    public static VersionDefinition getActiveDefinition(ModelPolicy policy) {
        return createDefinition(policy, RolloutRecords.getActiveVersion(policy));
    }

    /** As {@link #findDefinition}, but a version that {@code policy} does not know has the settings of the entry. */
    public static VersionDefinition getDefinition(ModelPolicy policy, ReplicaVersion version) {
        VersionDefinition definition = findDefinition(policy, version);
        return definition != null ? definition : createDefinition(policy, version);
    }

    /** Returns null unless {@code version} is active, or has a role in the record of {@code policy}. */
    public static @Nullable VersionDefinition findDefinition(ModelPolicy policy, ReplicaVersion version) {
        if (isActive(policy, version)) {
            return createDefinition(policy, version);
        }
        for (VersionDefinition stored : policy.getInactiveVersionsList()) {
            if (stored.getVersion().equals(version)) {
                return stored;
            }
        }
        // Release 0.5.0 has stored only memory_derived, and only for proven versions.
        RolloutRecord record = RolloutRecords.getRecord(policy);
        ProvenVersion proven = RolloutRecords.findLastProven(record, version::equals);
        if (proven == null && !listVersions(record).contains(version)) {
            return null;
        }
        VersionDefinition.Builder definition = createDefinition(policy, version).toBuilder();
        if (proven != null) {
            definition.setMemoryDerived(proven.getMemoryDerived());
        }
        // The entry's batching may have arrived after this digest, whose rows may depend on each other.
        boolean declared = version.getDigest().equals(policy.getActiveDigest())
                || (proven == null && version.equals(record.getCanary().getVersion()));
        return (declared ? definition : definition.clearMaxBatchSize()).build();
    }

    /** Returns whether {@code policy}, which stores no definition, gives {@code definition} to its version anyway. */
    static boolean followsFromEntry(ModelPolicy policy, VersionDefinition definition) {
        return definition.equals(createDefinition(policy, definition.getVersion()))
                && definition.equals(findDefinition(policy, definition.getVersion()));
    }

    /** Returns whether the entry of {@code policy} defines {@code version}. */
    public static boolean isActive(ModelPolicy policy, ReplicaVersion version) {
        return version.getMemoryBytes() == policy.getMemoryBytes()
                && version.getDigest().equals(policy.getActiveDigest())
                && version.getRuntime().equals(policy.getRuntime());
    }

    /** Returns each version that {@code record} mentions once. */
    static List<ReplicaVersion> listVersions(RolloutRecord record) {
        return Stream.of(
                        Stream.of(
                                record.getActive().getVersion(),
                                record.getCanary().getVersion(),
                                record.getStable()),
                        record.getOutgoingList().stream(),
                        record.getProvenList().stream().map(ProvenVersion::getVersion),
                        record.getFailedList().stream())
                .flatMap(Function.identity())
                .filter(version -> !version.equals(NO_VERSION))
                .distinct()
                .toList();
    }

    /** Returns {@code model} with the active digest and the settings of {@code definition}. */
    public static ModelPolicy.Builder applyDefinition(ModelPolicy model, VersionDefinition definition) {
        return model.toBuilder()
                .setActiveDigest(definition.getVersion().getDigest())
                .setRuntime(definition.getVersion().getRuntime())
                .setMemoryBytes(definition.getVersion().getMemoryBytes())
                .setMemoryDerived(definition.getMemoryDerived())
                .setMaxBatchSize(definition.getMaxBatchSize())
                .setThreads(definition.getThreads());
    }

    /** Returns whether both have one digest and runtime, and a derived memory. They are then one version, whatever its size. */
    static boolean hasSameDerivation(VersionDefinition first, VersionDefinition second) {
        return first.getMemoryDerived()
                && second.getMemoryDerived()
                && first.getVersion().getDigest().equals(second.getVersion().getDigest())
                && first.getVersion().getRuntime().equals(second.getVersion().getRuntime());
    }

    /** Returns the shape of the version that holds the reserve: the stable one, unless a candidate has passed its canary stage. */
    public static ExecutionShape getServingShape(ModelPolicy policy) {
        RolloutRecord record = policy.getRollout();
        Stage stage = record.getActive().getStage();
        if (!record.hasStable() || stage == Stage.ROLLING || stage == Stage.COMPLETE) {
            return ExecutionShape.fromPolicy(policy);
        }
        VersionDefinition stable = getDefinition(policy, record.getStable());
        return new ExecutionShape(Math.max(1, stable.getMaxBatchSize()), Math.max(1, stable.getThreads()));
    }

    /** Returns the latest proven version that passes {@code filter}, or null. */
    public static @Nullable VersionDefinition findLastProven(ModelPolicy policy, Predicate<VersionDefinition> filter) {
        return listProven(policy).reversed().stream().filter(filter).findFirst().orElse(null);
    }

    /** Returns the proven versions, the latest last. */
    public static List<VersionDefinition> listProven(ModelPolicy policy) {
        return RolloutRecords.getRecord(policy).getProvenList().stream()
                .map(proven -> getDefinition(policy, proven.getVersion()))
                .toList();
    }

    /** Returns the version that takes over if the active digest is revoked, or null if none is proven. */
    public static @Nullable VersionDefinition findTakeover(ModelPolicy policy) {
        return findLastProven(policy, proven -> !proven.getVersion().getDigest().equals(policy.getActiveDigest()));
    }

    /** Returns the version that an undo activates, or null if none is proven or the last change was an undo. */
    public static @Nullable VersionDefinition findUndoTarget(ModelPolicy policy) {
        VersionDefinition active = getActiveDefinition(policy);
        return policy.getRollout().getUndone()
                ? null
                : findLastProven(policy, proven -> !proven.equals(active) && !hasSameDerivation(proven, active));
    }
}
