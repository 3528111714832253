package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.core.placement.state.ModelState;
import java.util.Map;

/**
 * How far the disks are from their goal.
 *
 * @param pendingCopies the copies that are being fetched, or that wait for an idle worker
 * @param parallelism the prefetches that are running
 */
public record PrefetchPlan(
        Map<ModelState, Readiness> readinessByModel, int pendingCopies, long pendingBytes, int parallelism) {
    public static final PrefetchPlan EMPTY = new PrefetchPlan(Map.of(), 0, 0, 0);

    /** Returns this plan with a further copy of {@code sizeBytes}, unless that is 0. */
    public PrefetchPlan addPendingCopy(long sizeBytes) {
        return sizeBytes == 0
                ? this
                : new PrefetchPlan(readinessByModel, pendingCopies + 1, pendingBytes + sizeBytes, parallelism);
    }

    /**
     * How ready one model is for a surge and for the loss of part of its reserve.
     *
     * @param requiredCopies the workers that it could need
     * @param cachedCopies those of them that have its artifact on disk
     * @param pendingBytes what remains to be fetched for it
     * @param queuedBytes the same, with the bytes of every model ahead of it; 0 if it waits for none of its own
     */
    public record Readiness(int requiredCopies, int cachedCopies, long pendingBytes, long queuedBytes) {
        public static final Readiness NONE = new Readiness(0, 0, 0, 0);
    }
}
