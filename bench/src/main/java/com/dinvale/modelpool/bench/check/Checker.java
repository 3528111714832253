package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.ArrayList;
import java.util.List;

/** Checks a history against the promises P1 to P7, and against P8 if its scenario has tenants. */
public final class Checker {
    private Checker() {}

    public static List<Verdict> checkPromises(History history) {
        FaultTimeline faults = new FaultTimeline(history);
        PolicyTimeline policies = new PolicyTimeline(history);
        List<PromiseCheck> checks = new ArrayList<>(List.of(
                new TerminalReplyCheck(history, faults),
                new CriticalLatencyCheck(history, faults),
                new QuotaCheck(history, faults, policies),
                new PolicyCheck(history, faults),
                new ApprovalCheck(history, faults, policies),
                new ReserveCheck(history, faults, policies),
                new OutageCheck(history, faults)));
        if (history.getWorkload().getScenario().traffic().stream().anyMatch(traffic -> traffic.tenants() != null)) {
            checks.add(new TenantCheck(history, faults));
        }
        StatusView.replaySamples(history, status -> checks.forEach(check -> check.observeStatus(status)));
        history.forEachAttempt(attempt -> {
            for (PromiseCheck check : checks) {
                check.observeAttempt(attempt);
            }
        });
        return checks.stream().map(PromiseCheck::finishCheck).toList();
    }

    /** Whether the attempt gave a right answer within the model's deadline, counted from the scheduled send time. */
    public static boolean isSuccess(Attempt attempt, Model model) {
        return attempt.code == ReplyCode.RESULT
                && attempt.endMicros - attempt.scheduledMicros <= model.group().computeDeadlineMicros();
    }
}
