package com.dinvale.modelpool.controller.admin;

import static com.dinvale.modelpool.controller.thresholds.ControllerThresholds.ADMIN;

import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.core.policy.ChangeScope;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps a slow request from reverting a later one for the same models, which its caller may have sent after giving up.
 * Lives for one term, and is confined to the event loop.
 */
final class ArrivalOrder {
    private final long originNanos;

    /** The latest arrival of an accepted request, after {@link #originNanos}, by model; least recently accepted first. */
    private final SequencedMap<String, Long> offsetsByModel = new LinkedHashMap<>();

    /** Holds for every model: that of a whole pool, or of a model that no longer fits {@link #offsetsByModel}. */
    private long poolOffsetNanos;

    private long latestOffsetNanos;

    ArrivalOrder(long originNanos) {
        this.originNanos = originNanos;
    }

    void checkNotOvertaken(ChangeScope scope, long arrivalNanos) {
        long acceptedOffsetNanos = scope instanceof ChangeScope.WholePool
                ? latestOffsetNanos
                : scope.listNames().stream()
                        .mapToLong(name -> offsetsByModel.getOrDefault(name, 0L))
                        .reduce(poolOffsetNanos, Math::max);
        if (acceptedOffsetNanos - (arrivalNanos - originNanos)
                > ADMIN.maxReordering().toNanos()) {
            throw new AdminException(
                    503,
                    "nothing has changed, because a later request has set the same models while this one was waiting;"
                            + " repeat it only to replace that request's result");
        }
    }

    void recordAcceptance(ChangeScope scope, long arrivalNanos) {
        long offsetNanos = arrivalNanos - originNanos;
        latestOffsetNanos = Math.max(latestOffsetNanos, offsetNanos);
        if (scope instanceof ChangeScope.WholePool) {
            poolOffsetNanos = Math.max(poolOffsetNanos, offsetNanos);
        }
        for (String name : scope.listNames()) {
            offsetsByModel.putLast(name, Math.max(offsetNanos, offsetsByModel.getOrDefault(name, 0L)));
            if (offsetsByModel.size() > PoolFile.MAX_MODELS) {
                poolOffsetNanos = Math.max(
                        poolOffsetNanos, offsetsByModel.pollFirstEntry().getValue());
            }
        }
    }
}
