package com.dinvale.modelpool.core.rollout;

import static com.dinvale.modelpool.core.rollout.VersionDefinitions.applyDefinition;
import static com.dinvale.modelpool.core.rollout.VersionDefinitions.getActiveDefinition;
import static com.dinvale.modelpool.core.rollout.VersionDefinitions.getDefinition;

import com.dinvale.modelpool.api.ProcessSharing;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ProvenVersion;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionDefinition;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** What an operator's change from {@code current} to {@code next} does to the definitions of the model's versions. */
record DefinitionChanges(ModelPolicy current, ModelPolicy next) {
    /** Only a model from a backup mentions a version that {@code current} does not know. */
    private VersionDefinition getPreviousDefinition(ReplicaVersion version) {
        VersionDefinition known = VersionDefinitions.findDefinition(current, version);
        return known != null ? known : getDefinition(next, version);
    }

    private ReplicaVersion getSettledVersion() {
        return RolloutRecords.getSettledVersion(RolloutRecords.getRecord(current));
    }

    /**
     * A canary that is held already, or has been proven, keeps its definition. It follows an edit of the entry only if that is no
     * attempt to roll out another digest. So does one that was approved before, with its {@link DigestDefinitions definition}.
     */
    VersionDefinition resolveCanary() {
        String digest = next.getCanaryDigest();
        ReplicaVersion held = RolloutRecords.getRecord(current).getCanary().getVersion();
        VersionDefinition known = !digest.isEmpty() && digest.equals(held.getDigest())
                ? getDefinition(current, held)
                : VersionDefinitions.findLastProven(
                        current, proven -> proven.getVersion().getDigest().equals(digest));
        if (known == null) {
            VersionDefinition inherited =
                    VersionDefinitions.createDefinition(next, RolloutRecords.createVersion(next, digest));
            if (!ModelSchema.listDigests(current).contains(digest)) {
                return inherited;
            }
            known = DigestDefinitions.resolveDefinition(current, digest, inherited);
        }
        boolean sameDigest = next.getActiveDigest().equals(current.getActiveDigest())
                && next.getActiveDigest().equals(getSettledVersion().getDigest());
        VersionDefinition edited = sameDigest ? applyEdits(known) : known;
        // The replicas of the settled version can answer for the canary, whatever their size.
        return edited.getMemoryDerived() && !edited.getVersion().equals(getSettledVersion())
                ? deriveMemory(edited)
                : edited;
    }

    /** Returns {@code definition} with the settings in which the two entries differ. */
    private VersionDefinition applyEdits(VersionDefinition definition) {
        VersionDefinition.Builder edited = definition.toBuilder();
        if (!next.getRuntime().equals(current.getRuntime())) {
            edited.getVersionBuilder().setRuntime(next.getRuntime());
        }
        if (next.getMemoryDerived() != current.getMemoryDerived()
                || (!next.getMemoryDerived() && next.getMemoryBytes() != current.getMemoryBytes())) {
            edited.setMemoryDerived(next.getMemoryDerived()).getVersionBuilder().setMemoryBytes(next.getMemoryBytes());
        }
        if (next.getMaxBatchSize() != current.getMaxBatchSize()) {
            edited.setMaxBatchSize(next.getMaxBatchSize());
        }
        if (next.getThreads() != current.getThreads()) {
            edited.setThreads(next.getThreads());
        }
        return edited.build();
    }

    private VersionDefinition deriveMemory(VersionDefinition definition) {
        VersionDefinition.Builder derived = definition.toBuilder();
        next.getApprovedList().stream()
                .filter(artifact ->
                        artifact.getDigest().equals(definition.getVersion().getDigest()))
                .forEach(artifact -> derived.getVersionBuilder()
                        .setMemoryBytes(ProcessSharing.deriveMemoryBytes(
                                applyDefinition(next, definition), Math.max(1, artifact.getSizeBytes()))));
        return derived.build();
    }

    /** Returns the function that gives each version the derived memory that it has as {@code target}. */
    private UnaryOperator<ReplicaVersion> createResizer(VersionDefinition target) {
        return version -> VersionDefinitions.hasSameDerivation(getPreviousDefinition(version), target)
                ? target.getVersion()
                : version;
    }

    /**
     * Returns {@code record} with the derived memory of the next active version wherever it mentions that version. No role or
     * verdict changes. Replicas of the former size become outgoing, so they serve until they are replaced.
     */
    RolloutRecord resizeActiveVersion(RolloutRecord record) {
        VersionDefinition target = getActiveDefinition(next);
        UnaryOperator<ReplicaVersion> resizer = createResizer(target);
        if (RolloutRecords.matchesPolicy(record, next)) {
            return record;
        }
        RolloutRecord.Builder resized = resizeCanary(record, target).toBuilder();
        resized.getActiveBuilder().setVersion(resizer.apply(record.getActive().getVersion()));
        if (record.hasStable()) {
            resized.setStable(resizer.apply(record.getStable()));
        }
        Map<ReplicaVersion, ProvenVersion> provenByVersion = new LinkedHashMap<>();
        for (ProvenVersion proven : record.getProvenList()) {
            ReplicaVersion version = resizer.apply(proven.getVersion());
            ProvenVersion earlier = provenByVersion.remove(version);
            provenByVersion.put(
                    version,
                    proven.toBuilder()
                            .setVersion(version)
                            .setUnconfirmed(proven.getUnconfirmed() && (earlier == null || earlier.getUnconfirmed()))
                            .build());
        }
        resized.clearProven().addAllProven(provenByVersion.values());
        boolean active = resized.getActive().getVersion().equals(target.getVersion());
        if (active
                && (record.getActive().getStage() == Stage.COMPLETE
                        || resized.getStable().equals(target.getVersion()))) {
            resized.clearStable().setActive(RolloutRecords.createProgress(target.getVersion(), Stage.ROLLING));
        }
        Stream<ReplicaVersion> replaced = RolloutRecords.listServing(record).stream()
                .filter(version -> !resizer.apply(version).equals(version));
        return resized.clearOutgoing()
                .addAllOutgoing(Stream.concat(record.getOutgoingList().stream(), replaced)
                        .filter(version -> !active || !version.equals(target.getVersion()))
                        .distinct()
                        .toList())
                .build();
    }

    /** Returns {@code record} with the derived memory of {@code target} in its held canary and its failed versions. */
    RolloutRecord resizeCanary(RolloutRecord record, VersionDefinition target) {
        UnaryOperator<ReplicaVersion> resizer = createResizer(target);
        RolloutRecord.Builder resized = record.toBuilder()
                .clearFailed()
                .addAllFailed(
                        record.getFailedList().stream().map(resizer).distinct().toList());
        if (record.hasCanary()) {
            resized.getCanaryBuilder()
                    .setVersion(resizer.apply(record.getCanary().getVersion()));
        }
        return resized.build();
    }

    /** Returns the definitions of the versions other than the active one that {@code record}, the next record, mentions. */
    List<VersionDefinition> listInactive(RolloutRecord record, VersionDefinition canary) {
        List<ReplicaVersion> serving = RolloutRecords.listServing(record);
        // Joining fewer requests is right for every version, so that edit also reaches those that serve during a halt.
        boolean batchingLowered = next.getActiveDigest().equals(current.getActiveDigest())
                && next.getMaxBatchSize() < current.getMaxBatchSize();
        return VersionDefinitions.listVersions(record).stream()
                .filter(version -> !version.equals(record.getActive().getVersion()))
                .map(version -> version.equals(canary.getVersion()) ? canary : getPreviousDefinition(version))
                .map(definition ->
                        batchingLowered && (serving.contains(definition.getVersion()) || definition.equals(canary))
                                ? definition.toBuilder()
                                        .setMaxBatchSize(Math.min(definition.getMaxBatchSize(), next.getMaxBatchSize()))
                                        .build()
                                : definition)
                .toList();
    }
}
