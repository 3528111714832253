package com.dinvale.modelpool.core.usage;

import com.dinvale.modelpool.api.proto.UsageCheckpoint;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The order of checkpoints, and the rule by which a new leader selects the one that it continues. */
public final class UsageCheckpoints {
    private UsageCheckpoints() {}

    /** Returns whether a controller that has {@code stored} must replace it with {@code next}. */
    public static boolean supersedes(UsageCheckpoint next, UsageCheckpoint stored) {
        if (!next.getClusterId().equals(stored.getClusterId())) {
            return !next.getClusterId().isEmpty();
        }
        if ((next.getTerm() == 0 || stored.getTerm() == 0) && next.getRequestCount() != stored.getRequestCount()) {
            return next.getRequestCount() > stored.getRequestCount();
        }
        return next.getTerm() != stored.getTerm()
                ? next.getTerm() > stored.getTerm()
                : next.getReportCount() > stored.getReportCount();
    }

    public static boolean includesMajority(Collection<String> ids, List<String> memberIds) {
        return 2 * memberIds.stream().filter(ids::contains).count() > memberIds.size();
    }

    /**
     * Returns the newest of {@code checkpointsById}, or nothing while an absent member may hold a newer durable one. A member
     * without a checkpoint of {@code clusterId} may have lost its disk, so it does not count towards the majority.
     */
    public static Optional<UsageCheckpoint> selectNewest(
            String clusterId, List<String> memberIds, Map<String, UsageCheckpoint> checkpointsById) {
        List<String> holderIds = checkpointsById.entrySet().stream()
                .filter(entry -> entry.getValue().getClusterId().equals(clusterId))
                .map(Map.Entry::getKey)
                .toList();
        if (!includesMajority(holderIds, memberIds) && !checkpointsById.keySet().containsAll(memberIds)) {
            return Optional.empty();
        }
        return Optional.of(checkpointsById.values().stream()
                .filter(checkpoint -> checkpoint.getClusterId().equals(clusterId))
                .reduce(
                        UsageCheckpoint.getDefaultInstance(),
                        (newest, other) -> supersedes(other, newest) ? other : newest));
    }
}
