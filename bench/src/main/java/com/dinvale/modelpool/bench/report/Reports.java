package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.api.ErrorMessages;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.check.Checker;
import com.dinvale.modelpool.bench.check.FaultTimeline;
import com.dinvale.modelpool.bench.check.Verdict;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.HistoryEvent;
import com.dinvale.modelpool.bench.history.HistoryEvent.Finished;
import com.dinvale.modelpool.bench.history.HistoryEvent.RunError;
import com.dinvale.modelpool.bench.history.HistoryEvent.Started;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.history.RunHeader;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.bench.scenario.Workload;
import com.dinvale.modelpool.launcher.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Derives a report from a history. */
public final class Reports {
    private static final int FORMAT_VERSION = 1;

    private Reports() {}

    public static Report createReport(History history) {
        RunHeader header = history.getHeader();
        Workload workload = history.getWorkload();
        CompletableFuture<List<Verdict>> verdicts =
                CompletableFuture.supplyAsync(() -> header.external() ? List.of() : Checker.checkPromises(history));
        Set<String> names = new LinkedHashSet<>(header.scenario().models().stream()
                .map(Scenario.ModelGroup::name)
                .toList());
        names.addAll(header.scenario().expect().keySet());
        Map<String, GroupStatistics> statistics = new LinkedHashMap<>();
        List<List<GroupStatistics>> statisticsByModel = workload.getModels().stream()
                .<List<GroupStatistics>>map(model -> new ArrayList<>())
                .toList();
        for (String name : names) {
            GroupStatistics group = new GroupStatistics(history, name);
            statistics.put(name, group);
            workload.selectModels(name)
                    .forEach(model -> statisticsByModel.get(model.index()).add(group));
        }
        FaultTimeline faults = new FaultTimeline(history);
        SlotTimeStatistics slotStatistics = new SlotTimeStatistics(history, faults);
        SurgeStatistics surges = new SurgeStatistics(history, slotStatistics);
        ShortageStatistics shortages = new ShortageStatistics(history);
        ModelStatistics models = new ModelStatistics(history);
        Latencies lag = new Latencies();
        int[] attemptsBySecond = new int[history.countSeconds()];
        history.forEachAttempt(attempt -> {
            statisticsByModel.get(attempt.model).forEach(group -> group.addAttempt(attempt));
            slotStatistics.addAttempt(attempt);
            surges.addAttempt(attempt);
            shortages.addAttempt(attempt);
            models.addAttempt(attempt);
            int second = history.findSecond(attempt.sentMicros);
            if (second >= 0 && second < attemptsBySecond.length) {
                attemptsBySecond[second]++;
                if (attempt.attemptIndex == 0) {
                    lag.addMicros(attempt.sentMicros - attempt.scheduledMicros);
                }
            }
        });

        PlacementStatistics placement = new PlacementStatistics(history, faults);
        List<Report.Group> groups = statistics.entrySet().stream()
                .map(entry -> entry.getValue().createGroup(placement.listReadyReplicas(entry.getKey())))
                .toList();
        Goals evaluation = new Goals(models);
        for (Report.Group group : groups) {
            Scenario.Expectation expected = header.scenario().expect().get(group.name());
            if (expected != null) {
                Scenario.ModelGroup modelGroup =
                        workload.selectModels(group.name()).getFirst().group();
                evaluation.addGroup(
                        group,
                        Objects.requireNonNull(statistics.get(group.name())),
                        second -> surges.computeBound(modelGroup, second),
                        expected);
            }
        }
        shortages.listShortages().forEach(evaluation::addShortage);
        List<Report.Crossing> crossings = ResourceStatistics.listCrossings(history);
        crossings.stream()
                .filter(crossing -> !crossing.hop().equals("artifact"))
                .forEach(crossing -> evaluation.addMaximum(
                        "pool",
                        "max_cross_zone_ratio[" + crossing.hop() + "]",
                        crossing.healthyRatio(),
                        header.scenario().pool().maxCrossZoneRatio()));
        Report.Churn churn = summarizeChurn(history);
        for (ScenarioEvent event : header.scenario().events()) {
            if (churn != null && event instanceof ScenarioEvent.Churn planned) {
                evaluation.addMaximum(
                        planned.model(), "acknowledged_p99_ms", churn.p99Ms(), planned.acknowledgedP99Ms());
            }
        }
        List<Report.Goal> goals = evaluation.getGoals();
        Report.SlotTime slotTime = slotStatistics.createSlotTime();
        List<String> errors = listErrors(history, slotTime);
        errors.addAll(shortages.listErrors());
        boolean enforced = header.scale() >= 1 && !header.external();
        boolean passed = errors.isEmpty()
                && verdicts.join().stream().noneMatch(verdict -> verdict.status() == Verdict.Status.VIOLATED)
                && (!enforced || goals.stream().allMatch(Report.Goal::met));
        long attemptCount = Arrays.stream(attemptsBySecond).asLongStream().sum();
        Started started = history.selectEvents(Started.class).getFirst();
        return new Report(
                FORMAT_VERSION,
                passed,
                header,
                errors,
                verdicts.join(),
                enforced,
                goals,
                groups,
                surges.listSurges(groups),
                slotTime,
                new Report.Generator(
                        attemptCount,
                        Arrays.stream(attemptsBySecond).max().orElse(0),
                        lag.computePercentileMs(50),
                        lag.computePercentileMs(99),
                        lag.computeFiniteMaximumMs(),
                        (double) history.computeClockErrorMicros() / 1000),
                new Report.StartUp(
                        started.unixMs(),
                        started.clusterStartS(),
                        started.pinnedReadyS(),
                        started.warmUpS(),
                        started.settled(),
                        placement.getPrefetch()),
                ResourceStatistics.computeCpu(history, attemptCount),
                ResourceStatistics.computeMemory(history),
                placement.createPlacement(),
                ResourceStatistics.computeStore(history),
                ResourceStatistics.sumProxyCounts(history),
                placement.listChanges(),
                groupFaults(history, faults),
                shortages.listShortages(),
                Limits.listLimits(history, lag.computePercentileMs(99)),
                crossings,
                churn);
    }

    private static Report.@Nullable Churn summarizeChurn(History history) {
        List<HistoryEvent.ModelChanged> changes = history.selectEvents(HistoryEvent.ModelChanged.class);
        Latencies latencies = new Latencies();
        changes.forEach(change -> latencies.addMicros(
                change.acknowledgedMicros() == RunClock.NEVER
                        ? RunClock.NEVER
                        : change.acknowledgedMicros() - change.scheduledMicros()));
        return changes.isEmpty()
                ? null
                : new Report.Churn(
                        changes.size(), latencies.computePercentileMs(50), latencies.computePercentileMs(99));
    }

    private static List<String> listErrors(History history, Report.SlotTime slotTime) {
        List<String> errors = new ArrayList<>(history.selectEvents(RunError.class).stream()
                .map(error -> "at " + history.convertToSeconds(error.atMicros()) + " s: " + error.message())
                .toList());
        int finishedCount = history.selectEvents(Finished.class).size();
        if (finishedCount != history.getHeader().sourceCount()) {
            errors.add("only " + finishedCount + " of the run's "
                    + history.getHeader().sourceCount() + " histories are present and complete");
        }
        if (Math.max(slotTime.meanShare(), slotTime.peakShare()) > 1
                && !history.getHeader().external()) {
            errors.add("the results needed more compute time than the live workers had slot time: "
                    + slotTime.meanShare() + " times that in all, and " + slotTime.peakShare()
                    + " times in the window from " + slotTime.peakAtS() + " s");
        }
        return errors;
    }

    /** Joins the faults of one kind that began within the same second. */
    private static List<Report.Fault> groupFaults(History history, FaultTimeline faults) {
        Map<String, List<FaultTimeline.Fault>> batches = new LinkedHashMap<>();
        faults.getFaults()
                .forEach(fault -> batches.computeIfAbsent(
                                history.findSecond(fault.interval().fromMicros() + RunClock.SECOND / 2) + " "
                                        + fault.action() + fault.role(),
                                key -> new ArrayList<>())
                        .add(fault));
        return batches.values().stream()
                .map(batch -> {
                    long untilMicros = batch.stream()
                            .mapToLong(fault -> fault.interval().toMicros())
                            .max()
                            .orElseThrow();
                    FaultTimeline.Fault first = batch.getFirst();
                    return new Report.Fault(
                            history.convertToSeconds(first.interval().fromMicros()),
                            untilMicros >= RunClock.NEVER ? null : history.convertToSeconds(untilMicros),
                            first.action().getLabel(),
                            first.role().getLabel(),
                            batch.stream().map(FaultTimeline.Fault::node).toList());
                })
                .toList();
    }

    static double roundFigure(double value) {
        return Math.rint(value * 1000) / 1000;
    }

    /** Writes the report in each of its forms. */
    public static void writeReport(Report report, Path directory) {
        try {
            Directories.createDirectory(directory);
            Files.writeString(
                    directory.resolve("report.json"),
                    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(report) + "\n");
            Files.writeString(directory.resolve("report.html"), HtmlReport.formatPage(report));
            Files.writeString(directory.resolve("plot.svg"), HtmlReport.formatOverview(report));
            Files.writeString(directory.resolve("summary.txt"), TextSummary.formatReport(report));
        } catch (IOException e) {
            throw new OperationFailedException(
                    "cannot write the report to " + directory + ": " + ErrorMessages.describeError(e), e);
        }
    }
}
