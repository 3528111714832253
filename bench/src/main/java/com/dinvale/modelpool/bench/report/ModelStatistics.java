package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.bench.check.Checker;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.RunClock;
import com.dinvale.modelpool.bench.scenario.Scenario;
import com.dinvale.modelpool.bench.scenario.Workload;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Each model's requests, for the figures that a group's total hides. */
final class ModelStatistics {
    private static final int DECILE_COUNT = 10;

    private final History history;
    private final int[] offeredCounts;
    private final int[] successCounts;

    /** Of each model's earliest request, the warm-up included. */
    private final long[] firstScheduledMicros;

    private final long[] firstLatencyMicros;

    ModelStatistics(History history) {
        this.history = history;
        int count = history.getWorkload().getModels().size();
        offeredCounts = new int[count];
        successCounts = new int[count];
        firstScheduledMicros = new long[count];
        firstLatencyMicros = new long[count];
        Arrays.fill(firstScheduledMicros, RunClock.NEVER);
    }

    void addAttempt(Attempt attempt) {
        if (!attempt.last) {
            return;
        }
        if (attempt.scheduledMicros < firstScheduledMicros[attempt.model]) {
            firstScheduledMicros[attempt.model] = attempt.scheduledMicros;
            firstLatencyMicros[attempt.model] = Latencies.computeLatencyMicros(attempt);
        }
        if (attempt.scheduledMicros >= history.getStartMicros()) {
            offeredCounts[attempt.model]++;
            successCounts[attempt.model] +=
                    Checker.isSuccess(attempt, history.getWorkload().getModels().get(attempt.model)) ? 1 : 0;
        }
    }

    /** Returns the p99 of the first requests of the models whose first request was measured; NaN if there is none. */
    double computeColdP99Ms(String name) {
        Latencies latencies = new Latencies();
        List<Integer> models = listUsedModels(name)
                .filter(model -> firstScheduledMicros[model] >= history.getStartMicros())
                .toList();
        models.forEach(model -> latencies.addMicros(firstLatencyMicros[model]));
        return models.isEmpty() ? Double.NaN : latencies.computePercentileMs(99);
    }

    /** Returns the share of the models with enough requests that reach the goal's success ratio; null if there is none. */
    @Nullable
    Double computePassingShare(String name, Scenario.ModelGoal goal) {
        List<Integer> models = listUsedModels(name)
                .filter(model -> offeredCounts[model] >= goal.minRequests())
                .toList();
        return models.isEmpty()
                ? null
                : (double) models.stream()
                                .filter(model -> computeSuccessRatio(List.of(model)) >= goal.minSuccessRatio())
                                .count()
                        / models.size();
    }

    /** Returns the lowest success ratio among the popularity deciles of the other models; null if there is none. */
    @Nullable
    Double computeWorstDecileRatio(String name, Scenario.ModelGoal goal) {
        List<Integer> models = listUsedModels(name)
                .filter(model -> offeredCounts[model] < goal.minRequests())
                .sorted(Comparator.comparingInt(model -> offeredCounts[model]))
                .toList();
        return IntStream.range(0, DECILE_COUNT)
                .mapToObj(decile -> models.subList(
                        decile * models.size() / DECILE_COUNT, (decile + 1) * models.size() / DECILE_COUNT))
                .filter(decile -> !decile.isEmpty())
                .map(this::computeSuccessRatio)
                .min(Double::compare)
                .orElse(null);
    }

    private double computeSuccessRatio(List<Integer> models) {
        return models.stream().mapToDouble(model -> successCounts[model]).sum()
                / models.stream().mapToDouble(model -> offeredCounts[model]).sum();
    }

    private Stream<Integer> listUsedModels(String name) {
        return history.getWorkload().selectModels(name).stream()
                .map(Workload.Model::index)
                .filter(model -> offeredCounts[model] > 0);
    }
}
