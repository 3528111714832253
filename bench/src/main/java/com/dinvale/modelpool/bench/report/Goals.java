package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.scenario.Scenario;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares a run's figures with the scenario's goals. */
final class Goals {
    private final List<Report.Goal> goals = new ArrayList<>();

    List<Report.Goal> getGoals() {
        return goals;
    }

    void addGroup(Report.Group group, Scenario.Expectation expected) {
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

    private void addMaximum(String name, String measure, double actual, @Nullable Double limit) {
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
