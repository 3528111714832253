package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.List;

/** P3. A non-critical model is never admitted beyond its quota, and 99% of its quota refusals arrive at once. */
final class QuotaCheck extends PromiseCheck {
    /** Allows for a busy client's view of "at once"; the report gives the measured latency. */
    private static final long IMMEDIATE_MICROS = 100_000;

    private static final double ROUNDING_TOLERANCE = 1e-3;

    private final List<AdmissionBound> bounds;
    private final long clockErrorMicros;
    private long refusalCount;
    private long slowRefusalCount;

    QuotaCheck(History history, FaultTimeline faults, PolicyTimeline policies) {
        super(history, faults);
        clockErrorMicros = history.computeClockErrorMicros();
        bounds = workload.getModels().stream()
                .map(model -> new AdmissionBound(policies.getVersions(model.index())))
                .toList();
    }

    @Override
    void observeAttempt(Attempt attempt) {
        if (getModel(attempt).group().hasCriticalPriority()) {
            return;
        }
        // The Java client's own timer also produces fallbacks, so only its results prove an admission.
        if (attempt.gateway == Attempt.UNKNOWN_GATEWAY
                ? attempt.code == ReplyCode.RESULT
                : attempt.code.provesAdmission()) {
            bounds.get(attempt.model).addAdmission(attempt.sentMicros, attempt.endMicros + clockErrorMicros);
        } else if (attempt.code == ReplyCode.QUOTA_EXCEEDED
                && isMeasured(attempt)
                && !faults.hasGatewayFault(attempt, action -> true)) {
            refusalCount++;
            slowRefusalCount += attempt.endMicros - attempt.sentMicros > IMMEDIATE_MICROS ? 1 : 0;
        }
    }

    @Override
    Verdict finishCheck() {
        double largestExcess = Double.NEGATIVE_INFINITY;
        for (Model model : workload.getModels()) {
            AdmissionBound.Excess excess = bounds.get(model.index()).findLargestExcess();
            largestExcess = Math.max(largestExcess, excess.requestCount());
            if (excess.requestCount() > ROUNDING_TOLERANCE) {
                addViolation(() -> formatText(
                        "%s was admitted %.1f times more than rate x T + burst in an interval that ends at %.3f s",
                        model.name(), excess.requestCount(), history.convertToSeconds(excess.endMicros())));
            }
        }
        if (100 * slowRefusalCount > refusalCount) {
            addViolation(() -> formatText(
                    "%d of %d quota refusals took longer than %d ms",
                    slowRefusalCount, refusalCount, IMMEDIATE_MICROS / 1000));
        }
        boolean exercised = Double.isFinite(largestExcess);
        return createVerdict(
                "P3",
                "quotas hold, refusals are immediate",
                exercised,
                formatText("%d quota refusals, %d slow", refusalCount, slowRefusalCount)
                        + (exercised ? formatText("; least headroom to a bound %.0f requests", -largestExcess) : ""));
    }
}
