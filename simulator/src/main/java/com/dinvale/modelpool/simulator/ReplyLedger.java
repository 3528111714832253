package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.core.routing.InferenceCall;
import com.dinvale.modelpool.core.routing.ModelSummary;
import com.dinvale.modelpool.core.routing.Router;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the callers of one gateway process have seen, which its router's metrics must repeat. */
final class ReplyLedger {
    /** The calls that have been admitted and have not ended. */
    final Set<InferenceCall<String>> admittedCalls = new HashSet<>();

    long resultCount;
    long fallbackCount;

    /** No model may have been removed from the pool, because its counters go with it. */
    void checkRouter(String gatewayId, Router<String> router) {
        long countedResults = 0;
        long countedFallbacks = 0;
        for (ModelSummary summary : router.summarizeModels(router.getPolicy().listModels().stream()
                .map(ModelPolicy::getName)
                .toList())) {
            countedResults += Arrays.stream(summary.statistics().getTotals().copyLatencyCounts())
                    .sum();
            countedFallbacks += Arrays.stream(Reason.values())
                    .filter(reason -> reason.getOutcome() == Outcome.FALLBACK)
                    .mapToLong(summary.statistics()::getFailureCount)
                    .sum();
            if (router.isModelReady(summary.model(), "") && router.findSignature(summary.model(), "") == null) {
                throw new ViolationException(
                        "P1", gatewayId + " has no signature for the ready model " + summary.model());
            }
        }
        List<Long> counted = List.of((long) router.getActiveCallCount(), countedResults, countedFallbacks);
        List<Long> seen = List.of((long) admittedCalls.size(), resultCount, fallbackCount);
        if (!counted.equals(seen)) {
            throw new ViolationException(
                    "P1",
                    gatewayId + " counts " + counted + " open requests, results and fallbacks; its callers have "
                            + seen);
        }
    }
}
