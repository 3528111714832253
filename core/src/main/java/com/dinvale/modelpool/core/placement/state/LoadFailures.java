package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.COSTS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LOADS;

import com.dinvale.modelpool.api.proto.ReplicaVersion;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts each worker's failed loads of a version, so that the next load goes to the worker with the fewest. The counts of a
 * version expire together, because any number of faulty workers could otherwise take turns.
 */
public final class LoadFailures {
    private record Key(String modelName, ReplicaVersion version) {}

    private record Failures(Map<String, Integer> countsByWorker, long lastFailureNanos) {
        boolean isExpired(long nowNanos) {
            return nowNanos - lastFailureNanos > LOADS.failureExpiryNanos();
        }
    }

    /** In the order of the last failures. */
    private final SequencedMap<Key, Failures> failuresByKey = new LinkedHashMap<>();

    /** Returns the worker's number of recent failures, this one included. */
    int recordFailure(Replica replica, long nowNanos) {
        while (!failuresByKey.isEmpty() && failuresByKey.firstEntry().getValue().isExpired(nowNanos)) {
            failuresByKey.pollFirstEntry();
        }
        Failures last = findFailures(replica.getModel(), replica.getVersion());
        Map<String, Integer> counts = last == null ? new HashMap<>() : last.countsByWorker();
        failuresByKey.putLast(
                new Key(replica.getModel().getName(), replica.getVersion()), new Failures(counts, nowNanos));
        return counts.merge(replica.getWorker().getId(), 1, Integer::sum);
    }

    void recordSuccess(Replica replica) {
        Failures failures = findFailures(replica.getModel(), replica.getVersion());
        if (failures != null) {
            failures.countsByWorker().remove(replica.getWorker().getId());
        }
    }

    /** Returns what the earlier failures of {@code worker} add to the cost of a load. Missing links to it count as one. */
    public double computeCost(ModelState model, ReplicaVersion version, WorkerState worker, long nowNanos) {
        Failures failures = findFailures(model, version);
        int failureCount = failures == null || failures.isExpired(nowNanos)
                ? 0
                : failures.countsByWorker().getOrDefault(worker.getId(), 0);
        return COSTS.failedLoad() * (failureCount + (worker.isLinkMissing() ? 1 : 0));
    }

    private @Nullable Failures findFailures(ModelState model, ReplicaVersion version) {
        return failuresByKey.isEmpty() ? null : failuresByKey.get(new Key(model.getName(), version));
    }
}
