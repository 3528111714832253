package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.check.Checker;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Action;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.Scenario.ModelGroup;
import com.dinvale.modelpool.bench.scenario.Scenario.RateStep;
import com.dinvale.modelpool.bench.scenario.ScenarioEvent;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The figures of each surge. Its goodput bound comes from the scenario and the faults, never from the pool's replicas. */
final class SurgeStatistics {
    private static final double MIN_RATE_FACTOR = 2;
    private static final double RAMP_SHARE = 0.9;
    private static final int COMPARED_SECONDS = 15;
    private static final int TENTHS = 10;

    private final History history;
    private final Workload workload;
    private final Scenario scenario;
    private final SlotTimeStatistics slotTime;
    private final List<Step> steps = new ArrayList<>();

    /** By group, and by tenth of a second. */
    private final Map<String, int[]> goodputByGroup = new HashMap<>();

    private record Step(ModelGroup group, int second, Latencies criticalBefore, Latencies criticalDuring) {}

    SurgeStatistics(History history, SlotTimeStatistics slotTime) {
        this.history = history;
        this.slotTime = slotTime;
        workload = history.getWorkload();
        scenario = workload.getScenario();
        for (int second = 1; second < history.countSeconds(); second++) {
            for (ModelGroup group : scenario.models()) {
                double rate = computeOfferedRate(group, second);
                if (rate > 0 && rate >= MIN_RATE_FACTOR * computeOfferedRate(group, second - 1)) {
                    steps.add(new Step(group, second, new Latencies(), new Latencies()));
                    goodputByGroup.putIfAbsent(group.name(), new int[TENTHS * history.countSeconds()]);
                }
            }
        }
    }

    void addAttempt(Attempt attempt) {
        Workload.Model model = workload.getModels().get(attempt.model);
        int[] goodput = goodputByGroup.get(model.group().name());
        long tenth = Math.floorDiv(attempt.endMicros - history.getStartMicros(), RunClock.SECOND / TENTHS);
        if (goodput != null && tenth >= 0 && tenth < goodput.length && Checker.isSuccess(attempt, model)) {
            goodput[(int) tenth]++;
        }
        int second = history.findSecond(attempt.scheduledMicros);
        if (!attempt.last || second < 0 || !model.group().hasCriticalPriority()) {
            return;
        }
        for (Step step : steps) {
            if (second >= step.second - COMPARED_SECONDS && second < step.second + COMPARED_SECONDS) {
                (second < step.second ? step.criticalBefore : step.criticalDuring).addRequest(attempt);
            }
        }
    }

    List<Report.Surge> listSurges(List<Report.Group> groups) {
        return steps.stream()
                .map(step -> createSurge(
                        step, groups.get(scenario.models().indexOf(step.group)).series()))
                .toList();
    }

    private Report.Surge createSurge(Step step, Report.Series series) {
        ModelGroup group = step.group;
        double surgeRate = computeOfferedRate(group, step.second);
        int endSecond = IntStream.range(step.second, history.countSeconds())
                .filter(second -> computeOfferedRate(group, second) < surgeRate)
                .findFirst()
                .orElse(history.countSeconds());
        double reserveRate = Math.min(surgeRate, countMembers(group) * group.reserveSlots() * 1000 / group.computeMs());
        double lowestGoodput = Double.POSITIVE_INFINITY;
        double refusedWithinQuota = 0;
        double boundRps = 0;
        boolean reached = false;
        for (int second = step.second; second < endSecond && !reached; second++) {
            int offered = series.offered().get(second);
            refusedWithinQuota += Math.min(offered, computeQuota(group, second))
                    - (offered - series.refused().get(second));
            boundRps = computeBound(group, second);
            reached = series.goodput().get(second) >= RAMP_SHARE * boundRps;
            // The first second's results lag its requests by one compute time.
            if (second > step.second) {
                lowestGoodput = Math.min(lowestGoodput, series.goodput().get(second));
            }
        }
        return new Report.Surge(
                group.name(),
                step.second,
                Math.rint(boundRps),
                findRampS(step, endSecond),
                Math.max(0, Math.round(refusedWithinQuota)),
                reserveRate > 0 && Double.isFinite(lowestGoodput)
                        ? Reports.roundFigure(lowestGoodput / reserveRate)
                        : null,
                step.criticalBefore.computePercentileMs(99),
                step.criticalDuring.computePercentileMs(99));
    }

    /** One tenth of a second may reach the bound by chance, so the second that begins with it must do so too. */
    private @Nullable Double findRampS(Step step, int endSecond) {
        int[] goodput = Objects.requireNonNull(goodputByGroup.get(step.group.name()));
        for (int second = step.second; second < endSecond; second++) {
            double minRps = RAMP_SHARE * computeBound(step.group, second);
            for (int tenth = TENTHS * second;
                    tenth <= Math.min(TENTHS * (second + 1) - 1, TENTHS * (endSecond - 1));
                    tenth++) {
                if (TENTHS * goodput[tenth] >= minRps
                        && Arrays.stream(goodput, tenth, tenth + TENTHS).sum() >= minRps) {
                    return (double) (tenth + 1 - TENTHS * step.second) / TENTHS;
                }
            }
        }
        return null;
    }

    /** Returns the group's demand, or else what the slots allow that the other groups neither use nor own exclusively. */
    double computeBound(ModelGroup group, int second) {
        double freeSlots = slotTime.computeLiveSlotSeconds(second, second + 1);
        for (ModelGroup other : scenario.models()) {
            double exclusiveSlots =
                    other.hasCriticalPriority() ? countMembers(other) * Math.ceil(other.reserveSlots()) : 0;
            freeSlots -= other.equals(group)
                    ? 0
                    : Math.max(exclusiveSlots, computeDemand(other, second) * other.computeMs() / 1000);
        }
        double slots = Math.max(freeSlots, countMembers(group) * group.reserveSlots());
        return group.computeMs() == 0
                ? computeDemand(group, second)
                : Math.min(computeDemand(group, second), slots * 1000 / group.computeMs());
    }

    private double computeDemand(ModelGroup group, int second) {
        return Math.min(computeOfferedRate(group, second), computeQuota(group, second));
    }

    private double computeOfferedRate(ModelGroup group, int second) {
        return scenario.traffic().stream()
                .filter(traffic -> workload.selectModels(traffic.model())
                        .getFirst()
                        .group()
                        .equals(group))
                .mapToDouble(traffic -> traffic.rate().stream()
                        .filter(step -> step.fromS() <= second)
                        .mapToDouble(RateStep::rps)
                        .reduce((_, later) -> later)
                        .orElse(0))
                .sum();
    }

    /** Returns the sum of the members' quotas. */
    private double computeQuota(ModelGroup group, int second) {
        return workload.selectModels(group.name()).stream()
                .mapToDouble(model -> {
                    double quotaRps = group.quotaRps();
                    for (ScenarioEvent event : scenario.events()) {
                        if (event instanceof ScenarioEvent.Change change
                                && change.action() == Action.SET_QUOTA
                                && change.atS() <= second
                                && (change.model().equals(group.name())
                                        || change.model().equals(model.name()))) {
                            quotaRps = change.quotaRps();
                        }
                    }
                    return quotaRps;
                })
                .sum();
    }

    private static int countMembers(ModelGroup group) {
        return Math.max(1, group.count());
    }
}
