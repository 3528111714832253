package com.dinvale.modelpool.core.placement;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One model as an operator sees it. Rates are per second, over the last few seconds.
 *
 * @param limit what refuses most requests now: {@code quota}, {@code capacity}, {@code max_replicas}, {@code loading},
 *     {@code load_failures}, {@code no_digest} or {@code none}
 * @param peakMemoryBytes the most that a replica of the serving version has needed of its {@code memory}; 0 if unknown
 * @param serviceSamplesMs evenly spaced quantiles of the service time. Lists of models omit it and {@code serviceTime}
 */
public record ModelView(
        String name,
        String priority,
        String limit,
        String explanation,
        Replicas replicas,
        Reserve reserve,
        Traffic traffic,
        Execution execution,
        @Nullable ServiceTime serviceTime,
        long peakMemoryBytes,
        List<Double> serviceSamplesMs,
        Surge surge,
        RolloutState rollout,
        @Nullable Canary canary,
        List<DigestState> digests,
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

    /**
     * How the requests occupy slots.
     *
     * @param meanBatchSize the recent mean size of a request's batch
     * @param outdatedReplicas the ready replicas that still run with an earlier value of {@code threads}
     */
    public record Execution(int threads, int maxBatchSize, double meanBatchSize, int outdatedReplicas) {}

    /** Percentiles of the latest sampled requests. */
    public record ServiceTime(double p50Millis, double p90Millis, double p99Millis, double maxMillis) {}

    /**
     * How many of the workers that the quota and the reserve could need have the artifact on disk.
     *
     * @param remainingSeconds until the pending bytes are on disk; null until a first prefetch has shown the rate
     */
    public record Surge(
            boolean prefetch,
            int requiredCopies,
            int cachedCopies,
            long pendingBytes,
            @Nullable Long remainingSeconds) {}

    /**
     * The progress toward the active version.
     *
     * @param phase that of {@link Rollout.Phase}; or {@code unloaded} for a version that nothing has needed yet, or
     *     {@code failed} if no replica is ready and none can be loaded
     * @param blocked no worker has capacity for a successor
     * @param reason why the rollout is halted, failed or blocked, or what it waits for
     */
    public record RolloutState(String phase, String activeDigest, boolean blocked, String reason) {}

    /** A held canary; {@code phase} is {@code held} or {@code halted}. */
    public record Canary(String digest, double percent, String phase, boolean blocked, String reason) {}

    /** The replicas of one approved digest, and its requests since the last rollout or canary began on this leader. */
    public record DigestState(
            String digest,
            List<String> labels,
            int ready,
            int loading,
            long results,
            long failures,
            long invalid,
            @Nullable Double p50Millis,
            @Nullable Double p99Millis) {}
}
