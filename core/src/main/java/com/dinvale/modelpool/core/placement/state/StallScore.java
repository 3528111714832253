package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.ImpairmentThresholds.THRESHOLDS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * What the gateways' probes show about one worker. Each gateway's reports are summed up apart, and the result is the one
 * that a majority of them supports, so one bad link decides nothing.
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
    private boolean responsive = true;
    /** Until then, stalls belong to an outage of the heartbeats, from which TCP recovers on each link at another time. */
    private long outageEndNanos;

    StallScore(long nowNanos) {
        outageEndNanos = nowNanos;
    }

    /** Runs in every round. {@code nextResponsive} says whether the worker's heartbeats arrive. */
    void updateLiveness(boolean nextResponsive, long nowNanos) {
        if (responsive && !nextResponsive) {
            // A further silence is a further outage, also for a link that has not recovered in between.
            linksByGateway
                    .values()
                    .forEach(link -> link.outageNanos = Math.min(link.outageNanos, LIVENESS.suspectNanos()));
        }
        responsive = nextResponsive;
        outageEndNanos = responsive ? outageEndNanos : nowNanos + THRESHOLDS.evidenceNanos();
        linksByGateway.values().removeIf(link -> nowNanos - link.reportedNanos > THRESHOLDS.probationNanos());
    }

    void recordProbes(String gatewayId, long stalledNanos, long intervalNanos, long probationNanos, long nowNanos) {
        Link link = linksByGateway.computeIfAbsent(gatewayId, _ -> new Link());
        long addedNanos = nowNanos - outageEndNanos >= 0
                ? stalledNanos
                : Math.clamp(THRESHOLDS.maxOutageNanos() - link.outageNanos, 0, stalledNanos);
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

    void restartProbation() {
        linksByGateway.values().forEach(link -> link.workingNanos = 0);
    }

    void clearScores() {
        linksByGateway.values().forEach(link -> link.scoreNanos = 0);
    }

    /** Returns the gateways for which the worker works. */
    Stream<String> streamSatisfiedGateways() {
        return linksByGateway.entrySet().stream()
                .filter(entry -> entry.getValue().scoreNanos < THRESHOLDS.healthyScoreNanos())
                .map(Map.Entry::getKey);
    }

    /** Returns whether the links of at least half of the gateways have stalled lately. */
    boolean hasStalled() {
        return !linksByGateway.isEmpty() && 2 * streamSatisfiedGateways().count() <= linksByGateway.size();
    }

    /** Returns the score that more than half of the reporting ones of {@code gatewayIds} have reached. */
    long getScoreNanos(Set<String> gatewayIds) {
        long[] scores = sortValues(gatewayIds, link -> link.scoreNanos);
        return scores.length == 0 ? 0 : scores[(scores.length - 1) / 2];
    }

    /** Returns the time for which the worker has worked for at least half of them. */
    long getWorkingNanos(Set<String> gatewayIds) {
        long[] times = sortValues(gatewayIds, link -> link.workingNanos);
        return times.length == 0 ? 0 : times[times.length / 2];
    }

    private long[] sortValues(Set<String> gatewayIds, ToLongFunction<Link> value) {
        return gatewayIds.stream()
                .map(linksByGateway::get)
                .filter(Objects::nonNull)
                .mapToLong(value)
                .sorted()
                .toArray();
    }
}
