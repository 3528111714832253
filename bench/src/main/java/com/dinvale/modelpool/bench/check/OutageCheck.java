package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Scenario;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * P7. While the store or a majority of the controllers is down and a majority of the gateways is up, no request ends in
 * POLICY_STALE, and every model group that was served before gets results in every second.
 */
final class OutageCheck extends PromiseCheck {
    private static final int MIN_REQUESTS_PER_SECOND = 10;

    private final List<FaultTimeline.Interval> outages;
    private final List<FaultTimeline.Interval> gatewayOutages;
    private final Map<String, Counts> countsByGroup = new LinkedHashMap<>();
    private long resultCount;

    /** By second, from the last second of the warm-up. */
    @SuppressWarnings("ArrayRecordComponent") // Counters that are never compared.
    private record Counts(int[] requestCounts, int[] resultCounts) {}

    OutageCheck(History history, FaultTimeline faults) {
        super(history, faults);
        outages = Stream.concat(
                        faults.findOutages(NodeRole.STORE, 1).stream(),
                        faults.findOutages(NodeRole.CONTROLLER, Scenario.CONTROLLER_COUNT / 2 + 1).stream())
                .toList();
        gatewayOutages = faults.findOutages(
                NodeRole.GATEWAY, Math.ceilDiv(workload.getScenario().pool().gateways(), 2));
    }

    private boolean isCovered(long fromMicros, long toMicros) {
        return FaultTimeline.overlapsAny(outages, fromMicros, toMicros)
                && !FaultTimeline.overlapsAny(gatewayOutages, fromMicros - PolicyTimeline.PROPAGATION_MICROS, toMicros);
    }

    @Override
    void observeAttempt(Attempt attempt) {
        int index = history.findSecond(attempt.scheduledMicros) + 1;
        if (outages.isEmpty()
                || !attempt.last
                || index < 0
                || index > history.countSeconds()
                || faults.hasFailedGateway(attempt)) {
            return;
        }
        Counts counts = countsByGroup.computeIfAbsent(
                getModel(attempt).group().name(),
                name -> new Counts(new int[history.countSeconds() + 1], new int[history.countSeconds() + 1]));
        counts.requestCounts[index] += attempt.code == ReplyCode.QUOTA_EXCEEDED ? 0 : 1;
        counts.resultCounts[index] += attempt.code == ReplyCode.RESULT ? 1 : 0;
        if (isCovered(attempt.sentMicros, attempt.endMicros)) {
            resultCount += attempt.code == ReplyCode.RESULT ? 1 : 0;
            if (attempt.code == ReplyCode.POLICY_STALE) {
                addViolation(attempt, "a majority of the gateways was up");
            }
        }
    }

    @Override
    Verdict finishCheck() {
        countsByGroup.forEach((group, counts) -> {
            boolean servedBefore = counts.resultCounts[0] > 0;
            for (int index = 1; index < counts.resultCounts.length; index++) {
                long fromMicros = history.getStartMicros() + (index - 1) * RunClock.SECOND;
                int requestCount = counts.requestCounts[index];
                if (!isCovered(fromMicros, fromMicros + RunClock.SECOND)) {
                    servedBefore = counts.resultCounts[index] > 0;
                } else if (servedBefore && counts.resultCounts[index] == 0 && requestCount >= MIN_REQUESTS_PER_SECOND) {
                    addViolation(() -> formatText(
                            "none of %d requests for %s got a result in the second from %.0f s",
                            requestCount, group, history.convertToSeconds(fromMicros)));
                }
            }
        });
        return createVerdict(
                "P7",
                "serving outlasts the controllers and the store",
                resultCount > 0,
                formatText("%d results during %d outages", resultCount, outages.size()));
    }
}
