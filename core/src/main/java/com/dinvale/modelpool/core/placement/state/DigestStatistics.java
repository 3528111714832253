package com.dinvale.modelpool.core.placement.state;

import com.dinvale.modelpool.api.proto.DigestOutcomes;

/**
 * The outcomes of the requests that ran on one digest.
 *
 * @param failureCount the requests that the model failed, or that were running at their deadline
 * @param invalidCount the requests whose inputs the model rejected
 */
public record DigestStatistics(long resultCount, long failureCount, long invalidCount, DurationSamples latencies) {
    DigestStatistics() {
        this(0, 0, 0, new DurationSamples());
    }

    /** The result takes over {@code latencies}. */
    DigestStatistics addOutcomes(DigestOutcomes outcomes) {
        latencies.addSamples(outcomes.getLatencyMicrosList());
        return new DigestStatistics(
                resultCount + outcomes.getResultCount(),
                failureCount + outcomes.getModelFailureCount() + outcomes.getTimeoutCount(),
                invalidCount + outcomes.getInvalidCount(),
                latencies);
    }
}
