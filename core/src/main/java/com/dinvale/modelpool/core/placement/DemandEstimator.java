package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.LinkedHashMap;
import java.util.Map;

/** One model's offered rate, from the reports of all gateways. It follows a surge at once, and ignores Poisson noise. */
final class DemandEstimator {
    /** A model without a request for this long has no demand. */
    static final long IDLE_NANOS = 5_000_000_000L;

    private static final double REPORT_SECONDS = 0.05;

    /** A gateway that has not listed the model for this long has no traffic for it. */
    private static final long REPORT_EXPIRY_NANOS = 120_000_000;

    private static final double SIGNIFICANT_DEVIATIONS = 3;

    /** The rate of a gateway's last report, and the lower of that and the rate of the report before it. */
    private record GatewaySample(double rate, double sustainedRate, long nanos) {}

    private final Map<String, GatewaySample> samplesByGateway = new LinkedHashMap<>();

    /** As {@link #offered}, but raised at once by a surge. */
    private final DecayingRate estimate = new DecayingRate(2);

    final DecayingRate offered = new DecayingRate(2);
    final DecayingRate popularity = new DecayingRate(60);
    final DecayingRate quotaRefusals = new DecayingRate(2);
    final DecayingRate capacityRefusals = new DecayingRate(2);
    final DecayingRate loadingRefusals = new DecayingRate(2);
    final DecayingRate fallbacks = new DecayingRate(2);

    /** Requests that were refused for capacity or missed their deadline, and all requests, since the last reset. */
    long shortfallCount;

    long offeredCount;
    private boolean requested;
    private long lastRequestNanos;

    void recordDemand(String gatewayId, ModelDemand demand, long intervalNanos, long nowNanos) {
        // A surge must last for two reports. One burst does not count, nor does the backlog of a paused gateway.
        double rate = demand.getOfferedCount() / Math.max(intervalNanos / 1e9, REPORT_SECONDS / 2);
        GatewaySample previous = samplesByGateway.get(gatewayId);
        boolean consecutive = previous != null && nowNanos - previous.nanos() < REPORT_EXPIRY_NANOS;
        double sustainedRate = previous != null && consecutive ? Math.min(rate, previous.rate()) : 0;
        samplesByGateway.put(gatewayId, new GatewaySample(rate, sustainedRate, nowNanos));
        estimate.addCount(demand.getOfferedCount(), nowNanos);
        offered.addCount(demand.getOfferedCount(), nowNanos);
        popularity.addCount(demand.getOfferedCount(), nowNanos);
        quotaRefusals.addCount(demand.getQuotaRefusalCount(), nowNanos);
        capacityRefusals.addCount(demand.getCapacityRefusalCount(), nowNanos);
        loadingRefusals.addCount(demand.getLoadingRefusalCount(), nowNanos);
        fallbacks.addCount(demand.getFallbackCount(), nowNanos);
        shortfallCount += (long) demand.getCapacityRefusalCount() + demand.getFallbackCount();
        offeredCount += demand.getOfferedCount();
        if (demand.getOfferedCount() > 0 || demand.getWaitingCount() > 0) {
            requested = true;
            lastRequestNanos = nowNanos;
        }
    }

    boolean wasRequestedWithin(long nanos, long nowNanos) {
        return requested && nowNanos - lastRequestNanos < nanos;
    }

    /** Returns the mean of the last seconds, or the rate of the last 100 ms if that is significantly higher. */
    double estimateRate(long nowNanos) {
        if (!wasRequestedWithin(IDLE_NANOS, nowNanos)) {
            return 0;
        }
        samplesByGateway.values().removeIf(sample -> nowNanos - sample.nanos() >= REPORT_EXPIRY_NANOS);
        double recent = 0;
        for (GatewaySample sample : samplesByGateway.values()) {
            recent += sample.sustainedRate();
        }
        double mean = estimate.getRate(nowNanos);
        if (recent - mean
                > SIGNIFICANT_DEVIATIONS * Math.sqrt(Math.max(mean, 1 / REPORT_SECONDS) / (2 * REPORT_SECONDS))) {
            estimate.setRate(recent, nowNanos);
            return recent;
        }
        return Math.max(0.01, mean);
    }

    /** Events per second, weighted exponentially by age. */
    static final class DecayingRate {
        private final double timeConstantSeconds;
        private double rate;
        private long updatedNanos;

        DecayingRate(double timeConstantSeconds) {
            this.timeConstantSeconds = timeConstantSeconds;
        }

        void addCount(double count, long nowNanos) {
            if (count > 0) {
                setRate(getRate(nowNanos) + count / timeConstantSeconds, nowNanos);
            }
        }

        void setRate(double next, long nowNanos) {
            rate = next;
            updatedNanos = nowNanos;
        }

        double getRate(long nowNanos) {
            return rate == 0 ? 0 : rate * StrictMath.exp((updatedNanos - nowNanos) / 1e9 / timeConstantSeconds);
        }
    }
}
