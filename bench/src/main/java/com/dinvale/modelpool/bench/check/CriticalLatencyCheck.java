package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.Arrays;
import java.util.List;

/** P2. Of each critical model's admitted requests, 99% get a result within its deadline while at most 10% of workers fail. */
final class CriticalLatencyCheck extends PromiseCheck {
    private final List<FaultTimeline.Interval> largerOutages;
    private final long[] admittedCounts;
    private final long[] lateCounts;

    CriticalLatencyCheck(History history, FaultTimeline faults) {
        super(history, faults);
        largerOutages = faults.findOutages(
                NodeRole.WORKER, Math.ceilDiv(workload.getScenario().pool().workers(), 10) + 1);
        admittedCounts = new long[workload.getModels().size()];
        lateCounts = new long[admittedCounts.length];
    }

    @Override
    void observeAttempt(Attempt attempt) {
        if (attempt.last
                && isMeasured(attempt)
                && getModel(attempt).group().hasCriticalPriority()
                && !attempt.code.hasOutcome(Outcome.OVERLOAD)
                && !faults.hasFailedGateway(attempt)
                && !FaultTimeline.overlapsAny(largerOutages, attempt.scheduledMicros, attempt.endMicros)) {
            admittedCounts[attempt.model]++;
            lateCounts[attempt.model] += Checker.isSuccess(attempt, getModel(attempt)) ? 0 : 1;
        }
    }

    @Override
    Verdict finishCheck() {
        for (Model model : workload.getModels()) {
            if (100 * lateCounts[model.index()] > admittedCounts[model.index()]) {
                addViolation(() -> formatText(
                        "%d of %d admitted requests for %s had no result within %.0f ms",
                        lateCounts[model.index()],
                        admittedCounts[model.index()],
                        model.name(),
                        model.group().deadlineMs()));
            }
        }
        long admittedCount = Arrays.stream(admittedCounts).sum();
        return createVerdict(
                "P2",
                "critical p99 within the deadline",
                admittedCount > 0,
                formatText(
                        "%d of %d admitted were late", Arrays.stream(lateCounts).sum(), admittedCount));
    }
}
