package com.dinvale.modelpool.core.placement.state;

import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.DEMAND;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.LIVENESS;
import static com.dinvale.modelpool.core.placement.state.PlacementThresholds.SECOND;

import com.dinvale.modelpool.api.proto.ModelDemand;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

    private static final List<Rate> ALL_RATES = List.of(Rate.values());

    /** The requests per second of a model that is not idle, at least. */
    static final double MIN_RATE = (double) SECOND / DEMAND.idleNanos();

    /** The gateways at which the model is not idle, and some at which it has become idle. */
    private final Map<String, GatewayDemand> demandsByGateway = new HashMap<>();

    /** Those with a sustained rate. Most models have none, so finding the expired ones takes no scan of all gateways. */
    private final List<GatewayDemand> sustainedDemands = new ArrayList<>();

    private final Map<Rate, DecayingRate> rates = new EnumMap<>(Rate.class);
    /** As {@link Rate#OFFERED}, but raised at once by a surge. */
    private final DecayingRate estimate = new DecayingRate(DEMAND.meanSeconds());

    private final DecayingRate popularity = new DecayingRate(DEMAND.popularitySeconds());

    private final ReuseHistory reuse;

    /** Its last replica was evicted after its last request, so only another request justifies a load. */
    private boolean displaced;

    /** The last gateway that has reported no replica that answers; empty if that has one again. */
    private String unservedGatewayId = "";

    private long firstUnservedNanos;
    private long lastUnservedNanos;

    DemandEstimator(long termStartNanos) {
        reuse = new ReuseHistory(termStartNanos);
    }

    /** Returns events per second, over the last few seconds. */
    public double getRate(Rate rate, long nowNanos) {
        DecayingRate value = rates.get(rate);
        return value == null ? 0 : value.getRate(nowNanos);
    }

    /** Returns the requests of about the last minute. */
    public double countRecentRequests(long nowNanos) {
        return popularity.getRate(nowNanos) * DEMAND.popularitySeconds();
    }

    public boolean wasRequestedWithin(long nanos, long nowNanos) {
        return reuse.wasRequestedWithin(nanos, nowNanos);
    }

    public ReuseHistory getReuse() {
        return reuse;
    }

    /** Returns for how long gateways have been reporting requests that no replica answers; negative if none does. */
    public long getUnservedNanos(long nowNanos) {
        return unservedGatewayId.isEmpty() || nowNanos - lastUnservedNanos >= LIVENESS.suspectNanos()
                ? -1
                : lastUnservedNanos - firstUnservedNanos;
    }

    public String getUnservedGatewayId() {
        return unservedGatewayId;
    }

    void markDisplaced() {
        displaced = true;
    }

    public boolean isIdle(long nowNanos) {
        return displaced || !wasRequestedWithin(DEMAND.idleNanos(), nowNanos);
    }

    /** Returns whether the model is not idle at that gateway. */
    public boolean isRequestedAt(String gatewayId, long nowNanos) {
        GatewayDemand gateway = demandsByGateway.get(gatewayId);
        return gateway != null && gateway.isRequested(nowNanos);
    }

    void recordDemand(String gatewayId, ModelDemand demand, long intervalNanos, long nowNanos) {
        GatewayDemand gateway = openGateway(gatewayId, nowNanos);
        gateway.addReport(demand.getOfferedCount(), intervalNanos, nowNanos);
        if (gateway.sustainedRate > 0 && !gateway.listed) {
            gateway.listed = true;
            sustainedDemands.add(gateway);
        }
        estimate.addCount(demand.getOfferedCount() * takeWeight(gateway.coverage, intervalNanos, nowNanos), nowNanos);
        popularity.addCount(demand.getOfferedCount(), nowNanos);
        for (Rate rate : ALL_RATES) {
            int count = rate.getCount(demand);
            if (count > 0) {
                rates.computeIfAbsent(rate, _ -> new DecayingRate(DEMAND.meanSeconds()))
                        .addCount(count, nowNanos);
            }
        }
        if (demand.getOfferedCount() > 0 || demand.getWaitingCount() > 0) {
            displaced = false;
            gateway.requestedUntilNanos = nowNanos + DEMAND.idleNanos();
            reuse.recordRequest(nowNanos);
        }
        if (demand.getUnserved()) {
            firstUnservedNanos = getUnservedNanos(nowNanos) < 0 ? nowNanos : firstUnservedNanos;
            lastUnservedNanos = nowNanos;
            unservedGatewayId = gatewayId;
        } else if (gatewayId.equals(unservedGatewayId)) {
            unservedGatewayId = "";
        }
    }

    private GatewayDemand openGateway(String gatewayId, long nowNanos) {
        GatewayDemand gateway = demandsByGateway.get(gatewayId);
        if (gateway == null) {
            // A scan at each power of two bounds the state where every restart brings a new gateway id.
            if (Integer.bitCount(demandsByGateway.size()) == 1) {
                demandsByGateway.values().removeIf(other -> !other.isRequested(nowNanos) && other.hasExpired(nowNanos));
            }
            gateway = new GatewayDemand(nowNanos);
            demandsByGateway.put(gatewayId, gateway);
        }
        return gateway;
    }

    /** Returns the sum of the gateways' sustained rates, and forgets those that have expired. */
    private double sumSustainedRates(long nowNanos) {
        double sum = 0;
        for (int index = sustainedDemands.size() - 1; index >= 0; index--) {
            GatewayDemand gateway = sustainedDemands.get(index);
            gateway.listed = gateway.sustainedRate > 0 && !gateway.hasExpired(nowNanos);
            if (gateway.listed) {
                sum += gateway.sustainedRate;
            } else {
                sustainedDemands.remove(index);
            }
        }
        return sum;
    }

    /** Returns the share of a report that counts toward the mean. A backlog of reports describes the past, and no surge. */
    private static double takeWeight(DecayingRate coverage, long intervalNanos, long nowNanos) {
        double seconds = (double) Math.max(1, intervalNanos) / SECOND;
        double uncoveredSeconds =
                (1 - coverage.getRate(nowNanos)) * DEMAND.meanSeconds() + (double) DEMAND.windowNanos() / SECOND;
        double weight = Math.clamp(uncoveredSeconds / seconds, 0, 1);
        coverage.addCount(weight * seconds, nowNanos);
        return weight;
    }

    /** Returns the mean of the last seconds, or the rate of the last two windows if that is significantly higher. */
    double estimateRate(long nowNanos) {
        double recentRate = sumSustainedRates(nowNanos);
        if (isIdle(nowNanos)) {
            return 0;
        }
        double mean = estimate.getRate(nowNanos);
        double windowsPerSecond = (double) SECOND / DEMAND.windowNanos();
        if (recentRate - mean
                > DEMAND.surgeDeviations() * Math.sqrt(Math.max(mean, windowsPerSecond) * windowsPerSecond / 2)) {
            estimate.raiseRate(recentRate, nowNanos);
            return recentRate;
        }
        return Math.max(mean, MIN_RATE);
    }

    /**
     * One gateway's reports, joined into windows, because it reports early while requests wait for a load. A surge must
     * last for two windows, so neither one burst nor the backlog of a paused gateway counts.
     */
    private static final class GatewayDemand {
        /** The seconds per second that its reports have covered; above 1 only if they arrive late and together. */
        private final DecayingRate coverage = new DecayingRate(DEMAND.meanSeconds());

        private long requestedUntilNanos;
        private long lastReportNanos;
        private long expiryNanos = -1;
        private double sustainedRate;
        private double lastRate;
        private long count;
        private long spanNanos;

        /** Whether it is in {@link #sustainedDemands}. */
        private boolean listed;

        GatewayDemand(long nowNanos) {
            requestedUntilNanos = nowNanos;
            lastReportNanos = nowNanos;
        }

        boolean isRequested(long nowNanos) {
            return requestedUntilNanos - nowNanos > 0;
        }

        boolean hasExpired(long nowNanos) {
            return nowNanos - lastReportNanos > expiryNanos;
        }

        void addReport(int offeredCount, long intervalNanos, long nowNanos) {
            if (hasExpired(nowNanos)) {
                sustainedRate = 0;
                lastRate = 0;
                count = 0;
                spanNanos = intervalNanos;
            } else {
                // Reports that did not list the model are part of the window too.
                spanNanos += Math.max(intervalNanos, nowNanos - lastReportNanos);
            }
            count += offeredCount;
            lastReportNanos = nowNanos;
            expiryNanos = DEMAND.computeExpiryNanos(intervalNanos);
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
