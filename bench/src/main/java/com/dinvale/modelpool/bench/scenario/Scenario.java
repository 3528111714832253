package com.dinvale.modelpool.bench.scenario;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A benchmark as its file describes it. Times are seconds from the end of the warm-up. */
public record Scenario(
        String name,
        long seed,
        double durationS,
        @Nullable Protocol protocol,
        Pool pool,
        List<ModelGroup> models,
        List<Traffic> traffic,
        List<ScenarioEvent> events,
        Map<String, Expectation> expect) {
    public static final int CONTROLLER_COUNT = 3;

    public record Pool(int workers, int gateways, int workerSlots, double workerMemoryMib, int workerMaxModels) {}

    /**
     * A model, or several with the same values.
     *
     * @param count 0 for a single model that has the group's name
     */
    public record ModelGroup(
            String name,
            int count,
            boolean scaleCount,
            String priority,
            double sizeMib,
            double computeMs,
            long loadMs,
            double deadlineMs,
            double quotaRps,
            double reserveSlots,
            int minReplicas,
            @Nullable Integer standbyReplicas) {
        public boolean hasCriticalPriority() {
            return priority.equals("critical");
        }

        public long computeDeadlineMicros() {
            return Math.round(deadlineMs * 1000);
        }
    }

    /**
     * One client service.
     *
     * @param reshuffleS 0 if popularity never changes
     * @param gatewayWeights repeated if there are more gateways
     */
    public record Traffic(
            String model,
            List<RateStep> rate,
            int payloadBytes,
            int burstSize,
            double zipf,
            double reshuffleS,
            List<Double> gatewayWeights,
            @Nullable Retry retry) {
        public double computePeakRate() {
            return rate.stream().mapToDouble(RateStep::rps).max().orElse(0);
        }
    }

    public record RateStep(double fromS, double rps) {}

    public record Retry(int maxAttempts, double timeoutMs, double backoffMs, boolean sameId) {}

    public record Expectation(
            @Nullable Double p99Ms,
            @Nullable Double worstSecondP99Ms,
            @Nullable Double minSuccessRatio,
            List<GoodputGoal> minGoodputRps) {}

    public record GoodputGoal(int fromS, int toS, double rps) {}
}
