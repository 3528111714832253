package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Compares a run's figures with the scenario's goals. */
final class Goals {
    private final List<Report.Goal> goals = new ArrayList<>();
    private final ModelStatistics models;

    Goals(ModelStatistics models) {
        this.models = models;
    }

    List<Report.Goal> getGoals() {
        return goals;
    }

    /** {@code boundBySecond} is the goodput that the scenario allows the group. */
    void addGroup(
            Report.Group group,
            GroupStatistics statistics,
            IntToDoubleFunction boundBySecond,
            Scenario.Expectation expected) {
        String name = group.name();
        int firstIndex = goals.size();
        addMaximum(name, "p99_ms", group.p99Ms(), expected.p99Ms());
        addMaximum(name, "worst_second_p99_ms", group.worstSecondP99Ms(), expected.worstSecondP99Ms());
        addMinimum(name, "min_success_ratio", group.successRatio(), expected.minSuccessRatio());
        addMaximum(name, "max_deadline_ratio", group.deadlineRatio(), expected.maxDeadlineRatio());
        for (Scenario.GoodputGoal goal : expected.minGoodputRps()) {
            double goodput = group.series().goodput().subList(goal.fromS(), goal.toS()).stream()
                    .mapToInt(Integer::intValue)
                    .average()
                    .orElse(0);
            goals.add(new Report.Goal(
                    name,
                    "min_goodput_rps[" + goal.fromS() + "," + goal.toS() + "]",
                    Reports.roundFigure(goodput),
                    Reports.roundFigure(goal.rps()),
                    goodput >= goal.rps()));
        }
        for (Scenario.WindowGoal window : expected.windows()) {
            String range = "[" + window.fromS() + "," + window.toS() + "]";
            addMaximum(name, "p99_ms" + range, statistics.computeP99Ms(window.fromS(), window.toS()), window.p99Ms());
            addMinimum(
                    name,
                    "min_success_ratio" + range,
                    statistics.computeSuccessRatio(window.fromS(), window.toS()),
                    window.minSuccessRatio());
        }
        addMaximum(name, "cold_p99_ms", models.computeColdP99Ms(name), expected.coldP99Ms());
        if (expected.minFairTenantSuccessRatio() != null) {
            addMinimum(
                    name,
                    "min_fair_tenant_success_ratio",
                    statistics.getTenants().computeWorstFairRatio(boundBySecond),
                    expected.minFairTenantSuccessRatio());
        }
        Scenario.ModelGoal eachModel = expected.eachModel();
        if (eachModel != null) {
            Double share = models.computePassingShare(name, eachModel);
            Double decileRatio = models.computeWorstDecileRatio(name, eachModel);
            if (share != null || decileRatio == null) {
                addMinimum(
                        name,
                        "each_model.min_share",
                        Objects.requireNonNullElse(share, Double.NaN),
                        eachModel.minShare());
            }
            if (decileRatio != null) {
                addMinimum(name, "each_model.worst_decile", decileRatio, eachModel.minSuccessRatio());
            }
        }
        if (group.offered() == 0) {
            // Without a request there is no evidence for any goal.
            goals.subList(firstIndex, goals.size())
                    .replaceAll(goal -> new Report.Goal(name, goal.measure(), goal.actual(), goal.limit(), false));
        }
    }

    void addShortage(Report.Shortage shortage) {
        if (shortage.resultShare() != null && shortage.limit().minResultShare() > 0) {
            addMinimum(
                    "pool",
                    "min_result_share[" + Math.round(shortage.atS()) + "," + Math.round(shortage.untilS()) + "]",
                    shortage.resultShare(),
                    shortage.limit().minResultShare());
        }
    }

    void addMaximum(String name, String measure, double actual, @Nullable Double limit) {
        if (limit != null) {
            goals.add(new Report.Goal(name, measure, actual, limit, actual <= limit));
        }
    }

    private void addMinimum(String name, String measure, double actual, @Nullable Double limit) {
        if (limit != null) {
            goals.add(new Report.Goal(name, measure, actual, limit, actual >= limit));
        }
    }
}
