package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.ImpairmentThresholds.THRESHOLDS;

import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Knows the models whose admitted requests end in fallbacks now. A model without a recent fallback has no state here. */
final class FailingModels {
    private static final double WINDOW_SECONDS = THRESHOLDS.evidenceNanos() / 1e9;

    private static final class Counts {
        final DecayingRate offered = new DecayingRate(WINDOW_SECONDS);
        final DecayingRate fallbacks = new DecayingRate(WINDOW_SECONDS);
        long lastFallbackNanos;
    }

    private final Map<String, Counts> countsByModel = new HashMap<>();

    void recordDemand(ModelDemand demand, long nowNanos) {
        Counts counts = demand.getFallbackCount() > 0
                ? countsByModel.computeIfAbsent(demand.getModel(), _ -> new Counts())
                : countsByModel.get(demand.getModel());
        if (counts != null) {
            counts.offered.addCount(demand.getOfferedCount() - demand.getQuotaRefusalCount(), nowNanos);
            counts.fallbacks.addCount(demand.getFallbackCount(), nowNanos);
            counts.lastFallbackNanos = demand.getFallbackCount() > 0 ? nowNanos : counts.lastFallbackNanos;
        }
    }

    void removeRecoveredModels(long nowNanos) {
        countsByModel.values().removeIf(counts -> nowNanos - counts.lastFallbackNanos > THRESHOLDS.evidenceNanos());
    }

    /** Returns whether most recent requests of the model have ended in a fallback. The last one may have no reply yet. */
    boolean lacksResults(String name, long nowNanos) {
        Counts counts = countsByModel.get(name);
        return counts != null
                && 2 * counts.fallbacks.getRate(nowNanos) > counts.offered.getRate(nowNanos) - 1 / WINDOW_SECONDS;
    }

    /** A single fallback does not count. */
    List<String> listNames(long nowNanos) {
        return countsByModel.entrySet().stream()
                .filter(entry -> entry.getValue().fallbacks.getRate(nowNanos)
                        > Math.max(
                                1 / WINDOW_SECONDS,
                                THRESHOLDS.failureShare()
                                        * entry.getValue().offered.getRate(nowNanos)))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }
}
