package com.dinvale.modelpool.core.routing;

import com.dinvale.modelpool.api.LatencyHistogram;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.DigestOutcomes;
import com.dinvale.modelpool.api.proto.ModelDemand;
import com.dinvale.modelpool.api.proto.ReplicaVersion;
import com.dinvale.modelpool.core.routing.state.ModelContext;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One model's counters at one gateway: totals for metrics, and the current interval's for the demand report. */
public final class ModelStatistics {
    /** Upper bounds of the latency buckets; one more bucket holds the rest. */
    public static final List<Double> LATENCY_BUCKET_SECONDS =
            List.of(0.005, 0.01, 0.025, 0.035, 0.05, 0.075, 0.1, 0.18, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0);

    private static final int MAX_LATENCY_SAMPLES = 64;

    private static final int MAX_SERVICE_SAMPLES = 8;

    /** What can happen to an attempt, besides its reply. */
    public enum AttemptEvent {
        SENT,
        /** The worker did not start it, or stopped it. */
        REFUSED,
        /** It repeats an attempt that failed. */
        RETRIED,
        /** It repeats an attempt that is overdue. */
        HEDGED,
        /** It was not sent, because the retry budget was spent. */
        BUDGET_EXHAUSTED
    }

    /** What the replicas of one digest have answered since the gateway started. */
    public static final class Totals {
        private final long[] latencyCounts = new long[LATENCY_BUCKET_SECONDS.size() + 1];
        private long latencySumNanos;
        private long invalidCount;
        private long modelFailureCount;
        private long timeoutCount;

        /** Returns the number of results in each latency bucket, not cumulative. */
        public long[] copyLatencyCounts() {
            return latencyCounts.clone();
        }

        public long getLatencySumNanos() {
            return latencySumNanos;
        }

        public long getInvalidCount() {
            return invalidCount;
        }

        public long getTimeoutCount() {
            return timeoutCount;
        }

        public long getModelFailureCount() {
            return modelFailureCount;
        }
    }

    /** An attempt on an unproven version that has not ended. */
    static final class RunningAttempt {
        private final ReplicaVersion version;
        private final long startNanos;

        private RunningAttempt(ReplicaVersion version, long startNanos) {
            this.version = version;
            this.startNanos = startNanos;
        }
    }

    private final ModelContext model;
    private final BooleanSupplier served;
    private final Consumer<ModelStatistics> onActive;
    private final long[] failureCounts = new long[Reason.values().length];
    private final long[] attemptCounts = new long[AttemptEvent.values().length];
    private final Totals totals = new Totals();
    private final Map<String, Totals> totalsByDigest = new ConcurrentHashMap<>();
    private final Totals unlistedTotals = new Totals();
    private final Set<RunningAttempt> unprovenAttempts = new LinkedHashSet<>();
    private final LatencyHistogram intervalLatencies = new LatencyHistogram();
    private long ejectionCount;
    private int intervalExecutionCount;
    private long callCostNanos;
    private ModelDemand.@Nullable Builder demand;

    /** {@code onActive} is told once after each {@link #takeDemand} that there is something to report. */
    ModelStatistics(ModelContext model, BooleanSupplier served, Consumer<ModelStatistics> onActive) {
        this.served = served;
        this.model = model;
        this.onActive = onActive;
    }

    @SuppressWarnings("EnumOrdinal")
    public long getFailureCount(Reason reason) {
        return failureCounts[reason.ordinal()];
    }

    @SuppressWarnings("EnumOrdinal")
    public long getAttemptCount(AttemptEvent event) {
        return attemptCounts[event.ordinal()];
    }

    /** Returns the results of all digests, revoked ones included. */
    public Totals getTotals() {
        return totals;
    }

    /** Returns the totals of each approved digest, while the model has or had several. Any thread may iterate over them. */
    public Map<String, Totals> getTotalsByDigest() {
        return Collections.unmodifiableMap(totalsByDigest);
    }

    public long getEjectionCount() {
        return ejectionCount;
    }

    void recordOffer() {
        ModelDemand.Builder current = markActive();
        current.setOfferedCount(current.getOfferedCount() + 1);
    }

    /** Follows the offer of a request that names the held canary. */
    void recordNamedCanary() {
        ModelDemand.Builder current = markActive();
        current.setNamedCanaryCount(current.getNamedCanaryCount() + 1);
    }

    @SuppressWarnings("EnumOrdinal")
    void recordFailure(Reason reason) {
        failureCounts[reason.ordinal()]++;
        ModelDemand.Builder current = markActive();
        if (reason == Reason.QUOTA_EXCEEDED) {
            current.setQuotaRefusalCount(current.getQuotaRefusalCount() + 1);
        } else if (reason == Reason.NO_CAPACITY) {
            current.setCapacityRefusalCount(current.getCapacityRefusalCount() + 1);
        } else if (reason == Reason.MODEL_LOADING) {
            current.setLoadingRefusalCount(current.getLoadingRefusalCount() + 1);
        } else {
            current.setFallbackCount(current.getFallbackCount() + (reason.getOutcome() == Outcome.FALLBACK ? 1 : 0))
                    .putFailureCounts(reason.name(), current.getFailureCountsOrDefault(reason.name(), 0) + 1);
        }
    }

    /** Counts a {@code NO_CAPACITY} that no further replica would have prevented. */
    @SuppressWarnings("EnumOrdinal")
    void recordUnservableRequest() {
        String key = Reason.NO_CAPACITY.name();
        failureCounts[Reason.NO_CAPACITY.ordinal()]++;
        ModelDemand.Builder current = markActive();
        current.putFailureCounts(key, current.getFailureCountsOrDefault(key, 0) + 1);
    }

    void recordResult(ReplicaVersion version, long latencyNanos) {
        int bucket = 0;
        while (bucket < LATENCY_BUCKET_SECONDS.size()
                && (double) latencyNanos > LATENCY_BUCKET_SECONDS.get(bucket) * 1e9) {
            bucket++;
        }
        for (Totals counted : List.of(totals, getTotals(version.getDigest()))) {
            counted.latencyCounts[bucket]++;
            counted.latencySumNanos += latencyNanos;
        }
        intervalLatencies.addLatency(latencyNanos);
        DigestOutcomes.Builder outcomes = getOutcomes(version);
        outcomes.setResultCount(outcomes.getResultCount() + 1);
        if (model.getPolicy().getApprovedCount() > 1 && outcomes.getLatencyMicrosCount() < MAX_LATENCY_SAMPLES) {
            outcomes.addLatencyMicros(convertToMicros(latencyNanos));
        }
    }

    /** An attempt on an unproven version has begun. The reports name it until {@link #endAttempt}. */
    RunningAttempt startAttempt(ReplicaVersion version) {
        DigestOutcomes.Builder outcomes = getOutcomes(version);
        outcomes.setAttemptCount(outcomes.getAttemptCount() + 1);
        RunningAttempt attempt = new RunningAttempt(version, model.gateway.scheduler.getNanos());
        unprovenAttempts.add(attempt);
        return attempt;
    }

    void endAttempt(RunningAttempt attempt) {
        unprovenAttempts.remove(attempt);
    }

    /** {@code begun} says that {@link #startAttempt} has counted the attempt. */
    void recordStarvedAttempt(ReplicaVersion version, boolean begun) {
        DigestOutcomes.Builder outcomes = getOutcomes(version);
        outcomes.setStarvedCount(outcomes.getStarvedCount() + 1)
                .setAttemptCount(outcomes.getAttemptCount() + (begun ? 0 : 1));
    }

    /** An unproven version has given a timely result, after another attempt had answered the request. */
    void recordUnusedResult(ReplicaVersion version) {
        DigestOutcomes.Builder outcomes = getOutcomes(version);
        outcomes.setResultCount(outcomes.getResultCount() + 1);
    }

    /** A request was running on {@code version} at its deadline. */
    void recordTimeout(ReplicaVersion version) {
        getTotals(version.getDigest()).timeoutCount++;
        DigestOutcomes.Builder outcomes = getOutcomes(version);
        outcomes.setTimeoutCount(outcomes.getTimeoutCount() + 1);
    }

    /** Keeps a reservoir sample, so that every execution of the interval has the same chance to be reported. */
    void recordServiceTime(long serviceNanos) {
        ModelDemand.Builder current = markActive();
        if (++intervalExecutionCount <= MAX_SERVICE_SAMPLES) {
            current.addServiceMicros(convertToMicros(serviceNanos));
            return;
        }
        int index = model.gateway.random.nextInt(intervalExecutionCount);
        if (index < MAX_SERVICE_SAMPLES) {
            current.setServiceMicros(index, convertToMicros(serviceNanos));
        }
    }

    /** The leader must also add replicas for a pipeline that only runs out of capacity for waiting requests. */
    void recordCallCost(long nanos) {
        callCostNanos += (nanos - callCostNanos) / (callCostNanos == 0 ? 1 : MAX_SERVICE_SAMPLES);
    }

    private static int convertToMicros(long nanos) {
        return Math.clamp(nanos / 1000, 0, Integer.MAX_VALUE);
    }

    /** {@code clientError} says that no other version gave a result for the inputs. */
    void recordInvalidInput(ReplicaVersion version, boolean clientError) {
        getTotals(version.getDigest()).invalidCount++;
        DigestOutcomes.Builder outcomes = getOutcomes(version);
        outcomes.setInvalidCount(outcomes.getInvalidCount() + 1)
                .setClientErrorCount(outcomes.getClientErrorCount() + (clientError ? 1 : 0));
    }

    /** {@code shared} says that {@code version} is unproven, and the proven one has failed the request too. */
    void recordModelFailure(ReplicaVersion version, boolean shared, boolean crashed) {
        getTotals(version.getDigest()).modelFailureCount++;
        DigestOutcomes.Builder outcomes = getOutcomes(version);
        outcomes.setModelFailureCount(outcomes.getModelFailureCount() + 1)
                .setSharedFailureCount(outcomes.getSharedFailureCount() + (shared ? 1 : 0))
                .setCrashedCount(outcomes.getCrashedCount() + (crashed && !shared ? 1 : 0));
    }

    @SuppressWarnings("EnumOrdinal")
    void recordAttempt(AttemptEvent event) {
        attemptCounts[event.ordinal()]++;
    }

    void recordCpuLimit() {
        markActive().setCpuLimited(true);
    }

    void recordEjection() {
        ejectionCount++;
    }

    void updateDigests() {
        totalsByDigest.keySet().removeIf(digest -> !model.isApproved(digest));
        if (model.getPolicy().getApprovedCount() > 1) {
            model.getPolicy()
                    .getApprovedList()
                    .forEach(approval -> totalsByDigest.putIfAbsent(approval.getDigest(), new Totals()));
        }
    }

    /** Returns whether the next report includes the model. */
    boolean isActive() {
        return demand != null;
    }

    /** Includes the model in the next report, and returns the current interval's counts. */
    ModelDemand.Builder markActive() {
        if (demand == null) {
            demand = ModelDemand.newBuilder();
            onActive.accept(this);
        }
        return demand;
    }

    /** Returns the counts since the previous call. The model stays active while requests wait. */
    ModelDemand.Builder takeDemand() {
        ModelDemand.Builder taken = markActive();
        for (RunningAttempt attempt : unprovenAttempts) {
            DigestOutcomes.Builder outcomes = getOutcomes(attempt.version);
            outcomes.setOldestAttemptNanos(Math.max(
                    outcomes.getOldestAttemptNanos(), model.gateway.scheduler.getNanos() - attempt.startNanos));
        }
        demand = null;
        intervalExecutionCount = 0;
        intervalLatencies.forEachEntry(taken::addLatencyCounts);
        intervalLatencies.clear();
        if (model.getWaitingCount() > 0 || !unprovenAttempts.isEmpty()) {
            markActive();
        }
        return taken.setModel(model.name)
                .setWaitingCount(model.getWaitingCount())
                .setDelayedInTransit(model.isDelayedInTransit())
                .setUnserved(!served.getAsBoolean())
                .setBatchSize((float) model.getMeanBatchSize())
                .setServiceNanos(Math.max(model.cost.getMeanNanos(), callCostNanos));
    }

    private Totals getTotals(String digest) {
        return totalsByDigest.getOrDefault(digest, unlistedTotals);
    }

    private DigestOutcomes.Builder getOutcomes(ReplicaVersion version) {
        ModelDemand.Builder current = markActive();
        for (int index = 0; index < current.getDigestsCount(); index++) {
            DigestOutcomes.Builder outcomes = current.getDigestsBuilder(index);
            if (outcomes.getDigest().equals(version.getDigest())
                    && outcomes.getRuntime().equals(version.getRuntime())
                    && outcomes.getMemoryBytes() == version.getMemoryBytes()) {
                return outcomes;
            }
        }
        return current.addDigestsBuilder()
                .setDigest(version.getDigest())
                .setRuntime(version.getRuntime())
                .setMemoryBytes(version.getMemoryBytes());
    }
}
