package com.dinvale.modelpool.core.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Digests;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.DigestDefinition;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the {@link DigestDefinition} of each approved digest that is not active, held or proven (journal/whole-versions.md). */
public final class DigestDefinitions {
    private DigestDefinitions() {}

    private static long computeId(String digest) {
        return ByteBuffer.wrap(Digests.createSha256().digest(digest.getBytes(UTF_8)))
                .getLong();
    }

    /** Returns the approved digests of {@code policy} that are not active, held or proven. */
    public static List<String> listIdleDigests(ModelPolicy policy) {
        if (policy.getApprovedCount() < 2) {
            return List.of();
        }
        List<String> digests = new ArrayList<>(ModelSchema.listDigests(policy));
        digests.removeAll(List.of(policy.getActiveDigest(), policy.getCanaryDigest()));
        RolloutRecords.getRecord(policy)
                .getProvenList()
                .forEach(proven -> digests.remove(proven.getVersion().getDigest()));
        return digests;
    }

    /** Returns the latest settings of {@code digest}, or null if {@code policy} has none. */
    private static @Nullable DigestDefinition findDefinition(ModelPolicy policy, String digest) {
        long digestId = computeId(digest);
        RolloutRecord record = RolloutRecords.getRecord(policy);
        VersionDefinition proven = VersionDefinitions.findLastProven(
                policy, version -> version.getVersion().getDigest().equals(digest));
        // The progress of a rollout removes versions from the record, but leaves their stored definitions.
        ReplicaVersion version = Stream.concat(
                        VersionDefinitions.listVersions(record).stream(),
                        policy.getInactiveVersionsList().stream().map(VersionDefinition::getVersion))
                .filter(candidate -> candidate.getDigest().equals(digest))
                .findFirst()
                .orElse(null);
        DigestDefinition stored = policy.getDigestDefinitionsList().stream()
                .filter(definition -> definition.getDigestId() == digestId)
                .findFirst()
                .orElse(null);
        if (version == null || stored != null) {
            return stored;
        }
        DigestDefinition.Builder definition = DigestDefinition.newBuilder()
                .setDigestId(digestId)
                .setRuntime(version.getRuntime())
                .setMaxBatchSize(
                        VersionDefinitions.getDefinition(policy, version).getMaxBatchSize());
        if (proven != null) {
            definition
                    .setMemoryBytes(
                            proven.getMemoryDerived() ? 0 : proven.getVersion().getMemoryBytes())
                    .setThreads(proven.getThreads());
        }
        return definition.build();
    }

    /**
     * Returns the entries of {@code updated}, which is {@code next} with the record that follows from replacing {@code current}.
     * A digest that the change approves gets the batching of {@code next}, unless that is from a backup.
     */
    static List<DigestDefinition> listDefinitions(
            @Nullable ModelPolicy current, ModelPolicy next, ModelPolicy updated) {
        List<String> approvedBefore = current == null ? List.of() : ModelSchema.listDigests(current);
        boolean restored =
                next.hasRollout() && (current == null || !next.getRollout().equals(current.getRollout()));
        List<DigestDefinition> definitions = new ArrayList<>();
        for (String digest : listIdleDigests(updated)) {
            boolean known = approvedBefore.contains(digest);
            DigestDefinition definition = findDefinition(known && current != null ? current : next, digest);
            if (definition != null) {
                definitions.add(definition);
            } else if (!known && !restored && next.getMaxBatchSize() > 1) {
                definitions.add(DigestDefinition.newBuilder()
                        .setDigestId(computeId(digest))
                        .setMaxBatchSize(next.getMaxBatchSize())
                        .build());
            }
        }
        return definitions;
    }

    /**
     * Returns the definition with which the idle {@code digest} starts. {@code inherited} has the settings that a new
     * digest would get. The result has the digest's own runtime, the smaller batches of the two, and the larger memory and thread count,
     * so it reverts no correction by an operator.
     */
    public static VersionDefinition resolveDefinition(ModelPolicy policy, String digest, VersionDefinition inherited) {
        DigestDefinition own = findDefinition(policy, digest);
        VersionDefinition.Builder resolved = inherited.toBuilder();
        resolved.getVersionBuilder().setDigest(digest);
        if (own == null) {
            return resolved.clearMaxBatchSize().build();
        }
        if (!own.getRuntime().isEmpty()) {
            resolved.getVersionBuilder().setRuntime(own.getRuntime());
        }
        if (own.getMemoryBytes() > inherited.getVersion().getMemoryBytes()) {
            resolved.setMemoryDerived(false).getVersionBuilder().setMemoryBytes(own.getMemoryBytes());
        }
        return resolved.setMaxBatchSize(Math.min(own.getMaxBatchSize(), inherited.getMaxBatchSize()))
                .setThreads(Math.max(own.getThreads(), inherited.getThreads()))
                .build();
    }
}
