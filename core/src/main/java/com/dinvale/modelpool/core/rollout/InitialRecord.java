package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Derives the {@link RolloutRecord} of a model that has no current one: a new model, or one of restored or old stored data. */
public final class InitialRecord {
    private InitialRecord() {}

    /**
     * Unless the replicas show otherwise, an active version that has a predecessor counts as unproven.
     *
     * @param readyCounts the ready replicas of each version that has a replica in any state, without a held canary's
     * @param canaryCount a version with more ready replicas than this has passed its trial
     */
    public static RolloutRecord createRecord(
            ModelPolicy policy, Map<ReplicaVersion, Integer> readyCounts, int canaryCount, DigestHistory history) {
        ReplicaVersion active = RolloutRecords.createVersion(policy, policy.getActiveDigest());
        ReplicaVersion previous = policy.hasPreviousVersion()
                ? policy.getPreviousVersion()
                : RolloutRecords.createVersion(policy, policy.getPreviousDigest());
        int activeCount = readyCounts.getOrDefault(active, 0);
        List<ReplicaVersion> others = readyCounts.keySet().stream()
                .filter(version -> !version.equals(active) && readyCounts.getOrDefault(version, 0) > 0)
                .sorted(Comparator.comparing((ReplicaVersion version) -> readyCounts.getOrDefault(version, 0))
                        .thenComparing(previous::equals))
                .toList();
        List<ReplicaVersion> earlier =
                others.isEmpty() ? listEarlierVersions(policy, history) : List.of(others.getLast());
        RolloutRecord.Builder record = RolloutRecord.newBuilder()
                .setModel(policy.getName())
                .setActive(RolloutRecords.createProgress(active, Stage.ROLLING))
                .addAllOutgoing(others)
                .setUndone(history.undone());
        // Only the oldest version cannot have halted, so only a return to that one needs no trial.
        boolean returned =
                history.undone() && listEarlierVersions(policy, history).isEmpty();
        boolean sameDigest =
                earlier.size() == 1 && earlier.getFirst().getDigest().equals(active.getDigest());
        if (returned || (activeCount > 0 && others.isEmpty())) {
            if (earlier.size() == 1 && !returned) {
                addProven(record, earlier.getFirst(), policy);
            }
            addProven(record, active, policy);
        } else if (!others.isEmpty()) {
            addProven(record, earlier.getFirst(), policy);
            record.setFallback(earlier.getFirst())
                    .getActiveBuilder()
                    .setStage(activeCount > canaryCount ? Stage.ROLLING : Stage.UNCHECKED);
        } else if (sameDigest && earlier.getFirst().getRuntime().equals(active.getRuntime())) {
            // Another amount of memory changes no signature.
            addProven(record, earlier.getFirst(), policy);
            record.setFallback(earlier.getFirst()).getActiveBuilder().setTrialSkipped(true);
        } else if (!earlier.isEmpty()) {
            record.addAllUnverified(earlier)
                    .addUnverified(active)
                    .getActiveBuilder()
                    .setStage(Stage.UNCHECKED);
        }
        return RolloutRecords.applyPolicy(record.build(), policy, false);
    }

    /** Returns {@code outdated}, corrected where the replicas show later progress. The parameters are those of {@link #createRecord}. */
    public static RolloutRecord correctRecord(
            RolloutRecord outdated,
            ModelPolicy policy,
            Map<ReplicaVersion, Integer> readyCounts,
            int canaryCount,
            DigestHistory history) {
        RolloutRecord.Builder record = outdated.toBuilder().clearPossiblyOutdated();
        ReplicaVersion active = outdated.getActive().getVersion();
        List<ReplicaVersion> ready = readyCounts.keySet().stream()
                .filter(version -> readyCounts.getOrDefault(version, 0) > 0)
                .toList();
        List<ReplicaVersion> expected =
                outdated.hasFallback() ? List.of(outdated.getFallback()) : RolloutRecords.listServing(outdated);
        boolean replaced = ready.equals(List.of(active));
        if (!ready.isEmpty() && !replaced && Collections.disjoint(ready, expected)) {
            record = createRecord(policy, readyCounts, canaryCount, history).toBuilder();
            record.getActiveBuilder().setResultRequired(outdated.getActive().getResultRequired());
        } else if (RolloutRecords.isOnTrial(outdated)
                && (replaced || readyCounts.getOrDefault(active, 0) > canaryCount)) {
            // It keeps its fallback, and so can still halt.
            record.getActiveBuilder()
                    .setStage(Stage.ROLLING)
                    .setTrialSkipped(true)
                    .setResultRequired(outdated.getActive().getResultRequired() && !replaced);
        }
        return record.build();
    }

    /** Returns the approved versions that were active before the active one, the oldest first. */
    private static List<ReplicaVersion> listEarlierVersions(ModelPolicy policy, DigestHistory history) {
        ReplicaVersion previous = policy.getPreviousVersion();
        List<String> approved = ModelSchema.listDigests(policy);
        return Stream.concat(
                        history.earlierDigests().stream(),
                        Stream.of(previous.getDigest()).filter(policy.getActiveDigest()::equals))
                .filter(approved::contains)
                .map(digest ->
                        digest.equals(previous.getDigest()) ? previous : RolloutRecords.createVersion(policy, digest))
                .toList();
    }

    private static void addProven(RolloutRecord.Builder record, ReplicaVersion version, ModelPolicy policy) {
        record.addProvenBuilder()
                .setVersion(version)
                .setMemoryDerived(policy.getMemoryDerived())
                .setUnconfirmed(true);
    }
}
