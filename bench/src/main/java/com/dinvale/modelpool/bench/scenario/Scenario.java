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
        boolean tls,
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
     * @param prefetch null for the pool's default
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
            @Nullable Integer standbyReplicas,
            @Nullable Boolean prefetch) {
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
     * @param payloadBytes the median size
     * @param payloadP99Bytes the 99th percentile of log-normal sizes; 0 if every payload has {@code payloadBytes}
     * @param reshuffleS 0 if popularity never changes
     * @param gatewayWeights repeated if there are more gateways
     */
    public record Traffic(
            String model,
            List<RateStep> rate,
            int payloadBytes,
            int payloadP99Bytes,
            int burstSize,
            double zipf,
            double reshuffleS,
            List<Double> gatewayWeights,
            @Nullable Retry retry) {
        /** Log-normal sizes are cut here, below gRPC's default message limit of 4 MiB. */
        public static final int MAX_LOG_NORMAL_BYTES = 4_000_000;

        private static final double NORMAL_P99 = 2.3263478740408408;

        /** Returns the standard deviation of the sizes' logarithm. */
        public double computePayloadSigma() {
            return payloadP99Bytes == 0 ? 0 : Math.log((double) payloadP99Bytes / payloadBytes) / NORMAL_P99;
        }

        /** Returns the payload bytes per second at the peak rate, disregarding the cut. */
        public double computePeakByteRate() {
            return computePeakRate() * payloadBytes * Math.exp(Math.pow(computePayloadSigma(), 2) / 2);
        }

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
            @Nullable Double maxDeadlineRatio,
            List<GoodputGoal> minGoodputRps) {}

    public record GoodputGoal(int fromS, int toS, double rps) {}
}
