package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import com.dinvale.modelpool.api.proto.VersionProgress.Stage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Derives the {@link RolloutRecord} of a model that has none: a new one, or one of stored data without records. */
public final class InitialRecord {
    private InitialRecord() {}

    /**
     * Unless the replicas show otherwise, an active version that has a predecessor counts as unproven.
     *
     * @param readyCounts the ready replicas of each version that has a replica in any state, without a held canary's
     * @param canaryCount a version with more ready replicas than this has passed its trial
     * @param undone the last change of the active digest was an undo
     */
    public static RolloutRecord createRecord(
            ModelPolicy policy, Map<ReplicaVersion, Integer> readyCounts, int canaryCount, boolean undone) {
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
        ReplicaVersion earlier = others.isEmpty() ? previous : others.getLast();
        RolloutRecord.Builder record = RolloutRecord.newBuilder()
                .setModel(policy.getName())
                .setActive(RolloutRecords.createProgress(active, Stage.ROLLING))
                .addAllOutgoing(others)
                .setUndone(undone);
        boolean hasEarlier = !undone && !earlier.equals(RolloutRecords.NO_VERSION) && !earlier.equals(active);
        if (hasEarlier) {
            record.addProvenBuilder().setVersion(earlier).setMemoryDerived(policy.getMemoryDerived());
        }
        if (undone || (activeCount > 0 && others.isEmpty())) {
            record.addProvenBuilder().setVersion(active).setMemoryDerived(policy.getMemoryDerived());
        } else if (hasEarlier) {
            record.setFallback(earlier)
                    .getActiveBuilder()
                    .setStage(activeCount > canaryCount ? Stage.ROLLING : Stage.UNCHECKED);
        }
        return RolloutRecords.applyPolicy(record.build(), policy, false);
    }
}
