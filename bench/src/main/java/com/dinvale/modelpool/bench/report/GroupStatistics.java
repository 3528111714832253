package com.dinvale.modelpool.bench.report;

import com.dinvale.modelpool.api.Outcome;
import com.dinvale.modelpool.bench.check.Checker;
import com.dinvale.modelpool.bench.history.Attempt;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.ReplyCode;
import com.dinvale.modelpool.bench.scenario.Workload.Model;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Accumulates the measured requests of a model or group. */
final class GroupStatistics {
    private final History history;
    private final String name;
    private final Model firstModel;
    private final Latencies latencies = new Latencies();
    private final Latencies refusalLatencies = new Latencies();
    private final Latencies lags = new Latencies();
    private final TimeBreakdown breakdown = new TimeBreakdown();
    private final List<Latencies> latenciesBySecond;
    private final Map<ReplyCode, Long> replies = new EnumMap<>(ReplyCode.class);
    private final TenantStatistics tenants;
    private final int[] offered;
    private final int[] attempts;
    private final int[] goodput;
    private final int[] refused;
    private final int[] failed;

    GroupStatistics(History history, String name) {
        this.history = history;
        this.name = name;
        firstModel = history.getWorkload().selectModels(name).getFirst();
        int seconds = history.countSeconds();
        latenciesBySecond = Stream.generate(Latencies::new).limit(seconds).toList();
        tenants = new TenantStatistics(seconds);
        offered = new int[seconds];
        attempts = new int[seconds];
        goodput = new int[seconds];
        refused = new int[seconds];
        failed = new int[seconds];
    }

    void addAttempt(Attempt attempt) {
        boolean success = Checker.isSuccess(attempt, firstModel);
        int endSecond = history.findSecond(attempt.endMicros);
        if (success && endSecond >= 0 && endSecond < goodput.length) {
            goodput[endSecond]++;
        }
        int second = history.findSecond(attempt.scheduledMicros);
        if (second < 0 || second >= offered.length) {
            return;
        }
        attempts[second]++;
        if (attempt.attemptIndex == 0) {
            lags.addMicros(attempt.sentMicros - attempt.scheduledMicros);
        }
        boolean refusal = attempt.code.hasOutcome(Outcome.OVERLOAD);
        if (refusal) {
            refusalLatencies.addMicros(attempt.endMicros - attempt.sentMicros);
        }
        if (!attempt.last) {
            return;
        }
        offered[second]++;
        tenants.addRequest(second, attempt.tenant, success);
        replies.merge(attempt.code, 1L, Long::sum);
        if (!success) {
            (refusal ? refused : failed)[second]++;
        }
        if (attempt.code == ReplyCode.RESULT) {
            breakdown.addResult(attempt);
        }
        latencies.addRequest(attempt);
        latenciesBySecond.get(second).addRequest(attempt);
    }

    TenantStatistics getTenants() {
        return tenants;
    }

    double computeP99Ms(int fromS, int toS) {
        Latencies merged = new Latencies();
        latenciesBySecond.subList(fromS, toS).forEach(merged::addAll);
        return merged.computePercentileMs(99);
    }

    /** Returns NaN if no request was scheduled in the range. */
    double computeSuccessRatio(int fromS, int toS) {
        return 1
                - IntStream.range(fromS, toS)
                                .mapToDouble(second -> refused[second] + failed[second])
                                .sum()
                        / Arrays.stream(offered, fromS, toS).asDoubleStream().sum();
    }

    Report.Group createGroup(List<Integer> readyReplicas) {
        List<Double> p99BySecond = latenciesBySecond.stream()
                .map(second -> second.computePercentileMs(99))
                .toList();
        double worstP99 = Collections.max(p99BySecond);
        long offeredCount = sumCounts(offered);
        long successes = offeredCount - sumCounts(refused) - sumCounts(failed);
        return new Report.Group(
                name,
                firstModel.group().priority(),
                firstModel.group().deadlineMs(),
                offeredCount,
                successes,
                offeredCount == 0 ? 1 : (double) successes / (double) offeredCount,
                (double) replies.getOrDefault(ReplyCode.DEADLINE, 0L)
                        / (double) Math.max(1, offeredCount - sumCounts(refused)),
                latencies.computePercentileMs(50),
                latencies.computePercentileMs(99),
                latencies.computePercentileMs(99.9),
                latencies.computeFinitePercentileMs(50),
                latencies.computeFinitePercentileMs(99),
                latencies.computeFiniteMaximumMs(),
                worstP99,
                p99BySecond.indexOf(worstP99),
                refusalLatencies.computePercentileMs(50),
                refusalLatencies.computePercentileMs(99),
                lags.computePercentileMs(99),
                breakdown.computeMeans(45, 55),
                breakdown.computeMeans(99, 100),
                replies,
                sumCounts(attempts),
                new Report.Series(
                        boxCounts(offered),
                        boxCounts(attempts),
                        boxCounts(goodput),
                        boxCounts(refused),
                        boxCounts(failed),
                        latenciesBySecond.stream()
                                .map(second -> second.computePercentileMs(50))
                                .toList(),
                        p99BySecond,
                        latenciesBySecond.stream()
                                .map(second -> second.computeFinitePercentileMs(99))
                                .toList(),
                        readyReplicas));
    }

    private static long sumCounts(int[] counts) {
        return IntStream.of(counts).asLongStream().sum();
    }

    static List<Integer> boxCounts(int[] counts) {
        return IntStream.of(counts).boxed().toList();
    }
}
