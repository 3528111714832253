package com.dinvale.modelpool.core.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One model as an operator sees it. Rates are per second, over the last few seconds.
 *
 * @param limit what refuses most requests now: {@code quota}, {@code capacity}, {@code max_replicas}, {@code loading},
 *     {@code load_failures}, {@code no_digest} or {@code none}
 */
public record ModelView(
        String name,
        String priority,
        String limit,
        String explanation,
        Replicas replicas,
        Reserve reserve,
        Traffic traffic,
        RolloutState rollout,
        List<DigestReplicas> digests,
        @Nullable Failure lastFailure) {
    /** The last replica that failed to load, crashed or hung. */
    public record Failure(String worker, String digest, String cause, String message, long ageSeconds) {}

    /** {@code desired} counts what the reserve and the demand need; the classes count ready replicas. */
    public record Replicas(int desired, int ready, int loading, int pinned, int elastic, int standby) {}

    /** The policy's reserve, and the part of it that is on ready replicas of responsive workers. */
    public record Reserve(int replicas, int readyReplicas, double slots, double readySlots) {}

    /** {@code requiredSlots} includes headroom; {@code suppliedSlots} is what pinned and elastic replicas can get. */
    public record Traffic(
            double offeredRate,
            double quotaRate,
            double quotaRefusalRate,
            double capacityRefusalRate,
            double loadingRefusalRate,
            double fallbackRate,
            double serviceMillis,
            double requiredSlots,
            double suppliedSlots) {}

    /** {@code blocked}: no worker has room for a successor. {@code reason}: why the rollout is halted or blocked. */
    public record RolloutState(String phase, String activeDigest, boolean blocked, String reason) {}

    /** The replicas of one approved digest. */
    public record DigestReplicas(String digest, int ready, int loading) {}
}
