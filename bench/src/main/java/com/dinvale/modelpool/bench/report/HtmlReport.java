package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.check.Verdict;
import com.dinvale.modelpool.bench.history.HistoryEvent.RoleResources;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.report.SvgPlot.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A report as one HTML page that loads nothing else. */
final class HtmlReport {
    private static final String STYLE =
            "body{font:15px/1.45 system-ui,sans-serif;color:#222;max-width:960px;margin:2em auto;padding:0 1em}table{border-collapse:collapse;width:100%}td,th{text-align:left;vertical-align:top;padding:3px 12px 3px 0;border-bottom:1px solid #ddd}"
                    + ".pass{color:#00753a}.fail{color:#b00020}pre{font-size:12px;overflow-x:auto;background:#f6f6f6;padding:1em}svg{margin-top:1.5em}";

    private HtmlReport() {}

    /** Plots the latency of the critical groups, or else of the first, and every group's goodput, refusals and replicas. */
    static String formatOverview(Report report) {
        RunHeader run = report.run();
        SvgPlot plot = new SvgPlot(
                report,
                run.scenario().name() + ": " + run.scenario().pool().workers() + " workers, " + run.tier()
                        + " tier, commit " + run.commit());
        List<Report.Group> critical = report.groups().stream()
                .filter(group -> group.priority().equals("critical"))
                .limit(SvgPlot.MAX_LINES)
                .toList();
        (critical.isEmpty() ? report.groups().subList(0, 1) : critical).forEach(group -> addLatencyPanel(plot, group));
        plot.addPanel("Goodput, requests/s", selectLines(report, Report.Series::goodput), 0);
        plot.addPanel("Refused, requests/s", selectLines(report, Report.Series::refused), 0);
        plot.addPanel("Ready replicas", selectLines(report, Report.Series::readyReplicas), 0);
        return plot.formatDocument();
    }

    private static void addLatencyPanel(SvgPlot plot, Report.Group group) {
        plot.addPanel(
                group.name() + " latency, ms (dashed: deadline; \u00d7: no result at that percentile)",
                List.of(
                        Line.createBySecond("p99", group.series().p99Ms()),
                        Line.createBySecond("p50", group.series().p50Ms())),
                group.deadlineMs());
    }

    private static List<Line> selectLines(Report report, Function<Report.Series, List<Integer>> series) {
        return report.groups().stream()
                .map(group -> Line.createBySecond(group.name(), series.apply(group.series())))
                .toList();
    }

    private static String formatDetails(Report report) {
        SvgPlot plot = new SvgPlot(report, "Other models and resources");
        plot.addPanel("Offered, requests/s", selectLines(report, Report.Series::offered), 0);
        plot.addPanel("Late or failed, requests/s", selectLines(report, Report.Series::failed), 0);
        report.groups().stream()
                .filter(group -> !group.priority().equals("critical"))
                .limit(SvgPlot.MAX_LINES)
                .forEach(group -> plot.addPanel(
                        group.name() + " latency of results, ms",
                        List.of(Line.createBySecond("p99", group.series().resultP99Ms())),
                        0));
        plot.addPanel(
                "CPU, cores",
                report.cpu().coresBySecond().entrySet().stream()
                        .map(entry -> Line.createBySecond(entry.getKey(), entry.getValue()))
                        .toList(),
                0);
        plot.addPanel(
                "Share of each second spent waiting for a CPU",
                List.of(
                        Line.createBySecond("gateway", report.cpu().contention().gatewayWait()),
                        Line.createBySecond(
                                "generator", report.cpu().contention().generatorWait())),
                0);
        plot.addPanel("Memory per node (PSS), MiB", selectResources(report, RoleResources::pssMib), 0);
        plot.addPanel("Threads per node", selectResources(report, RoleResources::threadCount), 0);
        plot.addPanel("File descriptors per node", selectResources(report, RoleResources::descriptorCount), 0);
        return plot.formatDocument();
    }

    private static List<Line> selectResources(Report report, ToDoubleFunction<RoleResources> measure) {
        Map<String, List<SvgPlot.Point>> points = new TreeMap<>();
        report.memory()
                .samples()
                .forEach(sample -> sample.byRole()
                        .forEach((role, resources) -> points.computeIfAbsent(role, key -> new ArrayList<>())
                                .add(new SvgPlot.Point(sample.atS(), measure.applyAsDouble(resources)))));
        return points.entrySet().stream()
                .map(entry -> new Line(entry.getKey(), entry.getValue()))
                .toList();
    }

    static String formatPage(Report report) {
        String name = SvgPlot.escapeText(report.run().scenario().name());
        StringBuilder page = new StringBuilder(
                "<!doctype html>\n<html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width'><title>"
                        + name + "</title><style>" + STYLE + "</style>\n");
        page.append("<h1>")
                .append(name)
                .append(report.passed() ? ": <span class='pass'>passed</span>" : ": <span class='fail'>failed</span>")
                .append("</h1>\n<p>")
                .append(SvgPlot.escapeText(TextSummary.describeRun(report.run())))
                .append("</p>\n");
        report.errors()
                .forEach(error -> page.append("<p class='fail'>")
                        .append(SvgPlot.escapeText(error))
                        .append("</p>\n"));
        page.append(formatOverview(report)).append("<h2>Promises</h2>\n<table>");
        for (Verdict verdict : report.promises()) {
            page.append(formatRow(
                    verdict.status() != Verdict.Status.VIOLATED,
                    verdict.promise() + " " + verdict.title(),
                    TextSummary.formatStatus(verdict),
                    verdict.evidence()
                            + verdict.violations().stream()
                                    .map(violation -> "; " + violation)
                                    .collect(Collectors.joining())));
        }
        if (!report.expectations().isEmpty()) {
            page.append("</table>\n<h2>Goals")
                    .append(report.expectationsEnforced() ? "" : " (not enforced in this set-up)")
                    .append("</h2>\n<table>");
        }
        report.expectations()
                .forEach(goal -> page.append(formatRow(
                        goal.met(),
                        goal.model() + " " + goal.measure(),
                        goal.met() ? "met" : "missed",
                        TextSummary.formatPrecisely(goal.actual(), 6) + " against "
                                + TextSummary.formatPrecisely(goal.limit(), 6))));
        return page.append("</table>\n")
                .append(formatDetails(report))
                .append("<h2>Summary</h2>\n<pre>")
                .append(SvgPlot.escapeText(TextSummary.formatReport(report)))
                .append("</pre></html>\n")
                .toString();
    }

    private static String formatRow(boolean good, String subject, String status, String detail) {
        return "<tr><td>" + SvgPlot.escapeText(subject) + "<td class='" + (good ? "pass" : "fail") + "'>" + status
                + "<td>" + SvgPlot.escapeText(detail) + "\n";
    }
}
