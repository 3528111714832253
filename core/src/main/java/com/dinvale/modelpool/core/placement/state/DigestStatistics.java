package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.DigestOutcomes;

/** The outcomes of the requests that ran on one digest. */
public final class DigestStatistics {
    private final DurationSamples latencies = new DurationSamples();
    private long resultCount;
    private long failureCount;
    private long invalidCount;

    void addOutcomes(DigestOutcomes outcomes) {
        resultCount += outcomes.getResultCount();
        failureCount += (long) outcomes.getModelFailureCount() + outcomes.getTimeoutCount();
        invalidCount += outcomes.getInvalidCount();
        latencies.addSamples(outcomes.getLatencyMicrosList());
    }

    public long getResultCount() {
        return resultCount;
    }

    /** Returns the requests that the model failed, or that were running at their deadline. */
    public long getFailureCount() {
        return failureCount;
    }

    /** Returns the requests whose inputs the model rejected. */
    public long getInvalidCount() {
        return invalidCount;
    }

    public DurationSamples getLatencies() {
        return latencies;
    }
}
