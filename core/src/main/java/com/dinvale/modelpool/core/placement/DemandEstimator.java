package com.dinvale.modelpool.core.placement;

import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.LinkedHashMap;
import java.util.Map;

/** One model's offered rate, from the reports of all gateways. It follows a surge at once, and ignores Poisson noise. */
final class DemandEstimator {
    /** A model without a request for this long has no demand. */
    static final long IDLE_NANOS = 5_000_000_000L;

    private static final double WINDOW_SECONDS = 0.05;

    /** A gateway that has not listed the model for this long has no traffic for it. */
    private static final long REPORT_EXPIRY_NANOS = 120_000_000;

    private static final double SIGNIFICANT_DEVIATIONS = 3;

    private final Map<String, GatewayWindow> windowsByGateway = new LinkedHashMap<>();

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
        windowsByGateway
                .computeIfAbsent(gatewayId, unused -> new GatewayWindow())
                .addReport(demand.getOfferedCount(), intervalNanos, nowNanos);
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
        windowsByGateway.values().removeIf(window -> nowNanos - window.lastReportNanos >= REPORT_EXPIRY_NANOS);
        double recent = 0;
        for (GatewayWindow window : windowsByGateway.values()) {
            recent += window.sustainedRate;
        }
        double mean = estimate.getRate(nowNanos);
        if (recent - mean
                > SIGNIFICANT_DEVIATIONS * Math.sqrt(Math.max(mean, 1 / WINDOW_SECONDS) / (2 * WINDOW_SECONDS))) {
            estimate.raiseRate(recent, nowNanos);
            return recent;
        }
        return Math.max(0.01, mean);
    }

    /**
     * One gateway's reports, joined into windows, because it reports early while requests wait for a load. A surge must last for two windows, so neither one burst nor the backlog of a paused gateway counts.
     */
    private static final class GatewayWindow {
        long lastReportNanos;
        double sustainedRate;
        private double lastRate;
        private long count;
        private long spanNanos;
        private boolean started;

        void addReport(int offeredCount, long intervalNanos, long nowNanos) {
            // Reports that did not list the model are part of the window too.
            spanNanos += started ? Math.max(intervalNanos, nowNanos - lastReportNanos) : intervalNanos;
            count += offeredCount;
            started = true;
            lastReportNanos = nowNanos;
            if (spanNanos >= 0.8 * WINDOW_SECONDS * 1e9) {
                double rate = count * 1e9 / spanNanos;
                sustainedRate = Math.min(rate, lastRate);
                lastRate = rate;
                count = 0;
                spanNanos = 0;
            }
        }
    }
}
