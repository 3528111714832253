package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.ImpairmentThresholds.THRESHOLDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What the gateways' probes show about one worker. Each gateway's reports are summed up apart, and the result is the one
 * that a majority of them supports, so one bad gateway or link decides nothing.
 */
final class StallScore {
    private static final class Link {
        long scoreNanos;
        /** The length of the current stall. */
        long outageNanos;
        /** The time without stalls, less the penalty for those since. */
        long workingNanos;

        long reportedNanos;
    }

    private final Map<String, Link> linksByGateway = new HashMap<>();

    /** {@code responsive} says whether the worker's heartbeats arrive. */
    void recordProbes(
            String gatewayId,
            long stalledNanos,
            long intervalNanos,
            boolean responsive,
            long probationNanos,
            long nowNanos) {
        Link link = linksByGateway.computeIfAbsent(gatewayId, _ -> new Link());
        long addedNanos =
                responsive ? stalledNanos : Math.clamp(THRESHOLDS.maxOutageNanos() - link.outageNanos, 0, stalledNanos);
        // The limit lets the scores of a fault that the whole pool has shared fall below the thresholds together.
        link.scoreNanos = Math.clamp(
                link.scoreNanos + addedNanos - intervalNanos / THRESHOLDS.decayDivisor(),
                0,
                THRESHOLDS.impairedScoreNanos() + THRESHOLDS.healthyScoreNanos());
        link.outageNanos = stalledNanos == 0 ? 0 : link.outageNanos + stalledNanos;
        link.workingNanos = Math.clamp(
                link.workingNanos + intervalNanos - THRESHOLDS.stallPenalty() * stalledNanos, 0, 2 * probationNanos);
        link.reportedNanos = nowNanos;
    }

    /** Forgets the gateways that have stopped reporting. A link that closes and opens again keeps its score. */
    void removeExpiredLinks(long nowNanos) {
        linksByGateway.values().removeIf(link -> nowNanos - link.reportedNanos > THRESHOLDS.probationNanos());
    }

    void restartProbation() {
        linksByGateway.values().forEach(link -> link.workingNanos = 0);
    }

    void clearScores() {
        linksByGateway.clear();
    }

    boolean hasReports() {
        return !linksByGateway.isEmpty();
    }

    /** Returns the score that more than half of the gateways have reached. */
    long getScoreNanos() {
        return selectValue(link -> link.scoreNanos, (linksByGateway.size() - 1) / 2);
    }

    /** Returns the time for which the worker has worked for at least half of the gateways. */
    long getWorkingNanos() {
        return selectValue(link -> link.workingNanos, linksByGateway.size() / 2);
    }

    private long selectValue(ToLongFunction<Link> value, int rank) {
        return linksByGateway.values().stream()
                .mapToLong(value)
                .sorted()
                .skip(Math.max(0, rank))
                .findFirst()
                .orElse(0);
    }
}
