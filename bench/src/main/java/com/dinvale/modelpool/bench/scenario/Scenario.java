package com.dinvale.modelpool.bench.scenario;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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

    /** The 99th percentile of the standard normal distribution. */
    static final double NORMAL_P99 = 2.3263478740408408;

    /**
     * The shape of the cluster.
     *
     * @param zones 0 for none
     * @param maxCrossZoneRatio a goal for the request bytes before the first fault
     */
    public record Pool(
            int workers,
            int gateways,
            int workerSlots,
            double workerMemoryMib,
            int workerMaxModels,
            int zones,
            @Nullable Double maxCrossZoneRatio) {}

    /**
     * A model, or several with the same values.
     *
     * @param count 0 for a single model that has the group's name
     * @param sizeP99Mib the 99th percentile of log-normal sizes, whose median is {@code sizeMib}; 0 if all are equal
     * @param loadMsPerMib added to {@code loadMs}, whatever the size scale
     * @param prefetch null for the pool's default
     * @param isolation null for the pool's default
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
            @Nullable Boolean prefetch,
            double sizeP99Mib,
            double loadMsPerMib,
            @Nullable String isolation) {
        public boolean hasCriticalPriority() {
            return priority.equals("critical");
        }

        public boolean mayShareProcess() {
            return "shared".equals(isolation) && !hasCriticalPriority() && reserveSlots == 0 && minReplicas == 0;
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
            @Nullable Retry retry,
            @Nullable Sessions sessions,
            @Nullable Tenants tenants) {
        /** Log-normal sizes are cut here, below gRPC's default message limit of 4 MiB. */
        public static final int MAX_LOG_NORMAL_BYTES = 4_000_000;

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

    /**
     * Requests come in sessions of log-normal length, each for one model.
     *
     * @param intervalMs the mean gap between the requests of a session
     * @param coldShare the sessions that take a model that no earlier one used; the others take a recent session's
     */
    public record Sessions(double meanRequests, int minRequests, int maxRequests, double intervalMs, double coldShare) {
        /** Returns the standard deviation of the lengths' logarithm, with which the limits are about the 1st and 99th percentile. */
        public double computeSigma() {
            return Math.log((double) maxRequests / minRequests) / (2 * NORMAL_P99);
        }
    }

    /** Tenants by a Zipf law, and one further tenant that offers {@code heavyShare} of the requests. */
    public record Tenants(int count, double zipf, double heavyShare) {}

    public record Retry(int maxAttempts, double timeoutMs, double backoffMs, boolean sameId) {}

    public record Expectation(
            @Nullable Double p99Ms,
            @Nullable Double worstSecondP99Ms,
            @Nullable Double minSuccessRatio,
            @Nullable Double maxDeadlineRatio,
            @Nullable Double coldP99Ms,
            @Nullable Double minFairTenantSuccessRatio,
            @Nullable ModelGoal eachModel,
            List<GoodputGoal> minGoodputRps,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<WindowGoal> windows) {}

    /** {@code minShare} of the models with {@code minRequests} or more, and each popularity decile of the rest, reach {@code minSuccessRatio}. */
    public record ModelGoal(double minSuccessRatio, int minRequests, double minShare) {}

    /** Goals for the requests that were scheduled in a range of seconds. */
    public record WindowGoal(
            int fromS,
            int toS,
            @Nullable Double p99Ms,
            @Nullable Double minSuccessRatio) {}

    public record GoodputGoal(int fromS, int toS, double rps) {}
}
