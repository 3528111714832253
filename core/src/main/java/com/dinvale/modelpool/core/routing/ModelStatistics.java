package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.List;

/** One model's counters at one gateway: totals for metrics, and the current interval's for the demand report. */
public final class ModelStatistics {
    private static final long[] BUCKET_MILLIS = {5, 10, 25, 35, 50, 75, 100, 180, 250, 500, 1000, 2500, 5000, 10_000};

    /** Upper bounds of the latency buckets; one more bucket holds the rest. */
    public static final List<Double> LATENCY_BUCKET_SECONDS = java.util.Arrays.stream(BUCKET_MILLIS)
            .mapToObj(millis -> millis / 1000.0)
            .toList();

    /** What can happen to an attempt, besides its reply. */
    public enum AttemptEvent {
        SENT,
        /** The worker did not execute it. */
        REFUSED,
        /** It repeats an attempt that failed. */
        RETRIED,
        /** It repeats an attempt that is overdue. */
        HEDGED,
        /** It was not sent, because the retry budget was spent. */
        BUDGET_EXHAUSTED
    }

    private final long[] failureCounts = new long[Reason.values().length];
    private final long[] attemptCounts = new long[AttemptEvent.values().length];
    private final long[] latencyCounts = new long[BUCKET_MILLIS.length + 1];
    private long latencySumNanos;
    private long ejectionCount;
    private long offeredCount;
    private ModelDemand.Builder demand = ModelDemand.newBuilder();

    ModelStatistics() {}

    public long getOfferedCount() {
        return offeredCount;
    }

    @SuppressWarnings("EnumOrdinal")
    public long getFailureCount(Reason reason) {
        return failureCounts[reason.ordinal()];
    }

    @SuppressWarnings("EnumOrdinal")
    public long getAttemptCount(AttemptEvent event) {
        return attemptCounts[event.ordinal()];
    }

    /** Returns the number of results in each latency bucket, not cumulative. */
    public long[] copyLatencyCounts() {
        return latencyCounts.clone();
    }

    public long getLatencySumNanos() {
        return latencySumNanos;
    }

    public long getEjectionCount() {
        return ejectionCount;
    }

    void recordOffer() {
        offeredCount++;
        demand.setOfferedCount(demand.getOfferedCount() + 1);
    }

    @SuppressWarnings("EnumOrdinal")
    void recordFailure(Reason reason) {
        failureCounts[reason.ordinal()]++;
        if (reason == Reason.QUOTA_EXCEEDED) {
            demand.setQuotaRefusalCount(demand.getQuotaRefusalCount() + 1);
        } else if (reason == Reason.NO_CAPACITY) {
            demand.setCapacityRefusalCount(demand.getCapacityRefusalCount() + 1);
        } else if (reason == Reason.MODEL_LOADING) {
            demand.setLoadingRefusalCount(demand.getLoadingRefusalCount() + 1);
        } else if (reason.getOutcome() == Outcome.FALLBACK) {
            demand.setFallbackCount(demand.getFallbackCount() + 1);
        }
    }

    void recordResult(String digest, long latencyNanos) {
        int bucket = 0;
        while (bucket < BUCKET_MILLIS.length && latencyNanos > BUCKET_MILLIS[bucket] * RoutingContext.MILLISECOND) {
            bucket++;
        }
        latencyCounts[bucket]++;
        latencySumNanos += latencyNanos;
        DigestOutcomes.Builder outcomes = getOutcomes(digest);
        outcomes.setResultCount(outcomes.getResultCount() + 1);
    }

    void recordModelFailure(String digest) {
        DigestOutcomes.Builder outcomes = getOutcomes(digest);
        outcomes.setModelFailureCount(outcomes.getModelFailureCount() + 1);
    }

    @SuppressWarnings("EnumOrdinal")
    void recordAttempt(AttemptEvent event) {
        attemptCounts[event.ordinal()]++;
    }

    void recordEjection() {
        ejectionCount++;
    }

    /** Returns the counts since the previous call. */
    ModelDemand.Builder takeDemand() {
        ModelDemand.Builder taken = demand;
        demand = ModelDemand.newBuilder();
        return taken;
    }

    private DigestOutcomes.Builder getOutcomes(String digest) {
        for (int index = 0; index < demand.getDigestsCount(); index++) {
            if (demand.getDigestsBuilder(index).getDigest().equals(digest)) {
                return demand.getDigestsBuilder(index);
            }
        }
        return demand.addDigestsBuilder().setDigest(digest);
    }
}
