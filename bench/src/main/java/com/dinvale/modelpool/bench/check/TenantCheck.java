package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * P8. In a second in which a model refuses the tenant that gets the most results, that number is the fair share. Tenants that
 * offer at most half of it lose at most 0.1% to refusals. The half allows for the chance of one second's counts.
 */
final class TenantCheck extends PromiseCheck {
    private static final int MAX_LOSS_DIVISOR = 1000;

    private record Period(int model, long second) {}

    private static final class Counts {
        int offeredCount;
        int resultCount;
        int refusalCount;

        /** The part of the two other counts that no gateway's fault has touched. */
        int judgedCount;

        int judgedRefusalCount;
    }

    /** Only the seconds with a refusal, because a run can have millions of pairs of tenant and model. */
    private final Map<Period, Map<Integer, Counts>> tenantsByPeriod = new HashMap<>();

    TenantCheck(History history, FaultTimeline faults) {
        super(history, faults);
    }

    private static boolean isRefusal(Attempt attempt) {
        return attempt.code == ReplyCode.QUOTA_EXCEEDED || attempt.code == ReplyCode.NO_CAPACITY;
    }

    private Period getPeriod(Attempt attempt) {
        return new Period(attempt.model, (attempt.sentMicros - history.getStartMicros()) / 1_000_000);
    }

    @Override
    void observeAttempt(Attempt attempt) {
        if (attempt.tenant > 0 && isRefusal(attempt) && isMeasured(attempt)) {
            tenantsByPeriod.computeIfAbsent(getPeriod(attempt), _ -> new HashMap<>());
        }
    }

    private void countAttempt(Attempt attempt) {
        Map<Integer, Counts> tenants =
                attempt.tenant > 0 && isMeasured(attempt) ? tenantsByPeriod.get(getPeriod(attempt)) : null;
        if (tenants != null) {
            Counts counts = tenants.computeIfAbsent(attempt.tenant, _ -> new Counts());
            boolean judged = !faults.hasGatewayFault(attempt, _ -> true);
            counts.offeredCount++;
            counts.resultCount += attempt.code == ReplyCode.RESULT ? 1 : 0;
            counts.refusalCount += isRefusal(attempt) ? 1 : 0;
            counts.judgedCount += judged ? 1 : 0;
            counts.judgedRefusalCount += judged && isRefusal(attempt) ? 1 : 0;
        }
    }

    @Override
    Verdict finishCheck() {
        if (!tenantsByPeriod.isEmpty()) {
            history.forEachAttempt(this::countAttempt);
        }
        long[] offeredCounts = new long[workload.getModels().size()];
        long[] refusalCounts = new long[offeredCounts.length];
        tenantsByPeriod.forEach((period, tenants) -> {
            Counts largest = Collections.max(tenants.values(), Comparator.comparingInt(counts -> counts.resultCount));
            for (Counts counts : tenants.values()) {
                if (largest.refusalCount > 0 && 2 * counts.offeredCount <= largest.resultCount) {
                    offeredCounts[period.model] += counts.judgedCount;
                    refusalCounts[period.model] += counts.judgedRefusalCount;
                }
            }
        });
        for (Workload.Model model : workload.getModels()) {
            int index = model.index();
            if (refusalCounts[index] > Math.ceilDiv(offeredCounts[index], MAX_LOSS_DIVISOR)) {
                addViolation(() -> formatText(
                        "%d of %d requests for %s were refused within their tenants' shares",
                        refusalCounts[index], offeredCounts[index], model.name()));
            }
        }
        long offeredCount = Arrays.stream(offeredCounts).sum();
        return createVerdict(
                "P8",
                "tenants keep their fair shares",
                offeredCount > 0,
                formatText(
                        "%d of %d requests beside a refused tenant were refused",
                        Arrays.stream(refusalCounts).sum(), offeredCount));
    }
}
