package com.dinvale.modelpool.bench.check;

import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Checks one promise. It sees every status sample first, and then every attempt. */
abstract class PromiseCheck {
    private static final int MAX_LISTED_VIOLATIONS = 5;

    final History history;
    final Workload workload;
    final FaultTimeline faults;
    private final List<String> violations = new ArrayList<>();
    private long violationCount;

    PromiseCheck(History history, FaultTimeline faults) {
        this.history = history;
        this.faults = faults;
        workload = history.getWorkload();
    }

    void observeStatus(StatusView status) {}

    void observeAttempt(Attempt attempt) {}

    abstract Verdict finishCheck();

    final void addViolation(Supplier<String> description) {
        if (violationCount++ < MAX_LISTED_VIOLATIONS) {
            violations.add(description.get());
        }
    }

    final void addViolation(Attempt attempt, String problem) {
        addViolation(() -> formatText(
                "request %d of stream %d for %s, sent at %.3f s to gateway %d, ended at %.3f s with %s: %s",
                attempt.requestIndex,
                attempt.stream,
                getModel(attempt).name(),
                history.convertToSeconds(attempt.sentMicros),
                attempt.gateway,
                history.convertToSeconds(attempt.endMicros),
                attempt.code,
                problem));
    }

    final Verdict createVerdict(String promise, String title, boolean exercised, String evidence) {
        return new Verdict(
                promise,
                title,
                violationCount > 0
                        ? Verdict.Status.VIOLATED
                        : exercised ? Verdict.Status.HELD : Verdict.Status.NOT_EXERCISED,
                evidence,
                violationCount,
                violations);
    }

    final Workload.Model getModel(Attempt attempt) {
        return workload.getModels().get(attempt.model);
    }

    final boolean isMeasured(Attempt attempt) {
        return attempt.scheduledMicros >= history.getStartMicros();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static String formatText(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
