package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.check.Verdict;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.history.RunHeader;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A report as text for a terminal. Its last line holds the key figures. */
public final class TextSummary {
    private static final int MAX_LISTED = 12;

    private final StringBuilder text = new StringBuilder();

    private TextSummary() {}

    public static String formatReport(Report report) {
        TextSummary summary = new TextSummary();
        summary.addLine("%s", describeRun(report.run()));
        report.run().notes().forEach(note -> summary.addLine("note: %s", note));
        summary.addGroups(report);
        summary.addSurges(report);
        summary.addFigures(report);
        summary.addVerdicts(report);
        summary.addLine("%s", formatKeyFigures(report));
        return summary.text.toString();
    }

    public static String describeRun(RunHeader run) {
        return String.format(
                Locale.ROOT,
                "%s: %s tier, %d workers, %d gateways, scale %s, size scale %s, %s, %s%s, seed %d; commit %s; %s",
                run.scenario().name(),
                run.tier(),
                run.scenario().pool().workers(),
                run.scenario().pool().gateways(),
                formatNumber(run.scale()),
                formatNumber(run.sizeScale()),
                run.compute(),
                run.protocol().getLabel(),
                run.tls() ? " with TLS" : "",
                run.scenario().seed(),
                run.commit(),
                run.hardware());
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void addLine(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments).stripTrailing())
                .append('\n');
    }

    private void addGroups(Report report) {
        addLine(
                "%n%-20s %9s %9s %7s %7s %7s %14s %10s %11s  %s",
                "model",
                "offered",
                "success",
                "p50 ms",
                "p99",
                "p99.9",
                "worst-s p99",
                "result p99",
                "refusal p99",
                "other replies");
        for (Report.Group group : report.groups()) {
            addLine(
                    "%-20s %9d %8.4f%% %7s %7s %7s %14s %10s %11s  %s",
                    group.name(),
                    group.offered(),
                    100 * group.successRatio(),
                    formatNumber(group.p50Ms()),
                    formatNumber(group.p99Ms()),
                    formatNumber(group.p999Ms()),
                    formatNumber(group.worstSecondP99Ms()) + " @" + group.worstSecond() + "s",
                    formatNumber(group.resultP99Ms()),
                    formatNumber(group.refusalP99Ms()),
                    joinItems(
                            group.replies().entrySet().stream()
                                    .filter(entry -> entry.getKey() != ReplyCode.RESULT)
                                    .toList(),
                            entry -> entry.getKey() + " " + entry.getValue()));
        }
        addLine("%nMean ms of lag + path + gateway + queue + model, for typical results | for the slowest 1%%");
        report.groups()
                .forEach(group -> addLine(
                        "time %-20s %s | %s",
                        group.name(), formatParts(group.typicalTime()), formatParts(group.slowestTime())));
        text.append('\n');
    }

    private static String formatParts(Report.TimeParts parts) {
        return String.format(
                Locale.ROOT,
                "%.1f + %.1f + %.1f + %.1f + %.1f",
                parts.lagMs(),
                parts.pathMs(),
                parts.gatewayMs(),
                parts.queueMs(),
                parts.modelMs());
    }

    private void addSurges(Report report) {
        for (Report.Surge surge : report.surges().stream().limit(MAX_LISTED).toList()) {
            addLine(
                    "surge      %s at %d s: 90%% of %s/s %s; until then %d refused within the quota%s; critical p99 %s ms in its first 15 s, %s before",
                    surge.model(),
                    surge.atS(),
                    formatNumber(surge.boundRps()),
                    surge.rampS() == null ? "never" : "after " + surge.rampS() + " s",
                    surge.refusedWithinQuota(),
                    surge.reserveRateShare() == null
                            ? ""
                            : ", at least " + Math.round(100 * surge.reserveRateShare()) + "% of the reserve's rate",
                    formatNumber(surge.criticalP99DuringMs()),
                    formatNumber(surge.criticalP99BeforeMs()));
        }
        addLine(
                "slot time  results used %.1f%% of it, and %.1f%% in the 10 s from %d s",
                100 * report.slotTime().meanShare(),
                100 * report.slotTime().peakShare(),
                report.slotTime().peakAtS());
    }

    private void addFigures(Report report) {
        Report.Generator generator = report.generator();
        addLine(
                "generator  %d attempts, peak %d/s; lag p50 %s, p99 %s, max %s ms; clock error %s ms",
                generator.attempts(),
                generator.peakAttemptsPerS(),
                formatNumber(generator.lagP50Ms()),
                formatNumber(generator.lagP99Ms()),
                formatNumber(generator.lagMaxMs()),
                formatNumber(generator.clockErrorMs()));
        addLine(
                "start-up   cluster %.1f s, pinned replicas %.1f s, warm-up %.0f s%s",
                report.startUp().clusterS(),
                report.startUp().pinnedReadyS(),
                report.startUp().warmUpS(),
                report.startUp().settled() ? "" : " (not settled)");
        Report.Prefetch prefetch = report.startUp().prefetch();
        addLine(
                "prefetch   %s MiB in %.1f s; %s MiB pending at second 0",
                formatNumber((double) prefetch.fetchedBytes() / (1 << 20)),
                prefetch.durationS(),
                formatNumber((double) prefetch.pendingBytes() / (1 << 20)));
        if (!report.proxyCounts().isEmpty()) {
            addLine(
                    "proxies    %s",
                    joinItems(report.proxyCounts().entrySet(), entry -> entry.getKey() + " " + entry.getValue()));
        }
        addLine(
                "cpu        gateways %.1f us/attempt; leader peak %.2f cores; mean cores: %s",
                report.cpu().gatewayMicrosPerAttempt(),
                report.cpu().leaderPeakCores(),
                joinItems(
                        report.cpu().meanCores().entrySet(),
                        entry -> entry.getKey() + " " + formatNumber(entry.getValue())));
        Report.Contention contention = report.cpu().contention();
        addLine(
                "contention all processes %s cores, stolen %s; waiting for a CPU: a gateway %s, the generator %s",
                formatMeanAndPeak(contention.machineCores(), 1, ""),
                formatMeanAndPeak(contention.stolenCores(), 1, ""),
                formatMeanAndPeak(contention.gatewayWait(), 100, "%"),
                formatMeanAndPeak(contention.generatorWait(), 100, "%"));
        if (!report.memory().samples().isEmpty()) {
            addLine(
                    "memory     peak PSS %.0f MiB; per node at the end (MiB/threads/descriptors): %s",
                    report.memory().peakPssMib(),
                    joinItems(
                            report.memory().samples().getLast().byRole().entrySet(),
                            entry -> String.format(
                                    Locale.ROOT,
                                    "%s %.0f/%.0f/%.0f",
                                    entry.getKey(),
                                    entry.getValue().pssMib(),
                                    entry.getValue().threadCount(),
                                    entry.getValue().descriptorCount())));
        }
        addLine(
                "replicas   %d at the end; changes per 5 s: %s",
                report.placement().finalReplicaCount(),
                report.placement().replicaChangesPer5s().stream()
                        .limit(2 * MAX_LISTED)
                        .map(String::valueOf)
                        .collect(Collectors.joining(" ")));
        addLine(
                "store      %.1f MiB read after the warm-up; most copies of one artifact %s",
                (double) report.store().bytesRead() / (1 << 20),
                formatNumber(report.store().maxCopies()));
        if (!report.faults().isEmpty()) {
            addLine(
                    "faults     %s",
                    joinItems(
                            report.faults(),
                            fault -> String.format(
                                    Locale.ROOT,
                                    "%s %d %s %.1f..%s s",
                                    fault.action(),
                                    fault.nodes().size(),
                                    fault.role(),
                                    fault.atS(),
                                    fault.untilS() == null ? "" : formatNumber(fault.untilS()))));
        }
        if (!report.crossings().isEmpty()) {
            addLine(
                    "zones      bytes that crossed: %s",
                    joinItems(
                            report.crossings(),
                            crossing -> String.format(
                                    Locale.ROOT,
                                    "%s %.1f%% before the first fault and %.1f of %.1f MiB in all",
                                    crossing.hop(),
                                    100 * crossing.healthyRatio(),
                                    (double) crossing.crossedBytes() / (1 << 20),
                                    (double) crossing.bytes() / (1 << 20))));
        }
        Report.Churn churn = report.churn();
        if (churn != null) {
            addLine(
                    "churn      %d changes of single models, acknowledged in %s ms at p50 and %s at p99",
                    churn.count(), formatNumber(churn.p50Ms()), formatNumber(churn.p99Ms()));
        }
        report.limits().forEach(limit -> addLine("LIMIT      %s", limit));
        for (Report.Shortage shortage : report.shortages()) {
            addLine(
                    "shortage   %.1f..%.1f s: %d %s nodes that used %.2f CPUs were left %.2f by %s%s",
                    shortage.atS(),
                    shortage.untilS(),
                    shortage.nodeCount(),
                    shortage.role(),
                    shortage.usedCpus(),
                    shortage.leftCpus(),
                    shortage.limit().competition() ? "competition" : "affinity",
                    shortage.resultShare() == null
                            ? ""
                            : "; results used " + Math.round(100 * shortage.resultShare()) + "% of that");
        }
        if (!report.placement().recoveries().isEmpty()) {
            addLine(
                    "reserve    %s",
                    joinItems(
                            report.placement().recoveries(),
                            recovery -> String.format(
                                    Locale.ROOT,
                                    "%s fell to %d at %.1f s, whole after %s s",
                                    recovery.model(),
                                    recovery.lowestCount(),
                                    recovery.lostAtS(),
                                    formatNumber(recovery.wholeAfterS()))));
        }
        report.changes().stream()
                .limit(MAX_LISTED)
                .forEach(change -> addLine(
                        "change     %.1f s %s: acknowledged in %s ms, on every worker within %s ms",
                        change.atS(),
                        change.description(),
                        formatNumber(change.acknowledgedMs()),
                        formatNumber(change.everyWorkerMs())));
        text.append('\n');
    }

    private void addVerdicts(Report report) {
        for (Report.Goal goal : report.expectations()) {
            addLine(
                    "%-6s %s %s: %s (goal %s)%s",
                    goal.met() ? "met" : "MISSED",
                    goal.model(),
                    goal.measure(),
                    formatPrecisely(goal.actual(), 6),
                    formatPrecisely(goal.limit(), 6),
                    goal.met() || report.expectationsEnforced() ? "" : ", not enforced in this set-up");
        }
        for (Verdict verdict : report.promises()) {
            addLine("%s %-13s %s: %s", verdict.promise(), formatStatus(verdict), verdict.title(), verdict.evidence());
            verdict.violations().forEach(violation -> addLine("     %s", violation));
            if (verdict.violationCount() > verdict.violations().size()) {
                addLine(
                        "     and %d more",
                        verdict.violationCount() - verdict.violations().size());
            }
        }
        report.errors().forEach(error -> addLine("ERROR %s", error));
    }

    static String formatStatus(Verdict verdict) {
        return switch (verdict.status()) {
            case HELD -> "held";
            case VIOLATED -> "VIOLATED";
            case NOT_EXERCISED -> "not exercised";
        };
    }

    private static String formatKeyFigures(Report report) {
        List<String> parts = new ArrayList<>();
        parts.add((report.passed() ? "PASS " : "FAIL ")
                + report.run().scenario().name() + " workers="
                + report.run().scenario().pool().workers() + " seed="
                + report.run().scenario().seed() + " commit=" + report.run().commit());
        parts.add("violated="
                + report.promises().stream()
                        .filter(verdict -> verdict.status() == Verdict.Status.VIOLATED)
                        .map(Verdict::promise)
                        .reduce((first, second) -> first + "," + second)
                        .orElse("none")
                + " goals="
                + report.expectations().stream().filter(Report.Goal::met).count() + "/"
                + report.expectations().size());
        for (Report.Group group : report.groups().stream().limit(MAX_LISTED).toList()) {
            String goodput = report.expectations().stream()
                    .filter(goal ->
                            goal.model().equals(group.name()) && goal.measure().startsWith("min_goodput"))
                    .map(goal -> formatNumber(goal.actual()) + "/" + formatNumber(goal.limit()))
                    .collect(Collectors.joining(","));
            parts.add(group.name()
                    + (goodput.isEmpty()
                            ? " p99=" + formatNumber(group.p99Ms()) + " worst=" + formatNumber(group.worstSecondP99Ms())
                            : " goodput=" + goodput + " refusal_p99=" + formatNumber(group.refusalP99Ms()))
                    + " ok=" + formatPrecisely(group.successRatio(), 5));
        }
        report.surges().stream()
                .findFirst()
                .ifPresent(surge -> parts.add("ramp_s=" + Objects.toString(surge.rampS(), "never")
                        + " refused_within_quota=" + surge.refusedWithinQuota() + " surge_p99="
                        + formatNumber(surge.criticalP99DuringMs()) + "/" + formatNumber(surge.criticalP99BeforeMs())));
        parts.add("whole_s="
                + formatNumber(report.placement().recoveries().stream()
                        .mapToDouble(recovery ->
                                Objects.requireNonNullElse(recovery.wholeAfterS(), Double.POSITIVE_INFINITY))
                        .max()
                        .orElse(0))
                + " store_copies=" + formatNumber(report.store().maxCopies()) + " gateway_us="
                + formatNumber(report.cpu().gatewayMicrosPerAttempt()) + " leader_cores="
                + formatNumber(report.cpu().leaderMeanCores()) + " pss_mib="
                + formatNumber(report.memory().peakPssMib()) + " lag_p99="
                + formatNumber(report.generator().lagP99Ms()) + " gateway_cpu_wait="
                + formatMeanAndPeak(report.cpu().contention().gatewayWait(), 100, "%") + " stolen_cores="
                + formatMeanAndPeak(report.cpu().contention().stolenCores(), 1, ""));
        return String.join(" | ", parts);
    }

    private static String formatMeanAndPeak(List<Double> series, double factor, String unit) {
        DoubleSummaryStatistics values =
                series.stream().mapToDouble(value -> factor * value).summaryStatistics();
        return String.format(Locale.ROOT, "%.1f%s (peak %.1f%s)", values.getAverage(), unit, values.getMax(), unit);
    }

    private static <T> String joinItems(Collection<T> items, Function<T, String> formatter) {
        return items.stream().limit(MAX_LISTED).map(formatter).collect(Collectors.joining(", "))
                + (items.size() > MAX_LISTED ? ", and " + (items.size() - MAX_LISTED) + " more" : "");
    }

    /** Formats three significant digits, or all before the decimal point. */
    static String formatNumber(@Nullable Double value) {
        return value == null
                ? "never"
                : formatPrecisely(value, Math.max(3, (int) Math.log10(Math.clamp(Math.abs(value), 1, 1e15)) + 1));
    }

    static String formatPrecisely(double value, int digits) {
        return Double.isFinite(value)
                ? BigDecimal.valueOf(value)
                        .round(new MathContext(digits))
                        .stripTrailingZeros()
                        .toPlainString()
                : Double.isNaN(value) ? "no data" : "inf";
    }
}
