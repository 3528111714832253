package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** One model's offered rate, from the reports of all gateways. It follows a surge at once, and ignores Poisson noise. */
public final class DemandEstimator {
    /** The rates that operators see, with the count of each in a report. */
    public enum Rate {
        OFFERED,
        QUOTA_REFUSALS,
        CAPACITY_REFUSALS,
        LOADING_REFUSALS,
        FALLBACKS;

        private int getCount(ModelDemand demand) {
            return switch (this) {
                case OFFERED -> demand.getOfferedCount();
                case QUOTA_REFUSALS -> demand.getQuotaRefusalCount();
                case CAPACITY_REFUSALS -> demand.getCapacityRefusalCount();
                case LOADING_REFUSALS -> demand.getLoadingRefusalCount();
                case FALLBACKS -> demand.getFallbackCount();
            };
        }
    }

    /** The requests per second of a model that is not idle, at least. */
    static final double MIN_RATE = (double) SECOND / DEMAND.idleNanos();

    private final Map<String, GatewayWindow> windowsByGateway = new LinkedHashMap<>();
    private final Map<Rate, DecayingRate> rates = new EnumMap<>(Rate.class);
    /** As {@link Rate#OFFERED}, but raised at once by a surge. */
    private final DecayingRate estimate = new DecayingRate(DEMAND.meanSeconds());

    private final DecayingRate popularity = new DecayingRate(DEMAND.popularitySeconds());
    private final Map<String, Long> requestNanosByGateway = new HashMap<>();

    /** The seconds per second that each gateway's reports have covered; above 1 only if they arrive late and together. */
    private final Map<String, DecayingRate> coverageByGateway = new HashMap<>();

    private boolean requested;
    private long lastRequestNanos;

    DemandEstimator() {
        Stream.of(Rate.values()).forEach(rate -> rates.put(rate, new DecayingRate(DEMAND.meanSeconds())));
    }

    /** Returns events per second, over the last few seconds. */
    public double getRate(Rate rate, long nowNanos) {
        return Objects.requireNonNull(rates.get(rate)).getRate(nowNanos);
    }

    /** Returns the requests of about the last minute. */
    public double countRecentRequests(long nowNanos) {
        return popularity.getRate(nowNanos) * DEMAND.popularitySeconds();
    }

    public boolean wasRequestedWithin(long nanos, long nowNanos) {
        return requested && nowNanos - lastRequestNanos < nanos;
    }

    public boolean isIdle(long nowNanos) {
        return !wasRequestedWithin(DEMAND.idleNanos(), nowNanos);
    }

    /** Returns whether the model is not idle at that gateway. */
    public boolean isRequestedAt(String gatewayId, long nowNanos) {
        Long nanos = requestNanosByGateway.get(gatewayId);
        return nanos != null && nowNanos - nanos < DEMAND.idleNanos();
    }

    void recordDemand(String gatewayId, ModelDemand demand, long intervalNanos, long nowNanos) {
        windowsByGateway
                .computeIfAbsent(gatewayId, _ -> new GatewayWindow())
                .addReport(demand.getOfferedCount(), intervalNanos, nowNanos);
        estimate.addCount(demand.getOfferedCount() * takeWeight(gatewayId, intervalNanos, nowNanos), nowNanos);
        popularity.addCount(demand.getOfferedCount(), nowNanos);
        rates.forEach((rate, value) -> value.addCount(rate.getCount(demand), nowNanos));
        if (demand.getOfferedCount() > 0 || demand.getWaitingCount() > 0) {
            requested = true;
            requestNanosByGateway.put(gatewayId, nowNanos);
            lastRequestNanos = nowNanos;
        }
    }

    /** Returns the share of a report that counts toward the mean. A backlog of reports describes the past, and no surge. */
    private double takeWeight(String gatewayId, long intervalNanos, long nowNanos) {
        DecayingRate coverage =
                coverageByGateway.computeIfAbsent(gatewayId, _ -> new DecayingRate(DEMAND.meanSeconds()));
        double seconds = (double) Math.max(1, intervalNanos) / SECOND;
        double uncoveredSeconds =
                (1 - coverage.getRate(nowNanos)) * DEMAND.meanSeconds() + (double) DEMAND.windowNanos() / SECOND;
        double weight = Math.clamp(uncoveredSeconds / seconds, 0, 1);
        coverage.addCount(weight * seconds, nowNanos);
        return weight;
    }

    /** Returns the mean of the last seconds, or the rate of the last two windows if that is significantly higher. */
    double estimateRate(long nowNanos) {
        if (isIdle(nowNanos)) {
            return 0;
        }
        windowsByGateway.values().removeIf(window -> nowNanos - window.lastReportNanos > DEMAND.windowExpiryNanos());
        requestNanosByGateway.values().removeIf(nanos -> nowNanos - nanos >= DEMAND.idleNanos());
        coverageByGateway.keySet().retainAll(requestNanosByGateway.keySet());
        double recent = 0;
        for (GatewayWindow window : windowsByGateway.values()) {
            recent += window.sustainedRate;
        }
        double mean = estimate.getRate(nowNanos);
        double windowsPerSecond = (double) SECOND / DEMAND.windowNanos();
        if (recent - mean
                > DEMAND.surgeDeviations() * Math.sqrt(Math.max(mean, windowsPerSecond) * windowsPerSecond / 2)) {
            estimate.raiseRate(recent, nowNanos);
            return recent;
        }
        return Math.max(mean, MIN_RATE);
    }

    /**
     * One gateway's reports, joined into windows, because it reports early while requests wait for a load. A surge must
     * last for two windows, so neither one burst nor the backlog of a paused gateway counts.
     */
    private static final class GatewayWindow {
        private long lastReportNanos;
        private double sustainedRate;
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
            if (spanNanos >= DEMAND.minWindowNanos()) {
                double rate = (double) count * SECOND / spanNanos;
                sustainedRate = Math.min(rate, lastRate);
                lastRate = rate;
                count = 0;
                spanNanos = 0;
            }
        }
    }
}
